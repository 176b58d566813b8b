//! Copies of groups and floating IPs, when servers race, pause and die.

use meshgate_model::{ObjectRef, TenantId};
use meshgate_neutron::{
    Steps, Tenant,
    state::{Kind, Port, QosCopy},
};
use meshgate_writer::{RequestContext, Work, Write};
use serde_json::{Value, json};

use crate::rig::*;

/// The project `owner` shares a routed network with everyone.
pub fn shared() -> (Rig, String) {
    let mut rig = Rig::new("198.18.0.0/16");
    rig.pass(50);
    rig.confirm(&GATEWAYS);
    let (network, _) = rig.routed_network("owner");
    for id in [network.clone(), rig.public.clone()] {
        rig.call("admin", "PUT", &format!("networks/{id}"), json!({"network": {"shared": true}}));
    }
    (rig, network)
}

impl Rig {
    /// What an API server does before it queues a write.
    pub fn prepare(&mut self, server: usize, mut write: Write) -> Write {
        self.feed(server);
        let Server { cache, settings, random, .. } = &self.servers[server];
        let cloud =
            RequestContext { view: cache.view(), settings, random, unix_seconds: 0, base_url: "" };
        let Work::Request(request) = &mut write.work else { return write };
        request.route_in(&cloud, |it| {
            write.key.as_ref().is_some_and(|key| cloud.view.has_answered(it, key))
        });
        for first in request.first_writes(&cloud) {
            assert!(self.run(server, plain(Work::Request(first))).response.is_success());
        }
        self.feed(server);
        write
    }

    /// A whole write through server 0, with its copies.
    pub fn send(&mut self, project: &str, method: &str, path: &str, body: Value) -> (u16, Value) {
        let write = self.prepare(0, write(project, method, path, body, None));
        let answer = self.run(0, write);
        for _ in 0..if answer.awaits_copies { 2 } else { 0 } {
            self.refreshes(0).into_iter().for_each(|it| drop(self.run(0, it)));
        }
        (answer.response.status, member(&answer.response.body))
    }

    pub fn make(&mut self, project: &str, kind: &str, fields: Value) -> String {
        let (status, made) = self.send(project, "POST", &format!("{kind}s"), json!({kind: fields}));
        assert_eq!(status, 201, "{made}");
        made["id"].as_str().unwrap().to_owned()
    }

    pub fn refreshes(&mut self, server: usize) -> Vec<Write> {
        self.feed(server);
        self.servers[server].cache.view().refreshes(None).collect()
    }

    fn owner(&mut self) -> Tenant {
        self.feed(0);
        self.servers[0].cache.view().tenant(TenantId::of_project("owner")).unwrap().clone()
    }

    /// Beyond the two that a new group has.
    fn copied_rules(&mut self) -> u32 {
        self.owner().count(Kind::RuleCopy) - 2
    }

    pub fn floating_ips_of(&mut self, port: &str) -> usize {
        let id = ObjectRef::from_uuid(port.parse().unwrap()).unwrap().id;
        self.owner().get::<Port>(id).unwrap().object.detail.as_ref().unwrap().floating.len()
    }
}

fn rule_in(group: &str, port: u16) -> Value {
    json!({"security_group_id": group, "direction": "ingress", "protocol": "tcp", "port_range_min": port, "port_range_max": port})
}

fn port_in(network: &str, group: &str) -> Value {
    json!({"network_id": network, "security_groups": [group]})
}

pub fn post(project: &str, kind: &str, fields: Value) -> Write {
    write(project, "POST", &format!("{kind}s"), json!({kind: fields}), None)
}

#[test]
fn a_deletion_whose_server_died_half_way_reaches_the_copy_also_after_a_restore() {
    for restores in [false, true] {
        let (mut rig, network) = shared();
        let group = rig.make("a", "security_group", json!({}));
        let rule = rig.make("a", "security_group_rule", rule_in(&group, 22));
        rig.make("a", "port", port_in(&network, &group));
        let delete =
            || write("a", "DELETE", &format!("security-group-rules/{rule}"), Value::Null, None);
        assert!(rig.run(1, delete()).awaits_copies);
        let again = rig.run(2, delete());
        assert_eq!(
            (again.response.status, again.awaits_copies, rig.copied_rules()),
            (404, true, 1)
        );

        if restores {
            rig.store = std::mem::take(&mut rig.store).restored();
        }
        rig.servers[0] = rig.boot(0);
        rig.keep_up();
        assert_eq!((rig.copied_rules(), rig.refreshes(0).len()), (0, 0));
    }
}

