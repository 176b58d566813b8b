//! Connections go on although a host could not tell under which binding it served the guest.

use std::time::Duration;

use crate::world::*;

fn hear_relay(world: &mut World, host: usize) {
    world.hosts[host].host.as_mut().unwrap().heard_relay(Duration::ZERO, world.now);
    world.wait(100);
}

/// Host 0 learns of its table's place only when a move back to it is already prepared.
#[test]
fn a_table_that_may_belong_to_a_prepared_move_is_kept_for_it() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.store_down = true;
    world.boot(vm, 1);
    world.boot(vm, 2);
    let connection = world.connect(vm, SERVER, TCP).unwrap();
    world.edit(|cloud| cloud.bind(vm, 1));
    world.edit(|cloud| cloud.prepare(vm, 0));
    world.wait(10);
    hear_relay(&mut world, 0);
    world.wait(700_000);

    world.edit(|cloud| cloud.bind(vm, 0));
    hear_relay(&mut world, 0);
    assert!(world.works(&connection));
}
