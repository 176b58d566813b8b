//! Whose DHCP and pings an agent answers, and how guests find a router that has changed.

use std::net::SocketAddrV4;

use meshgate_datapath::DropReason;
use meshgate_model::{Id, Mac, Object, ObjectRef, Route, Router, Subnet, TenantId};
use meshgate_testkit::ethernet_frame;
use meshgate_wire::{
    admin::{TraceEntry, TraceOutcome, TraceQuery},
    packet::{Arp, ETHERNET_BYTES},
};

use crate::{forwarding::arp, world::*};

/// The first that the cloud made: the router's on 10.0.0.0/24.
const INTERFACE: Id = Id((7 << 40) + 1);

fn edit_subnet(world: &mut World, edit: impl FnOnce(&mut Subnet)) {
    let id = Id(Cloud::network_of(ip("10.0.0.0")).0 + 1);
    world.edit(|cloud| match cloud.objects(TenantId(1)).get_mut(&id) {
        Some(Object::Subnet(subnet)) => edit(subnet),
        other => panic!("{other:?}"),
    });
}

/// Who gets what a VM sends to a DHCP server at `to`, for the client with that MAC.
fn dhcp_receiver(world: &mut World, vm: ObjectRef, client: Mac, to: &str) -> Option<Party> {
    let (from, to) =
        (SocketAddrV4::new(world.cloud.address(vm), 68), SocketAddrV4::new(ip(to), 67));
    world.send(vm, &Packet { from, to, ..Packet::dhcp_discover(client) }).map(|it| it.0)
}

#[test]
fn a_host_takes_only_the_dhcp_that_is_for_its_own_server_and_port() {
    for has_dhcp in [true, false] {
        let mut world = World::new();
        let (vm, server) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
        edit_subnet(&mut world, |it| it.dhcp = has_dhcp);
        let (own, nested) = (world.cloud.read(vm).mac, Mac([2; 6]));
        let answered = has_dhcp.then_some(vm.into());
        for (client, to, expected) in [
            (own, "255.255.255.255", answered),
            (nested, "255.255.255.255", None),
            (own, "10.0.0.6", Some(server.into())),
            (nested, "10.0.0.6", Some(server.into())),
        ] {
            assert_eq!(dhcp_receiver(&mut world, vm, client, to), expected, "{has_dhcp} {to}");
        }
        assert_eq!(world.drops(DropReason::NotUnicast), if has_dhcp { 1 } else { 2 });
    }
}

#[test]
fn the_dhcp_server_is_reachable_whoever_has_its_address() {
    for (has_gateway, has_owner) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.edit(|cloud| cloud.delete(INTERFACE));
        edit_subnet(&mut world, |it| it.gateway = it.gateway.filter(|_| has_gateway));
        let network = ObjectRef { id: world.cloud.read(vm).network, ..vm };
        let mac = match has_owner.then(|| world.vm(1, "10.0.0.1")) {
            Some(owner) => world.cloud.read(owner).mac,
            None => Mac::of_gateway(network, ip("10.0.0.1").into()),
        };
        assert_eq!(arp(&mut world, vm, "10.0.0.1"), Some(mac.0.into()));
        let own = world.cloud.read(vm).mac;
        assert_eq!(dhcp_receiver(&mut world, vm, own, "10.0.0.1"), Some(vm.into()));

        edit_subnet(&mut world, |it| it.dhcp = false);
        assert_eq!(arp(&mut world, vm, "10.0.0.1").is_some(), has_owner);
    }
}

