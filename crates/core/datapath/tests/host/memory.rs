//! What an agent holds after hours of churn.

use meshgate_model::{Direction, Id, Object, ObjectRef, Rule, TenantId};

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

/// The heap that gateways hold after so many projects were founded, had some VMs, and deleted everything again.
fn bytes_after_projects(projects: u64, vms: usize) -> i64 {
    let mut world = World::new();
    let layout = world.cloud.tenants[&TenantId(1)].1.clone();
    for project in 2..2 + projects {
        let tenant = TenantId(project + 1);
        let keyring = Object::Keyring(meshgate_testkit::keyring(tenant));
        world.cloud.granted = 0;
        world.edit(|cloud| {
            *cloud.objects(tenant) = if vms > 0 { layout.clone() } else { Default::default() };
            cloud.put(project, Id::SECRET, keyring);
            (0..vms).for_each(|at| _ = cloud.boot(project, 0, &format!("10.0.0.{}", 10 + at)));
        });
        world.cloud.runs_on.clear();
        world.edit(|cloud| cloud.objects(tenant).retain(|&id, _| id == Id::SECRET));
        world.now += std::time::Duration::from_secs(60);
    }
    bytes_of(Vec::from_iter(world.gateways.into_iter().map(|node| node.gateway)))
}

/// A project keeps its version and its keys for ever, but not the room that its networks and VMs took.
#[test]
fn a_gateway_keeps_little_of_a_project_that_has_deleted_everything() {
    let each = |vms| (bytes_after_projects(448, vms) - bytes_after_projects(224, vms)) / (2 * 224);
    let found = [0, 4, 40].map(each);
    assert!(found.iter().all(|&it| it < 1_500.min(found[0] + 64)), "{found:?} bytes for each");
}
