//! Switching, routing, and what a host answers by itself.

use meshgate_datapath::DropReason;
use meshgate_model::{AddressPair, FixedIp, Id, Object, ObjectRef, Router};
use meshgate_wire::tunnel::Marks;

use crate::{addressees::is_arp, world::*};

pub fn arp(world: &mut World, vm: ObjectRef, target: &str) -> Option<Vec<u8>> {
    let (mac, own) = (world.cloud.read(vm).mac.0, world.cloud.address(vm).octets());
    let head = [8, 6, 0, 1, 8, 0, 6, 4, 0, 1];
    let frame = [&[0xff; 6][..], &mac, &head, &mac, &own, &[0; 6], &ip(target).octets()].concat();
    world.send_frame(world.cloud.runs_on[&vm], vm, frame);
    world.settle();
    world.arrived.pop().map(|(.., reply)| reply[22..28].to_vec())
}

fn allow_pair(world: &mut World, vm: ObjectRef, cidr: &str) {
    let mac = world.cloud.read(vm).mac;
    world.edit(|cloud| cloud.port(vm).address_pairs.push(AddressPair { cidr: net(cidr), mac }));
}

#[test]
fn tenants_with_the_same_addresses_stay_apart() {
    let mut world = World::new();
    let mut boot = |tenant, host, address| world.edit(|cloud| cloud.boot(tenant, host, address));
    let pairs = [0, 1].map(|tenant| (boot(tenant, 0, "10.0.0.5"), boot(tenant, 1, "10.0.0.6")));
    for (client, server) in pairs {
        assert_eq!(world.connect(client, "10.0.0.6:80", TCP).unwrap().server, server.into());
    }
    assert_eq!(world.count("state_messages_sent"), 0);
    world.assert_quiet();
}

/// A VM of each tenant, with the same address and the same id. Each tenant numbers its own ports.
fn twins(world: &mut World, host: usize, address: &str) -> [ObjectRef; 2] {
    let last_id = world.cloud.last_id;
    let twins = [0, 1].map(|tenant| {
        world.cloud.last_id = last_id;
        world.edit(|cloud| cloud.boot(tenant, host, address))
    });
    assert_eq!(twins[0].id, twins[1].id);
    twins
}

#[test]
fn tenants_with_the_same_port_ids_stay_apart() {
    for host in [0, 1] {
        let mut world = World::new();
        let (clients, servers) =
            (twins(&mut world, 0, "10.0.0.5"), twins(&mut world, host, "10.0.0.6"));
        for (client, server) in clients.into_iter().zip(servers) {
            let packet = world.packet(client, "10.0.0.6:53", Kind::Udp);
            assert_eq!(world.send(client, &packet), Some((server.into(), packet)));
            let connection = world.connect(server, SERVER, TCP).unwrap();
            assert!(world.works(&connection));
        }
    }
}

#[test]
fn a_packet_for_a_port_that_has_left_never_reaches_another_tenants_with_that_id() {
    let mut world = World::new();
    let ([client, _], [server, _]) =
        (twins(&mut world, 0, "10.0.0.5"), twins(&mut world, 1, "10.0.0.6"));
    world.cut(0, true);
    world.cloud.runs_on.remove(&server);
    world.edit(|cloud| cloud.delete(server.id));
    let packet = world.packet(client, "10.0.0.6:53", Kind::Udp);
    assert_eq!(world.send(client, &packet), None);
    assert_eq!(world.drops(DropReason::NotHere), 1);
}

#[test]
fn a_router_rewrites_the_frame_and_counts_down() {
    let mut world = World::new();
    let client = world.vm(0, "10.0.0.5");
    for (host, address) in [(0, "10.0.1.5"), (1, "10.0.1.6")] {
        let server = world.vm(host, address);
        let packet = world.packet(client, &format!("{address}:53"), Kind::Udp);
        world.inject(client, &packet.bytes());
        world.settle();
        let macs = [ip(address), ip("10.0.1.1")].map(|address| Cloud::mac_of(address).0);
        assert_eq!(world.arrived[0].2[..12], *macs.as_flattened());
        assert_eq!(world.arrival(), Some((server.into(), Packet { ttl: 63, ..packet })));
    }
}

