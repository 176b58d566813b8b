//! One history for each clause of the rules that no other history needs.

use std::{net::SocketAddrV4, time::Duration};

use meshgate_model::ObjectRef;
use meshgate_wire::tunnel::Header;

use crate::{
    late_config::seen_as,
    patience::{resume, talking},
    recovery::LONGEST_WAIT,
    world::*,
};

fn isolate(world: &mut World, host: usize) {
    world.network = Box::new(move |it| (usize::from(it.from != host && it.to != host), false));
}

fn heal(world: &mut World) {
    world.network = Box::new(|_| (1, false));
    world.wait(1_100);
}

/// Opens a flow of datagrams, and returns its public end.
fn call(world: &mut World, vm: ObjectRef) -> (Packet, SocketAddrV4) {
    let request = world.packet(vm, SERVER, Kind::Udp);
    let live = seen_as(world, vm, &request).unwrap();
    (request, live)
}

/// The guest falls back from host 1, and is sent to host 2 before it has spoken on host 0 again.
#[test]
fn a_second_child_gets_the_tcp_flows_and_the_gateways_datagrams() {
    let (mut world, vm, all) = talking();
    world.edit(|cloud| cloud.prepare(vm, 1));
    resume(&mut world, vm, 1);
    let (request, live) = call(&mut world, vm);
    world.answers_probes = false;
    world.fall_back(vm);
    world.edit(|cloud| cloud.roll_back(vm));
    world.move_to(vm, 2);
    assert_eq!(seen_as(&mut world, vm, &request), Some(live));
    assert!(all.iter().all(|it| world.works(it)));
}

/// Simulator seed 7000010000147. Host 1 hears of the activation before it hears that its first process has ended.
#[test]
fn a_table_that_its_child_has_taken_outlasts_its_process_by_a_second() {
    let (mut world, vm, all) = talking();
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.keeps_sources = true;
    resume(&mut world, vm, 1);
    world.edit(|cloud| cloud.bind(vm, 1));
    world.fall_back(vm);
    world.migrate(vm, 1);
    world.hosts[0].hypervisor.end(vm);
    world.wait(500);
    world.send_rarp(vm);
    world.wait(1_000);
    assert!(world.works(&all[0]));
}

/// Host 1 has had the guest under a term of its own, unknown to host 0's table.
#[test]
fn a_late_table_gives_no_datagrams_unless_its_term_is_the_last() {
    let (mut world, vm, all) = talking();
    isolate(&mut world, 0);
    world.move_to(vm, 1);
    world.wait(600);
    let (request, live) = call(&mut world, vm);
    world.answers_probes = false;
    world.fall_back(vm);
    world.ignore_queries();
    world.move_to(vm, 2);
    world.wait(600);
    heal(&mut world);
    assert!(world.works(&all[0]));
    assert_eq!(seen_as(&mut world, vm, &request), None, "it was {live}");
}

#[test]
fn a_late_table_of_the_term_before_ends_the_wait_for_udp() {
    let (mut world, vm, all) = talking();
    isolate(&mut world, 0);
    world.ignore_queries();
    world.move_to(vm, 1);
    world.wait(5_000);
    assert!(world.connect(vm, SERVER, UDP).is_none());
    heal(&mut world);
    assert!(all.iter().all(|it| world.works(it)) && world.connect(vm, SERVER, UDP).is_some());
}

/// Host 1 learns only after the guest's return that its first move was recorded.
#[test]
fn a_host_that_releases_the_tables_it_took_keeps_one_that_no_child_has_taken() {
    let (mut world, vm, all) = talking();
    world.edit(|cloud| cloud.prepare(vm, 1));
    resume(&mut world, vm, 1);
    world.cut(1, true);
    isolate(&mut world, 1);
    world.edit(|cloud| cloud.bind(vm, 1));
    [2, 3].into_iter().for_each(|host| world.move_to(vm, host));
    world.answers_probes = false;
    world.edit(|cloud| cloud.bind(vm, 1));
    world.resume(vm);
    world.cut(1, false);
    world.send_rarp(vm);
    heal(&mut world);
    assert!(all.iter().all(|it| world.works(it)));
}

#[test]
fn a_guest_that_falls_back_finds_the_earlier_table_that_its_other_copy_has_taken() {
    let (mut world, vm, all) = talking();
    isolate(&mut world, 1);
    world.move_to(vm, 1);
    world.migrate(vm, 2);
    world.move_to(vm, 2);
    heal(&mut world);
    world.fall_back(vm);
    world.edit(|cloud| cloud.bind(vm, 1));
    world.wait(1_200);
    world.send_rarp(vm);
    world.wait(1_200);
    assert!(all.iter().all(|it| world.works(it)));
}