#[test]
fn a_first_copy_that_was_decided_before_a_deletion_does_not_bring_the_rule_back() {
    let (mut rig, network) = shared();
    let group = rig.make("a", "security_group", json!({}));
    let rule = rig.make("a", "security_group_rule", rule_in(&group, 22));
    let create = rig.prepare(1, post("a", "port", port_in(&network, &group)));
    let number = rig.submit(1, create);
    let paused = rig.poll(1);
    assert_eq!(
        rig.send("a", "DELETE", &format!("security-group-rules/{rule}"), Value::Null).0,
        204
    );
    rig.execute(1, paused);
    assert_eq!((rig.finish(1, number).response.status, rig.copied_rules()), (201, 0));
}

#[test]
fn a_refresh_that_was_decided_before_a_deletion_does_not_bring_the_rule_back() {
    let (mut rig, network) = shared();
    let group = rig.make("a", "security_group", json!({}));
    rig.make("a", "port", port_in(&network, &group));
    let rule = rig.create("a", "security_group_rule", rule_in(&group, 22));
    let refresh = rig.refreshes(1).remove(0);
    rig.submit(1, refresh);
    let paused = rig.poll(1);
    rig.send("a", "DELETE", &format!("security-group-rules/{rule}"), Value::Null);
    rig.execute(1, paused);
    assert_eq!(rig.copied_rules(), 0);
}

#[test]
fn a_groups_first_use_and_its_deletion_or_unsharing_never_both_succeed() {
    for (unshares, use_is_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut rig, network) = shared();
        let group = rig.make("b", "security_group", json!({}));
        let policy = json!({"object_type": "security_group", "object_id": group, "action": "access_as_shared", "target_tenant": "a"});
        let policy = rig.call("b", "POST", "rbac-policies", json!({"rbac_policy": policy}));
        let path = match unshares {
            true => format!("rbac-policies/{}", policy["id"].as_str().unwrap()),
            false => format!("security-groups/{group}"),
        };
        let writes = [
            (1, post("a", "port", port_in(&network, &group))),
            (2, write("b", "DELETE", &path, Value::Null, None)),
        ];
        let mut decided = writes.map(|(server, write)| {
            let write = rig.prepare(server, write);
            (server, rig.submit(server, write), rig.poll(server))
        });
        decided.rotate_left(usize::from(!use_is_first));
        let statuses = decided.map(|(server, number, steps)| {
            rig.execute(server, steps);
            rig.finish(server, number).response.status
        });
        assert_eq!(statuses, if use_is_first { [201, 409] } else { [204, 404] });
    }
}

#[test]
fn a_qos_policys_first_use_misses_neither_its_edit_nor_its_deletion() {
    for (deletes, use_is_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut rig = shared().0;
        let (_, policy) =
            rig.send("admin", "POST", "qos/policies", json!({"policy": {"shared": true}}));
        let path = format!("qos/policies/{}", policy["id"].as_str().unwrap());
        let mark = json!({"dscp_marking_rule": {"dscp_mark": 8}});
        let change = match deletes {
            true => write("admin", "DELETE", &path, Value::Null, None),
            false => write("admin", "POST", &format!("{path}/dscp_marking_rules"), mark, None),
        };
        let writes =
            [(1, post("owner", "network", json!({"qos_policy_id": policy["id"]}))), (2, change)];
        let mut decided = writes.map(|(server, write)| {
            let write = rig.prepare(server, write);
            (server, rig.submit(server, write), rig.poll(server))
        });
        decided.rotate_left(usize::from(!use_is_first));
        let statuses = decided.map(|(server, number, steps)| {
            rig.execute(server, steps);
            rig.finish(server, number).response.status
        });
        rig.refreshes(0).into_iter().for_each(|it| drop(rig.run(0, it)));
        if deletes {
            assert_eq!(statuses, if use_is_first { [201, 409] } else { [204, 404] });
        } else {
            let marks = Vec::from_iter(rig.owner().all::<QosCopy>().map(|(_, it)| it.object.dscp));
            assert_eq!((statuses, marks), ([201; 2], vec![Some(8)]));
        }
    }
}

