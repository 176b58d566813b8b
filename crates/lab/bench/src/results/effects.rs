//! Time to effect, from its three sources: repeated probes, cold probes, and the agents' logs.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::Range,
};

use meshgate_guests::{Effect, Stats};
use meshgate_workload::{
    Action, Change, ChangeIx, ChangeKind, End, Fault, HostIx, Micros, Plan, SECOND,
};

use super::{
    calls,
    times::{Timed, in_order, slowest, within},
};
use crate::{
    api_driver::Journal,
    clock::{millis, seconds},
    link::Span,
    machine::Applies,
    report::{AfterFault, Effects, NEVER_MS, ProbedEffects, Spread, WeightedSpread},
};

const KINDS: [(ChangeKind, &str); 6] = [
    (ChangeKind::Boot, "boot"),
    (ChangeKind::Move, "move"),
    (ChangeKind::Rule, "rule"),
    (ChangeKind::Group, "group"),
    (ChangeKind::Route, "route"),
    (ChangeKind::FloatingIp, "floating_ip"),
];

/// Changes that are due this soon after a fault begins count towards its figures.
const AFTER_FAULT: Micros = 5 * SECOND;

/// What showed a change last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    Probes,
    ColdProbe,
    Log(HostIx),
    /// An API call of a move took longer than its packets.
    Call,
    /// It was never saved.
    Refusal,
}

/// Where a slow change may have lost its time.
#[derive(Clone, Copy, Debug)]
pub(super) enum Suspect {
    /// The API call took most of it.
    Write,
    Host(HostIx),
}

/// One timed change.
struct Sample {
    change: ChangeIx,
    /// With its time in milliseconds. `None` if the change was refused.
    probed: Option<(Effect, f64)>,
    last: Evidence,
    /// How many changes it stands for.
    weight: f64,
    contradicts_logs: bool,
}

pub(super) struct EffectTimes<'a> {
    plan: &'a Plan,
    saved: HashSet<ChangeIx>,
    /// See [`calls::frozen`].
    frozen: HashSet<ChangeIx>,
    /// In order of time.
    samples: Vec<Timed<Sample>>,
}

impl<'a> EffectTimes<'a> {
    /// `clock_error` is how far two machines' clocks may differ.
    pub fn new(
        plan: &'a Plan,
        journal: &Journal,
        outages: &[Span],
        stats: &Stats,
        applies: &Applies,
        clock_error: Micros,
    ) -> Self {
        let logged = applies.by_ack.iter().filter_map(|(&ack, applied)| {
            Some((*journal.acked.get(ack as usize)?, applied.last_host?))
        });
        let (logged, weights): (HashMap<_, _>, _) = (logged.collect(), weights(plan));
        let sample = |probed: Effect| {
            let (index, change) = (probed.change, plan.change(probed.change));
            let held_down = journal.timed_from.get(&index).filter(|_| changes_tenant(plan, change));
            let since = stats.resumed.get(&index).or(held_down).copied().unwrap_or(change.at);
            let ms = |at: Micros| millis(at.saturating_sub(since)).min(NEVER_MS);
            let by_probes = probed.at.unwrap_or(Micros::MAX);
            let is_fleet_wide = change.action.kind().is_some_and(ChangeKind::needs_every_host);
            let by_log = logged.get(&index).copied().filter(|_| is_fleet_wide);
            let by_cold = stats.stale_until.get(&index).copied();
            let by_call = journal.move_calls.get(&index).map(|took| (since + took, Evidence::Call));
            let (at, last) = (by_log.map(|(at, host)| (at, Evidence::Log(host))).into_iter())
                .chain(by_cold.map(|at| (at, Evidence::ColdProbe)))
                .chain(by_call)
                .fold((by_probes, Evidence::Probes), Ord::max);
            let contradicts_logs = (by_cold.zip(by_log))
                .is_some_and(|(cold, (log, _))| cold > log.saturating_add(clock_error));
            let weight = weights.get(&(change.at / SECOND)).copied().unwrap_or(1.0);
            let probed = Some((probed, ms(by_probes)));
            let what = Sample { change: index, probed, last, weight, contradicts_logs };
            Timed { at: change.at, ms: ms(at), what }
        };
        // Every refusal is known, sampled or not, so each stands only for itself.
        let refusal = |change| {
            let (last, weight) = (Evidence::Refusal, 1.0);
            let what = Sample { change, probed: None, last, weight, contradicts_logs: false };
            Timed { at: plan.change(change).at, ms: NEVER_MS, what }
        };
        let refused = calls::refused(plan, journal, outages);
        let saved = stats.effects().into_iter().filter(|it| !refused.contains(&it.change));
        let samples = in_order(saved.map(sample).chain(refused.iter().copied().map(refusal)));
        let (saved, frozen) =
            (journal.acked.iter().copied().collect(), calls::frozen(plan, journal));
        Self { plan, saved, frozen, samples }
    }

