//! Private VLANs.

use std::net::{Ipv4Addr, UdpSocket};

use meshgate_client::Request;
use meshgate_testkit::Receive;
use serde_json::json;

use crate::{
    address_groups::assert_cut,
    cloud::{Cloud, SERVER},
    sharing::{assert_silent, boot, share},
    tenant::{OPEN_PORT, Tenant, id},
};

#[test]
fn a_port_reaches_only_promiscuous_ports_and_its_own_community() {
    let Some(mut cloud) = Cloud::start() else { return };
    let [owner, a] = ["owner", "a"].map(|name| Tenant::new(&cloud, name));
    let network = &owner.networks[0];
    share(&cloud, network);
    let set = |cloud: &Cloud, kind: &str, id: &str, fields: serde_json::Value| {
        cloud.call(Request::put(format!("/v2.0/{kind}s/{id}"), &json!({kind: fields})));
        cloud.settle();
    };
    set(&cloud, "network", network.as_str().unwrap(), json!({"pvlan": true}));
    a.create(
        &cloud,
        "security_group_rule",
        json!({"security_group_id": a.group, "direction": "ingress"}),
    );
    let community = json!({"pvlan_type": "community", "pvlan_community": "web"});
    let [open, alone, first, second] = [
        ("host-0", json!({})),
        ("host-0", json!({"pvlan_type": "isolated"})),
        ("host-0", community.clone()),
        ("host-1", community),
    ]
    .map(|(host, more)| boot(&cloud, &a, (network, host), more));

    alone.exchange(open.address(), &open);
    open.exchange(second.address(), &second);
    alone.exchange(SERVER, &cloud.internet);
    assert_silent(&alone, second.address(), OPEN_PORT + 1);
    assert_silent(&first, alone.address(), OPEN_PORT + 1);
    alone.run(&format!("ip route add {} via 10.1.0.1", first.address()));
    assert_silent(&alone, first.address(), OPEN_PORT + 1);

    let inbox = second.inside(|| UdpSocket::bind("0.0.0.0:9").unwrap());
    for (sender, text) in [(&alone, "stranger"), (&first, "own")] {
        let socket = sender.inside(|| UdpSocket::bind((sender.address(), 0)).unwrap());
        socket.set_broadcast(true).unwrap();
        socket.send_to(text.as_bytes(), (Ipv4Addr::BROADCAST, 9)).unwrap();
    }
    inbox.set_read_timeout(Some(crate::PATIENCE)).unwrap();
    assert_eq!(inbox.receive(&mut [0; 9]).unwrap(), "own".len());
    // The sender's host leaves that receiver out, so nobody counts a drop.
    inbox.set_read_timeout(Some(std::time::Duration::from_secs(1))).unwrap();
    assert!(inbox.receive(&mut [0; 9]).is_err(), "the stranger's came late");

    let (call, _) = first.call(second.address(), &second);
    set(&cloud, "port", id(&second.port), json!({"pvlan_type": "isolated"}));
    cloud.kill("host-0");
    cloud.restart("host-0");
    alone.ping(open.address(), "");
    assert_cut(&call);
    assert_silent(&alone, second.address(), OPEN_PORT + 1);
    set(&cloud, "network", network.as_str().unwrap(), json!({"pvlan": false}));
    alone.ping(second.address(), "");
}
