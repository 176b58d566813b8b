//! Routers: interfaces, gateways and routes.

use serde_json::json;

use crate::harness::{Api, Routed, text};

#[test]
fn subnets_on_one_router_may_not_overlap() {
    let mut api = Api::new();
    let add = format!("PUT routers/{}/add_router_interface", api.routed("10.0.4.0/24").router);
    for (cidr, overlaps) in [
        ("10.0.4.128/25", true),
        ("10.0.0.0/16", true),
        ("10.0.3.0/24", false),
        ("10.0.5.0/24", false),
    ] {
        let network = api.create("network", json!({}));
        let subnet = json!({"subnet_id": api.subnet(&network, cidr)});
        assert_eq!(api.send(&add, &subnet).0, if overlaps { 400 } else { 200 }, "{cidr}");
    }
}

#[test]
fn routes_are_set_whole_or_one_by_one_and_pin_their_interface() {
    let mut api = Api::new();
    let Routed { router, subnet, .. } = api.routed("10.0.0.0/24");
    let route = |to, via| json!({"destination": to, "nexthop": via});
    let (first, second) = (route("10.8.0.0/16", "10.0.0.8"), route("10.9.0.0/16", "10.0.0.9"));
    api.set("router", &router, json!({"routes": [first]}));
    let add = format!("PUT routers/{router}/add_extraroutes");
    let reply = api.ok(&add, json!({"router": {"routes": [first, second]}}));
    assert_eq!((&reply["router"]["routes"], api.records()), (&json!([first, second]), 1));
    for (bad, words) in [
        (route("10.7.0.0/16", "10.0.1.8"), "not connected"),
        (route("10.7.0.0/16", "10.0.0.1"), "used by router"),
    ] {
        api.refused(&add, json!({"router": {"routes": [bad]}}), 400, words);
    }
    let detach = format!("PUT routers/{router}/remove_router_interface");
    api.refused(&detach, json!({"subnet_id": subnet}), 409, "RouterInterfaceInUseByRoute");
    let remove = format!("PUT routers/{router}/remove_extraroutes");
    api.ok(&remove, json!({"router": {"routes": [first, second]}}));
    api.refused(&format!("DELETE routers/{router}"), json!(null), 409, "RouterInUse");
    api.ok(&detach, json!({"subnet_id": subnet}));
    api.delete(&format!("routers/{router}"));
    assert!(api.cloud.addresses.0.is_empty());
}

#[test]
fn an_interface_is_not_a_vm_port() {
    let mut api = Api::new();
    let router = api.routed("10.0.0.0/24").router;
    let port = text(&api.get(&format!("ports?device_id={router}"))["ports"][0]["id"]);
    api.set("port", &port, json!({"name": "inside"}));
    api.sign_in("admin");
    for fields in [json!({"binding:host_id": "host-1"}), json!({"fixed_ips": []})] {
        api.refused(&format!("PUT ports/{port}"), json!({"port": fields}), 409, "ServicePortInUse");
    }
    api.refused(&format!("DELETE ports/{port}"), json!(null), 409, "ServicePortInUse");
}

#[test]
fn ranges_come_and_go_with_the_way_outside() {
    let mut api = Api::new();
    let Routed { network, subnet, router } = api.routed("10.0.0.0/24");
    let port = api.port(&network);
    let has_ranges = |api: &Api| !api.sent(&port).1.ranges.is_empty();
    assert!(!has_ranges(&api));
    api.sign_in("admin").set("port", &port, json!({"binding:host_id": "host-1"}));
    assert!(has_ranges(&api));
    let held = api.cloud.addresses.0.clone();
    for snat in [false, true] {
        let gateway = json!({"network_id": api.public, "enable_snat": snat});
        api.set("router", &router, json!({"external_gateway_info": gateway}));
        assert_eq!((has_ranges(&api), &api.cloud.addresses.0), (snat, &held));
    }
    for (action, expected) in [("remove", false), ("add", true)] {
        let line = format!("PUT routers/{router}/{action}_router_interface");
        api.ok(&line, json!({"subnet_id": subnet}));
        assert_eq!(has_ranges(&api), expected);
    }
    api.set("router", &router, json!({"external_gateway_info": {}}));
    assert!(!has_ranges(&api) && api.cloud.addresses.0.is_empty());
}

#[test]
fn a_busy_router_shows_its_further_addresses_and_gives_them_back() {
    let mut api = Api::new();
    let Routed { network, router, .. } = api.routed("10.0.0.0/16");
    let vm = json!({"network_id": network, "binding:host_id": "host-1"});
    api.sign_in("admin").ok("POST ports", json!({"ports": vec![vm; 250]}));
    let gateway = api.show("router", &router)["external_gateway_info"].take();
    assert_eq!(gateway["external_fixed_ips"].as_array().unwrap().len(), 4);
    api.set("router", &router, json!({"external_gateway_info": gateway}));
    assert_eq!(api.records(), 0);
    api.set("router", &router, json!({"external_gateway_info": null}));
    assert!(api.cloud.addresses.0.is_empty());
}

#[test]
fn a_router_keeps_its_external_ipv6_address_until_a_list_leaves_it_out() {
    let mut api = Api::new();
    let public = api.public.clone();
    let subnet = api
        .sign_in("admin")
        .create("subnet", json!({"network_id": public, "cidr": "fd00::/64", "ip_version": 6}));
    let router = api.sign_in("alice").create("router", json!({}));
    let mut set = |ips| {
        let gateway =
            json!({"external_gateway_info": {"network_id": public, "external_fixed_ips": ips}});
        api.set("router", &router, gateway)["external_gateway_info"]["external_fixed_ips"].take()
    };
    let both = set(json!([{"ip_address": "fd00::7"}]));
    assert_eq!(both[1], json!({"ip_address": "fd00::7", "subnet_id": subnet}));
    assert_eq!([set(both.clone()), set(json!(null))], [both.clone(), both.clone()]);
    assert_eq!(set(json!([both[0]])), json!([both[0]]));
    api.sign_in("admin").delete(&format!("subnets/{subnet}"));
}