#[test]
fn arp_is_answered_for_routers_ports_and_narrow_pairs_only() {
    let mut world = World::new();
    let (vm, other) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.vm(1, "10.0.1.6");
    allow_pair(&mut world, other, "10.0.0.100/32");
    allow_pair(&mut world, other, "0.0.0.0/0");
    let second = FixedIp { address: ip("10.0.0.7").into(), ..world.cloud.read(other).fixed_ips[0] };
    world.edit(|cloud| cloud.port(other).fixed_ips.push(second));
    let mac = |address| Some(Cloud::mac_of(ip(address)).0.to_vec());
    assert_eq!(arp(&mut world, vm, "10.0.0.1"), mac("10.0.0.1"));
    for address in ["10.0.0.6", "10.0.0.7", "10.0.0.100"] {
        assert_eq!(arp(&mut world, vm, address), mac("10.0.0.6"));
    }
    for address in ["10.0.0.5", "10.0.0.99", "10.0.1.6"] {
        assert_eq!(arp(&mut world, vm, address), None);
    }
    assert!(world.capture.is_empty());
}

#[test]
fn a_router_answers_pings_and_reports_what_it_drops() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.vm(1, "10.0.1.5");
    let ping = world.packet(vm, "10.0.1.1:0", Kind::Ping);
    assert_eq!(world.send(vm, &ping).unwrap().1.kind, Kind::Pong);

    world.edit(|cloud| cloud.add_network(0, 1, 600));
    world.edit(|cloud| cloud.router(ROUTER).external = false);
    let packet = world.packet(vm, "10.0.1.5:53", Kind::Udp);
    let cases = [
        (Packet { ttl: 1, ..packet.clone() }, 11),
        (Packet { data: vec![0; 700], ..packet.clone() }, 3),
        (world.packet(vm, SERVER, Kind::Udp), 3),
    ];
    for (packet, expected) in cases {
        let (party, report) = world.send(vm, &packet).unwrap();
        let Kind::Error(kind, cause) = report.kind else { panic!("{report:?}") };
        assert_eq!(
            (party, *report.from.ip(), kind, cause.to),
            (vm.into(), ip("10.0.0.1"), expected, packet.to)
        );
    }

    let long = Packet { data: vec![7; 1300], may_split: true, ..packet };
    world.inject(vm, &long.bytes());
    world.settle();
    assert_eq!(world.arrived.len(), 3);
    assert_eq!(world.arrival().unwrap().1.data, long.data);
}

#[test]
fn the_longest_route_wins_and_a_connection_keeps_its_own_while_that_exists() {
    let mut world = World::new();
    let client = world.vm(0, "10.0.0.5");
    let (wide, narrow) = (world.vm(1, "10.0.1.5"), world.vm(2, "10.0.2.5"));
    allow_pair(&mut world, wide, "172.16.0.0/12");
    allow_pair(&mut world, narrow, "172.16.0.0/12");
    world.edit(|cloud| cloud.route(ROUTER, "172.16.0.0/16", "10.0.1.5"));
    let old = world.connect(client, "172.16.9.9:80", TCP).unwrap();
    assert_eq!(old.server, wide.into());

    world.edit(|cloud| cloud.route(ROUTER, "172.16.9.0/24", "10.0.2.5"));
    assert_eq!(world.connect(client, "172.16.9.9:80", TCP).unwrap().server, narrow.into());
    assert_eq!(world.connect(client, "172.16.8.9:80", TCP).unwrap().server, wide.into());
    assert!(world.works(&old));

    world.edit(|cloud| cloud.router(ROUTER).routes.remove(0));
    assert!(!world.client_speaks(&old));
}

#[test]
fn routers_chain_and_a_loop_ends_at_the_sender() {
    let mut world = World::new();
    let far = world.edit(|cloud| {
        let far = cloud.add(0, Object::Router(Router { up: true, ..Router::default() }));
        cloud.add_network(0, 9, 1400);
        cloud.attach(0, far, "10.0.2.2");
        cloud.attach(0, far, "10.0.9.1");
        cloud.route(ROUTER, "10.0.8.0/22", "10.0.2.2");
        cloud.route(far, "0.0.0.0/0", "10.0.2.1");
        far
    });
    let client = world.vm(0, "10.0.0.5");
    world.vm(1, "10.0.9.5");
    let connection = world.connect(client, "10.0.9.5:80", TCP).unwrap();
    assert_eq!(world.send(client, &connection.request).unwrap().1.ttl, 62);

    world.capture.clear();
    let looping = Packet { ttl: 255, ..world.packet(client, "10.0.8.5:53", Kind::Udp) };
    assert!(matches!(world.send(client, &looping).unwrap().1.kind, Kind::Error(11, _)));
    assert!(world.capture.is_empty());

    world.edit(|cloud| cloud.router(far).up = false);
    assert!(world.is_dead(&connection));
}

