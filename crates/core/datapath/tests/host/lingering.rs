//! A guest that runs on after its port was bound elsewhere, while its host forgets the handover.

use meshgate_model::ObjectRef;

use crate::{
    late_config::seen_as,
    patience::{RANDOM, resume, talking},
    world::*,
};

/// Host 0 and the gateways hear no relay. It loses its runtime folder `forgets_after` the binding, and the
/// guest sends `sends_after` that.
fn keeps_translation([forgets_after, sends_after]: [u64; 2], speaks: bool, restarts: bool) -> bool {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.boot(vm);
    world.wait(2_000);
    let earlier = world.connect(vm, SERVER, UDP).unwrap();
    world.cut(0, true);
    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = true);
    let disk = world.hosts[0].copy_disk();
    world.edit(|cloud| cloud.bind(vm, 1));
    world.cloud.runs_on.insert(vm, 0);
    if speaks {
        world.inject(vm, &earlier.request.bytes());
    }
    if restarts {
        world.restart(1, Disk::Kept);
    }
    world.wait(forgets_after);

    world.hosts[0].reboot_on(disk, world.now);
    world.wait(sends_after);
    let request = world.packet(vm, SERVER, Kind::Udp);
    let live = seen_as(&mut world, vm, &request);

    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = false);
    world.publish();
    world.cloud.runs_on.insert(vm, 1);
    world.resume(vm);
    world.wait(100);
    world.send_rarp(vm);
    seen_as(&mut world, vm, &request).zip(live).is_none_or(|(seen, live)| seen == live)
}

#[test]
fn it_keeps_its_translation_however_soon_or_late_that_is() {
    let mut broken = Vec::new();
    for times in [[50, 50], [50, 500], [50, 2_000], [2_000, 2_000], [400_000, 2_000], [50, 400_000]]
    {
        for (speaks, restarts) in [(false, false), (true, false), (false, true)] {
            if !keeps_translation(times, speaks, restarts) {
                broken.push((times, speaks, restarts));
            }
        }
    }
    assert_eq!(broken, []);
}

/// The guest stays silent for so long. Only with the store does that host take its table meanwhile.
fn bind(world: &mut World, (vm, host): (ObjectRef, usize), has_store: bool, millis: u64) {
    if has_store {
        world.edit(|cloud| cloud.bind(vm, host));
        world.wait(millis);
    } else {
        world.bind_unconfirmed(vm, host, millis);
    }
}

/// The port is bound to each of `hosts` in turn, and host 0 forgets that it has handed over. The gateways
/// have heard of no move, or have rebooted since.
fn linger(world: &mut World, vm: ObjectRef, hosts: &[usize], [reboots, has_store]: [bool; 2]) {
    world.cut(0, true);
    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = true);
    let disk = world.hosts[0].copy_disk();
    world.network =
        Box::new(move |it| (usize::from(reboots || it.from == 0 || it.to < HOSTS), false));
    for &host in hosts {
        bind(world, (vm, host), has_store, 2_000);
    }
    if reboots {
        world.gateways.iter_mut().for_each(|gateway| gateway.reboot(world.now));
    }
    world.cloud.runs_on.insert(vm, 0);
    world.hosts[0].reboot_on(disk, world.now);
    world.wait(2_000);
}

fn heal(world: &mut World) {
    world.network = Box::new(|_| (1, false));
    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = false);
    world.publish();
}

#[test]
fn a_lingering_guest_whose_host_has_forgotten_it_opens_nothing_until_it_has_moved() {
    for (hosts, reboots) in [(&[1, 2][..], false), (&[1], true), (&[1, 2], true)] {
        let (mut world, vm, _) = talking();
        linger(&mut world, vm, hosts, [reboots, true]);
        let request = world.packet(vm, SERVER, Kind::Udp);
        for _ in 0..30 {
            world.wait(10_000);
            assert_eq!(seen_as(&mut world, vm, &request), None, "{hosts:?} {reboots}");
        }
        heal(&mut world);
        resume(&mut world, vm, hosts[hosts.len() - 1]);
        assert!(world.connect(vm, SERVER, TCP).is_some(), "{hosts:?} {reboots}");
    }
}

