//! Namespaces whose devices come without an alias, so that nobody reports their runs.

use meshgate_model::ObjectRef;

use crate::{
    late_config::{maroon, seen_as},
    patience::restore,
    world::*,
};

/// A port on host 0 that has had no run.
fn unused_port() -> (World, ObjectRef) {
    let mut world = World::new();
    world.hosts[0].hypervisor.lacks_hook = true;
    let vm = world.vm(0, "10.0.0.5");
    world.hosts[0].hypervisor.lacks_hook = false;
    (world, vm)
}

fn calls_out(world: &mut World, vm: ObjectRef) -> [bool; 2] {
    world.send_rarp(vm);
    world.wait(1_000);
    [TCP, UDP].map(|it| {
        world.arrived.clear();
        world.connect(vm, SERVER, it).is_some()
    })
}

#[test]
fn a_host_that_has_missed_a_run_elsewhere_gives_its_flows_no_second_translation() {
    let mut wrong = Vec::new();
    for case in 0..8 {
        let [has_run_here, boots_elsewhere, has_stale_gateway] = [1, 2, 4].map(|it| case & it != 0);
        let (mut world, vm) = unused_port();
        let requests = [(); 3].map(|()| world.packet(vm, SERVER, Kind::Udp));
        if has_run_here {
            world.plug_bare_device(vm, 0);
            seen_as(&mut world, vm, &requests[0]).unwrap();
        }
        world.cut(0, true);
        world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
        if has_stale_gateway {
            maroon(&mut world);
        }

        world.edit(|cloud| cloud.bind(vm, 1));
        match boots_elsewhere {
            true => world.boot(vm),
            false => world.plug_bare_device(vm, 1),
        }
        let wait = |it| (0..100).find_map(|_| seen_as(&mut world, vm, it)).unwrap();
        let live = requests.each_ref().map(wait);

        world.hosts[0].hypervisor.lacks_hook = true;
        world.edit(|cloud| cloud.bind(vm, 0));
        world.hosts[0].hypervisor.lacks_hook = false;
        world.plug_bare_device(vm, 0);
        for is_healed in [false, true] {
            if is_healed {
                world.gateways[0].is_cut = false;
                world.network = Box::new(|_| (1, false));
                world.cut(0, false);
            }
            for (request, live) in requests.iter().zip(live).rev() {
                let seen = seen_as(&mut world, vm, request);
                // The gateways have two lives' translations of that socket.
                let is_disputed = has_run_here && boots_elsewhere && *request == requests[0];
                if seen != Some(live) && (is_healed && !is_disputed || seen.is_some()) {
                    wrong.push((case, is_healed, live, seen));
                }
            }
        }
    }
    assert_eq!(wrong, []);
}

#[test]
fn a_bare_device_sends_datagrams_once_the_store_or_all_gateways_have_answered() {
    for (is_cut, is_gateway_dead) in [(true, false), (false, true), (true, true)] {
        let (mut world, vm) = unused_port();
        let neighbour = world.vm(0, "10.0.0.6");
        world.cut(0, is_cut);
        world.gateways[0].is_dead = is_gateway_dead;
        // A host notices a dead gateway only once it has used one.
        calls_out(&mut world, neighbour);
        for device in ["first", "second"] {
            world.plug_bare_device(vm, 0);
            world.wait(10);
            if !is_cut {
                world.hosts[0].hear_relay(world.now);
            }
            let expected = [true, !(is_cut && is_gateway_dead)];
            assert_eq!(calls_out(&mut world, vm), expected, "{is_cut} {is_gateway_dead} {device}");
        }
    }
}

#[test]
fn a_port_counts_as_never_run_only_while_its_hosts_record_is_unbroken() {
    let breaks: [fn(&mut World, ObjectRef); 4] = [
        |_, _| {},
        |world, _| world.restart(0, Disk::Blank),
        |world, vm| world.edit(|cloud| cloud.bind(vm, 0)),
        |world, _| restore(world, &world.cloud.clone()),
    ];
    for (case, break_record) in breaks.into_iter().enumerate() {
        let (mut world, vm) = unused_port();
        world.restart(0, Disk::Empty);
        break_record(&mut world, vm);
        world.revert(vm, 0);
        assert_eq!(calls_out(&mut world, vm), [true; 2], "{case}, from a snapshot");

        let (mut world, vm) = unused_port();
        world.restart(0, Disk::Empty);
        break_record(&mut world, vm);
        // Only a first run opens a connection without a term from the store.
        world.cut(0, true);
        world.plug_bare_device(vm, 0);
        assert_eq!(calls_out(&mut world, vm), [case == 0; 2], "{case}");
        world.cut(0, false);
        assert_eq!(calls_out(&mut world, vm), [true; 2], "{case}");
    }
}

