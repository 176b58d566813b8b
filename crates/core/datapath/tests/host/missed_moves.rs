//! Connections go on although a host could not tell under which binding it served the guest.

use crate::world::*;

fn hear_relay(world: &mut World, host: usize) {
    world.hosts[host].confirm(world.now);
    world.wait(100);
}

#[test]
fn a_table_that_may_belong_to_a_prepared_move_is_kept_for_it() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.store_down = true;
    world.boot(vm);
    world.boot(vm);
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

/// Host 0 and the gateways miss both moves. The guest uses the same socket after each boot.
#[test]
fn of_two_boots_that_disagree_about_a_socket_the_later_one_counts() {
    let mut world = World::without_recovery();
    let vm = world.vm(0, "10.0.0.5");
    world.boot(vm);
    world.cut(0, true);
    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = true);
    world.network = Box::new(|it| (usize::from(it.from >= HOSTS || it.to >= HOSTS), false));
    let request = world.packet(vm, SERVER, Kind::Udp);
    let [dead, live] = [1, 0].map(|host| {
        world.edit(|cloud| cloud.bind(vm, host));
        world.boot(vm);
        world.wait(1_000);
        world.send(vm, &request).unwrap().1.from
    });
    assert_ne!(live, dead);

    world.network = Box::new(|_| (1, false));
    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = false);
    world.cut(0, false);
    world.wait(2_000);
    assert_eq!(world.send(vm, &request).map(|(_, seen)| seen.from), Some(live));
}

/// Host 0 is bound again later, but the guest never came back there.
#[test]
fn a_table_that_may_belong_to_a_later_binding_does_not_displace_a_later_table() {
    for kind in [Kind::Udp, Kind::tcp("S", 99, 0)] {
        let mut world = World::without_recovery();
        let vm = world.vm(0, "10.0.0.5");
        world.store_down = true;
        world.boot(vm);
        world.boot(vm);
        let request = world.packet(vm, SERVER, kind);
        let dead = world.send(vm, &request).unwrap().1.from;
        world.cut(0, true);
        world.store_down = false;
        world.network = Box::new(|it| (usize::from(it.from != 0 && it.to != 0), false));
        world.edit(|cloud| cloud.bind(vm, 1));
        world.boot(vm);
        world.wait(1_000);
        let live = world.send(vm, &request).unwrap().1.from;
        assert_ne!(live, dead);

        world.edit(|cloud| cloud.bind(vm, 0));
        world.edit(|cloud| cloud.bind(vm, 2));
        world.network = Box::new(|_| (1, false));
        world.cut(0, false);
        world.send_rarp(vm);
        world.wait(2_000);
        assert_eq!(world.send(vm, &request).map(|(_, seen)| seen.from), Some(live));
    }
}

#[test]
fn a_move_to_a_wiped_host_keeps_tcp_whenever_that_host_started() {
    for is_made_after in [true, false] {
        let mut world = World::without_recovery();
        let vm = world.vm(0, "10.0.0.5");
        let connection = world.connect(vm, SERVER, TCP).unwrap();
        let reboot = |world: &mut World| {
            world.hosts[1].reboot_on(Disk::Blank, world.now);
            world.wait(1_000);
        };
        world.cut(1, true);
        reboot(&mut world);
        hear_relay(&mut world, 0);
        world.edit(|cloud| cloud.bind(vm, 1));
        if !is_made_after {
            reboot(&mut world);
        }
        world.cut(1, false);
        world.hosts[1].confirm_config();
        world.send_rarp(vm);
        world.wait(2_000);
        assert!(world.works(&connection), "{is_made_after}");
    }
}

/// The SYN is that of the socket's last connection. A floating IP would let it open a flow before any table has come.
#[test]
fn a_syn_that_is_passed_on_displaces_no_connection() {
    let (mut world, vm, all) = crate::patience::talking_from(crate::patience::RANDOM);
    world.edit(|cloud| cloud.float(vm, "198.18.0.9"));
    world.edit(|cloud| cloud.bind(vm, 1));
    world.cut(1, true);
    world.cloud.runs_on.insert(vm, 1);
    world.resume(vm);
    world.send_rarp(vm);
    let late = Packet { kind: Kind::tcp("S", 9_999, 0), data: vec![], ..all[0].request.clone() };
    world.inject_at(0, vm, &late.bytes());
    world.wait(100);
    assert_eq!(world.arrival(), None);
    world.cut(1, false);
    world.wait(2_000);
    assert!(world.works(&all[0]));
}

