//! A gateway's machine: the routes of the public addresses, and its own kernel.

use std::net::{Ipv4Addr, UdpSocket};

use meshgate_client::Request;
use meshgate_testkit::Receive;
use serde_json::{Value, json};

use crate::{
    PATIENCE,
    cloud::{BORDER, Cloud, SERVER},
    eventually,
    tenant::{Tenant, id},
};

fn add_public_subnet(cloud: &Cloud, cidr: &str) -> Value {
    let subnet = json!({
        "network_id": cloud.manifest["public_network"], "cidr": cidr, "ip_version": 4,
        "enable_dhcp": false,
    });
    cloud.call(Request::post("/v2.0/subnets", &json!({"subnet": subnet})))["subnet"].take()
}

fn way_to(cloud: &Cloud, address: &str) -> String {
    cloud.fleet.try_run(&format!("ip route get {address}")).unwrap_or_default()
}

fn problems(cloud: &Cloud) -> String {
    cloud.call(Request::get("/meshgate/v1/status"))["problems"].to_string()
}

#[test]
fn a_second_public_subnet_is_routed_in_and_never_back_to_the_border() {
    let Some(cloud) = Cloud::start() else { return };
    cloud.fleet.run(&format!("ip route add default via {SERVER}"));
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    let subnet = add_public_subnet(&cloud, "198.51.100.0/24");
    let spare = add_public_subnet(&cloud, "192.0.2.0/24");
    for address in ["198.51.100.7", "198.51.100.254"] {
        let floating = json!({"floatingip": {
            "project_id": guest.port["project_id"], "port_id": guest.port["id"],
            "floating_network_id": cloud.manifest["public_network"], "floating_ip_address": address,
        }});
        let floating =
            cloud.call(Request::post("/v2.0/floatingips", &floating))["floatingip"].take();
        let answers = || cloud.internet.try_run(&format!("ping -c 1 -W 1 {address}")).is_ok();
        eventually("the floating IP answers", answers);

        cloud.fleet.run("ip link set outside0 down; ip link set outside1 down");
        assert!(!way_to(&cloud, address).contains("border"));
        cloud.fleet.run("ip link set outside0 up; ip link set outside1 up");
        eventually("it answers again, with no restart", answers);
        cloud.call(Request::delete(format!("/v2.0/floatingips/{}", id(&floating))));
    }
    cloud.call(Request::delete(format!("/v2.0/subnets/{}", id(&spare))));
    eventually("its routes are gone", || way_to(&cloud, "192.0.2.9").contains("border"));
    assert!(way_to(&cloud, "198.51.100.9").contains("outside"), "{subnet}");
}

#[test]
fn a_gateway_is_judged_on_the_pools_that_are_in_use() {
    let Some(cloud) = Cloud::start() else { return };
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    guest.ping(SERVER, "");
    // Other machines on that link may have these addresses, so no agent takes them.
    cloud
        .fleet
        .run("ip route add 192.0.2.0/24 dev border; ip route add 198.51.100.0/24 dev border");
    add_public_subnet(&cloud, "192.0.2.0/24");
    add_public_subnet(&cloud, "198.51.100.0/24");
    cloud.settle();
    let uplink_up = || cloud.counters("gateway-0").unwrap()["gauges"]["uplink_up"] == 1;
    eventually("unused pools do not count", uplink_up);

    let floating = json!({"floatingip": {
        "project_id": guest.port["project_id"], "port_id": guest.port["id"],
        "floating_network_id": cloud.manifest["public_network"], "floating_ip_address": "198.51.100.7",
    }});
    cloud.call(Request::post("/v2.0/floatingips", &floating));
    eventually("a used one does", || !uplink_up());
    cloud.fleet.run("ip route delete 198.51.100.0/24 dev border");
    eventually("it returns by itself", || uplink_up() && problems(&cloud) == "[]");
}

#[test]
fn a_gateway_forgets_destinations_that_have_lost_their_route() {
    let Some(cloud) = Cloud::start() else { return };
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    let partner = Ipv4Addr::new(192, 0, 2, 9);
    cloud.internet.run(&format!("ip address add {partner}/32 dev lo"));
    let are_up = || {
        let is_up = |name| cloud.counters(name).unwrap()["gauges"]["uplink_up"] == 1;
        is_up("gateway-0") && is_up("gateway-1")
    };
    cloud.fleet.run(&format!("ip route add {partner} via {SERVER}"));
    guest.ping(partner, "");
    // The check takes the latest destination eight times a second.
    std::thread::sleep(std::time::Duration::from_secs(1));
    cloud.fleet.run(&format!("ip route delete {partner}"));
    eventually("the loss is noticed", || !are_up());
    eventually("it is forgotten", are_up);
}

#[test]
fn a_vm_does_not_reach_a_gateways_own_kernel() {
    let Some(cloud) = Cloud::start() else { return };
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    guest.ping(SERVER, "");
    let service = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 179)).unwrap();
    service.set_nonblocking(true).unwrap();
    let server = cloud.internet.inside(|| UdpSocket::bind((SERVER, 179)).unwrap());
    server.set_read_timeout(Some(PATIENCE / 60)).unwrap();
    let socket = guest.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).unwrap());
    eventually("a datagram that is sent after them arrives", || {
        for to in [BORDER, Ipv4Addr::new(203, 0, 113, 255), SERVER] {
            socket.send_to(b"x", (to, 179)).unwrap();
        }
        server.receive(&mut [0; 8]).is_ok()
    });
    assert!(service.receive(&mut [0; 8]).is_err());
}
