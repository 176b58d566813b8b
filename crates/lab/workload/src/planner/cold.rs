//! Chooses the single probes that check the agents' apply logs from the outside.

use std::{
    collections::HashMap,
    mem::{Discriminant, discriminant},
};

use rand::{Rng, SeedableRng, seq::SliceRandom};

use super::{Random, probes::paths};
use crate::{Action, Change, ChangeKind, ColdProbes, End, Micros, Path, Plan, SECOND};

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

/// Changes that take no permission away are too many to sweep them all: each boot in the largest
/// tenant would take a probe from every host. Each such action may spend one probe for each host
/// in this time, so a host that ignores one of them is still asked in a run of usual length.
const ROUND: Micros = 60 * SECOND;
/// A small fleet gets as many probes as one of this size.
const LEAST_PROBES_PER_ROUND: u32 = 4000;
/// How many quiet hosts test a new port's status.
const STATUS_PROBERS: usize = 3;

pub(super) fn choose(plan: &mut Plan) {
    let random = &mut Random::seed_from_u64(!plan.spec.seed);
    let mut budget = Budget::default();
    for index in 0..plan.changes.len() {
        let change = &plan.changes[index];
        let Some(kind) = change.action.kind() else { continue };
        let mut cold =
            ColdProbes { sweep: budget.sweep(plan, change, random), ..ColdProbes::default() };
        if change.sampled && kind.needs_every_host() {
            cold.timed = timed(plan, change, random);
        }
        if change.sampled && kind == ChangeKind::Boot {
            cold.when_active = when_active(plan, change, random);
        }
        plan.changes[index].cold = cold;
    }
}

/// What has been spent on sweeps.
#[derive(Default)]
struct Budget {
    /// The current second, and the probes of its deleted rules and memberships.
    second: Micros,
    deletions: usize,
    /// When each other action has paid for its last sweep.
    paid_at: HashMap<Discriminant<Action>, Micros>,
}

impl Budget {
    fn sweep(&mut self, plan: &Plan, change: &Change, random: &mut Random) -> Vec<Path> {
        if let Action::RemoveRule { .. } | Action::LeaveGroup { .. } = change.action {
            if change.at / SECOND != self.second {
                (self.second, self.deletions) = (change.at / SECOND, 0);
            }
            let left = MAX_SWEEP_PROBES_PER_S.saturating_sub(self.deletions);
            let sweep = if left > 0 { paths(plan, change, left, random) } else { Vec::new() };
            self.deletions += sweep.len();
            return sweep;
        }
        let paid_at = self.paid_at.entry(discriminant(&change.action)).or_default();
        if *paid_at > change.at {
            return Vec::new();
        }
        let sweep = paths(plan, change, usize::MAX, random);
        let per_round = plan.spec.fleet.hosts.max(LEAST_PROBES_PER_ROUND);
        *paid_at = change.at + ROUND * sweep.len() as Micros / Micros::from(per_round);
        sweep
    }
}

/// Calls to the new VM from hosts that have not asked for it yet, and its own call to the outside.
fn when_active(plan: &Plan, change: &Change, random: &mut Random) -> Vec<Path> {
    let is_repeated = |path: &Path| change.probes.iter().any(|probe| probe.path == *path);
    let (outbound, inside): (Vec<_>, _) = paths(plan, change, STATUS_PROBERS, random)
        .into_iter()
        .partition(|it| matches!(it.to, End::Outside(_)));
    inside.into_iter().filter(|path| !is_repeated(path)).chain(outbound).collect()
}

fn timed(plan: &Plan, change: &Change, random: &mut Random) -> Vec<(Micros, Path)> {
    let host = |end| if let End::Vm(vm) = end { plan.host_at(vm, change.at) } else { None };
    let repeated = change.probes.iter().flat_map(|probe| [probe.path.from, probe.path.to]);
    let busy: Vec<_> = repeated.map(host).filter(Option::is_some).collect();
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