    pub fn spread(&self, during: &Range<Micros>) -> WeightedSpread {
        weighted(within(&self.samples, during))
    }

    pub fn effects(&self, during: &Range<Micros>) -> Effects {
        let contradicted =
            within(&self.samples, during).iter().filter(|it| it.what.contradicts_logs);
        Effects {
            all: self.spread(during),
            by_kind: self.by_kind(during, weighted),
            left_out: self.left_out(during),
            logs_contradicted: contradicted.count() as u64,
            refused: within(&self.samples, during)
                .iter()
                .filter(|it| it.what.probed.is_none())
                .count() as u64,
        }
    }

    pub fn after_faults(&self) -> Vec<AfterFault> {
        let after = |fault: &Fault| {
            let all = within(&self.samples, &(fault.at..fault.at + AFTER_FAULT));
            let by_time = |a: &&Timed<Sample>, b: &&Timed<Sample>| a.ms.total_cmp(&b.ms);
            let unfrozen = all.iter().filter(|it| !self.frozen.contains(&it.what.change));
            let slowest = unfrozen.clone().max_by(by_time);
            AfterFault {
                at_s: seconds(fault.at - self.plan.warm_at),
                label: fault.label.clone(),
                changes: all.len() as u64,
                slowest_ms: all.iter().max_by(by_time).map_or(0.0, |it| it.ms),
                frozen: (all.len() - unfrozen.count()) as u64,
                slowest_unfrozen_ms: slowest.map_or(0.0, |it| it.ms),
                slowest_unfrozen: slowest.map(|it| self.describe(&it.what)).unwrap_or_default(),
            }
        };
        self.plan.faults.iter().map(after).collect()
    }

    pub fn probed(&self, during: &Range<Micros>) -> ProbedEffects {
        ProbedEffects {
            all: unweighted(within(&self.samples, during)),
            by_kind: self.by_kind(during, unweighted),
        }
    }

    fn by_kind<'s, T>(
        &'s self,
        during: &Range<Micros>,
        spread: impl Fn(Vec<&'s Timed<Sample>>) -> T,
    ) -> BTreeMap<String, T> {
        BTreeMap::from(KINDS.map(|(kind, name)| {
            let same = within(&self.samples, during)
                .iter()
                .filter(|sample| self.plan.change(sample.what.change).action.kind() == Some(kind));
            (name.to_owned(), spread(same.collect()))
        }))
    }

    fn left_out(&self, during: &Range<Micros>) -> BTreeMap<String, u64> {
        const REASONS: [&str; 4] = ["not_saved", "not_sampled", "no_prober", "overtaken"];
        let timed: HashSet<_> = self.samples.iter().map(|it| it.what.change).collect();
        let mut counts = [0; REASONS.len()];
        for (index, change) in (0..).zip(&self.plan.changes) {
            let is_due = during.contains(&change.at) && change.action.kind().is_some();
            if is_due && !timed.contains(&index) {
                let applies =
                    [!self.saved.contains(&index), !change.sampled, change.probes.is_empty()];
                counts[applies.iter().position(|&it| it).unwrap_or(applies.len())] += 1;
            }
        }
        REASONS.map(str::to_owned).into_iter().zip(counts).collect()
    }

    /// The suspects of each of the slowest hundredth of the changes, and of 10 at least.
    pub fn suspects(&self, during: &Range<Micros>) -> Vec<Vec<Suspect>> {
        let mut samples: Vec<_> = within(&self.samples, during).iter().collect();
        samples.sort_by(|a, b| b.ms.total_cmp(&a.ms));
        samples.truncate((samples.len() / 100).max(10));
        let suspects = |sample: &Timed<Sample>| {
            let Some((Effect { slowest: probe, .. }, _)) = sample.what.probed else {
                return vec![Suspect::Write];
            };
            let change = self.plan.change(sample.what.change);
            let write_ms = millis(probe.saved_at.unwrap_or_default().saturating_sub(change.at));
            let host = |end| match end {
                End::Vm(vm) => self.plan.host_at(vm, change.at + 1),
                End::Outside(gateway) => Some(self.plan.spec.fleet.hosts + gateway),
            };
            let path = change.probes[usize::from(probe.probe)].path;
            match sample.what.last {
                // A move waits for no write.
                _ if write_ms > sample.ms / 2.0
                    && !matches!(change.action, Action::Move { .. }) =>
                {
                    vec![Suspect::Write]
                }
                Evidence::Log(host) => vec![Suspect::Host(host)],
                Evidence::ColdProbe => Vec::new(),
                Evidence::Call | Evidence::Refusal => vec![Suspect::Write],
                Evidence::Probes => {
                    let left = change.action.vm().and_then(|vm| self.plan.host_at(vm, change.at));
                    [host(path.from), host(path.to), left]
                        .into_iter()
                        .flatten()
                        .map(Suspect::Host)
                        .collect()
                }
            }
        };
        samples.into_iter().map(suspects).collect()
    }

