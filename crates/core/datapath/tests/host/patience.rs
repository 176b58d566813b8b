//! A connection that some healthy host still has must not be thrown away.

use meshgate_model::{Epoch, ObjectRef, Version};

use crate::{
    late_config::{last_source, maroon, seen_as},
    world::*,
};

/// A guest on host 0, with a connection of each kind.
pub fn talking() -> (World, ObjectRef, Vec<Connection>) {
    talking_from(0)
}

/// A first sequence number such as RFC 6528 gives.
pub const RANDOM: u32 = 0x5eed_0000;

/// The same, for a guest whose sequence numbers begin there.
pub fn talking_from(first_number: u32) -> (World, ObjectRef, Vec<Connection>) {
    let mut world = World::new();
    world.first_number = first_number;
    let vm = world.vm(0, "10.0.0.5");
    world.boot(vm);
    world.wait(2_000);
    let all = [TCP, UDP].map(|protocol| world.connect(vm, SERVER, protocol).unwrap());
    (world, vm, all.into())
}

/// The running guest comes to that host, in a new process.
pub fn resume(world: &mut World, vm: ObjectRef, host: usize) {
    world.cloud.runs_on.insert(vm, host);
    world.resume(vm);
    world.send_rarp(vm);
    world.wait(2_000);
}

/// The store goes back to the backup, and no guest moves.
pub fn restore(world: &mut World, backup: &Cloud) {
    world.edit(|cloud| {
        let last = cloud.tenants.values().map(|(version, _)| version.epoch().0 + 1).max();
        cloud.tenants.clone_from(&backup.tenants);
        for (version, _) in cloud.tenants.values_mut() {
            *version = Version::new(Epoch(last.unwrap().max(1 << 12)), 1);
        }
    });
}

#[test]
fn an_old_host_that_is_silent_for_an_hour_still_hands_over() {
    for is_paused in [true, false] {
        let (mut world, vm, all) = talking();
        if is_paused {
            world.hosts[0].pause();
        }
        world.network = Box::new(|it| (usize::from(it.from != 0 && it.to != 0), false));
        world.edit(|cloud| cloud.bind(vm, 1));
        resume(&mut world, vm, 1);
        world.wait(3_600_000);
        world.network = Box::new(|_| (1, false));
        world.hosts[0].resume(world.now);
        world.publish();
        world.wait(3_000);
        assert!(world.works(&all[0]), "{is_paused}");
    }
}

#[test]
fn a_guest_that_stays_on_its_device_outlasts_a_restore_that_erases_its_move() {
    for (misses_restore, restarts) in [(false, false), (true, false), (false, true)] {
        let (mut world, vm, mut all) = talking();
        let backup = world.cloud.clone();
        world.edit(|cloud| cloud.bind(vm, 1));
        resume(&mut world, vm, 1);
        all.push(world.connect(vm, SERVER, TCP).unwrap());
        world.cut(1, misses_restore);
        restore(&mut world, &backup);
        world.wait(20_000);
        if restarts {
            world.restart(1, Disk::Kept);
        }
        world.edit(|cloud| cloud.bind(vm, 1));
        world.cut(1, false);
        world.wait(2_000);
        assert!(all.iter().all(|it| world.works(it)), "{misses_restore} {restarts}");
        assert!(world.connect(vm, SERVER, UDP).is_some());
    }
}

#[test]
fn a_guest_that_stays_on_its_device_outlasts_two_restores_in_a_row() {
    // Each backup lacks its port, has it on its former host, or has it where it runs.
    for pair in [[1, 1], [1, 2], [0, 2], [0, 1]] {
        let mut world = World::new();
        world.vm(1, "10.0.0.6");
        let mut backups = vec![world.cloud.clone()];
        let vm = world.vm(0, "10.0.0.5");
        world.boot(vm);
        backups.push(world.cloud.clone());
        world.edit(|cloud| cloud.bind(vm, 1));
        resume(&mut world, vm, 1);
        let all = [TCP, UDP].map(|protocol| world.connect(vm, SERVER, protocol).unwrap());
        backups.push(world.cloud.clone());
        for backup in pair {
            restore(&mut world, &backups[backup]);
            world.wait(4_000);
        }
        if pair[1] == 1 {
            world.edit(|cloud| cloud.bind(vm, 1));
        }
        world.wait(2_000);
        assert!(all.iter().all(|it| world.works(it)), "{pair:?}");
        assert!(world.connect(vm, SERVER, UDP).is_some(), "{pair:?}");
    }
}

