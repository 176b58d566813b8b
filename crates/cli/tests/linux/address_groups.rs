//! Rules that name an address group.

use std::{io::Write, net::TcpStream, time::Duration};

use meshgate_client::Request;
use meshgate_testkit::ReadSome;
use serde_json::json;

use crate::{
    cloud::{Cloud, SERVER},
    migration::assert_alive,
    sharing::{assert_silent, boot, share},
    tenant::{OPEN_PORT, Tenant, id},
};

#[track_caller]
pub fn assert_cut(mut stream: &TcpStream) {
    stream.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
    stream.write_all(b"x").unwrap();
    assert_eq!(stream.read_some(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

#[test]
fn removing_one_of_10_000_addresses_cuts_its_connections_and_no_others() {
    let Some(mut cloud) = Cloud::start() else { return };
    let [owner, a] = ["owner", "a"].map(|name| Tenant::new(&cloud, name));
    share(&cloud, &owner.networks[1]);
    let group = a.create(&cloud, "security_group", json!({}))["id"].take();
    // On its own network, and on another project's.
    let pairs = [&a.networks[0], &owner.networks[1]].map(|network| {
        let server = boot(&cloud, &a, (network, "host-0"), json!({"security_groups": [group]}));
        (boot(&cloud, &a, (network, "host-1"), json!({})), server)
    });
    let others = (0..9_997).map(|n| format!("100.64.{}.{}/32", n / 100, n % 100 * 2));
    let listed = Vec::from_iter(others.chain([format!("{SERVER}/30")]));
    let addresses = a.create(&cloud, "address_group", json!({"addresses": listed}));
    let rule = json!({"security_group_id": group, "direction": "ingress", "remote_address_group_id": addresses["id"]});
    a.create(&cloud, "security_group_rule", rule);
    let edit = |cloud: &Cloud, verb| {
        let path = format!("/v2.0/address-groups/{}/{verb}_addresses", id(&addresses));
        let clients = pairs.each_ref().map(|it| it.0.address());
        cloud.call(Request::put(path, &json!({"addresses": clients})));
        cloud.settle();
    };

    let kept = pairs.each_ref().map(|(_, it)| cloud.internet.call(a.floating_ip(&cloud, it), it).0);
    pairs.iter().for_each(|(client, it)| assert_silent(client, it.address(), OPEN_PORT + 1));
    edit(&cloud, "add");
    let cut = pairs.each_ref().map(|(client, it)| client.call(it.address(), it).0);
    assert_alive(&cut, "while they are listed");
    let (client, server) = &pairs[0];
    let trace = cloud.operate(&format!("trace {} {} --icmp", id(&client.port), server.address()));
    assert!(trace.contains(&format!("from address group {}", id(&addresses))), "{trace}");
    edit(&cloud, "remove");
    cut.iter().for_each(assert_cut);

    ["store-0", "host-0"].into_iter().for_each(|it| cloud.kill(it));
    cloud.restart("host-0");
    assert_alive(&kept, "after a restart without the store");
}
