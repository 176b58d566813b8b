//! Writes to different tenants that decide on one fact.

use meshgate_model::TenantId;
use meshgate_neutron::state::FloatingIp;
use meshgate_writer::{Step, Work, Write};
use serde_json::{Value, json};

use crate::{
    rig::*,
    sharing::{post, shared},
};

/// Two servers decide before either saves. Returns the statuses in the order of saving.
fn race(rig: &mut Rig, mut writes: [Write; 2], is_reversed: bool) -> [u16; 2] {
    writes.rotate_left(is_reversed.into());
    let [first, second] = writes.map(|it| rig.prepare(0, it));
    let decided = [(1, first), (2, second)].map(|(server, write)| {
        rig.feed(server);
        (server, rig.submit(server, write), rig.poll(server))
    });
    decided.map(|(server, number, steps)| {
        rig.execute(server, steps);
        rig.finish(server, number).response.status
    })
}

fn set_quota(rig: &mut Rig, limits: Value) {
    rig.call("admin", "PUT", "quotas/a", json!({"quota": limits}));
}

fn port_on(network: &str) -> Write {
    post("a", "port", json!({"network_id": network}))
}

#[test]
fn ports_on_two_owners_networks_share_one_quota() {
    for is_reversed in [false, true] {
        for is_at_home in [false, true] {
            let (mut rig, network) = shared();
            set_quota(&mut rig, json!({"port": 1}));
            let other = match is_at_home {
                true => rig.create("a", "network", json!({})),
                false => rig.public.clone(),
            };
            let writes = [port_on(&network), port_on(&other)];
            assert_eq!(race(&mut rig, writes, is_reversed), [201, 409]);
        }
    }
}

#[test]
fn public_ports_and_floating_ips_share_one_quota() {
    for is_reversed in [false, true] {
        let mut rig = shared().0;
        set_quota(&mut rig, json!({"public_address": 1}));
        rig.create("admin", "port", json!({"network_id": rig.public}));
        let floating = post("a", "floatingip", json!({"floating_network_id": rig.public}));
        let writes = [port_on(&rig.public), floating];
        assert_eq!(race(&mut rig, writes, is_reversed), [201, 409]);
    }
}

#[test]
fn bytes_in_two_tenants_share_one_quota() {
    for is_reversed in [false, true] {
        let (mut rig, network) = shared();
        set_quota(&mut rig, json!({"store_mib": 1}));
        let tags = Vec::from_iter((0..50).map(|it| format!("{it:0250}")));
        let bulk = |kind, one| write("a", "POST", kind, json!({kind: vec![one; 50]}), None);
        let writes = [
            bulk("ports", json!({"network_id": network, "tags": tags})),
            bulk("networks", json!({"tags": tags})),
        ];
        assert_eq!(race(&mut rig, writes, is_reversed), [201, 409]);
    }
}

#[test]
fn a_port_on_a_shared_network_obeys_a_quota_that_was_just_lowered() {
    let (mut rig, network) = shared();
    let lower = write("admin", "PUT", "quotas/a", json!({"quota": {"port": 0}}), None);
    assert_eq!(race(&mut rig, [lower, port_on(&network)], false), [200, 409]);
}

#[test]
fn a_run_of_ports_on_a_shared_network_waits_for_neither_the_feed_nor_other_writes() {
    let (mut rig, network) = shared();
    let writes = [(); 5].map(|()| rig.prepare(1, port_on(&network)));
    for write in writes {
        let number = rig.submit(1, write);
        let steps = rig.poll(1);
        assert!(matches!(steps[..], [(_, Step::Commit(_))]));
        rig.create("a", "network", json!({}));
        rig.create("b", "floatingip", json!({"floating_network_id": rig.public}));
        rig.execute(1, steps);
        assert_eq!(rig.poll(1), []);
        assert_eq!(rig.answer(number).unwrap().response.status, 201);
    }
}

