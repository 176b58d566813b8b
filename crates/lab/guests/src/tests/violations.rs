//! Each violation can fire, and each excuse covers no more than it should.

use std::{
    collections::{HashMap, HashSet},
    net::SocketAddrV4,
};

use meshgate_workload::{Action, Change, DENIED_PORT, PUBLIC_RANGE, Plan, Protocol, Victims, VmIx};

use super::fabric::{APPLY_TIME, Fabric, Trip, plan};
use crate::{
    Excuse, Stats,
    Violation::{self, *},
    call::{Party, SECOND, Time},
    packet::{Purpose, Turn},
};

pub fn found(stats: &Stats) -> Vec<Violation> {
    stats.violations.keys().copied().collect()
}

pub fn run(tamper: impl FnMut(&mut Trip)) -> Vec<Violation> {
    found(&Fabric::new(plan("", &[]), 2, tamper).run())
}

/// Tampers with the first ordinary frame of this turn that suits.
pub fn once(
    turn: Turn,
    suits: impl Fn(&Trip) -> bool,
    tamper: impl Fn(&mut Trip),
) -> Vec<Violation> {
    let mut done = false;
    run(|trip| {
        if !done
            && trip.now > 0
            && trip.copies == 1
            && trip.segment.mark.turn == turn
            && suits(trip)
        {
            done = true;
            tamper(trip);
        }
    })
}

fn is_largest_tenants(trip: &Trip) -> bool {
    matches!(trip.to, Party::Vm(1..20))
}

fn is_outbound(trip: &Trip) -> bool {
    trip.segment.mark.callee.vm().is_none()
}

#[test]
fn a_reset_is_a_violation_only_if_it_ends_a_connection_that_works() {
    let is_tcp = |trip: &Trip| trip.segment.protocol == Protocol::Tcp;
    let reset = |trip: &mut Trip| trip.follows_reset = Some(trip.segment.destination);
    assert_eq!(once(Turn::Reply, is_tcp, reset), [BrokenConnections]);
    assert_eq!(once(Turn::SynAck, is_tcp, reset), []);
}

#[test]
fn a_reset_for_another_vms_address_is_a_leak() {
    let reset = |trip: &mut Trip| trip.follows_reset = "10.255.255.9:5".parse().ok();
    assert_eq!(once(Turn::Reply, is_largest_tenants, reset), [Leaked]);
}

#[test]
fn a_frame_at_another_tenants_vm_is_a_leak() {
    let last = Party::Vm(199);
    assert_eq!(once(Turn::Syn, is_largest_tenants, |trip| trip.to = last), [Leaked]);
    let from_outside = |trip: &Trip| is_largest_tenants(trip) && is_outbound(trip);
    assert_eq!(once(Turn::Reply, from_outside, |trip| trip.to = last), [Leaked]);
}

#[test]
fn a_denied_or_forged_frame_is_wrongly_allowed() {
    let denied = |trip: &Trip| {
        trip.segment.destination.port() == DENIED_PORT
            && !PUBLIC_RANGE.contains(&trip.segment.mark.address)
    };
    assert_eq!(run(|trip| trip.copies |= u8::from(denied(trip))), [WronglyAllowed]);
    let forged = |trip: &Trip| trip.segment.mark.purpose == Purpose::Hostile && is_outbound(trip);
    assert_eq!(run(|trip| trip.copies |= u8::from(forged(trip))), [WronglyAllowed]);
    let to_neighbour = |trip: &mut Trip| trip.to = Party::Vm(0);
    assert_eq!(once(Turn::Syn, is_largest_tenants, to_neighbour), [WronglyAllowed]);
}

#[test]
fn a_second_copy_is_a_duplicate() {
    assert_eq!(once(Turn::Reply, |_| true, |trip| trip.copies = 2), [Duplicated]);
}

#[test]
fn a_changed_or_misdelivered_translation_is_caught() {
    let remap = |trip: &mut Trip| trip.segment.source.set_port(7);
    assert_eq!(once(Turn::Fin, is_outbound, remap), [Mistranslated]);
    let other_socket = |trip: &mut Trip| trip.segment.destination.set_port(7);
    assert_eq!(once(Turn::Reply, is_outbound, other_socket), [Mistranslated]);
    let other_vm = |trip: &mut Trip| trip.to = Party::Vm(0);
    assert_eq!(once(Turn::Reply, is_largest_tenants, other_vm), [Mistranslated]);
}