/// Host 1 never gets host 0's table, so each of its children needs that.
#[test]
fn a_table_that_an_abandoned_run_took_is_kept_for_the_next_attempt() {
    let (mut world, vm, all) = talking();
    world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
    world.move_to(vm, 1);
    world.edit(|cloud| cloud.prepare(vm, 2));
    resume(&mut world, vm, 2);
    assert!(world.works(&all[0]));
    world.answers_probes = false;
    world.fall_back(vm);
    world.settle();
    world.edit(|cloud| cloud.bind(vm, 2));
    resume(&mut world, vm, 2);
    assert!(world.works(&all[0]));
}

/// The same, but both attempts go to host 0 under one prepared binding, and find that table there.
#[test]
fn a_table_that_an_abandoned_run_took_on_its_own_host_is_taken_again() {
    let (mut world, vm, all) = talking();
    world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
    world.move_to(vm, 1);
    world.edit(|cloud| cloud.prepare(vm, 0));
    world.network = Box::new(|_| (1, false));
    resume(&mut world, vm, 0);
    assert!(world.works(&all[0]));
    world.answers_probes = false;
    world.fall_back(vm);
    world.settle();
    world.migrate(vm, 0);
    resume(&mut world, vm, 0);
    assert!(world.works(&all[0]));
}

/// Host 0 is never frozen, and gets its binding back.
#[test]
fn a_table_whose_term_is_overtaken_forgets_its_datagrams_and_asks_again() {
    let (mut world, vm, all) = talking();
    isolate(&mut world, 0);
    world.move_to(vm, 1);
    world.wait(600);
    let (request, live) = call(&mut world, vm);
    world.fall_back(vm);
    world.hosts[1].kill();
    world.store_down = true;
    world.edit(|cloud| cloud.bind(vm, 0));
    heal(&mut world);
    assert!(world.works(&all[0]) && world.is_dead(&all[1]));
    world.store_down = false;
    world.wait(1_100);
    assert_eq!(seen_as(&mut world, vm, &request), Some(live));
    assert!(world.works(&all[1]));
}

/// The datagram is from the same host and binding, and was sealed before that lost its table.
#[test]
fn gateways_refuse_a_lower_term_that_config_or_a_query_has_outdated() {
    for (is_cut, restarts) in [(false, false), (true, false), (true, true)] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let stream = world.connect(vm, SERVER, UDP).unwrap();
        let sent = world.capture.iter().rfind(|it| it.is_data() && it.to >= HOSTS).unwrap().clone();
        for gateway in &mut world.gateways {
            (gateway.is_cut, gateway.ignores_queries) = (is_cut, !is_cut);
        }
        world.restart(0, Disk::Empty);
        if restarts {
            world.gateways.iter_mut().for_each(|it| it.restart_with_record(world.now));
        }
        (0..8).for_each(|_| _ = world.connect(vm, SERVER, TCP));
        // Later numbers take it past the check for replays, and past the fence of the query itself.
        let last = world.capture.iter().rfind(|it| it.is_data() && it.to == sent.to);
        let Header { sequence, timestamps, .. } = last.unwrap().open().0;
        let (header, frame) = sent.open();
        let header = Header { sequence: sequence + 1_000, timestamps, ..header };
        let mut unstamped = frame.clone();
        unstamped[6] = 2;
        let stale = |world: &World| world.gateways[sent.to - HOSTS].gateway.counters().drops["stale_binding"];
        let before = stale(&world);
        for (sequence, frame, passes) in [(0, frame, false), (1, unstamped, true)] {
            let sequence = header.sequence + sequence;
            world.forge((0, sent.to), Header { sequence, ..header }, &frame);
            let seen = world.arrival().map(|(_, it)| it.from);
            assert_eq!(seen, passes.then_some(stream.response.to), "{is_cut} {restarts}");
            assert_eq!(stale(&world), before + 1);
        }
    }
}

/// It may have been written before its guest left for a host that keeps its flows alive.
#[test]
fn a_frame_that_was_queued_before_a_term_does_not_begin_the_wait() {
    for (waited, begins) in [(0, true), (4_500, false)] {
        let (mut world, vm, _) = talking();
        world.ignore_queries();
        world.restart(0, Disk::Empty);
        world.wait(5_000);
        world.waited = Duration::from_millis(waited);
        world.discover(vm);
        world.waited = Duration::ZERO;
        world.wait(LONGEST_WAIT);
        assert_eq!(world.connect(vm, SERVER, UDP).is_some(), begins);
    }
}

