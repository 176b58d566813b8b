//! A host knows a VM's device only by its name, which has 40 bits of the port's id.

use std::collections::BTreeSet;

use meshgate_model::*;
use meshgate_wire::stream::Progress;
use meshgate_writer::Write;
use serde_json::json;

use crate::rig::*;

/// If ids are simply counted, two of these projects' first 40 ports have one name.
const PROJECTS: [&str; 2] = ["victim-2842", "attacker-8442"];

fn name_of(port: &str) -> &str {
    &port[..11]
}

/// A project's first 40 ports, with no luck at all: each random step is the shortest.
fn counted_ports(rig: &mut Rig, server: usize, project: &str) -> Vec<String> {
    rig.servers[server].random = Box::new(|| 0);
    let mut create = |kind: &str, fields| {
        let write = write(project, "POST", &format!("{kind}s"), json!({kind: fields}), None);
        member(&rig.run(server, write).response.body)["id"].as_str().unwrap().to_owned()
    };
    let network = create("network", json!({}));
    let port = |n| json!({"network_id": network, "mac_address": format!("02:00:00:00:00:{n:02}")});
    (0..40).map(|n| create("port", port(n))).collect()
}

/// Two ports with one name, as release 0.1.0 made them: by servers that know nothing of each other's.
fn namesakes(rig: &mut Rig) -> [String; 2] {
    let mut elsewhere = Rig::new("198.18.0.0/24");
    let before = elsewhere.store.log.len();
    let second = counted_ports(&mut elsewhere, 0, PROJECTS[1]);
    let first = counted_ports(rig, 0, PROJECTS[0]);
    for commit in &elsewhere.store.log[before..] {
        let (basis, changes) = (rig.store.revision, commit.changes.clone());
        rig.store.commit(&Transaction { basis, changes, ..Transaction::default() });
    }
    rig.pass(50);
    let presence = ["host-0", "host-1"].map(|name| (rig.agent(name), true)).to_vec();
    let progress = Progress { applied: rig.store.revision, presence, ..Progress::default() };
    for server in 0..2 {
        rig.feed(server);
        rig.servers[server].cache.on_progress(0, &progress, rig.now);
    }
    [first, second].map(|ports| ports.into_iter().find(|it| name_of(it) == "1cad57f2-7d").unwrap())
}

fn bind(port: &str, host: &str) -> Write {
    let body = json!({"port": {"binding:host_id": host}});
    write("admin", "PUT", &format!("ports/{port}"), body, None)
}

#[test]
fn a_ports_id_cannot_be_foreseen() {
    let first_port = |server| {
        let mut rig = Rig::new("198.18.0.0/24");
        let network = rig.create("a", "network", json!({}));
        let port = json!({"port": {"network_id": network}});
        member(&rig.run(server, write("a", "POST", "ports", port, None)).response.body)["id"].take()
    };
    assert_ne!(first_port(1), first_port(2));
}

#[test]
fn no_new_port_gets_a_device_name_that_any_tenants_port_has() {
    let mut rig = Rig::new("198.18.0.0/24");
    let ports = PROJECTS.map(|project| counted_ports(&mut rig, 0, project)).concat();
    assert_eq!(ports.iter().map(|port| name_of(port)).collect::<BTreeSet<_>>().len(), 80);
}

#[test]
fn two_ports_with_one_device_name_are_never_placed_on_one_host() {
    let mut rig = Rig::new("198.18.0.0/24");
    let [first, second] = namesakes(&mut rig);
    assert_eq!(rig.servers[0].cache.view().namesakes().count(), 1);
    // The second server has not seen the first one's write.
    assert_eq!(rig.run(0, bind(&first, "host-0")).response.status, 200);
    assert_eq!(rig.run(1, bind(&second, "host-0")).response.status, 409);
    assert_eq!(rig.run(1, bind(&second, "host-1")).response.status, 200);
    let (path, body) = (format!("ports/{second}/bindings"), json!({"binding": {"host": "host-0"}}));
    assert_eq!(rig.run(1, write("admin", "POST", &path, body, None)).response.status, 409);

    rig.call("admin", "DELETE", &format!("ports/{first}"), json!(null));
    rig.feed(0);
    assert_eq!(rig.servers[0].cache.view().namesakes().count(), 0);
}

/// Lets time pass, until a write to the first server has its answer or `millis` are over.
fn wait(rig: &mut Rig, number: usize, millis: u32) -> Option<u16> {
    for _ in 0..millis / 50 {
        let steps = rig.poll(0);
        rig.execute(0, steps);
        if let Some(answer) = rig.answer(number) {
            return Some(answer.response.status);
        }
        rig.pass(50);
    }
    None
}

