//! Load balancers of bob's and carol's on alice's shared network.

use meshgate_model::{ObjectRef, TenantId};
use meshgate_neutron::state::lbaas::{Balancer, Member};
use serde_json::{Value, json};

use crate::{
    harness::{Api, Routed, column, text},
    sharing::shared,
};

fn post(api: &mut Api, kind: &str, fields: Value) -> Value {
    api.ok(&format!("POST lbaas/{kind}s"), json!({kind: fields}))[kind].take()
}

fn monitor(pool: &Value) -> Value {
    json!({"pool_id": pool, "type": "TCP", "delay": 1, "timeout": 1, "max_retries": 1})
}

fn member(address: &str) -> Value {
    json!({"address": address, "protocol_port": 22})
}

/// Makes one part at a time. Returns the ids of the balancer, its listener, pool and monitor, and of its port.
fn build(api: &mut Api, vip: Value) -> [Value; 5] {
    let mut balancer = post(api, "loadbalancer", vip);
    let listener =
        json!({"loadbalancer_id": balancer["id"], "protocol": "TCP", "protocol_port": 22});
    let listener = post(api, "listener", listener)["id"].take();
    let pool = json!({"listener_id": listener, "protocol": "TCP", "lb_algorithm": "ROUND_ROBIN"});
    let pool = post(api, "pool", pool)["id"].take();
    let monitor = post(api, "healthmonitor", monitor(&pool))["id"].take();
    [balancer["id"].take(), listener, pool, monitor, balancer["vip_port_id"].take()]
}

const KINDS: [&str; 4] = ["loadbalancer", "listener", "pool", "healthmonitor"];

#[test]
fn a_guests_balancer_is_seen_and_changed_by_no_other_project() {
    let (mut api, Routed { network, subnet, .. }, _) = shared();
    let port = api.sign_in("carol").port(&network);
    let vips = [
        ("alice", json!({"vip_network_id": network})),
        ("bob", json!({"vip_subnet_id": subnet})),
        ("carol", json!({"vip_port_id": port})),
    ];
    let all =
        vips.map(|(project, vip)| (project, build(api.sign_in(project), vip), api.port(&network)));
    for (project, own, _) in &all {
        api.sign_in(project);
        for (kind, id) in KINDS.into_iter().zip(own) {
            let list = api.get(&format!("lbaas/{kind}s"))[format!("{kind}s")].take();
            assert_eq!(
                (column(&list, "id"), column(&list, "project_id")),
                (json!([id]), json!([project]))
            );
            api.ok(&format!("PUT lbaas/{kind}s/{}", text(id)), json!({kind: {"name": "a"}}));
        }
        for (_, others, spare) in all.iter().filter(|it| it.0 != *project) {
            for (kind, id) in KINDS.into_iter().zip(others) {
                for method in ["GET", "PUT", "DELETE"] {
                    api.refused(
                        &format!("{method} lbaas/{kind}s/{}", text(id)),
                        json!({kind: {}}),
                        404,
                        "NotFound",
                    );
                }
            }
            let members = format!("lbaas/pools/{}/members", text(&others[2]));
            api.refused(
                &format!("POST {members}"),
                json!({"member": member("10.0.0.99")}),
                404,
                "NotFound",
            );
            api.refused(&format!("PUT {members}"), json!({"members": []}), 404, "NotFound");
            let stolen = json!({"listener": {"default_pool_id": others[2]}});
            api.refused(&format!("PUT lbaas/listeners/{}", text(&own[1])), stolen, 404, "NotFound");
            // A bulk request enters the owner's tenant by its first resource.
            let pool = |parent: &str, id| json!({parent: id, "protocol": "TCP", "lb_algorithm": "ROUND_ROBIN"});
            for second in [pool("loadbalancer_id", &others[0]), pool("listener_id", &others[1])] {
                api.refused(
                    "POST lbaas/pools",
                    json!({"pools": [pool("loadbalancer_id", &own[0]), second]}),
                    404,
                    "NotFound",
                );
            }
            let both =
                json!({"loadbalancers": [{"vip_subnet_id": subnet}, {"vip_port_id": spare}]});
            assert!([400, 404].contains(&api.send("POST lbaas/loadbalancers", &both).0));
        }
    }
    api.sign_in("dave").refused(
        "POST lbaas/loadbalancers",
        json!({"loadbalancer": {"vip_subnet_id": subnet}}),
        404,
        "NotFound",
    );
    let chosen = json!({"loadbalancer": {"vip_subnet_id": subnet, "vip_address": "10.0.0.77"}});
    api.sign_in("bob").refused("POST lbaas/loadbalancers", chosen, 403, "network's owner");
}

