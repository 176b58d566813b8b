//! A VM that moves is emulated where it now runs, and is still judged as one VM.

use std::collections::BTreeMap;

use meshgate_workload::{Action, HostIx, Plan, VmIx};

use super::fabric::{Fabric, Trip, plan};
use crate::{
    Violation,
    call::{MILLISECOND, Party, Time},
    packet::Turn,
};

/// The first move: when its VM resumes, the VM, and its old and new hosts.
fn first_move(plan: &Plan) -> (Time, VmIx, HostIx, HostIx) {
    let mut moves = plan.changes.iter().filter_map(|change| match change.action {
        Action::Move { vm, to } => Some((change.at as Time, vm, plan.vm(vm).host, to)),
        _ => None,
    });
    moves.next().unwrap()
}

#[test]
fn a_moved_vm_announces_itself_as_qemu_does() {
    let (plan, mut heard) = (plan("", &[]), Vec::new());
    let (resumed, vm, _, to) = first_move(&plan);
    let mac = plan.mac(plan.vm(vm).tenant, plan.vm(vm).address);
    let mut fabric = Fabric::new(plan.clone(), 3, |_| {});
    fabric.on_announcement = Box::new(|now, host, frame| {
        assert_eq!((frame.len(), &frame[..6]), (60, &[0xff; 6][..]));
        heard.extend((host == to && frame[6..12] == mac).then_some((now - resumed) / 10_000));
    });
    fabric.run();
    assert_eq!(heard[..5], [0, 5, 20, 45, 80]);
}

#[test]
fn a_frame_that_both_hosts_of_a_move_deliver_is_a_duplicate() {
    // The copy goes to the new host before the VM stops, or to the old one after it has left.
    for is_early in [true, false] {
        let plan = plan("", &["traffic.connections_per_s=3000", "traffic.target_zipf=0"]);
        let (resumed, vm, from, to) = first_move(&plan);
        let (mut since, host) = if is_early { (resumed - 499_000, to) } else { (resumed, from) };
        let copy = |trip: &mut Trip| {
            if trip.to == Party::Vm(vm) && trip.copies == 1 && trip.now > since {
                (trip.also_on, since) = (Some(host), Time::MAX);
            }
        };
        let stats = Fabric::new(plan.clone(), plan.spec.fleet.hosts, copy).run();
        assert_eq!(Vec::from_iter(stats.violations.into_keys()), [Violation::Duplicated]);
    }
}

#[test]
fn connections_and_the_offered_rate_survive_hundreds_of_moves() {
    let bounce = "[[event]]\nat_s = 0\nkind = 'bounce'\nvms = 6\nevery_ms = 25\nfor_s = 7";
    // Some tenants have only one VM, which is then its own prober.
    let sets = ["tenants.count=100", "tenants.networks=100", "churn.vm_boots_per_s=0"];
    let evacuate = "[[event]]\nat_s = 1\nkind = 'evacuate'\nvms = 150\nover_s = 3";
    let plan = plan(&format!("{bounce}\n{evacuate}"), &sets);
    let mut last_spoke = BTreeMap::new();
    let note = |trip: &mut Trip| {
        let mark = trip.segment.mark;
        if mark.turn == Turn::Reply && trip.copies == 1 {
            let connection = (mark.caller, mark.caller_port, mark.callee);
            if trip.now < 0 || last_spoke.contains_key(&connection) {
                last_spoke.insert(connection, trip.now);
            }
        }
    };
    let stats = Fabric::new(plan.clone(), 5, note).run();
    assert_eq!(stats.violations, BTreeMap::new());
    assert!((7500..8400).contains(&stats.connections.offered), "{}", stats.connections.offered);
    let alive = last_spoke.values().filter(|&&at| at > plan.end_at as Time - 2000 * MILLISECOND);
    assert!(alive.count() >= 190);
    let effects = stats.effects();
    let probed = plan.changes.iter().filter(|change| !change.probes.is_empty()).count();
    assert!(effects.len() >= probed - 5, "{} of {probed}", effects.len());
    assert!(effects.iter().all(|effect| effect.at.is_some()));
}
