//! TCP: forged segments, and ports and tuples that are used again.

use std::{collections::BTreeSet, time::Duration};

use meshgate_datapath::{Arrival, DropReason, timeouts};
use meshgate_model::{ObjectRef, RangeState};
use meshgate_wire::offload::{Burst, Framing};

use crate::world::*;

const FLOATING: &str = "198.19.0.1:80";

fn exposed() -> (World, ObjectRef) {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.float(vm, "198.19.0.1"));
    (world, vm)
}

/// An empty segment that goes the same way as `packet`.
fn bare(packet: &Packet, flags: &str, sequence: u32, acknowledgement: u32) -> Packet {
    Packet::new(packet.from, packet.to, Kind::tcp(flags, sequence, acknowledgement))
}

fn send_damaged(world: &mut World, packet: &Packet) {
    let mut bytes = packet.bytes();
    bytes[20 + 16] ^= 1;
    world.inject(Party::Outside, &bytes);
    assert_eq!(world.arrival(), None);
}

#[test]
fn only_the_right_ack_with_the_right_checksum_ends_a_handshake() {
    for (number, is_damaged, flows) in [(500, false, 1), (501, false, 0), (500, true, 0)] {
        let (mut world, vm) = exposed();
        let syn = world.packet(Party::Outside, FLOATING, Kind::tcp("S", 99, 0));
        let (_, seen) = world.send(Party::Outside, &syn).unwrap();
        world.send(vm, &seen.reply(Kind::tcp("SA", 499, 100))).unwrap();
        if is_damaged {
            send_damaged(&mut world, &bare(&syn, "A", 100, number));
        } else {
            world.send(Party::Outside, &bare(&syn, "A", 100, number)).unwrap();
        }
        world.wait(2 * timeouts::TCP_TRANSITORY.0);
        assert_eq!(world.count("flows"), flows);
    }
}

#[test]
fn a_damaged_segment_neither_opens_nor_ends_a_flow() {
    let (mut world, _) = exposed();
    let connection = world.connect(Party::Outside, FLOATING, TCP).unwrap();
    let syn = world.packet(Party::Outside, FLOATING, Kind::tcp("S", 99, 0));
    for packet in [syn, bare(&connection.request, "R", 110, 0)] {
        send_damaged(&mut world, &packet);
    }
    world.wait(2_000);
    assert_eq!((world.count("flows"), world.drops(DropReason::BadChecksum)), (1, 2));
}

#[test]
fn no_blind_segment_or_error_shortens_a_connections_life() {
    for (is_inbound, has_floating_ip) in [(true, true), (false, true), (false, false)] {
        let (mut world, vm) = exposed();
        world.edit(|cloud| cloud.detail(vm).floating.truncate(has_floating_ip.into()));
        let connection = match is_inbound {
            true => world.connect(Party::Outside, FLOATING, TCP).unwrap(),
            false => world.connect(vm, SERVER, TCP).unwrap(),
        };
        let peers = if is_inbound { &connection.request } else { &connection.response };
        for guess in (0..1024).map(|step| step << 22 | 7) {
            for flags in ["FA", "S", "R", "RA"] {
                world.send(Party::Outside, &bare(peers, flags, guess, guess));
            }
        }
        world.send(Party::Outside, &peers.reply(Kind::tcp("A", 7, 7)).refusal()).unwrap();
        world.restart(0, Disk::Kept);
        world.wait(timeouts::TCP_ESTABLISHED.0 - 2_000);
        assert!(world.works(&connection));
    }
}

#[test]
fn a_connection_goes_on_after_four_idle_days_and_a_move() {
    let (mut world, vm) = exposed();
    let neighbour = world.vm(1, "10.0.0.77");
    let calls =
        [(Party::Outside, FLOATING), (neighbour.into(), SERVER), (vm.into(), "10.0.0.77:80")];
    let open = calls.map(|(from, to)| world.connect(from, to, TCP).unwrap());
    world.wait(2 * 86_400_000);
    world.edit(|cloud| cloud.bind(neighbour, 2));
    world.restart(0, Disk::Kept);
    world.wait(2 * 86_400_000);
    assert_eq!(open.map(|it| world.works(&it)), [true; 3]);
}