#[test]
fn a_balancers_members_are_ports_of_its_own_project() {
    for (project, other) in [("alice", "bob"), ("bob", "alice"), ("bob", "carol")] {
        let (mut api, Routed { network, subnet, .. }, _) = shared();
        let own = api.sign_in(project).port(&network);
        api.sign_in(other).port(&network);
        let pool = &build(api.sign_in(project), json!({"vip_subnet_id": subnet}))[2];
        let line = format!("PUT lbaas/pools/{}/members", text(pool));
        api.refused(&line, json!({"members": [member("10.0.0.3")]}), 501, "another project's port");
        api.ok(&line, json!({"members": [member("10.0.0.2"), member("10.0.0.5")]}));
        let later = api.sign_in(other).port(&network);
        assert_eq!(api.show("port", &later)["fixed_ips"][0]["ip_address"], "10.0.0.5");
        let members = api.cloud.tenants[&TenantId::of_project("alice")].all::<Member>();
        let own = ObjectRef::from_uuid(own.parse().unwrap()).map(|it| it.id);
        assert_eq!(Vec::from_iter(members.map(|(_, it)| it.object.port)), [own, None]);
    }
}

#[test]
fn a_guests_member_tells_nothing_of_the_owners_private_subnets() {
    let (mut api, Routed { subnet, router, .. }, _) = shared();
    let pool = &build(&mut api, json!({"vip_subnet_id": subnet}))[2];
    let (line, mut body) =
        (format!("POST lbaas/pools/{}/members", text(pool)), json!({"member": member("10.1.0.9")}));
    let before = api.send(&line, &body);
    let network = api.sign_in("alice").create("network", json!({}));
    let private = api.subnet(&network, "10.1.0.0/24");
    api.ok(&format!("PUT routers/{router}/add_router_interface"), json!({"subnet_id": private}));
    assert_eq!(api.sign_in("bob").send(&line, &body), before);
    body["member"]["subnet_id"] = private.into();
    api.refused(&line, body, 404, "SubnetNotFound");
}

#[test]
fn a_guests_balancer_has_its_floating_ip_and_its_quotas_until_the_owner_evicts_it() {
    let (mut api, Routed { subnet, .. }, policy) = shared();
    api.sign_in("admin").ok("PUT lbaas/quotas/alice", json!({"quota": {"load_balancer": 0}}));
    api.ok("PUT lbaas/quotas/bob", json!({"quota": {"load_balancer": 1, "member": 1}}));
    let [.., pool, monitor, port] =
        build(&mut api, json!({"vip_subnet_id": subnet, "project_id": "bob"}));
    api.sign_in("bob").delete(&format!("lbaas/healthmonitors/{}", text(&monitor)));
    api.refused(
        "POST lbaas/loadbalancers",
        json!({"loadbalancer": {"vip_subnet_id": subnet}}),
        409,
        "OverQuota",
    );
    let at_home = json!({"loadbalancer": {"vip_subnet_id": api.routed("10.1.0.0/24").subnet}});
    api.refused("POST lbaas/loadbalancers", at_home, 409, "OverQuota");
    let two = json!({"members": [member("10.0.0.8"), member("10.0.0.9")]});
    api.refused(&format!("PUT lbaas/pools/{}/members", text(&pool)), two, 409, "OverQuota");

    let sent = |api: &Api| {
        let balancers = api.cloud.tenants[&TenantId::of_project("alice")].all::<Balancer>();
        Value::from_iter(balancers.map(|(_, it)| json!(it.object.floating.map(|it| it.public))))
    };
    let floating =
        api.create("floatingip", json!({"floating_network_id": api.public, "port_id": port}));
    assert_eq!(sent(&api), json!([api.show("floatingip", &floating)["floating_ip_address"]]));
    api.delete(&format!("floatingips/{floating}"));
    assert_eq!(sent(&api), json!([null]));

    let port = format!("ports/{}", text(&port));
    api.refused(&format!("DELETE {port}"), Value::Null, 409, "has the VIP");
    api.sign_in("alice").refused(
        &format!("DELETE rbac-policies/{policy}"),
        Value::Null,
        409,
        "bob uses it",
    );
    api.delete(&port);
    api.delete(&format!("rbac-policies/{policy}"));
    assert_eq!(sent(&api), json!([]));
}