/// Without the store, no table is taken before its guest has come, so TCP then needs the old host.
#[test]
fn a_guest_that_comes_late_has_udp_from_its_old_host_or_the_gateways_and_tcp_once_that_host_answers()
 {
    for case in 0..4 {
        let [is_host_dead, has_store] = [1, 2].map(|it| case & it > 0);
        let (mut world, vm, all) = talking();
        world.network = Box::new(move |it| (usize::from(is_host_dead || it.to != HOSTS), false));
        bind(&mut world, (vm, 1), has_store, 60_000);
        if is_host_dead {
            world.hosts[0].kill();
        }
        resume(&mut world, vm, 1);
        assert_eq!(world.client_speaks(&all[0]), has_store || !is_host_dead, "{case}");
        assert!(world.client_speaks(&all[1]) && world.connect(vm, SERVER, UDP).is_some());
        world.restart(0, Disk::Kept);
        world.wait(1_100);
        assert!(all.iter().all(|it| world.works(it)), "{case}");
    }
}

/// The gateways forget too. The guest reboots on its old host, and uses the socket again. Datagrams have no numbers that would tell.
#[test]
fn a_udp_socket_that_a_lingering_guest_uses_again_keeps_its_new_translation() {
    let (mut world, vm, all) = talking();
    linger(&mut world, vm, &[1], [true; 2]);
    world.boot(vm);
    world.wait(2_000);
    let live = seen_as(&mut world, vm, &all[1].request).unwrap();
    heal(&mut world);
    resume(&mut world, vm, 1);
    let seen = seen_as(&mut world, vm, &all[1].request);
    assert!(seen.is_none_or(|it| it == live));
}

/// The socket's last connection was open, closing, or had only its SYN. The guest reboots on its old host, and
/// connects it anew with the same numbers. That host may be dead when the guest comes to the last of `hosts`.
#[test]
fn a_socket_that_a_lingering_guest_connects_anew_gets_no_earlier_translation() {
    for case in 0..48 {
        let [is_indirect, old_host_dies, boots, has_store] = [1, 2, 4, 8].map(|it| case & it > 0);
        let hosts = if is_indirect { &[1, 2][..] } else { &[1] };
        let (mut world, vm, all) = talking();
        let Connection { request, response, .. } = &all[0];
        let bare = |packet: &Packet, kind| Packet::new(packet.from, packet.to, kind);
        let syn = bare(request, Kind::tcp("S", 99, 0));
        let mut first = response.to;
        if case / 16 == 1 {
            world.send(vm, &bare(request, Kind::tcp("AF", 110, 500))).unwrap();
            world.send(Party::Outside, &bare(response, Kind::tcp("AF", 500, 111))).unwrap();
        } else if case / 16 == 2 {
            world.close(&all[0]);
            first = world.send(vm, &syn).unwrap().1.from;
        }
        linger(&mut world, vm, hosts, [false, has_store]);
        if boots {
            world.boot(vm);
        }
        let live = seen_as(&mut world, vm, &syn);
        assert_eq!(live.is_some(), boots, "{case}");
        let accept = |to| Packet::new(syn.to, to, Kind::tcp("SA", 499, 100));
        assert!(live.is_none_or(|it| world.send(Party::Outside, &accept(it)).is_some()));
        if old_host_dies {
            world.hosts[0].kill();
        }
        heal(&mut world);
        world.cut(0, false);
        resume(&mut world, vm, hosts[hosts.len() - 1]);
        world.send(Party::Outside, &accept(response.to));
        let seen = seen_as(&mut world, vm, &bare(request, Kind::tcp("A", 100, 500)));
        // Without a boot its SYN was dropped, and the last of two hosts has taken the first connection's flow.
        let kept = (has_store && is_indirect && !boots).then_some(first);
        assert_eq!(seen, live.or(kept).filter(|_| !old_host_dies), "{case}");
    }
}

/// What is left of the host that the guest has lingered on, when the guest comes to the last of `hosts`.
#[derive(Clone, Copy, Debug, PartialEq)]
enum OldHost {
    Alive,
    Dead,
    /// It has lost its state once more, and so have the gateways.
    Blank,
}

/// The guest boots on its old host, and uses its socket again. Another socket takes the port that the first had.
fn keeps_datagrams_apart(hosts: &[usize], old: OldHost, restarts: bool) -> bool {
    let (mut world, vm, all) = talking();
    linger(&mut world, vm, hosts, [true; 2]);
    world.boot(vm);
    world.wait(2_000);
    let other = world.packet(vm, SERVER, Kind::Udp);
    let requests = [other, all[1].request.clone()];
    let live = requests.each_ref().map(|it| seen_as(&mut world, vm, it).unwrap());
    assert_ne!(live[1], all[1].response.to);
    match old {
        OldHost::Alive => {}
        OldHost::Dead => world.hosts[0].kill(),
        OldHost::Blank => {
            world.restart(0, Disk::Blank);
            world.gateways.iter_mut().for_each(|gateway| gateway.reboot(world.now));
        }
    }
    heal(&mut world);
    let last = hosts[hosts.len() - 1];
    world.cloud.runs_on.insert(vm, last);
    world.resume(vm);
    world.send_rarp(vm);
    let mut is_kept = true;
    for pause in [0, 100, 2_000, 20_000] {
        world.wait(pause);
        if restarts {
            world.restart(last, Disk::Kept);
        }
        for (request, live) in requests.iter().zip(live) {
            is_kept &= seen_as(&mut world, vm, request).is_none_or(|it| it == live);
            let answer = Packet::new(request.to, live, Kind::Udp);
            is_kept &= world.send(Party::Outside, &answer).is_none_or(|it| it.1.to == request.from);
        }
    }
    world.wait(200_000);
    is_kept && seen_as(&mut world, vm, &requests[1]).is_some()
}