#[test]
fn a_late_frame_does_not_thaw_a_frozen_table() {
    for (after, thaws) in [(900, 0), (1_100, 1)] {
        let (mut world, vm, all) = talking();
        world.edit(|cloud| cloud.prepare(vm, 1));
        world.migrate(vm, 1);
        world.send_rarp(vm);
        world.wait(after);
        world.inject_at(0, vm, &all[1].request.bytes());
        assert_eq!(world.count("guests_reappeared"), thaws);
    }
}

/// Host 1 hears no chunk and no relay, so it goes on asking for a guest that it no longer has.
#[test]
fn a_child_that_was_given_up_cannot_freeze_its_parent_again() {
    let (mut world, vm, all) = talking();
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.cut(1, true);
    world.network = Box::new(|it| (usize::from(it.to != 1), false));
    resume(&mut world, vm, 1);
    world.hosts[1].pause();
    world.edit(|cloud| cloud.roll_back(vm));
    world.inject_at(0, vm, &all[0].request.bytes());
    assert!(world.arrival().is_some());
    world.hosts[1].resume(world.now);
    for _ in 0..5 {
        world.wait(700);
        world.inject_at(0, vm, &all[0].request.bytes());
        assert!(world.arrival().is_some());
    }
}

/// The guest crosses host 1, which has no hook, and carries the name of its run on host 0 to host 2.
#[test]
fn a_host_without_the_hook_gives_no_nat_and_all_else() {
    let (mut world, vm, all) = crate::moves::talking();
    world.hosts[1].hypervisor.lacks_hook = true;
    world.move_to(vm, 1);
    assert!(
        all[..2].iter().all(|it| world.is_dead(it)) && all[2..].iter().all(|it| world.works(it))
    );
    assert!([TCP, UDP].iter().all(|&it| world.connect(vm, SERVER, it).is_none()));
    world.wait(5_000);
    world.move_to(vm, 2);
    crate::moves::assert_intact(&mut world, vm, &all);
}

/// As when the hook has lost its own files.
#[test]
fn a_process_that_is_named_anew_keeps_its_table() {
    let (mut world, vm, all) = talking();
    world.store_down = true;
    world.rename(vm);
    assert!(all.iter().all(|it| world.works(it)));
    world.move_to(vm, 1);
    assert!(all.iter().all(|it| world.works(it)));
}

#[test]
fn a_process_without_a_name_gets_no_table_of_one_that_has_ended_on_its_device() {
    let (mut world, vm, all) = talking();
    world.replace_process_unreported(vm);
    assert!(world.is_dead(&all[0]) && world.connect(vm, SERVER, TCP).is_none());
}

/// As a namespace does whose device has lost its alias.
#[test]
fn a_guest_that_returns_to_its_device_with_an_unknown_past_gets_no_table_that_was_handed_over() {
    let (mut world, vm, all) = talking();
    world.move_to(vm, 1);
    world.fall_back(vm);
    world.rename(vm);
    world.move_to(vm, 0);
    world.wait(3_000);
    assert!(world.is_dead(&all[0]) && world.connect(vm, SERVER, TCP).is_some());
}

#[test]
fn a_guest_that_is_reverted_to_a_snapshot_takes_no_table() {
    let (mut world, vm, all) = talking();
    world.revert(vm, 0);
    assert!(world.is_dead(&all[0]) && world.works(&all[1]));
    assert_ne!(world.connect(vm, SERVER, TCP).unwrap().response.to.ip(), all[0].response.to.ip());
}

/// Host 1 has room for 64 flows.
#[test]
fn a_table_without_room_for_its_parents_flows_opens_nothing_on_their_ports() {
    let mut world = World::new();
    world.hosts[1] = Node::new(1, 4 << 10);
    world.publish();
    let vm = world.vm(0, "10.0.0.5");
    let all = Vec::from_iter((0..100).map(|_| world.connect(vm, SERVER, TCP).unwrap()));
    world.store_down = true;
    world.move_to(vm, 1);
    let kept = Vec::from_iter(all.iter().filter(|it| world.works(it)));
    assert!((1..100).contains(&kept.len()));
    kept.iter().for_each(|it| world.close(it));
    world.wait(20_000);
    assert!(world.connect(vm, SERVER, TCP).is_none());
}

