//! A guest that runs on through a restore which binds its port to the host that it has left.

use meshgate_model::ObjectRef;

use crate::{
    late_config::{last_source, seen_as},
    patience::{restore, resume, talking},
    world::*,
};

#[test]
fn what_it_sends_just_after_the_restore_gets_no_translation_from_the_backups_host() {
    for (wait, is_late) in [(0, false), (500, false), (1_500, false), (0, true), (500, true)] {
        let (mut world, vm, _) = talking();
        let backup = world.cloud.clone();
        world.edit(|cloud| cloud.bind(vm, 1));
        resume(&mut world, vm, 1, 1);
        let request = world.packet(vm, SERVER, Kind::Udp);
        world.cut(0, is_late);
        restore(&mut world, &backup);
        world.wait(wait);
        world.arrived.clear();
        world.inject_at(1, vm, &request.bytes());
        world.settle();
        world.cut(0, false);
        world.wait(2_000);
        let first = last_source(&mut world);
        world.edit(|cloud| cloud.bind(vm, 1));
        world.plug(vm, 1, false);
        world.wait(2_000);
        let later = seen_as(&mut world, vm, &request).unwrap();
        assert!(first.is_none_or(|it| it == later), "{later} was {first:?}: {wait} {is_late}");
    }
}

#[test]
fn a_guest_that_is_moved_back_to_the_backups_host_keeps_its_connections() {
    let (mut world, vm, all) = talking();
    let backup = world.cloud.clone();
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1, 1);
    assert!(world.works(&all[0]));
    restore(&mut world, &backup);
    resume(&mut world, vm, 0, 2);
    meshgate_testkit::expect_failure("C40", || assert!(world.works(&all[0])));
}

/// The guest sends nothing by itself, but answers the ARP probes for its address. Returns how many there were.
fn listen(world: &mut World, vm: ObjectRef, millis: u64) -> usize {
    let (mac, mut answered) = (world.cloud.read(vm).mac.0, 0);
    world.probes.clear();
    for _ in 0..millis / 100 {
        world.wait(100);
        for probe in std::mem::take(&mut world.probes) {
            let reply = [8, 6, 0, 1, 8, 0, 6, 4, 0, 2];
            let frame = [&probe[6..12], &mac, &reply, &mac, &probe[38..], &probe[22..32]].concat();
            world.hosts[world.cloud.runs_on[&vm]].send(vm, frame, world.now);
            world.settle();
            answered += 1;
        }
    }
    answered
}

/// Simulator seed 5100071001210. No agent attaches to an emulated VM afresh, as it does to a TAP.
#[test]
fn a_silent_guest_that_is_bound_again_after_a_restore_is_asked_and_keeps_its_connections() {
    for restarts in [false, true] {
        let (mut world, vm, all) = talking();
        let (peer, backup) = (world.vm(2, "10.0.0.6"), world.cloud.clone());
        world.edit(|cloud| cloud.bind(vm, 1));
        world.begin_run(vm, 2, false);
        world.send_rarp(vm);
        world.wait(2_000);
        restore(&mut world, &backup);
        world.wait(2_000);
        world.edit(|cloud| cloud.bind(vm, 1));
        if restarts {
            world.restart(1, Disk::Kept);
        }
        assert_eq!(listen(&mut world, vm, 5_000), 1, "{restarts}");
        assert!(world.connect(peer, "10.0.0.5:80", TCP).is_some(), "{restarts}");
        assert!(all.iter().all(|it| world.client_speaks(it) && world.works(it)), "{restarts}");
    }
}

/// Only the copy that runs can answer, so the device that a guest has left starts no move.
#[test]
fn a_silent_guest_is_found_after_both_hosts_of_its_unrecorded_move_have_lost_their_state() {
    for has_moved in [false, true] {
        let (mut world, vm, _) = talking();
        let peer = world.vm(2, "10.0.0.6");
        world.edit(|cloud| cloud.prepare(vm, 1));
        world.wait(10);
        if has_moved {
            resume(&mut world, vm, 1, 2);
        }
        [0, 1, 2].into_iter().for_each(|host| world.restart(host, Disk::Blank));
        for host in if has_moved { vec![1] } else { vec![1, 0] } {
            world.cloud.runs_on.insert(vm, host);
            world.plug(vm, 1 + host as u32, false);
        }
        listen(&mut world, vm, 6_000);
        let syn = world.packet(peer, "10.0.0.5:80", Kind::tcp("S", 99, 0));
        world.arrived.clear();
        world.inject(peer, &syn.bytes());
        world.wait(1_000);
        let hosts = Vec::from_iter(world.arrived.iter().map(|&(_, host, _)| host));
        assert_eq!(hosts, [usize::from(has_moved)]);
    }
}

#[test]
fn so_is_one_that_answers_no_probe() {
    let (mut world, vm, _) = talking();
    let peer = world.vm(2, "10.0.0.6");
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.wait(10);
    resume(&mut world, vm, 1, 2);
    [0, 1, 2].into_iter().for_each(|host| world.restart(host, Disk::Blank));
    world.plug(vm, 2, false);
    world.wait(6_000);
    let syn = world.packet(peer, "10.0.0.5:80", Kind::tcp("S", 99, 0));
    world.arrived.clear();
    world.inject(peer, &syn.bytes());
    world.wait(1_000);
    let has_come = world.arrived.iter().any(|&(_, host, _)| host == 1);
    meshgate_testkit::expect_failure("B282", || assert!(has_come));
}

/// Simulator seed 5000070000235. Host 1 never had the guest, and must not end the walk before it reaches host 0.
#[test]
fn a_host_that_the_guest_never_came_to_hides_no_earlier_table_once_the_port_was_unbound() {
    let (mut world, vm, all) = talking();
    world.hosts[0].pause();
    world.cut(1, true);
    world.edit(|cloud| cloud.bind(vm, 1));
    world.edit(|cloud| cloud.bind(vm, 2));
    world.wait(100);
    world.edit(|cloud| {
        let last = cloud.port(vm).binding.take().unwrap();
        cloud.detail(vm).previous.insert(0, last);
    });
    world.cut(1, false);
    world.wait(100);
    world.edit(|cloud| cloud.bind(vm, 3));
    resume(&mut world, vm, 3, 2);
    world.hosts[0].resume(world.now);
    world.publish();
    world.wait(3_000);
    assert!(all.iter().all(|it| world.client_speaks(it) && world.works(it)));
}

/// Simulator seed 5000070000274.
#[test]
fn nor_does_one_that_hears_late_of_an_earlier_unbinding() {
    let (mut world, vm, all) = talking();
    world.hosts[0].pause();
    world.cut(1, true);
    world.edit(|cloud| {
        let last = cloud.port(vm).binding.take().unwrap();
        cloud.detail(vm).previous.insert(0, last);
    });
    let batch = world.hosts[1].write_batch(&world.cloud);
    world.edit(|cloud| cloud.bind(vm, 1));
    world.edit(|cloud| cloud.bind(vm, 2));
    world.wait(100);
    world.hosts[1].apply_batch(&batch, world.now);
    world.cut(1, false);
    world.edit(|cloud| cloud.bind(vm, 3));
    resume(&mut world, vm, 3, 2);
    world.hosts[0].resume(world.now);
    world.publish();
    world.wait(3_000);
    assert!(all.iter().all(|it| world.client_speaks(it) && world.works(it)));
}