#[test]
fn two_projects_cannot_both_have_the_default_or_one_flat_external_network() {
    let flat = json!({"provider:network_type": "flat", "provider:physical_network": "wan"});
    for fields in [json!({"is_default": true}), flat] {
        let writes = ["a", "b"].map(|project| {
            let mut fields = fields.clone();
            (fields["project_id"], fields["router:external"]) = (project.into(), true.into());
            post("admin", "network", fields)
        });
        assert_eq!(race(&mut shared().0, writes, false), [201, 409]);
    }
}

#[test]
fn a_new_group_has_the_default_rule_that_its_server_had_not_heard_of() {
    for (kind, groups) in [("security_group", 2), ("network", 1)] {
        let mut rig = shared().0;
        rig.feed(1);
        let rule = json!({"direction": "ingress", "protocol": "udp", "used_in_default_sg": true});
        let body = json!({"default_security_group_rule": rule});
        rig.call("admin", "POST", "default-security-group-rules", body);
        assert_eq!(rig.run(1, post("a", kind, json!({}))).response.status, 201);
        let rules = rig.get("a", "security-group-rules?protocol=udp");
        assert_eq!(rules.as_array().unwrap().len(), groups);
    }
}

#[test]
fn an_ipv6_only_external_network_is_not_deleted_under_a_new_router() {
    for is_reversed in [false, true] {
        let mut rig = shared().0;
        let network = rig.create("admin", "network", json!({"router:external": true}));
        let subnet = json!({"network_id": network, "cidr": "2001:db8::/64", "ip_version": 6});
        rig.create("admin", "subnet", subnet);
        let writes = [
            post("a", "router", json!({"external_gateway_info": {"network_id": network}})),
            write("admin", "DELETE", &format!("networks/{network}"), Value::Null, None),
        ];
        let expected = if is_reversed { [204, 404] } else { [201, 409] };
        assert_eq!(race(&mut rig, writes, is_reversed), expected);
    }
}

/// Associates a floating IP of `a` with its port on a shared network. Each other write takes away what that needs.
fn association_and_rivals() -> (Rig, String, Write, [Write; 3]) {
    let (mut rig, network) = shared();
    let port = rig.make("a", "port", json!({"network_id": network}));
    let floating = rig.make("a", "floatingip", json!({"floating_network_id": rig.public}));
    let router = format!("routers/{}", rig.get("owner", "routers")[0]["id"].as_str().unwrap());
    let subnet =
        json!({"subnet_id": rig.get("owner", &format!("networks/{network}"))["subnets"][0]});
    let put = |project, path: &str, body| write(project, "PUT", path, body, None);
    let rivals = [
        put("a", &format!("ports/{port}"), json!({"port": {"fixed_ips": []}})),
        put("owner", &format!("{router}/remove_router_interface"), subnet),
        put("owner", &router, json!({"router": {"external_gateway_info": null}})),
    ];
    let associate =
        put("a", &format!("floatingips/{floating}"), json!({"floatingip": {"port_id": port}}));
    (rig, port, associate, rivals)
}

#[test]
fn an_association_and_the_loss_of_its_address_interface_or_gateway_never_both_succeed() {
    for (rival, refusal) in [400, 404, 404].into_iter().enumerate() {
        for is_reversed in [false, true] {
            let (mut rig, port, associate, rivals) = association_and_rivals();
            let statuses = race(&mut rig, [associate, rivals[rival].clone()], is_reversed);
            rig.keep_up();
            let expected = if is_reversed { ([200, refusal], 0) } else { ([200, 409], 1) };
            assert_eq!((statuses, rig.floating_ips_of(&port)), expected);
        }
    }
}

