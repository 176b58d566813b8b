//! What must hold after any write, whichever way that has reached a resource.

use meshgate_model::{Epoch, ObjectRef};
use meshgate_neutron::{Draft, Edit, Response, state::Router};
use serde_json::{Value, json};

use crate::{
    harness::{Api, Routed, text},
    sharing::shared,
};

pub fn slaac(network: &str) -> Value {
    json!({"network_id": network, "cidr": "fd00:1::/64", "ip_version": 6,
           "ipv6_address_mode": "slaac", "ipv6_ra_mode": "slaac"})
}

pub fn balancer(api: &mut Api, fields: Value) -> Value {
    api.ok("POST lbaas/loadbalancers", json!({"loadbalancer": fields}))["loadbalancer"].take()
}

pub fn qos_policy(api: &mut Api) -> Value {
    let body = json!({"policy": {"shared": true}});
    api.sign_in("admin").ok("POST qos/policies", body)["policy"]["id"].take()
}

fn with_vip() -> (Api, String) {
    let mut api = Api::new();
    let subnet = api.routed("10.1.0.0/24").subnet;
    let port = text(&balancer(&mut api, json!({"vip_subnet_id": subnet}))["vip_port_id"]);
    (api, port)
}

#[test]
fn an_automatic_subnet_is_not_deleted_under_a_vip() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    let subnet = api.create("subnet", slaac(&network));
    balancer(&mut api, json!({"vip_subnet_id": subnet}));
    api.refused(&format!("DELETE subnets/{subnet}"), Value::Null, 409, "has the VIP");
}

#[test]
fn a_vips_port_becomes_no_routers_interface() {
    let (mut api, port) = with_vip();
    api.set("port", &port, json!({"device_id": ""}));
    let line = format!("PUT routers/{}/add_router_interface", api.create("router", json!({})));
    api.refused(&line, json!({"port_id": port}), 409, "has the VIP");
}

#[test]
fn a_vips_port_gets_no_binding() {
    let (mut api, port) = with_vip();
    let binding = json!({"binding": {"host": "host-1"}});
    api.sign_in("admin").refused(
        &format!("POST ports/{port}/bindings"),
        binding,
        409,
        "has the VIP",
    );
}

#[test]
fn a_vips_port_takes_no_setting_that_nothing_enforces() {
    let (mut api, port) = with_vip();
    for fields in [json!({"qos_policy_id": qos_policy(&mut api)}), json!({"admin_state_up": false})]
    {
        api.refused(&format!("PUT ports/{port}"), json!({"port": fields}), 501, "VIP");
    }
}

#[test]
fn a_routers_interface_brings_no_qos_policy_and_leaves_no_log() {
    let mut api = Api::new();
    let (network, router) = (api.routed("10.1.0.0/24").network, api.create("router", json!({})));
    let (port, policy) = (api.port(&network), qos_policy(&mut api));
    api.ok("POST log/logs", json!({"log": {"resource_type": "security_group", "target_id": port}}));
    api.set("port", &port, json!({"qos_policy_id": policy}));
    let line = |verb| format!("PUT routers/{router}/{verb}_router_interface");
    api.refused(&line("add"), json!({"port_id": port}), 400, "qos_policy_id");
    api.set("port", &port, json!({"qos_policy_id": null}));
    for verb in ["add", "remove"] {
        api.ok(&line(verb), json!({"port_id": port}));
    }
    assert_eq!(api.get("log/logs")["logs"], json!([]));
}

#[test]
fn a_member_finds_its_subnet_when_that_is_made_again() {
    for names_it in [false, true] {
        let mut api = Api::new();
        let (Routed { subnet: front, router, .. }, back) =
            (api.routed("10.1.0.0/24"), api.create("network", json!({})));
        let line = |verb| format!("PUT routers/{router}/{verb}_router_interface");
        let old = api.subnet(&back, "10.2.0.0/24");
        api.ok(&line("add"), json!({"subnet_id": old}));
        let member =
            |subnet| json!([{"address": "10.2.0.9", "protocol_port": 80, "subnet_id": subnet}]);
        let pool = json!({"protocol": "TCP", "lb_algorithm": "ROUND_ROBIN", "members": member(names_it.then_some(&old))});
        let made = balancer(&mut api, json!({"vip_subnet_id": front, "pools": [pool]}));
        let path = format!("lbaas/pools/{}/members", text(&made["pools"][0]["id"]));

        api.ok(&line("remove"), json!({"subnet_id": old}));
        api.delete(&format!("subnets/{old}"));
        assert_eq!(api.get(&path)["members"][0]["subnet_id"], Value::Null);
        let new = api.subnet(&back, "10.2.0.0/24");
        let port = api
            .create("port", json!({"network_id": back, "fixed_ips": [{"ip_address": "10.2.0.9"}]}));
        api.ok(&line("add"), json!({"subnet_id": new}));
        assert!(api.sent(&port).1.is_member);
        api.ok(&format!("PUT {path}"), json!({"members": member(Some(&new))}));
        assert_eq!(api.get(&path)["members"][0]["subnet_id"], json!(new));
    }
}

