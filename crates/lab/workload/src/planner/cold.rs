//! Chooses the single probes that check the agents' apply logs from the outside.

use rand::{Rng, SeedableRng, seq::SliceRandom};

use super::{Random, probes::paths};
use crate::{Action, Change, ChangeKind, End, Micros, Path, Plan, SECOND};

/// The timed probes of one change leave at these many moments, from 4 ms to about 2 s after it.
const MOMENTS: i32 = 16;
const FIRST_MOMENT: f64 = 4000.0;
/// Each moment is this much later than the one before. A log that claims an earlier time than is
/// true for the quiet hosts can therefore flatter by no more than this factor.
const MOMENT_RATIO: f64 = 1.5;
/// Enough hosts to leave one for each moment, after those of the repeated probes are set aside.
const CANDIDATES: usize = 2 * MOMENTS as usize;
/// A storm of deletions in a large tenant would otherwise become most of the load.
const MAX_SWEEP_PROBES_PER_S: usize = 20_000;

pub(super) fn choose(plan: &mut Plan) {
    let random = &mut Random::seed_from_u64(!plan.spec.seed);
    let (mut second, mut budget) = (0, MAX_SWEEP_PROBES_PER_S);
    for index in 0..plan.changes.len() {
        let change = &plan.changes[index];
        if change.at / SECOND != second {
            (second, budget) = (change.at / SECOND, MAX_SWEEP_PROBES_PER_S);
        }
        let mut cold = crate::ColdProbes::default();
        if change.sampled && change.action.kind().is_some_and(ChangeKind::needs_every_host) {
            cold.timed = timed(plan, change, random);
        }
        if matches!(change.action, Action::RemoveRule { .. } | Action::LeaveGroup { .. })
            && budget > 0
        {
            cold.sweep = paths(plan, change, budget, random);
            budget = budget.saturating_sub(cold.sweep.len());
        }
        plan.changes[index].cold = cold;
    }
}

fn timed(plan: &Plan, change: &Change, random: &mut Random) -> Vec<(Micros, Path)> {
    let host = |end| if let End::Vm(vm) = end { plan.host_at(vm, change.at) } else { None };
    let repeated = change.probes.iter().flat_map(|probe| [probe.path.from, probe.path.to]);
    let busy: Vec<_> = repeated.map(host).collect();
    let mut quiet = paths(plan, change, CANDIDATES, random);
    // A route is decided by the caller's host. All its calls lead to one VM, which is busy.
    // So is the VM that changes its groups.
    quiet.retain(|path| {
        (change.action.kind() == Some(ChangeKind::Group) || !busy.contains(&host(path.from)))
            && (change.action.kind() == Some(ChangeKind::Route) || !busy.contains(&host(path.to)))
    });
    let first = FIRST_MOMENT * random.random_range(1.0..MOMENT_RATIO);
    let mut moments: Vec<_> =
        (0..MOMENTS).map(|nth| (first * MOMENT_RATIO.powi(nth)) as Micros).collect();
    moments.shuffle(random);
    moments.into_iter().zip(quiet).collect()
}
