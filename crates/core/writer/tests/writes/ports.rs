//! Hosts, and when a port is `ACTIVE`.

use meshgate_model::{HostId, Revision, TenantId};
use meshgate_neutron::state::Port;
use meshgate_wire::stream::{Device, Devices, Progress};
use meshgate_writer::Work;
use serde_json::json;

use crate::rig::*;

/// A host's list, with a device for each of the ports that there are.
fn all_devices(rig: &mut Rig, host: &str, carrier: bool) -> Vec<(HostId, Devices)> {
    rig.feed(0);
    let tenants = rig.servers[0].cache.view().tenants();
    let device = |port, placement| Device { port, carrier, placement, ..Device::default() };
    let devices = tenants.flat_map(|tenant| {
        let ports = tenant.all::<Port>();
        ports.map(|(id, port)| device(tenant.object_ref(id), port.object.placement()))
    });
    let devices: Vec<_> = devices.collect();
    vec![(rig.agent(host), devices.into())]
}

/// Relay `n`, which has `host-n` with every device, reports to server 0.
fn report(rig: &mut Rig, relay: usize, applied: Revision, present: bool) {
    let host = format!("host-{relay}");
    let (presence, devices) = (vec![(rig.agent(&host), present)], all_devices(rig, &host, true));
    let progress =
        Progress { revision: applied, applied, presence, devices, ..Progress::default() };
    rig.servers[0].cache.on_progress(relay, &progress, rig.now);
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
    // It may only be changing relays.
    assert_eq!(rig.get("a", &port)["status"], "ACTIVE");
    rig.pass(3000);
    assert_eq!(rig.get("a", &port)["status"], "DOWN");
}

#[test]
fn a_port_waits_only_for_the_agents_that_a_relay_awaits_in_its_tenant() {
    let (mut rig, port, before, after) = booted();
    let tenants: Vec<_> = rig.servers[0].cache.view().tenants().map(|it| it.id()).collect();
    report(&mut rig, 0, after, true);
    for (awaited, status) in [(tenants, "DOWN"), (vec![TenantId(77)], "ACTIVE")] {
        let awaited = awaited.into_iter().map(|tenant| (tenant, before)).collect();
        let progress =
            Progress { revision: after, applied: before, awaited, ..Progress::default() };
        rig.servers[0].cache.on_progress(1, &progress, rig.now);
        assert_eq!(rig.get("a", &port)["status"], status);
        assert_eq!(rig.servers[0].cache.view().live_revision(), before);
    }
}

#[test]
fn a_port_is_down_without_a_device_that_has_carrier_on_its_own_host() {
    let (mut rig, port, _, after) = booted();
    [0, 1].into_iter().for_each(|relay| report(&mut rig, relay, after, true));
    for (devices, status, missing) in [
        (vec![(rig.agent("host-0"), Devices::default())], "DOWN", 1),
        (all_devices(&mut rig, "host-0", false), "DOWN", 0),
        (all_devices(&mut rig, "host-0", true), "ACTIVE", 0),
    ] {
        let progress = Progress { applied: after, devices, ..Progress::default() };
        rig.servers[0].cache.on_progress(0, &progress, rig.now);
        assert_eq!(rig.get("a", &port)["status"], status);
        assert_eq!(rig.servers[0].cache.view().ports_without_device().count(), missing);
    }
}

#[test]
fn a_running_vm_whose_project_has_no_nat_range_left_is_found() {
    let mut rig = Rig::new("198.18.0.0/27");
    let [network, other] = ["a", "b"].map(|project| rig.routed_network(project).0);
    let without_nat = |rig: &mut Rig| {
        let revision = rig.store.revision;
        report(rig, 0, revision, true);
        let ports = rig.servers[0].cache.view().ports_without_nat();
        Vec::from_iter(ports.map(|id| id.uuid().to_string()))
    };
    rig.vm(&network);
    assert!(without_nat(&mut rig).is_empty());
    // No gateway confirms that their ranges are free again.
    for _ in 0..3000 {
        let vm = rig.vm(&network);
        rig.call("a", "DELETE", &format!("ports/{vm}"), json!(null));
    }
    let (late, _) = (rig.vm(&network), rig.vm(&other));
    assert_eq!(without_nat(&mut rig), [late]);
}

