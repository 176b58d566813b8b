//! Security groups and connection tracking.

use meshgate_datapath::{
    DropReason,
    timeouts::{TCP_WITH_ROOM, UDP_STREAM},
};
use meshgate_model::{Direction, Id, Object, ObjectRef, Remote, Rule};

use crate::world::*;

const WEB: Id = Id(50);

/// The server allows only what its own group does, in either direction.
fn guarded() -> (World, ObjectRef, ObjectRef) {
    let mut world = World::new();
    let (client, server) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.1.5"));
    world.edit(|cloud| cloud.port(server).groups = [WEB][..].into());
    (world, client, server)
}

fn allow(world: &mut World, protocol: u8, port: u16, remote: Remote) -> Id {
    let (protocol, port_min, direction) = (Some(protocol), Some(port), Direction::Ingress);
    let port_max = port_min.filter(|_| protocol != Some(1));
    let rule =
        Rule { group: WEB, direction, protocol, port_min, port_max, remote, ..Default::default() };
    world.edit(|cloud| cloud.add(0, Object::Rule(rule)))
}

#[test]
fn a_rule_lets_in_what_it_names_and_replies_need_none() {
    let (mut world, client, server) = guarded();
    allow(&mut world, 6, 80, Remote::Cidr(net("10.0.0.4/31")));
    allow(&mut world, 1, 8, Remote::default());
    let stranger = world.vm(0, "10.0.0.6");
    assert!(world.connect(client, "10.0.1.5:80", TCP).is_some());
    assert!(world.connect(client, "10.0.1.5:81", TCP).is_none());
    assert!(world.connect(client, "10.0.1.5:80", UDP).is_none());
    assert!(world.connect(stranger, "10.0.1.5:80", TCP).is_none());
    assert!(world.connect(server, "10.0.0.5:80", TCP).is_none());
    assert_eq!(
        [DropReason::IngressDenied, DropReason::EgressDenied].map(|r| world.drops(r)),
        [3, 1]
    );

    let ping = world.packet(client, "10.0.1.5:0", Kind::Ping);
    assert_eq!(world.send(server, &ping.reply(Kind::Pong)), None);
    assert!(world.send(client, &ping).is_some());
    assert!(world.send(server, &ping.reply(Kind::Pong)).is_some());
}

#[test]
fn a_port_range_takes_in_both_its_ends_and_no_more() {
    for direction in [Direction::Ingress, Direction::Egress] {
        for (number, protocol, other) in [(6, TCP, UDP), (17, UDP, TCP)] {
            let (mut world, open, guarded) = guarded();
            let (port_min, port_max, remote) = (Some(8000), Some(8010), Remote::default());
            let rule = Rule {
                group: WEB,
                direction,
                protocol: Some(number),
                port_min,
                port_max,
                remote,
                ..Default::default()
            };
            world.edit(|cloud| cloud.add(0, Object::Rule(rule)));
            let (client, server) = match direction {
                Direction::Ingress => (open, "10.0.1.5"),
                Direction::Egress => (guarded, "10.0.0.5"),
            };
            let mut connects = |port: u16, protocol| {
                world.connect(client, &format!("{server}:{port}"), protocol).is_some()
            };
            let verdicts = [7999, 8000, 8005, 8010, 8011].map(|port| connects(port, protocol));
            assert_eq!(verdicts, [false, true, true, true, false]);
            assert!(!connects(8005, other));
        }
    }
}

#[test]
fn only_a_syn_opens_a_tcp_flow() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.vm(1, "10.0.0.6");
    for flags in ["A", "SA", "R", "SF", ""] {
        let packet = world.packet(vm, "10.0.0.6:80", Kind::tcp(flags, 1, 1));
        assert_eq!(world.send(vm, &packet), None);
    }
}

#[test]
fn removing_a_rule_or_a_member_cuts_only_what_relied_on_it() {
    for (number, protocol) in [(6, TCP), (17, UDP)] {
        let (mut world, client, server) = guarded();
        let by_address = allow(&mut world, number, 80, Remote::default());
        allow(&mut world, number, 81, Remote::Group(Id(60)));
        allow(&mut world, number, 82, Remote::default());
        // A reply must not get out as a new connection, and so let the old one back in.
        let egress = Rule { group: WEB, direction: Direction::Egress, ..Rule::default() };
        world.edit(|cloud| cloud.add(0, Object::Rule(egress)));
        world.edit(|cloud| cloud.port(client).groups.push(Id(60)));
        let [first, second, third] = [80, 81, 82]
            .map(|port| world.connect(client, &format!("10.0.1.5:{port}"), protocol).unwrap());

        world.edit(|cloud| cloud.delete(by_address));
        assert!(world.is_dead(&first) && world.works(&second));
        world.edit(|cloud| cloud.port(client).groups.pop());
        assert!(world.is_dead(&second) && world.works(&third));
        world.edit(|cloud| cloud.port(server).port_security = false);
        assert!(world.works(&first));
    }
}

