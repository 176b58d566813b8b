//! What one tenant's writes may take of the store and of the relays.

use meshgate_model::{Host, HostRole, StoreSize, TenantId};
use meshgate_writer::{Answer, Work};
use serde_json::{Value, json};

use crate::rig::*;

const MIB: u64 = 1 << 20;

/// The most that a resource may have: 12 KiB.
fn tags() -> Vec<String> {
    (0..50).map(|n| format!("{n:0255}")).collect()
}

fn create_tagged(rig: &mut Rig, project: &str) -> Answer {
    rig.run(0, write(project, "POST", "networks", json!({"network": {"tags": tags()}}), None))
}

fn message(answer: &Answer) -> String {
    member(&answer.response.body)["message"].to_string()
}

pub fn report_size(rig: &mut Rig, used_bytes: u64) {
    rig.feed(0);
    let revision_number = rig.store.revision.number();
    rig.servers[0].cache.on_size(StoreSize { used_bytes, quota_bytes: 10 * MIB, revision_number });
}

fn stored_bytes(rig: &Rig, project: &str) -> u64 {
    let tenant = rig.servers[0].cache.view().tenant(TenantId::of_project(project));
    tenant.unwrap().stored_bytes() as u64
}

#[test]
fn tags_count_against_a_quota_of_bytes() {
    let mut rig = Rig::new("198.18.0.0/24");
    rig.call("admin", "PUT", "quotas/a", json!({"quota": {"store_mib": 1}}));
    let refusal = (0..100).map(|_| create_tagged(&mut rig, "a")).find(|it| it.position.is_none());
    assert!(message(&refusal.unwrap()).contains("['store_mib']"));
    assert!((MIB - 14_000..=MIB).contains(&stored_bytes(&rig, "a")));
    assert_eq!(rig.get("a", "quotas/a/details")["store_mib"]["used"], 1);
    assert_eq!(create_tagged(&mut rig, "b").response.status, 201);
}

#[test]
fn an_admin_cannot_make_a_project_too_large_for_the_relays() {
    let mut rig = Rig::new("198.18.0.0/24");
    let (network, _) = rig.routed_network("a");
    let bindings = format!("ports/{}/bindings", rig.vm(&network));
    let networks = json!({"networks": vec![json!({"project_id": "a", "tags": tags()}); 50]});
    let create = |_| rig.run(0, write("admin", "POST", "networks", networks.clone(), None));
    let refusal = (0..300).map(create).find(|it| it.position.is_none());
    assert!(message(&refusal.unwrap()).contains("160 MiB"));
    assert!((159 * MIB..=160 * MIB).contains(&stored_bytes(&rig, "a")));

    // Its VMs can still be moved, however little room is left.
    for filler in [json!(tags()), json!(tags()[..2]), json!([])] {
        let network = json!({"network": {"project_id": "a", "tags": filler}});
        let create = |_| rig.run(0, write("admin", "POST", "networks", network.clone(), None));
        (0..300).map(create).find(|it| it.position.is_none()).unwrap();
    }
    let profile = json!({"notes": "x".repeat(1000)});
    rig.call(
        "admin",
        "POST",
        &bindings,
        json!({"binding": {"host": "host-1", "profile": profile}}),
    );
}

