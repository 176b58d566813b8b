//! A host comes back on a disk that still has a deleted port. No relay calls that a revocation.

use meshgate_model::{Direction, Object, ObjectRef, Remote, Revocations, Rule, Version};

use crate::{
    witnesses::{isolate, passes, revoked_at, tell},
    world::*,
};

const SERVER: &str = "10.0.0.5:7";

struct Cast {
    server: ObjectRef,
    /// A member of the group, on the server's host.
    neighbour: ObjectRef,
    /// A VM on host 1 that forwards for others.
    hop: ObjectRef,
    deleted: ObjectRef,
}

/// Only members of a group may call the server on host 0. One, on `host`, is deleted, and a VM that is
/// no member gets its address. Host 2 misses that, and host 0 reboots on a disk from before.
fn rebooted(host: usize, spare_ports: u8, island: &'static [usize]) -> (World, Cast) {
    let mut world = World::new();
    let (server, neighbour) = (world.vm(0, "10.0.0.5"), world.vm(0, "10.0.0.6"));
    let hop = world.vm(1, "10.0.0.7");
    world.edit(|cloud| {
        (0..spare_ports).for_each(|n| _ = cloud.boot(0, 1, &format!("10.0.1.{}", n + 2)));
        (cloud.port(hop).port_security, cloud.port(hop).groups) = (false, Default::default());
        let (direction, remote) = (Direction::Ingress, Remote::Group(GROUP));
        let rule = Rule { group: GROUP, direction, remote, ..Rule::default() };
        cloud.put(0, Cloud::INGRESS, Object::Rule(rule));
    });
    let deleted = world.vm(host, "10.0.0.9");
    let (old, port) = (world.hosts[0].copy_disk(), world.cloud.read(deleted).clone());
    world.cut(2, true);
    world.hosts[0].is_cut = true;
    world.edit(|cloud| cloud.delete(deleted.id));
    let heir = world.vm(1, "10.0.0.9");
    world.edit(|cloud| cloud.port(heir).groups.clear());
    // The world makes a VM's packets from its port. No agent is sent this.
    world.cloud.tenants.get_mut(&deleted.tenant).unwrap().1.insert(deleted.id, Object::Port(port));
    tell(&mut world, 1..HOSTS + 2, &revoked_at(Version::ZERO));
    isolate(&mut world, island);
    world.hosts[0].reboot_on(old, world.now);
    tell(&mut world, [0], &Revocations::default());
    (world, Cast { server, neighbour, hop, deleted })
}

/// Whether a packet with the address of `source` reaches the server by way of the VM that forwards.
fn is_passed_on(world: &mut World, cast: &Cast, source: ObjectRef) -> bool {
    let packet = world.packet(source, SERVER, Kind::Udp);
    world.arrived.clear();
    world.inject(cast.hop, &packet.bytes());
    world.wait(800);
    world.arrival().is_some()
}

#[test]
fn the_next_owner_of_a_deleted_members_address_is_not_taken_for_a_member() {
    for spare_ports in [0, 250] {
        let (mut world, cast) = rebooted(1, spare_ports, &[0, 1]);
        assert!(!is_passed_on(&mut world, &cast, cast.deleted));
        assert!(is_passed_on(&mut world, &cast, cast.neighbour));
    }
}

/// Host 1 is as stale as the disk, and the gateway cannot say which ports are left.
#[test]
fn nor_if_only_a_gateway_knows_of_later_changes() {
    let mut world = World::new();
    let (_, hop, member) =
        (world.vm(0, "10.0.0.5"), world.vm(0, "10.0.0.7"), world.vm(1, "10.0.0.9"));
    world.edit(|cloud| {
        cloud.port(hop).port_security = false;
        let (direction, remote) = (Direction::Ingress, Remote::Group(GROUP));
        let rule = Rule { group: GROUP, direction, remote, ..Rule::default() };
        cloud.put(0, Cloud::INGRESS, Object::Rule(rule));
    });
    let (old, packet) = (world.hosts[0].copy_disk(), world.packet(member, SERVER, Kind::Udp));
    world.edit(|cloud| cloud.delete(member.id));
    tell(&mut world, 1..HOSTS + 2, &revoked_at(Version::ZERO));
    isolate(&mut world, &[0, HOSTS]);
    world.hosts[0].is_cut = true;
    world.hosts[0].reboot_on(old, world.now);
    tell(&mut world, [0], &Revocations::default());
    world.wait(1_000);
    assert!(world.send(hop, &packet).is_none() && passes(&mut world, hop, SERVER));
}

#[test]
fn a_deleted_port_carries_nothing_on_that_host_or_from_a_stale_one() {
    let cases: [(_, &[_]); 3] = [(0, &[0, 1]), (0, &[0, HOSTS]), (2, &[0, 1, 2])];
    for (host, island) in cases {
        let (mut world, cast) = rebooted(host, 0, island);
        for restarts in [true, false] {
            assert!(!passes(&mut world, cast.deleted, SERVER), "{island:?}");
            assert!(!passes(&mut world, cast.server, "10.0.0.9:7"), "{island:?}");
            assert!(passes(&mut world, cast.neighbour, SERVER), "{island:?}");
            if restarts {
                isolate(&mut world, &[0, 2]);
                world.hosts[0].restart_unconfirmed(world.now);
                tell(&mut world, [0], &Revocations::default());
            }
        }
    }
}

#[test]
fn a_stale_host_does_not_call_the_address_by_way_of_a_vm_that_forwards() {
    let mut world = World::new();
    let (client, hop) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    let [deleted, _] = ["10.0.1.8", "10.0.1.9"].map(|address| world.vm(2, address));
    world.edit(|cloud| {
        let (direction, remote) = (Direction::Egress, Remote::Group(GROUP));
        let rule = Rule { group: GROUP, direction, remote, ..Rule::default() };
        cloud.put(0, Cloud::EGRESS, Object::Rule(rule));
        cloud.port(hop).port_security = false;
        cloud.route(ROUTER, "10.0.1.8/31", "10.0.0.6");
    });
    let calls =
        |world: &mut World| ["10.0.1.8:7", "10.0.1.9:7"].map(|to| passes(world, client, to));
    assert_eq!(calls(&mut world), [true; 2]);
    world.cut(0, true);
    world.edit(|cloud| cloud.delete(deleted.id));
    tell(&mut world, 1..HOSTS + 2, &revoked_at(Version::ZERO));
    assert_eq!(calls(&mut world), [false, true]);
}