#[test]
fn a_floating_ip_forgets_a_port_abroad_that_is_deleted_before_or_after_its_copy_is_made() {
    for has_copy in [false, true] {
        let (mut rig, port, associate, _) = association_and_rivals();
        rig.run(0, associate);
        if has_copy {
            rig.keep_up();
        }
        rig.send("a", "DELETE", &format!("ports/{port}"), Value::Null);
        let shown = rig.get("a", "floatingips");
        rig.keep_up();
        assert!(rig.refreshes(0).is_empty());
        let home = rig.servers[0].cache.view().tenant(TenantId::of_project("a")).unwrap();
        assert!(home.all::<FloatingIp>().all(|it| it.1.remote.is_none()));
        assert_eq!(
            (&shown[0]["revision_number"], &shown),
            (&json!(3), &rig.get("a", "floatingips"))
        );
    }
}

fn share(rig: &mut Rig, owner: &str, (kind, id): (&str, &str), action: &str) -> Write {
    let policy =
        json!({"object_type": kind, "object_id": id, "action": action, "target_tenant": "a"});
    let policy = rig.send(owner, "POST", "rbac-policies", json!({"rbac_policy": policy})).1;
    write(
        owner,
        "DELETE",
        &format!("rbac-policies/{}", policy["id"].as_str().unwrap()),
        Value::Null,
        None,
    )
}

/// A group of `b`, the end of its share, and a rule of `a` that names it.
fn remote_group(rig: &mut Rig) -> (String, Write, Write) {
    let [own, remote] = ["a", "b"].map(|it| rig.make(it, "security_group", json!({})));
    let unshare = share(rig, "b", ("security_group", &remote), "access_as_shared");
    let rule = json!({"security_group_id": own, "direction": "ingress", "remote_group_id": remote});
    (remote, unshare, post("a", "security_group_rule", rule))
}

#[test]
fn a_groups_share_is_not_ended_under_a_new_rule_that_names_it() {
    for (is_reversed, expected) in [(false, [201, 409]), (true, [204, 404])] {
        let mut rig = shared().0;
        let (_, unshare, rule) = remote_group(&mut rig);
        assert_eq!(race(&mut rig, [rule, unshare], is_reversed), expected);
    }
}

#[test]
fn a_groups_deletion_is_answered_only_once_other_projects_rules_about_it_are_gone() {
    let mut rig = shared().0;
    let (group, _, rule) = remote_group(&mut rig);
    let rule = rig.prepare(0, rule);
    assert_eq!(rig.run(0, rule).response.status, 201);
    assert_eq!(rig.send("b", "DELETE", &format!("security-groups/{group}"), Value::Null).0, 204);
    assert_eq!(rig.get("a", &format!("security-group-rules?remote_group_id={group}")), json!([]));
}

#[test]
fn an_external_network_without_a_subnet_is_neither_deleted_nor_unshared_under_a_new_router() {
    for (is_reversed, expected) in [(false, [201, 409]), (true, [204, 404])] {
        for deletes in [false, true] {
            let mut rig = shared().0;
            let network = rig.create("admin", "network", json!({}));
            let unshare = share(&mut rig, "admin", ("network", &network), "access_as_external");
            let delete =
                write("admin", "DELETE", &format!("networks/{network}"), Value::Null, None);
            let router =
                post("a", "router", json!({"external_gateway_info": {"network_id": network}}));
            let writes = [router, if deletes { delete } else { unshare }];
            assert_eq!(race(&mut rig, writes, is_reversed), expected);
        }
    }
}

#[test]
fn an_external_network_is_not_deleted_under_a_router_of_the_same_batch() {
    let mut rig = shared().0;
    let network = rig.create("admin", "network", json!({"router:external": true}));
    rig.submit(
        0,
        post("admin", "router", json!({"external_gateway_info": {"network_id": network}})),
    );
    let delete = write("admin", "DELETE", &format!("networks/{network}"), Value::Null, None);
    assert_eq!(rig.run(0, delete).response.status, 409);
}

