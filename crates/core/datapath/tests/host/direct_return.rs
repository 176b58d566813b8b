//! A director hands a virtual IP's packets to a server, which answers the client directly.

use meshgate_model::ObjectRef;
use meshgate_testkit::ethernet_frame;

use crate::{
    broadcast::{network, unsecure},
    virtual_ips::{announce, reserve},
    world::*,
};

const VIP: &str = "10.0.0.100";

/// The director and the server.
fn site(is_secured: bool) -> (World, [ObjectRef; 2]) {
    let (mut world, [director, server]) = network([1, 2]);
    reserve(&mut world, VIP, "198.19.0.9");
    unsecure(&mut world, director);
    match is_secured {
        true => world.add_pair(server, "10.0.0.100/32", None),
        false => unsecure(&mut world, server),
    }
    let mac = world.mac(director);
    announce(&mut world, director, VIP, mac);
    (world, [director, server])
}

/// The client's packet, as the server gets it.
#[track_caller]
fn call(
    world: &mut World,
    [director, server]: [ObjectRef; 2],
    from: Party,
    packet: &Packet,
) -> Packet {
    let (to, seen) = world.send(from, packet).unwrap();
    assert_eq!(to, director.into());
    let frame = ethernet_frame(world.mac(director), world.mac(server), &seen.bytes());
    assert_eq!(world.emit(director, &frame), [server]);
    seen
}

#[test]
fn the_servers_answers_reach_a_client_inside_or_outside() {
    for (is_secured, protocol) in [false, true].into_iter().flat_map(|it| [(it, TCP), (it, UDP)]) {
        let (mut world, ports @ [_, server]) = site(is_secured);
        let client = world.vm(0, "10.0.1.5");
        // Only the flow can admit the answers.
        world.edit(|cloud| {
            let group = meshgate_model::Id(99);
            let mut rule = cloud.objects(client.tenant)[&Cloud::EGRESS].clone();
            if let meshgate_model::Object::Rule(rule) = &mut rule {
                rule.group = group;
            }
            cloud.add(0, rule);
            cloud.port(client).groups = vec![group].into();
        });
        let kind = |flags, sequence, acknowledged| match protocol {
            Protocol::Tcp => Kind::tcp(flags, sequence, acknowledged),
            Protocol::Udp => Kind::Udp,
        };
        for (from, to) in [(client.into(), "10.0.0.100:80"), (Party::Outside, "198.19.0.9:80")] {
            let first = world.packet(from, to, kind("S", 99, 0));
            let next = Packet { kind: kind("A", 100, 500), ..first.clone() };
            let steps = [(&first, kind("SA", 499, 100)), (&next, kind("A", 500, 100))];
            for (packet, answer) in [0, 1, 1, 1].map(|it| steps[it].clone()) {
                let seen = call(&mut world, ports, from, packet);
                let got = world.send(server, &seen.reply(answer.clone()));
                assert_eq!(
                    got.map(|(to, it)| (to, it.from, it.to, it.kind)),
                    Some((from, first.to, first.from, answer)),
                    "{protocol:?} from {from:?}, {is_secured}"
                );
            }
        }
    }
}

#[test]
fn no_port_of_another_project_answers_and_none_opens_a_flow_by_the_director() {
    let (mut world, ports @ [_, server]) = site(false);
    let client = world.vm(0, "10.0.1.5");
    let stranger = world.open_vm_of(RED, 3, "10.0.0.9");
    for (from, to) in [(client.into(), "10.0.0.100:80"), (Party::Outside, "198.19.0.9:80")] {
        let syn = world.packet(from, to, Kind::tcp("S", 99, 0));
        let answer = call(&mut world, ports, from, &syn).reply(Kind::tcp("SA", 499, 100));
        assert_eq!(world.send(stranger, &answer), None);
        assert!(world.send(server, &answer).is_some());
    }
    let unasked = Packet::new("10.0.0.100:53".parse().unwrap(), SERVER.parse().unwrap(), Kind::Udp);
    assert_eq!(world.send(server, &unasked), None);
}

#[test]
fn only_a_routes_own_next_hop_answers_for_the_addresses_behind_it() {
    let (mut world, [hop, other]) = network([1, 2]);
    [hop, other].into_iter().for_each(|it| unsecure(&mut world, it));
    let client = world.vm(0, "10.0.1.5");
    world.edit(|cloud| cloud.route(ROUTER, "10.9.0.0/24", "10.0.0.5"));
    let syn = world.packet(client, "10.9.0.1:80", Kind::tcp("S", 99, 0));
    let answer = world.send(client, &syn).unwrap().1.reply(Kind::tcp("SA", 499, 100));
    assert_eq!(world.send(other, &answer), None);
    assert!(world.send(hop, &answer).is_some());
}
