//! A host knows a VM's device only by its name, which has 40 bits of the port's id.

use std::collections::BTreeSet;

use meshgate_model::*;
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
    [first, second].map(|ports| ports.into_iter().find(|it| name_of(it) == "1cad57f2-7d").unwrap())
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
    let bind = |port: &str, host| {
        let body = json!({"port": {"binding:host_id": host}});
        write("admin", "PUT", &format!("ports/{port}"), body, None)
    };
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