/// The second restore erases a move that was prepared between them.
#[test]
fn a_table_is_kept_through_a_second_restore() {
    let (mut world, vm, all) = talking();
    let backup = world.cloud.clone();
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1);
    restore(&mut world, &backup);
    world.edit(|cloud| cloud.prepare(vm, 2));
    restore(&mut world, &backup);
    world.edit(|cloud| cloud.bind(vm, 1));
    world.wait(2_000);
    assert!(world.works(&all[0]));
}

/// A restore erases its move, but it does go where the backup has it, boots there, and uses its socket again.
#[test]
fn a_table_from_before_a_restore_is_not_kept_for_another_device() {
    let (mut world, vm, all) = talking();
    let backup = world.cloud.clone();
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1);
    // Host 0 gives its table up, so that the boot there takes another port.
    world.wait(1_100);
    world.gateways.iter_mut().for_each(|gateway| gateway.restart(world.now));
    restore(&mut world, &backup);
    world.cloud.runs_on.insert(vm, 0);
    world.boot(vm);
    world.wait(2_000);
    let live = seen_as(&mut world, vm, &all[1].request).unwrap();
    assert_ne!(live, all[1].response.to);

    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1);
    assert_eq!(seen_as(&mut world, vm, &all[1].request), Some(live));
}

/// Its last frame on host 1 is still held there when it is bound there again.
#[test]
fn a_held_frame_does_not_show_that_a_guest_has_stayed() {
    let (mut world, vm, all) = talking();
    let backup = world.cloud.clone();
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1);
    restore(&mut world, &backup);
    world.inject(vm, &all[1].request.bytes());
    world.cloud.runs_on.insert(vm, 0);
    world.resume(vm);
    world.send_rarp(vm);
    world.wait(600);
    let stream = world.connect(vm, SERVER, UDP).unwrap();
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1);
    assert!(world.client_speaks(&stream));
}

#[test]
fn a_host_that_misses_a_restore_opens_flows_unless_that_has_erased_a_move() {
    for has_moved in [false, true] {
        let (mut world, vm, _) = talking();
        world.cloud.is_in_grace = true;
        let backup = world.cloud.clone();
        world.cut(0, true);
        if has_moved {
            world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
            world.ignore_queries();
            world.edit(|cloud| cloud.bind(vm, 1));
            world.cloud.runs_on.insert(vm, 0);
        }
        restore(&mut world, &backup);
        world.edit(|cloud| cloud.port(vm).groups.push(GROUP));
        world.wait(2_000);
        assert_eq!(world.connect(vm, SERVER, UDP).is_none(), has_moved);
    }
}

#[test]
fn a_guest_keeps_its_connections_if_it_is_bound_to_a_host_that_is_rebooting() {
    for restarts_gateway in [false, true] {
        let (mut world, vm, all) = talking();
        world.hosts[1].kill();
        world.edit(|cloud| cloud.bind(vm, 1));
        world.wait(1_000);
        if restarts_gateway {
            world.gateways[0].restart_with_record(world.now);
        }
        world.restart(1, Disk::Blank);
        resume(&mut world, vm, 1);
        assert!(all.iter().all(|it| world.works(it)), "{restarts_gateway}");
    }
}

/// Both hosts are left with what they would have in the test above. Only a gateway knows better.
#[test]
fn a_host_that_has_served_the_guest_before_its_reboot_takes_no_older_table() {
    for gateways_lose in ["nothing", "their processes", "their records"] {
        let (mut world, vm, all) = talking();
        world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
        world.edit(|cloud| cloud.bind(vm, 1));
        world.boot(vm);
        world.wait(2_000);
        let syn = Packet { kind: Kind::tcp("S", 9_999, 0), data: vec![], ..all[0].request.clone() };
        let live = seen_as(&mut world, vm, &syn).unwrap();
        assert_ne!(live, all[0].response.to);

        world.hosts[1].kill();
        for gateway in &mut world.gateways {
            match gateways_lose {
                "their processes" => gateway.restart_with_record(world.now),
                "their records" => gateway.restart(world.now),
                _ => {}
            }
        }
        world.network = Box::new(|_| (1, false));
        world.restart(1, Disk::Blank);
        resume(&mut world, vm, 1);
        assert_eq!(seen_as(&mut world, vm, &all[0].request), None, "{gateways_lose}");
    }
}

