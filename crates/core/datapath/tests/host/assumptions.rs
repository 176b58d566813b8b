//! What the real code does where one of the rules' assumptions does not hold. Each test passes with its
//! trigger left out, and then fails with it. Run them with `--ignored`.

use meshgate_model::ObjectRef;

use crate::{
    late_config::{last_source, maroon, seen_as},
    world::*,
};

fn discover(world: &mut World, vm: ObjectRef) {
    world.inject(vm, &Packet::dhcp_discover(Default::default()).bytes());
    world.settle();
}

/// It leaves a host that is cut off together with one gateway, and comes back.
#[test]
#[ignore = "emulated VMs have no device"]
fn an_emulated_vm_that_comes_back_keeps_its_translation() {
    for has_device in [true, false] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let plug = |world: &mut World, id| has_device.then(|| world.plug(vm, id, true));
        plug(&mut world, 1);
        discover(&mut world, vm);
        world.wait(1_000);
        maroon(&mut world);
        world.edit(|cloud| cloud.bind(vm, 1));
        plug(&mut world, 1);
        discover(&mut world, vm);
        let request = world.packet(vm, SERVER, Kind::Udp);
        let live = seen_as(&mut world, vm, &request).unwrap();

        world.edit(|cloud| cloud.bind(vm, 0));
        plug(&mut world, 2);
        world.send_rarp(vm);
        let seen = seen_as(&mut world, vm, &request);
        assert!(seen.is_none_or(|it| it == live), "{seen:?} was {live}, {has_device}");
    }
}

/// Simulator seed 83001370. Host 0 has missed the port altogether, and then reads its whole history.
#[test]
#[ignore = "emulated VMs have no device"]
fn an_emulated_vms_frame_that_was_held_opens_nothing_under_a_binding_from_before_it_came() {
    for comes_in_steps in [false, true] {
        let mut world = World::new();
        world.cut(0, true);
        let vm = world.vm(0, "10.0.0.5");
        let first_binding = world.hosts[0].write_batch(&world.cloud);
        maroon(&mut world);

        world.edit(|cloud| cloud.bind(vm, 1));
        world.inject(vm, &Packet::dhcp_discover(Default::default()).bytes());
        let request = world.packet(vm, SERVER, Kind::Udp);
        let live = seen_as(&mut world, vm, &request).unwrap();

        world.edit(|cloud| cloud.bind(vm, 0));
        assert!(world.send(vm, &request).is_none());
        world.wait(100);
        if comes_in_steps {
            world.hosts[0].read_batch(&first_binding, world.now);
        }
        world.wait(600);
        let seen = last_source(&mut world);
        assert!(seen.is_none_or(|it| it == live), "{seen:?} was {live}, {comes_in_steps}");
    }
}

/// Its agent starts without its table, and the first frame that it reads is from a restarted DHCP client.
#[test]
#[ignore = "true-boot"]
fn an_emulated_vms_dhcp_client_does_not_pass_for_a_boot() {
    for restarts_client in [false, true] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        discover(&mut world, vm);
        let live = Vec::from_iter((0..20).map(|_| world.connect(vm, SERVER, TCP).unwrap()));
        world.store_down = true;
        world.restart(0, Disk::Blank);
        if restarts_client {
            discover(&mut world, vm);
        }
        world.wait(1_000);
        for fresh in (0..60).filter_map(|_| world.connect(vm, SERVER, TCP)) {
            let is_shared = live.iter().any(|it| it.response.to == fresh.response.to);
            assert!(!is_shared, "{} is shared, {restarts_client}", fresh.response.to);
        }
    }
}

/// It is saved and resumed on the same host, while the store is down and after the gateways have rebooted.
#[test]
#[ignore = "true-boot"]
fn a_resumed_guest_keeps_its_translation_without_a_timely_rarp() {
    for (rarp_after, discovers) in [(400, false), (500, false), (1, true)] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.boot(vm, 1);
        world.wait(1_000);
        let request = world.packet(vm, SERVER, Kind::Udp);
        let live = seen_as(&mut world, vm, &request).unwrap();
        world.gateways.iter_mut().for_each(|gateway| gateway.restart(world.now));
        world.store_down = true;
        world.plug(vm, 2, true);
        if discovers {
            discover(&mut world, vm);
            world.send_rarp(vm);
        }
        world.arrived.clear();
        world.inject(vm, &request.bytes());
        world.settle();
        world.wait(rarp_after);
        world.send_rarp(vm);
        let seen = last_source(&mut world);
        assert!(seen.is_none_or(|it| it == live), "{seen:?} was {live}, {rarp_after} {discovers}");
    }
}

/// The guest is announced on host 1, and falls back. Host 1 then reaches nobody until the rollback.
#[test]
fn a_guest_that_fell_back_keeps_its_translation_if_its_host_loses_its_run_folder() {
    for loses_run_folder in [false, true] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.boot(vm, 1);
        world.wait(1_000);
        world.edit(|cloud| cloud.prepare(vm, 1));
        world.wait(100);
        world.network = Box::new(|it| (usize::from(it.from != 1 || it.to < HOSTS), false));
        world.cloud.runs_on.insert(vm, 1);
        world.plug(vm, 1, true);
        world.send_rarp(vm);

        world.network = Box::new(|it| (usize::from(it.from != 1 && it.to != 1), false));
        world.cloud.runs_on.insert(vm, 0);
        if loses_run_folder {
            world.restart(0, Disk::Blank);
            world.plug(vm, 1, false);
        }
        world.wait(2_000);
        let request = world.packet(vm, SERVER, Kind::Udp);
        let live = seen_as(&mut world, vm, &request);

        world.network = Box::new(|_| (1, false));
        world.edit(|cloud| cloud.roll_back(vm));
        world.wait(2_000);
        let seen = seen_as(&mut world, vm, &request);
        assert!(seen.zip(live).is_none_or(|(seen, live)| seen == live), "{seen:?} was {live:?}");
    }
}

/// The VM is rebuilt on host 1, while its first copy runs on. The gateways have current config.
#[test]
#[ignore = "one copy runs at a time"]
fn an_evacuation_from_a_host_that_is_only_cut_off_shares_no_public_port() {
    for is_fenced in [true, false] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.boot(vm, 1);
        world.wait(1_000);
        let old = Vec::from_iter((0..20).map(|_| world.connect(vm, SERVER, TCP).unwrap()));
        world.cut(0, true);
        world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
        if is_fenced {
            world.hosts[0].kill();
        }
        world.edit(|cloud| cloud.bind(vm, 1));
        world.boot(vm, 1);
        world.wait(2_000);
        let new = Vec::from_iter((0..60).filter_map(|_| world.connect(vm, SERVER, TCP)));

        world.cloud.runs_on.insert(vm, 0);
        for seen in old.iter().filter_map(|it| world.send(vm, &it.request)) {
            assert!(
                new.iter().all(|it| it.response.to != seen.1.from),
                "{} is shared",
                seen.1.from
            );
        }
    }
}
