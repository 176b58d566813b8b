//! Where the time goes: each kind of change beside its limit, its phases, and what the machines did.
//!
//! Nothing here changes a verdict.

mod bare;
mod course;
mod fleet;
mod limit;
mod slowest;
mod violations;

use std::{cmp::Reverse, collections::BTreeMap};

pub(super) use fleet::Fleet;
use meshgate_workload::{ChangeKind, Micros, Plan, SECOND};

use self::course::{Course, Courses};
use super::{
    samples::{Sample, Sources},
    times::Timed,
};
use crate::{
    api_driver::{Attempt, AttemptResult, InServer, Polls},
    clock::{millis, seconds},
    report::{Breakdown, ChangeGroup, NEVER_MS, Phase, WeightedSpread},
};

const WINDOW: Micros = 10 * SECOND;

/// `samples` are the timed changes after the warm-up, in order of time.
pub(super) fn breakdown(
    sources: Sources<'_>,
    fleet: &Fleet,
    samples: &[Timed<Sample>],
) -> Breakdown {
    let (plan, courses) = (sources.plan, Courses::new(sources, fleet));
    let courses: Vec<_> = samples.iter().filter_map(|sample| courses.of(sample)).collect();
    let polls = sources.journal.polls.values().filter(|it| it.last.sent_at >= plan.warm_at);
    let attempts = sources.journal.attempts.iter();
    let writes =
        attempts.filter(|it| it.sent_at >= plan.warm_at && it.result == AttemptResult::Saved);
    let mut sightings = sources.stats.sightings.clone();
    sightings.merge(sources.applies.sightings.clone());
    Breakdown {
        hardware: fleet.hardware.clone(),
        groups: groups(plan, fleet, &courses),
        requests: [
            requests("a write", writes),
            requests("a read", polls.clone().map(|it| &it.last)),
        ]
        .concat(),
        measuring: measuring(&courses, polls),
        slowest: slowest::explain(fleet, &courses),
        cores: fleet.core_shares(),
        programs: fleet.programs(plan),
        violations: violations::locate(plan, fleet, &sightings),
        failed_pings: fleet.machines.iter().map(|it| it.trips.failures()).collect(),
        clock_errors_ms: fleet.machines.iter().map(|it| millis(it.clock_error)).collect(),
        own_round_trips: fleet.machines.iter().map(|it| it.trips.spread()).collect(),
    }
}

