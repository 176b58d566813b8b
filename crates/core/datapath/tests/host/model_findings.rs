//! Runs that the model of the rules found.

use meshgate_model::{Epoch, Version};

use crate::{late_config::seen_as, world::*};

/// The guest boots on host 1 and then on host 0 again, unknown to host 0 and the gateways. Host 1's pull
/// comes last of all.
#[test]
fn a_late_pull_gives_no_socket_the_translation_of_an_earlier_boot() {
    let mut world = World::without_recovery();
    let vm = world.vm(0, "10.0.0.5");
    world.boot(vm);
    world.cut(0, true);
    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = true);
    world.network = Box::new(|it| (usize::from(it.from >= HOSTS || it.to >= HOSTS), false));

    world.edit(|cloud| cloud.bind(vm, 1));
    world.boot(vm);
    world.wait(1_000);
    let request = world.packet(vm, SERVER, Kind::Udp);
    let dead = world.send(vm, &request).unwrap().1.from;

    world.cut(1, true);
    world.edit(|cloud| cloud.bind(vm, 0));
    world.boot(vm);
    world.connect(vm, SERVER, UDP);
    let live = world.send(vm, &request).unwrap().1.from;
    assert_ne!(live, dead);

    world.network = Box::new(|_| (1, false));
    world.wait(2_000);
    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = false);
    world.cut(0, false);
    world.wait(2_000);
    assert!(world.send(vm, &request).is_none_or(|(_, seen)| seen.from == live));
}

/// The port is bound to host 1, which reaches nobody, while the guest runs on under the old binding.
#[test]
fn a_host_does_not_outwait_flows_before_its_guest_has_come() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.boot(vm);
    world.connect(vm, SERVER, UDP);
    let stream = world.connect(vm, SERVER, UDP).unwrap();
    world.cut(0, true);
    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = true);
    world.network = Box::new(|it| (usize::from(it.from != 1), false));
    world.edit(|cloud| cloud.bind(vm, 1));
    world.cloud.runs_on.insert(vm, 0);
    for _ in 0..20 {
        world.wait(10_000);
        assert!(world.client_speaks(&stream));
    }

    world.network = Box::new(|it| (usize::from(it.to != 0), false));
    world.cloud.runs_on.insert(vm, 1);
    world.resume(vm);
    world.send_rarp(vm);
    world.client_speaks(&stream);
}

/// The device is that of a paused copy, and the guest may be running elsewhere.
#[test]
fn a_silent_device_does_not_outwait_flows() {
    let mut world = World::without_recovery();
    let vm = world.vm(0, "10.0.0.5");
    world.connect(vm, SERVER, UDP).unwrap();
    world.restart(0, Disk::Blank);
    world.wait(200_000);
    world.edit(|cloud| cloud.bind(vm, 1));
    assert!(world.connect(vm, SERVER, UDP).is_none());
}

#[test]
fn a_spare_that_a_restore_has_brought_back_does_not_pass_for_unused() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let backup = world.cloud.read(vm).clone();
    world.connect(vm, SERVER, TCP).unwrap();
    // A loss makes the spare active. After a boot, the table knows every range again.
    world.restart(0, Disk::Empty);
    world.wait(2_000);
    world.resume(vm);
    world.inject(vm, &Packet::dhcp_discover(Default::default()).bytes());
    world.wait(2_000);
    world.restart(0, Disk::Kept);
    let live = Vec::from_iter((0..20).map(|_| world.connect(vm, SERVER, TCP).unwrap()));

    world.edit(|cloud| {
        *cloud.port(vm) = backup;
        cloud.tenants.get_mut(&vm.tenant).unwrap().0 = Version::new(Epoch(8), 0);
    });
    assert!(live.iter().all(|it| world.works(it)));
    world.store_down = true;
    world.restart(0, Disk::Empty);
    world.wait(2_000);
    for fresh in (0..60).filter_map(|_| world.connect(vm, SERVER, TCP)) {
        assert!(live.iter().all(|it| it.response.to != fresh.response.to), "a shared public port");
    }
}