#[test]
fn an_update_that_names_a_host_cannot_make_a_project_too_large() {
    let mut rig = Rig::new("198.18.0.0/24");
    let (network, _) = rig.routed_network("a");
    let vm = format!("ports/{}", rig.vm(&network));
    let network = json!({"project_id": "a", "tags": tags()});
    let least = json!({"network": {"project_id": "a"}});
    for body in [json!({"networks": vec![&network; 50]}), json!({"network": network}), least] {
        let create = |_| rig.run(0, write("admin", "POST", "networks", body.clone(), None));
        (0..1_000).map(create).find(|it| it.position.is_none()).unwrap();
    }
    let mut status =
        |port| rig.run(0, write("admin", "PUT", &vm, json!({"port": port}), None)).response.status;
    let pairs = Vec::from_iter((1..10).map(|n| json!({"ip_address": format!("10.9.0.{n}")})));
    let options = json!([{"opt_name": "bootfile-name", "opt_value": "x".repeat(250)}]);
    let mut grown = json!({"allowed_address_pairs": pairs, "extra_dhcp_opts": options});
    assert_eq!(status(grown.clone()), 409);
    grown["binding:host_id"] = json!("host-0");
    assert_eq!(status(grown), 409);
    // Nova begins a live migration with this, and gives up if it is refused.
    assert_eq!(status(json!({"binding:profile": {"migrating_to": "host-1".repeat(40)}})), 200);
    // This is all that Nova sends with a move.
    let profile = json!({"notes": "x".repeat(1000)});
    let moved = json!({"binding:host_id": "host-1", "binding:profile": profile, "device_owner": "compute:another-zone"});
    assert_eq!(status(moved), 200);
    assert_eq!(status(json!({"admin_state_up": false, "security_groups": []})), 200);
}

#[test]
fn a_filling_store_stops_large_tenants_then_members_then_admins_but_never_a_move_or_a_deletion() {
    let mut rig = Rig::new("198.18.0.0/24");
    let (network, _) = rig.routed_network("small");
    let vm = format!("ports/{}", rig.vm(&network));
    // No further report comes: the server counts what it sees written.
    report_size(&mut rig, 0);
    let made: Vec<_> = (0..200).map(|_| create_tagged(&mut rig, "large")).collect();
    assert!(message(&made[199]).contains("short of space"));
    assert!((MIB..2 * MIB).contains(&stored_bytes(&rig, "large")));
    assert_eq!(create_tagged(&mut rig, "small").response.status, 201);

    let status = |rig: &mut Rig, who, method, path: &str, body| {
        let key = format!("key {}", rig.store.revision.0);
        rig.run(0, write(who, method, path, body, Some(&key))).response.status
    };
    let rename = |name| json!({"port": {"name": name}});
    report_size(&mut rig, 8 * MIB);
    assert_eq!(status(&mut rig, "small", "PUT", &vm, rename("a")), 503);
    assert_eq!(status(&mut rig, "small", "DELETE", "ports/unknown", Value::Null), 503);
    assert_eq!(status(&mut rig, "admin", "PUT", &vm, rename("b")), 200);

    report_size(&mut rig, 10 * MIB - 1);
    assert_eq!(status(&mut rig, "admin", "PUT", &vm, rename("cc")), 503);
    let prepare = json!({"binding": {"host": "host-1"}});
    assert_eq!(status(&mut rig, "admin", "POST", &format!("{vm}/bindings"), prepare), 201);
    let activate = format!("{vm}/bindings/host-1/activate");
    assert_eq!(status(&mut rig, "admin", "PUT", &activate, Value::Null), 200);
    assert_eq!(status(&mut rig, "small", "DELETE", &vm, Value::Null), 204);
    let tagged = format!("networks/{}", member(&made[0].response.body)["id"].as_str().unwrap());
    assert_eq!(
        status(&mut rig, "large", "PUT", &format!("{tagged}/tags"), json!({"tags": []})),
        200
    );
}

/// The status of an admin's update of a VM's port while the store is full.
fn in_a_full_store(port: Value) -> u16 {
    let mut rig = Rig::new("198.18.0.0/24");
    let (network, _) = rig.routed_network("a");
    let vm = format!("ports/{}", rig.vm(&network));
    report_size(&mut rig, 10 * MIB - 1);
    rig.run(0, write("admin", "PUT", &vm, json!({"port": port}), None)).response.status
}

#[test]
fn a_full_store_takes_the_note_with_which_nova_begins_a_live_migration() {
    assert_eq!(in_a_full_store(json!({"binding:profile": {"migrating_to": "host-1"}})), 200);
}

