//! The report's figures for time to effect.

use std::{
    collections::{BTreeMap, HashSet},
    ops::Range,
};

use meshgate_guests::{Effect, Findings};
use meshgate_workload::{
    Action, Change, ChangeIx, ChangeKind, End, Fault, HostIx, Micros, Plan, SECOND,
};

use super::{
    calls,
    disturbances::Disturbance,
    samples::{Evidence, Sample, Sources},
    times::{Timed, in_order, slowest, within},
};
use crate::{
    clock::{millis, seconds},
    report::{AfterFault, Effects, KindedSpread, ProbedEffects, Spread, WeightedSpread},
};

/// Changes that are due this soon after a fault begins count towards its figures.
const AFTER_FAULT: Micros = 5 * SECOND;

/// Where a slow change may have lost its time.
#[derive(Clone, Copy, Debug)]
pub(super) enum Suspect {
    /// The API call took most of it.
    Write,
    Host(HostIx),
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
    pub fn new(sources: &Sources<'a>) -> Self {
        let Sources { plan, journal, .. } = *sources;
        let refused = calls::refused(plan, journal, sources.outages);
        let samples = in_order(sources.samples(&refused).into_iter());
        let (saved, frozen) =
            (journal.acked.iter().copied().collect(), calls::frozen(plan, journal));
        Self { plan, saved, frozen, samples }
    }

    pub fn samples(&self, during: &Range<Micros>) -> &[Timed<Sample>] {
        within(&self.samples, during)
    }

    pub fn spread(&self, during: &Range<Micros>) -> WeightedSpread {
        weighted(within(&self.samples, during))
    }

    pub fn effects(&self, during: &Range<Micros>) -> Effects {
        let all = within(&self.samples, during);
        let met = |disturbance| all.iter().filter(move |it| it.what.disturbance == disturbance);
        Effects {
            all: weighted(all),
            by_kind: self.by_kind(all.iter(), weighted),
            undisturbed: KindedSpread {
                all: weighted(met(None)),
                by_kind: self.by_kind(met(None), weighted),
            },
            disturbed: Disturbance::ALL
                .map(|it| (it.name().to_owned(), weighted(met(Some(it)))))
                .into(),
            left_out: self.left_out(during),
            logs_contradicted: all.iter().filter(|it| it.what.contradicts_logs).count() as u64,
            refused: all.iter().filter(|it| it.what.probed.is_none()).count() as u64,
        }
    }

    /// The changes that cold probes missed after every connected host's log claimed to have them.
    pub fn logs_contradicted(&self) -> Findings {
        let mut found = Findings::default();
        for sample in self.samples.iter().filter(|it| it.what.contradicts_logs) {
            found.add(|| self.describe(&sample.what));
        }
        found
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
        // A lost zone is two faults.
        let events = self.plan.faults.chunk_by(|a, b| (a.at, &a.label) == (b.at, &b.label));
        events.map(|faults| after(&faults[0])).collect()
    }

    pub fn probed(&self, during: &Range<Micros>) -> ProbedEffects {
        ProbedEffects {
            all: unweighted(within(&self.samples, during)),
            by_kind: self.by_kind(within(&self.samples, during).iter(), unweighted),
        }
    }

    fn by_kind<'s, T>(
        &self,
        samples: impl Iterator<Item = &'s Timed<Sample>> + Clone,
        spread: impl Fn(Vec<&'s Timed<Sample>>) -> T,
    ) -> BTreeMap<String, T> {
        BTreeMap::from(ChangeKind::ALL.map(|kind| {
            let same = samples
                .clone()
                .filter(|sample| self.plan.change(sample.what.change).action.kind() == Some(kind));
            (kind.name().to_owned(), spread(same.collect()))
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
                Evidence::ColdProbe | Evidence::Status => Vec::new(),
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
            Evidence::Status => format!("its port was not ACTIVE before; {probes}"),
            Evidence::Call => format!("one of its API calls took that long; {probes}"),
            Evidence::Refusal => format!("it was refused; {probes}"),
        }
    }
}

fn weighted<'a>(samples: impl IntoIterator<Item = &'a Timed<Sample>>) -> WeightedSpread {
    WeightedSpread::of(samples.into_iter().map(|sample| (sample.ms, sample.what.weight)))
}

fn unweighted<'a>(samples: impl IntoIterator<Item = &'a Timed<Sample>>) -> Spread {
    Spread::of(samples.into_iter().filter_map(|sample| Some(sample.what.probed?.1)))
}
