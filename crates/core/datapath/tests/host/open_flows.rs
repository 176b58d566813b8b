//! An open flow lasts as long as the config permits it, also when it gets another peer.

use meshgate_model::{Id, Object, ObjectRef, Remote, Router, Rule};

use crate::world::*;

const SITE: &str = "10.99.0.0/24";

/// A server, and two VMs that may forward for a remote site. The site's route leads to the first.
fn site() -> (World, ObjectRef, [ObjectRef; 2]) {
    let mut world = World::new();
    let server = world.vm(2, "10.0.0.20");
    let hops = [world.vm(0, "10.0.1.30"), world.vm(1, "10.0.1.31")];
    world.edit(|cloud| hops.map(|vm| cloud.allow_pair(vm, SITE)));
    route_by(&mut world, &["10.0.1.30"]);
    (world, server, hops)
}

fn route_by(world: &mut World, next_hops: &[&str]) {
    world.edit(|cloud| {
        cloud.router(ROUTER).routes.clear();
        next_hops.iter().for_each(|it| cloud.route(ROUTER, SITE, it));
    });
}

fn call(kind: Kind) -> Packet {
    Packet::new("10.99.0.5:871".parse().unwrap(), "10.0.0.20:2049".parse().unwrap(), kind)
}

#[test]
fn a_flow_that_changes_its_peer_still_ends_with_the_rule_that_let_it_in() {
    for is_deleted_first in [false, true] {
        let (mut world, server, [first, second]) = site();
        let (call, answer) = (call(Kind::Udp), call(Kind::Udp).reply(Kind::Udp));
        assert!(world.send(first, &call).is_some() && world.send(server, &answer).is_some());
        route_by(&mut world, &["10.0.1.31"]);
        if !is_deleted_first {
            assert_eq!(world.send(server, &answer).unwrap().0, second.into());
            assert!(world.send(second, &call).is_some());
        }
        let only_out =
            Rule { group: Id(9), direction: meshgate_model::Direction::Egress, ..Rule::default() };
        world.edit(|cloud| {
            cloud.add(0, Object::Rule(only_out));
            cloud.port(server).groups = [Id(9)][..].into();
        });
        assert_eq!(world.send(server, &answer), None, "{is_deleted_first}");
        assert_eq!(world.send(second, &call), None, "{is_deleted_first}");
    }
}

#[test]
fn after_a_failover_a_caller_connects_again_from_the_same_port() {
    let (mut world, server, [first, second]) = site();
    let connect = |world: &mut World, by: ObjectRef, number: u32| {
        let seen = world.send(by, &call(Kind::tcp("S", number, 0)))?.1;
        let answered = world.send(server, &seen.reply(Kind::tcp("SA", 7, number + 1)))?.0;
        world.send(by, &call(Kind::tcp("A", number + 1, 8))).map(|_| answered)
    };
    assert_eq!(connect(&mut world, first, 100), Some(first.into()));
    assert_eq!(connect(&mut world, second, 1 << 20), None);
    route_by(&mut world, &["10.0.1.31"]);
    assert_eq!(connect(&mut world, second, 1 << 20), Some(second.into()));
}

#[test]
fn a_caller_is_heard_once_its_route_is_back_though_an_answer_has_left_meanwhile() {
    let (mut world, server, [first, _]) = site();
    let (call, answer) = (call(Kind::Udp), call(Kind::Udp).reply(Kind::Udp));
    assert!(world.send(first, &call).is_some() && world.send(server, &answer).is_some());
    route_by(&mut world, &[]);
    assert_eq!(world.send(server, &answer).unwrap().0, Party::Outside);
    route_by(&mut world, &["10.0.1.30"]);
    assert!(world.send(first, &call).is_some() && world.send(server, &answer).is_some());
}

#[test]
fn without_its_route_a_site_talks_between_the_same_ports_by_the_floating_ip() {
    for site_begins in [false, true] {
        let (mut world, server, [first, _]) = site();
        let mut call = call(Kind::Udp);
        call.from.set_ip(ip("203.0.113.7"));
        world.edit(|cloud| {
            cloud.float(server, "198.19.0.1");
            cloud.allow_pair(first, "203.0.113.7/32");
            cloud.route(ROUTER, "203.0.113.7/32", "10.0.1.30");
        });
        let answer = call.reply(Kind::Udp);
        assert!(world.send(first, &call).is_some() && world.send(server, &answer).is_some());
        route_by(&mut world, &[]);
        call.to.set_ip(ip("198.19.0.1"));
        let mut steps = [(server.into(), &answer), (Party::Outside, &call)];
        steps.rotate_left(site_begins.into());
        assert!(steps.iter().all(|&(from, it)| world.send(from, it).is_some()), "{site_begins}");
    }
}

