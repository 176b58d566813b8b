//! The figures of `write_flood` events.

use meshgate_workload::{Plan, SECOND};

use super::effects::EffectTimes;
use crate::{api_driver::FloodResult, clock::seconds, report::WriteFlood};

pub(super) fn describe(
    plan: &Plan,
    floods: &[FloodResult],
    effects: &EffectTimes<'_>,
) -> Vec<WriteFlood> {
    let quiet = floods.iter().map(|flood| flood.at).min().unwrap_or(plan.end_at);
    // A change that is due just before the first flood is still under way when that begins.
    let quiet = plan.warm_at..quiet.saturating_sub(2 * SECOND).max(plan.warm_at);
    let one = |flood: &FloodResult| {
        let FloodResult { at, until, saved_by_project, saved_ms, refused_ms, unknown } =
            flood.clone();
        let per_s = |count| count as f64 / seconds(until - at);
        let least =
            saved_by_project.iter().min().map_or(0, |least| least * saved_by_project.len() as u64);
        WriteFlood {
            at_s: seconds(at - plan.warm_at),
            projects: saved_by_project.len(),
            sent_per_s: per_s(saved_ms.count + refused_ms.count + unknown),
            saved_per_s: per_s(saved_ms.count),
            least_share: least as f64 / saved_ms.count.max(1) as f64,
            saved_ms,
            refused_ms,
            unknown,
            effect_ms: effects.spread(&(at..until)),
            quiet_effect_ms: effects.spread(&quiet),
        }
    };
    floods.iter().map(one).collect()
}