#[test]
fn what_is_down_or_detached_carries_nothing() {
    let faults: [fn(&mut Cloud, ObjectRef); 4] = [
        |cloud, vm| cloud.port(vm).up = false,
        |cloud, vm| cloud.port(vm).binding = None,
        |cloud, _| {
            cloud.put(0, Cloud::network_of(ip("10.0.1.0")), Object::Network(Default::default()))
        },
        // The second interface that the cloud made.
        |cloud, _| cloud.delete(Id((7 << 40) + 2)),
    ];
    for fault in faults {
        let mut world = World::new();
        let (client, server) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.1.5"));
        let connection = world.connect(client, "10.0.1.5:80", TCP).unwrap();
        world.edit(|cloud| fault(cloud, server));
        assert!(world.is_dead(&connection));
    }
}

#[test]
fn a_vm_sends_only_as_itself_unless_it_is_let() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.vm(1, "10.0.0.6");
    let mut forged = world.packet(vm, "10.0.0.6:53", Kind::Udp);
    forged.from.set_ip(ip("10.0.0.77"));
    assert_eq!(world.send(vm, &forged), None);
    assert_eq!(world.drops(DropReason::Spoofed), 1);

    allow_pair(&mut world, vm, "10.0.0.64/28");
    assert!(world.send(vm, &forged).is_some());

    forged.from.set_ip(ip("1.2.3.4"));
    assert_eq!(world.send(vm, &forged), None);
    world.edit(|cloud| cloud.port(vm).port_security = false);
    assert!(world.send(vm, &forged).is_some());
}

#[test]
fn a_frame_for_one_ports_mac_never_goes_to_another_port() {
    let faults: [fn(&mut Cloud, ObjectRef); 4] = [
        |_, _| {},
        |cloud, vm| cloud.port(vm).up = false,
        |cloud, vm| cloud.port(vm).binding = None,
        |cloud, vm| cloud.port(vm).port_security = true,
    ];
    let receivers = faults.map(|fault| {
        let mut world = World::new();
        world.diverts = is_arp;
        let [client, server, filter] = [(0, "10.0.0.5"), (1, "10.0.0.6"), (2, "10.0.0.9")]
            .map(|(host, address)| world.vm(host, address));
        world.edit(|cloud| cloud.port(filter).port_security = false);
        world.edit(|cloud| fault(cloud, filter));
        // The client's own routes send what is for the server by way of the filter.
        let packet = world.packet(client, "10.0.0.6:53", Kind::Udp).bytes();
        let [from, to] = [client, filter].map(|vm| world.cloud.read(vm).mac);
        world.hosts[0].send(client, meshgate_testkit::ethernet_frame(from, to, &packet), world.now);
        world.arrival().is_some_and(|(party, _)| party == server.into())
    });
    assert_eq!(receivers, [false; 4], "whether it went straight to the server");
}

#[test]
fn a_new_connection_from_the_outside_does_not_skip_a_route_to_another_vm() {
    let mut world = World::new();
    let [client, server, filter] = [(0, "10.0.0.5"), (1, "10.0.1.5"), (2, "10.0.2.9")]
        .map(|(host, address)| world.vm(host, address));
    world.edit(|cloud| {
        cloud.float(server, "198.19.0.1");
        cloud.port(filter).port_security = false;
        cloud.route(ROUTER, "10.0.1.5/32", "10.0.2.9");
    });
    for (from, to) in [(client.into(), "10.0.1.5:80"), (Party::Outside, "198.19.0.1:80")] {
        let syn = world.packet(from, to, Kind::tcp("S", 0, 0));
        assert_ne!(world.send(from, &syn).map(|it| it.0), Some(server.into()), "from {from:?}");
    }
}

