//! A guest that runs on through a restore which binds its port to the host that it has left.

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
        resume(&mut world, vm, 1);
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
        world.wait(2_000);
        let later = seen_as(&mut world, vm, &request).unwrap();
        assert!(first.is_none_or(|it| it == later), "{later} was {first:?}: {wait} {is_late}");
    }
}

#[test]
fn a_guest_that_is_moved_back_to_the_backups_host_keeps_its_connections() {
    for keeps_tenant in [false, true] {
        let (mut world, vm, all) = talking();
        if keeps_tenant {
            world.vm(1, "10.0.0.6");
        }
        let backup = world.cloud.clone();
        world.edit(|cloud| cloud.bind(vm, 1));
        resume(&mut world, vm, 1);
        assert!(world.works(&all[0]));
        world.wait(10_000);
        restore(&mut world, &backup);
        resume(&mut world, vm, 0);
        assert!(all.iter().all(|it| world.works(it)), "{keeps_tenant}");
    }
}

/// Either the restore names its erased host, or that host has another VM and makes itself known.
#[test]
fn a_guest_that_goes_to_a_third_host_after_a_restore_keeps_its_connections() {
    for how in 0..8 {
        let [is_named, is_paused, is_prepared] = [1, 2, 4].map(|bit| how & bit != 0);
        let (mut world, vm, all) = talking();
        world.answers_probes = !is_paused;
        let mut backup = world.cloud.clone();
        if is_named {
            backup.detail(vm).erased_hosts = vec![host_ref(1)];
        } else {
            world.vm(1, "10.0.0.6");
            backup = world.cloud.clone();
        }
        world.edit(|cloud| cloud.prepare(vm, 1));
        world.edit(|cloud| cloud.bind(vm, 1));
        if !is_paused {
            resume(&mut world, vm, 1);
        }
        world.wait(10_000);
        restore(&mut world, &backup);
        world.wait(5_000);
        if is_named {
            world.restart(1, Disk::Kept);
        }
        if is_prepared {
            world.edit(|cloud| cloud.prepare(vm, 2));
        }
        world.edit(|cloud| cloud.bind(vm, 2));
        world.wait(2_000);
        resume(&mut world, vm, 2);
        assert!(world.works(&all[0]), "{is_named} {is_paused} {is_prepared}");
    }
}

/// The guest sends nothing by itself. Returns how many ARP probes it has been sent.
fn listen(world: &mut World, millis: u64) -> usize {
    world.probes.clear();
    world.wait(millis);
    world.probes.len()
}

/// Simulator seed 5100071001210.
#[test]
fn a_silent_guest_that_is_bound_again_after_a_restore_keeps_its_connections() {
    for restarts in [false, true] {
        let (mut world, vm, all) = talking();
        let (peer, backup) = (world.vm(2, "10.0.0.6"), world.cloud.clone());
        world.edit(|cloud| cloud.bind(vm, 1));
        world.resume(vm);
        world.send_rarp(vm);
        world.wait(2_000);
        restore(&mut world, &backup);
        world.wait(2_000);
        world.edit(|cloud| cloud.bind(vm, 1));
        if restarts {
            world.restart(1, Disk::Kept);
        }
        assert_eq!(listen(&mut world, 5_000), 0, "{restarts}");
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
            resume(&mut world, vm, 1);
        }
        [0, 1, 2].into_iter().for_each(|host| world.restart(host, Disk::Blank));
        listen(&mut world, 6_000);
        let syn = world.packet(peer, "10.0.0.5:80", Kind::tcp("S", 99, 0));
        world.arrived.clear();
        world.inject(peer, &syn.bytes());
        world.wait(1_000);
        let hosts = Vec::from_iter(world.arrived.iter().map(|&(_, host, _)| host));
        assert_eq!(hosts, [usize::from(has_moved)]);
    }
}

#[test]
fn a_silent_guest_that_answers_no_probe_is_found() {
    let (mut world, vm, _) = talking();
    world.answers_probes = false;
    let peer = world.vm(2, "10.0.0.6");
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.wait(10);
    resume(&mut world, vm, 1);
    [0, 1, 2].into_iter().for_each(|host| world.restart(host, Disk::Blank));
    world.wait(6_000);
    let syn = world.packet(peer, "10.0.0.5:80", Kind::tcp("S", 99, 0));
    world.arrived.clear();
    world.inject(peer, &syn.bytes());
    world.wait(1_000);
    let has_come = world.arrived.iter().any(|&(_, host, _)| host == 1);
    meshgate_testkit::expect_failure("silent-guest-after-two-losses", || assert!(has_come));
}

/// Simulator seed 5000070000235. Host 1 never had the guest, and hides nothing.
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
    resume(&mut world, vm, 3);
    world.hosts[0].resume(world.now);
    world.publish();
    world.wait(3_000);
    assert!(all.iter().all(|it| world.client_speaks(it) && world.works(it)));
}