#[test]
fn a_datagram_or_segment_that_is_passed_on_displaces_no_connection() {
    let segments = ["A", "SA", "R", "AF"].map(|flags| (0, Kind::tcp(flags, 9_999, 77)));
    for (index, kind) in segments.into_iter().chain([(1, Kind::Udp)]) {
        let (mut world, vm, all) = crate::patience::talking_from(crate::patience::RANDOM);
        world.edit(|cloud| cloud.float(vm, "198.18.0.9"));
        world.edit(|cloud| cloud.bind(vm, 1));
        world.cut(1, true);
        world.cloud.runs_on.insert(vm, 1);
        world.resume(vm);
        world.send_rarp(vm);
        let late = Packet { kind, data: vec![], ..all[index].request.clone() };
        world.inject_at(0, vm, &late.bytes());
        world.wait(100);
        assert!(world.arrival().is_none_or(|(_, seen)| seen.from == all[index].response.to));
        world.cut(1, false);
        world.wait(2_000);
        assert!(world.client_speaks(&all[index]) && world.works(&all[index]), "{late:?}");
    }
}

/// The old host passes the SYN on, as it would a late one.
#[test]
fn a_guest_that_falls_back_at_once_opens_no_connection_on_the_host_that_it_has_left() {
    let (mut world, vm, all) = crate::patience::talking();
    let neighbour = world.vm(2, "10.0.0.6");
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.migrate(vm, 1);
    world.send_rarp(vm);
    for (to, arrives_at) in [(SERVER, None), ("10.0.0.6:80", Some(neighbour.into()))] {
        let syn = world.packet(vm, to, Kind::tcp("S", 99, 0));
        world.inject_at(0, vm, &syn.bytes());
        assert_eq!(world.arrival().map(|(party, _)| party), arrives_at);
    }
    world.inject_at(0, vm, &all[0].request.bytes());
    assert_eq!(world.arrival().unwrap().1.from, all[0].response.to);
}

/// Host 2 has taken the tables of both, under a move that is then given up.
#[test]
fn a_guest_that_falls_back_to_a_run_that_lacks_its_parent_still_gets_that() {
    let (mut world, vm, all) = crate::patience::talking();
    world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
    world.move_to(vm, 1);
    world.wait(3_000);
    world.edit(|cloud| cloud.prepare(vm, 2));
    crate::patience::resume(&mut world, vm, 2);
    assert!(world.works(&all[0]));
    world.wait(3_000);
    world.fall_back(vm);
    world.edit(|cloud| cloud.roll_back(vm));
    world.network = Box::new(|_| (1, false));
    world.wait(1_100);
    assert!(all.iter().all(|it| world.works(it)));
}

#[test]
fn a_gateway_that_hears_no_relay_finds_a_guest_that_is_evacuated_from_a_dead_host() {
    let (mut world, vm, _) = crate::patience::talking();
    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = true);
    world.hosts[0].kill();
    world.edit(|cloud| cloud.bind(vm, 1));
    world.boot(vm);
    let request = world.packet(vm, SERVER, Kind::Udp);
    let (_, seen) = world.send(vm, &request).unwrap();
    for gateway in 0..2 {
        world.gateways[gateway].take_from_outside(&seen.reply(Kind::Udp).bytes(), world.now);
        assert_eq!(world.arrival().map(|(party, _)| party), Some(vm.into()), "{gateway}");
    }
}

/// Host 1 lags, and holds the guest's own SYN. The guest goes on with that socket on host 0, and comes again.
#[test]
fn a_syn_that_has_waited_since_an_earlier_visit_displaces_no_connection() {
    let mut broken = Vec::new();
    for case in 0..4 {
        let [is_silent, has_late_syn] = [1, 2].map(|it| case & it > 0);
        let (mut world, vm, _) = crate::patience::talking();
        world.cut(1, true);
        world.edit(|cloud| cloud.bind(vm, 1));
        let old = world.packet(vm, SERVER, Kind::tcp("S", 9_999, 0));
        assert!(!has_late_syn || world.send(vm, &old).is_none());
        world.edit(|cloud| cloud.bind(vm, 0));
        world.send_rarp(vm);
        world.wait(50);
        (world.last_port, world.first_number) = (old.from.port() - 1, crate::patience::RANDOM);
        let new = world.connect(vm, SERVER, TCP).unwrap();
        world.edit(|cloud| cloud.float(vm, "198.18.0.9"));
        world.edit(|cloud| cloud.bind(vm, 1));
        world.network = Box::new(move |it| (usize::from(!is_silent || it.from != 0), false));
        world.cut(1, false);
        world.resume(vm);
        world.send_rarp(vm);
        world.wait(1_000);
        world.network = Box::new(|_| (1, false));
        world.wait(2_000);
        if world.send(vm, &new.request).map(|(_, seen)| seen.from) != Some(new.response.to) {
            broken.push(case);
        }
    }
    assert_eq!(broken, []);
}
