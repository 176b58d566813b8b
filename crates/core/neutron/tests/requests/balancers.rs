//! Load balancers.

use meshgate_model::ObjectRef;
use meshgate_neutron::state::lbaas::{Balancer, Member};
use serde_json::{Value, json};

use crate::harness::{Api, Routed, column, text};

fn member(last: u8) -> Value {
    json!({"address": format!("10.0.0.{last}"), "protocol_port": 8080})
}

/// A balancer at 10.0.0.2 with one listener, and a pool of these members.
fn tree(api: &mut Api, members: Value) -> (Routed, Value, String) {
    let routed = api.routed("10.0.0.0/24");
    let pool = json!({"name": "web", "protocol": "TCP", "lb_algorithm": "ROUND_ROBIN", "members": members});
    let listener = json!({"protocol": "TCP", "protocol_port": 80, "default_pool": {"name": "web"}});
    let body = json!({"loadbalancer": {"vip_subnet_id": routed.subnet, "listeners": [listener], "pools": [pool]}});
    let balancer = api.ok("POST lbaas/loadbalancers", body)["loadbalancer"].take();
    let pool = format!("lbaas/pools/{}", text(&balancer["pools"][0]["id"]));
    (routed, balancer, pool)
}

#[test]
fn a_tree_is_made_whole_and_only_cascade_deletes_it() {
    let mut api = Api::new();
    let (_, balancer, pool) = tree(&mut api, json!([member(9)]));
    assert_eq!(api.get(&pool)["pool"]["listeners"], balancer["listeners"]);
    let port = text(&balancer["vip_port_id"]);
    let ip = api.create("floatingip", json!({"floating_network_id": api.public, "port_id": port}));
    api.refused(&format!("DELETE ports/{port}"), Value::Null, 409, "has the VIP");
    api.refused(&format!("PUT ports/{port}"), json!({"port": {"fixed_ips": []}}), 409, "");
    let path = format!("lbaas/loadbalancers/{}", text(&balancer["id"]));
    api.refused(&format!("DELETE {path}?cascade=false"), Value::Null, 400, "with children");
    api.sign_in("bob").refused(&format!("DELETE {path}?cascade=true"), Value::Null, 404, "");

    api.sign_in("alice").delete(&format!("{path}?cascade=True"));
    assert_eq!(api.show("floatingip", &ip)["port_id"], Value::Null);
    assert_eq!(
        [&api.get("ports?device_owner=Octavia")["ports"], &api.get("lbaas/pools")["pools"]],
        [&json!([]); 2]
    );
}

#[test]
fn a_batch_writes_only_the_members_that_differ() {
    let mut api = Api::new();
    let (_, _, pool) = tree(&mut api, (10..210).map(member).collect());
    let ids = |api: &mut Api| column(&api.get(&format!("{pool}/members"))["members"], "id");
    let (before, line) = (ids(&mut api), format!("PUT {pool}/members"));
    api.ok(&line, json!({"members": Value::from_iter((11..211).map(member))}));
    // The third is their pool's revision.
    assert_eq!((api.records(), &ids(&mut api)[0]), (3, &before[1]));
    api.ok(&format!("{line}?additive_only=true"), json!({"members": [member(5)]}));
    assert_eq!(ids(&mut api).as_array().unwrap().len(), 201);
    api.refused(&line, json!({"members": [member(6), member(6)]}), 409, "Duplicate");
    api.refused(&line, json!({}), 400, "members");
}

#[test]
fn a_member_follows_its_address_from_port_to_port() {
    let mut api = Api::new();
    let (routed, ..) = tree(&mut api, json!([member(3)]));
    let [first, second] = [(); 2].map(|()| api.port(&routed.network));
    let marks = |api: &Api| [&first, &second].map(|it| api.sent(it).1.is_member);
    assert_eq!(marks(&api), [true, false]);
    for (port, address) in [(&first, "10.0.0.9"), (&second, "10.0.0.3")] {
        api.set("port", port, json!({"fixed_ips": [{"ip_address": address}]}));
    }
    assert_eq!(marks(&api), [false, true]);
    api.delete(&format!("ports/{second}"));
    assert_eq!(api.records(), 2, "the member loses its port in the same write");
}

