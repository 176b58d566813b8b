//! Floating IPs and port forwarding.

use serde_json::json;

use crate::harness::{Api, Routed, text};

#[test]
fn a_floating_ip_moves_between_ports_and_pins_its_way_in() {
    let mut api = Api::new();
    let Routed { network, subnet, router } = api.routed("10.0.0.0/24");
    let (first, second) = (api.port(&network), api.port(&network));
    let ip = api.create("floatingip", json!({"floating_network_id": api.public, "port_id": first}));
    let shown = api.set("floatingip", &ip, json!({"port_id": second}));
    assert_eq!((&shown["fixed_ip_address"], api.records()), (&json!("10.0.0.3"), 3));
    assert_eq!((api.sent(&first).1.floating.len(), api.sent(&second).1.floating.len()), (0, 1));

    let detach = format!("PUT routers/{router}/remove_router_interface");
    api.refused(&detach, json!({"subnet_id": subnet}), 409, "InUseByFloatingIP");
    let cleared = json!({"router": {"external_gateway_info": null}});
    api.refused(&format!("PUT routers/{router}"), cleared, 409, "InUseByFloatingIp");
    let renumbered = json!({"port": {"fixed_ips": [{"ip_address": "10.0.0.9"}]}});
    api.refused(&format!("PUT ports/{second}"), renumbered, 409, "InUseByFloatingIP");

    api.delete(&format!("ports/{second}"));
    assert_eq!(api.show("floatingip", &ip)["status"], "DOWN");
}

#[test]
fn a_network_stays_external_while_a_router_uses_it() {
    let mut api = Api::new();
    api.create("router", json!({"external_gateway_info": {"network_id": api.public}}));
    let change = format!("PUT networks/{}", api.public);
    let internal = json!({"network": {"router:external": false}});
    api.sign_in("admin").refused(&change, internal, 409, "NetworkInUse");
}

#[test]
fn a_public_address_has_one_owner() {
    let mut api = Api::new();
    let wish = |api: &Api, address| json!({"floating_network_id": api.public, "floating_ip_address": address});
    let ip = api.create("floatingip", wish(&api, "198.18.7.7"));
    api.sign_in("bob");
    api.refused(
        "POST floatingips",
        json!({"floatingip": wish(&api, "198.18.7.7")}),
        409,
        "Already",
    );
    api.refused("POST floatingips", json!({"floatingip": wish(&api, "198.18.0.1")}), 400, "pool");
    let change = format!("PUT networks/{}", api.public);
    let internal = json!({"network": {"router:external": false}});
    api.sign_in("admin").refused(&change, internal, 409, "NetworkInUse");
    api.delete(&format!("floatingips/{ip}"));
    api.sign_in("bob");
    api.create("floatingip", wish(&api, "198.18.7.7"));
}

#[test]
fn forwardings_may_not_overlap_and_go_with_their_port() {
    let mut api = Api::new();
    let network = api.routed("10.0.0.0/24").network;
    let port = api.port(&network);
    let ip = api.create("floatingip", json!({"floating_network_id": api.public}));
    let path = format!("floatingips/{ip}/port_forwardings");
    let body = |protocol, outside, inside| {
        json!({"port_forwarding": {"protocol": protocol, "internal_port_id": port,
            "external_port_range": outside, "internal_port_range": inside}})
    };
    let post = format!("POST {path}");
    let id = text(&api.ok(&post, body("tcp", "80:89", "8080:8089"))["port_forwarding"]["id"]);
    api.refused(&post, body("tcp", "89:89", "22:22"), 400, "duplicate");
    api.refused(&post, body("tcp", "22:22", "8080:8080"), 400, "duplicate");
    api.refused(&post, body("udp", "80:89", "80:81"), 400, "internal_port_range");
    api.ok(&post, body("udp", "80:89", "53:53"));
    api.ok(&format!("PUT {path}/{id}"), json!({"port_forwarding": {"internal_port": 443}}));
    let forwards = api.sent(&port).1.forwards;
    assert_eq!((forwards[1].public_ports, forwards[1].private_ports), ((80, 89), (443, 443)));

    let whole = json!({"floatingip": {"port_id": port}});
    api.refused(&format!("PUT floatingips/{ip}"), whole, 409, "FipInUseByPortForwarding");
    api.delete(&format!("ports/{port}"));
    assert_eq!(api.get(&path)["port_forwardings"], json!([]));
}

#[test]
fn a_floating_ip_that_leads_abroad_takes_no_forwarding() {
    let (mut api, abroad, _) = crate::sharing::shared();
    let home = api.sign_in("bob").routed("10.7.0.0/24");
    let [far, near] = [abroad, home].map(|it| api.port(&it.network));
    let ip = api.create("floatingip", json!({"floating_network_id": api.public, "port_id": far}));
    let body = json!({"port_forwarding": {"internal_port_id": near, "external_port": 1, "internal_port": 1}});
    api.refused(&format!("POST floatingips/{ip}/port_forwardings"), body, 409, "AlreadyAssociated");
}

#[test]
fn a_guests_floating_ip_keeps_its_router_when_it_gets_a_qos_policy() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    let (subnet, side) = (api.subnet(&network, "10.1.0.0/24"), api.port(&network));
    api.share("network", &network, "bob");
    let connect = |api: &mut Api, end| {
        let gateway = json!({"external_gateway_info": {"network_id": api.public}});
        let router = api.sign_in("alice").create("router", gateway);
        api.ok(&format!("PUT routers/{router}/add_router_interface"), end);
    };
    connect(&mut api, json!({"port_id": side}));
    let port = api.sign_in("bob").port(&network);
    let ip = api.create("floatingip", json!({"floating_network_id": api.public, "port_id": port}));
    connect(&mut api, json!({"subnet_id": subnet}));
    let policy = crate::invariants::qos_policy(&mut api);
    api.sign_in("bob").set("floatingip", &ip, json!({"qos_policy_id": policy}));
    assert_eq!(api.show("floatingip", &ip)["port_id"], json!(port));
    assert_eq!(api.sent(&port).1.floating.len(), 1);
}
