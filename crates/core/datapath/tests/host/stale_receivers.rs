//! A host that is behind delivers nothing that a change below its sender's floor forbids.

use meshgate_model::{Direction, Id, Object, ObjectRef, Rule};
use rand::{Rng, SeedableRng, rngs::SmallRng};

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
fn a_host_that_has_missed_nothing_about_a_call_takes_it() {
    for is_stateless in [false, true] {
        let (mut world, client) = cut_off(is_stateless);
        let other = world.vm(2, "10.0.0.7");
        assert_eq!([9, 1_372].map(|it| calls(&mut world, client, it)), [6; 2]);
        world.cloud.is_in_grace = true;
        world.edit(|cloud| cloud.port(other).binding = None);
        let rule = world.edit(|cloud| cloud.add(0, Object::Rule(Rule::default())));
        world.edit(|cloud| cloud.delete(rule));
        assert_eq!([9, 1_372].map(|it| calls(&mut world, client, it)), [6; 2]);
    }
}

#[test]
fn a_flow_that_is_open_at_a_stale_host_ends_with_its_rule() {
    for (is_secured, protocol) in [(true, TCP), (true, UDP), (false, TCP), (false, UDP)] {
        let mut world = World::new();
        let (other, stale) = (world.vm(1, "10.0.0.5"), world.vm(0, "10.0.0.6"));
        let [ingress, egress] = world.edit(|cloud| {
            cloud.float(stale, "198.19.0.1");
            cloud.port(other).port_security = is_secured;
            cloud.port(stale).groups = [Id(9)][..].into();
            [Direction::Ingress, Direction::Egress].map(|direction| {
                cloud.add(0, Object::Rule(Rule { group: Id(9), direction, ..Rule::default() }))
            })
        });
        let calls = [(other.into(), "10.0.0.6:7"), (Party::Outside, "198.19.0.1:7")]
            .map(|(from, to)| world.connect(from, to, protocol).unwrap());
        let own = ["10.0.0.5:7", SERVER].map(|to| world.connect(stale, to, protocol).unwrap());
        world.cut(0, true);
        for rule in [ingress, egress] {
            world.edit(|cloud| cloud.delete(rule));
            for at in [0, 1, 0, 1] {
                assert!(!world.client_speaks(&calls[at]), "{is_secured} {protocol:?} {at}");
                assert!(!world.server_speaks(&own[at]), "{is_secured} {at}");
            }
        }
    }
}

#[test]
fn a_flow_that_is_open_at_a_stale_host_ends_with_its_pair() {
    for protocol in [TCP, UDP] {
        let mut world = World::new();
        let (client, hop) = (world.vm(1, "10.0.1.5"), world.vm(0, "10.0.0.6"));
        world.edit(|cloud| {
            cloud.allow_pair(hop, "10.50.0.0/24");
            cloud.allow_pair(hop, "10.50.1.0/24");
            cloud.route(ROUTER, "10.50.0.0/16", "10.0.0.6");
        });
        let open = ["10.0.0.6:7", "10.50.0.1:7", "10.50.1.1:7"]
            .map(|to| world.connect(client, to, protocol).unwrap());
        world.cut(0, true);
        world.edit(|cloud| cloud.port(hop).address_pairs.truncate(1));
        for _ in 0..2 {
            assert_eq!(open.each_ref().map(|it| world.client_speaks(it)), [false; 3]);
        }
    }
}

#[test]
fn a_call_from_the_outside_waits_for_a_new_route_to_a_middlebox() {
    for length in [9, 1_372] {
        let (mut world, middlebox) = cut_off(false);
        let open = world.connect(Party::Outside, "198.19.0.1:7", TCP).unwrap();
        world.edit(|cloud| {
            cloud.port(middlebox).port_security = false;
            cloud.route(ROUTER, "10.0.0.6/32", "10.0.0.5");
        });
        let call = world.packet(Party::Outside, "198.19.0.1:7", Kind::Udp);
        assert_eq!(world.send(Party::Outside, &call.with_data(vec![0; length])), None);
        assert!(world.wants.iter().any(|it| it.0 == 0));
        world.cut(0, false);
        let last = world.arrived.last().map(|it| (it.0, it.2.len()));
        assert_eq!(last, Some((middlebox.into(), 42 + length)));
        assert!(world.works(&open));
    }
}

#[test]
fn port_security_binds_at_a_host_that_has_missed_it() {
    let mut world = World::new();
    let (client, server) = (world.vm(1, "10.0.0.5"), world.vm(0, "10.0.0.6"));
    world.edit(|cloud| {
        cloud.float(server, "198.19.0.1");
        (cloud.port(server).port_security, cloud.port(server).groups) = Default::default();
    });
    world.cut(0, true);
    assert_eq!(calls(&mut world, client, 1_372), 6);
    world.edit(|cloud| cloud.port(server).port_security = true);
    assert_eq!([9, 1_372].map(|it| calls(&mut world, client, it)), [0; 2]);
}

#[test]
fn a_deleted_rule_admits_no_call_between_two_hosts_that_have_both_missed_that() {
    let (mut world, client) = cut_off(false);
    world.cut(1, true);
    world.edit(|cloud| cloud.delete(Cloud::INGRESS));
    assert!(world.connect(Party::Outside, "198.19.0.1:7", TCP).is_none());
    let call = world.connect(client, "10.0.0.6:7", TCP);
    meshgate_testkit::expect_failure("two-hosts-without-relays", || assert!(call.is_none()));
}

