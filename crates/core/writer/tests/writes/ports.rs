//! Hosts, and when a port is `ACTIVE`.

use meshgate_model::{HostId, Revision};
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
fn a_port_is_active_by_its_own_hosts_word_whatever_other_relays_lack_and_while_that_is_there() {
    let (mut rig, port, _, after) = booted();
    assert_eq!(rig.get("a", &port)["status"], "DOWN");
    report(&mut rig, 0, after, true);
    assert_eq!(rig.get("a", &port)["status"], "ACTIVE");
    report(&mut rig, 0, after, false);
    // It may only be changing relays.
    assert_eq!(rig.get("a", &port)["status"], "ACTIVE");
    rig.pass(3000);
    assert_eq!(rig.get("a", &port)["status"], "DOWN");
}

/// Relay 2 has these gateways, which have confirmed so much.
fn confirm(rig: &mut Rig, confirmed: &[(&str, Revision)]) {
    let gateways = Vec::from_iter(confirmed.iter().map(|&(name, it)| (rig.agent(name), it)));
    let (presence, revision) =
        (gateways.iter().map(|it| (it.0, true)).collect(), rig.store.revision);
    let progress =
        Progress { revision, on_every_disk: revision, gateways, presence, ..Progress::default() };
    rig.servers[0].cache.on_progress(2, &progress, rig.now);
}

/// Two connected gateways, and a network with source NAT.
fn with_gateways() -> (Rig, String) {
    let mut rig = Rig::new("198.18.0.0/24");
    let (network, _) = rig.routed_network("a");
    let revision = rig.store.revision;
    confirm(&mut rig, &GATEWAYS.map(|it| (it, revision)));
    (rig, network)
}

/// Binds an unbound port to a host, which lists it and sends to `gateway`. Returns its path and its revision.
fn bind(rig: &mut Rig, port: &str, host: &str, gateway: Option<&str>) -> (String, Revision) {
    let path = format!("ports/{port}");
    rig.call("admin", "PUT", &path, json!({"port": {"binding:host_id": host}}));
    let (mut devices, revision) = (all_devices(rig, host, true), rig.store.revision);
    devices[0].1.gateway = gateway.map(|it| rig.agent(it));
    let presence = vec![(rig.agent(host), true)];
    let progress = Progress { revision, presence, devices, ..Progress::default() };
    rig.servers[0].cache.on_progress(0, &progress, rig.now);
    (path, revision)
}

fn boot(rig: &mut Rig, network: &str, host: &str, gateway: Option<&str>) -> (String, Revision) {
    let port = rig.create("a", "port", json!({"network_id": network}));
    bind(rig, &port, host, gateway)
}

#[test]
fn a_slow_gateway_delays_only_the_ports_whose_hosts_send_to_it() {
    let (mut rig, network) = with_gateways();
    let (first, at_first) = boot(&mut rig, &network, "host-0", Some(GATEWAYS[0]));
    let (second, at_second) = boot(&mut rig, &network, "host-1", Some(GATEWAYS[1]));
    let statuses = |rig: &mut Rig| [&first, &second].map(|it| rig.get("a", it)["status"].clone());
    assert_eq!(statuses(&mut rig), ["DOWN", "DOWN"]);
    confirm(&mut rig, &[(GATEWAYS[1], at_second)]);
    assert_eq!(statuses(&mut rig), ["DOWN", "ACTIVE"]);
    confirm(&mut rig, &[(GATEWAYS[0], at_first)]);
    assert_eq!(statuses(&mut rig), ["ACTIVE", "ACTIVE"]);
}

#[test]
fn a_port_that_the_outside_may_call_waits_for_every_gateway_and_one_without_nat_for_none() {
    let (mut rig, network) = with_gateways();
    let port = rig.create("a", "port", json!({"network_id": network}));
    let public = rig.public.clone();
    rig.create("a", "floatingip", json!({"floating_network_id": public, "port_id": port}));
    let (port, revision) = bind(&mut rig, &port, "host-0", Some(GATEWAYS[0]));
    let isolated = rig.create("a", "network", json!({}));
    let (private, _) = boot(&mut rig, &isolated, "host-0", Some(GATEWAYS[0]));
    assert_eq!(rig.get("a", &private)["status"], "ACTIVE");
    for (gateway, status) in GATEWAYS.into_iter().zip(["DOWN", "ACTIVE"]) {
        confirm(&mut rig, &[(gateway, revision)]);
        assert_eq!(rig.get("a", &port)["status"], status);
    }
}

#[test]
fn the_port_of_a_host_that_names_no_gateway_waits_for_any_one() {
    let (mut rig, network) = with_gateways();
    let (port, revision) = boot(&mut rig, &network, "host-0", None);
    assert_eq!(rig.get("a", &port)["status"], "DOWN");
    confirm(&mut rig, &[(GATEWAYS[1], revision)]);
    assert_eq!(rig.get("a", &port)["status"], "ACTIVE");
}

#[test]
fn a_silent_gateway_is_waited_for_once_and_again_only_when_it_has_caught_up() {
    let (mut rig, network) = with_gateways();
    let boot_beside_silence = |rig: &mut Rig| {
        let (port, revision) = boot(rig, &network, "host-0", Some(GATEWAYS[0]));
        confirm(rig, &[(GATEWAYS[1], revision)]);
        port
    };
    let first = boot_beside_silence(&mut rig);
    // One whose relay has lost the store still carries packets, and may need this long to find another.
    rig.pass(1_900);
    assert_eq!(rig.get("a", &first)["status"], "DOWN");
    rig.pass(100);
    assert_eq!(rig.get("a", &first)["status"], "ACTIVE");
    let second = boot_beside_silence(&mut rig);
    assert_eq!(rig.get("a", &second)["status"], "ACTIVE");

    let revision = rig.store.revision;
    confirm(&mut rig, &[(GATEWAYS[0], revision)]);
    let third = boot_beside_silence(&mut rig);
    assert_eq!(rig.get("a", &third)["status"], "DOWN");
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
        rig.pass(200);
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
fn a_change_is_live_beside_a_dead_relay_once_its_hosts_have_moved_or_after_three_seconds() {
    for moves in [true, false] {
        let (mut rig, port, before, after) = booted();
        rig.servers[0].cache.on_link_lost(1);
        rig.pass(2000);
        report(&mut rig, 0, after, true);
        assert_eq!(rig.get("a", &port)["status"], "ACTIVE", "a port waits for no relay");
        assert_eq!(rig.servers[0].cache.view().live_revision(), before);
        if moves {
            let presence = vec![(rig.agent("host-1"), true)];
            let progress = Progress { applied: after, presence, ..Progress::default() };
            rig.servers[0].cache.on_progress(0, &progress, rig.now);
        } else {
            rig.pass(1000);
        }
        assert_eq!(rig.servers[0].cache.view().live_revision(), after);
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
    let (mut rig, port, before, after) = booted();
    report(&mut rig, 0, after, true);
    assert_eq!(rig.get("a", &port)["status"], "ACTIVE", "a port waits for no relay");
    assert_eq!(rig.servers[0].cache.view().live_revision(), before);
    let presence = vec![(rig.agent("host-1"), true)];
    let progress = Progress { applied: after, presence, ..Progress::default() };
    rig.servers[0].cache.on_progress(0, &progress, rig.now);
    assert_eq!(rig.servers[0].cache.view().live_revision(), after);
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
