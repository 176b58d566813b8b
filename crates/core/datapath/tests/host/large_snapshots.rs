//! Snapshots whose tables are built ahead. The world has its even hosts take every snapshot in that way.

use meshgate_model::{Id, Object, ObjectRef, TenantId, Version};
use meshgate_testkit::{assert_work_is_flat, counted, measure};
use meshgate_wire::stream::{Update, UpdateKind, put_entry};

use crate::world::*;

const TENANT: TenantId = TenantId(1);

/// The next version of the tenant for host 1, which has no ingress rule and so many more copies of `other`.
fn snapshot(world: &World, other: ObjectRef, copies: u32) -> (Version, Vec<u8>) {
    let ((version, objects), mut entries) = (&world.cloud.tenants[&TENANT], Vec::new());
    for (id, object) in objects.iter().filter(|(id, _)| **id != Cloud::INGRESS) {
        put_entry(&mut entries, *id, Some(object));
    }
    let mut port = world.cloud.read(other).clone();
    port.strip_detail();
    for nth in 0..copies {
        let address = (0x0a01_0000 + nth).into();
        (port.fixed_ips[0].address, port.mac) =
            (std::net::IpAddr::V4(address), Cloud::mac_of(address));
        put_entry(&mut entries, Id(10_000 + u64::from(nth)), Some(&Object::Port(port.clone())));
    }
    (Version(version.0 + 1), entries)
}

#[test]
fn a_snapshot_that_is_built_ahead_comes_into_use_whole_and_only_when_it_is_applied() {
    let digests = [false, true].map(|builds_ahead| {
        let mut world = World::new();
        let [client, _] = [(0, "10.0.0.5"), (1, "10.0.0.6")].map(|(host, ip)| world.vm(host, ip));
        let open = world.connect(client, "10.0.0.6:80", TCP).unwrap();
        let (version, entries) = snapshot(&world, client, 3_000);
        let update =
            Update { tenant: TENANT, kind: UpdateKind::Snapshot, version, entries: &entries };
        let mut steps = 0;
        while builds_ahead && world.hosts[1].host.as_mut().unwrap().build_ahead(&update) {
            assert!(world.works(&open));
            steps += 1;
        }
        assert!(!builds_ahead || steps >= 3);
        let (now, node) = (world.now, &mut world.hosts[1]);
        node.host.as_mut().unwrap().apply(&update, now, &mut node.outputs).unwrap();
        assert!(!world.works(&open));
        world.hosts[1].host.as_ref().unwrap().digests()
    });
    assert_eq!(digests[0], digests[1]);
}

#[test]
fn a_snapshot_that_was_built_ahead_costs_no_more_to_apply_for_more_ports() {
    assert_work_is_flat([200, 4_000], |size| {
        let mut world = World::new();
        let [other, _] = [(0, "10.0.0.5"), (1, "10.0.0.6")].map(|(host, ip)| world.vm(host, ip));
        let (version, entries) = snapshot(&world, other, size as u32);
        let update =
            Update { tenant: TENANT, kind: UpdateKind::Snapshot, version, entries: &entries };
        let (now, node) = (world.now, &mut world.hosts[1]);
        let host = node.host.as_mut().unwrap();
        while host.build_ahead(&update) {}
        measure("the last step", || counted(|| host.apply(&update, now, &mut node.outputs)))
            .unwrap();
    });
}