#[test]
fn a_table_that_comes_before_the_term_that_was_asked_for_stays_whole() {
    let (mut world, vm, all) = talking();
    isolate(&mut world, 0);
    world.ignore_queries();
    world.store_down = true;
    world.move_to(vm, 1);
    world.wait(600);
    heal(&mut world);
    assert!(world.cloud.answer(world.lost_ask.unwrap()));
    world.publish();
    assert_eq!(world.count("terms_begun"), 1);
    assert!(all.iter().all(|it| world.works(it)) && world.connect(vm, SERVER, UDP).is_some());
}

#[test]
fn a_run_that_loses_its_table_before_its_guest_comes_still_takes_its_parents() {
    let (mut world, vm, all) = talking();
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.migrate(vm, 1);
    world.restart(1, Disk::Empty);
    world.store_down = true;
    world.send_rarp(vm);
    assert!(all.iter().all(|it| world.works(it)));
}

/// The guest boots again on its host, or on another before or after its binding there.
#[test]
fn a_server_that_goes_on_sending_to_the_last_life_reaches_no_other_socket() {
    for (host, wait) in [(0, 0), (1, 0), (1, 5_000)] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let connect = |world: &mut World| {
            Vec::from_iter((0..200).map(|_| world.connect(vm, SERVER, UDP).unwrap()))
        };
        let old = connect(&mut world);
        world.store_down = host == 0;
        world.edit(|cloud| cloud.bind(vm, host));
        world.wait(wait);
        world.boot(vm);
        let new = connect(&mut world);
        let is_reused = |it: &Connection| old.iter().any(|old| old.response.to == it.response.to);
        assert!(!new.iter().any(is_reused), "{host} {wait}");
    }
}

#[test]
fn an_evacuated_guest_gets_no_public_port_to_which_a_server_may_still_send() {
    assert!(!evacuated_guest_gets_an_old_port(|_| {}, false));
}

fn restart_gateways(world: &mut World) {
    world.gateways.iter_mut().for_each(|gateway| gateway.restart(world.now));
}

#[test]
fn an_evacuated_guest_gets_no_forgotten_port_to_which_a_server_has_sent_since_its_boot() {
    assert!(!evacuated_guest_gets_an_old_port(restart_gateways, true));
}

#[test]
fn datagrams_to_all_of_a_booted_guests_ports_stop_none_of_its_sockets() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let mut stray = world.connect(vm, SERVER, UDP).unwrap().response;
    world.hosts[0].kill();
    world.edit(|cloud| cloud.bind(vm, 1));
    world.boot(vm);
    for range in world.cloud.detail(vm).ranges.clone() {
        for port in range.first..=range.last {
            stray.to.set_port(port);
            assert_eq!(world.send(Party::Outside, &stray), None);
        }
    }
    assert!((0..200).all(|_| world.connect(vm, SERVER, UDP).is_some()));
}

#[test]
fn a_booted_guests_socket_keeps_its_port_towards_a_peer_that_has_punched_first() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.bind(vm, 1));
    world.boot(vm);
    let Connection { mut request, response: mut punch, .. } =
        world.connect(vm, SERVER, UDP).unwrap();
    request.to.set_port(7000);
    punch.from = request.to;
    assert_eq!(world.send(Party::Outside, &punch), None);
    assert_eq!(seen_as(&mut world, vm, &request), Some(punch.to));
}

/// Its server is silent from the boot until the new socket has opened.
#[test]
fn an_evacuated_guest_gets_no_public_port_that_every_gateway_has_forgotten() {
    let is_reused = evacuated_guest_gets_an_old_port(restart_gateways, false);
    meshgate_testkit::expect_failure("old-stream-reaches-a-new-socket", || assert!(!is_reused));
}

/// No host has the last life's table.
fn evacuated_guest_gets_an_old_port(meanwhile: fn(&mut World), server_sends: bool) -> bool {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let connect = |world: &mut World| {
        Vec::from_iter((0..200).map(|_| world.connect(vm, SERVER, UDP).unwrap().response))
    };
    let old = connect(&mut world);
    world.hosts[0].kill();
    meanwhile(&mut world);
    world.edit(|cloud| cloud.bind(vm, 1));
    world.boot(vm);
    for datagram in old.iter().filter(|_| server_sends) {
        assert_eq!(world.send(Party::Outside, datagram), None);
    }
    connect(&mut world).iter().any(|new| old.iter().any(|it| it.to == new.to))
}

