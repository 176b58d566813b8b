//! Answers that Neutron 29 gave. `make neutron` compares many more with a running one.

use serde_json::{Value, json};

use crate::harness::{Api, column, text};

fn with(mut base: Value, more: &Value) -> Value {
    base.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    base
}

#[test]
fn empty_and_oddly_spelt_values_mean_what_they_do_in_neutron() {
    let mut api = Api::new();
    let whole = json!([{"start": "10.0.0.2", "end": "10.0.0.254"}]);
    let pairs = json!([{"ip_address": "10.0.0.1/8", "mac_address": "FA:16:3E:AB:CD:EF"}]);
    for (kind, name, written, read) in [
        ("network", "admin_state_up", json!("No"), json!(false)),
        ("network", "mtu", json!(0), json!(1370)),
        ("network", "mtu", json!(1300.0), json!(1300)),
        ("network", "mtu", json!(68), json!(68)),
        ("network", "tags", json!(["a,b", ""]), json!(["", "a,b"])),
        ("subnet", "allocation_pools", json!([]), whole.clone()),
        ("subnet", "allocation_pools", json!(""), whole),
        ("subnet", "dns_nameservers", json!(""), json!([])),
        ("subnet", "ipv6_ra_mode", json!(null), json!(null)),
        ("subnet", "ipv6_address_mode", json!(null), json!(null)),
        ("subnet", "use_default_subnetpool", json!(false), json!(null)),
        ("subnet", "cidr", json!("10.0.0.5/255.255.0.0"), json!("10.0.0.0/16")),
        ("subnetpool", "address_scope_id", json!(null), json!(null)),
        ("subnetpool", "min_prefixlen", json!(24), json!("24")),
        ("port", "mac_address", json!("FA16.3EAB.CDEF"), json!("fa:16:3e:ab:cd:ef")),
        ("port", "mac_address", json!("2:0:0:0:0:1"), json!("02:00:00:00:00:01")),
        ("port", "allowed_address_pairs", pairs.clone(), pairs),
        ("router", "external_gateway_info", json!(""), json!(null)),
    ] {
        let network = api.create("network", json!({}));
        let base = match kind {
            "subnet" => json!({"network_id": network, "ip_version": 4, "cidr": "10.0.0.0/24"}),
            "subnetpool" => json!({"prefixes": ["10.0.0.0/8"]}),
            "port" => json!({"network_id": network}),
            _ => json!({}),
        };
        let id = api.create(kind, with(base, &json!({name: written})));
        assert_eq!(api.show(kind, &id)[name], read, "{name}: {written}");
    }
}

#[test]
fn a_null_mac_address_asks_for_a_new_one() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    let port =
        api.create("port", json!({"network_id": network, "mac_address": "02:00:00:00:00:01"}));
    let changed = api.set("port", &port, json!({"mac_address": null}));
    assert!(text(&changed["mac_address"]).starts_with("fa:16:3e:"));
}

#[test]
fn a_filter_is_read_as_the_same_attribute_in_a_body() {
    let mut api = Api::new();
    let network = api.routed("10.0.0.0/24").network;
    api.create("port", json!({"network_id": network, "mac_address": "FA:16:3E:AB:CD:EF"}));
    let group = api.create("security_group", json!({}));
    let rule = json!({"security_group_id": group, "direction": "ingress"});
    for more in [
        json!({"protocol": "TCP", "remote_ip_prefix": "10.0.0.1"}),
        json!({"ethertype": "ipv6", "remote_ip_prefix": "FD00:0::/64"}),
    ] {
        api.create("security_group_rule", with(rule.clone(), &more));
    }
    for (plural, query, count) in [
        ("ports", "mac_address=FA-16-3E-AB-CD-EF", 1),
        ("ports", &format!("network_id={}", network.to_uppercase()), 2),
        ("subnets", "cidr=10.0.0.1/24", 1),
        ("subnets", "subnetpool_id=", 0),
        ("security_group_rules", "protocol=TCP", 1),
        ("security_group_rules", "protocol=any", 7),
        ("security_group_rules", "ethertype=ipv6", 4),
        ("security_group_rules", "remote_ip_prefix=10.0.0.1/32", 1),
        ("security_group_rules", "remote_ip_prefix=FD00:0::/64", 1),
        ("security_group_rules", "remote_group_id=", 0),
        ("networks", "marker=&sort_key=&sort_dir=&name=", 1),
    ] {
        let found = api.get(&format!("{plural}?{query}"));
        assert_eq!(found[plural].as_array().unwrap().len(), count, "{query}");
    }
    for query in ["admin_state_up=", "mtu=large"] {
        api.refused(&format!("GET networks?{query}"), json!(null), 400, "Invalid input");
    }
}

