//! What one tenant's packets can make its host do.

use meshgate_model::{Floating, Forward, ObjectRef};

use crate::world::*;

fn forward(world: &mut World, vm: ObjectRef, public: &str) {
    let private = world.cloud.address(vm).into();
    let via = Floating { router: ROUTER, public: ip(public).into(), private };
    let ports = (500, 500);
    let forward = Forward { via, protocol: 17, public_ports: ports, private_ports: ports };
    world.edit(|cloud| cloud.detail(vm).forwards.push(forward));
}

#[test]
fn one_small_fragment_releases_a_bounded_amount_of_work() {
    let mut world = World::new();
    // The API no longer takes such an MTU, but a network may have it from before.
    world.edit(|cloud| cloud.add_network(0, 1, 68));
    let (sender, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.1.5"));
    let mut packet = world.packet(sender, "10.0.1.5:7", Kind::Udp);
    (packet.data, packet.may_split) = (vec![0; 60_000], true);
    let pieces = packet.pieces(30_008);
    (0..25).for_each(|_| world.inject(sender, &pieces[1]));
    world.inject(sender, &pieces[0]);
    world.settle();
    let sent = world.count("tunnel_sent");
    assert!((1..2_000).contains(&sent), "{sent} pieces");
}

#[test]
fn a_flood_at_a_forwarded_port_causes_few_renewals_and_leaves_room_for_another_tenants() {
    let mut world = World::with_table(16 << 20);
    let [victim, bystander] = [0, 1].map(|it| world.edit(|cloud| cloud.boot(it, 0, "10.0.0.5")));
    forward(&mut world, victim, "198.19.0.1");
    let stream = world.connect(bystander, "203.0.113.9:7", UDP).unwrap();
    world.wait(25_000);
    for port in 1..=30_000 {
        let from = format!("203.0.113.7:{port}").parse().unwrap();
        let packet = Packet::new(from, "198.19.0.1:500".parse().unwrap(), Kind::Udp);
        world.send(Party::Outside, &packet);
        world.capture.clear();
    }
    assert!(world.count("record_renewals_sent") < 10_000);
    assert!(world.server_speaks(&stream));
}

/// Each host has a budget of its own, and a gateway takes what all of them send ahead of tenants' packets.
#[test]
fn a_flood_at_forwarded_ports_of_many_hosts_costs_a_gateway_no_more_than_at_one() {
    let mut world = World::with_table(16 << 20);
    for host in 0..HOSTS {
        let victim = world.vm(host, &format!("10.0.0.{}", 5 + host));
        forward(&mut world, victim, &format!("198.19.0.{}", 1 + host));
    }
    let bystander = world.edit(|cloud| cloud.boot(1, 0, "10.0.0.5"));
    forward(&mut world, bystander, "198.19.0.99");
    for port in 1..=30_000 {
        let from = format!("203.0.113.7:{port}").parse().unwrap();
        let to = format!("198.19.0.{}:500", 1 + port % HOSTS).parse().unwrap();
        world.send(Party::Outside, &Packet::new(from, to, Kind::Udp));
        world.capture.clear();
    }
    let renewals = world.count("record_renewals_sent");
    assert!(renewals < 10_000, "{renewals}");
    let opens = |world: &mut World, to: &str| {
        let packet = Packet::new("203.0.113.8:7".parse().unwrap(), to.parse().unwrap(), Kind::Udp);
        world.send(Party::Outside, &packet).is_some()
    };
    assert!(opens(&mut world, "198.19.0.99:500") && !opens(&mut world, "198.19.0.1:500"));
    world.wait(600);
    assert!(opens(&mut world, "198.19.0.1:500"));
}

#[test]
fn a_flood_at_some_hosts_leaves_the_tenants_quiet_forwarded_port_on_another_its_callers() {
    let mut world = World::with_table(16 << 20);
    for host in 0..HOSTS {
        let vm = world.vm(host, &format!("10.0.0.{}", 5 + host));
        forward(&mut world, vm, &format!("198.19.0.{}", 1 + host));
    }
    let mut opens = |port: usize, host: usize| {
        let from = format!("203.0.113.7:{port}").parse().unwrap();
        let to = format!("198.19.0.{}:500", 1 + host).parse().unwrap();
        world.capture.clear();
        world.send(Party::Outside, &Packet::new(from, to, Kind::Udp)).is_some()
    };
    (1..=15_000).for_each(|port| _ = opens(port, 1 + port % (HOSTS - 1)));
    assert_eq!((1..=1_000).filter(|&port| opens(port, 0)).count(), 64);
}

#[test]
fn a_flow_has_one_renewal_under_way() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let stream = world.connect(vm, "203.0.113.9:7", UDP).unwrap();
    world.wait(25_000);
    (0..100).for_each(|_| world.inject(Party::Outside, &stream.response.bytes()));
    world.settle();
    assert_eq!(world.arrived.len(), 100);
    assert!(world.count("record_renewals_sent") <= 2);
}

/// Nothing writes to the store here, so sessions have no date.
#[test]
fn an_exchange_after_a_short_pause_costs_no_more_packets_than_any_other() {
    let mut world = World::new();
    let (client, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    let standing = world.connect(client, "10.0.0.6:80", TCP).unwrap();
    world.wait(5_000);
    world.handshakes.clear();
    assert!(world.client_speaks(&standing) && world.server_speaks(&standing));
    let extra = world.handshakes.len();
    assert!(extra <= 2, "{extra}");
    meshgate_testkit::expect_failure("handshake-after-a-pause", || assert_eq!(extra, 0));
}

/// What that handshake is for. Under the old session, the peer could not tell this packet from a replay.
#[test]
fn the_first_packet_after_a_pause_reaches_a_peer_that_has_lost_its_sessions_meanwhile() {
    let mut world = World::new();
    let (client, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.connect(client, "10.0.0.6:80", TCP).unwrap();
    world.hosts[1].sessions = Default::default();
    world.restart(1, Disk::Kept);
    world.wait(5_000);
    assert!(world.connect(client, "10.0.0.6:80", UDP).is_some());
}
