//! A host that has missed the loss of a path sends by it, to hosts and gateways that have not.

use meshgate_model::{AddressPair, Id, Object, Router};

use crate::world::*;

const INNER: Id = Id(20);

/// Host 0 misses this edit, which the others know to take something away.
pub fn behind_its_back(world: &mut World, edit: impl FnOnce(&mut Cloud)) {
    world.cut(0, true);
    world.edit(edit);
}

/// A router of its own for `10.0.3.0/24`, which reaches the rest by static routes. Returns its interface there.
fn add_inner_router(cloud: &mut Cloud, routes: &[&str]) -> Id {
    cloud.add_network(0, 3, 1400);
    cloud.put(0, INNER, Object::Router(Router { up: true, ..Router::default() }));
    cloud.attach(0, INNER, "10.0.2.2");
    cloud.route(ROUTER, "10.0.3.0/24", "10.0.2.2");
    routes.iter().for_each(|to| cloud.route(INNER, to, "10.0.2.1"));
    cloud.attach(0, INNER, "10.0.3.1")
}

#[test]
fn nothing_is_delivered_or_sent_out_by_a_path_that_is_gone() {
    type Edit = fn(&mut Cloud, Id);
    let edits: [(&str, Edit, bool); 5] = [
        ("a route", |cloud, _| cloud.router(INNER).routes.drain(..2).for_each(drop), true),
        ("an interface", |cloud, interface| cloud.delete(interface), false),
        ("a router", |cloud, _| cloud.router(INNER).up = false, false),
        ("the next router", |cloud, _| cloud.router(ROUTER).up = false, false),
        (
            "a network on the way",
            |cloud, _| {
                cloud.put(0, Cloud::network_of(ip("10.0.2.1")), Object::Network(Default::default()))
            },
            false,
        ),
    ];
    for ((lost, edit, has_others), protocol) in
        edits.into_iter().flat_map(|it| [(it, TCP), (it, UDP)])
    {
        let (mut world, mut interface) = (World::new(), Id(0));
        let routes = ["10.0.0.0/24", "203.0.113.8/32", "10.0.1.0/24", "203.0.113.9/32"];
        world.edit(|cloud| interface = add_inner_router(cloud, &routes));
        let stale = world.vm(0, "10.0.3.5");
        for address in ["10.0.0.5", "10.0.1.5", "10.0.3.6"] {
            world.vm(1, address);
        }
        let open = ["10.0.0.5:7", "203.0.113.8:7", "10.0.1.5:7", "203.0.113.9:7", "10.0.3.6:7"]
            .map(|to| (to, world.connect(stale, to, protocol).unwrap()));
        behind_its_back(&mut world, |cloud| edit(cloud, interface));
        for (to, open) in &open {
            assert!(!world.client_speaks(open), "to {to}, without {lost}");
            assert!(world.connect(stale, to, protocol).is_none(), "{to}, {lost}");
        }
        world.cut(0, false);
        for ((to, open), works) in open.iter().zip([false, false, has_others, has_others, true]) {
            assert_eq!(world.client_speaks(open), works, "to {to}, without {lost}");
            assert_eq!(world.connect(stale, to, protocol).is_some(), works, "{to}, {lost}");
        }
    }
}

#[test]
fn a_router_vm_gets_nothing_by_a_deleted_route_or_pair() {
    for loses_route in [true, false] {
        let mut world = World::new();
        let (stale, hop) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.9"));
        let pair = AddressPair { cidr: net("10.0.0.200/32"), mac: Cloud::mac_of(ip("10.0.0.200")) };
        world.edit(|cloud| {
            cloud.allow_pair(hop, "10.9.0.0/24");
            cloud.port(hop).address_pairs.push(pair);
            cloud.route(ROUTER, "10.9.0.0/24", "10.0.0.9");
        });
        let passing = |world: &mut World| {
            ["10.9.0.1:7", "10.0.0.200:7"].map(|to| {
                let packet = world.packet(stale, to, Kind::Udp);
                world.send(stale, &packet).is_some_and(|it| it.0 == hop.into())
            })
        };
        assert_eq!(passing(&mut world), [true, true]);
        behind_its_back(&mut world, |cloud| match loses_route {
            true => cloud.router(ROUTER).routes.clear(),
            false => cloud.port(hop).address_pairs.truncate(1),
        });
        assert_eq!(passing(&mut world), [false; 2]);
        world.cut(0, false);
        assert_eq!(passing(&mut world), [!loses_route, loses_route]);
    }
}

