//! Which subnet an address comes from, which prefixes a pool has, and which VLAN or host is taken.

use serde_json::json;

use crate::harness::{Api, column};

#[test]
fn a_subnet_with_service_types_serves_those_owners_first_and_no_others() {
    let mut api = Api::new();
    let external = api.sign_in("admin").create("network", json!({"router:external": true}));
    let private = api.create("network", json!({}));
    let subnets = |api: &mut Api, network: &str, owners: [Option<&str>; 3]| {
        [0, 1, 2].map(|n| api.create("subnet", json!({"network_id": network, "ip_version": 4, "cidr": format!("100.64.{n}.0/24"), "service_types": owners[n].as_slice()})))
    };
    let [kept, any, own] = subnets(&mut api, &private, [Some("a:b"), None, Some("compute:nova")]);
    for (mut port, expected) in [
        (json!({"device_owner": "compute:nova"}), own),
        (json!({"device_owner": "compute:other"}), any),
    ] {
        port["network_id"] = json!(private);
        assert_eq!(
            api.ok("POST ports", json!({"port": port}))["port"]["fixed_ips"][0]["subnet_id"],
            expected
        );
    }
    let named = json!({"port": {"network_id": private, "fixed_ips": [{"subnet_id": kept}]}});
    api.refused("POST ports", named, 409, "NoMatchingSubnet");
    let all = subnets(
        &mut api,
        &external,
        [None, Some("network:router_gateway"), Some("network:floatingip")],
    );
    let router = api
        .sign_in("alice")
        .create("router", json!({"external_gateway_info": {"network_id": external}}));
    assert_eq!(
        api.show("router", &router)["external_gateway_info"]["external_fixed_ips"][0]["subnet_id"],
        all[1]
    );
    let floating = api.create("floatingip", json!({"floating_network_id": external}));
    assert_eq!(api.show("floatingip", &floating)["subnet_id"], all[2]);
    let pools = api.get(&format!("floatingip_pools?network_id={external}"));
    assert_eq!(column(&pools["floatingip_pools"], "subnet_id"), json!(all));
}

#[test]
fn a_pool_loses_only_prefixes_that_no_project_uses() {
    for is_shared in [false, true] {
        let mut api = Api::new();
        let pool =
            api.create("subnetpool", json!({"prefixes": ["10.0.0.0/23"], "default_prefixlen": 24}));
        if is_shared {
            api.share("subnetpool", &pool, "bob");
            api.sign_in("bob");
        }
        let network = api.create("network", json!({}));
        api.create(
            "subnet",
            json!({"network_id": network, "ip_version": 4, "subnetpool_id": pool}),
        );
        let [add, remove] =
            ["add", "remove"].map(|it| format!("PUT subnetpools/{pool}/{it}_prefixes"));
        let list = |it: &[&str]| json!({"prefixes": it});
        assert_eq!(api.sign_in("alice").ok(&add, list(&["10.0.2.0/23"])), list(&["10.0.0.0/22"]));
        api.refused(&add, list(&["fd00::/48"]), 400, "one IP version");
        api.refused(&remove, list(&["10.0.0.128/25"]), 400, "in use");
        assert_eq!(api.ok(&remove, list(&["10.0.1.0/24"])), list(&["10.0.0.0/24", "10.0.2.0/23"]));
    }
}

#[test]
fn a_vlan_network_without_a_number_gets_a_free_one_of_its_ranges() {
    let mut api = Api::new();
    api.cloud.vlan_ranges = ["a:7:9", " b : 1:4094"].map(|it| it.parse().unwrap()).into();
    let on = |name, vlan: Option<u16>| json!({"network": {"provider:network_type": "vlan", "provider:physical_network": name, "provider:segmentation_id": vlan}});
    let mut vlans = [Some(8), None, None].map(|it| api.sign_in("admin").ok("POST networks", on("a", it))["network"]["provider:segmentation_id"].as_u64());
    vlans.sort_unstable();
    assert_eq!(vlans, [7, 8, 9].map(Some));
    api.refused("POST networks", on("a", None), 409, "in use");
    api.refused("POST networks", on("c", None), 400, "--vlan-ranges");
    for bad in ["a", "a:0:5", "a:9:7", "a:1:4095", ":1:2"] {
        assert!(bad.parse::<meshgate_neutron::VlanRange>().is_err(), "{bad}");
    }
}

#[test]
fn an_unknown_host_fails_the_binding_of_an_unused_port_and_is_refused_for_any_other() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    let [port, servers] = ["", "compute:nova"]
        .map(|it| api.create("port", json!({"network_id": network, "device_owner": it})));
    for (host, kind) in [("nowhere", "binding_failed"), ("", "unbound"), ("host-1", "tap")] {
        let shown = api.sign_in("admin").set("port", &port, json!({"binding:host_id": host}));
        assert_eq!([&shown["binding:host_id"], &shown["binding:vif_type"]], [host, kind]);
    }
    for id in [port, servers] {
        api.refused(
            &format!("PUT ports/{id}"),
            json!({"port": {"binding:host_id": "nowhere"}}),
            400,
            "enrol",
        );
    }
}

#[test]
fn a_network_keeps_what_its_last_ipv6_subnets_have_advertised() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    let id = meshgate_model::ObjectRef::from_uuid(network.parse().unwrap()).unwrap();
    let former = |api: &Api| {
        let stored = api.cloud.tenants[&id.tenant].get::<meshgate_neutron::state::Network>(id.id);
        let all = stored.unwrap().object.former_subnets.iter();
        Vec::from_iter(all.map(|it| format!("{} {:?}", it.cidr, it.dns)))
    };
    for n in 1..=20 {
        let cidr = format!("fd00:{n}::/64");
        let fields = json!({"network_id": network, "ip_version": 6, "cidr": cidr, "dns_nameservers": ["fd00::1"]});
        let subnet = api.create("subnet", fields);
        api.set("subnet", &subnet, json!({"dns_nameservers": ["fd00::2"]}));
        assert_eq!(former(&api).last(), Some(&format!("{cidr} [fd00::1]")));
        api.delete(&format!("subnets/{subnet}"));
        assert_eq!(former(&api).last(), Some(&format!("{cidr} [fd00::2]")));
    }
    assert_eq!(former(&api).len(), 16);
}

#[test]
fn a_port_keeps_the_name_servers_that_its_last_options_have_advertised() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    let port = api.create("port", json!({"network_id": network}));
    let id = meshgate_model::ObjectRef::from_uuid(port.parse().unwrap()).unwrap();
    let former = |api: &Api| {
        let stored = api.cloud.tenants[&id.tenant].get::<meshgate_neutron::state::Port>(id.id);
        let all = stored.unwrap().object.detail.iter().flat_map(|it| &it.former_dhcpv6_options);
        Vec::from_iter(all.map(|it| it.options.first().map(|it| it.value[15])))
    };
    for n in 1..=6 {
        let option =
            json!({"opt_name": "dns-server", "opt_value": format!("fd00::{n}"), "ip_version": 6});
        api.set("port", &port, json!({"extra_dhcp_opts": [option]}));
        api.set("port", &port, json!({"name": n.to_string()}));
        assert_eq!(former(&api).last(), Some(&(n > 1).then_some(n - 1)));
    }
    assert_eq!(former(&api), [2, 3, 4, 5].map(Some));
}
