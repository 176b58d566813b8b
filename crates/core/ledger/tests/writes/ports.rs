//! Hosts, and when a port is `ACTIVE`.

use meshgate_ledger::Work;
use meshgate_model::Revision;
use meshgate_wire::stream::Progress;
use serde_json::json;

use crate::rig::*;

/// Relay `n`, which has `host-n`, reports to server 0.
fn report(rig: &mut Rig, relay: usize, applied: Revision, present: bool) {
    let presence = vec![(rig.agent(&format!("host-{relay}")), present)];
    let progress = Progress { revision: applied, applied, presence, ..Progress::default() };
    rig.servers[0].ledger.on_progress(relay, &progress, rig.now);
}

/// A port on `host-0`, the revision before it, and its own.
fn booted() -> (Rig, String, Revision, Revision) {
    let mut rig = Rig::new("198.18.0.0/24");
    let (network, _) = rig.routed_network("a");
    let before = rig.store.revision;
    [0, 1].into_iter().for_each(|relay| report(&mut rig, relay, before, true));
    let port = format!("ports/{}", rig.vm(&network));
    let after = rig.store.revision;
    (rig, port, before, after)
}

#[test]
fn a_port_is_active_once_every_relay_has_applied_it_and_while_its_host_is_there() {
    let (mut rig, port, _, after) = booted();
    report(&mut rig, 0, after, true);
    assert_eq!(rig.get("a", &port)["status"], "DOWN");
    report(&mut rig, 1, after, true);
    assert_eq!(rig.get("a", &port)["status"], "ACTIVE");
    report(&mut rig, 0, after, false);
    assert_eq!(rig.get("a", &port)["status"], "DOWN");
}

#[test]
fn a_dead_relay_is_waited_for_until_its_hosts_have_moved_or_for_three_seconds() {
    for moves in [true, false] {
        let (mut rig, port, _, after) = booted();
        rig.servers[0].ledger.on_link_lost(1);
        rig.pass(2000);
        report(&mut rig, 0, after, true);
        assert_eq!(rig.get("a", &port)["status"], "DOWN");
        if moves {
            let presence = vec![(rig.agent("host-1"), true)];
            let progress = Progress { applied: after, presence, ..Progress::default() };
            rig.servers[0].ledger.on_progress(0, &progress, rig.now);
        } else {
            rig.pass(1000);
        }
        assert_eq!(rig.get("a", &port)["status"], "ACTIVE");
    }
}

#[test]
fn a_host_that_returns_must_catch_up_before_its_ports_are_active() {
    let (mut rig, port, before, after) = booted();
    report(&mut rig, 0, after, false);
    report(&mut rig, 1, after, true);
    report(&mut rig, 0, before, true);
    assert_eq!(rig.get("a", &port)["status"], "DOWN");
    report(&mut rig, 0, after, true);
    assert_eq!(rig.get("a", &port)["status"], "ACTIVE");
}

#[test]
fn a_host_with_ports_stays_and_a_stale_server_binds_nothing_to_one_that_has_gone() {
    let (mut rig, port, ..) = booted();
    rig.pass(50);
    let remove = |name: &str| plain(Work::Remove { name: name.into(), force: false });
    assert_eq!(rig.run(0, remove("host-0")).response.status, 409);
    assert_eq!(rig.run(0, remove("host-1")).response.status, 204);
    let bind = write("admin", "PUT", &port, json!({"port": {"binding:host_id": "host-1"}}), None);
    assert_eq!(rig.run(1, bind).response.status, 400);
}