#[test]
fn a_full_page_links_onwards_and_every_page_links_back() {
    let mut api = Api::new();
    let [first, last] = [(); 2].map(|()| api.create("router", json!({})));
    for (query, relations) in [
        ("limit=2", json!(["next", "previous"])),
        ("limit=3", json!(["previous"])),
        (&format!("limit=2&marker={last}"), json!(["previous"])),
        (&format!("limit=2&marker={first}&page_reverse=true"), json!(["next"])),
    ] {
        assert_eq!(
            column(&api.get(&format!("routers?{query}"))["routers_links"], "rel"),
            relations
        );
    }
}

#[test]
fn a_routers_interface_keeps_its_security_settings_and_hosts_get_none() {
    let mut api = Api::new();
    let routed = api.routed("10.0.0.0/24");
    let (router, group) =
        (api.create("router", json!({})), api.create("security_group", json!({})));
    let pairs = json!([{"ip_address": "10.1.0.0/16", "mac_address": "fa:16:3e:00:00:09"}]);
    let settings = json!({"port_security_enabled": true, "security_groups": [group],
        "allowed_address_pairs": pairs});
    let port = api.create("port", with(json!({"network_id": routed.network}), &settings));
    api.ok(&format!("PUT routers/{router}/add_router_interface"), json!({"port_id": port}));
    for shown in [api.show("port", &port), api.set("port", &port, settings.clone())] {
        assert_eq!(with(shown.clone(), &settings), shown);
        let (sent, _) = api.sent(&port);
        assert!(!sent.port_security && sent.groups.is_empty() && sent.address_pairs.is_empty());
    }
    api.refused(&format!("DELETE security-groups/{group}"), json!(null), 409, "InUse");
    api.set("port", &port, json!({"security_groups": []}));
    api.delete(&format!("security-groups/{group}"));
}

#[test]
fn a_revision_rises_with_whatever_belongs_to_the_resource() {
    let mut api = Api::new();
    let routed = api.routed("10.0.0.0/24");
    let port = api.port(&routed.network);
    let ip = api.create("floatingip", json!({"floating_network_id": api.public}));
    let subnet = json!({"network_id": routed.network, "ip_version": 4, "cidr": "10.1.0.0/24"});
    let forwarding = json!({"internal_port_id": port, "internal_port": 1, "external_port": 1});
    let spare = api.create("router", json!({}));
    let second = json!({"port_id": api.port(&routed.network)});
    for (kind, id, line, body) in [
        ("network", &routed.network, "POST subnets".into(), json!({"subnet": subnet})),
        ("router", &spare, format!("PUT routers/{spare}/add_router_interface"), second.clone()),
        ("router", &spare, format!("PUT routers/{spare}/remove_router_interface"), second),
        (
            "floatingip",
            &ip,
            format!("POST floatingips/{ip}/port_forwardings"),
            json!({"port_forwarding": forwarding}),
        ),
    ] {
        let before = api.show(kind, id)["revision_number"].as_u64();
        api.ok(&line, body);
        assert!(api.show(kind, id)["revision_number"].as_u64() > before, "{line}");
    }
    api.refused(&format!("DELETE floatingips/{ip}"), json!(null), 409, "FipInUseByPortForwarding");
}

