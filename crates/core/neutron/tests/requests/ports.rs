//! Networks, subnets and ports.

use serde_json::json;

use crate::harness::{Api, column};

#[test]
fn the_lowest_free_address_is_given_and_reused_at_once() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    api.subnet(&network, "10.0.0.0/29");
    api.create("port", json!({"network_id": network, "fixed_ips": [{"ip_address": "10.0.0.4"}]}));
    let ports = [(); 4].map(|()| api.port(&network));
    let address = |api: &mut Api, id| api.show("port", id)["fixed_ips"][0]["ip_address"].take();
    let given = ports.each_ref().map(|id| address(&mut api, id));
    assert_eq!(given, ["10.0.0.2", "10.0.0.3", "10.0.0.5", "10.0.0.6"]);
    let another = json!({"port": {"network_id": network}});
    api.refused("POST ports", another, 409, "IpAddressGenerationFailure");
    api.delete(&format!("ports/{}", ports[2]));
    let reborn = api.port(&network);
    assert_eq!(address(&mut api, &reborn), "10.0.0.5");
}

#[test]
fn naming_a_subnet_keeps_the_address_held_there() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    let on_subnet = json!({"subnet_id": api.subnet(&network, "10.0.0.0/24")});
    let chosen = json!([{"ip_address": "10.0.0.9"}]);
    let port = api.create("port", json!({"network_id": network, "fixed_ips": chosen}));
    let shown = api.set("port", &port, json!({"fixed_ips": [on_subnet, on_subnet, on_subnet]}));
    assert_eq!(
        column(&shown["fixed_ips"], "ip_address"),
        json!(["10.0.0.9", "10.0.0.2", "10.0.0.3"])
    );
}

#[test]
fn a_bad_port_is_refused_by_field() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    api.subnet(&network, "10.0.0.0/24");
    api.create("port", json!({"network_id": network, "mac_address": "02:00:00:00:00:01"}));
    let pair = json!([{"ip_address": "10.9.0.0/16"}]);
    for (mut fields, status, words) in [
        (json!({"mac_address": "02:00:00:00:00:01"}), 409, "MacAddressInUse"),
        (json!({"mac_address": "ff:ff:ff:ff:ff:ff"}), 400, "mac_address"),
        (json!({"fixed_ips": [{"ip_address": "10.0.0.2"}]}), 409, "IpAddressAlreadyAllocated"),
        (json!({"fixed_ips": [{"ip_address": "10.0.0.255"}]}), 400, "InvalidIpForNetwork"),
        (json!({"fixed_ips": [{"ip_address": "fd00::1"}]}), 400, "not a valid IP"),
        (
            json!({"port_security_enabled": false, "allowed_address_pairs": pair}),
            409,
            "AddressPair",
        ),
        (json!({"binding:vnic_type": "direct"}), 400, "binding:vnic_type"),
        (json!({"binding:host_id": "host-1"}), 403, "binding:host_id"),
        (json!({"trunk_details": null}), 400, "Attribute 'trunk_details' not allowed in POST"),
        (json!({"status": "ACTIVE"}), 400, "not allowed in POST"),
        (json!({"extra_dhcp_opts": [{"opt_name": "mtu", "opt_value": "70000"}]}), 400, "mtu"),
    ] {
        fields["network_id"] = json!(network);
        api.refused("POST ports", json!({"port": fields}), status, words);
    }
}

#[test]
fn a_bad_subnet_is_refused_by_field() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    api.subnet(&network, "10.1.0.0/24");
    let pool =
        |start, end| json!({"start": format!("10.0.0.{start}"), "end": format!("10.0.0.{end}")});
    for (name, value, status, words) in [
        ("cidr", json!("10.1.0.128/25"), 400, "overlaps with another subnet"),
        ("cidr", json!("10.0.0.0/8"), 400, "overlaps with another subnet"),
        ("cidr", json!("127.0.0.0/24"), 400, "reserved"),
        ("cidr", json!("10.0.0.0/31"), 400, "cidr"),
        ("ip_version", json!(6), 400, "does not match"),
        ("gateway_ip", json!("10.9.9.9"), 400, "gateway_ip"),
        ("allocation_pools", json!([pool(1, 9)]), 409, "GatewayConflict"),
        ("allocation_pools", json!([pool(2, 9), pool(9, 20)]), 409, "Overlapping"),
        ("allocation_pools", json!([pool(2, 255)]), 400, "OutOfBounds"),
    ] {
        let mut fields = json!({"network_id": network, "cidr": "10.0.0.0/24", "ip_version": 4});
        fields[name] = value;
        api.refused("POST subnets", json!({"subnet": fields}), status, words);
    }
}

