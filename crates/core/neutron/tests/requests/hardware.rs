//! Ports of physical machines and SR-IOV functions, and the provider networks that they are on.

use serde_json::{Value, json};

use crate::harness::{Api, column};

fn vlan(id: u16) -> Value {
    json!({"provider:network_type": "vlan", "provider:physical_network": "physnet1", "provider:segmentation_id": id})
}

/// `admin` is signed in, and has VLAN 100 without port security.
fn on_vlan() -> (Api, String) {
    let mut api = Api::new();
    let network = api.sign_in("admin").create("network", vlan(100));
    api.set("network", &network, json!({"port_security_enabled": false}));
    api.subnet(&network, "192.0.2.0/24");
    (api, network)
}

fn direct(api: &mut Api, network: &str) -> String {
    api.create("port", json!({"network_id": network, "binding:vnic_type": "direct"}))
}

#[test]
fn ironic_binds_a_port_of_novas_to_a_node_that_has_no_agent() {
    let (mut api, network) = on_vlan();
    let port = api.create("port", json!({"network_id": network, "device_owner": "compute:nova"}));
    let binding = json!({"binding:vnic_type": "baremetal", "binding:host_id": "node", "mac_address": "52:54:00:00:00:01"});
    let bound = api.set("port", &port, binding);
    let shown =
        ["binding:vnic_type", "binding:host_id", "binding:vif_type", "status"].map(|it| &bound[it]);
    assert_eq!(shown, ["baremetal", "node", "other", "ACTIVE"]);
    assert_eq!(api.sent(&port).0.binding, None);
    assert_eq!(column(&api.get("ports?binding:host_id=node")["ports"], "id"), json!([port]));

    let normal = json!({"binding:vnic_type": "normal"});
    api.refused(&format!("PUT ports/{port}"), json!({"port": normal}), 409, "has a binding");
    let new_mac = json!({"port": {"mac_address": null}});
    api.refused(&format!("PUT ports/{port}"), new_mac, 409, "mac_address cannot change");
    let unbound = api.set("port", &port, json!({"binding:host_id": ""}));
    assert_eq!([&unbound["binding:vif_type"], &unbound["status"]], ["unbound", "DOWN"]);
    assert_eq!(api.set("port", &port, normal)["binding:vnic_type"], "normal");
}

#[test]
fn an_sr_iov_port_gets_its_vlan_and_migrates_by_its_bindings() {
    let (mut api, network) = on_vlan();
    let port = direct(&mut api, &network);
    let bindings = format!("ports/{port}/bindings");
    let on = |host, cable| json!({"binding": {"host": host, "vnic_type": "direct", "profile": {"physical_network": cable}}});
    for (host, status) in [("host-1", "ACTIVE"), ("other", "INACTIVE")] {
        let made = api.ok(&format!("POST {bindings}"), on(host, "physnet1"))["binding"].take();
        assert_eq!(
            [&made["vif_type"], &made["vif_details"]["vlan"], &made["status"]],
            ["hw_veb", "100", status]
        );
    }
    assert_eq!(api.sent(&port).0.placed_on().count(), 0);
    api.refused(&format!("POST {bindings}"), on("third", "physnet2"), 400, "physical_network");
    api.refused(&format!("POST {bindings}"), on("host-1", "physnet1"), 409, "already exists");
    let normal = json!({"binding": {"host": "host-1", "vnic_type": "normal"}});
    api.refused(&format!("POST {bindings}"), normal, 400, "'direct'");
    api.ok(&format!("PUT {bindings}/other/activate"), Value::Null);
    api.delete(&format!("{bindings}/host-1"));
    assert_eq!(column(&api.get(&bindings)["bindings"], "host"), json!(["other"]));
    assert_eq!(api.show("port", &port)["status"], "ACTIVE");
}

#[test]
fn whatever_only_an_agent_could_enforce_is_refused_with_the_reason() {
    let (mut api, network) = on_vlan();
    let port = direct(&mut api, &network);
    let policy = api.ok("POST qos/policies", json!({"policy": {}}))["policy"]["id"].take();
    let option = json!([{"opt_name": "tftp-server", "opt_value": "192.0.2.9"}]);
    for (fields, why) in [
        (json!({"port_security_enabled": true}), "port security"),
        (json!({"admin_state_up": false}), "set down"),
        (json!({"qos_policy_id": policy}), "QoS"),
        (json!({"extra_dhcp_opts": option}), "DHCP"),
    ] {
        api.refused(&format!("PUT ports/{port}"), json!({"port": fields}), 400, why);
    }
    for (fields, why) in
        [(json!({"admin_state_up": false}), "set down"), (json!({"qos_policy_id": policy}), "QoS")]
    {
        api.refused(&format!("PUT networks/{network}"), json!({"network": fields}), 409, why);
    }
    api.refused("POST trunks", json!({"trunk": {"port_id": port}}), 400, "trunk");
    let subport = json!({"port_id": port, "segmentation_type": "vlan", "segmentation_id": 5});
    let trunk = json!({"trunk": {"port_id": api.port(&network), "sub_ports": [subport]}});
    api.refused("POST trunks", trunk, 400, "trunk");
    for network in [api.create("network", json!({})), api.public.clone()] {
        let port = json!({"network_id": network, "binding:vnic_type": "baremetal", "port_security_enabled": false});
        api.refused("POST ports", json!({"port": port}), 400, "flat or VLAN");
    }
}

#[test]
fn a_list_of_one_segment_stands_for_the_provider_attributes() {
    let mut api = Api::new();
    let body = |segments: Value| json!({"network": {"segments": segments}});
    api.refused("POST networks", body(json!([vlan(120)])), 403, "admin");
    let made = api.sign_in("admin").ok("POST networks", body(json!([vlan(120)])))["network"].take();
    assert_eq!((&made["provider:segmentation_id"], made.get("segments")), (&json!(120), None));
    let edit = format!("PUT networks/{}", made["id"].as_str().unwrap());
    api.ok(&edit, body(json!([vlan(120)])));
    api.refused(&edit, body(json!([vlan(121)])), 400, "only at creation");
    api.refused("POST networks", body(json!([vlan(1), vlan(2)])), 400, "one segment");
    api.refused("POST networks", body(json!([{}])), 400, "provider:network_type");
    let mut both = vlan(3);
    both["segments"] = json!([vlan(3)]);
    api.refused("POST networks", json!({"network": both}), 400, "either");
    let flat = json!({"provider:network_type": "flat", "provider:physical_network": "physnet2", "provider:segmentation_id": 0});
    assert_eq!(
        api.ok("POST networks", body(json!([flat])))["network"]["provider:network_type"],
        "flat"
    );
}