#[test]
fn an_open_tcp_connection_keeps_its_way_past_a_route_that_its_host_lacks() {
    let mut world = World::new();
    let stale = world.vm(0, "10.0.0.5");
    world.vm(1, "10.0.1.5");
    world.vm(2, "10.0.2.9");
    let open = ["10.0.1.5:7", SERVER].map(|to| world.connect(stale, to, TCP).unwrap());
    behind_its_back(&mut world, |cloud| {
        cloud.is_in_grace = true;
        cloud.route(ROUTER, "10.0.1.5/32", "10.0.2.9");
        cloud.route(ROUTER, "203.0.113.9/32", "10.0.2.9");
    });
    assert!(open.iter().all(|it| world.client_speaks(it)));
}

#[test]
fn no_new_flow_goes_round_a_route_that_its_host_lacks() {
    let mut world = World::new();
    let (stale, _, firewall) =
        (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.1.5"), world.vm(2, "10.0.2.9"));
    world.edit(|cloud| cloud.allow_pair(firewall, "0.0.0.0/0"));
    assert!(world.connect(stale, SERVER, UDP).is_some());
    behind_its_back(&mut world, |cloud| {
        cloud.route(ROUTER, "10.0.1.5/32", "10.0.2.9");
        cloud.route(ROUTER, "203.0.113.9/32", "10.0.2.9");
    });
    for (to, kind) in ["10.0.1.5:7", SERVER]
        .into_iter()
        .flat_map(|to| [(to, Kind::Udp), (to, Kind::tcp("S", 1, 0))])
    {
        let packet = world.packet(stale, to, kind);
        assert_eq!(world.send(stale, &packet), None);
    }
}

#[test]
fn replies_end_with_the_route_that_their_connection_was_opened_by() {
    for address in ["10.0.1.5", "10.0.0.5"] {
        for (protocol, unsecured) in [(TCP, None), (UDP, Some(0)), (TCP, Some(1))] {
            let mut world = World::new();
            let ends @ [client, server] = [world.vm(0, address), world.vm(1, "10.0.0.9")];
            world.edit(|cloud| {
                cloud.allow_pair(server, "10.9.0.1/32");
                cloud.route(ROUTER, "10.9.0.0/24", "10.0.0.9");
                unsecured
                    .into_iter()
                    .for_each(|it: usize| cloud.port(ends[it]).port_security = false);
            });
            let open = world.connect(client, "10.9.0.1:7", protocol).unwrap();
            world.edit(|cloud| cloud.route(ROUTER, "10.8.0.0/24", "10.0.0.9"));
            assert!(world.works(&open));
            world.edit(|cloud| cloud.router(ROUTER).routes.clear());
            assert!(!world.server_speaks(&open), "{address} {unsecured:?}");
            assert!(protocol == UDP || !world.client_speaks(&open));
        }
    }
}

#[test]
fn a_vm_that_was_its_own_next_hop_gets_no_answer_after_that_route_is_gone() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| {
        cloud.delete(Cloud::INGRESS);
        cloud.allow_pair(vm, "10.9.0.0/16");
        cloud.route(ROUTER, "10.9.0.0/24", "10.0.0.5");
    });
    let call = world.packet(vm, "10.9.0.2:80", Kind::Udp);
    world.send(vm, &call);
    let answer = call.reply(Kind::Udp);
    assert!(world.send(vm, &answer).is_some());
    world.edit(|cloud| cloud.router(ROUTER).routes.clear());
    assert_eq!(world.send(vm, &answer), None);
}
