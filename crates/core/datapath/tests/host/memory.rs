//! What an agent holds after hours of churn.

use meshgate_model::{Direction, Object, ObjectRef, Rule};

use crate::world::*;

const VMS: usize = 8;

/// The heap that hosts and gateways hold, after a VM has been replaced and another has moved in each of
/// so many minutes.
fn bytes_after(minutes: usize) -> [i64; 2] {
    let mut world = World::new();
    let address = |at: usize| format!("10.0.{}.{}", at % 3, 10 + at % 200);
    let mut vms = Vec::from_iter((0..VMS).map(|at| world.vm(at % HOSTS, &address(at))));
    for minute in VMS..VMS + minutes {
        let gone = vms.remove(0);
        world.edit(|cloud| cloud.delete(gone.id));
        world.cloud.runs_on.remove(&gone);
        // The pool has 200 addresses, and each VM gets other ports of them than the last.
        world.cloud.granted %= 200;
        let new = world.edit(|cloud| {
            let new = cloud.boot(0, minute % HOSTS, &address(minute));
            for range in &mut cloud.detail(new).ranges {
                range.first += 64 * (minute / 100) as u16;
                range.last = range.first + 63;
            }
            new
        });
        vms.push(new);
        if minute % 3 == 0 {
            world.edit(|cloud| cloud.float(new, &format!("198.19.0.{}", 1 + minute % 40)));
        }
        let rule = Rule { group: GROUP, direction: Direction::Ingress, ..Rule::default() };
        let rule = world.edit(|cloud| cloud.add(0, Object::Rule(rule)));
        talk(&mut world, &vms);
        let (mover, to) = (vms[3], (world.cloud.runs_on[&vms[3]] + 1) % HOSTS);
        world.edit(|cloud| cloud.prepare(mover, to));
        world.wait(10);
        world.edit(|cloud| cloud.bind(mover, to));
        world.edit(|cloud| cloud.delete(rule));
        for _ in 0..60 {
            world.wait(1_000);
            for node in &mut world.gateways {
                node.gateway.confirm_config(std::time::Duration::ZERO, world.now);
            }
        }
        (world.capture, world.handshakes) = Default::default();
    }
    let World { hosts, gateways, .. } = world;
    let hosts = hosts.into_iter().map(|node| node.host).collect::<Vec<_>>();
    let gateways = gateways.into_iter().map(|node| node.gateway).collect::<Vec<_>>();
    [bytes_of(hosts), bytes_of(gateways)]
}

/// Nobody closes these connections.
fn talk(world: &mut World, vms: &[ObjectRef]) {
    for pair in vms.windows(2) {
        let neighbour = format!("{}:80", world.cloud.address(pair[1]));
        for (to, protocol) in [SERVER, &neighbour].into_iter().flat_map(|to| [(to, TCP), (to, UDP)])
        {
            assert!(world.connect(pair[0], to, protocol).is_some(), "{to} {protocol:?}");
        }
    }
}

fn bytes_of<T>(value: T) -> i64 {
    -allocation_counter::measure(|| drop(value)).bytes_current
}

/// By the first of these times, the oldest connections have expired.
#[test]
fn no_agent_grows_with_the_vms_that_it_has_seen() {
    let (early, late) = (bytes_after(4 * 60), bytes_after(24 * 60));
    for (role, at) in [("hosts", 0), ("gateways", 1)] {
        assert!(late[at] < early[at] + 8_192, "{role}: {} and then {} bytes", early[at], late[at]);
    }
}