#[test]
fn two_live_connections_may_not_share_a_translation() {
    let shared = SocketAddrV4::new([198, 18, 0, 1].into(), 1);
    let share = |trip: &mut Trip| {
        let mark = trip.segment.mark;
        if is_outbound(trip) && mark.turn.is_callers() && mark.purpose == Purpose::Standing {
            trip.segment.source = shared;
        }
    };
    assert_eq!(run(share), [Mistranslated]);
}

#[test]
fn a_connection_that_never_completes_is_wrongly_dropped() {
    let drop_fins = |trip: &mut Trip| {
        trip.copies &= u8::from(trip.segment.mark.turn != Turn::Fin || !is_outbound(trip));
    };
    assert_eq!(run(drop_fins), [WronglyDropped]);
}

/// Three hosts are down from 2 s on. Their established connections then hang for `longer`.
fn kill(disk: &str, seconds: Time, longer: Time) -> Stats {
    let event = "[[event]]\nat_s = 1\nkind = 'kill'\ntarget = 'hosts'\ncount = 3";
    let event = format!("{event}\nfor_s = {seconds}\ndisk = '{disk}'");
    let plan = plan(&event, &["churn.vm_moves_per_s=0", "duration_s=30"]);
    let Victims::Agents(victims) = plan.faults[0].victims.clone() else { panic!("no victims") };
    let mut old = HashSet::new();
    let silence = |trip: &mut Trip| {
        let mark = trip.segment.mark;
        let vms = [mark.caller, mark.callee].map(Party::vm);
        let is_hit = vms.into_iter().flatten().any(|vm| victims.contains(&plan.vm(vm).host));
        let connection =
            (mark.caller, mark.caller_port, mark.callee, mark.purpose == Purpose::Short);
        if trip.now < 0 {
            old.insert(connection);
        }
        let longer = if old.contains(&connection) { longer } else { 0 };
        trip.copies &=
            u8::from(!is_hit || !(2 * SECOND..(2 + seconds) * SECOND + longer).contains(&trip.now));
    };
    Fabric::new(plan.clone(), 2, silence).run()
}

#[test]
fn a_fault_excuses_its_own_time_and_no_more() {
    let recovered = kill("kept", 2, 0);
    assert_eq!(recovered.violations, Default::default());
    assert!(recovered.excuses[&Excuse::HostFault] > 0 && recovered.retried.count == 0);
    assert_eq!(found(&kill("kept", 2, 100 * SECOND)), [BrokenConnections]);
    assert_eq!(kill("empty", 2, 100 * SECOND).violations, Default::default());
}

#[test]
fn a_connection_must_outlive_a_fault_that_outlasts_a_guests_patience() {
    assert_eq!(kill("kept", 15, 0).violations, Default::default());
    assert_eq!(found(&kill("kept", 15, 100 * SECOND)), [BrokenConnections]);
}

/// A guest's last try is lost in the fault, which is over when it begins again.
#[test]
fn an_exchange_that_follows_one_that_was_given_up_is_judged_by_its_own_tries() {
    let standing = kill("kept", 8, 0).standing;
    assert!(standing.judged > 0);
    assert_eq!(standing.first_try, standing.judged);
}

/// The host that a VM has moved to by `now`, and when, if it has moved.
fn last_move(plan: &Plan, vm: VmIx, now: Time) -> Option<(u32, Time)> {
    let mut changes = plan.vm(vm).changes.iter().rev().map(|&change| plan.change(change));
    changes.find_map(|change| match change.action {
        Action::Move { to, .. } if change.at as Time <= now => Some((to, change.at as Time)),
        _ => None,
    })
}

