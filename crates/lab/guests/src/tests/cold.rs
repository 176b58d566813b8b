//! What single probes find on hosts that the repeated ones leave alone.

use std::collections::BTreeSet;

use meshgate_workload::{Action, ChangeIx, End, HostIx, Path, Plan};

use super::fabric::{Fabric, Trip, plan};
use crate::{
    Stats,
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
    let stale_for = stats.stale_until[&change] as Time - due;
    assert!((200 * MILLISECOND..300 * MILLISECOND).contains(&stale_for), "{stale_for}");
}

#[test]
fn one_quiet_host_that_keeps_a_deleted_rule_is_found() {
    assert_eq!(keep_rule_on_quiet_hosts(1, 3 * SECOND).2.violations, Default::default());
    assert!(!keep_rule_on_quiet_hosts(1, 5 * SECOND).2.violations.is_empty());
}
