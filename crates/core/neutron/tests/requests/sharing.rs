//! One project's use of another's networks, groups and pools. After each write the harness checks every copy.

use serde_json::{Value, json};

use crate::harness::{Api, Routed, column, text};

/// Alice's routed network, which she shares with bob and carol. Bob is signed in.
pub fn shared() -> (Api, Routed, String) {
    let mut api = Api::new();
    let routed = api.routed("10.0.0.0/24");
    api.share("network", &routed.network, "carol");
    let policy = api.share("network", &routed.network, "bob");
    api.sign_in("bob");
    (api, routed, policy)
}

#[test]
fn a_guest_sees_the_shared_network_and_its_own_ports_and_nothing_else() {
    let (mut api, Routed { network, subnet, router }, policy) = shared();
    let [bobs, carols, alices] = ["bob", "carol", "alice"].map(|it| api.sign_in(it).port(&network));
    let private = api.routed("10.1.0.0/24");
    assert_eq!(api.get("ports?device_owner=")["ports"].as_array().unwrap().len(), 3);
    api.refused(&format!("PUT ports/{bobs}"), json!({"port": {"name": "a"}}), 403, "its owner");

    api.sign_in("bob");
    for (list, expected) in [
        ("networks?router:external=false", json!([network])),
        ("subnets?shared=true", json!([subnet])),
        ("ports", json!([bobs])),
        (&format!("ports?network_id={network}"), json!([bobs])),
        (&format!("ports?id={carols}&id={alices}"), json!([])),
        (&format!("ports?device_id={router}"), json!([])),
        ("ports?project_id=carol", json!([])),
        ("routers", json!([])),
        ("rbac_policies", json!([])),
        ("security_groups?project_id=alice", json!([])),
    ] {
        assert_eq!(
            column(&api.get(list)[list.split('?').next().unwrap()], "id"),
            expected,
            "{list}"
        );
    }
    for path in [
        format!("ports/{carols}"),
        format!("ports/{alices}"),
        format!("networks/{}", private.network),
        format!("rbac-policies/{policy}"),
    ] {
        for method in ["GET", "DELETE"] {
            api.refused(&format!("{method} {path}"), Value::Null, 404, "NotFound");
        }
    }
    let hidden = json!({"port": {"fixed_ips": [{"subnet_id": private.subnet}]}});
    api.refused(&format!("PUT ports/{bobs}"), hidden, 404, "SubnetNotFound");
    let both = json!({"ports": [{"network_id": network}, {"network_id": private.network}]});
    api.refused("POST ports", both, 404, "NetworkNotFound");
    let carols_group = api.sign_in("carol").show("port", &carols)["security_groups"].take();
    api.sign_in("bob").refused(
        &format!("PUT ports/{bobs}"),
        json!({"port": {"security_groups": carols_group}}),
        404,
        "NotFound",
    );
    api.sign_in("dave").refused(
        "POST ports",
        json!({"port": {"network_id": network}}),
        404,
        "NotFound",
    );
    assert_eq!(
        column(&api.sign_in("admin").get("ports?project_id=bob")["ports"], "id"),
        json!([bobs])
    );
}

#[test]
fn a_guest_cannot_make_its_port_pass_for_another() {
    let (mut api, Routed { network, .. }, _) = shared();
    let port = api.port(&network);
    for mut change in [
        json!({"fixed_ips": [{"ip_address": "10.0.0.77"}]}),
        json!({"mac_address": "fa:16:3e:00:00:77"}),
        json!({"allowed_address_pairs": [{"ip_address": "10.0.0.1"}]}),
        json!({"port_security_enabled": false, "security_groups": []}),
        json!({"device_owner": "network:dhcp"}),
    ] {
        api.refused(&format!("PUT ports/{port}"), json!({"port": change}), 403, "network's owner");
        change["network_id"] = json!(network);
        api.refused("POST ports", json!({"port": change}), 403, "network's owner");
    }
    let shown = api.show("port", &port);
    api.set("port", &port, json!({"fixed_ips": shown["fixed_ips"], "mac_address": shown["mac_address"], "port_security_enabled": true}));
}