#[test]
fn a_full_store_retires_a_host() {
    let mut rig = Rig::new("198.18.0.0/24");
    report_size(&mut rig, 10 * MIB - 1);
    let retire = plain(Work::Remove { name: "host-0".into(), force: true });
    assert_eq!(rig.run(0, retire).response.status, 204);
}

#[test]
fn a_full_store_enrols_a_known_host_again_and_no_new_one() {
    let mut rig = Rig::new("198.18.0.0/24");
    let [known, new] = [("known", 1), ("new", 2)]
        .map(|(name, port)| Host::new(name, ([127, 0, 0, 2], port).into(), HostRole::Host));
    rig.run(0, plain(Work::Enrol(vec![known.clone()])));
    report_size(&mut rig, 10 * MIB - 1);
    for (host, status) in [(known, 200), (new, 503)] {
        let keyed = write("admin", "POST", "networks", json!({}), Some(&host.name));
        let enrol = meshgate_writer::Write { work: Work::Enrol(vec![host]), ..keyed };
        assert_eq!(rig.run(0, enrol).response.status, status);
    }
}

#[test]
fn a_full_store_refuses_other_updates_that_name_a_host() {
    assert_eq!(in_a_full_store(json!({"binding:host_id": "host-1"})), 200);
    assert_eq!(in_a_full_store(json!({"binding:host_id": "host-0", "name": "longer"})), 503);
}

#[test]
fn saved_replies_are_small_and_count_towards_a_tenants_share() {
    let mut rig = Rig::new("198.18.0.0/24");
    let path = format!("networks/{}/tags", rig.create("a", "network", json!({})));
    rig.call("a", "PUT", &path, json!({"tags": tags()}));
    report_size(&mut rig, 7 * MIB - 200_000);
    let unchanged = |rig: &mut Rig, key: usize| {
        rig.run(0, write("a", "PUT", &path, json!({"tags": tags()}), Some(&key.to_string())))
    };
    let saved =
        (0..1000).take_while(|&key| unchanged(&mut rig, key).response.status == 200).count();
    assert!((50..200).contains(&saved), "{saved}");
    assert!(rig.store.globals.values().all(|value| value.len() < 100));
    assert_eq!(unchanged(&mut rig, 0).response.body, b"{}");

    // The refusal was not saved under its key, and expired replies make room.
    rig.pass(301_000);
    rig.keep_up();
    report_size(&mut rig, 7 * MIB - 100_000);
    assert_eq!(unchanged(&mut rig, saved).response.status, 200);
}

/// Project `a`, with a VM on each of so many hosts, and an edit of its router's 4,096 routes.
fn large_router(hosts: u16) -> (Rig, impl Fn(&mut Rig, bool) -> u16) {
    let mut rig = Rig::new("198.18.0.0/16");
    let (network, router) = rig.routed_network("a");
    spread(&mut rig, &network, hosts);
    let route = |n: u32| json!({"destination": format!("11.{}.{}.0/24", n / 256, n % 256), "nexthop": "10.0.0.9"});
    let path = format!("routers/{router}");
    rig.call(
        "admin",
        "PUT",
        &path,
        json!({"router": {"routes": Vec::from_iter((0..4096).map(route))}}),
    );
    let toggle = move |rig: &mut Rig, up| {
        let body = json!({"router": {"admin_state_up": up}});
        rig.run(0, write("a", "PUT", &path, body, None)).response.status
    };
    (rig, toggle)
}

fn spread(rig: &mut Rig, network: &str, hosts: u16) {
    for chunk in Vec::from_iter(0..hosts).chunks(500) {
        let host =
            |n: &u16| Host::new(format!("h{n}"), ([127, 0, 0, 2], n + 1).into(), HostRole::Host);
        rig.run(0, plain(Work::Enrol(chunk.iter().map(host).collect())));
        let port = |n| json!({"network_id": network, "binding:host_id": format!("h{n}")});
        rig.call(
            "admin",
            "POST",
            "ports",
            json!({"ports": Vec::from_iter(chunk.iter().map(port))}),
        );
    }
}