#[test]
fn a_host_that_has_missed_a_run_elsewhere_uses_no_tcp_flow_from_before_that() {
    let (mut world, vm) = unused_port();
    world.plug_bare_device(vm, 0);
    let old = world.connect(vm, SERVER, TCP).unwrap();
    world.plug_bare_device(vm, 0);
    assert!(world.works(&old), "the gateways have confirmed its table");

    world.cut(0, true);
    world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
    world.edit(|cloud| cloud.bind(vm, 1));
    world.boot(vm);
    world.hosts[0].hypervisor.lacks_hook = true;
    world.edit(|cloud| cloud.bind(vm, 0));
    world.hosts[0].hypervisor.lacks_hook = false;
    world.plug_bare_device(vm, 0);
    world.send_rarp(vm);
    world.network = Box::new(|_| (1, false));
    world.store_down = true;
    world.cut(0, false);
    world.wait(2_000);
    // On the other host, that socket may have had a connection from another public port.
    assert!(!world.client_speaks(&old));
}

#[test]
fn a_guest_that_has_booted_since_its_bare_device_recovers_only_its_own_datagrams() {
    let (mut world, vm) = unused_port();
    world.plug_bare_device(vm, 0);
    (0..3).for_each(|_| _ = world.connect(vm, SERVER, UDP).unwrap());
    world.boot(vm);
    let own = world.connect(vm, SERVER, UDP).unwrap();
    world.restart(0, Disk::Empty);
    world.send_rarp(vm);
    world.wait(1_000);
    assert!(world.works(&own));
    assert_eq!(world.count("flows_recovered"), 1);
}

/// The guest boots on host 1 and calls out, while host 0 hears nobody. The store then goes back to before that.
fn run_elsewhere_and_restore(world: &mut World, vm: ObjectRef) -> Vec<Connection> {
    let backup = world.cloud.clone();
    world.cut(0, true);
    world.network = Box::new(|it| (usize::from(it.from != 0 && it.to != 0), false));
    world.edit(|cloud| cloud.bind(vm, 1));
    world.boot(vm);
    world.wait(1_000);
    let open = (0..40).map(|_| world.connect(vm, SERVER, TCP).unwrap()).collect();
    restore(world, &backup);
    open
}

fn takes_a_port_of(world: &mut World, vm: ObjectRef, lost: &[Connection]) -> bool {
    world.send_rarp(vm);
    world.wait(3_000);
    let new = Vec::from_iter((0..40).map(|_| world.connect(vm, SERVER, TCP).unwrap()));
    new.iter().any(|new| lost.iter().any(|it| it.response.to == new.response.to))
}

/// Simulator seed 7000024000087.
#[test]
fn a_run_that_seemed_the_first_takes_no_port_of_one_that_a_restore_has_erased() {
    let (mut world, vm) = unused_port();
    let lost = run_elsewhere_and_restore(&mut world, vm);
    world.revert(vm, 0);
    world.send_rarp(vm);
    world.hosts[1].kill();
    world.network = Box::new(|_| (1, false));
    world.cut(0, false);
    assert!(!takes_a_port_of(&mut world, vm, &lost));
}

#[test]
fn a_bare_device_that_comes_after_a_restore_takes_no_port_of_a_run_which_that_has_erased() {
    let (mut world, vm) = unused_port();
    world.plug_bare_device(vm, 0);
    world.connect(vm, SERVER, UDP).unwrap();
    let lost = run_elsewhere_and_restore(&mut world, vm);
    world.hosts[1].kill();
    world.network = Box::new(|_| (1, false));
    world.cut(0, false);
    world.wait(3_000);
    world.plug_bare_device(vm, 0);
    assert!(!takes_a_port_of(&mut world, vm, &lost));

    let open = world.connect(vm, SERVER, TCP).unwrap();
    world.plug_bare_device(vm, 0);
    assert!(world.works(&open), "its table has a term from after the restore");
}