#[test]
fn a_project_that_keeps_editing_its_groups_delays_no_other_projects_port() {
    let (mut rig, network) = shared();
    let group = rig.make("a", "security_group", json!({}));
    let writes = [
        post("a", "port", port_in(&network, &group)),
        post("b", "port", json!({"network_id": network})),
    ];
    let [_, bystander] = writes.map(|it| rig.prepare(1, it)).map(|it| rig.submit(1, it));
    for port in 1..10 {
        let steps = rig.poll(1);
        rig.create("a", "security_group_rule", rule_in(&group, port));
        rig.execute(1, steps);
        rig.feed(1);
    }
    assert_eq!(rig.answer(bystander).map(|it| it.response.status), Some(201));
}

#[test]
fn a_floating_ip_is_released_only_after_its_copy_and_gets_no_late_one() {
    let (mut rig, network) = shared();
    let port = rig.make("a", "port", json!({"network_id": network}));
    let wanted = json!({"floating_network_id": rig.public, "port_id": port});
    let resting = |rig: &mut Rig| {
        (rig.floating_ips_of(&port), rig.servers[0].cache.view().pool_usage().resting)
    };

    let floating = rig.make("a", "floatingip", wanted.clone());
    rig.call("a", "DELETE", &format!("floatingips/{floating}"), Value::Null);
    for expected in [(1, 0), (0, 0), (0, 1)] {
        assert_eq!(resting(&mut rig), expected);
        rig.keep_up();
    }

    let floating = rig.create("a", "floatingip", wanted);
    let refresh = rig.refreshes(1).remove(0);
    rig.submit(1, refresh);
    let paused = rig.poll(1);
    rig.send("a", "DELETE", &format!("floatingips/{floating}"), Value::Null);
    rig.execute(1, paused);
    assert_eq!(resting(&mut rig), (0, 2));
}

#[test]
fn a_public_ports_address_is_in_quarantine_for_every_other_project() {
    let (mut rig, _) = shared();
    let port = |rig: &mut Rig, project: &str| {
        let fields = json!({"network_id": rig.public, "project_id": project, "fixed_ips": [{"ip_address": "198.18.7.7"}]});
        rig.send("admin", "POST", "ports", json!({"port": fields}))
    };
    for _ in 0..2 {
        let (status, made) = port(&mut rig, "a");
        assert_eq!(status, 201);
        assert_eq!(rig.get("a", "quotas/a/details")["public_address"]["used"], 1);
        assert_eq!(
            rig.send(
                "a",
                "DELETE",
                &format!("ports/{}", made["id"].as_str().unwrap()),
                Value::Null
            )
            .0,
            204
        );
    }
    let floating = json!({"floatingip": {"floating_network_id": rig.public, "floating_ip_address": "198.18.7.7"}});
    rig.pass(3000);
    for other in ["b", "admin"] {
        assert_eq!(
            (port(&mut rig, other).0, rig.send(other, "POST", "floatingips", floating.clone()).0),
            (409, 409)
        );
    }
    rig.pass(50);
    rig.confirm(&GATEWAYS);
    rig.pass(3000);
    rig.confirm(&GATEWAYS);
    let made = port(&mut rig, "b").1;
    rig.send("b", "DELETE", &format!("ports/{}", made["id"].as_str().unwrap()), Value::Null);
    assert_eq!(rig.send("b", "POST", "floatingips", floating).0, 201);
}

#[test]
fn a_guest_or_a_stranger_that_writes_too_fast_slows_only_itself() {
    let (mut rig, network) = shared();
    let [own, others] = ["a", "b"].map(|it| rig.make(it, "port", json!({"network_id": network})));
    let rename = |project, port: &str| {
        write(project, "PUT", &format!("ports/{port}"), json!({"port": {"name": "x"}}), None)
    };
    assert_eq!(rig.prepare(0, rename("a", &others)).work.tenant(), TenantId::of_project("a"));
    let flood = rig.prepare(0, rename("a", &own));
    assert!((0..100_000).any(|_| rig.run(0, flood.clone()).response.status == 429));
    let write = rig.prepare(0, rename("b", &others));
    assert_eq!(rig.run(0, write).response.status, 200);
    rig.make("owner", "network", json!({}));
}