/// The names pass that run over. So a later one would lack the flow, and take the guest's answer for a call.
#[test]
fn a_run_without_a_name_takes_no_datagrams_from_the_outside() {
    let (mut world, vm, _) = talking();
    world.edit(|cloud| cloud.float(vm, "198.19.0.1"));
    assert!(world.connect(Party::Outside, "198.19.0.1:80", UDP).is_some());
    world.hosts[1].hypervisor.lacks_hook = true;
    world.move_to(vm, 1);
    world.wait(1_000);
    assert!(world.connect(Party::Outside, "198.19.0.1:80", UDP).is_none());
    assert!(world.connect(Party::Outside, "198.19.0.1:80", TCP).is_some());
}

/// Host 1 asks for no table, so only its freeze of the port shows host 0 that the guest has been away.
#[test]
fn a_guest_that_falls_back_from_a_run_of_unknown_origin_gets_no_second_translation() {
    let (mut world, vm, all) = talking();
    world.edit(|cloud| cloud.float(vm, "198.19.0.1"));
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.revert(vm, 1);
    world.send_rarp(vm);
    world.wait(2_000);
    let inbound = world.connect(Party::Outside, "198.19.0.1:80", UDP).unwrap();
    world.edit(|cloud| cloud.detail(vm).floating.clear());
    world.fall_back(vm);
    world.edit(|cloud| cloud.roll_back(vm));
    assert_eq!(seen_as(&mut world, vm, &inbound.response), None);
    assert!(all.iter().all(|it| world.works(it)));
}

/// The handshake ends on host 1, which passes the guest's ACK on once the move is rolled back.
#[test]
fn a_syn_that_is_repeated_after_a_fall_back_keeps_its_port() {
    let (mut world, vm, _) = talking();
    let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
    let (_, seen) = world.send(vm, &syn).unwrap();
    world.edit(|cloud| cloud.prepare(vm, 1));
    resume(&mut world, vm, 1);
    assert!(world.send(Party::Outside, &seen.reply(Kind::tcp("SA", 499, 100))).is_some());
    world.edit(|cloud| {
        cloud.roll_back(vm);
        cloud.runs_on.insert(vm, 1);
    });
    world.send(vm, &Packet { kind: Kind::tcp("A", 100, 500), ..syn.clone() });
    world.fall_back(vm);
    assert_eq!(seen_as(&mut world, vm, &syn), Some(seen.from));
}

/// The next host could not tell which run sent it.
#[test]
fn a_frozen_host_passes_on_no_frame_of_a_run_without_a_name() {
    let (mut world, vm, _) = talking();
    world.hosts[1].hypervisor.lacks_hook = true;
    world.move_to(vm, 1);
    world.wait(3_000);
    world.move_to(vm, 2);
    let late = world.packet(vm, SERVER, Kind::Udp);
    world.arrived.clear();
    world.inject_at(1, vm, &late.bytes());
    assert_eq!(world.arrival(), None);
    assert!(seen_as(&mut world, vm, &late).is_some());
}

#[test]
fn a_late_datagram_of_the_last_life_hides_no_flow_from_the_next() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let (request, live) = call(&mut world, vm);
    let sent = world.capture.iter().rfind(|it| it.is_data() && it.to >= HOSTS).unwrap().clone();
    world.boot(vm);
    assert_eq!(seen_as(&mut world, vm, &request), Some(live));
    let last = world.capture.iter().rfind(|it| it.is_data() && it.to == sent.to).unwrap();
    let (header, frame) = (last.open().0, sent.open().1);
    world.forge((0, sent.to), Header { sequence: header.sequence + (1 << 32), ..header }, &frame);
    assert!(world.arrival().is_some());
    world.restart(0, Disk::Empty);
    assert_eq!(seen_as(&mut world, vm, &request), Some(live));
}

#[test]
fn a_flow_that_several_earlier_lives_have_used_disputes_none_of_a_later_one() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let (request, old) = call(&mut world, vm);
    for _ in 0..3 {
        world.boot(vm);
        assert_eq!(seen_as(&mut world, vm, &request), Some(old));
    }
    world.hosts[0].kill();
    world.power_on(vm);
    world.restart(0, Disk::Empty);
    let live = seen_as(&mut world, vm, &request).unwrap();
    assert_ne!(live, old);
    world.restart(0, Disk::Empty);
    assert_eq!(seen_as(&mut world, vm, &request), Some(live));
}

