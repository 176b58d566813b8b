//! A second import ends as a first one would, or changes nothing.

use super::*;

#[test]
fn a_list_that_neutron_fails_to_give_is_not_taken_for_an_empty_one() {
    let (both, octavia) = services::start();
    both.import(&octavia).expect(0, &[]);
    both.neutron.withhold("trunks");
    both.import(&octavia).expect(4, &["trunks"]);
    assert_eq!(both.list("trunks").len(), 1);

    both.cloud.run("import --undo").expect(0, &[]);
    both.neutron.edit("extensions", |rows| rows.push(json!({"alias": "trunk"})));
    both.import(&octavia).expect(4, &["trunks"]);
}

#[test]
fn nobody_edits_what_the_rest_of_an_interrupted_import_would_undo() {
    let both = Move::new();
    both.import("").expect(0, &[]);
    let red = both.project("red");
    let first = json!({"project": red, "holder": red, "steps": [{"begin": {"overwrite": false}}]});
    both.cloud.call_for_status(Request::post("/meshgate/v1/import", &first), "admin");
    let edit = || {
        let rule = url("security-group-rules", &both.named("security-group-rules", "https"));
        let port = url("ports", &both.named("ports", "red-abroad"));
        [Request::delete(rule), Request::put(&port, &json!({"port": {"admin_state_up": false}}))]
            .map(|it| both.cloud.call_for_status(it, "admin"))
    };
    assert_eq!(edit(), [409, 409]);
    both.import("").expect(0, &["1 project updated"]);
    assert_eq!(edit(), [204, 200]);
}

#[test]
fn a_network_that_has_become_external_for_one_project_is_so_for_no_other() {
    let both = Move::new();
    both.add("networks", "red", json!({"name": "uplink"}));
    both.import("").expect(0, &[]);
    both.set("networks", "uplink", json!({"router:external": true}));
    let policy = json!({"id": new_id(), "project_id": both.project("red"), "object_type": "network",
        "object_id": both.named("networks", "uplink")["id"], "action": "access_as_external", "target_tenant": "partner"});
    both.neutron.edit("rbac-policies", |rows| rows.push(policy));
    both.import("").expect(0, &[]);
    both.assert_alike();
}

#[test]
fn a_subnet_that_neutron_routes_to_the_outside_untranslated_is_a_loss() {
    let both = Move::new();
    let gateway = both.neutron.named("routers", "red")["external_gateway_info"].take();
    both.set(
        "routers",
        "red",
        json!({"external_gateway_info": changed(&gateway, json!({"enable_snat": false}))}),
    );
    both.import("--dry-run").expect(1, &["routed_subnets (1)"]);
    both.set("routers", "red", json!({"external_gateway_info": gateway}));
    let scope = json!({"ipv4_address_scope": new_id()});
    both.set("networks", "public", scope.clone());
    both.import("--dry-run").expect(0, &[]);
    both.set("networks", "red", scope);
    both.import("--dry-run").expect(1, &["routed_subnets (1)"]);
}

#[test]
fn an_amphora_loses_its_vip_only_with_a_listed_loss() {
    let both = Move::new();
    let vip = both.neutron.named("ports", "red-0")["fixed_ips"][0]["ip_address"].take();
    let pair = json!({"ip_address": vip, "mac_address": "fa:16:3e:00:00:01"});
    both.set(
        "ports",
        "red-1",
        json!({"name": "octavia-lb-vrrp-1", "allowed_address_pairs": [pair]}),
    );
    both.import("--dry-run").expect(1, &["loadbalancers (1)"]);
}

#[test]
fn a_vips_port_names_its_balancer_by_the_id_that_was_kept() {
    let (both, octavia) = services::start();
    both.import(&octavia).expect(0, &[]);
    let id = both.named("lbaas/loadbalancers", "blue")["id"].take();
    assert_eq!(both.list(&format!("ports?device_id=lb-{}", id.as_str().unwrap())).len(), 1);
}

