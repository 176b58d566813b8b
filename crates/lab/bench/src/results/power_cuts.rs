//! How long the VMs took to talk again after each power cut.

use meshgate_guests::{Reach, Stats};
use meshgate_workload::{Micros, Plan};

use crate::{
    clock::{millis, seconds},
    link::Span,
    report::{FirstAnswers, NEVER_MS, PowerCut, Spread},
};

pub(super) fn describe(plan: &Plan, outages: &[Span], stats: &Stats) -> Vec<PowerCut> {
    let in_ms = |took| if took == Micros::MAX { NEVER_MS } else { millis(took) };
    let answers = |fault, reach| {
        let times = stats.first_answers.get(&(fault, reach)).map_or(&[][..], Vec::as_slice);
        let Spread { p50, p99, max, count } = Spread::of(times.iter().copied().map(in_ms));
        let first = times.iter().copied().min().map_or(0.0, in_ms);
        let never = times.iter().filter(|&&took| took == Micros::MAX).count() as u64;
        FirstAnswers { first, p50, p99, last: max, vms: count, never }
    };
    let cuts = plan.power_cuts().map(|(fault, cut)| {
        let api_at = outages.iter().filter(|it| it.0 == cut.at).map(|it| it.1).min();
        PowerCut {
            at_s: seconds(cut.at - plan.warm_at),
            label: cut.label.clone(),
            to_vm_ms: answers(fault, Reach::Vm),
            to_outside_ms: answers(fault, Reach::Outside),
            api_ms: api_at.map_or(NEVER_MS, |at| millis(at.saturating_sub(cut.until))),
        }
    });
    cuts.collect()
}
