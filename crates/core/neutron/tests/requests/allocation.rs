//! Which subnet an address comes from, and which prefixes a pool has.

use serde_json::json;

use crate::harness::{Api, column};

#[test]
fn a_subnet_with_service_types_serves_those_owners_first_and_others_only_by_name() {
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
        (json!({"fixed_ips": [{"subnet_id": kept}]}), kept.clone()),
    ] {
        port["network_id"] = json!(private);
        assert_eq!(
            api.ok("POST ports", json!({"port": port}))["port"]["fixed_ips"][0]["subnet_id"],
            expected
        );
    }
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