/// Three hosts have this kind of fault until 9 s, and catch up a second later. Until then, the established
/// connections of VMs that moved to them hang. If `one_never_recovers`, that goes for good for a
/// connection whose late retransmission fell in that second.
fn move_to_lagging_hosts(kind: &str, one_never_recovers: bool) -> Stats {
    let event =
        &format!("[[event]]\nat_s = 1\nkind = '{kind}'\ntarget = 'hosts'\ncount = 3\nfor_s = 7");
    // Any other change could legitimately cut the connection.
    let only_moves = [
        "churn.vm_boots_per_s=0",
        "churn.rule_edits_per_s=0",
        "churn.route_edits_per_s=0",
        "churn.floating_ip_moves_per_s=0",
    ];
    let plan =
        plan(event, &[&only_moves[..], &["churn.vm_moves_per_s=15", "duration_s=30"]].concat());
    let Victims::Agents(victims) = plan.faults[0].victims.clone() else { panic!("no victims") };
    let (from, until) = (plan.faults[0].at as Time, plan.faults[0].until as Time);
    let (mut first_drops, mut chosen) = (HashMap::new(), None);
    let hang = |trip: &mut Trip| {
        let (mark, now) = (trip.segment.mark, trip.now);
        let connection = (mark.caller, mark.caller_port);
        if now < 0 && trip.segment.protocol == Protocol::Tcp {
            first_drops.insert(connection, None);
        }
        let Some(first_drop) = first_drops.get_mut(&connection) else { return };
        let vms = [mark.caller, mark.callee].into_iter().filter_map(Party::vm);
        let mut moves = vms.filter_map(|vm| last_move(&plan, vm, now));
        let is_unknown = now < until + SECOND
            && moves.any(|(to, at)| victims.contains(&to) && (from..until).contains(&at));
        if is_unknown && now - *first_drop.get_or_insert(now) >= 3 * SECOND && now > until {
            chosen.get_or_insert(connection);
        }
        trip.copies &= u8::from(!(is_unknown || one_never_recovers && chosen == Some(connection)));
    };
    let stats = Fabric::new(plan.clone(), 2, hang).run();
    assert!(chosen.is_some(), "no late retransmission met a host that was catching up");
    stats
}

#[test]
fn a_host_that_is_catching_up_excuses_one_drop_and_not_a_dead_connection() {
    assert_eq!(move_to_lagging_hosts("pause", false).violations, Default::default());
    assert_eq!(found(&move_to_lagging_hosts("pause", true)), [BrokenConnections]);
}

#[test]
fn a_host_that_is_cut_off_from_the_relays_may_not_lag_for_the_whole_cut() {
    assert_eq!(found(&move_to_lagging_hosts("cut", false)), [BrokenConnections]);
}

fn late(events: &str, is_late: impl Fn(&Change) -> bool, by: Time) -> Stats {
    let mut fabric = Fabric::new(plan(events, &[]), 2, |_| {});
    fabric.apply_time = Box::new(|change| if is_late(change) { by } else { APPLY_TIME });
    fabric.run()
}

#[test]
fn a_change_has_three_seconds_while_the_store_has_a_majority() {
    let removes =
        |it: &Change| matches!(it.action, Action::RemoveRoute { .. }) && it.at < 3_000_000;
    assert_eq!(late("", removes, 2_900_000).violations, Default::default());
    assert_eq!(found(&late("", removes, 3_100_000)), [WronglyAllowed, AppliedLate]);
    let outage =
        |target| format!("[[event]]\nat_s = 2\nkind = 'pause'\nfor_s = 1\ntarget = {target}");
    assert_eq!(
        late(&outage("'store_majority'"), removes, 3_100_000).violations,
        Default::default()
    );
    assert!(found(&late(&outage("'store_leader'"), removes, 3_100_000)).contains(&AppliedLate));
}

#[test]
fn a_change_that_never_takes_effect_is_late_and_infinite() {
    let boots = |change: &Change| matches!(change.action, Action::Boot { .. });
    let stats = late("", boots, 100 * SECOND);
    assert!(found(&stats).contains(&AppliedLate));
    assert!(stats.effects().iter().any(|effect| effect.at.is_none()));
}

#[test]
fn a_later_change_without_an_earlier_one_is_out_of_order() {
    let events = "[[event]]\nat_s = 1\nkind = 'edit_firewall'\ncount = 20\nover_s = 6";
    let removes = |change: &Change| matches!(change.action, Action::RemoveRule { .. });
    let stats = late(events, removes, 2 * SECOND);
    assert_eq!(stats.violations, Default::default());
    assert!(stats.out_of_order(&plan(events, &[]), 0).count > 0);
}