fn groups(plan: &Plan, fleet: &Fleet, courses: &[Course<'_>]) -> Vec<ChangeGroup> {
    let limit = |it: &Course<'_>| limit::limit(fleet, it.kind, it.since, &it.ways, &it.holders());
    // What has happened was possible, however slow the pings beside it were.
    let limited: Vec<_> = courses.iter().map(|it| (it, limit(it).min(it.ms))).collect();
    let those = |name: &str, has_phases, suits: &dyn Fn(&Course<'_>) -> bool| {
        let members: Vec<_> = limited.iter().copied().filter(|it| suits(it.0)).collect();
        (!members.is_empty()).then(|| group(plan, name, &members, has_phases))
    };
    let mut groups = vec![those("all", false, &|_| true)];
    for kind in ChangeKind::ALL {
        groups.push(those(kind.name(), !kind.needs_every_host(), &|it| it.kind == kind));
    }
    for (name, is_wide) in [("edit on most hosts", true), ("edit on fewer hosts", false)] {
        groups.push(those(name, true, &|it| {
            let hosts: u32 = it.holders().iter().map(|it| it.1).sum();
            it.kind.needs_every_host() && (2 * hosts > plan.spec.fleet.hosts) == is_wide
        }));
    }
    groups.into_iter().flatten().collect()
}

/// Each member has its limit.
fn group(plan: &Plan, name: &str, members: &[(&Course<'_>, f64)], has_phases: bool) -> ChangeGroup {
    let courses = || members.iter().map(|it| it.0);
    let times = |suits: &dyn Fn(&Course<'_>) -> bool| {
        WeightedSpread::of(courses().filter(|it| suits(it)).map(|it| (it.ms, it.sample.weight)))
    };
    let rank = |course: &Course<'_>| plan.tenant(course.change.tenant).rank;
    let (worst_p99_ms, worst_at) = worst_window(plan, members);
    let mut steps = BTreeMap::<_, Vec<_>>::new();
    for course in courses().filter(|_| has_phases) {
        for (&step, &ms) in &course.steps {
            steps.entry(step).or_default().push((ms, course.sample.weight));
        }
    }
    let phase = |(step, times): (course::Step, _)| Phase {
        name: step.name(),
        time: WeightedSpread::of(times),
    };
    ChangeGroup {
        name: name.to_owned(),
        time: times(&|_| true),
        unpaused: WeightedSpread::of(courses().map(|it| (it.least_ms, it.sample.weight))),
        limit: WeightedSpread::of(members.iter().map(|(it, limit)| (*limit, it.sample.weight))),
        worst_p99_ms,
        worst_at_s: seconds(worst_at - plan.warm_at),
        largest_tenant: times(&|it| rank(it) == 0),
        small_tenants: times(&|it| rank(it) >= plan.spec.tenants.count / 2),
        live_hosts_only: times(&|it| !it.sample.needs_faulty_host),
        phases: steps.into_iter().map(phase).collect(),
        spent_ms: spent(courses().filter(|_| has_phases).collect()),
        ended_by: commonest(courses().map(|it| it.ended_by.to_owned())),
    }
}

/// The highest p99 of any 10 s, and their start. With fewer than 100 changes that is the slowest one.
fn worst_window(plan: &Plan, members: &[(&Course<'_>, f64)]) -> (f64, Micros) {
    let before = |at| members.partition_point(|it| it.0.change.at < at);
    let starts = plan.warm_at..=plan.end_at.saturating_sub(WINDOW).max(plan.warm_at);
    let p99s = starts.step_by(SECOND as usize).map(|from| {
        let within = members[before(from)..before(from + WINDOW)].iter();
        let times = WeightedSpread::of(within.map(|it| (it.0.ms, it.0.sample.weight)));
        (times.p99.unwrap_or(times.max), from)
    });
    p99s.fold((0.0, plan.warm_at), |worst, next| if next.0 > worst.0 { next } else { worst })
}

/// The mean of each stretch, over the fastest 90% of those that took effect.
fn spent(mut courses: Vec<&Course<'_>>) -> Vec<(String, f64)> {
    courses.retain(|course| course.ms < NEVER_MS);
    courses.sort_by(|a, b| a.ms.total_cmp(&b.ms));
    courses.truncate((courses.len() * 9).div_ceil(10));
    let mut means = Vec::new();
    for course in &courses {
        for (nth, (name, ms)) in course.spent().into_iter().enumerate() {
            means.resize_with(means.len().max(nth + 1), || (name.to_owned(), 0.0));
            means[nth].1 += ms / courses.len() as f64;
        }
    }
    means
}

fn requests<'a>(name: &str, calls: impl Iterator<Item = &'a Attempt> + Clone) -> Vec<Phase> {
    let part = |part: &str, of: fn(Micros, InServer) -> Micros| {
        let times = calls.clone().filter_map(|call| Some(of(call.took, call.in_server?)));
        phase(&format!("{name}{part}"), times)
    };
    let parts = [
        part("", |took, _| took),
        part(": outside the server", |took, it| took.saturating_sub(it.total())),
        part(": receive", |_, it| it.receive),
        part(": queue", |_, it| it.queue),
        part(": store", |_, it| it.store),
        part(": answer", |_, it| it.answer),
    ];
    parts.into_iter().filter(|part| part.time.max > 0.0).collect()
}

fn measuring<'a>(
    courses: &[Course<'_>],
    polls: impl Iterator<Item = &'a Polls> + Clone,
) -> Vec<Phase> {
    let probes = courses.iter().filter_map(|it| Some(it.sample.probed?.0.slowest.pause));
    let all = [
        phase(
            "to a change's time, in all",
            courses.iter().map(|it| ((it.ms - it.least_ms) * 1e3) as Micros),
        ),
        phase("the pause before the slowest probe", probes),
        phase("the pause before the read that shows ACTIVE", polls.clone().map(|it| it.pause)),
        phase("that, and the read before it", polls.map(|it| it.since_previous)),
    ];
    all.into_iter().filter(|phase| phase.time.count > 0).collect()
}

fn phase(name: &str, times: impl Iterator<Item = Micros>) -> Phase {
    Phase { name: name.to_owned(), time: WeightedSpread::of(times.map(|it| (millis(it), 1.0))) }
}

/// How often each occurs, commonest first.
fn commonest<T: Ord>(items: impl Iterator<Item = T>) -> Vec<(T, u64)> {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|it| Reverse(it.1));
    counts
}