#[test]
fn a_guest_whose_table_was_lost_before_its_router_had_a_gateway_gets_nat() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| {
        cloud.router(ROUTER).external = false;
        cloud.detail(vm).ranges.clear();
    });
    world.restart(0, Disk::Empty);
    world.wait(5_000);
    world.edit(|cloud| cloud.router(ROUTER).external = true);
    assert!([TCP, UDP].into_iter().all(|it| world.connect(vm, SERVER, it).is_some()));
}

#[test]
fn a_run_of_unknown_origin_does_not_freeze_its_own_child() {
    let (mut world, vm, _) = talking();
    world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
    world.revert(vm, 1);
    world.move_to(vm, 1);
    world.wait(600);
    let (request, live) = call(&mut world, vm);
    world.edit(|cloud| cloud.prepare(vm, 0));
    world.migrate(vm, 0);
    world.inject_at(0, vm, &request.bytes());
    heal(&mut world);
    world.wait(1_100);
    world.send_rarp(vm);
    world.arrived.clear();
    assert_eq!(seen_as(&mut world, vm, &request), Some(live));
}

/// Host 1 releases nothing, because its binding is never activated.
#[test]
fn a_guest_that_returns_leaves_no_copy_of_its_earlier_table() {
    let (mut world, vm, all) = talking();
    let flows =
        |world: &World| world.hosts[0].host.as_ref().unwrap().counters(world.now).gauges["flows"];
    let before = flows(&world);
    world.edit(|cloud| cloud.prepare(vm, 1));
    resume(&mut world, vm, 1);
    [2, 0].into_iter().for_each(|host| world.move_to(vm, host));
    assert!(all.iter().all(|it| world.works(it)));
    assert_eq!(flows(&world), before);
}

#[test]
fn a_gateway_that_restarts_follows_the_unrecorded_move_that_a_query_has_shown() {
    let (mut world, vm, _) = talking();
    world.gateways[1].reboot(world.now);
    world.restart(0, Disk::Empty);
    let connection = world.connect(vm, SERVER, TCP).unwrap();
    world.edit(|cloud| cloud.prepare(vm, 1));
    resume(&mut world, vm, 1);
    world.wait(100);
    world.gateways.iter_mut().for_each(|gateway| gateway.restart(world.now));
    world.wait(100);
    assert!(world.server_speaks(&connection));
}

/// Host 0 passes the segment on for a binding that the guest never follows. Host 1 holds it until the guest does come.
#[test]
fn a_segment_that_was_passed_on_does_not_join_a_later_connection_of_its_socket() {
    let (mut world, vm, all) = talking();
    let late = Packet { kind: Kind::tcp("A", 9_999, 77), data: vec![], ..all[0].request.clone() };
    world.cut(1, true);
    world.cloud.bind(vm, 1);
    world.edit(|cloud| cloud.runs_on.insert(vm, 0));
    world.inject_at(0, vm, &late.bytes());
    world.edit(|cloud| cloud.bind(vm, 0));
    world.wait(100);
    let syn = Packet { kind: Kind::tcp("S", 1 << 30, 0), ..late };
    assert!(world.send(vm, &syn).is_some());
    world.wait(100);
    world.move_to(vm, 1);
    world.cut(1, false);
    assert_eq!(world.arrival(), None);
}

#[test]
fn a_neighbours_packet_fetches_the_flows_of_a_silent_guest_that_has_skipped_a_binding() {
    let mut world = World::new();
    let (vm, _) = (world.vm(0, "10.0.0.5"), world.vm(3, "10.0.0.6"));
    let connection = world.connect(vm, "10.0.0.6:80", TCP).unwrap();
    world.cut(1, true);
    world.edit(|cloud| [1, 2].map(|host| cloud.bind(vm, host)));
    world.resume(vm);
    world.wait(2_000);
    assert!(world.server_speaks(&connection));
}

/// The new host sees the flow's only packet in over three minutes.
#[test]
fn a_private_flow_that_the_other_copy_kept_alive_outlasts_a_fall_back() {
    for host in [0, 2] {
        let (mut world, vm, all) = crate::moves::talking();
        world.wait(150_000);
        world.edit(|cloud| cloud.prepare(vm, 1));
        resume(&mut world, vm, 1);
        assert!(world.works(&all[3]));
        world.answers_probes = false;
        world.fall_back(vm);
        world.edit(|cloud| cloud.roll_back(vm));
        world.move_to(vm, host);
        world.send_rarp(vm);
        world.wait(100_000);
        assert!(world.server_speaks(&all[3]), "{host}");
    }
}