#[test]
fn an_attribute_whose_loss_is_accepted_does_not_keep_its_old_value() {
    let both = Move::new();
    both.set("ports", "red-1", json!({"binding:host_id": "host-0", "binding:vif_type": "ovs"}));
    both.import("").expect(0, &[]);
    both.set("ports", "red-1", json!({"binding:host_id": "host-9"}));
    both.import("--accept binding:host_id").expect(0, &[]);
    assert_eq!(both.named("ports", "red-1")["binding:host_id"], "");
}

#[test]
fn a_dhcp_option_that_is_gone_from_neutron_goes() {
    let both = Move::new();
    for options in
        [json!([{"opt_name": "dns-server", "opt_value": "10.1.0.9", "ip_version": 4}]), json!([])]
    {
        both.set("ports", "red-1", json!({"extra_dhcp_opts": options}));
        both.import("").expect(0, &[]);
        assert_eq!(both.named("ports", "red-1")["extra_dhcp_opts"], options);
    }
}

#[test]
fn what_was_deleted_and_made_again_in_neutron_takes_the_place_of_its_twin() {
    let both = Move::new();
    both.import("").expect(0, &[]);
    for path in ["rbac-policies", "routers", "security-groups"] {
        let rules = if path == "security-groups" { "security-group-rules" } else { "none" };
        for old in [path, rules].map(|it| both.neutron.edit(it, |rows| rows.clone())).concat() {
            let (old, new) = (old["id"].to_string(), json!(new_id()).to_string());
            for path in PATHS {
                both.neutron.edit(path, |rows| {
                    *rows =
                        serde_json::from_str(&json!(rows).to_string().replace(&old, &new)).unwrap();
                });
            }
        }
        both.import("").expect(0, &[]);
        both.assert_alike();
    }
}

#[test]
fn a_shared_pool_comes_after_its_shared_scope_whatever_their_policies_ids() {
    let both = Move::new();
    let (admin, scope, pool) = (both.project("public"), new_id(), new_id());
    both.neutron.edit("address-scopes", |rows| {
        rows.push(json!({"id": scope, "project_id": admin, "ip_version": 4}))
    });
    let row = json!({"id": pool, "project_id": admin, "prefixes": ["10.8.0.0/16"], "address_scope_id": scope, "shared": true});
    both.neutron.edit("subnetpools", |rows| rows.push(row));
    for (number, kind, id) in [(1, "subnetpool", pool), (2, "address_scope", scope)] {
        let policy = json!({"id": format!("00000000-0000-4000-8000-00000000000{number}"), "project_id": admin,
            "object_type": kind, "object_id": id, "action": "access_as_shared", "target_tenant": "*"});
        both.neutron.edit("rbac-policies", |rows| rows.push(policy));
    }
    both.import("").expect(0, &[]);
}

#[test]
fn the_address_of_neutrons_dhcp_server_goes_to_no_port_of_a_shared_network() {
    let both = Move::new();
    let (network, subnet) = (json!(new_id()), json!(new_id()));
    both.add("networks", "red", json!({"id": network, "name": "lent"}));
    both.add("subnets", "red", json!({"id": subnet, "network_id": network}));
    let address = both.neutron.named("subnets", "red")["allocation_pools"][0]["start"].take();
    let ips = json!([{"subnet_id": subnet, "ip_address": address}]);
    both.add(
        "ports",
        "red-0",
        json!({"network_id": network, "fixed_ips": ips, "device_owner": "network:dhcp"}),
    );
    let policy = json!({"id": new_id(), "object_type": "network", "object_id": network, "action": "access_as_shared", "target_tenant": "*"});
    both.neutron.edit("rbac-policies", |rows| rows.push(policy));
    both.import("").expect(0, &[]);
    both.cloud.create(
        "port",
        json!({"network_id": network, "name": "next", "project_id": both.project("red")}),
    );
    let next = both.named("ports", "next");
    assert_ne!(next["fixed_ips"], ips);
    for path in [url("ports", &next), url("networks", &json!({"id": network}))] {
        assert_eq!(both.cloud.call_for_status(Request::delete(path), "admin"), 204);
    }
}

