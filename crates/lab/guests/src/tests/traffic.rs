//! What is offered, and what a sound cluster scores.

use std::{
    collections::{BTreeMap, HashMap},
    net::SocketAddrV4,
};

use meshgate_workload::{Action, Protocol};

use super::fabric::{APPLY_TIME, Fabric, Trip, plan};
use crate::{
    Excuse, Stats, Violation,
    call::{MILLISECOND, SECOND, Time},
    packet::{ACK, FIN, Purpose, RST, SYN, Turn},
};

pub const EVENTS: &str = r#"
[[event]]
at_s = 1
kind = "evacuate"
vms = 120
over_s = 2
[[event]]
at_s = 1
kind = "bounce"
vms = 2
every_ms = 300
for_s = 3
[[event]]
at_s = 2
kind = "recycle_tenants"
"#;

pub fn assert_clean(stats: &Stats) {
    assert_eq!(stats.violations, BTreeMap::new());
    assert_eq!(stats.retried.examples, Vec::<String>::new());
    assert_eq!(stats.work.frames_damaged, 0);
    assert_eq!(stats.connections.first_try_share(), 1.0);
}

fn is_first(trip: &Trip) -> bool {
    let mark = &trip.segment.mark;
    let is_datagram = trip.segment.protocol != Protocol::Tcp && mark.turn == Turn::Request;
    mark.purpose == Purpose::Short && (mark.turn == Turn::Syn || is_datagram)
}

#[test]
fn a_sound_cluster_passes_and_every_kind_of_change_is_timed() {
    let plan = plan(EVENTS, &["traffic.standing_quiet_share=0.3", "traffic.hold_share=0.01"]);
    let mut pushes = 0;
    let count = |trip: &mut Trip| pushes += u32::from(trip.segment.mark.turn == Turn::PushAck);
    let stats = Fabric::new(plan.clone(), 3, count).run();
    assert_clean(&stats);
    assert!(pushes > 30 && stats.standing_gap.count() > 1000, "{pushes}");
    assert!((7600..8400).contains(&stats.connections.offered), "{}", stats.connections.offered);
    // In so small a fleet, a tenth of the connections touch a VM that is less than 3 s old.
    let excuses = &stats.excuses;
    assert!(excuses[&Excuse::Paused] > 0 && stats.connections.excused < 1600, "{excuses:?}");
    assert_eq!(stats.out_of_order(&plan, 0).count, 0);

    let mut kinds = BTreeMap::<_, u32>::new();
    for effect in stats.effects() {
        let change = plan.change(effect.change);
        let took = effect.at.map(|at| (at - change.at) as Time);
        let least =
            if matches!(change.action, Action::Move { .. }) { 1000 } else { APPLY_TIME - 1000 };
        let is_right = took.is_some_and(|it| (least..APPLY_TIME + 6 * MILLISECOND).contains(&it));
        assert!(is_right, "{}", effect.describe(&plan));
        *kinds.entry(change.action.kind()).or_default() += 1;
    }
    assert_eq!(kinds.len(), 6, "{kinds:?}");
}

#[test]
fn the_traffic_does_not_depend_on_the_number_of_threads() {
    let calls = |threads| {
        let mut calls = Vec::new();
        let note = |trip: &mut Trip| {
            let (mark, port) = (trip.segment.mark, trip.segment.destination.port());
            calls.extend(is_first(trip).then_some((mark.caller, mark.callee, port)));
        };
        Fabric::new(plan("", &["duration_s=2"]), threads, note).run();
        calls.sort_unstable();
        calls.dedup();
        calls
    };
    assert_eq!(calls(1), calls(4));
}

#[test]
fn bursts_surges_floods_and_the_cap_shape_the_traffic() {
    let events = "[[event]]\nat_s = 2\nkind = 'surge'\nfactor = 3\nfor_s = 2\n\
        [[event]]\nat_s = 1\nkind = 'flood'\nvms = 3\npackets_per_s = 2000\nfor_s = 2";
    let sets = ["traffic.arrivals='bursts'", "traffic.max_vm_connections_per_s=60"];
    let (mut flooded, mut opened, mut received) = (0, HashMap::new(), HashMap::new());
    let note = |trip: &mut Trip| {
        let mark = trip.segment.mark;
        flooded += u32::from((mark.purpose, mark.turn) == (Purpose::Flood, Turn::Syn));
        if is_first(trip) && trip.copies == 1 {
            *opened.entry(mark.caller.vm()).or_insert(0) += 1;
            *received.entry(mark.callee.vm()).or_insert(0) += 1;
            assert!(trip.now % SECOND < 110 * MILLISECOND || trip.now % SECOND >= 200_000);
        }
    };
    let stats = Fabric::new(plan(events, &sets), 2, note).run();
    assert_clean(&stats);
    assert!((3900..4100).contains(&flooded), "{flooded}");
    let offered: Vec<_> = stats.seconds.iter().map(|it| (it.offered + 500) / 1000).collect();
    assert_eq!(offered, [1, 1, 1, 3, 3, 1, 1, 1, 1]);
    let busiest = opened.iter().chain(&received).filter_map(|(vm, count)| vm.map(|_| *count)).max();
    assert!((400..650).contains(&busiest.unwrap()), "{busiest:?}");
}

