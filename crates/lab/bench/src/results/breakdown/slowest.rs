//! Why the last changes were last.

use std::{cmp::Reverse, collections::BTreeMap};

use meshgate_workload::{ChangeKind, Micros, SECOND};

use super::{
    commonest,
    course::{Course, Step},
    fleet::Fleet,
};
use crate::{
    clock::millis,
    report::SlowChanges,
    results::{disturbances::Disturbance, samples::Evidence},
};

/// What happens later than this after a change was due does not explain why it was slow.
const EXPOSURE: Micros = 3 * SECOND;
/// A machine explains a change if a bare round trip with it took this share of the change's time.
const SLOW_TRIP: f64 = 0.2;
/// It was a slower machine if this share of its cores was stolen.
const STOLEN: f64 = 0.2;

/// Of the slowest hundredth, and of 10 at least.
pub(super) fn explain(fleet: &Fleet, courses: &[Course<'_>]) -> Vec<SlowChanges> {
    let mut slowest: Vec<_> = courses.iter().collect();
    slowest.sort_by(|a, b| b.ms.total_cmp(&a.ms));
    slowest.truncate((courses.len() / 100).max(10));
    let mut cases = BTreeMap::<_, Vec<_>>::new();
    for course in slowest {
        let (cause, machine) = cause(fleet, course);
        cases.entry((course.kind.name(), course.ended_by, cause)).or_default().push(machine);
    }
    let describe =
        |((kind, ended_by, cause), machines): ((&str, &str, &str), Vec<_>)| SlowChanges {
            count: machines.len() as u64,
            kind: kind.to_owned(),
            ended_by: ended_by.to_owned(),
            cause: cause.to_owned(),
            machines: commonest(machines.into_iter().flatten()),
        };
    let mut all: Vec<_> = cases.into_iter().map(describe).collect();
    all.sort_by_key(|it| Reverse(it.count));
    all
}

fn cause(fleet: &Fleet, course: &Course<'_>) -> (&'static str, Option<usize>) {
    match course.sample.disturbance {
        Some(Disturbance::HostFault) => return ("a fault of an agent", None),
        Some(Disturbance::ControlFault) => return ("a fault in the control plane", None),
        Some(Disturbance::StalledMachine) | None => {}
    }
    let took = ((course.ms * 1e3) as Micros).min(EXPOSURE);
    let span = (course.since, course.since + took);
    let was_writing = matches!(course.sample.last, Evidence::Call | Evidence::Refusal)
        || course.steps.get(&Step::CallerHasAnswer).is_some_and(|&ms| ms > course.ms / 2.0);
    let suspects = match was_writing {
        true => fleet.those(|it| it.runs("store") || it.runs("api")),
        false => course.ended_at.clone(),
    };
    let slowest_of = |machines: Vec<usize>| {
        let trips = machines.into_iter().map(|it| (fleet.machines[it].trips.slowest(span), it));
        trips.max().filter(|it| millis(it.0) > SLOW_TRIP * millis(took)).map(|it| it.1)
    };
    let load = |machine: usize| fleet.machines[machine].load.during(span);
    let is_stolen = |machine| load(machine).stolen > STOLEN * load(machine).total();
    let is_busy = |machine: usize| fleet.machines[machine].was_full(span);
    if let Some(machine) = slowest_of(suspects.clone()) {
        let cause = match (is_stolen(machine), is_busy(machine)) {
            (true, _) => "a slower machine: its cores were stolen",
            (false, true) => "more work: its cores were full, and bare packets slow",
            (false, false) => "a slower machine: bare packets were slow too",
        };
        return (cause, Some(machine));
    }
    if let Some(&machine) = suspects.iter().find(|&&it| is_busy(it)) {
        return ("more work: its cores were full", Some(machine));
    }
    let relays = fleet.those(|it| it.runs("relay") && course.kind != ChangeKind::Move);
    match slowest_of(relays).filter(|_| !was_writing) {
        _ if was_writing => ("waiting for the write, on sound machines", None),
        Some(machine) => ("waiting for others, while a relay's machine was slow", Some(machine)),
        None => ("waiting for others, on sound machines", None),
    }
}