#[test]
fn a_guests_repeated_deletion_gets_its_first_answer() {
    let (mut rig, network) = shared();
    let path = format!("ports/{}", rig.make("a", "port", json!({"network_id": network})));
    for server in [0, 1] {
        let delete = rig.prepare(server, write("a", "DELETE", &path, Value::Null, Some("key")));
        assert_eq!(rig.run(server, delete).response.status, 204);
    }
}

/// Each of the other projects has 20 VMs.
fn steps_among(projects: usize) -> Vec<(String, usize)> {
    let (mut rig, network) = shared();
    for project in 0..projects {
        let on = if project % 2 == 0 { &network } else { &rig.public };
        let vm = json!({"network_id": on, "project_id": project.to_string(), "binding:host_id": "host-0", "name": "web"});
        assert_eq!(
            rig.send("admin", "POST", "ports?fields=id", json!({"ports": vec![vm; 20]})).0,
            201
        );
    }
    let (public, mut counts) = (rig.public.clone(), Vec::new());
    let mut count = |method: &str, path: &str, body: Value| {
        rig.feed(0);
        let steps = Steps::from_now();
        let (status, reply) = if method == "GET" {
            (200, rig.get("a", path))
        } else {
            rig.send("a", method, path, body)
        };
        assert!(status < 300, "{reply}");
        rig.feed(0);
        counts.push((format!("{method} {path}"), steps.taken()));
        format!("{path}/{}", reply["id"].as_str().unwrap_or_default())
    };
    let id = |path: &str| path.split('/').nth(1).unwrap().to_owned();
    let group = count("POST", "security-groups", json!({"security_group": {}}));
    let ports = [&network, &public]
        .map(|it| count("POST", "ports", json!({"port": port_in(it, &id(&group))})));
    let rule = count(
        "POST",
        "security-group-rules",
        json!({"security_group_rule": rule_in(&id(&group), 22)}),
    );
    let floating = count(
        "POST",
        "floatingips",
        json!({"floatingip": {"floating_network_id": public, "port_id": id(&ports[0])}}),
    );
    for list in ["networks", "subnets", "ports?name=web", "security-groups", "quotas/a/details"] {
        count("GET", list, Value::Null);
    }
    for path in [floating, rule].into_iter().chain(ports).chain([group]) {
        count("DELETE", &path, Value::Null);
    }
    counts
}

#[test]
fn a_guests_request_takes_as_many_steps_among_200_projects_as_among_4() {
    let pairs = steps_among(4).into_iter().zip(steps_among(200));
    assert_eq!(Vec::from_iter(pairs.filter(|(small, large)| large.1 > small.1 + 40)), []);
}

/// The projects `a` and `b` each have a floating IP that leads nowhere. Gives the path of its network.
fn with_idle_floating_ips() -> (Rig, String) {
    let mut rig = Rig::new("198.18.0.0/16");
    rig.pass(50);
    rig.confirm(&GATEWAYS);
    for (project, address) in [("a", "198.18.7.1"), ("b", "198.18.7.2")] {
        let wanted = json!({"floating_network_id": rig.public, "floating_ip_address": address});
        rig.make(project, "floatingip", wanted);
    }
    let path = format!("networks/{}", rig.public);
    (rig, path)
}

fn floating_ips_and_recalls(rig: &mut Rig) -> [u32; 2] {
    rig.feed(0);
    let view = rig.servers[0].cache.view();
    let tenants = ["a", "b", "admin"].map(|it| view.tenant(TenantId::of_project(it)).unwrap());
    [Kind::FloatingIp, Kind::Recall].map(|kind| tenants.iter().map(|it| it.count(kind)).sum())
}

#[test]
fn idle_floating_ips_follow_their_deleted_network_although_its_server_does_no_more() {
    let (mut rig, network) = with_idle_floating_ips();
    let answer = rig.run(0, write("admin", "DELETE", &network, Value::Null, None));
    assert_eq!((answer.response.status, answer.awaits_copies), (204, true));
    assert_eq!(floating_ips_and_recalls(&mut rig), [2, 2]);
    rig.get("admin", "ports");
    let own = rig.get("b", "floatingips")[0]["id"].take();
    rig.call("b", "DELETE", &format!("floatingips/{}", own.as_str().unwrap()), Value::Null);
    for expected in [[1, 2], [0, 1], [0, 0]] {
        assert_eq!(floating_ips_and_recalls(&mut rig), expected);
        rig.refreshes(1).into_iter().for_each(|it| drop(rig.run(1, it)));
    }
    assert!(rig.refreshes(0).is_empty());

    let network = rig.make("admin", "network", json!({"router:external": true}));
    let subnet = json!({"network_id": network, "cidr": "198.18.0.0/16", "ip_version": 4});
    rig.make("admin", "subnet", subnet);
    let same = json!({"floatingip": {"floating_network_id": network, "floating_ip_address": "198.18.7.1"}});
    assert_eq!(
        ["b", "a"].map(|it| rig.send(it, "POST", "floatingips", same.clone()).0),
        [409, 201]
    );
}

