//! A flow of datagrams loses its place in the table, or one of its tuples, to other flows.

use std::net::SocketAddrV4;

use meshgate_model::{Floating, Forward, ObjectRef, RangeState};

use crate::world::*;

const PUBLIC: &str = "198.19.0.1";
const CALLED: &str = "198.19.0.1:5001";

/// The public ports 5000 and 5001 lead to that one of the VM's.
fn forward(world: &mut World, vm: ObjectRef, port: u16) {
    let (public, private) = (ip(PUBLIC).into(), world.cloud.address(vm).into());
    let via = Floating { router: ROUTER, public, private };
    let forward =
        Forward { via, protocol: 17, public_ports: (5000, 5001), private_ports: (port, port) };
    world.edit(|cloud| cloud.detail(vm).forwards = vec![forward]);
}

pub fn shrink_table(world: &mut World, host: usize, flows: usize) {
    world.hosts[host] = Node::new(host, 64 * flows);
    world.publish();
}

#[test]
fn a_flow_whose_public_end_is_led_elsewhere_gets_no_second_translation() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    forward(&mut world, vm, 5060);
    let open = world.connect(Party::Outside, CALLED, UDP).unwrap();
    forward(&mut world, vm, 5061);
    for host in 1..3 {
        assert_eq!(world.send(Party::Outside, &open.request).unwrap().1.to.port(), 5061);
        assert!(!world.server_speaks(&open));
        world.move_to(vm, host);
    }
    world.wait(200_000);
    assert!(world.send(vm, &open.response).is_some(), "that flow is over, so this is a new one");
}

#[test]
fn a_booted_guests_socket_is_translated_by_the_present_config() {
    for (host, is_floating) in [(0, true), (0, false), (1, true), (1, false)] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let old = world.connect(vm, SERVER, UDP).unwrap();
        let range = world.cloud.grant(64, RangeState::Active);
        let expected = if is_floating { ip(PUBLIC).into() } else { range.address };
        world.edit(|cloud| match is_floating {
            true => cloud.float(vm, PUBLIC),
            false => cloud.detail(vm).ranges = vec![range],
        });
        world.edit(|cloud| cloud.bind(vm, host));
        world.boot(vm);
        let (_, seen) = world.send(vm, &old.request).unwrap();
        assert_eq!(expected, *seen.from.ip());
        assert_eq!(world.send(Party::Outside, &seen.reply(Kind::Udp)).unwrap().0, vm.into());

        world.edit(|cloud| cloud.detail(vm).floating.clear());
        world.store_down = true;
        while world.connect(vm, SERVER, UDP).is_some() {}
        assert_eq!(world.send(Party::Outside, &old.response), None, "its old port rests");
    }
}

#[test]
fn a_flow_of_the_last_life_that_the_guest_has_used_again_keeps_its_translation() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let open = world.connect(vm, SERVER, UDP).unwrap();
    world.boot(vm);
    assert!(world.client_speaks(&open));
    world.edit(|cloud| cloud.float(vm, PUBLIC));
    assert!(world.works(&open));
}

#[test]
fn a_flow_from_the_outside_that_finds_no_room_after_a_move_gets_no_second_translation() {
    let mut world = World::new();
    shrink_table(&mut world, 1, 64);
    let (vm, other) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    forward(&mut world, vm, 5060);
    let all = Vec::from_iter((0..40).map(|_| world.connect(Party::Outside, CALLED, UDP).unwrap()));
    let crowd = Vec::from_iter((0..40).map(|_| world.connect(other, SERVER, TCP).unwrap()));
    world.move_to(vm, 1);
    crowd.iter().for_each(|it| world.close(it));
    world.wait(20_000);
    assert!(all.iter().filter(|it| world.server_speaks(it)).count() >= 24);
}

#[test]
fn vms_that_move_in_leave_room_for_another_tenants_connections() {
    let mut world = World::new();
    shrink_table(&mut world, 1, 1_024);
    let (vm, other) = (world.vm(0, "10.0.0.5"), world.edit(|it| it.boot(1, 1, "10.0.0.5")));
    let all = Vec::from_iter((0..1_100).map(|_| world.connect(vm, SERVER, TCP).unwrap()));
    world.move_to(vm, 1);
    assert!((0..30).all(|_| world.connect(other, SERVER, TCP).is_some()));
    assert!(all.iter().filter(|it| world.works(it)).count() >= 1_024 * 7 / 8);
}

#[test]
fn a_late_answer_to_a_caller_whose_flow_was_evicted_leaves_by_no_other_port() {
    let mut world = World::with_table(8 << 20);
    let (vm, flooder) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    forward(&mut world, vm, 5060);
    let call = world.packet(Party::Outside, CALLED, Kind::Udp);
    let answer = world.send(Party::Outside, &call).unwrap().1.reply(Kind::Udp);
    for _ in 0..20_000 {
        let other = world.packet(flooder, "10.0.0.5:9", Kind::Udp);
        world.send(flooder, &other).unwrap();
    }
    for _ in 0..2 {
        assert_eq!(world.send(vm, &answer).filter(|it| it.1.from != call.to), None);
        world.restart(0, Disk::Kept);
    }
    world.wait(35_000);
    assert_eq!(world.send(vm, &answer).unwrap().1.from, SocketAddrV4::new(ip(PUBLIC), 5000));
}