#[test]
fn flows_expire_by_their_state() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.vm(1, "10.0.0.6");
    let [idle, closed, _] = [TCP, TCP, UDP].map(|p| world.connect(vm, "10.0.0.6:80", p).unwrap());
    world.close(&closed);
    assert_eq!(world.count("flows"), 6);
    world.wait(2_000);
    assert_eq!(world.count("flows"), 4);
    world.wait(UDP_STREAM.0 * 17 / 16);
    assert_eq!(world.count("flows"), 2);
    for _ in 0..3 {
        world.wait(7_200_000);
        assert!(world.works(&idle));
    }
    world.wait(TCP_WITH_ROOM.0 * 17 / 16 + 1_000);
    assert!(world.is_dead(&idle));
}

#[test]
fn a_blind_reset_does_not_end_a_connection() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let connection = world.connect(vm, SERVER, TCP).unwrap();
    for (sequence, survives) in [(1 << 30, true), (500, false)] {
        world.send(
            Party::Outside,
            &Packet { kind: Kind::tcp("R", sequence, 0), ..connection.response.clone() },
        );
        world.wait(2_000);
        assert_eq!(world.works(&connection), survives);
    }
}

#[test]
fn later_fragments_and_errors_pass_only_with_their_connection() {
    let (mut world, client, server) = guarded();
    allow(&mut world, 17, 53, Remote::default());
    for (port, passes) in [(54, false), (53, true)] {
        let packet = world.packet(client, &format!("10.0.1.5:{port}"), Kind::Udp);
        let long = Packet { data: vec![3; 2000], may_split: true, ..packet.clone() };
        long.pieces(800).iter().rev().for_each(|piece| world.inject(client, piece));
        assert_eq!(world.arrival().map(|(_, seen)| seen.data), passes.then_some(long.data));
        assert_eq!(world.send(server, &packet.refusal()).is_some(), passes);
        world.wait(3_000);
    }
}

#[test]
fn a_ping_lets_in_its_answer_and_no_other_icmp_whatever_its_identifier() {
    for identifier in [1, 0] {
        let (mut world, peer, guarded) = guarded();
        let egress = Rule { group: WEB, direction: Direction::Egress, ..Rule::default() };
        world.edit(|cloud| cloud.add(0, Object::Rule(egress)));
        let mut ping = world.packet(guarded, "10.0.0.5:0", Kind::Ping);
        ping.from.set_port(identifier);
        assert!(world.send(guarded, &ping).is_some());

        // An echo request, a redirect and a timestamp request. No rule lets any of them in.
        let request = ping.reply(Kind::Ping);
        let of_type =
            |kind| Packet { kind: Kind::Error(kind, ping.clone().into()), ..request.clone() };
        for packet in [request.clone(), of_type(5), of_type(13)] {
            world.inject(peer, &packet.bytes());
        }
        world.settle();
        assert_eq!(world.arrived.len(), 0, "with identifier {identifier}");
    }
}

#[test]
fn only_an_icmp_request_has_an_answer() {
    // Timestamp and mask requests; then a source quench, a timestamp reply and an unassigned type.
    for (kind, is_request) in [(13, true), (17, true), (4, false), (14, false), (7, false)] {
        let (mut world, peer, guarded) = guarded();
        let egress = Rule { group: WEB, direction: Direction::Egress, ..Rule::default() };
        world.edit(|cloud| cloud.add(0, Object::Rule(egress)));
        let ping = world.packet(guarded, "10.0.0.5:0", Kind::Ping);
        let back = ping.reply(Kind::Ping);
        for (from, way, kind) in [(guarded, &ping, kind), (peer, &back, kind + 1)] {
            let packet = Packet { kind: Kind::Error(kind, ping.clone().into()), ..way.clone() };
            world.inject(from, &packet.bytes());
            world.settle();
        }
        assert_eq!(world.arrived.len(), 1 + usize::from(is_request), "type {kind}");
    }
}

