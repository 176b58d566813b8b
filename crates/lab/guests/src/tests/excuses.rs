//! A cut, a pause and packet loss each excuse what they can cause, and nothing more.

use std::collections::HashSet;

use meshgate_workload::{Action, Plan, Protocol, Victims};

use super::{
    fabric::{Fabric, Trip, plan},
    violations::found,
};
use crate::{
    Excuse, Stats,
    Violation::*,
    call::{Party, SECOND, Time},
    packet::{Purpose, Turn},
};

/// No change that could excuse anything.
const CALM: [&str; 6] = [
    "churn.vm_boots_per_s=0",
    "churn.vm_moves_per_s=0",
    "churn.rule_edits_per_s=0",
    "churn.route_edits_per_s=0",
    "churn.floating_ip_moves_per_s=0",
    "traffic.connections_per_s=200",
];

fn is_on_victim(plan: &Plan, trip: &Trip) -> bool {
    let Victims::Agents(victims) = &plan.faults[0].victims else { panic!("no victims") };
    let ends = [trip.segment.mark.caller, trip.segment.mark.callee];
    ends.into_iter().filter_map(Party::vm).any(|vm| victims.contains(&plan.vm(vm).host))
}

fn is_during_fault(plan: &Plan, trip: &Trip) -> bool {
    (plan.faults[0].at as Time..plan.faults[0].until as Time).contains(&trip.now)
}

#[test]
fn a_host_that_is_cut_off_must_go_on_forwarding() {
    let event = "[[event]]\nat_s = 0\nkind = 'cut'\ntarget = 'hosts'\ncount = 3\nfor_s = 12";
    let plan = plan(event, &[&CALM[..], &["duration_s=13"]].concat());
    let sound = Fabric::new(plan.clone(), 2, |_| {}).run();
    assert_eq!((found(&sound), sound.connections.excused), (vec![], 0));
    let stop = |trip: &mut Trip| {
        trip.copies &= u8::from(!(is_on_victim(&plan, trip) && is_during_fault(&plan, trip)))
    };
    assert_eq!(
        found(&Fabric::new(plan.clone(), 2, stop).run()),
        [BrokenConnections, WronglyDropped]
    );
}

/// Drops every frame that `is_hit`. If `for_good`, also all later ones of the connections of
/// this purpose that it has dropped a frame of.
fn hold_up(
    plan: &std::sync::Arc<Plan>,
    is_hit: impl Fn(&Trip) -> bool,
    for_good: Option<Purpose>,
) -> Stats {
    let mut dead = HashSet::new();
    let drop = |trip: &mut Trip| {
        let mark = trip.segment.mark;
        let connection = (mark.caller, mark.caller_port, mark.callee);
        let is_hit = is_hit(trip);
        if is_hit && for_good == Some(mark.purpose) {
            dead.insert(connection);
        }
        trip.copies &= u8::from(!is_hit && !dead.contains(&connection));
    };
    Fabric::new(plan.clone(), 2, drop).run()
}

#[test]
fn a_paused_host_excuses_delay_however_long_and_never_failure() {
    for seconds in [1, 12] {
        let event =
            format!("[[event]]\nat_s = 0\nkind = 'pause'\ntarget = 'hosts'\nfor_s = {seconds}");
        let plan = plan(&event, &[&CALM[..], &["duration_s=13"]].concat());
        let is_hit = |trip: &Trip| is_on_victim(&plan, trip) && is_during_fault(&plan, trip);
        let sound = hold_up(&plan, is_hit, None);
        assert_eq!(
            (found(&sound), sound.connections.completed),
            (vec![], sound.connections.allowed)
        );
        assert_eq!(found(&hold_up(&plan, is_hit, Some(Purpose::Short))), [WronglyDropped]);
    }
}

#[test]
fn a_move_must_not_lose_a_connection_that_is_opening() {
    let plan = plan(
        "",
        &[
            &CALM[..],
            &["churn.vm_moves_per_s=20", "traffic.connections_per_s=3000", "duration_s=2"],
        ]
        .concat(),
    );
    let is_moving = |trip: &Trip| {
        let Some(vm) = trip.segment.mark.callee.vm() else { return false };
        let mut changes = plan.vm(vm).changes.iter().map(|&change| plan.change(change));
        trip.segment.mark.turn == Turn::Syn
            && changes.any(|it| {
                matches!(it.action, Action::Move { .. }) && (trip.now - it.at as Time).abs() < 1000
            })
    };
    let sound = hold_up(&plan, is_moving, None);
    assert!(found(&sound).is_empty() && sound.excuses[&Excuse::Paused] > 0);
    assert_eq!(found(&hold_up(&plan, is_moving, Some(Purpose::Short))), [WronglyDropped]);
}

#[test]
fn loss_excuses_retries_and_no_broken_connection_even_if_it_lasts_to_the_end() {
    let plan = plan("[[event]]\nat_s = 0\nkind = 'lose'\nshare = 0.3\nfor_s = 100", &CALM);
    let is_lost = |trip: &Trip| {
        let luck = trip
            .segment
            .mark
            .serial
            .wrapping_mul(0x9e37_79b9)
            .rotate_left(13)
            .wrapping_mul(0x85eb_ca6b);
        is_during_fault(&plan, trip) && luck < u32::MAX / 10 * 3
    };
    assert_eq!(found(&hold_up(&plan, is_lost, None)), []);
    assert_eq!(found(&hold_up(&plan, is_lost, Some(Purpose::Short))), [WronglyDropped]);
    for protocol in [Protocol::Tcp, Protocol::Udp] {
        let is_lost = |trip: &Trip| is_lost(trip) && trip.segment.protocol == protocol;
        assert_eq!(found(&hold_up(&plan, is_lost, Some(Purpose::Standing))), [BrokenConnections]);
    }
}

#[test]
fn slight_loss_does_not_explain_a_long_silence() {
    let plan = plan(
        "[[event]]\nat_s = 0\nkind = 'lose'\nshare = 0.001\nfor_s = 100",
        &[&CALM[..], &["duration_s=30"]].concat(),
    );
    let is_silent =
        |trip: &Trip| (2 * SECOND..20 * SECOND).contains(&trip.now) && trip.to == Party::Vm(0);
    assert!(found(&hold_up(&plan, is_silent, None)).contains(&WronglyDropped));
}

#[test]
fn loss_excuses_a_missing_last_ack_only_through_nat_and_if_it_was_on_at_the_close() {
    let plan = plan("[[event]]\nat_s = 4\nkind = 'lose'\nshare = 0.2\nfor_s = 1", &CALM);
    let forget_closes = |from: Time, is_outbound: bool| {
        let is_hit = |trip: &Trip| {
            trip.segment.mark.callee.vm().is_none() == is_outbound
                && trip.segment.mark.turn == Turn::LastAck
                && (from..from + SECOND).contains(&trip.now)
        };
        found(&hold_up(&plan, is_hit, Some(Purpose::Short)))
    };
    assert_eq!(forget_closes(plan.faults[0].at as Time, true), []);
    assert_eq!(forget_closes(plan.faults[0].at as Time, false), [WronglyDropped]);
    assert_eq!(forget_closes(SECOND, true), [WronglyDropped]);
}