#[test]
fn a_peers_syn_replaces_a_live_flow_once_the_vm_answers_it_and_only_if_the_rules_allow() {
    for is_allowed in [true, false] {
        let (mut world, vm) = exposed();
        let Connection { request, response, .. } = world.connect(vm, SERVER, TCP).unwrap();
        let syn = bare(&response, "S", 1 << 30, 0);
        assert!(world.send(Party::Outside, &syn).is_some());
        if !is_allowed {
            world.edit(|cloud| cloud.delete(Cloud::INGRESS));
            assert!(world.send(Party::Outside, &syn).is_none());
        }
        let accept = bare(&request, "SA", 9, (1 << 30) + 1);
        assert_eq!(world.send(vm, &accept).is_some(), is_allowed);
        let flows = world.hosts[0].host.as_ref().unwrap().flows(vm, 9, world.now).flows;
        let expected = if is_allowed { (false, "half_open") } else { (true, "established") };
        assert_eq!((flows[0].outbound, flows[0].state.as_str()), expected);
    }
}

#[test]
fn a_late_copy_of_a_peers_syn_does_not_restart_its_handshake() {
    let (mut world, vm) = exposed();
    let connection = world.connect(Party::Outside, FLOATING, TCP).unwrap();
    world.send(Party::Outside, &bare(&connection.request, "S", 99, 0)).unwrap();
    world.send(vm, &bare(&connection.response, "SA", 499, 100)).unwrap();
    world.wait(2 * timeouts::TCP_TRANSITORY.0);
    assert!(world.works(&connection));
}

#[test]
fn a_syn_that_meets_time_wait_resets_it_and_then_tries_another_port() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
    let (server, first) = world.send(vm, &syn).unwrap();
    let old_ack = first.reply(Kind::tcp("A", 7, 1 << 30));
    assert_eq!(world.send(server, &old_ack).unwrap().1.to, syn.from);
    assert_eq!(world.send(vm, &bare(&syn, "R", 1 << 30, 0)).unwrap().1.from, first.from);
    assert_eq!(world.send(vm, &syn).unwrap().1.from, first.from);

    world.wait(1_000);
    assert_eq!(world.send(vm, &syn).unwrap().1.from, first.from, "the answer may be on its way");

    // This server has ignored the reset, or never got it.
    world.send(server, &old_ack).unwrap();
    world.send(vm, &bare(&syn, "R", 1 << 30, 0)).unwrap();
    let (_, second) = world.send(vm, &syn).unwrap();
    assert_ne!(second.from, first.from);
    world.send(vm, &bare(&syn, "R", 1 << 30, 0)).unwrap();
    assert_eq!(world.send(vm, &syn).unwrap().1.from, second.from, "the reset may have freed it");
    world.send(vm, &bare(&syn, "R", 1 << 30, 0)).unwrap();
    let (_, third) = world.send(vm, &syn).unwrap();
    assert!(third.from != first.from && third.from != second.from);
    assert!(world.send(server, &third.reply(Kind::tcp("SA", 499, 100))).is_some());
}

#[test]
fn without_the_store_a_closed_port_may_be_taken_early_but_no_open_one() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.store_down = true;
    let all: Vec<_> = (0..64).map(|_| world.connect(vm, SERVER, TCP).unwrap()).collect();
    world.wait(1_000);
    world.close(&all[9]);
    world.wait(timeouts::TCP_CLOSED_SHORTEST.0);
    assert_eq!(world.connect(vm, SERVER, TCP).unwrap().response.to, all[9].response.to);
    world.wait(60_000);
    assert!(world.connect(vm, SERVER, TCP).is_none());
}

#[test]
fn the_last_fin_that_linux_repeats_gets_its_ack() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let connection = world.connect(vm, SERVER, TCP).unwrap();
    world.close(&connection);
    world.wait(102_200);
    let arrival = world.send(connection.server, &bare(&connection.response, "AF", 510, 111));
    meshgate_testkit::expect_failure("a-late-fin-gets-no-last-ack", || assert!(arrival.is_some()));
}