    pub fn slowest(&self, during: &Range<Micros>) -> Vec<String> {
        slowest(within(&self.samples, during), |sample| self.describe(sample))
    }

    fn describe(&self, sample: &Sample) -> String {
        let Change { tenant, action, at, .. } = *self.plan.change(sample.change);
        let probes = sample.probed.map_or_else(
            || {
                format!(
                    "change {} of tenant {tenant}, {action:?}, due at {:.3} s",
                    sample.change,
                    seconds(at)
                )
            },
            |(effect, _)| effect.describe(self.plan),
        );
        match sample.last {
            Evidence::Probes => probes,
            Evidence::ColdProbe => format!("a cold probe still met the old config; {probes}"),
            Evidence::Log(host) => {
                format!("{} was the last host; {probes}", self.plan.host_name(host))
            }
            Evidence::Call => format!("one of its API calls took that long; {probes}"),
            Evidence::Refusal => format!("it was refused; {probes}"),
        }
    }
}

/// Whether a claim is for an address that another tenant had, and so must wait out the hold-down.
fn changes_tenant(plan: &Plan, claim: &Change) -> bool {
    let mut earlier = claim.after.iter().map(|&change| plan.change(change));
    earlier.any(|it| matches!(it.action, Action::Release { .. }) && it.tenant != claim.tenant)
}

/// For each second of the plan, how many changes each sampled one stands for.
fn weights(plan: &Plan) -> HashMap<Micros, f64> {
    let weigh = |second: &[Change]| {
        let all = second.iter().filter(|change| change.action.kind().is_some()).count();
        let sampled = second.iter().filter(|change| change.sampled).count();
        (second[0].at / SECOND, all as f64 / sampled.max(1) as f64)
    };
    plan.changes.chunk_by(|a, b| a.at / SECOND == b.at / SECOND).map(weigh).collect()
}

fn weighted<'a>(samples: impl IntoIterator<Item = &'a Timed<Sample>>) -> WeightedSpread {
    WeightedSpread::of(samples.into_iter().map(|sample| (sample.ms, sample.what.weight)))
}

fn unweighted<'a>(samples: impl IntoIterator<Item = &'a Timed<Sample>>) -> Spread {
    Spread::of(samples.into_iter().filter_map(|sample| Some(sample.what.probed?.1)))
}

#[cfg(test)]
mod tests {
    use meshgate_guests::ProbeResult;
    use meshgate_workload::Spec;

    use super::*;
    use crate::machine::Applied;

    /// The time to effect and the probed one, in ms, of one change of this kind. The probes see it
    /// after 10 ms, and the last host's log after 80.
    fn times(kind: ChangeKind, stale_at: Option<Micros>) -> (f64, f64, u64) {
        let spec = Spec::load("name = 'test'\nduration_s = 400", 0.01, &[]).unwrap();
        let plan = Plan::new(spec).unwrap();
        let mut changes = (0..).zip(&plan.changes);
        let (change, planned) = changes.find(|(_, it)| it.action.kind() == Some(kind)).unwrap();
        let (saved_at, effect_at) = (Some(planned.at + 5000), Some(planned.at + 10_000));
        let stats = Stats {
            probes: vec![ProbeResult { change, saved_at, effect_at, ..ProbeResult::default() }],
            stale_until: stale_at.map(|at| (change, planned.at + at)).into_iter().collect(),
            ..Stats::default()
        };
        let applied = Applied { last_host: Some((planned.at + 80_000, 3)), ..Applied::default() };
        let applies = Applies { by_ack: [(0, applied)].into(), ..Applies::default() };
        let mut journal = Journal::default();
        journal.acked.push(change);
        let (times, always) =
            (EffectTimes::new(&plan, &journal, &[], &stats, &applies, 0), 0..Micros::MAX);
        let effects = times.effects(&always);
        let planned = plan.changes.iter().filter(|it| it.action.kind().is_some()).count() as u64;
        assert_eq!(effects.left_out.values().sum::<u64>() + effects.all.count, planned);
        (effects.all.max, times.probed(&always).all.max, effects.logs_contradicted)
    }

    #[test]
    fn a_rule_is_in_effect_when_the_probes_and_the_last_host_agree() {
        assert_eq!(times(ChangeKind::Rule, None), (80.0, 10.0, 0));
        assert_eq!(times(ChangeKind::Rule, Some(60_000)), (80.0, 10.0, 0));
        assert_eq!(times(ChangeKind::Rule, Some(300_000)), (300.0, 10.0, 1));
        assert_eq!(times(ChangeKind::Boot, None), (10.0, 10.0, 0));
    }
}
