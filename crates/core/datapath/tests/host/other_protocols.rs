//! SCTP, DCCP and UDP-Lite have ports, although no rule or NAT looks at them.

use meshgate_model::ObjectRef;
use meshgate_wire::packet::IpHeader;

use crate::world::*;

type End = (Party, &'static str);

/// Whether it arrives, with its ports unchanged.
fn passes(world: &mut World, protocol: u8, (party, from): End, to: &str, ports: [u16; 2]) -> bool {
    let ports = ports.map(u16::to_be_bytes).concat();
    let mut packet = Vec::new();
    IpHeader { source: ip(from).into(), destination: ip(to).into(), protocol, ttl: 64 }
        .write(&mut packet, &[&ports, &[7; 28]]);
    world.arrived.clear();
    world.inject(party, &packet);
    world.settle();
    world.arrived.pop().is_some_and(|(.., seen)| seen[seen.len() - 32..].starts_with(&ports))
}

#[test]
fn a_call_admits_only_the_answers_between_its_own_ports() {
    for (protocol, is_outside) in
        [33, 132, 136].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut world = World::new();
        let (vm, other) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
        world.edit(|cloud| {
            cloud.float(vm, "198.19.0.1");
            cloud.port(other).port_security = false;
            cloud.delete(Cloud::INGRESS);
        });
        let (peer, seen_as) = match is_outside {
            true => ((Party::Outside, "203.0.113.9"), "198.19.0.1"),
            false => ((other.into(), "10.0.0.6"), "10.0.0.5"),
        };
        assert!(passes(&mut world, protocol, (vm.into(), "10.0.0.5"), peer.1, [4000, 2905]));
        for host in [2, 3] {
            let tries = [[2905, 4000], [2905, 22], [2906, 4000]];
            let passed = tries.map(|ports| passes(&mut world, protocol, peer, seen_as, ports));
            assert_eq!(passed, [true, false, false], "{protocol} {is_outside}");
            world.move_to(vm, host);
        }
    }
}

const SCTP: u8 = 132;
const PEER: End = (Party::Outside, "203.0.113.9");
const FLOATING: &str = "198.19.0.1";

/// A VM without an ingress rule has called the outside from two ports.
fn with_two_calls() -> (World, ObjectRef) {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| {
        cloud.float(vm, FLOATING);
        cloud.delete(Cloud::INGRESS);
    });
    for port in [4000, 4001] {
        assert!(passes(&mut world, SCTP, (vm.into(), "10.0.0.5"), PEER.1, [port, 2905]));
    }
    (world, vm)
}

fn admitted(world: &mut World) -> [bool; 4] {
    [[2905, 22], [0, 0], [2905, 4000], [2905, 4001]]
        .map(|it| passes(world, SCTP, PEER, FLOATING, it))
}

#[test]
fn calls_keep_their_ports_through_a_restart_and_a_lost_table() {
    for disk in [Disk::Kept, Disk::Empty, Disk::Blank] {
        let (mut world, vm) = with_two_calls();
        assert_eq!(admitted(&mut world), [false, false, true, true]);
        world.restart(0, disk);
        world.send_rarp(vm);
        world.wait(2_000);
        assert_eq!(admitted(&mut world), [false, false, true, true]);
    }
}

#[test]
fn a_call_without_ports_admits_none() {
    let (mut world, vm) = with_two_calls();
    assert!(passes(&mut world, SCTP, (vm.into(), "10.0.0.5"), PEER.1, [0, 0]));
    assert_eq!(admitted(&mut world), [false, false, true, true]);
}

#[test]
fn a_peers_call_ends_with_its_rule_beside_the_vms_own() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.float(vm, FLOATING));
    let own = (vm.into(), "10.0.0.5");
    assert!(passes(&mut world, SCTP, own, PEER.1, [4000, 2905]));
    assert!(passes(&mut world, SCTP, PEER, FLOATING, [2905, 4001]));
    assert!(passes(&mut world, SCTP, own, PEER.1, [4001, 2905]));
    world.edit(|cloud| cloud.delete(Cloud::INGRESS));
    assert_eq!(admitted(&mut world), [false, false, true, false]);
}

#[test]
fn a_floating_ips_next_vm_gets_no_answer_to_the_formers_calls() {
    let mut world = World::new();
    let (former, next) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.edit(|cloud| cloud.float(former, FLOATING));
    assert!(passes(&mut world, SCTP, (former.into(), "10.0.0.5"), PEER.1, [4000, 2905]));
    world.edit(|cloud| {
        cloud.detail(former).floating.clear();
        cloud.float(next, FLOATING);
    });
    assert_eq!(admitted(&mut world), [true, true, false, true]);
}