#[test]
fn a_member_says_when_it_last_came_back() {
    let mut api = Api::new();
    let (routed, _, pool) = tree(&mut api, json!([member(3)]));
    let port = api.port(&routed.network);
    let id = text(&api.get(&format!("{pool}/members"))["members"][0]["id"]);
    let [of_member, of_port] = [format!("PUT {pool}/members/{id}"), format!("PUT ports/{port}")];
    let bind = |host| (&of_port, json!({"port": {"binding:host_id": host}}));
    let address = |it| (&of_port, json!({"port": {"fixed_ips": [{"ip_address": it}]}}));
    let set = |fields| (&of_member, json!({"member": fields}));
    let since = |api: &Api| {
        let ObjectRef { tenant, id } = ObjectRef::from_uuid(id.parse().unwrap()).unwrap();
        api.cloud.tenants[&tenant].get::<Member>(id).unwrap().object.serves_since
    };
    api.sign_in("admin");
    for ((line, body), is_back) in [
        (bind("host-1"), true),
        (bind("host-2"), false),
        (set(json!({"weight": 0})), false),
        (set(json!({"admin_state_up": false})), false),
        (set(json!({"admin_state_up": true})), true),
        (bind(""), false),
        (bind("host-2"), true),
        (address("10.0.0.9"), false),
        (address("10.0.0.3"), true),
    ] {
        let before = since(&api);
        api.ok(line, body.clone());
        assert_eq!(since(&api) > before, is_back, "{body}");
    }
}

#[test]
fn what_the_datapath_would_not_do_is_refused() {
    let mut api = Api::new();
    let (_, balancer, pool) = tree(&mut api, json!([]));
    let listener = format!("PUT lbaas/listeners/{}", text(&balancer["listeners"][0]["id"]));
    let (add, pool) = (format!("POST {pool}/members"), format!("PUT {pool}"));
    for (line, body, words) in [
        (&listener, json!({"listener": {"timeout_client_data": 86_400_000}}), "keepalives"),
        (
            &pool,
            json!({"pool": {"lb_algorithm": "LEAST_CONNECTIONS", "session_persistence": {"type": "SOURCE_IP"}}}),
            "LEAST_CONNECTIONS",
        ),
        (&pool, json!({"pool": {"tls_enabled": true}}), "meshgate proxies"),
        (&add, json!({"member": {"address": "172.16.0.1", "protocol_port": 80}}), "fixed IP"),
        (&add, json!({"member": member(2)}), "VIP"),
    ] {
        api.refused(line, body, 501, words);
    }
}

#[test]
fn a_quota_counts_the_members_of_a_batch() {
    let mut api = Api::new();
    let (_, _, pool) = tree(&mut api, json!([member(9)]));
    api.refused("PUT lbaas/quotas/alice", json!({"quota": {"member": 9}}), 403, "admin");
    api.sign_in("admin").ok("PUT lbaas/quotas/alice", json!({"quota": {"member": 2}}));
    let (line, batch) =
        (format!("PUT {pool}/members"), json!({"members": ([5, 6, 7].map(member))}));
    api.sign_in("alice").refused(&line, batch.clone(), 409, "'member'");
    api.sign_in("admin").ok("DELETE lbaas/quotas/alice", Value::Null);
    api.sign_in("alice").ok(&line, batch);
}