#[test]
fn a_second_next_hop_cuts_no_connection_by_the_first() {
    let (mut world, client, _) = site();
    let connect = |n| world.connect(client, &format!("10.99.0.{n}:80"), TCP).unwrap();
    let open = Vec::from_iter((1..20).map(connect));
    route_by(&mut world, &["10.0.1.30", "10.0.1.31"]);
    assert!(open.iter().all(|it| world.works(it)));
    route_by(&mut world, &["10.0.1.31"]);
    assert!(open.iter().all(|it| world.is_dead(it)));
}

#[test]
fn the_outsides_replies_end_with_the_way_out() {
    const INNER: Id = Id(20);
    for protocol in [TCP, UDP] {
        let mut world = World::new();
        world.edit(|cloud| {
            cloud.add_network(0, 3, 1400);
            cloud.put(0, INNER, Object::Router(Router { up: true, ..Router::default() }));
            cloud.attach(0, INNER, "10.0.2.2");
            cloud.attach(0, INNER, "10.0.3.1");
            cloud.route(ROUTER, "10.0.3.0/24", "10.0.2.2");
            cloud.route(INNER, "0.0.0.0/0", "10.0.2.1");
        });
        let vm = world.vm(0, "10.0.3.5");
        let open = world.connect(vm, SERVER, protocol).unwrap();
        world.edit(|cloud| cloud.router(INNER).routes.clear());
        assert!(world.is_dead(&open));
    }
}

#[test]
fn a_caller_with_an_address_of_the_tenant_needs_the_rule_for_everyone_to_the_end() {
    let mut world = World::new();
    let server = world.vm(0, "10.0.0.5");
    let cidr = net("203.0.113.0/24");
    world.edit(|cloud| {
        cloud.float(server, "198.19.0.1");
        cloud.add(0, Object::Subnet(meshgate_model::Subnet { cidr, ..Default::default() }));
        cloud.add(
            0,
            Object::Rule(Rule { group: GROUP, remote: Remote::Cidr(cidr), ..Rule::default() }),
        );
    });
    let open = world.connect(Party::Outside, "198.19.0.1:22", TCP).unwrap();
    world.edit(|cloud| cloud.delete(Cloud::INGRESS));
    assert!(world.connect(Party::Outside, "198.19.0.1:22", TCP).is_none());
    assert!(world.is_dead(&open));
}

#[test]
fn a_virtual_ips_floating_ip_works_by_way_of_a_middlebox() {
    for (call, answer) in [(Kind::Udp, Kind::Udp), (Kind::tcp("S", 1, 0), Kind::tcp("SA", 7, 2))] {
        let mut world = World::new();
        let (server, filter) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.200"));
        world.edit(|cloud| {
            let reserved = cloud.boot(0, 0, "10.0.0.100");
            cloud.runs_on.remove(&reserved);
            cloud.rebound.remove(&reserved);
            (cloud.port(reserved).binding, cloud.detail(reserved).ranges) = (None, Vec::new());
            cloud.float(reserved, "198.19.0.1");
            cloud.allow_pair(server, "10.0.0.100/32");
            cloud.port(filter).port_security = false;
            cloud.route(ROUTER, "10.0.0.0/25", "10.0.0.200");
        });
        let call = world.packet(Party::Outside, "198.19.0.1:80", call);
        let (at_filter, seen) = world.send(Party::Outside, &call).unwrap();
        let frame =
            meshgate_testkit::ethernet_frame(world.mac(filter), world.mac(server), &seen.bytes());
        world.send_frame(1, filter, frame);
        let (at_server, seen) = world.arrival().unwrap();
        assert_eq!([at_filter, at_server], [filter, server].map(Party::Vm));
        let (receiver, seen) = world.send(server, &seen.reply(answer)).unwrap();
        assert_eq!((receiver, seen.from), (Party::Outside, call.to));
    }
}