#[test]
fn the_clouds_default_rules_come_first_in_every_run() {
    let both = Move::new();
    both.neutron.edit("default-security-group-rules", |rows| rows.truncate(1));
    both.neutron.edit("quotas", |rows| rows.insert(0, json!({"project_id": "0", "port": 5})));
    both.import("--project 0").expect(0, &[]);
    assert_eq!(both.list("security-group-rules?project_id=0").len(), 1);
}

#[test]
fn an_owners_floating_ip_follows_a_guests_port() {
    let both = Move::new();
    for (owner, name, last) in [("red", "blue-abroad", 201), ("blue", "red-abroad", 202)] {
        let (like, port) =
            (both.neutron.named("floatingips", "abroad"), both.neutron.named("ports", name));
        let address = format!(
            "{}.{last}",
            like["floating_ip_address"].as_str().unwrap().rsplit_once('.').unwrap().0
        );
        let changes = json!({"description": owner, "project_id": both.project(owner), "floating_ip_address": address,
            "port_id": port["id"], "fixed_ip_address": port["fixed_ips"][0]["ip_address"], "router_id": null});
        both.add("floatingips", "abroad", changes);
    }
    both.neutron.edit("floatingips", |rows| rows.retain(|it| !is_named(it, "abroad")));
    both.import("").expect(0, &[]);
    both.set("ports", "blue-abroad", json!({"mac_address": "fa:16:3e:00:00:07"}));
    both.import("").expect(0, &[]);
    both.assert_alike();
}

#[test]
fn a_member_that_the_vip_cannot_reach_is_a_loss() {
    let (both, octavia) = services::start();
    let group = both.neutron.named("security-groups", "web");
    let rule = json!({"id": new_id(), "security_group_id": group["id"], "direction": "ingress", "remote_ip_prefix": "192.0.2.0/24"});
    both.neutron.edit("security-group-rules", |rows| *rows = vec![rule]);
    both.set("ports", "red", json!({"security_groups": [group["id"]]}));
    both.import(&format!("{octavia} --dry-run")).expect(1, &["unreached_members"]);
}

#[test]
fn an_automatic_network_stays_one_and_a_stateless_default_is_a_loss() {
    let both = Move::new();
    let (red, network) = (both.project("red"), both.neutron.named("networks", "red"));
    both.set("networks", "red", json!({"name": "auto_allocated_network"}));
    both.set("routers", "red", json!({"name": "auto_allocated_router"}));
    both.import("").expect(0, &[]);
    let shown = both.cloud.call(Request::get(format!("/v2.0/auto-allocated-topology/{red}")));
    assert_eq!(shown["auto_allocated_topology"]["id"], network["id"]);
    let setting = json!({"id": new_id(), "project_id": red, "stateful": false});
    both.neutron.edit("security-groups-default-statefulness", |rows| rows.push(setting));
    both.import("").expect(1, &["security_groups_default_statefulness (1)"]);
}

#[test]
fn a_link_to_the_next_page_outlasts_its_imported_marker() {
    let both = Move::new();
    both.import("").expect(0, &[]);
    let all = both.list("security-group-rules");
    let page = both.cloud.call(Request::get("/v2.0/security-group-rules?limit=2"));
    both.cloud.call_for_status(Request::delete(url("security-group-rules", &all[1])), "admin");
    let next = page["security_group_rules_links"][0]["href"].as_str().unwrap();
    assert_eq!(both.list(next.split_once("/v2.0/").unwrap().1), all[2..4]);
}

#[test]
fn a_router_whose_vms_need_more_public_addresses_than_are_free_is_a_loss() {
    let both = Move::new();
    let (mut port, subnet) =
        (both.neutron.named("ports", "red-0"), both.neutron.named("subnets", "red"));
    let cidr: ipnet::IpNet = subnet["cidr"].as_str().unwrap().parse().unwrap();
    for (n, address) in cidr.hosts().enumerate().skip(100).take(120) {
        port = changed(
            &port,
            json!({"id": new_id(), "mac_address": format!("02:00:00:00:00:{n:02x}"), "binding:host_id": "host-0",
            "dns_name": "", "fixed_ips": [{"subnet_id": subnet["id"], "ip_address": address}]}),
        );
        both.neutron.edit("ports", |rows| rows.push(port.clone()));
    }
    both.import("--dry-run").expect(0, &[]);
    let ip = both.neutron.named("routers", "red")["external_gateway_info"]["external_fixed_ips"][0]
        .take();
    both.neutron.edit("subnets", |rows| {
        let public = rows.iter_mut().find(|it| it["id"] == ip["subnet_id"]).unwrap();
        public["allocation_pools"] = json!([{"start": ip["ip_address"], "end": ip["ip_address"]}]);
    });
    both.import("--dry-run").expect(1, &["crowded_routers (1)"]);
}