/// Follows each direction as a strict middlebox would, through long messages and losses.
#[test]
fn sequence_numbers_leave_no_gap_and_acknowledge_only_what_was_sent() {
    let sets = [
        "traffic.request_bytes=50000",
        "traffic.reply_bytes=90000",
        "traffic.connections_per_s=30",
        "traffic.standing_connections=10",
        "traffic.standing_quiet_share=0.5",
    ];
    let (mut ends, mut frames, mut closed) = (HashMap::new(), 0, 0);
    let mut tickets = HashMap::new();
    let follow = |trip: &mut Trip| {
        let (segment, mark) = (trip.segment, trip.segment.mark);
        frames += 1;
        if frames % 499 == 0 && mark.purpose != Purpose::Probe {
            trip.copies = 0;
        }
        if segment.protocol != Protocol::Tcp || mark.purpose == Purpose::Hostile {
            return;
        }
        let side = |is_callers| (mark.caller, mark.callee, mark.caller_port, is_callers);
        let (own, other) = (side(mark.turn.is_callers()), side(!mark.turn.is_callers()));
        // Ports are random, so a later connection may have the tuple of an earlier one.
        if mark.turn == Turn::Syn && tickets.insert(own, mark.ticket) != Some(mark.ticket) {
            ends.retain(|side, _| ![own, other].contains(side));
        }
        let length = u32::from(segment.bytes) + u32::from(segment.flags & (SYN | FIN) != 0);
        let end = ends.entry(own).or_insert(segment.sequence);
        assert!(end.wrapping_sub(segment.sequence) as i32 >= 0, "a gap before {segment:?}");
        if segment.sequence.wrapping_add(length).wrapping_sub(*end) as i32 > 0 {
            *end = segment.sequence.wrapping_add(length);
        }
        if segment.flags & (ACK | RST) == ACK {
            let unacknowledged = ends[&other].wrapping_sub(segment.acknowledged) as i32;
            assert!((0..=90_001).contains(&unacknowledged), "{segment:?}");
            closed += u32::from(mark.turn == Turn::LastAck && unacknowledged == 0);
        }
    };
    let stats = Fabric::new(plan("", &sets), 2, follow).run();
    assert_eq!(stats.violations, BTreeMap::new());
    assert!(closed > 150 && stats.retried.count > 20, "{closed}, {:?}", stats.retried);
}

/// A NAT that has one public port for each VM, and so reuses it at once.
fn reuse_ports(drops_old_acks: bool) -> Stats {
    let sets = [
        "traffic.connections_per_s=100",
        "traffic.standing_connections=0",
        "traffic.udp_share=0",
        "traffic.source_zipf=0",
    ];
    let squeeze = |trip: &mut Trip| {
        let mark = trip.segment.mark;
        if mark.callee.vm().is_none() && mark.turn.is_callers() && mark.purpose == Purpose::Short {
            trip.segment.source =
                SocketAddrV4::new([198, 18, 9, 9].into(), 1 + mark.caller.to_bits() as u16);
        }
        trip.copies &= u8::from(!(drops_old_acks && mark.turn == Turn::OldAck));
    };
    Fabric::new(plan("", &sets), 2, squeeze).run()
}

#[test]
fn a_server_in_time_wait_costs_a_round_trip_if_its_ack_gets_through_and_the_connection_if_not() {
    let stats = reuse_ports(false);
    assert_eq!(stats.violations, BTreeMap::new());
    assert!(
        stats.excuses[&Excuse::TimeWait] > 3 && stats.retried.count == 0,
        "{:?}",
        stats.retried
    );
    let stuck = reuse_ports(true);
    assert!(stuck.violations.contains_key(&Violation::WronglyDropped));
    assert!(!stuck.excuses.contains_key(&Excuse::TimeWait));
}