/// Host 1's first pull comes only after the rollback.
#[test]
fn an_outdated_pull_does_not_freeze_a_table_that_serves() {
    let (mut world, vm, all) = talking();
    world.ignore_queries();
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.cut(1, true);
    isolate(&mut world, 1);
    resume(&mut world, vm, 1);
    world.edit(|cloud| cloud.roll_back(vm));
    heal(&mut world);
    world.wait(2_000);
    world.inject_at(0, vm, &all[1].request.bytes());
    assert_eq!(world.arrival().map(|(_, it)| it.from), Some(all[1].response.to));
}

/// Host 1's pull comes late, and host 0 has yet to hear of the rollback.
#[test]
fn a_run_of_unknown_origin_freezes_only_a_table_of_its_own_life() {
    for boots in [false, true] {
        let (mut world, vm, _) = talking();
        world.ignore_queries();
        world.edit(|cloud| cloud.prepare(vm, 1));
        isolate(&mut world, 1);
        world.revert(vm, 1);
        world.send_rarp(vm);
        let pull = world.capture.iter().rfind(|it| (it.from, it.to) == (1, 0)).unwrap().open();
        world.hosts[1].kill();
        world.cut(0, true);
        world.fall_back(vm);
        world.edit(|cloud| cloud.roll_back(vm));
        if boots {
            world.boot(vm);
        }
        heal(&mut world);
        world.forge((1, 0), pull.0, &pull.1);
        world.cut(0, false);
        world.wait(2_000);
        assert_eq!(world.connect(vm, SERVER, UDP).is_some(), boots);
    }
}

/// Host 1 asks for a term, gets host 0's table after all, and gives that to host 2 before it hears of the term.
#[test]
fn a_table_that_its_parents_term_overtakes_needs_no_activation() {
    let (mut world, vm, all) = talking();
    isolate(&mut world, 0);
    world.store_down = true;
    world.move_to(vm, 1);
    world.wait(600);
    heal(&mut world);
    world.store_down = false;
    world.edit(|cloud| cloud.prepare(vm, 2));
    resume(&mut world, vm, 2);
    assert!(world.cloud.answer(world.lost_ask.unwrap()));
    world.publish();
    assert!(all.iter().all(|it| world.works(it)) && world.connect(vm, SERVER, UDP).is_some());
}

#[test]
fn a_run_without_its_parents_table_gets_no_term_before_the_activation() {
    let (mut world, vm, _) = talking();
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.revert(vm, 1);
    world.send_rarp(vm);
    world.wait(2_000);
    assert_eq!(world.count("terms_begun"), 0);
    world.edit(|cloud| cloud.bind(vm, 1));
    assert_eq!(world.count("terms_begun"), 1);
}

/// The guest is silent on host 2, so host 0 gets its flows from the run before that.
#[test]
fn a_guest_that_returns_by_way_of_a_silent_run_leaves_no_copy_of_its_earlier_table() {
    let (mut world, vm, all) = talking();
    let flows =
        |world: &World| world.hosts[0].host.as_ref().unwrap().counters(world.now).gauges["flows"];
    let before = flows(&world);
    world.edit(|cloud| cloud.prepare(vm, 1));
    resume(&mut world, vm, 1);
    world.answers_probes = false;
    world.edit(|cloud| cloud.bind(vm, 2));
    world.migrate(vm, 0);
    world.move_to(vm, 0);
    assert!(all.iter().all(|it| world.works(it)));
    assert_eq!(flows(&world), before);
}

/// A flow has only 16 bits of its run's id.
#[test]
fn a_flow_of_an_earlier_visit_stays_over_although_two_runs_share_their_tag() {
    for twin in [None, Some(1), Some(0)] {
        let mut world = World::new();
        world.vm(2, "10.0.0.6");
        let vm = world.vm(0, "10.0.0.5");
        let [closed, open] = [(); 2].map(|()| world.connect(vm, "10.0.0.6:80", TCP).unwrap());
        let first = world.last_process;
        let go = |world: &mut World, host| {
            if twin == Some(host) {
                world.last_process = (first ^ 0x0100_0100) - 1;
            }
            world.move_to(vm, host);
        };
        go(&mut world, 1);
        world.close(&closed);
        world.wait(1_700);
        go(&mut world, 0);
        world.edit(|cloud| {
            let peer = *cloud.runs_on.keys().find(|it| **it != vm).unwrap();
            cloud.port(peer).port_security = false;
        });
        assert!(world.is_dead(&closed) && world.works(&open), "{twin:?}");
    }
}

