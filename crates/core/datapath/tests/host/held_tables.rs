//! Tables that a healthy host holds, after restores and reboots of the others.

use meshgate_model::ObjectRef;

use crate::{
    late_config::{maroon, seen_as},
    patience::{RANDOM, restore, resume, talking, talking_from},
    world::*,
};

fn part_hosts(world: &mut World) {
    world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
}

fn heal(world: &mut World) {
    world.network = Box::new(|_| (1, false));
    world.wait(2_000);
}

/// Simulator seed 5000046092575.
#[test]
fn a_guest_that_is_bound_again_before_its_parent_answers_keeps_the_flows_of_both() {
    let (mut world, vm, all) = talking_from(RANDOM);
    part_hosts(&mut world);
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1);
    let connection = world.connect(vm, SERVER, TCP).unwrap();
    world.move_to(vm, 1);
    heal(&mut world);

    let kind = Kind::tcp("A", RANDOM + 50_000_000, 500);
    let request = Packet { kind, ..connection.request.clone() };
    assert_eq!(seen_as(&mut world, vm, &request), Some(connection.response.to));
    assert!(all.iter().all(|it| world.works(it)));
}

/// The guest opens a connection on host 0 after a restore, and then returns to host 1. That and a gateway
/// have missed the restore and both moves.
fn returned_to_a_host_that_missed_a_restore(
    meanwhile: impl FnOnce(&mut World, ObjectRef, &Connection),
) -> (World, ObjectRef, Connection) {
    let mut world = World::new();
    world.first_number = RANDOM;
    let vm = world.vm(1, "10.0.0.5");
    world.boot(vm);
    world.wait(2_000);
    world.cut(1, true);
    world.gateways[0].is_cut = true;
    let is_apart = |agent| agent == 1 || agent == HOSTS;
    world.network = Box::new(move |it| (usize::from(is_apart(it.from) == is_apart(it.to)), false));
    world.edit(|cloud| cloud.bind(vm, 0));
    let backup = world.cloud.clone();
    restore(&mut world, &backup);
    world.boot(vm);
    world.wait(3_000);
    let connect = |_| {
        world.wait(300);
        world.connect(vm, SERVER, TCP)
    };
    let connection = (0..8).find_map(connect).unwrap();

    world.edit(|cloud| cloud.bind(vm, 1));
    meanwhile(&mut world, vm, &connection);
    world.gateways[0].is_cut = false;
    world.network = Box::new(|_| (1, false));
    world.cut(1, false);
    world.resume(vm);
    world.wait(3_000);
    (world, vm, connection)
}

/// Simulator seed 3000041033453.
#[test]
fn a_table_from_before_a_restore_hides_no_connection_that_was_opened_since() {
    let (mut world, _, connection) = returned_to_a_host_that_missed_a_restore(|world, vm, _| {
        resume(world, vm, 1);
        world.wait(200_000);
        let request = world.packet(vm, SERVER, Kind::Udp);
        assert_eq!(seen_as(world, vm, &request), None);
    });
    assert!(world.works(&connection));
}

#[test]
fn a_table_from_before_a_restore_bars_a_socket_that_it_connected_anew() {
    let mut live = None;
    let (mut world, vm, connection) = returned_to_a_host_that_missed_a_restore(|world, vm, it| {
        world.boot(vm);
        let kind = Kind::tcp("S", RANDOM + 99, 0);
        live = seen_as(world, vm, &Packet { kind, data: vec![], ..it.request.clone() });
    });
    assert_ne!(live.unwrap(), connection.response.to);
    let later = seen_as(&mut world, vm, &connection.request);
    assert!(later.is_none() || later == live, "{later:?} was {live:?}");
}

#[test]
fn a_table_that_has_lost_its_flows_hides_every_earlier_one() {
    let mut live = None;
    let (mut world, vm, connection) = returned_to_a_host_that_missed_a_restore(|world, vm, it| {
        world.boot(vm);
        let kind = Kind::tcp("S", RANDOM + 99, 0);
        live = seen_as(world, vm, &Packet { kind, data: vec![], ..it.request.clone() });
        world.restart(1, Disk::Empty);
    });
    assert_ne!(live.unwrap(), connection.response.to);
    assert_eq!(seen_as(&mut world, vm, &connection.request), None);
}

#[test]
fn a_table_that_comes_ten_minutes_late_lets_the_guest_open_flows_without_the_gateways() {
    let (mut world, vm, connection) = returned_to_a_host_that_missed_a_restore(|world, vm, _| {
        resume(world, vm, 1);
        world.wait(600_000);
        world.ignore_queries();
    });
    assert!(world.works(&connection) && world.connect(vm, SERVER, UDP).is_some());
}

/// Both hosts of a prepared move lose their state, so neither can say that the guest never made it.
fn both_rebooted() -> (World, ObjectRef, Connection) {
    let (mut world, vm, _) = talking();
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.wait(10);
    [0, 1].into_iter().for_each(|host| world.restart(host, Disk::Blank));
    world.boot(vm);
    world.wait(2_000);
    let connection = world.connect(vm, SERVER, TCP).unwrap();
    (world, vm, connection)
}