#[test]
fn a_share_cannot_be_taken_from_a_project_that_uses_it() {
    let (mut api, Routed { network, .. }, policy) = shared();
    let port = api.port(&network);
    let path = format!("rbac-policies/{policy}");
    api.sign_in("alice").refused(
        &format!("DELETE {path}"),
        Value::Null,
        409,
        "Project bob uses it",
    );
    api.refused(
        &format!("PUT {path}"),
        json!({"rbac_policy": {"target_tenant": "dave"}}),
        409,
        "RbacPolicyInUse",
    );
    api.sign_in("admin").set("network", &network, json!({"shared": true}));
    api.delete(&path);
    api.refused(
        &format!("PUT networks/{network}"),
        json!({"network": {"shared": false}}),
        409,
        "InvalidSharedSetting",
    );
    api.sign_in("alice").delete(&format!("ports/{port}"));
    api.sign_in("admin").set("network", &network, json!({"shared": false}));
    api.sign_in("bob").refused(&format!("GET networks/{network}"), Value::Null, 404, "NotFound");
}

#[test]
fn a_guests_ports_count_against_its_own_quota_wherever_they_are() {
    let (mut api, Routed { network, .. }, _) = shared();
    let own = api.create("network", json!({}));
    for project in ["alice", "bob"] {
        api.sign_in("admin").ok(&format!("PUT quotas/{project}"), json!({"quota": {"port": 2}}));
    }
    for network in [&own, &network] {
        api.sign_in("bob").port(network);
    }
    for network in [&own, &network] {
        api.refused("POST ports", json!({"port": {"network_id": network}}), 409, "['port']");
    }
    assert_eq!(api.get("quotas/bob/details")["quota"]["port"]["used"], 2);
    api.sign_in("alice").port(&network);
}

#[test]
fn a_guests_floating_ip_holds_the_owners_router_until_its_port_is_deleted() {
    let (mut api, Routed { network, subnet, router }, _) = shared();
    let port = api.port(&network);
    let wanted = json!({"floating_network_id": api.public, "port_id": port});
    let floating = api.create("floatingip", wanted.clone());
    let shown = api.show("floatingip", &floating);
    assert_eq!((&shown["router_id"], &shown["status"]), (&json!(router), &json!("ACTIVE")));
    assert_eq!(json!(api.sent(&port).1.floating[0].public), shown["floating_ip_address"]);
    api.refused("POST floatingips", json!({"floatingip": wanted}), 409, "AlreadyAssociated");
    assert_eq!(
        column(
            &api.sign_in("admin").get(&format!("floatingips?port_id={port}"))["floatingips"],
            "id"
        ),
        json!([floating])
    );

    api.sign_in("alice").refused("POST floatingips", json!({"floatingip": wanted}), 400, "project");
    let detach = format!("PUT routers/{router}/remove_router_interface");
    api.refused(&detach, json!({"subnet_id": subnet}), 409, "floating IPs");
    api.refused(
        &format!("PUT routers/{router}"),
        json!({"router": {"external_gateway_info": null}}),
        409,
        "floating IPs",
    );
    api.delete(&format!("ports/{port}"));
    api.ok(&detach, json!({"subnet_id": subnet}));
    assert_eq!(api.sign_in("bob").show("floatingip", &floating)["port_id"], Value::Null);
    let held = api.cloud.addresses.0.len();
    api.delete(&format!("floatingips/{floating}"));
    assert_eq!(api.cloud.addresses.0.len(), held - 1);
}

#[test]
fn what_cannot_cross_projects_is_refused_with_the_reason() {
    let (mut api, Routed { network, subnet, router }, _) = shared();
    let (port, own) = (api.port(&network), api.create("router", json!({})));
    let floating = api.create("floatingip", json!({"floating_network_id": api.public}));
    let forwarding = json!({"port_forwarding": {"internal_port_id": port, "internal_port": 1, "external_port": 1}});
    for (line, body) in [
        (format!("PUT routers/{own}/add_router_interface"), json!({"subnet_id": subnet})),
        (format!("PUT routers/{own}/add_router_interface"), json!({"port_id": port})),
        (format!("POST floatingips/{floating}/port_forwardings"), forwarding),
    ] {
        api.refused(&line, body, 400, "networks that its own project owns");
    }
    api.sign_in("alice").refused(
        &format!("PUT routers/{router}/add_router_interface"),
        json!({"port_id": port}),
        400,
        "another project's",
    );
}