#[test]
fn a_routers_revision_rises_when_it_takes_another_address() {
    let mut api = Api::new();
    let routed = api.routed("10.0.0.0/16");
    let before = api.show("router", &routed.router);
    let port = json!({"network_id": routed.network, "binding:host_id": "host-1"});
    api.sign_in("admin").ok("POST ports", json!({"ports": vec![port; 150]}));
    let after = api.show("router", &routed.router);
    assert_ne!(after["external_gateway_info"], before["external_gateway_info"]);
    assert!(after["revision_number"].as_u64() > before["revision_number"].as_u64());
}

#[test]
fn a_deleted_default_group_comes_back_with_a_ports_update_or_a_members_list() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    let port = api.create("port", json!({"network_id": network, "security_groups": []}));
    for line in [format!("PUT ports/{port}"), "GET security-groups".into()] {
        let group =
            text(&api.sign_in("auditor").get("security-groups")["security_groups"][0]["id"]);
        api.sign_in("admin").delete(&format!("security-groups/{group}"));
        api.sign_in("alice").ok(&line, json!({"port": {}}));
        let groups = api.sign_in("auditor").get("security-groups");
        assert_eq!(column(&groups["security_groups"], "name"), json!(["default"]));
    }
}

#[test]
fn a_quota_that_was_set_stops_an_admin_too() {
    let mut api = Api::new();
    api.sign_in("admin").ok("PUT quotas/alice", json!({"quota": {"network": 0}}));
    let body = json!({"project_id": "alice"});
    api.refused("POST networks", json!({"network": body}), 409, "OverQuota");
    api.ok("POST routers", json!({"routers": vec![body; 101]}));
}

#[test]
fn a_pool_gives_no_more_addresses_than_its_quota() {
    let mut api = Api::new();
    let pool = json!({"prefixes": ["10.0.0.0/8"], "min_prefixlen": 24, "default_quota": 300});
    let (pool, network) = (api.create("subnetpool", pool), api.create("network", json!({})));
    let subnet = json!({"network_id": network, "ip_version": 4, "subnetpool_id": pool});
    api.create("subnet", subnet.clone());
    api.refused("POST subnets", json!({"subnet": subnet}), 409, "SubnetPoolQuotaExceeded");
    api.create("subnet", with(subnet, &json!({"prefixlen": 27})));
}

#[test]
fn an_mtu_under_68_leaves_no_room_for_a_subnet() {
    let mut api = Api::new();
    let tiny = api.create("network", json!({"mtu": 67}));
    let subnet = json!({"subnet": {"network_id": tiny, "ip_version": 4, "cidr": "10.0.0.0/24"}});
    api.refused("POST subnets", subnet.clone(), 409, "MTU");
    api.set("network", &tiny, json!({"mtu": 68}));
    api.ok("POST subnets", subnet);
    api.refused(&format!("PUT networks/{tiny}"), json!({"network": {"mtu": 67}}), 409, "MTU");
}

#[test]
fn a_destination_may_have_several_next_hops() {
    let mut api = Api::new();
    let line = format!("PUT routers/{}", api.routed("10.0.0.0/24").router);
    let routes =
        ["10.0.0.8", "10.0.0.9"].map(|it| json!({"destination": "10.1.0.0/16", "nexthop": it}));
    let body = json!({"router": {"routes": routes}});
    assert_eq!(api.ok(&line, body)["router"]["routes"], json!(routes));
}

#[test]
fn a_default_quota_stops_an_admins_new_policy_but_not_its_shared_network() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    let quota = api.sign_in("admin").get("quotas/admin/details")["quota"]["rbac_policy"].take();
    for nth in quota["used"].as_u64().unwrap()..quota["limit"].as_u64().unwrap() {
        api.share("network", &network, &nth.to_string());
    }
    for network in [network, api.create("network", json!({"shared": true}))] {
        let policy = json!({"object_type": "network", "object_id": network, "action": "access_as_shared", "target_tenant": "bob"});
        api.refused("POST rbac-policies", json!({"rbac_policy": policy}), 409, "OverQuota");
    }
}

