//! A host opens no flow once its sender shows that a permission has gone since its own version.

use meshgate_model::ObjectRef;

use crate::world::*;

/// A client, and a server whose host hears no relay.
fn cut_off(is_stateless: bool) -> (World, ObjectRef) {
    let mut world = World::new();
    let (client, server) = (world.vm(1, "10.0.0.5"), world.vm(0, "10.0.0.6"));
    world.edit(|cloud| {
        cloud.float(server, "198.19.0.1");
        cloud.port(server).is_stateless = is_stateless;
    });
    world.cut(0, true);
    (world, client)
}

/// How many arrive of three kinds of call, from the client and from the outside.
fn calls(world: &mut World, client: ObjectRef, length: usize) -> usize {
    let mut count = 0;
    for (from, to) in [(client.into(), "10.0.0.6:7"), (Party::Outside, "198.19.0.1:7")] {
        for (kind, length) in [(Kind::Udp, length), (Kind::Ping, length), (Kind::tcp("S", 1, 0), 0)]
        {
            let packet = world.packet(from, to, kind).with_data(vec![0; length]);
            count +=
                usize::from(world.send(from, &packet).is_some_and(|it| it.1.data == packet.data));
        }
    }
    count
}

#[test]
fn a_deleted_rule_admits_no_call_at_a_host_that_has_missed_that() {
    // The longer ones fill the MTU.
    for (is_stateless, length) in [(false, 9), (false, 1_372), (true, 9), (true, 1_372)] {
        let (mut world, client) = cut_off(is_stateless);
        assert_eq!(calls(&mut world, client, length), 6);
        world.edit(|cloud| cloud.delete(Cloud::INGRESS));
        world.vm(2, "10.0.0.7");
        assert_eq!(calls(&mut world, client, length), 0, "{is_stateless} {length}");
        world.cut(0, false);
        assert_eq!(world.arrival(), None);
    }
}

#[test]
fn a_host_that_has_missed_only_what_takes_nothing_away_takes_calls() {
    for is_stateless in [false, true] {
        let (mut world, client) = cut_off(is_stateless);
        world.vm(2, "10.0.0.7");
        assert_eq!(calls(&mut world, client, 9), 6);
    }
}

#[test]
fn an_allowed_call_waits_for_the_config_and_open_connections_do_not() {
    let (mut world, client) = cut_off(false);
    let open = [TCP, UDP].map(|it| world.connect(client, "10.0.0.6:7", it).unwrap());
    world.edit(|cloud| cloud.route(ROUTER, "10.9.0.0/24", "10.0.0.9"));
    assert!(open.iter().all(|it| world.works(it)));
    let syn = world.packet(client, "10.0.0.6:7", Kind::tcp("S", 1, 0));
    assert_eq!(world.send(client, &syn), None);
    assert!(world.wants.iter().any(|it| it.0 == 0));
    world.cut(0, false);
    assert_eq!(world.arrived.last().map(|it| it.2.len()), Some(14 + syn.bytes().len()));
}