#[test]
fn a_lingering_guests_datagrams_stay_apart_whatever_has_become_of_its_old_host() {
    let mut broken = Vec::new();
    for old in [OldHost::Alive, OldHost::Dead, OldHost::Blank] {
        for (hosts, restarts) in [(&[1][..], false), (&[1], true), (&[1, 2], false)] {
            if !keeps_datagrams_apart(hosts, old, restarts) {
                broken.push((old, hosts, restarts));
            }
        }
    }
    assert_eq!(broken, []);
}

#[test]
fn a_late_guests_first_datagram_is_held_until_its_flow_is_confirmed() {
    for is_host_dead in [false, true] {
        let (mut world, vm, all) = talking();
        world.network = Box::new(move |it| (usize::from(is_host_dead || it.to != HOSTS), false));
        world.edit(|cloud| cloud.bind(vm, 1));
        world.resume(vm);
        world.wait(2_000);
        if is_host_dead {
            world.hosts[0].kill();
        }
        world.arrived.clear();
        world.inject(vm, &all[1].request.bytes());
        world.wait(600);
        let seen = world.arrival().map(|(_, it)| it.from);
        assert_eq!(seen, Some(all[1].response.to), "{is_host_dead}");
    }
}

/// The guest reboots on its old host, and connects there under the old binding.
#[test]
fn a_new_host_gives_out_no_port_that_a_lingering_guest_has_taken() {
    let mut broken = Vec::new();
    for case in 0..256 {
        let [is_store_down, has_device, is_announced, is_indirect, stay_cut, reboot_again] =
            [1, 2, 4, 8, 16, 32].map(|it| case & it > 0);
        let disk =
            [None, Some(Disk::Kept), Some(Disk::Empty), Some(Disk::Blank)][case / 64].clone();
        let (mut world, vm, all) = talking();
        world.cut(0, true);
        world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = true);
        let is_apart = |a: usize, b: usize| a == 0 && b < HOSTS;
        world.network = Box::new(move |it| {
            (usize::from(!is_apart(it.from, it.to) && !is_apart(it.to, it.from)), false)
        });
        let old = world.hosts[0].copy_disk();
        world.hosts[0].reboot_on(old, world.now);
        world.send(vm, &all[1].request);
        world.wait(5_000);
        if is_indirect {
            world.edit(|cloud| cloud.bind(vm, 2));
            world.wait(2_000);
        }
        world.edit(|cloud| cloud.bind(vm, 1));
        world.wait(10);
        if let Some(disk) = disk {
            world.restart(1, disk);
        }
        world.store_down = is_store_down;
        if has_device {
            world.resume(vm);
        }
        world.wait(5_000);
        world.gateways.iter_mut().for_each(|gateway| gateway.reboot(world.now));
        world.cloud.runs_on.insert(vm, 0);
        world.boot(vm);
        let live = Vec::from_iter((0..20).filter_map(|_| world.connect(vm, SERVER, TCP)));
        for gateway in &mut world.gateways {
            if reboot_again {
                gateway.reboot(world.now);
            }
            gateway.is_cut = stay_cut;
        }
        world.publish();
        world.cloud.runs_on.insert(vm, 1);
        if !has_device {
            world.resume(vm);
        }
        if is_announced {
            world.send_rarp(vm);
        }
        world.wait(100);
        if let Some(old) = live.first().filter(|_| !is_announced) {
            world.send(vm, &old.request);
        }
        let mut syn = || {
            let request = world.packet(vm, SERVER, Kind::tcp("S", RANDOM, 0));
            seen_as(&mut world, vm, &request)
        };
        let new = Vec::from_iter((0..20).filter_map(|_| syn()));
        assert!(live.len() == 20 && (is_store_down || stay_cut || new.len() == 20), "{case}");
        if live.iter().any(|it| new.contains(&it.response.to)) {
            broken.push(case);
        }
    }
    assert_eq!(broken, []);
}
