//! Writes to different tenants that decide on one fact.

use meshgate_writer::{Step, Write};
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
