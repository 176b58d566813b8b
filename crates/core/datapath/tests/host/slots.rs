//! More ports than a host's rollback guard has room for.

use meshgate_model::{Id, Object, ObjectRef, TenantId};

use crate::world::*;

/// Binds so many ports of the second tenant to the first host.
pub fn crowd(world: &mut World, count: usize) -> Vec<Id> {
    world.edit(|cloud| {
        let model = cloud.boot(1, 0, "10.0.0.9");
        cloud.detail(model).ranges = [].into();
        let mut port = cloud.read(model).clone();
        port.fixed_ips.clear();
        (1..count).map(|_| cloud.add(1, Object::Port(port.clone()))).chain([model.id]).collect()
    })
}

fn remove(world: &mut World, ports: &[Id]) {
    world.edit(|cloud| {
        cloud.objects(TenantId(2)).retain(|id, _| !ports.contains(id));
        cloud.runs_on.retain(|vm: &ObjectRef, _| !ports.contains(&vm.id));
        cloud.add(1, Object::Router(Default::default()));
    });
}

#[test]
fn a_port_that_found_the_host_full_works_once_there_is_room() {
    let mut world = World::new();
    let client = world.vm(1, "10.0.0.5");
    let others = crowd(&mut world, 4100);
    world.vm(0, "10.0.0.6");
    assert!(world.connect(client, "10.0.0.6:80", TCP).is_none());
    remove(&mut world, &others);
    world.wait(1000);
    assert!(world.connect(client, "10.0.0.6:80", TCP).is_some());
}

#[test]
fn ports_that_have_come_and_gone_leave_room_after_a_restart() {
    let mut world = World::new();
    let client = world.vm(1, "10.0.0.5");
    let others = crowd(&mut world, 4100);
    world.vm(0, "10.0.0.6");
    remove(&mut world, &others);
    world.restart(0, Disk::Kept);
    world.wait(1000);
    assert!(world.connect(client, "10.0.0.6:80", TCP).is_some());
}