/// The link holds each datagram for any time, as that of a stalling machine does.
#[test]
fn no_order_of_late_packets_gets_a_call_past_a_deleted_rule_at_a_stale_host() {
    const TTL_SINCE_DELETION: u8 = 33;
    let mut delivered_before = 0;
    for seed in 0..400 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut world = World::new();
        let client = world.vm(1, "10.0.0.5");
        let server = world.vm(0, ["10.0.0.6", "10.0.1.6"][random.random_range(0..2)]);
        let to = format!("{}:7", world.cloud.address(server));
        world.connect(client, &to, TCP).unwrap();
        world.cut(0, true);
        world.network = Box::new(|datagram| (usize::from(!datagram.is_data()), false));
        world.capture.clear();
        let (first, is_tcp) = (world.packet(client, &to, Kind::Udp), random.random_bool(0.8));
        let kind = |flags, sequence, acknowledged| match is_tcp {
            true => Kind::tcp(flags, sequence, acknowledged),
            false => Kind::Udp,
        };
        let (deleted_at, mut ttl) = (random.random_range(0..40), first.ttl);
        let mut is_called = false;
        for step in 0..80 {
            if step == deleted_at {
                world.edit(|cloud| cloud.delete(Cloud::INGRESS));
                ttl = TTL_SINCE_DELETION;
            }
            match random.random_range(0..16) {
                0..4 => {
                    let calls = [("S", 99, 0), ("A", 100, 500), ("A", 100, 500), ("FA", 100, 500)];
                    let (flags, sequence, acknowledged) = calls[random.random_range(0..4)];
                    let kind = kind(flags, sequence, acknowledged);
                    world.inject(client, &Packet { kind, ttl, ..first.clone() }.bytes());
                }
                // A datagram before that would be the server's own call, which may be answered.
                4..7 if is_tcp || is_called => {
                    let answers = [("SA", 499, 100), ("A", 500, 100), ("FA", 500, 101)];
                    let (flags, sequence, acknowledged) = answers[random.random_range(0..3)];
                    world.inject(server, &first.reply(kind(flags, sequence, acknowledged)).bytes());
                }
                7 => {
                    let rule = Rule { group: Id(9), ..Rule::default() };
                    let other = world.edit(|cloud| cloud.add(0, Object::Rule(rule)));
                    world.edit(|cloud| cloud.delete(other));
                }
                8 => world.wait(random.random_range(1..2_000)),
                _ => {
                    world.capture.retain(Datagram::is_data);
                    if !world.capture.is_empty() {
                        let nth = random.random_range(0..world.capture.len());
                        let late = world.capture.remove(nth);
                        world.receive(late);
                    }
                }
            }
            world.settle();
            for (_, _, frame) in world.arrived.drain(..).filter(|it| it.0 == server.into()) {
                // The router takes one off.
                let ttl = Packet::parse([&frame[14..]]).ttl;
                assert!(ttl > TTL_SINCE_DELETION, "seed {seed}, step {step}");
                (is_called, delivered_before) = (true, delivered_before + 1);
            }
        }
    }
    assert!(delivered_before > 400, "only {delivered_before} packets arrived at all");
}

/// Two VMs with a connection. The first one's host has stood still for 5 s, and has missed a revocation that does not concern them.
fn woken_below_the_floor() -> (World, Connection) {
    let mut world = World::new();
    let (woken, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    let connection = world.connect(woken, "10.0.0.6:7", TCP).unwrap();
    let rule = world.edit(|cloud| cloud.add(0, Object::Rule(Rule::default())));
    world.wait(1_000);
    world.cut(0, true);
    world.hosts[0].pause();
    world.edit(|cloud| cloud.delete(rule));
    world.wait(5_000);
    world.hosts[0].resume(world.now);
    (world, connection)
}

#[test]
fn a_host_that_wakes_below_the_floor_loses_no_packet_while_it_catches_up() {
    for is_sender in [true, false] {
        let (mut world, Connection { client, server, request, response }) = woken_below_the_floor();
        let (from, to, packet) =
            if is_sender { (client, server, request) } else { (server, client, response) };
        assert_eq!(world.send(from, &packet), None, "{is_sender}");
        world.wait(300);
        world.cut(0, false);
        for _ in 0..2 {
            world.wait(5);
            world.hosts[0].confirm(world.now);
        }
        assert_eq!(world.arrival().map(|it| it.0), Some(to), "{is_sender}");
    }
}

#[test]
fn a_host_that_wakes_without_a_control_plane_sends_its_packets_after_half_a_second() {
    let mut world = World::new();
    let (woken, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    let connection = world.connect(woken, "10.0.0.6:7", TCP).unwrap();
    world.wait(1_000);
    world.store_down = true;
    world.hosts[0].pause();
    world.wait(5_000);
    world.hosts[0].resume(world.now);
    assert!(!world.client_speaks(&connection));
    world.wait(500);
    assert_eq!(world.arrival().map(|it| it.0), Some(connection.server));
    for _ in 0..3 {
        assert!(world.works(&connection));
        world.wait(5_000);
    }
}