#[test]
fn a_port_whose_rules_name_gre_for_the_outside_is_a_loss_without_a_floating_ip() {
    let both = Move::new();
    let group = both.neutron.named("ports", "red-0")["security_groups"][0].take();
    both.neutron.edit("floatingips", Vec::clear);
    both.import("--dry-run").expect(0, &[]);
    both.neutron.edit("security-group-rules", |rows| {
        let like = rows.iter().find(|it| it["security_group_id"] == group).unwrap();
        let gre = json!({"id": new_id(), "protocol": "gre", "ethertype": "IPv4", "remote_group_id": null,
            "remote_ip_prefix": "198.51.100.0/24", "port_range_min": null, "port_range_max": null});
        rows.push(changed(like, gre));
    });
    both.import("--dry-run").expect(1, &["portless_protocols"]);
    both.import("--dry-run --accept portless_protocols").expect(0, &[]);
}

#[test]
fn a_machine_that_would_get_no_more_leases_is_a_loss() {
    let both = Move::new();
    let network = changed(
        &both.neutron.named("networks", "red"),
        json!({"id": new_id(), "name": "metal", "provider:network_type": "flat", "provider:physical_network": "physnet1", "provider:segmentation_id": null}),
    );
    let subnet = changed(
        &both.neutron.named("subnets", "red"),
        json!({"id": new_id(), "name": "metal", "network_id": network["id"]}),
    );
    let mut port = changed(
        &both.neutron.named("ports", "red-0"),
        json!({"id": new_id(), "network_id": network["id"], "binding:vnic_type": "baremetal", "binding:host_id": "node",
        "port_security_enabled": false, "security_groups": [], "allowed_address_pairs": [], "extra_dhcp_opts": [], "qos_policy_id": null}),
    );
    port["fixed_ips"] =
        json!([{"subnet_id": subnet["id"], "ip_address": port["fixed_ips"][0]["ip_address"]}]);
    for (path, row) in [("networks", network), ("ports", port), ("subnets", subnet)] {
        both.neutron.edit(path, |rows| rows.push(row));
    }
    both.import("--dry-run").expect(1, &["unleased_hardware (1)"]);
    both.neutron.edit("subnets", |rows| rows.last_mut().unwrap()["enable_dhcp"] = json!(false));
    both.import("").expect(0, &[]);
    assert_eq!(both.list("ports?binding:vnic_type=baremetal&status=ACTIVE").len(), 1);
}

#[test]
fn a_share_ends_only_beside_users_that_neutron_has_too() {
    let both = Move::new();
    both.import("").expect(0, &[]);
    let network = both.named("networks", "red")["id"].take();
    let shares = || both.list("rbac-policies").iter().any(|it| it["object_id"] == network);
    let own = json!({"network_id": network, "project_id": both.project("blue")});
    let own = json!({"id": both.cloud.create("port", own)});
    both.neutron.edit("rbac-policies", |rows| rows.retain(|it| it["object_id"] != network));
    both.import("").expect(1, &["uses it"]);
    both.cloud.call_for_status(Request::delete(url("ports", &own)), "admin");

    // Neutron no longer has the guest's port, but this run would leave it here.
    let all = both.neutron.edit("ports", |rows| rows.clone());
    both.neutron.edit("ports", |rows| rows.retain(|it| !is_named(it, "blue-abroad")));
    both.import(&format!("--project {}", both.project("red"))).expect(1, &["uses it"]);
    assert!(shares());

    both.neutron.edit("ports", |rows| *rows = all);
    both.import("").expect(0, &[]);
    assert!(!shares());
}