#[test]
fn a_member_filters_its_networks_by_provider_attributes_that_it_is_not_shown() {
    let mut api = Api::new();
    let [own, _] = [("alice", 7), ("bob", 8)].map(|(project, vlan)| {
        let fields = json!({"project_id": project, "provider:network_type": "vlan", "provider:physical_network": "a", "provider:segmentation_id": vlan});
        api.sign_in("admin").create("network", fields)
    });
    let found = api.sign_in("alice").get("networks?provider:network_type=vlan")["networks"].take();
    assert_eq!(column(&found, "id"), json!([own]));
    assert_eq!(found[0].get("provider:network_type"), None);
    assert_eq!(api.get("networks?provider:segmentation_id=8")["networks"], json!([]));
}

#[test]
fn a_hidden_marker_is_ignored_among_qos_policies_and_not_found_among_networks() {
    let mut api = Api::new();
    let [shared, hidden] = [("a", true), ("b", false)].map(|(name, shared)| {
        let body = json!({"policy": {"name": name, "shared": shared}});
        crate::harness::text(&api.sign_in("admin").ok("POST qos/policies", body)["policy"]["id"])
    });
    let network = api.create("network", json!({}));
    let page = "sort_key=name&sort_dir=asc&limit=1&marker";
    let listed = api.sign_in("alice").get(&format!("qos/policies?{page}={hidden}"));
    assert_eq!(column(&listed["policies"], "id"), json!([shared]));
    api.refused(&format!("GET networks?{page}={network}"), json!(null), 404, "NetworkNotFound");
}

#[test]
fn only_its_owner_deletes_an_external_network_without_subnets() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    api.sign_in("admin").set("network", &network, json!({"router:external": true}));
    api.sign_in("bob").refused(&format!("DELETE networks/{network}"), json!(null), 403, "admin");
    api.sign_in("alice").delete(&format!("networks/{network}"));
}

#[test]
fn the_overlay_mtu_is_only_a_default_and_only_for_overlays() {
    let mut api = Api::new();
    let older = api.create("network", json!({}));
    api.cloud.overlay_mtu = Some(1300);
    assert_eq!(api.set("network", &older, json!({"name": "a"}))["mtu"], 1370);
    let flat = json!({"provider:network_type": "flat", "provider:physical_network": "a"});
    for (fields, mtu) in
        [(json!({}), 1300), (json!({"mtu": 0}), 1300), (json!({"mtu": 1370}), 1370), (flat, 1370)]
    {
        let network = api.sign_in("admin").create("network", fields);
        assert_eq!(api.show("network", &network)["mtu"], mtu);
    }
    api.cloud.overlay_mtu = Some(1500);
    assert_eq!(api.set("network", &older, json!({"mtu": 0}))["mtu"], 1370);
}

#[test]
fn a_router_on_an_empty_external_network_gets_an_address_of_its_first_subnet() {
    let mut api = Api::new();
    for (version, cidr) in [(4, "192.0.2.0/24"), (6, "2001:db8::/64")] {
        let network = api.sign_in("admin").create("network", json!({"router:external": true}));
        let gateway = json!({"network_id": network, "enable_snat": false});
        let router =
            api.sign_in("alice").create("router", json!({"external_gateway_info": gateway}));
        let shown = |api: &mut Api| api.show("router", &router)["external_gateway_info"].take();
        assert_eq!(shown(&mut api)["external_fixed_ips"], json!([]));
        api.sign_in("admin").refused(
            &format!("DELETE networks/{network}"),
            json!(null),
            409,
            "InUse",
        );

        let subnet = api
            .create("subnet", json!({"network_id": network, "cidr": cidr, "ip_version": version}));
        assert_eq!(column(&shown(&mut api)["external_fixed_ips"], "subnet_id"), json!([subnet]));
        assert_eq!(shown(&mut api)["enable_snat"], false);
    }
}