#[test]
fn a_frame_for_the_mac_of_a_pair_goes_to_no_other_port_while_that_port_is_away() {
    let mut world = World::new();
    world.diverts = is_arp;
    let [client, server, filter] = [(0, "10.0.0.5"), (1, "10.0.0.6"), (2, "10.0.0.9")]
        .map(|(host, address)| world.vm(host, address));
    let mac = Cloud::mac_of(ip("10.0.0.200"));
    world.edit(|cloud| {
        cloud.port(filter).address_pairs.push(AddressPair { cidr: net("0.0.0.0/0"), mac });
        cloud.port(filter).up = false;
    });
    let packet = world.packet(client, "10.0.0.6:53", Kind::Udp).bytes();
    let frame = meshgate_testkit::ethernet_frame(world.cloud.read(client).mac, mac, &packet);
    world.hosts[0].send(client, frame.clone(), world.now);
    assert_eq!(world.arrival(), None);
    world.wait(1_000);
    assert_eq!(world.arrival(), None);
    // Now the MAC is only a stale entry in the guest's ARP cache.
    world.edit(|cloud| cloud.port(filter).address_pairs.clear());
    world.hosts[0].send(client, frame, world.now);
    assert_eq!(world.arrival().map(|it| it.0), Some(server.into()));
}

#[test]
fn only_an_open_tcp_connection_from_the_outside_keeps_its_way_past_a_new_route() {
    let mut world = World::new();
    let (server, filter) = (world.vm(1, "10.0.1.5"), world.vm(2, "10.0.2.9"));
    world.edit(|cloud| cloud.float(server, "198.19.0.1"));
    let [tcp, udp] =
        [TCP, UDP].map(|it| world.connect(Party::Outside, "198.19.0.1:80", it).unwrap());
    world.edit(|cloud| {
        cloud.port(filter).port_security = false;
        cloud.route(ROUTER, "10.0.1.5/32", "10.0.2.9");
    });
    assert!(world.works(&tcp));
    assert_eq!(world.send(Party::Outside, &udp.request).map(|it| it.0), Some(filter.into()));
}

#[test]
fn a_floating_ips_packets_follow_a_route_to_another_vm() {
    let mut world = World::new();
    let (server, filter) = (world.vm(1, "10.0.1.5"), world.vm(2, "10.0.2.9"));
    world.edit(|cloud| {
        cloud.float(server, "198.19.0.1");
        cloud.port(filter).port_security = false;
        cloud.route(ROUTER, "10.0.1.5/32", "10.0.2.9");
    });
    let syn = world.packet(Party::Outside, "198.19.0.1:80", Kind::tcp("S", 0, 0));
    let receiver = world.send(Party::Outside, &syn).map(|it| it.0);
    assert_eq!(receiver, Some(filter.into()));
}

#[test]
fn no_static_route_takes_a_routers_own_address() {
    let mut world = World::new();
    let (vm, firewall) = (world.vm(0, "10.0.0.200"), world.vm(1, "10.0.1.30"));
    world.edit(|cloud| {
        cloud.allow_pair(firewall, "0.0.0.0/0");
        cloud.router(ROUTER).public_address = Some(ip("198.19.0.9").into());
        for destination in ["10.0.0.0/25", "10.0.2.1/32", "0.0.0.0/0"] {
            cloud.route(ROUTER, destination, "10.0.1.30");
        }
    });
    for address in ["10.0.0.1:0", "10.0.2.1:0", "198.19.0.9:0"] {
        let ping = world.packet(vm, address, Kind::Ping);
        assert_eq!(world.send(vm, &ping).unwrap().1.kind, Kind::Pong, "{address}");
    }
}

#[test]
fn only_a_busy_peer_is_offered_shared_datagrams() {
    for (pause_ms, is_busy) in [(2, true), (20, false)] {
        let mut world = World::new();
        let [client, _] = [(0, "10.0.0.5"), (1, "10.0.0.6")].map(|(host, it)| world.vm(host, it));
        let connection = world.connect(client, "10.0.0.6:80", UDP).unwrap();
        for _ in 0..32 {
            assert!((0..64).all(|_| world.client_speaks(&connection)));
            world.wait(pause_ms);
        }
        let offers = world.capture.iter().filter(|it| it.open().0.marks == Marks::Offer);
        let offers = Vec::from_iter(offers.map(|it| (it.from, it.to)));
        assert_eq!(offers, [(1, 0)].repeat(if is_busy { 3 } else { 0 }));
    }
}
