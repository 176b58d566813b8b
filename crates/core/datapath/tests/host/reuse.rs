//! A guest opens a connection on the tuple of an earlier one. The VM starts on host 0.

use meshgate_model::ObjectRef;

use crate::{recovery::LONGEST_WAIT, world::*};

/// One of the guest's sockets calls the server again after `lose`, by another port. Returns that new connection, and
/// another from after it.
fn reuse_a_socket(
    world: &mut World,
    vm: ObjectRef,
    lose: fn(&mut World, ObjectRef),
) -> [Connection; 2] {
    let request = world.packet(vm, SERVER, Kind::Udp);
    let (_, old) = world.send(vm, &request).unwrap();
    lose(world, vm);
    let other = world.connect(vm, SERVER, UDP).unwrap();
    let (_, seen) = world.send(vm, &request).unwrap();
    assert_ne!(seen.from, old.from, "the socket needs another translation for this test");
    let reused = Connection { request, response: seen.reply(Kind::Udp), ..other.clone() };
    assert!(world.works(&reused));
    [reused, other]
}

#[test]
fn a_flow_on_which_reports_disagree_is_dropped_until_it_has_expired_and_no_other_is() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    // An unanswered flow expires on its host long before it leaves the record.
    let [reused, other] = reuse_a_socket(&mut world, vm, |world, _| {
        world.wait(60_000);
        world.restart(0, Disk::Kept);
    });
    world.restart(0, Disk::Empty);
    assert!(world.count("flows_disputed") >= 2);
    // A dispute is not saved, so the next process and the next host must find it for themselves.
    let steps: [fn(&mut World, ObjectRef); 3] =
        [|_, _| {}, |world, _| world.restart(0, Disk::Kept), |world, vm| world.move_to(vm, 1)];
    for step in steps {
        step(&mut world, vm);
        world.wait(1_000);
        assert!(world.is_dead(&reused));
        assert!(world.works(&other) && world.connect(vm, SERVER, UDP).is_some());
        world.wait(1_000);
    }
    world.wait(LONGEST_WAIT);
    assert!(world.send(vm, &reused.request).is_some());
}

#[test]
fn the_gateways_report_no_flow_from_before_a_boot() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let all = reuse_a_socket(&mut world, vm, |world, vm| {
        world.restart(0, Disk::Blank);
        world.boot(vm);
    });
    world.wait(1_000);
    world.restart(0, Disk::Empty);
    assert!(all.iter().all(|connection| world.works(connection)));
    assert_eq!(world.count("flows_disputed"), 0);
}

#[test]
fn a_flow_that_two_earlier_lives_shared_disputes_none_of_the_next() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let request = world.packet(vm, SERVER, Kind::Udp);
    let (_, old) = world.send(vm, &request).unwrap();
    world.boot(vm);
    assert_eq!(world.send(vm, &request).unwrap().1.from, old.from);
    world.restart(0, Disk::Blank);
    world.boot(vm);
    world.connect(vm, SERVER, UDP).unwrap();
    let (_, new) = world.send(vm, &request).unwrap();
    assert_ne!(new.from, old.from, "the socket needs another translation for this test");
    world.wait(1_000);
    world.restart(0, Disk::Empty);
    assert_eq!(world.send(vm, &request).unwrap().1.from, new.from);
    assert_eq!(world.count("flows_disputed"), 0);
}

#[test]
fn a_syn_that_the_old_host_passes_on_late_does_not_replace_an_open_connection() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.bind(vm, 1));
    let open = world.connect(vm, SERVER, TCP).unwrap();
    let earlier = Packet::new(open.request.from, open.request.to, Kind::tcp("S", 1 << 30, 0));
    world.inject_at(0, vm, &earlier.bytes());
    assert_eq!(world.arrival(), None);
    assert!(world.works(&open));
}

#[test]
fn a_handshake_does_not_carry_the_segments_of_another_connection_from_its_socket() {
    for has_floating_ip in [false, true] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        if has_floating_ip {
            world.edit(|cloud| cloud.float(vm, "198.18.1.1"));
        }
        let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
        let (server, seen) = world.send(vm, &syn).unwrap();
        world.send(server, &seen.reply(Kind::tcp("SA", 499, 100))).unwrap();
        let segment = |sequence| Packet::new(syn.from, syn.to, Kind::tcp("A", sequence, 500));
        assert_eq!(world.send(vm, &segment(1 << 30)), None);
        assert!(world.send(vm, &segment(100)).is_some());
    }
}

#[test]
fn a_flow_of_a_floating_ip_from_an_earlier_run_is_not_used_while_the_host_between_is_silent() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.float(vm, "198.18.1.1"));
    let connection = world.connect(vm, SERVER, TCP).unwrap();
    world.move_to(vm, 1);
    world.hosts[1].pause();
    world.edit(|cloud| cloud.bind(vm, 0));
    world.wait(600);
    assert!(world.is_dead(&connection));
    world.wait(1_000);
    world.hosts[1].resume(world.now);
    world.wait(1_000);
    assert!(world.works(&connection));
}

/// SYNs from before a boot come late to the next host, ahead of the table. They take the sockets of the
/// live connections. The dead ones from before the boot must not get those connections' public ports.
#[test]
fn an_older_flow_does_not_take_the_place_of_one_that_could_not_be_inserted() {
    for has_late_syns in [false, true] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.boot(vm);
        world.wait(1_000);
        (0..20).for_each(|_| drop(world.connect(vm, SERVER, TCP)));
        world.store_down = true;
        world.boot(vm);
        let live = Vec::from_iter((0..60).filter_map(|_| world.connect(vm, SERVER, TCP)));

        world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
        world.edit(|cloud| cloud.bind(vm, 1));
        world.store_down = false;
        world.wait(2_000);
        for Connection { request, .. } in live.iter().filter(|_| has_late_syns) {
            world.send(vm, &Packet::new(request.from, request.to, Kind::tcp("S", 7, 0)));
        }
        world.network = Box::new(|_| (1, false));
        world.wait(2_000);
        let working = live.iter().filter(|it| world.server_speaks(it)).count();
        assert!(has_late_syns || working == live.len());
    }
}