#[test]
fn a_trace_shows_dhcp_as_answered_only_where_it_is() {
    let mut world = World::new();
    let (vm, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.edit(|cloud| cloud.delete(INTERFACE));
    for (to, is_answered) in [("10.0.0.1", true), ("255.255.255.255", true), ("10.0.0.6", false)] {
        let query = TraceQuery {
            entry: TraceEntry::Vm { port: vm.uuid() },
            protocol: 17,
            source: None,
            source_port: 68,
            destination: ip(to).into(),
            destination_port: 67,
        };
        let trace = world.hosts[0].host.as_ref().unwrap().trace(&query, world.now);
        assert_eq!(trace.outcome == TraceOutcome::Answered, is_answered, "{trace:?}");
        assert_eq!(trace.steps[0].stage == "dhcp", is_answered, "{trace:?}");
    }
}

#[test]
fn a_frame_for_a_mac_that_is_gone_brings_an_announcement_and_goes_nowhere() {
    let gone = Mac([2, 9, 9, 9, 9, 9]);
    for (mac, to, announced) in [
        (gone, SERVER, &["10.0.0.1"][..]),
        (gone, "10.0.1.5:80", &["10.0.0.1"]),
        (gone, "10.0.0.1:80", &["10.0.0.1"]),
        (gone, "172.16.0.1:80", &["10.0.0.6", "10.0.0.1"]),
        (gone, "10.0.0.99:80", &[]),
        (Cloud::mac_of(ip("10.0.0.1")), "10.0.1.99:80", &[]),
    ] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.vm(1, "10.0.0.6");
        world.vm(1, "10.0.1.5");
        let route = Route { destination: net("172.16.0.0/12"), nexthop: ip("10.0.0.6").into() };
        edit_subnet(&mut world, |it| it.host_routes.push(route));
        let packet = world.packet(vm, to, Kind::Udp).bytes();
        world.hosts[0].send(vm, ethernet_frame(world.cloud.read(vm).mac, mac, &packet), world.now);
        // The frame waits for config, and is decided again when some comes.
        world.wait(10);
        world.vm(1, "10.0.0.7");
        world.wait(1_000);
        let heard = world.arrived.iter().map(|(party, _, frame)| {
            let arp = Arp::parse(&frame[ETHERNET_BYTES..]).unwrap();
            assert_eq!((*party, arp.sender_mac), (vm.into(), Cloud::mac_of(arp.target_ip)));
            arp.sender_ip.to_string()
        });
        assert_eq!(Vec::from_iter(heard), announced, "{to}");
        assert_eq!(world.drops(DropReason::NoSuchAddress), 1, "{to}");
    }
}

const PUBLIC: &str = "198.19.0.9";

fn is_ping_answered(world: &mut World, from: Party, to: &str) -> bool {
    let ping = world.packet(from, &format!("{to}:0"), Kind::Ping);
    world.send(from, &ping).is_some_and(|(party, reply)| {
        assert_eq!((party, reply.kind, *reply.from.ip()), (from, Kind::Pong, ip(to)));
        true
    })
}

#[test]
fn a_routers_public_address_answers_pings_while_the_router_has_it_and_is_up() {
    type Edit = fn(&mut Router);
    let cases: [(&str, Edit, _); 5] = [
        ("plain", |_| (), true),
        ("no source NAT", |it| it.snat = false, true),
        ("down", |it| it.up = false, false),
        ("no gateway", |it| it.external = false, false),
        ("another address", |it| it.public_address = Some(ip("198.19.0.8").into()), false),
    ];
    for (case, edit, expected) in cases {
        let mut world = World::new();
        let (own, foreign) = (world.vm(0, "10.0.0.5"), world.edit(|it| it.boot(1, 1, "10.0.0.5")));
        world.edit(|cloud| cloud.router(ROUTER).public_address = Some(ip(PUBLIC).into()));
        world.edit(|cloud| edit(cloud.router(ROUTER)));
        for from in [Party::Outside, foreign.into(), own.into()] {
            let ping = world.packet(from, &format!("{PUBLIC}:0"), Kind::Ping);
            let reply = world.send(from, &ping).map(|(party, it)| (party, it.kind, *it.from.ip()));
            let is_answered = reply == Some((from, Kind::Pong, ip(PUBLIC)));
            assert_eq!(is_answered, expected, "{case}, from {from:?}");
        }
    }
}

#[test]
fn an_address_that_only_nat_ranges_show_answers_pings_too() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let address = world.cloud.ranges(vm)[0].address.to_string();
    for from in [Party::Outside, vm.into()] {
        assert!(is_ping_answered(&mut world, from, &address), "{from:?}");
    }
}

#[test]
fn a_ping_for_a_routers_public_address_needs_an_egress_rule() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.router(ROUTER).public_address = Some(ip(PUBLIC).into()));
    world.edit(|cloud| cloud.delete(Cloud::EGRESS));
    assert!(!is_ping_answered(&mut world, vm.into(), PUBLIC));
    assert_eq!(world.drops(DropReason::EgressDenied), 1);
}