#[test]
fn a_restart_or_a_move_does_not_forget_that_a_full_table_has_replaced_a_callers_flow() {
    let mut world = World::new();
    shrink_table(&mut world, 0, 1_024);
    let (vm, other) = (world.vm(0, "10.0.0.5"), world.vm(0, "10.0.0.6"));
    world.vm(1, "10.0.0.7");
    forward(&mut world, vm, 5060);
    let call = world.packet(Party::Outside, CALLED, Kind::Udp);
    let answer = world.send(Party::Outside, &call).unwrap().1.reply(Kind::Udp);
    assert_eq!(world.send(vm, &answer).unwrap().1.from, call.to);
    let crowd = Vec::from_iter(std::iter::from_fn(|| world.connect(other, "10.0.0.7:80", TCP)));
    crowd.iter().for_each(|it| world.close(it));
    world.wait(5_000);
    assert_eq!(world.send(vm, &answer), None, "its flow was replaced");

    world.restart(0, Disk::Kept);
    assert_eq!(world.send(vm, &answer), None, "after a restart");
    for host in [1, 2] {
        world.move_to(vm, host);
        assert_eq!(world.send(vm, &answer), None, "after a move to host {host}");
    }
    world.wait(200_000);
    assert_eq!(world.send(vm, &answer).unwrap().1.from, SocketAddrV4::new(ip(PUBLIC), 5000));
}

#[test]
fn datagrams_that_found_no_room_at_a_move_go_on_by_their_ports_once_there_is_some() {
    let mut world = World::new();
    shrink_table(&mut world, 1, 1_024);
    let (vm, other) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    let all = Vec::from_iter((0..500).map(|_| world.connect(vm, SERVER, UDP).unwrap()));
    let crowd = Vec::from_iter((0..600).map(|_| world.connect(other, SERVER, TCP).unwrap()));
    assert!(all.iter().all(|it| world.works(it)));
    world.move_to(vm, 1);
    world.wait(2_000);
    assert!(all.iter().any(|it| world.is_dead(it)));
    crowd.iter().for_each(|it| world.close(it));
    world.wait(20_000);
    world.arrived.clear();
    assert!(all.iter().all(|it| world.works(it)));
    assert!(world.connect(vm, SERVER, UDP).is_some());
}

#[test]
fn a_pause_of_the_old_host_does_not_age_the_flows_that_were_copied_ahead() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let all = Vec::from_iter((0..20).map(|_| world.connect(vm, SERVER, UDP).unwrap()));
    world.wait(2_000);
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.wait(2_000);
    world.hosts[0].pause();
    world.wait(200_000);
    world.hosts[0].resume(world.now);
    world.wait(3_000);
    world.cloud.runs_on.insert(vm, 1);
    world.send_rarp(vm);
    world.wait(100);
    world.arrived.clear();
    assert!(all.iter().all(|it| world.client_speaks(it)));
}

#[test]
fn flows_that_have_expired_take_no_room_from_a_vm_that_moves_in() {
    assert!(keeps_its_flows_beside_a_crowd(200_000));
}

#[test]
fn a_vm_that_moves_to_a_full_table_keeps_its_connections() {
    let are_kept = keeps_its_flows_beside_a_crowd(0);
    meshgate_testkit::expect_failure("a-move-to-a-full-table", || assert!(are_kept));
}

#[test]
fn connections_that_found_no_room_at_a_move_go_on_once_there_is_some() {
    let mut world = World::new();
    shrink_table(&mut world, 1, 1_024);
    let (vm, other) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.vm(2, "10.0.0.7");
    let calls = [SERVER, "10.0.0.7:80"].into_iter().cycle().take(500);
    let all = Vec::from_iter(calls.map(|to| world.connect(vm, to, TCP).unwrap()));
    (0..600).for_each(|_| _ = world.connect(other, "10.0.0.5:9", UDP).unwrap());
    world.move_to(vm, 1);
    world.wait(2_000);
    assert!(all.iter().any(|it| world.is_dead(it)));
    world.wait(200_000);
    world.arrived.clear();
    assert!(all.iter().all(|it| world.works(it)));
}

/// The crowd's flows have been idle for so long.
fn keeps_its_flows_beside_a_crowd(idle: u64) -> bool {
    let mut world = World::new();
    shrink_table(&mut world, 1, 1_024);
    let (vm, other) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    let all = Vec::from_iter((0..500).map(|_| world.connect(vm, SERVER, TCP).unwrap()));
    (0..600).for_each(|_| _ = world.connect(other, "10.0.0.5:9", UDP).unwrap());
    world.wait(idle);
    world.move_to(vm, 1);
    all.iter().all(|it| world.works(it))
}

#[test]
fn the_callers_of_a_guests_last_life_make_room_for_new_ones() {
    let mut world = World::new();
    shrink_table(&mut world, 0, 1_024);
    let (vm, caller) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    while let Some(connection) = world.connect(caller, "10.0.0.5:80", TCP) {
        assert!(world.server_speaks(&connection));
    }
    world.boot(vm);
    for _ in 0..500 {
        let connection = world.connect(caller, "10.0.0.5:80", TCP).unwrap();
        assert!(world.server_speaks(&connection));
    }
}

/// Simulator seed 3500000000030. The reservation takes the slot of a flow that has been copied ahead.
#[test]
fn a_flow_that_is_displaced_during_a_move_does_not_come_back_on_the_new_host() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let old = world.connect(vm, SERVER, UDP).unwrap();
    world.edit(|cloud| cloud.float(vm, PUBLIC));
    world.boot(vm);
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.wait(3_000);
    let live = world.send(vm, &old.request).unwrap();
    world.migrate(vm, 1);
    world.send_rarp(vm);
    world.edit(|cloud| cloud.detail(vm).floating.clear());
    assert_eq!(world.send(vm, &old.request).filter(|it| *it != live), None);
}
