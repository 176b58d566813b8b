//! Config that comes late must not pass for config that is new.

use std::net::SocketAddrV4;

use meshgate_model::ObjectRef;

use crate::world::*;

/// Host 0 and the first gateway hear only each other.
pub fn maroon(world: &mut World) {
    world.gateways[0].is_cut = true;
    world.cut(0, true);
    let is_on_island = |agent| agent == 0 || agent == HOSTS;
    world.network =
        Box::new(move |it| (usize::from(is_on_island(it.from) == is_on_island(it.to)), false));
}

/// The source of the last packet that has reached the outside.
pub fn last_source(world: &mut World) -> Option<SocketAddrV4> {
    world.settle();
    let last = world.arrived.drain(..).rfind(|(party, ..)| *party == Party::Outside)?;
    Some(Packet::parse([&last.2[..]]).from)
}

/// Sends a datagram until its host has found a gateway for it. Returns its source at the outside.
pub fn seen_as(world: &mut World, vm: ObjectRef, request: &Packet) -> Option<SocketAddrV4> {
    world.arrived.clear();
    (0..8).find_map(|_| {
        world.inject(vm, &request.bytes());
        world.settle();
        world.wait(300);
        last_source(world)
    })
}

/// Simulator seed 83019021. The guest is rebuilt on host 1, and migrates back.
#[test]
fn a_batch_from_before_a_guest_came_gives_it_no_earlier_table() {
    for comes_through in [false, true] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.boot(vm);
        world.wait(1_000);
        maroon(&mut world);
        let old_batch = world.hosts[0].write_batch(&world.cloud);

        world.edit(|cloud| cloud.bind(vm, 1));
        world.boot(vm);
        let request = world.packet(vm, SERVER, Kind::Udp);
        let live = seen_as(&mut world, vm, &request).unwrap();

        world.edit(|cloud| cloud.bind(vm, 0));
        world.resume(vm);
        world.send_rarp(vm);
        world.wait(100);
        if comes_through {
            world.hosts[0].read_batch(&old_batch, world.now);
        }
        let seen = seen_as(&mut world, vm, &request);
        assert!(seen.is_none_or(|it| it == live), "{seen:?} was {live}, {comes_through}");
    }
}

/// No gateway is behind here, but one is dead. The guest leaves host 0, and its new host loses its state.
/// Host 0 must not say that its own binding was the latest until after that.
#[test]
fn a_batch_from_before_a_move_does_not_hide_a_loss_of_state_on_the_new_host() {
    for comes_through in [false, true] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.boot(vm);
        world.wait(1_000);
        world.gateways[0].is_dead = true;
        world.cut(0, true);
        world.network = Box::new(|it| (usize::from(it.from != 0 && it.to != 0), false));
        let old_batch = world.hosts[0].write_batch(&world.cloud);

        world.edit(|cloud| cloud.bind(vm, 1));
        world.boot(vm);
        let request = world.packet(vm, SERVER, Kind::Udp);
        let live = seen_as(&mut world, vm, &request).unwrap();
        world.cut(1, true);
        world.restart(1, Disk::Blank);
        world.wait(500);

        if comes_through {
            world.hosts[0].read_batch(&old_batch, world.now);
        }
        world.wait(200);
        world.network = Box::new(|_| (1, false));
        world.cut(0, false);
        world.cut(1, false);
        world.wait(2_000);
        let seen = seen_as(&mut world, vm, &request);
        assert!(seen.is_none_or(|it| it == live), "{seen:?} was {live}, {comes_through}");
    }
}

/// Host 0 hears its relay every second, and all of it is 15 s late.
#[test]
fn batches_that_lag_do_not_refute_an_honest_move() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.boot(vm);
    world.wait(1_000);
    world.cut(0, true);
    let old_batch = world.hosts[0].write_batch(&world.cloud);
    world.edit(|cloud| cloud.bind(vm, 1));
    for _ in 0..15 {
        world.wait(1_000);
        world.hosts[0].read_batch(&old_batch, world.now);
    }
    assert_eq!(world.count("peers_refuted"), 0);
}

/// Simulator seed 500050473. The port is made, moved and deleted while host 0 hears only other hosts.
#[test]
fn a_pull_for_a_port_that_has_since_been_deleted_is_not_taken_for_a_lie() {
    let mut world = World::new();
    world.vm(0, "10.0.0.6");
    world.cut(0, true);
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.bind(vm, 1));
    world.edit(|cloud| cloud.delete(vm.id));
    world.cut(0, false);
    (0..15).for_each(|_| world.wait(1_000));
    assert_eq!(world.count("peers_refuted"), 0);
}

/// Host 0 hears of its second binding only after the guest has booted there under its third. The guest
/// uses the same socket after each boot.
#[test]
fn a_binding_that_is_over_hides_no_table_of_a_guest_that_came_early() {
    for comes_in_steps in [false, true] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.boot(vm);
        world.wait(1_000);
        maroon(&mut world);
        world.edit(|cloud| cloud.bind(vm, 1));
        world.edit(|cloud| cloud.bind(vm, 0));
        let second_binding = world.hosts[0].write_batch(&world.cloud);

        let request = world.packet(vm, SERVER, Kind::Udp);
        let [dead, live] = [1, 0].map(|host| {
            world.edit(|cloud| cloud.bind(vm, host));
            world.boot(vm);
            world.wait(1_000);
            seen_as(&mut world, vm, &request).unwrap()
        });
        assert_ne!(live, dead);
        if comes_in_steps {
            // No confirmation is needed for this.
            world.hosts[0].apply_batch(&second_binding, world.now);
        }
        world.wait(1_000);

        world.network = Box::new(|_| (1, false));
        world.gateways[0].is_cut = false;
        world.cut(0, false);
        world.wait(2_000);
        let seen = seen_as(&mut world, vm, &request);
        assert!(seen.is_none_or(|it| it == live), "{seen:?} was {live}, {comes_in_steps}");
    }
}