/// The backup's host would translate them, and the table that goes on would lack those flows.
#[test]
fn frames_that_follow_a_restore_open_no_flow_on_the_backups_host() {
    let (mut world, vm, _) = talking();
    let backup = world.cloud.clone();
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1);
    restore(&mut world, &backup);
    world.wait(600);
    let request = world.packet(vm, SERVER, Kind::Udp);
    let first = seen_as(&mut world, vm, &request);
    world.wait(2_000);
    world.edit(|cloud| cloud.bind(vm, 1));
    world.wait(2_000);
    let later = seen_as(&mut world, vm, &request).unwrap();
    assert!(first.is_none_or(|it| it == later), "{later} was {first:?}");
}

/// Host 1 passes the guest's last frame there on to host 0, which the guest then leaves for host 2. At the
/// restore that frame is held on host 0, or is still on its way.
fn keeps_translation_of_frame_from_before_a_restore(is_held: bool) {
    let (mut world, vm, _) = talking();
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1);
    let arrive = |world: &mut World, host| {
        world.edit(|cloud| cloud.bind(vm, host));
        world.resume(vm);
        world.send_rarp(vm);
        world.wait(50);
    };
    arrive(&mut world, 0);
    let (backup, request) = (world.cloud.clone(), world.packet(vm, SERVER, Kind::Udp));
    world.capture.clear();
    world.network = Box::new(|_| (0, false));
    world.inject_at(1, vm, &request.bytes());
    world.settle();
    world.network = Box::new(|_| (1, false));
    let passed_on = world.capture.iter().find(|it| (it.from, it.to) == (1, 0)).cloned().unwrap();
    arrive(&mut world, 2);

    world.arrived.clear();
    if is_held {
        world.receive(passed_on.clone());
    }
    restore(&mut world, &backup);
    if !is_held {
        world.receive(passed_on);
    }
    world.wait(2_000);
    let first = last_source(&mut world);
    world.edit(|cloud| cloud.bind(vm, 2));
    world.resume(vm);
    world.wait(2_000);
    let later = seen_as(&mut world, vm, &request).unwrap();
    assert!(first.is_none_or(|it| it == later), "{later} was {first:?}");
}

#[test]
fn a_frame_that_is_held_at_a_restore_opens_no_flow_on_the_backups_host() {
    keeps_translation_of_frame_from_before_a_restore(true);
}

#[test]
fn a_frame_that_was_passed_on_before_a_restore_opens_no_flow() {
    keeps_translation_of_frame_from_before_a_restore(false);
}

/// Its last frame on host 1 waits in a socket, and the agent is paused just after it has read the binding.
#[test]
fn a_frame_from_a_backlog_does_not_show_that_a_guest_has_stayed() {
    for (pause, restarts) in [(0, false), (200, false), (20_000, false), (0, true)] {
        let (mut world, vm, all) = talking();
        let backup = world.cloud.clone();
        world.edit(|cloud| cloud.bind(vm, 1));
        resume(&mut world, vm, 1);
        restore(&mut world, &backup);
        if restarts {
            world.restart(1, Disk::Kept);
        }
        let sent_at = world.now;
        world.cloud.runs_on.insert(vm, 0);
        world.resume(vm);
        world.send_rarp(vm);
        world.wait(600);
        let stream = world.connect(vm, SERVER, UDP).unwrap();
        world.edit(|cloud| cloud.bind(vm, 1));
        world.hosts[1].pause();
        world.wait(pause);
        world.hosts[1].resume(world.now);
        world.waited = world.now - sent_at;
        world.inject(vm, &all[1].request.bytes());
        world.waited = Default::default();
        resume(&mut world, vm, 1);
        assert!(world.client_speaks(&stream), "{pause} {restarts}");
    }
}

