//! Guests and hypervisors that do not behave as they usually do.

use crate::{
    late_config::{last_source, maroon, seen_as},
    patience::{resume, talking},
    world::*,
};

/// It leaves a host that is cut off together with one gateway, and comes back.
#[test]
fn an_emulated_vm_that_comes_back_keeps_its_translation() {
    let (mut world, vm, _) = talking();
    maroon(&mut world);
    world.edit(|cloud| cloud.bind(vm, 1));
    world.boot(vm);
    let request = world.packet(vm, SERVER, Kind::Udp);
    let live = seen_as(&mut world, vm, &request).unwrap();

    world.move_to(vm, 0);
    let seen = seen_as(&mut world, vm, &request);
    assert!(seen.is_none_or(|it| it == live), "{seen:?} was {live}");
}

/// Simulator seed 83001370. Host 0 has missed the port altogether, and then reads its whole history.
#[test]
fn an_emulated_vms_frame_that_was_held_opens_nothing_under_a_binding_from_before_it_came() {
    for comes_in_steps in [false, true] {
        let mut world = World::new();
        world.cut(0, true);
        let vm = world.vm(0, "10.0.0.5");
        let first_binding = world.hosts[0].write_batch(&world.cloud);
        maroon(&mut world);

        world.edit(|cloud| cloud.bind(vm, 1));
        world.boot(vm);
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
fn an_emulated_vms_dhcp_client_does_not_pass_for_a_boot() {
    for restarts_client in [false, true] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.discover(vm);
        let live = Vec::from_iter((0..20).map(|_| world.connect(vm, SERVER, TCP).unwrap()));
        world.store_down = true;
        world.restart(0, Disk::Blank);
        if restarts_client {
            world.discover(vm);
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
fn a_resumed_guest_keeps_its_translation_without_a_timely_rarp() {
    for (rarp_after, discovers) in [(400, false), (500, false), (1, true), (5_000, true)] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.boot(vm);
        world.wait(1_000);
        let request = world.packet(vm, SERVER, Kind::Udp);
        let live = seen_as(&mut world, vm, &request).unwrap();
        world.gateways.iter_mut().for_each(|gateway| gateway.restart(world.now));
        world.store_down = true;
        world.resume(vm);
        if discovers {
            world.discover(vm);
        }
        world.arrived.clear();
        world.inject(vm, &request.bytes());
        world.settle();
        world.wait(rarp_after);
        world.send_rarp(vm);
        let seen = last_source(&mut world).or_else(|| seen_as(&mut world, vm, &request));
        assert!(seen.is_none_or(|it| it == live), "{seen:?} was {live}, {rarp_after} {discovers}");
    }
}

/// It is saved over a reboot of its host, while the store is down and the gateways reboot too. Returns
/// whether its socket has no second translation.
fn keeps_translation_with_no_witness(rarp_after: u64, discovers: bool) -> bool {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.boot(vm);
    world.wait(2_000);
    let request = world.packet(vm, SERVER, Kind::Udp);
    let live = seen_as(&mut world, vm, &request).unwrap();
    world.gateways.iter_mut().for_each(|gateway| gateway.restart(world.now));
    world.store_down = true;
    world.restart(0, Disk::Blank);
    world.resume(vm);
    if discovers {
        world.discover(vm);
    }
    world.arrived.clear();
    world.inject(vm, &request.bytes());
    world.settle();
    world.wait(rarp_after);
    world.send_rarp(vm);
    let seen = last_source(&mut world).or_else(|| seen_as(&mut world, vm, &request));
    seen.is_none_or(|it| it == live)
}

#[test]
fn the_last_of_qemus_announcements_is_enough() {
    for (rarp_after, discovers) in [(1, false), (800, false), (1, true), (800, true)] {
        assert!(
            keeps_translation_with_no_witness(rarp_after, discovers),
            "{rarp_after} {discovers}"
        );
    }
}

#[test]
fn a_resumed_guest_that_nobody_announces_or_remembers_keeps_its_translation() {
    assert!(keeps_translation_with_no_witness(5_000, false));
}

/// The guest is announced on host 1, and falls back. Host 1 then reaches nobody until the rollback.
#[test]
fn a_guest_that_fell_back_keeps_its_translation_if_its_host_loses_its_run_folder() {
    for loses_run_folder in [false, true] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.boot(vm);
        world.wait(1_000);
        world.edit(|cloud| cloud.prepare(vm, 1));
        world.wait(100);
        world.network = Box::new(|it| (usize::from(it.from != 1 || it.to < HOSTS), false));
        world.cloud.runs_on.insert(vm, 1);
        world.resume(vm);
        world.send_rarp(vm);

        world.network = Box::new(|it| (usize::from(it.from != 1 && it.to != 1), false));
        world.cloud.runs_on.insert(vm, 0);
        if loses_run_folder {
            world.restart(0, Disk::Blank);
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
fn an_evacuation_from_a_host_that_is_only_cut_off_shares_no_public_port() {
    for is_fenced in [true, false] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.boot(vm);
        world.wait(1_000);
        let old = Vec::from_iter((0..20).map(|_| world.connect(vm, SERVER, TCP).unwrap()));
        world.cut(0, true);
        world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
        if is_fenced {
            world.hosts[0].kill();
        }
        world.edit(|cloud| cloud.bind(vm, 1));
        world.boot(vm);
        world.wait(2_000);
        let new = Vec::from_iter((0..60).filter_map(|_| world.connect(vm, SERVER, TCP)));

        world.cloud.runs_on.insert(vm, 0);
        assert!(!new.is_empty());
        for connection in &old {
            assert_eq!(world.send(vm, &connection.request), None, "{is_fenced}");
        }
    }
}

/// The same as the first test, but no RARP comes. Without the hook, its host sees no sign that it was away.
#[test]
fn a_guest_that_comes_back_unannounced_gets_no_second_translation_with_or_without_a_name() {
    for lacks_hook in [false, true] {
        let (mut world, vm, _) = talking();
        maroon(&mut world);
        world.edit(|cloud| cloud.bind(vm, 1));
        world.boot(vm);
        let request = world.packet(vm, SERVER, Kind::Udp);
        seen_as(&mut world, vm, &request).unwrap();

        world.hosts[0].hypervisor.lacks_hook = lacks_hook;
        world.edit(|cloud| cloud.bind(vm, 0));
        assert_eq!(seen_as(&mut world, vm, &request), None);
        let nameless = world.hosts[0].host.as_ref().unwrap().ports_without_run();
        assert_eq!(nameless.count(), usize::from(lacks_hook));
    }
}

#[test]
fn a_guest_whose_table_is_lost_has_no_nat_until_the_store_is_back() {
    for is_resumed in [false, true] {
        let (mut world, vm, all) = talking();
        world.edit(|cloud| cloud.float(vm, "198.19.0.1"));
        world.store_down = true;
        world.restart(0, Disk::Blank);
        if is_resumed {
            world.resume(vm);
        }
        assert_eq!(seen_as(&mut world, vm, &all[1].request), None);
        assert!(world.connect(vm, SERVER, TCP).is_none());
        world.wait(400_000);
        assert_eq!(seen_as(&mut world, vm, &all[1].request), None);
        assert!(world.connect(Party::Outside, "198.19.0.1:22", TCP).is_some());
        world.store_down = false;
        world.wait(1_100);
        assert!([TCP, UDP].iter().all(|&it| world.connect(vm, SERVER, it).is_some()));
    }
}

/// Both hosts of a prepared move miss that the guest is rebuilt on a third, and then comes to the second after all.
#[test]
fn a_socket_is_not_translated_from_the_table_of_a_prepared_move_that_is_long_over() {
    for is_activated in [false, true] {
        let (mut world, vm, all) = talking();
        world.edit(|cloud| cloud.prepare(vm, 1));
        world.wait(10);
        [0, 1].into_iter().for_each(|host| world.cut(host, true));
        world.network = Box::new(|it| (usize::from(it.from.max(it.to) != 2), false));
        if is_activated {
            world.edit(|cloud| cloud.bind(vm, 1));
        }
        world.edit(|cloud| cloud.bind(vm, 2));
        world.boot(vm);
        world.wait(2_000);
        let syn = Packet { kind: Kind::tcp("S", 9_999, 0), data: vec![], ..all[0].request.clone() };
        let live = seen_as(&mut world, vm, &syn).unwrap();
        assert_ne!(live, all[0].response.to);

        world.edit(|cloud| cloud.bind(vm, 1));
        resume(&mut world, vm, 1);
        let segment = Packet { kind: Kind::tcp("A", 10_000, 7_000), ..syn.clone() };
        let later = seen_as(&mut world, vm, &segment);
        assert!(later.is_none_or(|it| it == live), "{later:?} was {live}: {is_activated}");

        world.network = Box::new(|_| (1, false));
        [0, 1].into_iter().for_each(|host| world.cut(host, false));
        world.resume(vm);
        world.wait(2_000);
        assert_eq!(seen_as(&mut world, vm, &syn), Some(live), "{is_activated}");
    }
}

/// Hosts 0 and 1 and a gateway hear only each other. They cannot tell this from the prepared move itself, in an outage.
#[test]
fn an_old_table_translates_nothing_if_a_gateway_is_as_stale_as_both_hosts() {
    let (mut world, vm, all) = talking();
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.wait(10);
    world.gateways[0].is_cut = true;
    [0, 1].into_iter().for_each(|host| world.cut(host, true));
    let is_apart = |agent| agent < 2 || agent == HOSTS;
    world.network = Box::new(move |it| (usize::from(is_apart(it.from) == is_apart(it.to)), false));
    world.edit(|cloud| cloud.bind(vm, 2));
    world.boot(vm);
    world.wait(2_000);
    let live = seen_as(&mut world, vm, &all[1].request).unwrap();
    assert_ne!(live, all[1].response.to);

    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1);
    assert_eq!(seen_as(&mut world, vm, &all[1].request), None);
}
