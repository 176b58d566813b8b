//! A guest that is migrated while it is paused sends no frame on its new host.

use crate::{
    moves::{assert_intact, talking},
    world::*,
};

fn move_silently(world: &mut World, vm: meshgate_model::ObjectRef, host: usize) {
    world.edit(|cloud| cloud.prepare(vm, host));
    world.edit(|cloud| cloud.bind(vm, host));
    world.wait(2_000);
}

#[test]
fn a_paused_guest_needs_nothing_from_the_hosts_that_it_has_left() {
    for last in [1, 2] {
        let (mut world, vm, all) = talking();
        world.answers_probes = false;
        for host in 1..=last {
            move_silently(&mut world, vm, host);
            world.restart(host - 1, Disk::Blank);
        }
        world.restart(last, Disk::Kept);
        world.store_down = true;
        world.send_rarp(vm);
        assert_intact(&mut world, vm, &all);
    }
}

#[test]
fn the_process_of_a_move_that_was_called_off_takes_no_table_at_a_later_binding() {
    let (mut world, vm, all) = talking();
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.start_incoming(vm, 1);
    world.wait(1_000);
    world.hosts[1].hypervisor.end_unseen(vm);
    world.edit(|cloud| cloud.roll_back(vm));
    world.edit(|cloud| {
        cloud.bind(vm, 1);
        cloud.runs_on.insert(vm, 0);
    });
    world.wait(3_000);
    world.gateways.iter_mut().for_each(|gateway| gateway.restart(world.now));
    crate::patience::resume(&mut world, vm, 1);
    assert_intact(&mut world, vm, &all);
}

/// The move is activated too early and taken back, and the same process then gets the guest after all.
#[test]
fn a_table_that_was_taken_before_its_guest_came_is_taken_again_if_the_port_has_been_away() {
    let (mut world, vm, mut all) = talking();
    world.answers_probes = false;
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.start_incoming(vm, 1);
    for host in [1, 0] {
        world.edit(|cloud| {
            cloud.bind(vm, host);
            cloud.runs_on.insert(vm, 0);
        });
        world.wait(3_000);
    }
    world.send_rarp(vm);
    all.extend([TCP, UDP].map(|it| world.connect(vm, SERVER, it).unwrap()));
    world.enter_incoming(vm, 1);
    world.move_to(vm, 1);
    assert_intact(&mut world, vm, &all);
}

#[test]
fn a_guest_that_comes_after_its_activation_needs_no_answer_from_its_dead_old_host() {
    let (mut world, vm, all) = talking();
    move_silently(&mut world, vm, 1);
    world.hosts[0].kill();
    world.send_rarp(vm);
    assert_intact(&mut world, vm, &all);
}

#[test]
fn a_silent_guest_whose_activation_is_taken_back_keeps_its_connections() {
    let (mut world, vm, all) = talking();
    for host in [1, 0] {
        world.edit(|cloud| cloud.bind(vm, host));
        world.wait(3_000);
    }
    world.send_rarp(vm);
    assert_intact(&mut world, vm, &all);
}

/// Simulator seed 7000000000441. Host 1 takes the table early, and meets the guest while its port still waits for host 3.
#[test]
fn a_table_whose_parent_has_been_released_is_not_taken_again() {
    let (mut world, vm, all) = crate::patience::talking();
    world.hosts[3].pause();
    world.edit(|cloud| {
        cloud.bind(vm, 3);
        cloud.bind(vm, 1);
    });
    world.wait(100);
    world.publish();
    world.send_rarp(vm);
    world.restart(0, Disk::Blank);
    world.move_to(vm, 3);
    world.wait(5_000);
    world.edit(|cloud| {
        cloud.bind(vm, 1);
        cloud.runs_on.insert(vm, 3);
    });
    world.migrate(vm, 1);
    world.send_rarp(vm);
    world.hosts[3].resume(world.now);
    world.wait(3_000);
    assert!(world.works(&all[0]));
}