#[test]
fn edits_are_limited_by_their_bytes_times_the_tenants_hosts() {
    let saved = [4, 4000].map(|hosts| {
        let (mut rig, toggle) = large_router(hosts);
        let mut up = true;
        let mut offer = |rig: &mut Rig, times| {
            (0..times).filter(|_| (toggle(rig, !up) == 200).then(|| up = !up).is_some()).count()
        };
        offer(&mut rig, 320);
        rig.pass(2000);
        let in_two_seconds = offer(&mut rig, 640);
        // A tenant in debt can still delete, and another is not affected.
        let group = rig.get("a", "security-groups")[0].clone();
        let rule = group["security_group_rules"][0]["id"].as_str().unwrap();
        rig.call("a", "DELETE", &format!("security-group-rules/{rule}"), Value::Null);
        assert_eq!(create_tagged(&mut rig, "b").response.status, 201);
        in_two_seconds
    });
    assert!((5..25).contains(&saved[0]) && (1..4).contains(&saved[1]), "{saved:?}");
}

#[test]
fn an_admin_raises_the_rates_of_one_project() {
    let saved = [100, 1000, -1].map(|percent| {
        let (mut rig, toggle) = large_router(4000);
        rig.call("admin", "PUT", "quotas/a", json!({"quota": {"write_rate_percent": percent}}));
        assert_eq!(rig.get("admin", "quotas/b")["write_rate_percent"], 100);
        (0..400).take_while(|round| toggle(&mut rig, round % 2 == 1) == 200).count()
    });
    assert!((9..=11).contains(&(saved[1] / saved[0])) && saved[2] == 400, "{saved:?}");
}

/// The storm of `workloads/write-storm.toml`, which the benchmark sends as an admin.
#[test]
fn a_member_on_4000_hosts_may_edit_5000_rules_a_second_for_10_seconds() {
    let mut rig = Rig::new("198.18.0.0/16");
    let (network, _) = rig.routed_network("a");
    spread(&mut rig, &network, 4000);
    let group = rig.create("a", "security_group", json!({}));
    rig.servers.truncate(1);
    let mut storm = |round: usize, writes: Vec<(&str, String, Value)>| {
        let keyed = writes.into_iter().enumerate().map(|(n, (method, path, body))| {
            write("a", method, &path, body, Some(&format!("{round} {method} {n}")))
        });
        let numbers: Vec<_> = keyed.map(|write| rig.submit(0, write)).collect();
        let answers: Vec<_> = numbers.into_iter().map(|number| rig.finish(0, number)).collect();
        assert!(answers.iter().all(|answer| answer.response.is_success()), "round {round}");
        rig.pass(100);
        answers
    };
    for round in 0..50 {
        let rule = |port| {
            let fields = json!({
                "security_group_id": group, "direction": "ingress", "protocol": "tcp",
                "port_range_min": port, "port_range_max": port, "remote_ip_prefix": "10.0.0.0/8",
            });
            ("POST", "security-group-rules".to_owned(), json!({"security_group_rule": fields}))
        };
        let deletion = |made: Answer| {
            let id = member(&made.response.body)["id"].as_str().unwrap().to_owned();
            ("DELETE", format!("security-group-rules/{id}"), Value::Null)
        };
        let made = storm(round, (1000..1500).map(rule).collect());
        storm(round, made.into_iter().map(deletion).collect());
    }
}

#[test]
fn a_move_overtakes_the_writes_that_wait_in_its_tenant() {
    let mut rig = Rig::new("198.18.0.0/24");
    let (network, _) = rig.routed_network("a");
    let vm = format!("ports/{}", rig.vm(&network));
    let tagged = || write("a", "POST", "networks", json!({"network": {"tags": tags()}}), None);
    let last = (0..300).map(|_| rig.submit(0, tagged())).last().unwrap();
    let moved = rig
        .run(0, write("admin", "PUT", &vm, json!({"port": {"binding:host_id": "host-1"}}), None));
    assert!(moved.response.is_success() && rig.answer(last).is_none());
}

