//! A dual-stack plan offers every kind of call over IPv6, and the oracle is as strict with those.

use std::collections::BTreeSet;

use meshgate_workload::Plan;

use super::{
    fabric::{Fabric, Trip, plan},
    traffic::{EVENTS, assert_clean},
    violations::found,
};
use crate::{
    Violation::{self, *},
    call::Party,
    packet::Turn,
};

const DUAL_STACK: &str = "traffic.ipv6_share=0.5";

/// The violations when this is done to each IPv6 packet.
fn tampered(tamper: impl Fn(&Plan, &mut Trip)) -> Vec<Violation> {
    let plan = plan("", &[DUAL_STACK, "duration_s=2"]);
    let each = |trip: &mut Trip| {
        if trip.segment.is_ipv6 {
            tamper(&plan, trip);
        }
    };
    found(&Fabric::new(plan.clone(), 2, each).run())
}

#[test]
fn a_sound_cluster_passes_with_ipv6_in_every_direction() {
    let mut kinds = BTreeSet::new();
    let note = |&mut Trip { segment, copies, .. }: &mut Trip| {
        if segment.is_ipv6 {
            let ends = [segment.mark.caller, segment.mark.callee].map(|it| it.vm().is_some());
            kinds.insert((ends, copies));
        }
    };
    let sets = [DUAL_STACK, "traffic.standing_quiet_share=0.3", "traffic.reply_bytes=3000"];
    assert_clean(&Fabric::new(plan(EVENTS, &sets), 3, note).run());
    assert_eq!(kinds.len(), 6, "inside, out and in, each allowed and not: {kinds:?}");
}

#[test]
fn a_call_from_outside_at_another_tenants_vm_with_that_mac_is_a_leak() {
    let found = tampered(|plan, trip| {
        let mark = trip.segment.mark;
        if let (Party::Server(_), Party::Vm(vm), Turn::Syn) = (mark.caller, trip.to, mark.turn) {
            let vm = plan.vm(vm);
            let other =
                plan.vms.iter().position(|it| it.tenant != vm.tenant && it.address == vm.address);
            trip.to = other.map_or(trip.to, |it| Party::Vm(it as u32));
        }
    });
    assert!(found.contains(&Leaked), "{found:?}");
}

#[test]
fn an_ipv4_rule_that_admits_ipv6_is_caught() {
    let found = tampered(|plan, trip| {
        let Some(tenant) = trip.to.vm().map(|vm| plan.vm(vm).tenant) else { return };
        let rule = plan.tenant(tenant).rule_of(trip.segment.destination.port());
        if trip.segment.mark.turn.is_callers()
            && rule.is_some_and(|it| !plan.is_ipv6(tenant, it.into()))
        {
            trip.copies = 1;
        }
    });
    assert_eq!(found, [WronglyAllowed]);
}

#[test]
fn a_changed_prefix_with_a_right_checksum_is_a_mistranslation() {
    let found = tampered(|_, trip| {
        if trip.to.vm().is_none() {
            trip.spoil = |packet| packet[8..12].rotate_left(2);
        }
    });
    assert!(found.contains(&Mistranslated), "{found:?}");
}
