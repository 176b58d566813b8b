//! The workload's limits, and which of them a run missed.

use std::collections::HashSet;

use meshgate_guests::{FirstTries, Stats};
use meshgate_workload::Plan;

use super::merge::name_of;
use crate::{
    report::{NEVER_MS, Report},
    summary::{millis, percent},
};

/// A few retransmissions say nothing about a tenant with few connections.
const FEW_MISSES: f64 = 10.0;

/// The promised time from the return of power until every VM talks. Drops are excused until they do.
const DARK_MS: f64 = 30_000.0;

/// Each in words.
pub(super) fn missed(plan: &Plan, report: &Report, stats: &Stats) -> Vec<String> {
    let (limits, mut missed) = (&report.limits, Vec::new());
    let below =
        |what: &str, share, least| format!("{what} {} is below {}", percent(share), percent(least));
    if report.connections.first_try_share < limits.first_try {
        missed.push(below("first try", report.connections.first_try_share, limits.first_try));
    }

    if report.balancers.as_ref().is_some_and(|it| it.working_ms.max >= NEVER_MS) {
        missed.push("a new load balancer carried nothing".to_owned());
    }

    for cut in &report.power_cuts {
        let last = cut.to_vm_ms.last.max(cut.to_outside_ms.last);
        if last > DARK_MS {
            let (at, took) = (cut.at_s, millis(last));
            missed.push(format!("after the power cut at {at} s, the last VM talked again: {took}"));
        }
    }

    // A tenant that floods may pay for it.
    let floods: HashSet<_> =
        plan.floods.iter().flat_map(|it| &it.vms).map(|&vm| plan.vm(vm).tenant).collect();
    let least = limits.least_tenant_first_try();
    let short = stats
        .tenants
        .iter()
        .filter(|&(tenant, &tries)| !floods.contains(tenant) && falls_short(tries, least));
    if let Some((tenant, tries)) = short.min_by(|a, b| a.1.share().total_cmp(&b.1.share())) {
        missed.push(below(&format!("tenant {tenant}'s first try"), tries.share(), least));
    }

    if falls_short(stats.when_active, least) {
        missed.push(below("newly ACTIVE ports' first try", stats.when_active.share(), least));
    }

    for (kind, tries) in stats.spot_checks.iter().filter(|(_, tries)| falls_short(**tries, least)) {
        missed.push(below(&format!("spot check {}:", name_of(kind)), tries.share(), least));
    }

    let least = limits.least_standing_first_try();
    if falls_short(stats.standing, least) {
        missed.push(below("standing connections' first try", stats.standing.share(), least));
    }

    for (kind, times) in &report.effect_ms.undisturbed.by_kind {
        let time = times.p99.unwrap_or(times.max);
        if time >= NEVER_MS {
            missed.push(format!(
                "1% or more of the {kind} changes were refused or never took effect"
            ));
        } else if let Some(most) = limits.effect_ms.filter(|&most| time > most) {
            missed.push(format!(
                "{kind} changes took {} to take effect, which is above {}",
                millis(time),
                millis(most)
            ));
        }
    }
    missed
}

fn falls_short(tries: FirstTries, least: f64) -> bool {
    (tries.judged - tries.first_try) as f64 > tries.judged as f64 * (1.0 - least) + FEW_MISSES
}

#[cfg(test)]
mod tests {
    use meshgate_workload::Spec;

    use super::*;
    use crate::report::{FirstAnswers, PowerCut, WeightedSpread};

    fn missed_with(spoil: impl Fn(&mut Report, &mut Stats)) -> usize {
        let plan = Plan::new(Spec::load("name = 'test'", 0.001, &[]).unwrap()).unwrap();
        let (mut report, mut stats) = (Report::default(), Stats::default());
        report.connections.first_try_share = 0.99;
        spoil(&mut report, &mut stats);
        missed(&plan, &report, &stats).len()
    }

    #[test]
    fn a_power_cut_may_leave_vms_dark_for_30_s() {
        for (last, count) in [(30_000.0, 0), (30_001.0, 1), (NEVER_MS, 1)] {
            let to_outside_ms = FirstAnswers { last, ..FirstAnswers::default() };
            let cut = PowerCut { to_outside_ms, ..PowerCut::default() };
            assert_eq!(missed_with(|report, _| report.power_cuts.push(cut.clone())), count);
        }
    }

    #[test]
    fn a_good_average_hides_no_tenant_and_no_standing_connections() {
        let tenant = |judged, first_try| {
            missed_with(|_, stats| _ = stats.tenants.insert(1, FirstTries { judged, first_try }))
        };
        assert_eq!([tenant(1000, 960), tenant(10, 5), tenant(1000, 900)], [0, 0, 1]);
        let standing = |first_try| {
            missed_with(|_, stats| stats.standing = FirstTries { judged: 10_000, first_try })
        };
        assert_eq!([standing(9900), standing(9800)], [0, 1]);
        assert_eq!(missed_with(|report, _| report.connections.first_try_share = 0.989), 1);
    }

    #[test]
    fn a_rare_kind_is_judged_by_its_slowest_change() {
        let rare = |max, limit| {
            missed_with(|report, _| {
                let times = WeightedSpread { max, count: 3, ..WeightedSpread::default() };
                report.effect_ms.undisturbed.by_kind.insert("group".into(), times);
                report.limits.effect_ms = limit;
            })
        };
        assert_eq!([rare(900.0, None), rare(900.0, Some(900.0))], [0, 0]);
        assert_eq!([rare(NEVER_MS, None), rare(901.0, Some(900.0))], [1, 1]);
    }
}