#[test]
fn a_member_without_a_subnet_id_is_the_port_that_the_vips_routers_lead_to() {
    let mut api = Api::new();
    let Routed { subnet: front, router, .. } = api.routed("10.1.0.0/24");
    let [(old, old_port), (new, new_port)] = [(); 2].map(|()| {
        let network = api.create("network", json!({}));
        let subnet = api.subnet(&network, "10.2.0.0/24");
        let port = json!({"network_id": network, "fixed_ips": [{"ip_address": "10.2.0.9"}]});
        (subnet, api.create("port", port))
    });
    let change = |api: &mut Api, verb: &str, subnet: &str| {
        let line = format!("PUT routers/{router}/{verb}_router_interface");
        api.ok(&line, json!({"subnet_id": subnet}));
    };
    let members = |api: &mut Api| [&old_port, &new_port].map(|it| api.sent(it).1.is_member);
    change(&mut api, "add", &old);
    let member = json!({"address": "10.2.0.9", "protocol_port": 80});
    let pool = json!({"protocol": "TCP", "lb_algorithm": "ROUND_ROBIN", "members": [member]});
    balancer(&mut api, json!({"vip_subnet_id": front, "pools": [pool]}));
    assert_eq!(members(&mut api), [true, false]);

    for (verb, subnet, expected) in [
        ("remove", &old, [false, false]),
        ("add", &new, [false, true]),
        ("remove", &front, [false, false]),
        ("add", &front, [false, true]),
    ] {
        change(&mut api, verb, subnet);
        assert_eq!(members(&mut api), expected, "after {verb}");
    }
    // An API server of release 0.3.0 would not give a member its port back.
    api.ok(&format!("PUT routers/{router}"), json!({"router": {"admin_state_up": false}}));
    assert_eq!(members(&mut api), [false, true]);
}

#[test]
fn no_member_can_be_on_a_provider_network() {
    let mut api = Api::new();
    let front = api.sign_in("admin").routed("10.1.0.0/24").subnet;
    let flat = json!({"provider:network_type": "flat", "provider:physical_network": "lab"});
    let network = api.create("network", flat);
    let subnet = api.subnet(&network, "10.2.0.0/24");
    let member = json!({"address": "10.2.0.9", "protocol_port": 80, "subnet_id": subnet});
    let pool = json!({"protocol": "TCP", "lb_algorithm": "ROUND_ROBIN", "members": [member]});
    let body = json!({"loadbalancer": {"vip_subnet_id": front, "pools": [pool]}});
    api.refused("POST lbaas/loadbalancers", body, 501, "provider network");
}

#[test]
fn a_new_automatic_subnet_serves_only_its_service_types() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    let ports = ["compute:nova", "compute:other"]
        .map(|it| api.create("port", json!({"network_id": network, "device_owner": it})));
    let mut subnet = slaac(&network);
    subnet["service_types"] = json!(["compute:other"]);
    api.create("subnet", subnet);
    assert_eq!(ports.map(|it| api.sent(&it).0.fixed_ips.len()), [0, 1]);
}

#[test]
fn a_subport_that_follows_its_parent_has_a_new_revision() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    let [parent, subport] = [(); 2].map(|()| api.port(&network));
    let entry = json!({"port_id": subport, "segmentation_type": "vlan", "segmentation_id": 7});
    api.create("trunk", json!({"port_id": parent, "sub_ports": [entry]}));
    let before = api.show("port", &subport)["revision_number"].as_u64();
    api.sign_in("admin").set("port", &parent, json!({"binding:host_id": "host-1"}));
    assert!(api.show("port", &subport)["revision_number"].as_u64() > before);
}

#[test]
fn a_floating_ip_that_loses_a_port_abroad_has_a_new_revision() {
    let (mut api, Routed { network, .. }, _) = shared();
    let port = api.sign_in("bob").port(&network);
    let floating =
        api.create("floatingip", json!({"floating_network_id": api.public, "port_id": port}));
    api.delete(&format!("ports/{port}"));
    assert_eq!(api.show("floatingip", &floating)["revision_number"], 2);
}

#[test]
fn no_write_gives_up_a_public_address_that_a_port_still_translates() {
    let mut api = Api::new();
    let Routed { network, router, .. } = api.routed("10.1.0.0/24");
    let bound = json!({"network_id": network, "binding:host_id": "host-1", "project_id": "alice"});
    let [port, other] = [(); 2].map(|()| api.sign_in("admin").create("port", bound.clone()));
    assert!(!api.sent(&other).1.ranges.is_empty());
    let floating = json!({"floating_network_id": api.public, "port_id": port});
    let floating = api.sign_in("alice").create("floatingip", floating);
    let [floating, router] =
        [floating, router].map(|it| ObjectRef::from_uuid(it.parse().unwrap()).unwrap());
    let mut draft = Draft::begin(api.cloud.tenants[&router.tenant].clone(), Epoch(0));
    let mut refusal = |work: &dyn Fn(&mut Edit<'_>)| {
        let done = draft.attempt(&api.cloud, &mut api.cloud.addresses.clone(), |edit| {
            work(edit);
            Ok(())
        });
        String::from_utf8(Response::from(done.unwrap_err()).body.to_vec()).unwrap()
    };
    assert!(refusal(&|edit| edit.remove(floating.id)).contains("still leads to a port"));
    let disconnect = |edit: &mut Edit<'_>| {
        edit.put(router.id, Router { gateway: None, ..edit.get(router.id).cloned().unwrap() })
    };
    assert!(refusal(&disconnect).contains("still leads to a port"));
}