/// The guest goes to host 1 and back, unknown to host 0 and the gateways. Host 0 reboots meanwhile.
#[test]
fn a_host_without_a_term_believes_no_reports_that_a_late_datagram_may_yet_outdate() {
    for comes_before_the_reboot in [false, true] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.boot(vm);
        world.wait(1_000);
        let old_disk = world.hosts[0].copy_disk();
        world.cut(0, true);
        world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = true);

        let request = world.packet(vm, SERVER, Kind::Udp);
        let is_late = |it: &Datagram| it.from == 1 && it.to >= HOSTS && it.is_data();
        world.network = Box::new(move |it| (usize::from(!is_late(it)), false));
        world.move_to(vm, 1);
        world.send(vm, &request);
        let late = world.capture.drain(..).find(is_late).unwrap();

        world.hosts[1].kill();
        world.edit(|cloud| cloud.bind(vm, 0));
        if comes_before_the_reboot {
            world.resume(vm);
        }
        world.hosts[0].reboot_on(old_disk, world.now);
        assert!(world.connect(vm, SERVER, UDP).is_none() && world.send(vm, &request).is_none());
        world.receive(late);
        let live = world.arrival().unwrap().1.from;

        world.wait(2_000);
        world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = false);
        world.cut(0, false);
        world.hosts[0].confirm_config();
        world.resume(vm);
        world.wait(2_000);
        assert_eq!(world.send(vm, &request).unwrap().1.from, live);
    }
}

/// The guest boots on host 0 and then on host 1, unknown to host 0, whose queries come late. Host 1's never
/// come, and the gateways restart with config from before the move.
#[test]
fn a_run_that_is_over_does_not_have_the_gateways_forget_a_later_runs_flow() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.ignore_queries();
    world.boot(vm);
    let request = world.packet(vm, SERVER, Kind::Udp);
    let dead = world.send(vm, &request).unwrap().1.from;
    world.cut(0, true);
    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = true);
    world.hosts[0].pause();
    world.wait(100);

    world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
    world.edit(|cloud| cloud.bind(vm, 1));
    world.boot(vm);
    world.connect(vm, SERVER, UDP).unwrap();
    let live = world.send(vm, &request).unwrap().1.from;
    assert_ne!(live, dead);

    world.hosts[1].kill();
    for gateway in &mut world.gateways {
        gateway.restart_with_record(world.now);
        gateway.ignores_queries = false;
    }
    world.hosts[0].resume(world.now);
    world.wait(2_000);
    world.restart(1, Disk::Empty);
    world.wait(1_000);
    assert!(world.send(vm, &request).is_none_or(|(_, seen)| seen.from == live));
}

/// Host 0 awaits the guest and is then cut off. The guest boots on host 1, and then on host 0.
#[test]
fn a_host_does_not_take_an_arrival_for_the_one_that_it_awaits_without_a_confirmation() {
    let mut world = World::without_recovery();
    let vm = world.vm(0, "10.0.0.5");
    world.cut(0, true);
    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = true);
    world.network =
        Box::new(|it| (usize::from(it.from != 1 && it.from.max(it.to) >= HOSTS), false));
    world.edit(|cloud| cloud.bind(vm, 1));
    world.boot(vm);
    world.wait(600);

    world.edit(|cloud| cloud.bind(vm, 0));
    world.boot(vm);
    world.wait(1_000);
    let streams = [(); 2].map(|()| world.connect(vm, SERVER, UDP).unwrap());
    world.network = Box::new(|_| (1, false));
    world.cut(0, false);
    world.wait(2_000);
    assert!(streams.iter().all(|stream| world.works(stream)));
}

/// Host 1 has taken the table for a guest that never came, and is then cut off with the gateways. The
/// guest boots on host 0. It is moved to host 1 at once, which has missed both bindings.
#[test]
fn a_first_device_gets_no_table_that_was_taken_for_an_earlier_binding() {
    let mut world = World::without_recovery();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.bind(vm, 1));
    world.wait(100);
    world.cut(1, true);
    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = true);
    world.network = Box::new(|it| (usize::from(it.from >= HOSTS || it.to >= HOSTS), false));
    world.edit(|cloud| cloud.bind(vm, 0));
    world.boot(vm);

    world.edit(|cloud| cloud.bind(vm, 1));
    assert!(world.connect(vm, SERVER, UDP).is_none(), "the flow may be open on host 0");
    world.network = Box::new(|_| (1, false));
    world.cut(1, false);
    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = false);
    world.publish();
    world.wait(2_000);
    assert!(world.connect(vm, SERVER, UDP).is_some());
}