/// Simulator seed 5000070000274.
#[test]
fn a_host_that_hears_late_of_an_unbinding_hides_no_earlier_table() {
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
    resume(&mut world, vm, 3);
    world.hosts[0].resume(world.now);
    world.publish();
    world.wait(3_000);
    assert!(all.iter().all(|it| world.client_speaks(it) && world.works(it)));
}

/// Its record takes a place on a full host, but not for good.
#[test]
fn an_unbound_port_that_never_came_gives_its_place_back() {
    for is_deleted in [false, true] {
        let mut world = World::new();
        let [_, client, vm] = [0, 1, 3].map(|host| world.vm(host, &format!("10.0.0.2{host}")));
        world.cut(0, true);
        world.edit(|cloud| cloud.bind(vm, 0));
        world.move_to(vm, 2);
        world.wait(3_000);
        world.edit(|cloud| {
            let last = cloud.port(vm).binding.take().unwrap();
            cloud.detail(vm).previous.insert(0, last);
        });
        world.cut(0, false);
        crate::slots::crowd(&mut world, 4100);
        world.vm(0, "10.0.0.6");
        assert!(world.connect(client, "10.0.0.6:80", TCP).is_none());
        match is_deleted {
            true => world.edit(|cloud| cloud.delete(vm.id)),
            false => world.wait(600_000),
        }
        world.wait(1_000);
        assert!(world.connect(client, "10.0.0.6:80", TCP).is_some(), "{is_deleted}");
    }
}

/// A fifth of all histories of three steps, after a restore or during an unrecorded move.
#[test]
fn an_answer_to_a_probe_revives_no_table_and_no_copy() {
    let mut asked = 0;
    for history in (0..8_usize.pow(3) * 2).step_by(5) {
        let (mut world, vm, _) = talking();
        let (peer, backup) = (world.vm(2, "10.0.0.6"), world.cloud.clone());
        if history % 2 == 0 {
            world.edit(|cloud| cloud.bind(vm, 1));
        } else {
            world.edit(|cloud| cloud.prepare(vm, 1));
            world.wait(10);
            world.cloud.runs_on.insert(vm, 1);
        }
        world.resume(vm);
        world.send_rarp(vm);
        world.wait(2_000);
        let mut known = Vec::new();
        let mut call = |world: &mut World| {
            let request = world.packet(vm, SERVER, Kind::Udp);
            known.extend(seen_as(world, vm, &request).map(|it| (request, it)));
        };
        call(&mut world);
        if history % 2 == 0 {
            restore(&mut world, &backup);
        }
        for step in [2, 16, 128].map(|it| history / it % 8) {
            let here = world.cloud.runs_on[&vm];
            match step {
                0 | 1 => world.edit(|cloud| {
                    cloud.bind(vm, step);
                    cloud.runs_on.insert(vm, here);
                }),
                2 | 3 => {
                    if step == 2 {
                        world.edit(|cloud| cloud.bind(vm, 1 - here));
                    }
                    let port = world.cloud.read(vm);
                    if port
                        .binding
                        .iter()
                        .chain(&port.prepared)
                        .any(|it| it.host == host_ref(1 - here))
                    {
                        world.cloud.runs_on.insert(vm, 1 - here);
                        world.resume(vm);
                        world.send_rarp(vm);
                        if here == 1 {
                            // An API server calls off a move whose guest is back.
                            world.edit(|cloud| cloud.roll_back(vm));
                        }
                        world.wait(1_000);
                        call(&mut world);
                    }
                }
                4 => world.restart(here, Disk::Kept),
                5 => {
                    [0, 1].into_iter().for_each(|host| world.restart(host, Disk::Blank));
                }
                6 => world.cut(1 - here, true),
                _ => restore(&mut world, &backup),
            }
            asked += listen(&mut world, 2_500);
        }
        let syn = world.packet(peer, "10.0.0.5:80", Kind::tcp("S", 99, 0));
        world.arrived.clear();
        world.inject(peer, &syn.bytes());
        world.wait(1_000);
        let here = world.cloud.runs_on[&vm];
        let is_bound = world.cloud.read(vm).binding.is_some_and(|it| it.host == host_ref(here));
        assert!(!is_bound || world.arrived.iter().all(|&(_, host, _)| host == here), "{history}");
        for (request, first) in known {
            assert!(seen_as(&mut world, vm, &request).is_none_or(|it| it == first), "{history}");
        }
    }
    assert!(asked > 0);
}

#[test]
fn a_guest_whose_old_host_dies_in_a_prepared_move_is_served_before_the_activation() {
    let (mut world, vm, _) = talking();
    world.vm(2, "10.0.0.6");
    let open = world.connect(vm, "10.0.0.6:80", TCP).unwrap();
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.wait(2_000);
    world.hosts[0].kill();
    resume(&mut world, vm, 1);
    let is_served = world.client_speaks(&open);
    meshgate_testkit::expect_failure("a-prepared-move-beside-a-silent-host", || assert!(is_served));
}