#[test]
fn a_repeated_fin_gets_its_last_ack_long_after_the_close_and_nothing_else_gets_in() {
    for (to, has_moved) in [(SERVER, false), ("10.0.0.6:80", false), (SERVER, true)] {
        let mut world = World::new();
        let (vm, other) = (world.vm(0, "10.0.0.5"), world.vm(0, "10.0.0.7"));
        // It has no flows of its own, so its host lets every segment out.
        let server = world.vm(3, "10.0.0.6");
        world.edit(|cloud| cloud.port(server).port_security = false);
        let [late, too_late] = [(); 2].map(|()| world.connect(vm, to, TCP).unwrap());
        world.close(&too_late);
        world.wait(4_000);
        world.close(&late);
        world.wait(timeouts::TCP_LAST_ACK.0 - 2_000);
        // These sweep the table.
        (0..20).for_each(|_| _ = world.connect(other, SERVER, TCP).unwrap());
        if has_moved {
            world.edit(|cloud| cloud.bind(vm, 1));
        }
        let mut reaches_vm = |it: &Connection, flags, sequence| {
            let segment = bare(&it.response, flags, sequence, 111);
            world.send(it.server, &segment).is_some()
        };
        assert!(!reaches_vm(&too_late, "AF", 510) && !reaches_vm(&late, "A", 511));
        assert!(!reaches_vm(&late, "AF", 509) && reaches_vm(&late, "AF", 510), "{to}");
        assert!(world.send(vm, &bare(&late.request, "A", 111, 511)).is_some());
    }
}

/// The old host delivers the last ACK to a guest that has already stopped for its move.
#[test]
fn a_vm_that_has_missed_its_last_ack_may_repeat_its_fin_and_send_nothing_else() {
    for (to, has_moved) in [(SERVER, false), (SERVER, true), ("10.0.0.6:80", true)] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.vm(3, "10.0.0.6");
        let [late, too_late] = [(); 2].map(|()| world.connect(vm, to, TCP).unwrap());
        world.close(&too_late);
        world.wait(4_000);
        world.close(&late);
        if has_moved {
            world.edit(|cloud| cloud.bind(vm, 1));
        }
        world.wait(timeouts::TCP_LAST_ACK.0 - 2_000);
        let mut source_of = |it: &Connection, flags, sequence| {
            let arrival = world.send(vm, &bare(&it.request, flags, sequence, 511));
            arrival.filter(|(party, _)| *party == it.server).map(|(_, seen)| seen.from)
        };
        assert_eq!(source_of(&too_late, "AF", 110), None);
        assert_eq!([source_of(&late, "A", 111), source_of(&late, "AF", 109)], [None; 2]);
        assert_eq!(source_of(&late, "AF", 110), Some(late.response.to), "{to}");
        assert!(world.send(late.server, &bare(&late.response, "A", 511, 111)).is_some());
    }
}

#[test]
fn no_data_reaches_a_translated_flow_until_its_peer_has_sent_a_syn() {
    for has_floating_ip in [false, true] {
        let (mut world, vm) = exposed();
        world.edit(|cloud| cloud.detail(vm).floating.truncate(has_floating_ip.into()));
        let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
        let (server, seen) = world.send(vm, &syn).unwrap();
        // Even if the VM has guessed the numbers of the address's last user.
        assert!(world.send(server, &seen.reply(Kind::tcp("A", 500, 100))).is_some());
        for flags in ["A", "FA", ""] {
            let old = Packet { data: vec![1; 10], ..seen.reply(Kind::tcp(flags, 500, 100)) };
            assert_eq!(world.send(server, &old), None);
        }
    }
}

#[test]
fn the_port_that_has_rested_longest_is_used_first() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.store_down = true;
    let mut call = || {
        world.connect(vm, "203.0.113.9:53", UDP).unwrap();
        let connection = world.connect(vm, SERVER, TCP).unwrap();
        world.close(&connection);
        world.wait(1_000);
        connection.response.to
    };
    let [first, second] = [(); 2].map(|()| Vec::from_iter((0..64).map(|_| call())));
    assert_eq!((BTreeSet::from_iter(&first).len(), &first), (64, &second));
}

