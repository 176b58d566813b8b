//! A tenant can neither see nor name another's objects.

use serde_json::json;

use crate::harness::{Api, Routed, column};

#[test]
fn another_tenants_object_looks_just_like_a_deleted_one() {
    let mut api = Api::new();
    let Routed { network, subnet, router } = api.routed("10.0.0.0/24");
    let (port, group) = (api.port(&network), api.create("security_group", json!({})));
    let own = api.sign_in("bob").routed("10.0.0.0/24");
    let attach = format!("PUT routers/{}/add_router_interface", own.router);
    let attempts = [
        (format!("GET ports/{port}"), json!(null)),
        (format!("DELETE ports/{port}"), json!(null)),
        (format!("PUT routers/{router}/tags/mine"), json!(null)),
        (format!("GET ports?sort_key=name&marker={port}"), json!(null)),
        (attach.clone(), json!({"subnet_id": subnet})),
        (attach, json!({"port_id": port})),
        ("POST ports".into(), json!({"port": {"network_id": network}})),
        (
            "POST ports".into(),
            json!({"port": {"network_id": own.network, "security_groups": [group]}}),
        ),
        (
            "POST routers".into(),
            json!({"router": {"external_gateway_info": {"network_id": network}}}),
        ),
        (
            "POST floatingips".into(),
            json!({"floatingip": {"floating_network_id": api.public, "port_id": port}}),
        ),
    ];
    let answers =
        |api: &mut Api| attempts.each_ref().map(|(line, body)| api.sign_in("bob").send(line, body));
    let while_there = answers(&mut api);
    assert!(while_there.iter().all(|(status, _)| *status == 404), "{while_there:?}");

    api.sign_in("alice").delete(&format!("ports/{port}"));
    api.ok(&format!("PUT routers/{router}/remove_router_interface"), json!({"subnet_id": subnet}));
    for path in [("routers", router), ("networks", network), ("security-groups", group)] {
        api.delete(&format!("{}/{}", path.0, path.1));
    }
    assert_eq!(answers(&mut api), while_there);
}

#[test]
fn only_external_networks_are_visible_to_all() {
    let mut api = Api::new();
    let private = api.sign_in("admin").create("network", json!({"name": "private"}));
    api.subnet(&private, "10.0.0.0/24");
    api.sign_in("alice");
    assert_eq!(column(&api.get("networks")["networks"], "name"), json!(["public"]));
    assert_eq!(
        column(&api.get("subnets?project_id=admin")["subnets"], "cidr"),
        json!(["198.18.0.0/15"])
    );
    api.refused(&format!("DELETE networks/{}", api.public), json!(null), 403, "admin");
    api.refused("POST ports", json!({"port": {"network_id": api.public}}), 403, "floating IP");
    api.refused("POST networks", json!({"network": {"router:external": true}}), 403, "admin");
    api.refused("POST networks", json!({"network": {"shared": true}}), 403, "admin");
}

#[test]
fn an_admin_acts_in_the_project_that_is_named_or_implied() {
    let mut api = Api::new();
    api.refused("POST networks", json!({"network": {"project_id": "bob"}}), 400, "admin");
    let network = api.sign_in("admin").create("network", json!({"tenant_id": "bob"}));
    let port = api.port(&network);
    assert_eq!(api.sign_in("bob").show("port", &port)["project_id"], "bob");
    let mixed = json!({"networks": [{"project_id": "bob"}, {"project_id": "alice"}]});
    api.sign_in("admin").refused("POST networks", mixed, 400, "same 'project_id'");
}

#[test]
fn a_reader_only_reads() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    api.sign_in("auditor").show("network", &network);
    api.refused(&format!("DELETE networks/{network}"), json!(null), 403, "member");
}

#[test]
fn only_an_admin_chooses_the_addresses_of_an_external_network() {
    let mut api = Api::new();
    let external = json!({"project_id": "alice", "router:external": true});
    let network = api.sign_in("admin").create("network", external);
    let subnet = api.subnet(&network, "192.0.2.0/28");
    let any = json!({"subnet": {"network_id": network, "cidr": "8.8.8.0/24", "ip_version": 4}});
    api.sign_in("alice").refused("POST subnets", any, 403, "admin");
    let wider = json!({"subnet": {"gateway_ip": null, "allocation_pools": []}});
    api.refused(&format!("PUT subnets/{subnet}"), wider, 403, "admin");
    for path in [format!("subnets/{subnet}"), format!("networks/{network}")] {
        api.refused(&format!("PUT {path}/tags/mine"), json!(null), 403, "admin");
        api.refused(&format!("DELETE {path}"), json!(null), 403, "admin");
    }
    let disguise = json!({"network": {"name": "public"}});
    api.refused(&format!("PUT networks/{network}"), disguise, 403, "admin");
}

#[test]
fn an_admin_can_show_the_default_group_that_its_list_has() {
    let mut api = Api::new();
    let groups = api.sign_in("admin").get("security-groups?project_id=unwritten");
    assert_eq!(groups["security_groups"][0]["project_id"], "unwritten");
    for group in groups["security_groups"].as_array().unwrap() {
        api.show("security_group", group["id"].as_str().unwrap());
    }
}
