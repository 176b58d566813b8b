//! The outside poses as a part of the cloud, and the border router does not filter.

use std::net::{Ipv4Addr, UdpSocket};

use meshgate_client::Request;
use serde_json::json;

use crate::{
    cloud::{Cloud, SERVER},
    losses::{Losses, next_datagram},
    tenant::{OPEN_PORT, Tenant},
};

#[test]
fn the_outside_cannot_use_the_tenants_addresses_or_the_pools() {
    let Some(cloud) = Cloud::start() else { return };
    let (tenant, other) = (Tenant::new(&cloud, "a"), Tenant::new(&cloud, "b"));
    let guest = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let neighbour = other.boot(&cloud, "10.1.0.10", "host-1");
    let (floating, neighbours) =
        (tenant.floating_ip(&cloud, &guest), other.floating_ip(&cloud, &neighbour));
    let unused = (1..4).map(|last| Ipv4Addr::new(198, 18, 7, last));
    let unused = unused.into_iter().find(|free| ![floating, neighbours].contains(free)).unwrap();
    let subnets = format!("/v2.0/subnets?network_id={}", cloud.manifest["public_network"]);
    let subnet = cloud.call(Request::get(subnets.replace('"', "")))["subnets"][0].take();
    let upstream: Ipv4Addr = subnet["gateway_ip"].as_str().unwrap().parse().unwrap();
    // Another tenant's subnet is, to this one, as much the outside as any private range.
    let elsewhere = json!({"network": {"project_id": neighbour.port["project_id"]}});
    let elsewhere = cloud.call(Request::post("/v2.0/networks", &elsewhere))["network"]["id"].take();
    let elsewhere = json!({"network_id": elsewhere, "cidr": "172.20.0.0/24", "ip_version": 4});
    cloud.call(Request::post("/v2.0/subnets", &json!({"subnet": elsewhere})));
    cloud.settle();

    let forged = [[10, 1, 0, 3].into(), [10, 2, 0, 3].into(), neighbours, unused];
    let genuine = [upstream, [172, 20, 0, 3].into(), [10, 3, 0, 3].into(), SERVER];
    guest.run("for filter in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $filter; done");
    let listener = guest.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, OPEN_PORT)).unwrap());
    let mut losses = Losses::from_now(&cloud);
    let [forgers, senders] = [forged, genuine].map(|sources| {
        sources.map(|source| {
            cloud.internet.run(&format!("ip address replace {source}/32 dev lo"));
            cloud.internet.inside(|| UdpSocket::bind((source, 0)).unwrap())
        })
    });
    let send = |socket: &UdpSocket| _ = socket.send_to(b"hello", (floating, OPEN_PORT)).unwrap();
    // One host takes them in order, so a forged one that passed would be read first, and so would a copy.
    let first_heard = senders.each_ref().map(|sender| {
        let round = || forgers.iter().chain([sender]).for_each(send);
        losses.pass(&listener, round).1.ip()
    });
    assert_eq!(first_heard, genuine);
    assert_eq!(next_datagram(&listener), None);

    let port = guest.port["id"].as_str().unwrap();
    for source in forged {
        let (meshgate, dir) = (env!("CARGO_BIN_EXE_meshgate"), cloud.dir.path().display());
        let trace = format!("{meshgate} trace {source} {port} --udp {OPEN_PORT} --dir {dir}");
        let trace = cloud.fleet.try_run(&trace).unwrap_err();
        assert!(trace.contains(": inside_source"), "{trace}");
    }

    // The real owner of a public address turns round at a gateway.
    assert_eq!(neighbour.exchange(floating, &guest), neighbours.to_string());
    // An upstream router may report from an address that the tenant uses too.
    cloud.fleet.run(&format!(
        "ip address add 10.2.0.77/32 dev lo
         ip route add 192.0.2.0/24 via {SERVER} mtu lock 1000
         ip route replace {floating} dev outside0 src 10.2.0.77"
    ));
    let refusal = guest.try_run("ping -n -c 1 -w 60 -M do -s 1200 192.0.2.1").unwrap_err();
    assert!(refusal.contains("From 10.2.0.77") && refusal.contains("mtu = 1000"), "{refusal}");
}