#[test]
fn a_network_goes_with_its_subnets_but_not_with_ports() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    let subnet = api.subnet(&network, "10.0.0.0/24");
    let port = api.port(&network);
    api.refused(&format!("DELETE subnets/{subnet}"), json!(null), 409, "SubnetInUse");
    api.refused(&format!("DELETE networks/{network}"), json!(null), 409, "NetworkInUse");
    api.delete(&format!("ports/{port}"));
    api.delete(&format!("networks/{network}"));
    api.refused(&format!("GET subnets/{subnet}"), json!(null), 404, "SubnetNotFound");
}

#[test]
fn dhcp_options_are_merged_and_sent_as_bytes() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    let port = api.port(&network);
    let mut set = |name, value| {
        api.set(
            "port",
            &port,
            json!({"extra_dhcp_opts": [{"opt_name": name, "opt_value": value}]}),
        );
    };
    set("bootfile-name", json!("pxelinux.0"));
    set("mtu", json!("1300"));
    set("121", json!("10.8.0.0/13,10.0.0.7"));
    set("domain-search", json!("a.bc, d.bc., a.bc"));
    set("67", json!(null));
    let sent: Vec<_> =
        api.sent(&port).1.dhcp_options.into_iter().map(|o| (o.code, o.value)).collect();
    let routes = vec![13, 10, 8, 10, 0, 0, 7];
    assert_eq!(
        sent,
        [(26, vec![5, 20]), (121, routes), (119, b"\x01a\x02bc\0\x01d\xc0\x02\xc0\0".to_vec())]
    );
}

#[test]
fn dhcp_options_are_withheld_in_neutrons_ways_and_read_back_as_written() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    for (name, value, sent) in [
        ("router", "", Some((3, vec![]))),
        ("classless-static-route", "", Some((121, vec![]))),
        ("dhcp_disabled", "True", Some((0, vec![1]))),
        ("dhcp_disabled", "false", None),
        ("lease-time", "4294967295", Some((51, vec![255; 4]))),
    ] {
        let port = api.port(&network);
        let options = json!([{"opt_name": name, "opt_value": value, "ip_version": 4}]);
        let shown = api.set("port", &port, json!({"extra_dhcp_opts": options}));
        assert_eq!(shown["extra_dhcp_opts"], options);
        let options = api.sent(&port).1.dhcp_options.into_iter().map(|o| (o.code, o.value));
        assert_eq!(Vec::from_iter(options), Vec::from_iter(sent), "{name}");
    }
    let port = api.port(&network);
    let empty = json!({"port": {"extra_dhcp_opts": [{"opt_name": "dns-server", "opt_value": ""}]}});
    api.refused(&format!("PUT ports/{port}"), empty, 400, "dns-server");
}

#[test]
fn port_security_goes_off_only_without_groups() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    let port = api.port(&network);
    let off = json!({"port": {"port_security_enabled": false}});
    api.refused(&format!("PUT ports/{port}"), off, 409, "PortSecurityPortHasSecurityGroup");
    api.set("port", &port, json!({"port_security_enabled": false, "security_groups": []}));
    assert!(!api.sent(&port).0.port_security);
}

#[test]
fn a_pool_gives_ranges_that_never_overlap_and_fills_its_gaps() {
    let mut api = Api::new();
    let pool = api.create("subnetpool", json!({"prefixes": ["10.0.0.0/23", "10.0.2.0/23"]}));
    let mut cut = |length: u8| {
        let network = api.create("network", json!({}));
        let fields = json!({"network_id": network, "ip_version": 4, "subnetpool_id": pool, "prefixlen": length});
        api.send("POST subnets", &json!({"subnet": fields})).1["subnet"]["cidr"].clone()
    };
    let given = [25, 23, 23, 24, 25, 30].map(&mut cut);
    let expected =
        json!(["10.0.0.0/25", "10.0.2.0/23", null, "10.0.1.0/24", "10.0.0.128/25", null]);
    assert_eq!(json!(given), expected);
    let shrunk = json!({"subnetpool": {"prefixes": ["10.0.0.0/23"]}});
    api.refused(&format!("PUT subnetpools/{pool}"), shrunk, 400, "only grow");
    api.refused(&format!("DELETE subnetpools/{pool}"), json!(null), 400, "existing allocations");
}
