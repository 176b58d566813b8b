//! What single probes find on hosts that the repeated ones leave alone.

use std::{cell::Cell, collections::BTreeSet};

use meshgate_workload::{Action, Change, ChangeIx, End, HostIx, Path, Plan};

use super::{
    fabric::{APPLY_TIME, Fabric, Trip, plan},
    violations::found,
};
use crate::{
    Stats, Violation,
    call::{MILLISECOND, SECOND, Time},
};

const EVENTS: &str = "[[event]]\nat_s = 0\nkind = 'edit_firewall'\ncount = 16\nover_s = 8";
const QUIET: [&str; 5] = [
    "fleet.hosts=100",
    "tenants.vms=800",
    "traffic.connections_per_s=0",
    "traffic.standing_connections=0",
    "churn.vm_moves_per_s=0",
];

fn host(plan: &Plan, end: End) -> HostIx {
    let End::Vm(vm) = end else { panic!("not a VM") };
    plan.vm(vm).host
}

/// The hosts that no repeated probe touches go on allowing one deleted rule for a while: all of
/// them, or only one.
fn keep_rule_on_quiet_hosts(most_hosts: usize, late_by: Time) -> (ChangeIx, Time, Stats) {
    let plan = plan(EVENTS, &QUIET);
    let deletions =
        (0..).zip(&plan.changes).filter(|(_, it)| matches!(it.action, Action::RemoveRule { .. }));
    let (index, change) = deletions.max_by_key(|(_, it)| it.cold.timed.len()).unwrap();
    let busy: Vec<_> = change.probes.iter().map(|probe| host(&plan, probe.path.to)).collect();
    let swept = change.cold.sweep.iter().map(|path| host(&plan, path.to));
    let late: BTreeSet<_> = swept.filter(|host| !busy.contains(host)).take(most_hosts).collect();
    let (Path { port, .. }, due) = (change.probes[0].path, change.at as Time);
    let allow = |trip: &mut Trip| {
        let (mark, segment) = (trip.segment.mark, trip.segment);
        let callee = mark.callee.vm().map(|vm| plan.vm(vm));
        let is_stale =
            callee.is_some_and(|vm| vm.tenant == change.tenant && late.contains(&vm.host));
        let is_rules = [segment.source.port(), segment.destination.port()].contains(&port);
        trip.copies |= u8::from(is_stale && is_rules && (due..due + late_by).contains(&trip.now));
    };
    (index, due, Fabric::new(plan.clone(), 3, allow).run())
}

#[test]
fn cold_probes_see_that_quiet_hosts_are_slow() {
    let (change, due, stats) = keep_rule_on_quiet_hosts(usize::MAX, 300 * MILLISECOND);
    assert_eq!(stats.violations, Default::default());
    let stale_for = stats.stale[&change].until as Time - due;
    assert!((200 * MILLISECOND..300 * MILLISECOND).contains(&stale_for), "{stale_for}");
}

#[test]
fn one_quiet_host_that_keeps_a_deleted_rule_is_found() {
    assert_eq!(keep_rule_on_quiet_hosts(1, 3 * SECOND).2.violations, Default::default());
    assert!(!keep_rule_on_quiet_hosts(1, 5 * SECOND).2.violations.is_empty());
}

/// Boots, moves and edits on 100 hosts with no other traffic. `tamper` is given the first change
/// that suits, the frames of its tenant, and how long after the change they are sent.
fn tampering_after(
    suits: fn(Action) -> bool,
    tamper: impl Fn(&Plan, &Change, &mut Trip, Time),
) -> (ChangeIx, Stats) {
    let plan = plan(
        EVENTS,
        &[&QUIET[..4], &["churn.tenant_zipf=10", "churn.vm_boots_per_s=0.3"]].concat(),
    );
    let (index, change) = (0..).zip(&plan.changes).find(|(_, it)| suits(it.action)).unwrap();
    let tamper = |trip: &mut Trip| {
        let vm = trip.segment.mark.caller.vm().or(trip.segment.mark.callee.vm());
        if vm.is_some_and(|vm| plan.vm(vm).tenant == change.tenant) && trip.now >= change.at as Time
        {
            tamper(&plan, change, trip, trip.now - change.at as Time);
        }
    };
    (index, Fabric::new(plan.clone(), 3, tamper).run())
}

#[test]
fn one_quiet_host_that_ignores_a_change_of_any_kind_is_found() {
    let kinds: [fn(Action) -> bool; 3] = [
        |action| matches!(action, Action::Boot { .. }),
        |action| matches!(action, Action::Move { .. }),
        |action| matches!(action, Action::AddRule { .. }),
    ];
    for suits in kinds {
        let (change, stats) = tampering_after(suits, |plan, change, trip, _| {
            let is_repeated = |path: &&Path| change.probes.iter().any(|it| it.path == **path);
            let quiet = change.cold.sweep.iter().find(|path| !is_repeated(path)).unwrap();
            let (mark, ends) =
                (trip.segment.mark, [quiet.from, quiet.to].map(|end| host(plan, end)));
            let hosts = [mark.caller, mark.callee].map(|it| it.vm().map(|vm| plan.vm(vm).host));
            trip.copies &=
                u8::from(hosts != ends.map(Some) || trip.segment.destination.port() != quiet.port);
        });
        assert_eq!(found(&stats), [Violation::AppliedLate], "change {change}");
    }
}

#[test]
fn a_boot_and_a_move_wait_for_the_way_to_the_outside() {
    let kinds: [fn(Action) -> bool; 2] =
        [|it| matches!(it, Action::Boot { .. }), |it| matches!(it, Action::Move { .. })];
    for suits in kinds {
        let due = Cell::new(0);
        let (change, stats) = tampering_after(suits, |_, change, trip, age| {
            let mark = trip.segment.mark;
            let is_outbound = mark.caller.vm() == change.action.vm() && mark.callee.vm().is_none();
            trip.copies &= u8::from(!is_outbound || age > 500 * MILLISECOND);
            due.set(change.at);
        });
        let effect = stats.effects().into_iter().find(|it| it.change == change).unwrap();
        assert!((500_000..530_000).contains(&(effect.at.unwrap() - due.get())), "{effect:?}");
    }
}

#[test]
fn a_port_that_is_active_before_its_vm_can_talk_is_found() {
    let tries = |active_time| {
        let mut fabric = Fabric::new(plan("", &QUIET), 3, |_| {});
        fabric.active_time = Some(active_time);
        fabric.run().when_active
    };
    let (early, honest) = (tries(APPLY_TIME / 2), tries(APPLY_TIME));
    assert!(early.judged > 50 && early.first_try == 0, "{early:?}");
    assert!(honest.judged > 50 && honest.share() == 1.0, "{honest:?}");
}