#[test]
fn ranges_grow_until_a_port_rests_a_minute_but_not_past_one_address() {
    for (per_second, ports) in [(1, 64), (20, 2_048), (1_250, 65_536)] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        for _ in 0..per_second * 45 {
            let connection = world.connect(vm, SERVER, TCP).unwrap();
            world.close(&connection);
            world.now += Duration::from_secs(1) / per_second;
            world.capture.clear();
        }
        assert_eq!(world.count("nat_ports"), ports);
        world.wait(200_000);
        let active = world.cloud.ranges(vm).iter().filter(|r| r.state == RangeState::Active);
        assert_eq!(active.count(), 1);
    }
}

#[test]
fn a_fragment_does_not_end_a_handshake() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.float(vm, "198.19.0.1"));
    let syn = world.packet(Party::Outside, "198.19.0.1:80", Kind::tcp("S", 99, 0));
    let (_, seen) = world.send(Party::Outside, &syn).unwrap();
    world.send(vm, &seen.reply(Kind::tcp("SA", 499, 100))).unwrap();
    let ack = Packet { kind: Kind::tcp("A", 100, 500), data: vec![0; 99], may_split: true, ..syn };
    world.inject(Party::Outside, &ack.pieces(64)[0]);
    world.settle();
    world.wait(40_000);
    assert_eq!(world.send(Party::Outside, &ack), None);
}

#[test]
fn at_its_quota_a_vm_loses_only_connections_that_it_has_never_spoken_in() {
    let mut world = World::with_table(64 << 10);
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.float(vm, "198.19.0.1"));
    let real = world.connect(Party::Outside, "198.19.0.1:80", TCP).unwrap();
    assert!(world.works(&real));
    // Their last segments look right, but the VM's TCP has not taken them.
    for _ in 0..2_000 {
        world.connect(Party::Outside, "198.19.0.1:80", TCP);
    }
    assert!((0..100).all(|_| world.connect(vm, SERVER, TCP).is_some()));
    assert!(world.works(&real));
}

/// Linux does that to an ACK with an old timestamp, or to any segment outside the window.
#[test]
fn a_vm_that_answers_a_refused_ack_with_its_own_has_not_finished_the_handshake() {
    let mut world = World::with_table(64 << 10);
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.float(vm, "198.19.0.1"));
    // The VM only takes data in these, at once or bit by bit.
    let sinks = [&[110][..], &[104, 108]].map(|acks| {
        let sink = world.connect(Party::Outside, FLOATING, TCP).unwrap();
        acks.iter().for_each(|&it| _ = world.send(vm, &bare(&sink.response, "A", 500, it)));
        sink
    });
    for _ in 0..2_000 {
        if let Some(ghost) = world.connect(Party::Outside, FLOATING, TCP) {
            world.send(vm, &bare(&ghost.response, "A", 500, 100));
        }
    }
    assert!((0..100).all(|_| world.connect(vm, SERVER, TCP).is_some()));
    assert!(sinks.iter().all(|sink| world.works(sink)));
}

/// The VM repeats its acknowledgement of the SYN, after segments that make that look like one of data.
#[test]
fn segments_that_the_vm_refuses_do_not_make_its_acknowledgement_a_proof() {
    for has_old_fin in [true, false] {
        let mut world = World::with_table(64 << 10);
        let vm = world.vm(0, "10.0.0.5");
        world.edit(|cloud| cloud.float(vm, "198.19.0.1"));
        for _ in 0..2_000 {
            let Some(ghost) = world.connect(Party::Outside, FLOATING, TCP) else { break };
            match has_old_fin {
                true => world.send(Party::Outside, &bare(&ghost.request, "FA", 50, 500)),
                false => world.send(vm, &bare(&ghost.response, "SA", 499, 100)),
            };
            world.send(vm, &bare(&ghost.response, "A", 500, 100));
        }
        assert!((0..100).all(|_| world.connect(vm, SERVER, TCP).is_some()), "{has_old_fin}");
    }
}