#[test]
fn a_deletion_of_an_external_network_that_loses_a_race_misses_no_floating_ip_and_costs_none() {
    for (kind, left) in [("router", [2, 0]), ("floatingip", [3, 3])] {
        let (mut rig, network) = with_idle_floating_ips();
        rig.feed(1);
        rig.submit(1, write("admin", "DELETE", &network, Value::Null, None));
        let paused = rig.poll(1);
        let fields = match kind {
            "router" => json!({"external_gateway_info": {"network_id": rig.public}}),
            _ => json!({"floating_network_id": rig.public}),
        };
        rig.make("a", kind, fields);
        rig.execute(1, paused);
        assert_eq!(floating_ips_and_recalls(&mut rig), [left[0], 0]);
        rig.run(1, write("admin", "DELETE", &network, Value::Null, None));
        assert_eq!(floating_ips_and_recalls(&mut rig), left);
    }
}

#[test]
fn a_projects_ports_come_oldest_first_from_all_owners_networks() {
    let (mut rig, abroad) = shared();
    let networks = [rig.make("a", "network", json!({})), abroad];
    let ids = [0, 1, 2, 3].map(|at| {
        rig.unix_seconds += 1;
        rig.make("a", "port", json!({"network_id": networks[at % 2], "name": at.to_string()}))
    });
    let names = |rig: &mut Rig, query: &str| -> String {
        let list = rig.get("a", &format!("ports?{query}"));
        list.as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap()).collect()
    };
    assert_eq!(names(&mut rig, ""), "0123");
    assert_eq!(names(&mut rig, &format!("marker={}", ids[1])), "23");
    assert_eq!(names(&mut rig, &format!("marker={}&page_reverse=true", ids[2])), "01");
    // A page may repeat a row after a marker that is gone, but it skips none.
    rig.send("a", "DELETE", &format!("ports/{}", ids[1]), Value::Null);
    assert!(names(&mut rig, &format!("marker={}", ids[1])).ends_with("23"));
    assert!(names(&mut rig, &format!("marker={}&page_reverse=true", ids[1])).starts_with('0'));
}

#[test]
fn a_replay_shows_an_unwrapped_trunk_and_a_port_whose_id_was_in_capitals() {
    let (mut rig, network) = shared();
    let ports = [(); 12].map(|()| rig.make("owner", "port", json!({"network_id": network})));
    let trunk = rig.make("owner", "trunk", json!({"port_id": ports[0]}));
    let entry = |at: usize| json!({"port_id": ports[at], "segmentation_type": "vlan", "segmentation_id": at});
    for (path, body) in [
        (
            format!("trunks/{trunk}/add_subports"),
            json!({"sub_ports": Value::from_iter((1..12).map(entry))}),
        ),
        (format!("ports/{}", ports[0].to_uppercase()), json!({"port": {"name": "x"}})),
    ] {
        let [first, again] =
            [(); 2].map(|()| rig.run(0, write("owner", "PUT", &path, body.clone(), Some(&path))));
        assert!(again.replayed && first.response == again.response, "{path}");
    }
}

#[test]
fn a_waiting_router_gets_its_address_although_the_server_that_made_the_subnet_does_no_more() {
    let mut rig = shared().0;
    let network = rig.create("admin", "network", json!({"router:external": true}));
    let router =
        rig.create("a", "router", json!({"external_gateway_info": {"network_id": network}}));
    let subnet = json!({"network_id": network, "cidr": "198.19.0.0/24", "ip_version": 4});
    rig.run(1, post("admin", "subnet", subnet));
    rig.keep_up();
    let shown = rig.get("a", &format!("routers/{router}"));
    assert_eq!(shown["external_gateway_info"]["external_fixed_ips"].as_array().unwrap().len(), 1);
}