#[test]
fn a_balancer_has_one_vip_of_each_version_and_members_of_those() {
    let mut api = Api::new();
    let (routed, _, pool) = tree(&mut api, json!([]));
    let subnet = api.create(
        "subnet",
        json!({"network_id": routed.network, "cidr": "fd00::/64", "ip_version": 6}),
    );
    let six = json!({"address": "fd00:0::9", "protocol_port": 80, "subnet_id": subnet});
    api.refused(
        &format!("POST {pool}/members"),
        json!({"member": six}),
        501,
        "no VIP of its IP version",
    );

    let pools =
        json!([{"protocol": "TCP", "lb_algorithm": "ROUND_ROBIN", "members": [member(9), six]}]);
    let body = |vips| json!({"loadbalancer": {"vip_subnet_id": routed.subnet, "additional_vips": vips, "pools": pools}});
    let (line, vip) =
        ("POST lbaas/loadbalancers", json!({"subnet_id": subnet, "ip_address": "fd00::80"}));
    api.refused(line, body(json!([vip, vip])), 501, "two VIPs");
    api.refused(line, body(json!([{"subnet_id": routed.subnet}])), 501, "two VIPs");
    api.refused(line, body(json!([{"ip_address": "fd00::80"}])), 400, "subnet_id");
    let made = api.ok(line, body(json!([vip])))["loadbalancer"].take();
    assert_eq!(made["additional_vips"], json!([vip]));
    let members = api.get(&format!("lbaas/pools/{}/members", text(&made["pools"][0]["id"])));
    assert_eq!(column(&members["members"], "address"), json!(["10.0.0.9", "fd00:0::9"]));
    let only_first = json!({"port": {"fixed_ips": [{"ip_address": made["vip_address"]}]}});
    api.refused(
        &format!("PUT ports/{}", text(&made["vip_port_id"])),
        only_first,
        409,
        "has the VIP",
    );
}

#[test]
fn a_status_tree_that_would_be_too_large_is_refused_before_it_is_made() {
    let mut api = Api::new();
    let subnet = api.routed("10.1.0.0/24").subnet;
    let members =
        Vec::from_iter((1..=400).map(|it| json!({"address": "10.1.0.9", "protocol_port": it})));
    let pool =
        json!({"name": "p", "protocol": "TCP", "lb_algorithm": "ROUND_ROBIN", "members": members});
    let listener =
        |it| json!({"protocol": "TCP", "protocol_port": it, "default_pool": {"name": "p"}});
    let listeners = Vec::from_iter((1..=1000).map(listener));
    let tree = json!({"vip_subnet_id": subnet, "pools": [pool], "listeners": listeners});
    let id = text(&crate::invariants::balancer(&mut api, tree)["id"]);
    let steps = meshgate_neutron::Steps::from_now();
    assert_eq!(api.send(&format!("GET lbaas/loadbalancers/{id}/status"), &Value::Null).0, 400);
    assert!(steps.taken() < 50_000);
}

#[test]
fn a_tree_far_over_its_quota_is_given_up_early() {
    let mut api = Api::new();
    let subnet = api.routed("10.1.0.0/24").subnet;
    let pool =
        |it: u16| json!({"name": it.to_string(), "protocol": "TCP", "lb_algorithm": "ROUND_ROBIN"});
    let listener =
        |it| json!({"protocol": "TCP", "protocol_port": it, "default_pool": {"name": "2000"}});
    let tree = json!({"vip_subnet_id": subnet, "pools": Vec::from_iter((1..=2000).map(pool)),
                      "listeners": Vec::from_iter((1..=8000).map(listener))});
    let steps = meshgate_neutron::Steps::from_now();
    api.refused("POST lbaas/loadbalancers", json!({"loadbalancer": tree}), 409, "OverQuota");
    assert!(steps.taken() < 1_000_000, "{}", steps.taken());
}

#[test]
fn balancers_with_one_vip_get_different_tags() {
    let mut api = Api::new();
    let mut tags: [u8; 15] = std::array::from_fn(|spacing| {
        (0..spacing).for_each(|_| _ = api.create("network", json!({})));
        let id = text(&tree(&mut api, json!([])).1["id"]);
        let ObjectRef { tenant, id } = ObjectRef::from_uuid(id.parse().unwrap()).unwrap();
        api.cloud.tenants[&tenant].get::<Balancer>(id).unwrap().object.tag()
    });
    tags.sort_unstable();
    assert!(tags.into_iter().eq(1..=15), "{tags:?}");
}