fn status_in_the_end(rig: &mut Rig, write: Write) -> u16 {
    let (number, before) = (rig.submit(0, write), rig.store.revision);
    let status = wait(rig, number, 4500).unwrap();
    assert!(status < 300 || rig.store.revision == before, "a refusal has changed the store");
    status
}

/// Such a host may still have the other port, and would join the new VM to that.
#[test]
fn a_port_whose_name_was_shared_is_not_placed_on_a_host_that_is_out_of_touch() {
    let mut rig = Rig::new("198.18.0.0/24");
    let [first, second] = namesakes(&mut rig);
    assert_eq!(rig.run(0, bind(&first, "host-0")).response.status, 200);
    let presence = vec![(rig.agent("host-0"), false)];
    rig.servers[0].cache.on_progress(0, &Progress { presence, ..Progress::default() }, rig.now);
    assert_eq!(rig.run(0, bind(&first, "host-1")).response.status, 200);
    assert_eq!(status_in_the_end(&mut rig, bind(&second, "host-0")), 503);
    rig.call("admin", "DELETE", &format!("ports/{first}"), json!(null));
    rig.feed(0);
    assert_eq!(status_in_the_end(&mut rig, bind(&second, "host-0")), 503);
    // Being connected is not enough: the host must have the deletion.
    assert_eq!(status_in_the_end(&mut rig, bind(&second, "host-1")), 503);
    report(&mut rig, "host-1");
    assert_eq!(rig.run(0, bind(&second, "host-1")).response.status, 200);
}

/// A relay tells the first server that this host is connected, and has everything.
fn report(rig: &mut Rig, host: &str) {
    let (presence, applied) = (vec![(rig.agent(host), true)], rig.store.revision);
    let progress = Progress { applied, presence, ..Progress::default() };
    rig.servers[0].cache.on_progress(0, &progress, rig.now);
}

#[test]
fn a_server_that_starts_knows_of_a_shared_name_whose_other_port_was_deleted() {
    let mut rig = Rig::new("198.18.0.0/24");
    let [first, second] = namesakes(&mut rig);
    assert_eq!(rig.run(0, bind(&first, "host-0")).response.status, 200);
    rig.call("admin", "DELETE", &format!("ports/{first}"), json!(null));
    rig.servers[0] = rig.boot(0);
    assert!(!rig.servers[0].cache.view().is_present(rig.agent("host-0")));
    let status = status_in_the_end(&mut rig, bind(&second, "host-0"));
    assert_eq!(status, 503);
    report(&mut rig, "host-0");
    assert_eq!(rig.run(0, bind(&second, "host-0")).response.status, 200);
}

/// The first is stored as release 0.1.0 would have.
fn ports_with_an_old_first(rig: &mut Rig) -> Vec<String> {
    let ports = counted_ports(rig, 0, PROJECTS[0]);
    let id = ObjectRef::from_uuid(ports[0].parse().unwrap()).unwrap();
    rig.feed(0);
    let tenant = rig.servers[0].cache.view().tenant(id.tenant).unwrap().clone();
    let port = tenant.get::<meshgate_neutron::state::Port>(id.id).unwrap().clone();
    let port = meshgate_neutron::state::Port { had_unique_name: false, ..port };
    let head = Head { version: Version(tenant.head().version.0 + 1), ..tenant.head().clone() };
    let record = meshgate_neutron::Resource::from(port).to_record();
    let changes = vec![Change { tenant: id.tenant, head, records: vec![(id.id, Some(record))] }];
    rig.store.commit(&Transaction { basis: rig.store.revision, changes, ..Transaction::default() });
    ports
}

/// Release 0.1.0 may have deleted its namesake, and left no trace of that.
#[test]
fn a_port_of_the_first_release_is_placed_only_on_a_host_that_has_been_heard() {
    let mut rig = Rig::new("198.18.0.0/24");
    let ports = ports_with_an_old_first(&mut rig);
    rig.servers[0] = rig.boot(0);
    assert_eq!(status_in_the_end(&mut rig, bind(&ports[0], "host-0")), 503);
    assert_eq!(rig.run(0, bind(&ports[1], "host-0")).response.status, 200);
    // Once is enough, so an agent that restarts refuses nothing.
    report(&mut rig, "host-0");
    let presence = vec![(rig.agent("host-0"), false)];
    rig.servers[0].cache.on_progress(0, &Progress { presence, ..Progress::default() }, rig.now);
    assert_eq!(rig.run(0, bind(&ports[0], "host-0")).response.status, 200);
}