#[test]
fn handshakes_that_other_vms_never_finished_do_not_shut_a_vm_out() {
    // Another tenant has the whole of its own share: two thirds of the third of 896 flows that is left.
    for (tenants, calls) in [(1, 300), (2, 198)] {
        let mut world = World::with_table(64 << 10);
        let vm = world.vm(0, "10.0.0.5");
        world.edit(|cloud| cloud.float(vm, "198.19.0.1"));
        let target = world.edit(|cloud| cloud.boot(tenants - 1, 0, "10.0.0.6"));
        world.edit(|cloud| cloud.float(target, "198.19.0.2"));
        let silent = world.connect(Party::Outside, FLOATING, TCP).unwrap();
        for _ in 0..2_000 {
            world.connect(Party::Outside, "198.19.0.2:80", TCP);
        }
        assert!((0..calls).all(|_| world.connect(vm, SERVER, TCP).is_some()), "{tenants}");
        assert!(world.works(&silent));
    }
}

#[test]
fn a_late_segment_does_not_pass_for_acknowledging_about_the_right_number() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.wait(10);
    let connection = world.connect(vm, SERVER, TCP).unwrap();
    let segment = |sequence, acknowledgement| Packet {
        kind: Kind::tcp("A", sequence, acknowledgement),
        ..connection.response.clone()
    };
    assert_eq!(world.send(Party::Outside, &segment(1 << 30, 70_000)), None);
    assert!(world.send(Party::Outside, &segment(90_000, 100)).is_some());
    assert!(world.send(Party::Outside, &segment(1 << 30, 110)).is_some());
    // However much the new connection has sent.
    let upload = Packet { kind: Kind::tcp("A", 300_000, 500), ..connection.request.clone() };
    world.send(vm, &upload).unwrap();
    assert_eq!(world.send(Party::Outside, &segment(1 << 30, 1 << 29)), None);
    // One number that fits is not enough, unless it is exact.
    assert_eq!(world.send(Party::Outside, &segment(1 << 30, 200_000)), None);
    assert_eq!(world.send(Party::Outside, &segment(90_000, 1 << 29)), None);
    assert!(world.send(Party::Outside, &segment(1 << 25, 200_000)).is_some());
    // The numbers that come with a move may be old.
    world.edit(|cloud| cloud.bind(vm, 1));
    assert!(world.send(Party::Outside, &segment(1 << 30, 1 << 29)).is_some());
}

/// A server with `tcp_rfc1337` ignores resets in TIME_WAIT, and here has all but eight of the VM's ports in it.
#[test]
fn a_connection_opens_although_the_server_ignores_resets_on_most_ports() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.store_down = true;
    for _ in 0..56 {
        let connection = world.connect(vm, SERVER, TCP).unwrap();
        world.close(&connection);
    }
    let busy = Vec::from_iter(
        world
            .capture
            .iter()
            .filter(|it| it.is_data() && it.from == 0)
            .map(|it| Packet::parse([&it.open().1[14..]]).from),
    );
    for _ in 0..8 {
        let connection = world.connect(vm, SERVER, TCP).unwrap();
        let reset = bare(&connection.request, "RA", 110, 500);
        world.send(vm, &reset).unwrap();
    }
    world.wait(2_000);
    // Linux sends its SYN six times in 20 s.
    let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
    let opens = [0, 10, 1_000, 2_000, 4_000, 8_000].into_iter().any(|wait| {
        world.wait(wait);
        let (server, seen) = world.send(vm, &syn).unwrap();
        let is_busy = busy.contains(&seen.from);
        if is_busy {
            world.send(server, &seen.reply(Kind::tcp("A", 7, 1 << 30))).unwrap();
            world.send(vm, &bare(&syn, "R", 1 << 30, 0)).unwrap();
        }
        !is_busy
    });
    assert!(opens);
}

