//! What earlier releases could leave in a store.

use meshgate_model::{Change, Head, Id, ObjectRef, TenantId, Transaction};
use meshgate_neutron::{
    Resource, Tenant,
    state::{
        Key, Kind, Network, Port, Subnet,
        lbaas::{Balancer, Member},
    },
};
use serde_json::{Value, json};

use crate::{rig::*, sharing::shared};

pub fn tenant(rig: &mut Rig, project: &str) -> Tenant {
    rig.feed(0);
    rig.servers[0].cache.view().tenant(TenantId::of_project(project)).unwrap().clone()
}

/// Stores records that no request could, and starts the server again.
pub fn damage(rig: &mut Rig, project: &str, records: Vec<(Id, Option<Resource>)>) {
    let (old, basis) = (tenant(rig, project), rig.store.revision);
    let head = Head { version: old.head().version.next(basis.epoch()), ..old.head().clone() };
    let records = records.into_iter().map(|(id, it)| (id, it.map(|it| it.to_record()))).collect();
    let changes = vec![Change { tenant: old.id(), head, records }];
    rig.store.commit(&Transaction { basis, changes, ..Transaction::default() });
    rig.servers[0] = rig.boot(0);
    rig.pass(50);
    rig.confirm(&GATEWAYS);
}

fn mend(rig: &mut Rig) {
    rig.keep_up();
    assert!(rig.servers[0].cache.reclaims().is_empty());
}

fn gone(uuid: &str) -> (Id, Option<Resource>) {
    (ObjectRef::from_uuid(uuid.parse().unwrap()).unwrap().id, None)
}

#[test]
fn a_balancer_and_a_log_that_name_what_is_gone_are_mended_or_can_be_deleted() {
    let (mut rig, network) = shared();
    let subnet =
        |cidr, version| json!({"network_id": network, "cidr": cidr, "ip_version": version});
    let [front, back, six] = [("172.16.0.0/24", 4), ("172.17.0.0/24", 4), ("fd00::/64", 6)]
        .map(|(cidr, version)| rig.make("owner", "subnet", subnet(cidr, version)));
    let member = json!({"address": "172.17.0.9", "protocol_port": 80, "subnet_id": back});
    let pool = json!({"protocol": "TCP", "lb_algorithm": "ROUND_ROBIN", "members": [member]});
    let tree =
        json!({"vip_subnet_id": front, "additional_vips": [{"subnet_id": six}], "pools": [pool]});
    let made = rig.call("owner", "POST", "lbaas/loadbalancers", json!({"loadbalancer": tree}));
    let port = made["vip_port_id"].as_str().unwrap();
    rig.call(
        "admin",
        "POST",
        "log/logs",
        json!({"log": {"resource_type": "security_group", "target_id": port}}),
    );

    damage(&mut rig, "owner", vec![gone(&back), gone(&six), gone(port)]);
    mend(&mut rig);
    assert_eq!(rig.get("admin", "log/logs"), json!([]));
    assert!(tenant(&mut rig, "owner").all::<Member>().all(|it| it.1.subnet.is_none()));
    let path = format!("lbaas/loadbalancers/{}", made["id"].as_str().unwrap());
    assert_eq!(rig.get("owner", &path)["additional_vips"], json!([]));
    rig.call("owner", "DELETE", &format!("{path}?cascade=true"), Value::Null);
}

#[test]
fn the_owner_of_a_group_that_has_a_copy_becomes_a_lender() {
    let (mut rig, network) = shared();
    rig.make("a", "port", json!({"network_id": network}));
    let mark = tenant(&mut rig, "a").ids(Key::Kind(Kind::Lender)).next().unwrap();
    damage(&mut rig, "a", vec![(mark, None)]);
    mend(&mut rig);
    assert!(tenant(&mut rig, "a").is_lender());
}

#[test]
fn a_network_that_an_import_has_opened_to_all_is_closed_again() {
    let mut rig = shared().0;
    let [network, policy] = [1, 2].map(|it| format!("00000000-0000-4000-8000-00000000000{it}"));
    let policy = json!({"id": policy, "object_type": "network", "object_id": network, "action": "access_as_external", "target_tenant": "a"});
    let steps = json!([{"put": {"kind": "networks", "attributes": {"id": network}}}, {"put": {"kind": "rbac_policies", "attributes": policy}}]);
    rig.run(0, import("b", "b", steps));
    let imported = tenant(&mut rig, "b");
    let (id, sound) = imported.all::<Network>().next().unwrap();
    damage(
        &mut rig,
        "b",
        vec![(id, Some(Network { has_stored_policies: false, ..sound.clone() }.into()))],
    );
    let path = format!("networks?id={network}");
    assert_ne!(rig.get("c", &path), json!([]));
    mend(&mut rig);
    assert_eq!((rig.get("c", &path), tenant(&mut rig, "b").get(id)), (json!([]), Some(sound)));
}

#[test]
fn a_router_forgets_the_address_that_an_older_release_has_taken_from_it() {
    let mut rig = Rig::new("198.18.0.0/24");
    rig.routed_network("a");
    let before = tenant(&mut rig, "a");
    let (id, sound) = before.all::<meshgate_neutron::state::Router>().next().unwrap();
    let mut stale = sound.clone();
    stale.object.public_address = Some([198, 18, 0, 200].into());
    damage(&mut rig, "a", vec![(id, Some(stale.into()))]);
    mend(&mut rig);
    assert_eq!(tenant(&mut rig, "a").get(id), Some(sound));
}

