//! Calls through source NAT from the ports 512 to 1023.

use std::collections::BTreeSet;

use meshgate_model::{Epoch, NatRange, ObjectRef, RangeState, Version};

use crate::world::*;

fn call_from(
    world: &mut World,
    (vm, port): (ObjectRef, u16),
    server: &str,
    protocol: Protocol,
) -> Connection {
    world.last_port = port - 1;
    world.connect(vm, server, protocol).unwrap()
}

fn public_port(connection: &Connection) -> u16 {
    connection.response.to.port()
}

#[test]
fn a_call_from_a_reserved_port_leaves_from_one_and_no_other_call_does() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let call = |world: &mut World, port: u16, protocol| {
        world.last_port = port - 1;
        world.connect(vm, SERVER, protocol).map(|it| it.response.to)
    };
    world.store_down = true;
    assert_eq!(call(&mut world, 700, TCP), None);
    world.wait(1_000);
    assert!(call(&mut world, 700, TCP).unwrap().port() >= 1024, "without the store");
    world.store_down = false;
    world.wait(2_000);
    let home = *call(&mut world, 701, TCP).unwrap().ip();
    for protocol in [TCP, UDP] {
        for port in 800..810 {
            let seen = call(&mut world, port, protocol).unwrap();
            assert_eq!((*seen.ip(), seen.port() < 1024), (home, port < 808), "{protocol:?} {port}");
        }
    }
    world.wait(200_000);
    assert!((2_000..2_030).all(|port| call(&mut world, port, UDP).unwrap().port() >= 1024));
    let other = world.vm(1, "10.0.0.6");
    world.last_port = 999;
    assert!(world.connect(other, SERVER, TCP).unwrap().response.to.port() < 1024, "at once");
}

#[test]
fn each_socket_on_a_reserved_port_keeps_one_public_port() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let mut seen = |server: fn(u16) -> String| {
        let call = |port| call_from(&mut world, (vm, port), &server(port), UDP);
        Vec::from_iter((600..608).map(call).map(|it| public_port(&it)))
    };
    let first = seen(|port| format!("203.0.113.9:{port}"));
    assert_eq!(BTreeSet::from_iter(first.clone()), BTreeSet::from_iter(1016..1024));
    assert_eq!(seen(|_| SERVER.into()), first);
}

#[test]
fn tcp_takes_the_reserved_ports_in_turn_and_leaves_the_turn_of_the_others_alone() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let mut seen = [Vec::new(), Vec::new()];
    for number in 0..8 {
        for (all, port) in seen.iter_mut().zip([600, 2_600]) {
            let connection = call_from(&mut world, (vm, port + number), SERVER, TCP);
            world.close(&connection);
            all.push(public_port(&connection));
        }
        world.wait(2_000);
        // No port is passed over for its last connection's numbers.
        world.first_number += 1 << 24;
    }
    for (all, size) in seen.iter().zip([8, 64]) {
        assert!(all.windows(2).all(|it| (it[0] + 1) % size == it[1] % size), "{all:?}");
    }
}

#[test]
fn a_closed_connection_yields_its_reserved_port_to_a_call_that_the_server_will_take() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    for number in 0..8 {
        let connection = call_from(&mut world, (vm, 600 + number), SERVER, TCP);
        world.close(&connection);
    }
    world.wait(500);
    assert!(public_port(&call_from(&mut world, (vm, 700), SERVER, TCP)) >= 1024);
    world.first_number = 1 << 24;
    assert!(public_port(&call_from(&mut world, (vm, 701), SERVER, TCP)) < 1024);
}

#[test]
fn connections_on_reserved_ports_that_a_restore_erased_go_on() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let backup = world.cloud.read(vm).clone();
    let all = [TCP, UDP].map(|it| call_from(&mut world, (vm, 700), SERVER, it));
    world.edit(|cloud| {
        *cloud.port(vm) = backup;
        cloud.tenants.get_mut(&vm.tenant).unwrap().0 = Version::new(Epoch(8), 0);
    });
    world.wait(1_000);
    assert!(all.iter().all(|it| world.works(it)));
    let low = world.cloud.ranges(vm).iter().filter(|it| it.first < 1024);
    assert_eq!(Vec::from_iter(low.map(|it| (it.first, it.last))), [(1016, 1023)]);
}

#[test]
fn a_resting_range_of_reserved_ports_is_released_beside_one_that_is_in_use() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let connection = call_from(&mut world, (vm, 700), SERVER, TCP);
    world.edit(|cloud| {
        let (resting, ranges) = (cloud.grant(8, RangeState::Resting), &mut cloud.detail(vm).ranges);
        ranges.push(NatRange { address: ranges[0].address, first: 1008, last: 1015, ..resting });
    });
    world.wait(30_000);
    assert!(world.cloud.ranges(vm).iter().all(|it| it.first != 1008));
    assert!(world.works(&connection));
}