/// No device is attached afresh here, so only its frames can show that it has stayed.
#[test]
fn an_emulated_vm_outlasts_a_restore_that_erases_its_move() {
    let (mut world, vm, all) = talking();
    let backup = world.cloud.clone();
    world.edit(|cloud| cloud.bind(vm, 1));
    world.resume(vm);
    world.send_rarp(vm);
    world.wait(2_000);
    restore(&mut world, &backup);
    world.wait(2_000);
    world.edit(|cloud| cloud.bind(vm, 1));
    world.wait(200);
    assert!(all.iter().all(|it| world.client_speaks(it) && world.works(it)));
}

/// It is moved on from host 1 while the store has it on host 0, and falls back to its device.
#[test]
fn a_guest_that_has_fallen_back_since_a_restore_keeps_its_translation() {
    let (mut world, vm, _) = talking();
    let backup = world.cloud.clone();
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1);
    restore(&mut world, &backup);
    world.wait(2_000);
    world.edit(|cloud| cloud.prepare(vm, 2));
    world.wait(100);
    world.migrate(vm, 2);
    world.send_rarp(vm);
    world.wait(1_000);
    world.edit(|cloud| cloud.bind(vm, 2));
    world.wait(100);
    let stream = world.connect(vm, SERVER, UDP).unwrap();

    world.fall_back(vm);
    world.edit(|cloud| cloud.bind(vm, 1));
    world.wait(2_000);
    assert!(world.client_speaks(&stream));
}

/// It has been on host 0, which dies. It goes on to host 1 and is bound to host 0 again, which then starts.
#[test]
fn a_guest_keeps_its_connections_if_it_returns_to_a_host_that_is_rebooting() {
    let (mut world, vm, mut all) = talking();
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1);
    all.push(world.connect(vm, SERVER, TCP).unwrap());
    world.hosts[0].kill();
    world.edit(|cloud| cloud.bind(vm, 0));
    world.wait(1_000);
    world.restart(0, Disk::Blank);
    resume(&mut world, vm, 0);
    assert!(all.iter().all(|it| world.works(it)));
}

/// The same, but it was back before the reboot. Host 0 and a gateway had missed both moves, so what it sent
/// then bore its first binding's generation.
#[test]
fn a_host_that_has_served_the_guest_under_an_old_binding_takes_no_older_table() {
    for restarts_gateway in [false, true] {
        let (mut world, vm, _) = talking();
        maroon(&mut world);
        world.edit(|cloud| cloud.bind(vm, 1));
        world.boot(vm);
        world.wait(4_000);
        let dead = world.connect(vm, SERVER, TCP).unwrap();
        world.wait(2_000);

        world.edit(|cloud| cloud.bind(vm, 0));
        world.boot(vm);
        world.wait(2_000);
        let syn = Packet { kind: Kind::tcp("S", 9_999, 0), data: vec![], ..dead.request.clone() };
        let live = (0..3).find_map(|_| {
            world.wait(1_000);
            seen_as(&mut world, vm, &syn)
        });
        assert_ne!(live.unwrap(), dead.response.to);

        world.hosts[0].kill();
        world.gateways[0].is_cut = false;
        if restarts_gateway {
            world.gateways[0].restart_with_record(world.now);
        }
        world.network = Box::new(|_| (1, false));
        world.hosts[0].is_cut = false;
        world.restart(0, Disk::Blank);
        resume(&mut world, vm, 0);
        assert_eq!(seen_as(&mut world, vm, &dead.request), None, "{restarts_gateway}");
    }
}

/// Simulator seed 3500004102424 got its old ports back from a stale config.
#[test]
fn a_port_that_a_repeated_syn_has_left_half_open_is_not_used_again() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
    let first = world.send(vm, &syn).unwrap().1.from;
    // A restart forgets the handshakes.
    world.gateways.iter_mut().for_each(|gateway| gateway.restart_with_record(world.now));
    world.hosts[0].kill();
    world.move_to(vm, 1);
    let backup = world.cloud.clone();
    world.wait(1_000);
    assert_ne!(world.send(vm, &syn).unwrap().1.from, first);
    world.restart(0, Disk::Kept);
    world.wait(2_000);
    restore(&mut world, &backup);
    world.wait(1_000);
    for _ in 0..600 {
        let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
        assert_ne!(world.send(vm, &syn).map(|it| it.1.from), Some(first));
    }
    assert!(world.connect(vm, SERVER, TCP).is_some());
}