#[test]
fn a_third_projects_group_follows_its_owner_through_two_tenants() {
    let (mut api, Routed { network, .. }, _) = shared();
    let group = api.sign_in("dave").create("security_group", json!({}));
    let policy = api.share("security_group", &group, "bob");
    let own = api.sign_in("bob").create("security_group", json!({}));
    let rule = api.create(
        "security_group_rule",
        json!({"security_group_id": own, "direction": "ingress", "remote_group_id": group}),
    );
    assert_eq!(api.show("security_group_rule", &rule)["remote_group_id"], json!(group));
    let port = api.create("port", json!({"network_id": network, "security_groups": [own, group]}));
    api.refused(
        "POST security-group-rules",
        json!({"security_group_rule": {"security_group_id": group, "direction": "ingress"}}),
        403,
        "its owner",
    );

    api.sign_in("dave").refused(&format!("DELETE rbac-policies/{policy}"), Value::Null, 409, "bob");
    api.refused(&format!("DELETE security-groups/{group}"), Value::Null, 409, "InUse");
    api.sign_in("bob").set("port", &port, json!({"security_groups": [own]}));
    api.sign_in("dave").refused(&format!("DELETE rbac-policies/{policy}"), Value::Null, 409, "bob");
    api.sign_in("dave").delete(&format!("security-groups/{group}"));
    api.sign_in("bob").refused(
        &format!("GET security-group-rules/{rule}"),
        Value::Null,
        404,
        "NotFound",
    );
}

#[test]
fn a_service_has_its_own_port_and_group_on_a_private_network() {
    let mut api = Api::new();
    let network = api.routed("10.0.0.0/24").network;
    let port = api
        .sign_in("admin")
        .create("port", json!({"network_id": network, "project_id": "service"}));
    let shown = api.sign_in("service").set("port", &port, json!({"name": "database"}));
    let wish = json!({"subnet_id": shown["fixed_ips"][0]["subnet_id"]});
    api.refused(
        &format!("PUT ports/{port}"),
        json!({"port": {"fixed_ips": [wish, wish]}}),
        403,
        "fixed_ips",
    );
    assert_eq!(
        api.show("security_group", &text(&shown["security_groups"][0]))["project_id"],
        "service"
    );
    api.refused(&format!("GET networks/{network}"), Value::Null, 404, "NotFound");
    api.sign_in("alice").refused(
        &format!("PUT ports/{port}"),
        json!({"port": {"security_groups": []}}),
        403,
        "its owner",
    );
}

#[test]
fn a_pool_that_is_shared_later_keeps_its_first_subnets_ranges() {
    let mut api = Api::new();
    let pool =
        api.create("subnetpool", json!({"prefixes": ["10.0.0.0/16"], "default_prefixlen": 24}));
    let cut = |api: &mut Api| {
        let network = api.create("network", json!({}));
        let subnet = api.create(
            "subnet",
            json!({"network_id": network, "ip_version": 4, "subnetpool_id": pool}),
        );
        api.show("subnet", &subnet)["cidr"].take()
    };
    let first = cut(&mut api);
    let policy = api.share("subnetpool", &pool, "bob");
    assert_ne!(cut(api.sign_in("bob")), first);
    api.sign_in("alice").refused(
        &format!("DELETE rbac-policies/{policy}"),
        Value::Null,
        409,
        "bob",
    );
}

#[test]
fn a_guests_ports_count_against_its_room_in_the_store() {
    let (mut api, Routed { network, .. }, _) = shared();
    api.sign_in("admin").ok("PUT quotas/bob", json!({"quota": {"store_mib": 1}}));
    let tags = Vec::from_iter((0..50).map(|n| format!("{n:0>240}")));
    let ports = json!({"ports": vec![json!({"network_id": network, "tags": tags}); 50]});
    api.sign_in("bob").ok("POST ports", ports.clone());
    api.refused("POST ports", ports, 409, "['store_mib']");
}

#[test]
fn an_admins_floating_ip_goes_to_the_project_of_its_port() {
    let (mut api, Routed { network, .. }, _) = shared();
    let ports = ["bob", "alice", "octavia"].map(|it| (it, api.sign_in(it).port(&network)));
    for (project, port) in ports {
        let body = json!({"floatingip": {"floating_network_id": api.public, "port_id": port}});
        let made = api.sign_in("admin").ok("POST floatingips", body)["floatingip"].take();
        assert_eq!([&made["project_id"], &made["port_id"]], [project, &port]);
        assert_eq!(api.sent(&port).1.floating.len(), 1);
    }
}

#[test]
fn a_public_subnets_gateway_takes_no_address_that_is_in_use() {
    let mut api = Api::new();
    api.create(
        "floatingip",
        json!({"floating_network_id": api.public, "floating_ip_address": "198.19.0.9"}),
    );
    let public = api.public.clone();
    let subnet = text(&api.sign_in("admin").show("network", &public)["subnets"][0]);
    let gateway = |address| json!({"gateway_ip": address, "allocation_pools": [{"start": "198.18.0.2", "end": "198.18.9.9"}]});
    api.refused(
        &format!("PUT subnets/{subnet}"),
        json!({"subnet": gateway("198.19.0.9")}),
        409,
        "IpAddressInUse",
    );
    api.set("subnet", &subnet, gateway("198.19.0.10"));
}
