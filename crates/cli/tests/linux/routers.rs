//! A router's public address, and guests whose router changes.

use std::net::Ipv4Addr;

use meshgate_client::Request;
use serde_json::{Value, json};

use crate::{
    cloud::{Cloud, SERVER},
    guest::Guest,
    tenant::{Tenant, id},
};

fn public_address(router: &Value) -> Ipv4Addr {
    let address = &router["external_gateway_info"]["external_fixed_ips"][0]["ip_address"];
    address.as_str().unwrap().parse().unwrap()
}

fn new_router(cloud: &Cloud, tenant: &Tenant) -> Value {
    let outside = json!({"network_id": cloud.manifest["public_network"]});
    tenant.create(cloud, "router", json!({"external_gateway_info": outside}))
}

#[test]
fn a_routers_public_address_answers_pings_from_outside_and_inside() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let guest = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let without_vms = new_router(&cloud, &tenant);
    cloud.settle();
    for (router, agent) in [(&tenant.router, "host-0"), (&without_vms, "gateway-")] {
        let address = public_address(router);
        cloud.internet.ping(address, "-s 1400");
        guest.ping(address, "");
        let (meshgate, dir) = (env!("CARGO_BIN_EXE_meshgate"), cloud.dir.path().display());
        let port = id(&guest.port);
        let trace =
            cloud.fleet.run(&format!("{meshgate} trace {port} {address} --icmp --dir {dir}"));
        assert!(trace.contains(&format!("Answered by {agent}")), "{trace}");
    }
    let down = json!({"router": {"admin_state_up": false}});
    cloud.call(Request::put(format!("/v2.0/routers/{}", id(&without_vms)), &down));
    cloud.settle();
    assert!(
        cloud
            .internet
            .try_run(&format!("ping -c 1 -w 1 {}", public_address(&without_vms)))
            .is_err()
    );
}

#[test]
fn a_guest_keeps_its_way_out_when_its_subnet_moves_to_another_router() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let guest = tenant.boot(&cloud, "10.1.0.10", "host-0");
    // Its kernel would otherwise ask again by itself, within a minute.
    guest.run(&format!(
        "echo 3600 > /proc/sys/net/ipv4/neigh/{}/delay_first_probe_time",
        guest.device()
    ));
    let subnet = json!({"subnet_id": guest.port["fixed_ips"][0]["subnet_id"]});
    let call = |router: &Value, verb: &str, body: &Value| {
        cloud.call(Request::put(
            format!("/v2.0/routers/{}/{verb}_router_interface", id(router)),
            body,
        ));
        cloud.settle();
    };
    let leaves_by = |guest: &Guest, router: &Value| {
        assert_eq!(guest.exchange(SERVER, &cloud.internet), public_address(router).to_string());
        guest.run("ip neighbour show 10.1.0.1").split(' ').nth(4).unwrap().to_owned()
    };
    let first_mac = leaves_by(&guest, &tenant.router);

    let second = new_router(&cloud, &tenant);
    call(&tenant.router, "remove", &subnet);
    call(&second, "add", &subnet);
    assert_eq!(leaves_by(&guest, &second), first_mac);

    call(&second, "remove", &subnet);
    let port =
        json!({"network_id": guest.port["network_id"], "fixed_ips": [{"ip_address": "10.1.0.1"}]});
    let port = tenant.create(&cloud, "port", port);
    call(&tenant.router, "add", &json!({"port_id": port["id"]}));
    assert_eq!(leaves_by(&guest, &tenant.router), port["mac_address"]);
}