#[test]
fn a_remote_group_matches_its_members_addresses_and_not_a_member_that_is_the_next_hop() {
    use meshgate_model::AddressPair;
    let (mut world, hop, client) = guarded();
    let (members, mac) = (Id(0x7777), world.cloud.read(hop).mac);
    let rule = Rule {
        group: WEB,
        direction: Direction::Egress,
        remote: Remote::Group(members),
        ..Rule::default()
    };
    world.edit(|cloud| {
        cloud.add(0, Object::Rule(rule));
        cloud.port(hop).groups.push(members);
        cloud.route(ROUTER, "203.0.113.0/24", "10.0.0.5");
    });
    let reaches = |world: &mut World, to| {
        let packet = world.packet(client, to, Kind::Udp);
        world.send(client, &packet).is_some()
    };
    assert!(reaches(&mut world, "10.0.0.5:53"));
    assert!(!reaches(&mut world, "203.0.113.9:53"));

    // As in Neutron, a member's address pairs are the group's too.
    let pair = AddressPair { cidr: net("203.0.113.8/30"), mac };
    world.edit(|cloud| cloud.port(hop).address_pairs.push(pair));
    let open = world.packet(client, "203.0.113.9:53", Kind::Udp);
    assert!(world.send(client, &open).is_some());
    assert!(!reaches(&mut world, "203.0.113.12:53"));
    world.edit(|cloud| cloud.port(hop).address_pairs.clear());
    assert_eq!(world.send(client, &open), None);
}

#[test]
fn a_member_of_a_remote_group_is_admitted_by_way_of_a_router_vm() {
    let (mut world, client, server) = guarded();
    let hop = world.vm(2, "10.0.2.9");
    world.edit(|cloud| cloud.port(hop).port_security = false);
    allow(&mut world, 17, 53, Remote::Group(GROUP));
    world.edit(|cloud| cloud.port(hop).groups.clear());
    let packet = world.packet(client, "10.0.1.5:53", Kind::Udp);
    assert_eq!(world.send(client, &packet).map(|it| it.0), Some(server.into()));
    let packet = world.packet(client, "10.0.1.5:53", Kind::Udp);
    let passed_on = world.send(hop, &packet).map(|it| it.0);
    assert_eq!(passed_on, Some(server.into()));

    // The router VM gains nothing for itself, or for a stranger, and the group is followed as it changes.
    let stranger = world.vm(0, "10.0.0.8");
    let passes = |world: &mut World, from| {
        let packet = world.packet(from, "10.0.1.5:53", Kind::Udp);
        world.send(hop, &packet).is_some()
    };
    assert!(passes(&mut world, stranger) && !passes(&mut world, hop));
    world.edit(|cloud| cloud.port(stranger).groups.clear());
    assert!(!passes(&mut world, stranger) && passes(&mut world, client));
    let pair = meshgate_model::AddressPair { cidr: net("10.0.0.8/30"), mac: Default::default() };
    world.edit(|cloud| cloud.port(client).address_pairs.push(pair));
    assert!(passes(&mut world, stranger));
    world.edit(|cloud| cloud.delete(client.id));
    assert!(!passes(&mut world, stranger));
    assert_eq!(world.send(hop, &packet), None);
}

#[test]
fn a_member_of_a_remote_group_can_be_called_by_way_of_a_router_vm() {
    let (mut world, member, client) = guarded();
    let hop = world.vm(2, "10.0.2.9");
    let (direction, remote) = (Direction::Egress, Remote::Group(GROUP));
    world.edit(|cloud| {
        cloud.add(0, Object::Rule(Rule { group: WEB, direction, remote, ..Rule::default() }));
        cloud.port(hop).port_security = false;
        cloud.port(hop).groups.clear();
        cloud.route(ROUTER, "10.0.0.4/30", "10.0.2.9");
    });
    let reached = |world: &mut World, to| {
        let packet = world.packet(client, to, Kind::Udp);
        world.send(client, &packet).map(|it| it.0)
    };
    assert_eq!(reached(&mut world, "10.0.0.5:53"), Some(hop.into()));
    assert_eq!(reached(&mut world, "10.0.0.6:53"), None);
    world.edit(|cloud| cloud.port(member).groups.clear());
    assert_eq!(reached(&mut world, "10.0.0.5:53"), None);
}

#[test]
fn a_connection_whose_keepalive_met_a_missing_rule_outlasts_that_rules_return() {
    let mut world = World::new();
    let (client, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    let all = ["10.0.0.6:80", SERVER].map(|to| world.connect(client, to, TCP).unwrap());
    let rules = world.edit(|cloud| {
        [Cloud::INGRESS, Cloud::EGRESS].map(|id| cloud.objects(client.tenant).remove(&id).unwrap())
    });
    assert!(all.iter().all(|it| world.is_dead(it)));
    world.wait(2_000);
    world.edit(|cloud| rules.map(|rule| cloud.add(0, rule)));
    world.wait(75_000);
    assert!(all.iter().all(|it| world.works(it)));
}
