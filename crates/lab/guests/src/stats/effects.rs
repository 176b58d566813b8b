//! From single probers' results to what they show together.

use std::collections::BTreeMap;

use meshgate_workload::{ChangeIx, HostIx, Micros, Plan};
use serde::{Deserialize, Serialize};

use super::{Findings, Stats, Violation};
use crate::GeneratorIx;

/// What one prober saw of one change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeResult {
    /// The change.
    pub change: ChangeIx,
    /// An index into its probes.
    pub probe: u8,
    /// Whether the call was opened from the path's far end, as a boot's also are.
    pub reversed: bool,
    /// When packets first behaved as the change says.
    pub effect_at: Option<Micros>,
    /// How long before the probe that showed it the previous one had left, or 0 if it was the first. A probe
    /// in between could have shown it that much sooner at most.
    pub pause: Micros,
    /// Whether a later change made the question moot first, say by deleting the prober.
    pub overtaken: bool,
    /// When the call that was saved had been sent.
    pub sent_at: Micros,
    /// When it was acknowledged.
    pub saved_at: Option<Micros>,
    /// The generator that emulated its outside server, if it had one.
    pub outside: Option<GeneratorIx>,
    /// The one agent whose version decided these probes.
    pub decider: Option<HostIx>,
    /// When an answer proved that the decider had the change.
    pub proved_new_at: Option<Micros>,
    /// When the last probe left whose answer proved that the decider lacked it.
    pub proved_old_at: Option<Micros>,
}

/// When a change took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Effect {
    /// The change.
    pub change: ChangeIx,
    /// When its slowest prober saw it. `None` is never, and counts as infinite.
    pub at: Option<Micros>,
    /// That prober.
    pub slowest: ProbeResult,
}

impl Effect {
    /// Which change, and who was slow.
    pub fn describe(&self, plan: &Plan) -> String {
        let (change, slowest) = (plan.change(self.change), self.slowest);
        let since = |at: Option<Micros>| match at {
            Some(at) => format!("{:+.1} ms", (at as f64 - change.at as f64) / 1e3),
            None => "never".to_owned(),
        };
        format!(
            "change {} of tenant {}, {:?}, due at {:.3} s: sent {}, saved {}, effect {} on {:?}{}",
            self.change,
            change.tenant,
            change.action,
            change.at as f64 / 1e6,
            since(Some(slowest.sent_at)),
            since(slowest.saved_at),
            since(self.at),
            change.probes[usize::from(slowest.probe)].path,
            if slowest.reversed { ", reversed" } else { "" },
        )
    }
}

impl Stats {
    /// One for each saved change that was probed, in order. Call it on the merged stats.
    pub fn effects(&self) -> Vec<Effect> {
        let mut effects = BTreeMap::new();
        let lateness = |at: Option<Micros>| at.unwrap_or(Micros::MAX);
        for &probe in self.probes.iter().filter(|p| p.saved_at.is_some() && !p.overtaken) {
            let effect = Effect { change: probe.change, at: probe.effect_at, slowest: probe };
            let slowest = effects.entry(probe.change).or_insert(effect);
            if lateness(effect.at) > lateness(slowest.at) {
                *slowest = effect;
            }
        }
        effects.into_values().collect()
    }

    /// Cases where an agent showed a tenant's later change without an earlier one. Call it on the
    /// merged stats; `clock_error` is how far two generators' clocks may differ.
    pub fn out_of_order(&self, plan: &Plan, clock_error: Micros) -> Findings {
        // A rule that is added again also passes on a host that has yet to remove it. Only the 3 s rule
        // that out, so if changes were late such a probe proves nothing.
        let were_late = [Violation::AppliedLate, Violation::WronglyAllowed]
            .iter()
            .any(|it| self.violations.contains_key(it));
        let proves = |probe: &ProbeResult| {
            let mut earlier = plan.change(probe.change).after.iter();
            !were_late || earlier.all(|&it| plan.change(it).action.opens())
        };
        let mut by_decider = BTreeMap::<_, Vec<_>>::new();
        for probe in &self.probes {
            let tenant = plan.change(probe.change).tenant;
            if let Some(decider) = probe.decider {
                by_decider.entry((tenant, decider)).or_default().push(probe);
            }
        }
        let mut findings = Findings::default();
        for ((_, decider), probes) in by_decider {
            for earlier in &probes {
                let (Some(saved), Some(old)) = (earlier.saved_at, earlier.proved_old_at) else {
                    continue;
                };
                let shown_first = |later: &&&ProbeResult| {
                    later.sent_at > saved
                        && proves(later)
                        && later.proved_new_at.is_some_and(|new| new + clock_error < old)
                };
                if let Some(later) = probes.iter().find(shown_first) {
                    let host = plan.host_name(decider);
                    findings.add(|| format!("{host} showed {later:?} without {earlier:?}"));
                }
            }
        }
        findings
    }
}