/// What gateways are told of the users of the external subnet or the pool that has this prefix.
fn users(rig: &mut Rig, prefix: &str) -> Option<Vec<TenantId>> {
    let (prefix, all) = (prefix.parse::<ipnet::IpNet>().unwrap(), rig.store.snapshot());
    let records = all.tenants.into_iter().flat_map(|it| it.records);
    let subnets = records.filter_map(|(_, it)| match it?.object? {
        meshgate_model::Object::Subnet(subnet) => Some(subnet),
        _ => None,
    });
    let is_it = |it: &meshgate_model::Subnet| {
        it.public_pools.iter().flat_map(|it| &it.ranges).any(|it| prefix.contains(&it.0))
    };
    { subnets }.find(is_it).unwrap().users.map(|it| it.projects)
}

fn projects(names: &[&str]) -> Option<Vec<TenantId>> {
    let all = names.iter().map(|it| TenantId::of_project(it));
    Some(std::collections::BTreeSet::from_iter(all).into_iter().collect())
}

/// Gives the one policy of a resource to a project, and returns its path.
fn retarget(rig: &mut Rig, resource: &str, project: &str) -> String {
    let policies = rig.get("admin", &format!("rbac-policies?object_id={resource}"));
    let path = format!("rbac-policies/{}", policies[0]["id"].as_str().unwrap());
    rig.call("admin", "PUT", &path, json!({"rbac_policy": {"target_tenant": project}}));
    path
}

#[test]
fn gateways_are_told_who_may_use_an_external_network_also_after_an_upgrade() {
    let (rig, _) = &mut shared();
    let office = &rig.create("admin", "network", json!({"router:external": true}));
    let subnet = |cidr| json!({"network_id": office, "cidr": cidr, "ip_version": 4});
    let first = rig.create("admin", "subnet", subnet("172.20.1.0/24"));
    assert_eq!(users(rig, "172.20.1.0/24"), None);
    let path = retarget(rig, office, "ledger");
    rig.create("admin", "subnet", subnet("172.20.2.0/24"));
    let share = json!({"rbac_policy": {"object_type": "network", "object_id": office,
        "action": "access_as_shared", "target_tenant": "red"}});
    let share = rig.call("admin", "POST", "rbac-policies", share);
    for prefix in ["172.20.1.0/24", "172.20.2.0/24"] {
        assert_eq!(users(rig, prefix), projects(&["admin", "ledger", "red"]));
    }
    let share = format!("rbac-policies/{}", share["id"].as_str().unwrap());
    rig.call("admin", "DELETE", &share, Value::Null);
    assert_eq!(users(rig, "172.20.1.0/24"), projects(&["admin", "ledger"]));

    let (id, shown) = (gone(&first).0, rig.get("admin", &format!("subnets/{first}")));
    let mut old = tenant(rig, "admin").get::<Subnet>(id).unwrap().clone();
    old.object.users = None;
    damage(rig, "admin", vec![(id, Some(old.into()))]);
    mend(rig);
    assert_eq!(users(rig, "172.20.1.0/24"), projects(&["admin", "ledger"]));
    assert_eq!(rig.get("admin", &format!("subnets/{first}")), shown);

    rig.call("admin", "PUT", &path, json!({"rbac_policy": {"target_tenant": "*"}}));
    assert_eq!(users(rig, "172.20.2.0/24"), None);
}

#[test]
fn gateways_are_told_who_may_use_an_ipv6_pool_only_if_it_is_private() {
    let (rig, _) = &mut shared();
    for (prefix, expected) in
        [("fd07::/48", projects(&["admin", "ledger"])), ("2001:db8::/48", None)]
    {
        let pool = rig.create("admin", "subnetpool", json!({"prefixes": [prefix], "shared": true}));
        assert_eq!(users(rig, prefix), None);
        retarget(rig, &pool, "ledger");
        rig.call(
            "admin",
            "PUT",
            &format!("subnetpools/{pool}"),
            json!({"subnetpool": {"name": "a"}}),
        );
        assert_eq!(users(rig, prefix), expected);
    }
}

/// Returns the path of a balancer of project `a`, whose VIP is on the external network.
fn public_balancer(rig: &mut Rig) -> String {
    rig.confirm(&GATEWAYS);
    let body = json!({"loadbalancer": {"vip_network_id": rig.public}});
    let made = rig.call("a", "POST", "lbaas/loadbalancers", body);
    format!("lbaas/loadbalancers/{}", made["id"].as_str().unwrap())
}

#[test]
fn an_external_network_is_not_deleted_under_another_projects_public_vip() {
    let mut rig = Rig::new("198.18.0.0/24");
    let (balancer, network) = (public_balancer(&mut rig), format!("networks/{}", rig.public));
    let deletion = write("admin", "DELETE", &network, Value::Null, None);
    assert_eq!(rig.run(0, deletion).response.status, 409);
    rig.call("a", "DELETE", &balancer, Value::Null);
    rig.call("admin", "DELETE", &network, Value::Null);
}

#[test]
fn a_public_vip_that_has_lost_its_address_translates_nothing_and_can_be_deleted() {
    let mut rig = Rig::new("198.18.0.0/24");
    let path = public_balancer(&mut rig);
    let floating = tenant(&mut rig, "a").ids(Key::Kind(Kind::FloatingIp)).next().unwrap();
    damage(&mut rig, "a", vec![(floating, None)]);
    mend(&mut rig);
    let mended = tenant(&mut rig, "a");
    assert!(mended.all::<Port>().all(|it| !it.1.object.is_called_from_outside()));
    assert!(mended.all::<Balancer>().all(|it| it.1.object.floating.is_none()));
    assert_eq!(rig.get("a", &path)["provisioning_status"], "ERROR");
    rig.call("a", "DELETE", &path, Value::Null);
    assert_eq!(tenant(&mut rig, "a").count(Kind::Network), 0);
}