#[test]
fn a_revocation_overtakes_the_writes_that_wait_in_its_tenant_unless_they_are_about_to_expire() {
    for waited_ms in [0, 2500] {
        let mut rig = Rig::new("198.18.0.0/24");
        let (network, _) = rig.routed_network("a");
        let group = rig.create("a", "security_group", json!({}));
        let rule =
            json!({"security_group_rule": {"security_group_id": group, "direction": "ingress"}});
        let rule = rig.call("a", "POST", "security-group-rules", rule);
        let port = json!({"port": {"project_id": "a", "network_id": network}});
        let boots =
            (0..400).map(|_| rig.submit(0, write("admin", "POST", "ports", port.clone(), None)));
        let last = boots.last().unwrap();
        rig.pass(waited_ms);
        let path = format!("security-group-rules/{}", rule["id"].as_str().unwrap());
        assert!(rig.run(0, write("a", "DELETE", &path, json!(null), None)).response.is_success());
        assert_eq!(rig.answer(last).is_some(), waited_ms > 0);
    }
}

#[test]
fn a_write_with_a_large_reply_counts_by_that_reply() {
    let mut rig = Rig::new("198.18.0.0/24");
    let group = rig.create("a", "security_group", json!({}));
    let rule = |port| {
        json!({"security_group_id": group, "direction": "ingress", "protocol": "tcp", "tags": tags(),
               "port_range_min": port, "port_range_max": port})
    };
    let rules = Vec::from_iter((1..100).map(rule));
    rig.call("a", "POST", "security-group-rules", json!({"security_group_rules": rules}));
    // It changes nothing, and shows the group with its 1.3 MB of rules.
    // That costs the same if the reply is then shortened, or is a replay.
    let cases = [("", None, 30), ("?fields=name", None, 30), ("", Some("key"), 60)];
    for (query, key, calls) in cases {
        let path = format!("security-groups/{group}{query}");
        let put = |rig: &mut Rig| {
            rig.run(0, write("a", "PUT", &path, json!({"security_group": {}}), key)).response.status
        };
        let statuses = Vec::from_iter((0..calls).map(|_| put(&mut rig)));
        assert_eq!((statuses[0], statuses[calls - 1]), (200, 429), "{query} {key:?}");
        rig.pass(1000);
        assert_eq!(put(&mut rig), 200);
        rig.pass(2000);
    }
}

#[test]
fn edits_of_a_port_count_by_the_forwards_that_gateways_are_sent_again() {
    let mut rig = Rig::new("198.18.0.0/24");
    let (network, _) = rig.routed_network("a");
    let port = rig.create("a", "port", json!({"network_id": network}));
    let ip = rig.create("a", "floatingip", json!({"floating_network_id": rig.public}));
    let forward = |n| json!({"internal_port_id": port, "external_port": n, "internal_port": n});
    let all = json!({"port_forwardings": Vec::from_iter((1..=500).map(forward))});
    rig.call("a", "POST", &format!("floatingips/{ip}/port_forwardings"), all);
    let refusal = (0..3000).find_map(|n| {
        let body = json!({"port": {"admin_state_up": n % 2 == 1}});
        let answer = rig.run(0, write("a", "PUT", &format!("ports/{port}"), body, None));
        (answer.response.status == 429).then_some(answer.response.body)
    });
    assert!(String::from_utf8(refusal.unwrap()).unwrap().contains("too many bytes to its hosts"));
}

#[test]
fn a_write_that_has_waited_is_not_over_the_rate_for_being_overtaken() {
    let mut rig = Rig::new("198.18.0.0/24");
    let create = || write("a", "POST", "networks", json!({"network": {}}), None);
    let came = rig.now;
    rig.pass(2_000);
    rig.run(0, create());
    let now = std::mem::replace(&mut rig.now, came);
    let number = rig.submit(0, create());
    rig.now = now;
    assert_eq!(rig.finish(0, number).response.status, 201);
}