#[test]
fn a_host_that_is_connected_to_a_new_server_must_still_have_applied_the_deletion() {
    let mut rig = Rig::new("198.18.0.0/24");
    let [first, second] = namesakes(&mut rig);
    assert_eq!(rig.run(0, bind(&first, "host-0")).response.status, 200);
    let applied = rig.store.revision;
    rig.call("admin", "DELETE", &format!("ports/{first}"), json!(null));
    rig.servers[0] = rig.boot(0);
    let (presence, revision) = (vec![(rig.agent("host-0"), true)], rig.store.revision);
    let progress = Progress { revision, applied, presence, ..Progress::default() };
    rig.servers[0].cache.on_progress(0, &progress, rig.now);
    assert_eq!(status_in_the_end(&mut rig, bind(&second, "host-0")), 503);
    report(&mut rig, "host-0");
    assert_eq!(rig.run(0, bind(&second, "host-0")).response.status, 200);
}

#[test]
fn a_binding_waits_for_a_host_that_is_about_to_reconnect() {
    for is_restore in [true, false] {
        let mut rig = Rig::new("198.18.0.0/24");
        let ports = ports_with_an_old_first(&mut rig);
        if is_restore {
            report(&mut rig, "host-0");
            rig.store = rig.store.clone().restored_whole();
            rig.feed(0);
            rig.confirm(&GATEWAYS);
            rig.pass(1100);
        } else {
            rig.servers[0] = rig.boot(0);
        }
        let number = rig.submit(0, bind(&ports[0], "host-0"));
        assert_eq!(wait(&mut rig, number, 3000), None, "{is_restore}");
        assert!(!rig.queue(0, PROJECTS[0]).is_idle(), "nobody would tick it");
        // It holds up no other write of its tenant.
        assert_eq!(rig.run(0, bind(&ports[1], "host-1")).response.status, 200);
        report(&mut rig, "host-0");
        assert_eq!(wait(&mut rig, number, 300), Some(200), "{is_restore}");
    }
}

#[test]
fn a_binding_that_has_waited_in_vain_can_be_repeated_under_its_key() {
    let mut rig = Rig::new("198.18.0.0/24");
    let path = format!("ports/{}", ports_with_an_old_first(&mut rig)[0]);
    let bind =
        write("admin", "PUT", &path, json!({"port": {"binding:host_id": "host-0"}}), Some("k"));
    rig.servers[0] = rig.boot(0);
    assert_eq!(status_in_the_end(&mut rig, bind.clone()), 503);
    report(&mut rig, "host-0");
    assert_eq!(status_in_the_end(&mut rig, bind), 200);
}

/// A turn that its server does not use keeps all others waiting until it has run out.
#[test]
fn a_binding_that_waits_takes_no_turn_from_another_server() {
    let mut rig = Rig::new("198.18.0.0/24");
    let ports = ports_with_an_old_first(&mut rig);
    rig.servers[0] = rig.boot(0);
    let waiting = rig.submit(0, bind(&ports[0], "host-0"));
    assert_eq!(wait(&mut rig, waiting, 500), None);
    let network = || write(PROJECTS[0], "POST", "networks", json!({"network": {}}), None);
    // Server 1 loses twice, and so takes a ticket.
    let loser = rig.submit(1, network());
    for _ in 0..2 {
        rig.feed(1);
        let steps = rig.poll(1);
        assert_eq!(rig.run(2, network()).response.status, 201);
        rig.execute(1, steps);
    }
    rig.feed(1);
    let mut ticket = rig.poll(1);
    let commit = ticket.split_off(1);
    rig.execute(1, ticket);
    assert_eq!(wait(&mut rig, waiting, 100), None);
    rig.execute(1, commit);
    assert_eq!(rig.finish(1, loser).response.status, 201);
    // No time passes for this one.
    rig.feed(1);
    assert_eq!(rig.run(1, network()).response.status, 201);
}

#[test]
fn a_binding_that_another_server_has_made_does_not_wait() {
    let mut rig = Rig::new("198.18.0.0/24");
    let ports = ports_with_an_old_first(&mut rig);
    rig.servers[0] = rig.boot(0);
    assert_eq!(rig.run(1, bind(&ports[0], "host-0")).response.status, 200);
    assert_eq!(rig.run(0, bind(&ports[0], "host-0")).response.status, 200);
}
