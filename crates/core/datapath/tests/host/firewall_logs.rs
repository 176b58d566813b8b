//! Each verdict that a log selects gets one line, at the port that gave it.

use meshgate_model::{Log, Object, ObjectRef};

use crate::{stale_routes::behind_its_back, world::*};

/// A client on host 0, and a server with a floating IP on host 1.
fn logged() -> (World, ObjectRef, ObjectRef) {
    let mut world = World::new();
    let (client, server) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.edit(|cloud| {
        cloud.float(server, "198.19.0.1");
        cloud.add(
            0,
            Object::Log(Log { enabled: true, accepted: true, dropped: true, ..Log::default() }),
        );
    });
    (world, client, server)
}

/// Whether each of the server's lines since the last look is of an acceptance, and of egress.
fn lines(world: &mut World) -> Vec<(bool, bool)> {
    let log = world.hosts[1].hypervisor.firewall_log.drain(..);
    log.map(|it| (it.is_accepted, it.is_egress)).collect()
}

#[test]
fn a_host_that_is_behind_logs_what_it_has_held_and_dropped() {
    let (mut world, client, _) = logged();
    world.edit(|cloud| cloud.delete(Cloud::INGRESS));
    world.cut(1, true);
    world.edit(|cloud| cloud.add(0, Object::Network(Default::default())));
    let packet = world.packet(client, "10.0.0.6:22", Kind::Udp);
    assert_eq!(world.send(client, &packet), None);
    world.wait(300);
    world.cut(1, false);
    assert_eq!(lines(&mut world), [(false, false)]);
}

#[test]
fn a_stateless_port_logs_each_datagram_that_comes_by_its_floating_ip() {
    let (mut world, _, server) = logged();
    world.edit(|cloud| cloud.port(server).is_stateless = true);
    world.connect(Party::Outside, "198.19.0.1:514", UDP).unwrap();
    assert_eq!(lines(&mut world), [(true, false), (true, true), (true, false)]);
}

#[test]
fn refused_answers_and_segments_without_a_connection_are_logged() {
    let (mut world, client, _) = logged();
    let open = world.connect(client, "10.0.0.6:7600", UDP).unwrap();
    assert_eq!(lines(&mut world), [(true, false)]);
    world.edit(|cloud| cloud.delete(Cloud::INGRESS));
    assert!(!world.server_speaks(&open));
    let scan = world.packet(Party::Outside, "198.19.0.1:22", Kind::tcp("A", 1, 1));
    assert_eq!(world.send(Party::Outside, &scan), None);
    assert_eq!(lines(&mut world), [(false, true), (false, false)]);
}

#[test]
fn a_port_does_not_log_the_verdict_of_a_stale_senders_rules_as_its_own() {
    let (mut world, _, server) = logged();
    let open = world.connect(server, "10.0.0.5:7600", UDP).unwrap();
    lines(&mut world);
    behind_its_back(&mut world, |cloud| cloud.delete(Cloud::INGRESS));
    assert!(!world.server_speaks(&open));
    assert_eq!(lines(&mut world), []);
}
