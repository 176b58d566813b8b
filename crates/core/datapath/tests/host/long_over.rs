//! Hosts that serve a guest under a binding that is long over, which the port's list may no longer have.

use meshgate_model::{MAX_PREVIOUS_BINDINGS, ObjectRef};

use crate::{
    late_config::seen_as,
    patience::{RANDOM, restore, resume, talking, talking_from},
    world::*,
};

/// The hosts of a prepared move, 0 and 1, miss that the guest connects a socket anew on host 2. It
/// then comes to host 1. Every gateway hears of that, and of what happens `afterwards`.
fn assert_one_translation(afterwards: impl Fn(&mut World, ObjectRef, [Cloud; 2])) {
    let (mut world, vm, all) = talking();
    let unprepared = world.cloud.clone();
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.wait(10);
    [0, 1].into_iter().for_each(|host| world.cut(host, true));
    world.network = Box::new(|it| (usize::from(it.from.max(it.to) != 2), false));
    world.edit(|cloud| cloud.bind(vm, 1));
    let activated = world.cloud.clone();
    world.edit(|cloud| cloud.bind(vm, 2));
    world.boot(vm);
    world.wait(2_000);
    let syn = Packet { kind: Kind::tcp("S", 9_999, 0), data: vec![], ..all[0].request.clone() };
    let live = seen_as(&mut world, vm, &syn).unwrap();
    assert_ne!(live, all[0].response.to);

    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1);
    afterwards(&mut world, vm, [unprepared, activated]);
    let later = seen_as(&mut world, vm, &Packet { kind: Kind::tcp("A", 10_000, 7_000), ..syn });
    assert!(later.is_none_or(|it| it == live), "{later:?} was {live}");
}

#[test]
fn a_gateway_refuses_an_outdated_table_although_the_other_host_has_left_the_list() {
    assert_one_translation(|world, vm, _| {
        (0..MAX_PREVIOUS_BINDINGS).for_each(|_| world.edit(|cloud| cloud.bind(vm, 1)));
    });
}

#[test]
fn a_gateway_refuses_an_outdated_table_although_the_port_was_unbound() {
    assert_one_translation(|world, vm, _| {
        world.edit(|cloud| {
            let last = cloud.port(vm).binding.take();
            let detail = cloud.detail(vm);
            detail.previous = last.into_iter().chain(detail.previous.clone()).collect();
        });
    });
}

#[test]
fn a_gateway_refuses_an_outdated_table_although_a_restore_erased_a_binding() {
    assert_one_translation(|world, _, [_, activated]| restore(world, &activated));
    assert_one_translation(|world, vm, [unprepared, _]| {
        restore(world, &unprepared);
        world.edit(|cloud| cloud.bind(vm, 1));
    });
}

/// Host 1 and a gateway miss that the port goes back to host 0, which a restore does if `is_erased`. The
/// guest is sent to host 1 again, where it connects a socket anew under the old binding. Then host 1 reboots.
fn assert_reboot_takes_no_older_table(
    is_erased: bool,
    before_the_connection: impl Fn(&mut World, ObjectRef),
    after_it: impl Fn(&mut World, ObjectRef),
) {
    let (mut world, vm, _) = talking_from(RANDOM);
    let backup = world.cloud.clone();
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1);
    world.cut(1, true);
    world.gateways[0].is_cut = true;
    let is_apart = |agent| agent == 1 || agent == HOSTS;
    world.network = Box::new(move |it| (usize::from(is_apart(it.from) == is_apart(it.to)), false));
    if is_erased {
        restore(&mut world, &backup);
    } else {
        world.edit(|cloud| cloud.bind(vm, 0));
    }
    world.cloud.runs_on.insert(vm, 0);
    before_the_connection(&mut world, vm);
    world.boot(vm);
    world.wait(3_000);
    let connect = |_| {
        world.wait(300);
        world.connect(vm, SERVER, TCP)
    };
    let dead = (0..8).find_map(connect).unwrap();

    after_it(&mut world, vm);
    world.cloud.runs_on.insert(vm, 1);
    world.boot(vm);
    world.wait(2_000);
    let syn = Packet { kind: Kind::tcp("S", 99, 0), data: vec![], ..dead.request.clone() };
    let live = seen_as(&mut world, vm, &syn).unwrap();
    assert_ne!(live, dead.response.to);

    world.gateways[0].is_cut = false;
    world.network = Box::new(|_| (1, false));
    world.restart(1, Disk::Blank);
    world.cut(1, false);
    resume(&mut world, vm, 1);
    let later = seen_as(&mut world, vm, &Packet { kind: Kind::tcp("A", 100, 7_000), ..syn });
    assert!(later.is_none_or(|it| it == live), "{later:?} was {live}");
}

fn prepare(world: &mut World, vm: ObjectRef) {
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.wait(10);
}

#[test]
fn a_host_that_has_served_the_guest_under_an_erased_binding_takes_no_older_table() {
    let bind = |world: &mut World, vm| world.edit(|cloud| cloud.bind(vm, 1));
    assert_reboot_takes_no_older_table(true, |_, _| {}, bind);
}

#[test]
fn a_host_takes_no_older_table_in_a_move_whose_old_host_has_rebooted_too() {
    let reboot = |world: &mut World, vm| {
        prepare(world, vm);
        world.restart(0, Disk::Blank);
    };
    assert_reboot_takes_no_older_table(true, reboot, |_, _| {});
}

#[test]
fn a_former_host_takes_no_older_table_from_one_that_it_never_asked() {
    for is_erased in [false, true] {
        assert_reboot_takes_no_older_table(is_erased, prepare, |_, _| {});
    }
}