/// Simulator seed 1000045076710.
#[test]
fn a_first_move_keeps_tcp_although_both_hosts_have_rebooted_since_it_was_prepared() {
    let (mut world, vm, connection) = both_rebooted();
    resume(&mut world, vm, 1);
    assert!(world.works(&connection));
}

/// Simulator seed 1000064015198.
#[test]
fn a_first_move_keeps_tcp_if_the_old_host_answers_after_the_gateways() {
    let (mut world, vm, connection) = both_rebooted();
    part_hosts(&mut world);
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1);
    world.connect(vm, SERVER, TCP).unwrap();
    heal(&mut world);
    assert!(world.works(&connection));
}

/// The new host has lost a table in which that socket had another port.
#[test]
fn a_move_that_a_gateway_has_seen_takes_no_table_after_two_reboots() {
    for is_activated in [false, true] {
        let (mut world, vm, connection) = both_rebooted();
        resume(&mut world, vm, 1);
        world.close(&connection);
        world.wait(20_000);
        let syn =
            Packet { kind: Kind::tcp("S", 99, 0), data: vec![], ..connection.request.clone() };
        assert_ne!(seen_as(&mut world, vm, &syn).unwrap(), connection.response.to);
        part_hosts(&mut world);
        world.restart(1, Disk::Blank);
        if is_activated {
            world.edit(|cloud| cloud.bind(vm, 1));
        }
        resume(&mut world, vm, 1);
        heal(&mut world);
        assert_eq!(seen_as(&mut world, vm, &connection.request), None, "{is_activated}");
    }
}

/// Simulator seed 1000043095143.
#[test]
fn a_move_back_keeps_tcp_although_both_hosts_have_rebooted_since_it_was_prepared() {
    let (mut world, vm, _) = talking();
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1);
    world.edit(|cloud| cloud.prepare(vm, 0));
    world.wait(10);
    [1, 0].into_iter().for_each(|host| world.restart(host, Disk::Blank));
    world.boot(vm);
    world.wait(2_000);
    let connection = world.connect(vm, SERVER, TCP).unwrap();
    resume(&mut world, vm, 0);
    assert!(world.works(&connection));
}

#[test]
fn a_move_back_keeps_tcp_if_its_new_host_has_rebooted_beside_a_dead_gateway() {
    let (mut world, vm, _) = talking();
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1);
    let connection = world.connect(vm, SERVER, TCP).unwrap();
    world.gateways[0].is_dead = true;
    world.edit(|cloud| cloud.prepare(vm, 0));
    world.wait(10);
    world.restart(0, Disk::Blank);
    world.wait(1_000);
    resume(&mut world, vm, 0);
    world.edit(|cloud| cloud.bind(vm, 0));
    world.wait(60_000);
    world.gateways[0].restart_with_record(world.now);
    world.publish();
    world.wait(10_000);
    assert!(world.connect(vm, SERVER, TCP).is_some());
    assert!(world.works(&connection));
}

/// Simulator seed 3000043002299. The silent gateway still has the flow from before the boot.
#[test]
fn a_socket_that_was_used_again_after_a_boot_outlasts_a_second_loss_of_state() {
    let (mut world, vm, all) = talking();
    let carrier = world.capture.iter().rfind(|it| it.is_data() && it.to >= HOSTS).unwrap().to;
    world.network =
        Box::new(move |it| (usize::from(it.from != carrier && it.to != carrier), false));
    world.restart(0, Disk::Blank);
    world.boot(vm);
    world.wait(2_000);
    let live = seen_as(&mut world, vm, &all[1].request).unwrap();
    assert_ne!(live, all[1].response.to);
    world.restart(0, Disk::Blank);
    heal(&mut world);
    let later = seen_as(&mut world, vm, &all[1].request);
    assert_eq!(later, Some(live));
}

/// Simulator seed 1000058000202.
#[test]
fn a_socket_is_connected_anew_once_its_host_has_heard_of_the_move() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.float(vm, "198.18.0.9"));
    world.boot(vm);
    world.wait(2_000);
    maroon(&mut world);
    world.edit(|cloud| {
        cloud.detail(vm).floating.clear();
        cloud.bind(vm, 1);
    });
    resume(&mut world, vm, 1);
    let syn = world.packet(vm, SERVER, Kind::tcp("S", 9_999, 0));
    let dead = seen_as(&mut world, vm, &syn).unwrap();
    world.edit(|cloud| cloud.bind(vm, 0));
    resume(&mut world, vm, 0);
    let again = Packet { kind: Kind::tcp("S", RANDOM + 99, 0), ..syn };
    assert_eq!(seen_as(&mut world, vm, &again), None);

    world.edit(|cloud| cloud.float(vm, "198.18.0.9"));
    world.gateways[0].is_cut = false;
    world.network = Box::new(|_| (1, false));
    world.cut(0, false);
    world.resume(vm);
    world.wait(2_000);
    let live = seen_as(&mut world, vm, &again).unwrap();
    assert_ne!(live, dead);
    world
        .send(Party::Outside, &Packet::new(again.to, live, Kind::tcp("SA", 499, RANDOM + 100)))
        .unwrap();
    let segment = Packet { kind: Kind::tcp("A", RANDOM + 100, 500), ..again };
    assert_eq!(seen_as(&mut world, vm, &segment), Some(live));
}
