//! SCTP, DCCP and UDP-Lite have ports, although no rule or NAT looks at them.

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
    meshgate_testkit::expect_failure("sctp-is-not-tracked-by-its-ports", call_and_try_other_ports);
}

fn call_and_try_other_ports() {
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