/// The guest boots on host 1 and migrates to host 0. Host 1 reads its first frame only once the move
/// back is prepared.
#[test]
fn a_boot_under_a_prepared_binding_does_not_count_for_a_later_run() {
    let mut world = World::without_recovery();
    let vm = world.vm(0, "10.0.0.5");
    world.boot(vm);
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.cloud.runs_on.insert(vm, 1);
    world.boot(vm);
    world.cloud.runs_on.insert(vm, 0);
    let stream = world.connect(vm, SERVER, UDP).unwrap();

    world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
    world.edit(|cloud| cloud.bind(vm, 1));
    world.inject(vm, &stream.request.bytes());
    world.wait(1_000);
    assert!(world.connect(vm, SERVER, UDP).is_none());
}

#[test]
fn a_prepared_move_onto_a_new_device_needs_no_relay() {
    let mut world = World::without_recovery();
    let vm = world.vm(0, "10.0.0.5");
    world.resume(vm);
    world.wait(100);
    let streams = [TCP, UDP].map(|protocol| world.connect(vm, SERVER, protocol).unwrap());
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.store_down = true;
    world.wait(100);
    world.cloud.runs_on.insert(vm, 1);
    world.resume(vm);
    world.send_rarp(vm);
    assert!(streams.iter().all(|stream| world.works(stream)));
}

#[test]
fn a_booted_guests_first_packet_needs_no_store_gateways_report_or_wait() {
    for (kind, is_evacuated) in [Kind::Udp, Kind::tcp("S", 99, 0)]
        .into_iter()
        .flat_map(|it| [(it.clone(), false), (it, true)])
    {
        let mut world = World::without_recovery();
        let vm = world.vm(0, "10.0.0.5");
        if is_evacuated {
            world.hosts[0].kill();
            world.edit(|cloud| cloud.bind(vm, 1));
        }
        world.store_down = true;
        world.power_on(vm);
        let request = world.packet(vm, SERVER, kind);
        assert!(world.send(vm, &request).is_some(), "{request:?} {is_evacuated}");
    }
}

/// The port is bound to host 1, which asks the gateways. Host 0 and the gateways miss that, the gateways
/// reboot, and the guest opens another flow before it moves.
#[test]
fn what_the_gateways_have_reported_before_a_guest_came_makes_no_table_whole() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.boot(vm);
    world.wait(2_000);
    world.cut(0, true);
    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = true);
    world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
    world.edit(|cloud| cloud.bind(vm, 1));
    world.wait(2_000);

    world.gateways.iter_mut().for_each(|gateway| gateway.reboot(world.now));
    world.cloud.runs_on.insert(vm, 0);
    let request = world.packet(vm, SERVER, Kind::Udp);
    let live = seen_as(&mut world, vm, &request).unwrap();

    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = false);
    world.publish();
    world.cloud.runs_on.insert(vm, 1);
    world.resume(vm);
    world.wait(100);
    world.send_rarp(vm);
    let seen = seen_as(&mut world, vm, &request);
    assert!(seen.is_none_or(|it| it == live), "{seen:?} was {live}");
}

/// Host 0 hands the guest over, and then loses its runtime folder. Like the gateways it hears no relay, so
/// it goes on as it would if there had been no move.
fn keeps_translation_after_a_forgotten_handover(reaches_gateways: bool) {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.boot(vm);
    world.wait(2_000);
    world.cut(0, true);
    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = true);
    let disk = world.hosts[0].copy_disk();
    world.network =
        Box::new(move |it| (usize::from(reaches_gateways || it.from != 1 || it.to < HOSTS), false));
    world.edit(|cloud| cloud.bind(vm, 1));
    world.wait(2_000);

    world.cloud.runs_on.insert(vm, 0);
    world.hosts[0].reboot_on(disk, world.now);
    world.wait(2_000);
    let request = world.packet(vm, SERVER, Kind::Udp);
    let live = seen_as(&mut world, vm, &request);

    world.network = Box::new(|_| (1, false));
    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = false);
    world.publish();
    world.cloud.runs_on.insert(vm, 1);
    world.resume(vm);
    world.wait(100);
    world.send_rarp(vm);
    let seen = seen_as(&mut world, vm, &request);
    assert!(seen.zip(live).is_none_or(|(seen, live)| seen == live), "{seen:?} was {live:?}");
}

#[test]
fn a_guest_that_runs_on_after_its_host_has_forgotten_a_handover_keeps_its_translation() {
    keeps_translation_after_a_forgotten_handover(true);
}

#[test]
fn a_forgotten_handover_does_no_harm_although_the_new_host_reaches_no_gateway() {
    keeps_translation_after_a_forgotten_handover(false);
}
