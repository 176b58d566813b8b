//! How soon a host leaves a gateway that is of no use, and what watching for that costs.

use meshgate_datapath::gateway::UplinkState;

use crate::world::*;

/// A connection whose host uses the first gateway that it returns. The outside uses the last one.
fn connected(protocol_is_tcp: bool) -> (World, Connection, usize) {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let connection = world.connect(vm, SERVER, if protocol_is_tcp { TCP } else { UDP }).unwrap();
    let used = gateway_used(&mut world, &connection).unwrap();
    (world, connection, used)
}

/// The gateway by which the client's next packet leaves, if it does.
fn gateway_used(world: &mut World, connection: &Connection) -> Option<usize> {
    world.arrived.clear();
    world.inject(connection.client, &connection.request.bytes());
    world.settle();
    std::mem::take(&mut world.arrived).first().map(|&(_, agent, _)| agent - HOSTS)
}

/// Both ends speak every 20 ms, the server through `inbound`. Gives the client's last gateway.
fn talk(world: &mut World, connection: &Connection, inbound: usize, millis: u64) -> Option<usize> {
    let exchange = |_| {
        world.wait(20);
        world.gateways[inbound].take_from_outside(&connection.response.bytes(), world.now);
        world.settle();
        assert_eq!(world.arrived.last().map(|arrival| arrival.0), Some(connection.client));
        gateway_used(world, connection)
    };
    (0..millis / 20).map(exchange).last().flatten()
}

fn probes(world: &World) -> usize {
    world.capture.iter().filter(|datagram| datagram.from < HOSTS && datagram.bytes[13] == 2).count()
}

#[test]
fn a_withdrawn_gateway_is_left_at_once_whoever_passes_packets_in_and_is_used_again_later() {
    for hears_it in [false, true] {
        let (mut world, connection, used) = connected(false);
        let inbound = if hears_it { used } else { 1 - used };
        world.gateways[used].gateway.set_uplink(UplinkState::Down);
        assert_eq!(talk(&mut world, &connection, inbound, 40), Some(1 - used));
        assert_eq!(talk(&mut world, &connection, inbound, 5_000), Some(1 - used));
        world.gateways[used].gateway.set_uplink(UplinkState::Up);
        assert_eq!(talk(&mut world, &connection, inbound, 2_100), Some(used));
    }
}

#[test]
fn the_first_packet_after_a_silence_leaves_a_withdrawn_gateway_without_delay() {
    let (mut world, connection, used) = connected(false);
    world.wait(1_000);
    world.gateways[used].gateway.set_uplink(UplinkState::Down);
    assert_eq!(gateway_used(&mut world, &connection), Some(1 - used));
}

#[test]
fn when_all_gateways_are_withdrawn_packets_still_go_to_one() {
    let (mut world, connection, used) = connected(false);
    world.gateways.iter_mut().for_each(|node| node.gateway.set_uplink(UplinkState::Down));
    assert_eq!(talk(&mut world, &connection, used, 400), Some(used));
}

#[test]
fn a_gateway_that_is_heard_and_not_reached_is_left_within_600_ms() {
    for is_tcp in [false, true] {
        let (mut world, connection, used) = connected(is_tcp);
        world.network = Box::new(move |it| (usize::from(it.to != HOSTS + used), false));
        assert_eq!(talk(&mut world, &connection, used, 600), Some(1 - used));
        for _ in 0..250 {
            assert_eq!(talk(&mut world, &connection, used, 20), Some(1 - used));
        }
    }
}

#[test]
fn a_host_whose_new_connections_are_answered_sends_no_probes() {
    let (mut world, connection, _) = connected(true);
    assert!(world.server_speaks(&connection));
    let before = probes(&world);
    for _ in 0..50 {
        world.wait(200);
        let next = world.connect(connection.client, SERVER, TCP).unwrap();
        assert!(world.server_speaks(&next));
    }
    assert_eq!(probes(&world), before);
}