#[test]
fn a_list_of_devices_counts_only_from_a_relay_that_has_named_the_host() {
    let (mut rig, port, _, after) = booted();
    report(&mut rig, 0, after, true);
    let devices = vec![(rig.agent("host-0"), Devices::default())];
    let stray = Progress { applied: after, devices, ..Progress::default() };
    rig.servers[0].cache.on_progress(1, &stray, rig.now);
    assert_eq!(rig.get("a", &port)["status"], "ACTIVE");
}

#[test]
fn the_old_relay_of_a_host_is_not_believed_once_it_has_let_go() {
    let (mut rig, port, _, after) = booted();
    [0, 1].into_iter().for_each(|relay| report(&mut rig, relay, after, true));
    let (presence, devices) =
        (vec![(rig.agent("host-0"), true)], all_devices(&mut rig, "host-0", false));
    let moved = Progress { applied: after, presence, devices, ..Progress::default() };
    rig.servers[0].cache.on_progress(1, &moved, rig.now);
    assert_eq!(rig.get("a", &port)["status"], "DOWN");
    // The old relay wakes, repeats what it last heard, and then finds that the stream is dead.
    report(&mut rig, 0, after, true);
    let presence = vec![(rig.agent("host-0"), false)];
    let gone = Progress { applied: after, presence, ..Progress::default() };
    rig.servers[0].cache.on_progress(0, &gone, rig.now);
    assert_eq!(rig.get("a", &port)["status"], "DOWN");
}

#[test]
fn a_dead_relay_is_waited_for_until_its_hosts_have_moved_or_for_three_seconds() {
    for moves in [true, false] {
        let (mut rig, port, _, after) = booted();
        rig.servers[0].cache.on_link_lost(1);
        rig.pass(2000);
        report(&mut rig, 0, after, true);
        assert_eq!(rig.get("a", &port)["status"], "DOWN");
        if moves {
            let presence = vec![(rig.agent("host-1"), true)];
            let progress = Progress { applied: after, presence, ..Progress::default() };
            rig.servers[0].cache.on_progress(0, &progress, rig.now);
        } else {
            rig.pass(1000);
        }
        assert_eq!(rig.get("a", &port)["status"], "ACTIVE");
    }
}

#[test]
fn a_port_is_not_active_on_a_host_whose_relay_is_too_stale_to_be_waited_for() {
    // The relay may be stale from the start, or the host may also be listed by a second stale one.
    for stale_relays in [&[0][..], &[0, 2]] {
        let (mut rig, port, _, before) = booted();
        let of_earlier_stay = all_devices(&mut rig, "host-0", true);
        for host in ["host-1", "host-0"] {
            rig.call("admin", "PUT", &port, json!({"port": {"binding:host_id": host}}));
        }
        for &relay in stale_relays {
            let (presence, devices) = (vec![(rig.agent("host-0"), true)], of_earlier_stay.clone());
            let stale = Progress { applied: before, stale_ms: 5000, ..Progress::default() };
            let stale = Progress { presence, devices, ..stale };
            rig.servers[0].cache.on_progress(relay, &stale, rig.now);
        }
        let after = rig.store.revision;
        report(&mut rig, 1, after, true);
        assert_eq!(rig.get("a", &port)["status"], "DOWN");
        report(&mut rig, 0, after, true);
        assert_eq!(rig.get("a", &port)["status"], "ACTIVE");
    }
}

#[test]
fn a_frozen_relay_is_not_waited_for_once_its_hosts_have_moved() {
    let (mut rig, port, _, after) = booted();
    report(&mut rig, 0, after, true);
    assert_eq!(rig.get("a", &port)["status"], "DOWN");
    let presence = vec![(rig.agent("host-1"), true)];
    let progress = Progress { applied: after, presence, ..Progress::default() };
    rig.servers[0].cache.on_progress(0, &progress, rig.now);
    assert_eq!(rig.get("a", &port)["status"], "ACTIVE");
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