/// Simulator seed 7000010004184. The port's flows come at its binding, and come again with the table at the guest's first frame.
#[test]
fn a_handshake_that_ends_before_the_parents_table_comes_stays_ended() {
    let mut world = World::new();
    let (vm, peer) = (world.vm(0, "10.0.0.5"), world.vm(2, "10.0.0.6"));
    let syn = world.packet(vm, "10.0.0.6:80", Kind::tcp("S", 99, 0));
    let (_, seen) = world.send(vm, &syn).unwrap();
    world.answers_probes = false;
    world.store_down = true;
    world.bind_unconfirmed(vm, 1, 100);
    assert_eq!(world.send(peer, &seen.reply(Kind::tcp("SA", 499, 100))).unwrap().0, vm.into());
    world.send_rarp(vm);
    let segment = Packet { kind: Kind::tcp("A", 100, 500), data: vec![1; 10], ..syn };
    assert!(world.send(vm, &segment).is_some());
    world.wait(200_000);
    assert_eq!(world.send(peer, &seen.reply(Kind::tcp("A", 500, 110))).unwrap().0, vm.into());
    assert!(world.send(vm, &segment).is_some());
}

/// Simulator seed 10000000000493.
#[test]
fn a_flow_of_an_earlier_visit_leads_no_segment_to_its_peer() {
    for is_in_flight in [true, false] {
        let mut world = World::new();
        let [vm, old, new] =
            [(0, "10.0.0.5"), (2, "10.0.0.6"), (2, "10.0.0.7")].map(|it| world.vm(it.0, it.1));
        let syn = world.packet(vm, "10.9.0.1:80", Kind::tcp("S", 99, 0));
        let call = |world: &mut World, next_hop, first| {
            world.edit(|cloud| {
                cloud.port(next_hop).port_security = false;
                cloud.router(ROUTER).routes.clear();
                cloud.route(ROUTER, "10.9.0.0/24", &cloud.address(next_hop).to_string());
            });
            let syn = Packet { kind: Kind::tcp("S", first, 0), ..syn.clone() };
            assert_eq!(world.send(vm, &syn).unwrap().0, next_hop.into());
        };
        call(&mut world, old, 99);
        world.move_to(vm, 1);
        call(&mut world, new, 1 << 20);
        world.edit(|cloud| cloud.route(ROUTER, "10.9.0.0/16", "10.0.0.6"));
        // The port is pulled before any run on host 0 has named its parent.
        world.hosts[0].hypervisor.end(vm);
        world.edit(|cloud| {
            cloud.bind(vm, 0);
            cloud.runs_on.insert(vm, 1);
        });
        if !is_in_flight {
            world.migrate(vm, 0);
        }
        let segment = Packet { kind: Kind::tcp("A", (1 << 20) + 1, 500), ..syn.clone() };
        world.inject_at(usize::from(is_in_flight), vm, &segment.bytes());
        assert_ne!(world.arrival().map(|it| it.0), Some(old.into()), "{is_in_flight}");
        if is_in_flight {
            world.migrate(vm, 0);
        }
        world.send_rarp(vm);
        assert_eq!(world.send(vm, &segment).unwrap().0, new.into());
    }
}

/// The guest boots on host 1, which is cut off from host 0, and comes back. A new socket then has an old one's tuple.
#[test]
fn a_late_table_ends_no_stream_that_its_guest_has_taken_up_from_an_earlier_visit() {
    let mut world = World::new();
    let (vm, peer) = (world.vm(0, "10.0.0.5"), world.vm(2, "10.0.0.6"));
    world.edit(|cloud| {
        cloud.port(peer).port_security = false;
        cloud.delete(Cloud::INGRESS);
    });
    let stream = world.connect(vm, "10.0.0.6:80", UDP).unwrap();
    world.network = Box::new(|it| (usize::from(it.from.max(it.to) > 1), false));
    world.cloud.bind(vm, 1);
    world.power_on(vm);
    world.publish();
    world.wait(2_000);
    world.move_to(vm, 0);
    world.wait(2_000);
    assert!(world.works(&stream));
    world.network = Box::new(|_| (1, false));
    world.wait(3_000);
    assert!(world.server_speaks(&stream));
}