#[test]
fn without_the_store_a_syn_takes_a_port_whose_last_connection_had_lower_numbers() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.store_down = true;
    let (mut last, mut behind) = (std::collections::BTreeMap::new(), 0);
    for number in 0..400_u32 {
        let first = number.wrapping_mul(number).wrapping_mul(0x9e37_79b9) & !0xffff;
        let syn = world.packet(vm, SERVER, Kind::tcp("S", first, 0));
        let (_, seen) = world.send(vm, &syn).unwrap();
        world.send(vm, &bare(&syn, "RA", first + 1, 0)).unwrap();
        world.wait(100);
        let is_behind = |earlier: u32| first.wrapping_sub(earlier).cast_signed() < 0;
        behind += u32::from(last.insert(seen.from, first).is_some_and(is_behind) && number > 200);
    }
    assert!(behind < 10, "{behind} of 200");
}

/// The server then goes by those alone (RFC 6191).
#[test]
fn with_timestamps_it_takes_one_whose_last_connection_had_a_lower_timestamp() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.store_down = true;
    let (mut last, mut behind) = (std::collections::BTreeMap::new(), 0);
    for number in 0..400_u32 {
        let stamp = number.wrapping_mul(number).wrapping_mul(0x9e37_79b9) & !0xffff;
        let options = [&[1, 1, 8, 10][..], &stamp.to_be_bytes(), &[0; 4]].concat();
        let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
        // The data becomes the header's options, and the urgent pointer makes up for that in the checksum.
        let mut bytes = syn.clone().with_data(options).bytes();
        (bytes[32], bytes[38], bytes[39]) = (0x80, 0xcf, 0xff);
        world.inject(vm, &bytes);
        let (server, seen) = world.arrival().unwrap();
        world.send(server, &seen.reply(Kind::tcp("SA", 499, 100))).unwrap();
        world.send(vm, &bare(&syn, "AF", 100, 500)).unwrap();
        world.send(server, &seen.reply(Kind::tcp("AF", 500, 101))).unwrap();
        world.send(vm, &bare(&syn, "A", 101, 501)).unwrap();
        world.wait(100);
        let is_behind = |earlier: u32| stamp.wrapping_sub(earlier).cast_signed() < 0;
        behind += u32::from(last.insert(seen.from, stamp).is_some_and(is_behind) && number > 200);
    }
    assert!(behind < 10, "{behind} of 200");
}

#[test]
fn a_tenant_that_fills_the_table_ends_no_connection_of_another() {
    let mut world = World::with_table(64 << 10);
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.float(vm, "198.19.0.1"));
    let greedy = world.edit(|cloud| cloud.boot(1, 0, "10.0.0.6"));
    world.edit(|cloud| cloud.float(greedy, "198.19.0.2"));
    // Real ones, in which nobody has spoken yet.
    let silent = [0; 500].map(|_| world.connect(Party::Outside, FLOATING, TCP).unwrap());
    let opened = (0..1_000).filter(|_| world.connect(greedy, SERVER, TCP).is_some()).count();
    assert!((64..1_000).contains(&opened));
    assert_eq!(silent.iter().filter(|it| !world.works(it)).count(), 0);
}

#[test]
fn a_flow_counts_the_tail_of_a_burst_as_sent() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let Connection { request, response, .. } = world.connect(vm, SERVER, TCP).unwrap();
    let [head, tail] = [110, 610].map(|sequence| {
        let packet =
            Packet { data: vec![7; 500], may_split: false, ..bare(&request, "A", sequence, 500) };
        world.frame(vm, &packet.bytes())
    });
    let tail = Burst::join(&head, [&tail[..]], Framing::Ethernet).unwrap().tail();
    world.hosts[0].send(vm, head, Arrival { tail, ..world.now.into() });
    world.arrival().unwrap();
    // A reset with a wrong sequence number counts only if it acknowledges all that was sent.
    let ends = [610, 1_110].map(|acknowledged| {
        world.send(Party::Outside, &bare(&response, "RA", 500 + (1 << 19), acknowledged));
        let host = world.hosts[0].host.as_mut().unwrap();
        host.flow_page(vm, Default::default(), 1, world.now).found.flows[0].state == "closed"
    });
    assert_eq!(ends, [false, true]);
}