#[test]
fn balancers_on_two_owners_networks_share_one_quota_of_ports() {
    for is_reversed in [false, true] {
        let (mut rig, abroad) = shared();
        let home = rig.create("a", "network", json!({}));
        rig.create(
            "a",
            "subnet",
            json!({"network_id": home, "cidr": "10.1.0.0/24", "ip_version": 4}),
        );
        set_quota(&mut rig, json!({"port": 1}));
        let writes = [abroad, home].map(|it| {
            write(
                "a",
                "POST",
                "lbaas/loadbalancers",
                json!({"loadbalancer": {"vip_network_id": it}}),
                None,
            )
        });
        assert_eq!(race(&mut rig, writes, is_reversed), [201, 409]);
    }
}

#[test]
fn a_binding_and_its_hosts_retirement_never_both_succeed() {
    for (is_reversed, expected) in [(false, [200, 409]), (true, [204, 400])] {
        let (mut rig, network) = shared();
        let port = rig.make(
            "owner",
            "port",
            json!({"network_id": network, "device_owner": "compute:nova"}),
        );
        let bind = write(
            "admin",
            "PUT",
            &format!("ports/{port}"),
            json!({"port": {"binding:host_id": "host-1"}}),
            None,
        );
        let retire = plain(Work::Remove { name: "host-1".into(), force: false });
        assert_eq!(race(&mut rig, [bind, retire], is_reversed), expected);
    }
}

#[test]
fn a_quota_of_public_addresses_or_bytes_that_was_set_stops_an_admin_too() {
    let mut rig = shared().0;
    set_quota(&mut rig, json!({"public_address": 1, "store_mib": 0}));
    let network = json!({"network": {"project_id": "a"}});
    assert_eq!(rig.send("admin", "POST", "networks", network).0, 409);
    set_quota(&mut rig, json!({"store_mib": 1}));
    let port = json!({"project_id": "a", "network_id": rig.public});
    rig.make("admin", "port", port.clone());
    let floating = json!({"project_id": "a", "floating_network_id": rig.public});
    for (kind, fields) in [("port", port), ("floatingip", floating)] {
        assert_eq!(rig.send("admin", "POST", &format!("{kind}s"), json!({kind: fields})).0, 409);
    }
}

#[test]
fn a_port_on_an_external_network_changes_its_address_and_its_claim() {
    let mut rig = shared().0;
    let ips = |last: u8| json!([{"ip_address": format!("198.18.0.{last}")}]);
    let network = rig.public.clone();
    let at = |last| json!({"project_id": "a", "network_id": network, "fixed_ips": ips(last)});
    let port = format!("ports/{}", rig.make("admin", "port", at(77)));
    assert_eq!(rig.send("admin", "PUT", &port, json!({"port": {"fixed_ips": ips(78)}})).0, 200);
    let take = |last| rig.send("admin", "POST", "ports", json!({"port": at(last)})).0;
    assert_eq!([78, 77].map(take), [409, 201]);
}

/// Only a tenant's first port on a host writes the key that a retirement guards.
#[test]
fn a_host_is_not_retired_while_one_port_takes_the_place_of_another() {
    let (mut rig, network) = shared();
    let on_host =
        json!({"project_id": "owner", "network_id": network, "binding:host_id": "host-1"});
    let placements = |rig: &Rig| {
        let keys = rig.store.log.iter().flat_map(|it| &it.globals);
        keys.filter(|it| it.0.starts_with("last-placement/")).count()
    };
    (0..3).for_each(|server| rig.feed(server));
    let (before, first) = (placements(&rig), rig.make("admin", "port", on_host.clone()));
    rig.feed(2);
    rig.make("admin", "port", on_host);
    rig.call("admin", "DELETE", &format!("ports/{first}"), Value::Null);
    assert_eq!(placements(&rig) - before, 1);
    // One has seen neither port, and the other only the first.
    for server in [1, 2] {
        let retire = plain(Work::Remove { name: "host-1".into(), force: false });
        assert_eq!(rig.run(server, retire).response.status, 409);
    }
}
