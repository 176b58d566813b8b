//! A guest that runs on through a restore which binds its port to the host that it has left.

use crate::{
    late_config::{last_source, seen_as},
    patience::{restore, resume, talking},
    world::*,
};

#[test]
fn what_it_sends_just_after_the_restore_gets_no_translation_from_the_backups_host() {
    for (wait, is_late) in [(0, false), (500, false), (1_500, false), (0, true), (500, true)] {
        let (mut world, vm, _) = talking();
        let backup = world.cloud.clone();
        world.edit(|cloud| cloud.bind(vm, 1));
        resume(&mut world, vm, 1, 1);
        let request = world.packet(vm, SERVER, Kind::Udp);
        world.cut(0, is_late);
        restore(&mut world, &backup);
        world.wait(wait);
        world.arrived.clear();
        world.inject_at(1, vm, &request.bytes());
        world.settle();
        world.cut(0, false);
        world.wait(2_000);
        let first = last_source(&mut world);
        world.edit(|cloud| cloud.bind(vm, 1));
        world.plug(vm, 1, false);
        world.wait(2_000);
        let later = seen_as(&mut world, vm, &request).unwrap();
        assert!(first.is_none_or(|it| it == later), "{later} was {first:?}: {wait} {is_late}");
    }
}

#[test]
fn a_guest_that_is_moved_back_to_the_backups_host_keeps_its_connections() {
    let (mut world, vm, all) = talking();
    let backup = world.cloud.clone();
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1, 1);
    assert!(world.works(&all[0]));
    restore(&mut world, &backup);
    resume(&mut world, vm, 0, 2);
    meshgate_testkit::expect_failure("C40", || assert!(world.works(&all[0])));
}
