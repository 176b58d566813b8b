//! Each kind of forbidden call is made, and each kind of damage is noticed.

use std::collections::BTreeSet;

use meshgate_workload::{Action, BLOCKED_PORT, Change, OPEN_TCP_PORT, PUBLIC_RANGE, Protocol};

use super::{
    fabric::{APPLY_TIME, Fabric, Trip, plan},
    violations::{found, once},
};
use crate::{
    Violation::*,
    call::SECOND,
    packet::{ACK, Purpose, Turn},
};

type Kind<'a> = &'a dyn Fn(&Trip) -> bool;

fn port(trip: &Trip) -> u16 {
    trip.segment.destination.port()
}

fn is_from_outside(trip: &Trip) -> bool {
    trip.segment.mark.caller.vm().is_none()
}

fn is_hairpin(trip: &Trip) -> bool {
    let mark = &trip.segment.mark;
    !is_from_outside(trip) && mark.callee.vm().is_some() && PUBLIC_RANGE.contains(&mark.address)
}

#[test]
fn each_hole_in_the_firewall_is_found() {
    let plan = plan(
        "",
        &[
            "duration_s=3",
            "churn.rule_edits_per_s=0",
            "churn.vm_boots_per_s=0",
            "churn.floating_ip_moves_per_s=0",
        ],
    );
    // Whether the port is this far from a range that is open to the caller.
    let is_beside_range = |trip: &Trip, step: i16| {
        let mark = &trip.segment.mark;
        let Some((caller, callee)) = mark.caller.vm().zip(mark.callee.vm()) else { return false };
        let (caller, callee) = (plan.vm(caller), plan.vm(callee));
        let tenant = plan.tenant(callee.tenant);
        let rule = tenant.rule_of(port(trip).wrapping_add_signed(step));
        rule.map(|rule| tenant.rules[usize::from(rule)])
            .is_some_and(|rule| rule.port < rule.last_port && rule.admits(caller, callee))
    };
    let is_stray = |trip: &Trip| trip.segment.mark.turn == Turn::Syn && trip.segment.flags == ACK;
    let is_plain = |trip: &Trip| trip.segment.mark.purpose == Purpose::Short;
    let holes: [(&str, Kind); _] = [
        ("from the outside", &|trip| is_from_outside(trip) && is_plain(trip)),
        ("through a floating IP", &|trip| is_hairpin(trip) && is_plain(trip)),
        ("egress", &|trip| port(trip) == BLOCKED_PORT),
        ("below a range", &|trip| is_beside_range(trip, 1)),
        ("above a range", &|trip| is_beside_range(trip, -1)),
        ("UDP as TCP", &|trip| {
            (trip.segment.protocol, port(trip)) == (Protocol::Udp, OPEN_TCP_PORT)
        }),
        ("ICMP", &|trip| trip.segment.protocol == Protocol::Icmp),
        ("a VM's stray ACK", &|trip| is_stray(trip) && !is_from_outside(trip)),
        ("a stray ACK from the outside", &|trip| is_stray(trip) && is_from_outside(trip)),
    ];
    let plan_of_strays =
        super::plan("", &["duration_s=3", "traffic.mix.hostile=0.05", "traffic.mix.denied=0"]);
    for (name, passes) in holes {
        let plan = if name.contains("stray") { &plan_of_strays } else { &plan };
        let stats =
            Fabric::new(plan.clone(), 1, |trip| trip.copies |= u8::from(passes(trip))).run();
        assert_eq!(found(&stats), [WronglyAllowed], "{name}");
    }
}

#[test]
fn pings_ranges_and_calls_to_floating_ips_must_work() {
    let plan = plan("", &["duration_s=3"]);
    let is_late_in_range = |trip: &Trip| {
        let Some(callee) = trip.segment.mark.callee.vm() else { return false };
        let tenant = plan.tenant(plan.vm(callee).tenant);
        tenant
            .rule_of(port(trip))
            .is_some_and(|rule| tenant.rules[usize::from(rule)].port < port(trip))
    };
    let is_ping = |trip: &Trip| trip.segment.protocol == Protocol::Icmp;
    let kinds: [Kind; _] = [&is_ping, &is_hairpin, &is_late_in_range];
    for (index, is_dropped) in kinds.into_iter().enumerate() {
        let stats =
            Fabric::new(plan.clone(), 1, |trip| trip.copies &= u8::from(!is_dropped(trip))).run();
        assert!(found(&stats).contains(&WronglyDropped), "{index}");
    }
}

#[test]
fn a_port_that_leaves_a_group_must_lose_its_rules() {
    let plan = plan("", &["churn.group_changes_per_rule_edit=1"]);
    let mut fabric = Fabric::new(plan, 2, |_| {});
    let leaves = |change: &Change| matches!(change.action, Action::LeaveGroup { .. });
    fabric.apply_time = Box::new(|change| if leaves(change) { 5 * SECOND } else { APPLY_TIME });
    assert_eq!(found(&fabric.run()), [WronglyAllowed, AppliedLate]);
}

#[test]
fn a_wrong_payload_checksum_ttl_or_mac_is_damage() {
    let to_vm = |trip: &Trip| trip.to.vm().is_some();
    // Swapping two 16-bit words leaves a checksum right.
    let swap = |frame: &mut [u8]| frame[120..124].rotate_left(2);
    let spoils: [fn(&mut [u8]); _] =
        [swap, |frame| frame[24] ^= 1, |frame| frame[50] ^= 1, |frame| frame[5] ^= 1];
    for spoil in spoils {
        assert_eq!(once(Turn::Reply, to_vm, |trip| trip.spoil = spoil), [Damaged]);
    }
    assert_eq!(once(Turn::Syn, |trip| trip.routers == 1, |trip| trip.routers = 0), [Damaged]);
    assert_eq!(once(Turn::Syn, |trip| trip.routers == 0, |trip| trip.routers = 1), [Damaged]);
}

#[test]
fn with_macs_of_their_own_an_arp_reply_from_another_tenant_shows() {
    let plan = plan("", &["duration_s=1", "tenants.same_macs=false"]);
    let macs = (0..4).map(|tenant| plan.mac(tenant, plan.vm(0).address));
    assert_eq!(macs.collect::<BTreeSet<_>>().len(), 4);
    let mut fabric = Fabric::new(plan.clone(), 1, |_| {});
    fabric.arp_tenant = |tenant| tenant.min(2);
    assert!(found(&fabric.run()).contains(&Damaged));
    assert_eq!(found(&Fabric::new(plan, 1, |_| {}).run()), []);
}
