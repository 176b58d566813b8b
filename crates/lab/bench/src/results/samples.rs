//! Each change's time to effect: the latest that the probes, the agents' logs and the API show.

use std::collections::{BTreeSet, HashMap};

use meshgate_guests::{Effect, Stats};
use meshgate_workload::{
    Action, Change, ChangeIx, ChangeKind, HostIx, Micros, PREPARE_LEAD, Plan, SECOND,
};

use super::{
    disturbances::{Disturbance, Disturbances},
    times::Timed,
};
use crate::{
    api_driver::Journal,
    clock::millis,
    link::Span,
    machine::{Applied, Applies},
    report::NEVER_MS,
};

/// Logs are stamped by the wall clock, and probes by a monotonic one.
const LOG_CLOCK_ERROR: Micros = 1000;
/// One probe that gets through contradicts a log. It takes this many that are dropped.
const DROPS_THAT_CONTRADICT: usize = 3;
/// A fault that begins later than this after a change does not explain why it was slow.
const EXPOSURE: Micros = SECOND;

/// What showed a change last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Evidence {
    Probes,
    ColdProbe,
    Log(HostIx),
    /// A new port turned `ACTIVE`.
    Status,
    /// An API call of a move took longer than its packets.
    Call,
    /// It was never saved.
    Refusal,
}

/// One timed change.
pub(super) struct Sample {
    pub change: ChangeIx,
    /// With its time in milliseconds. `None` if the change was refused.
    pub probed: Option<(Effect, f64)>,
    /// When its time began.
    pub since: Micros,
    /// The latest evidence but for repeated probes and reads. `None` if the change was refused.
    pub unpolled_at: Option<Micros>,
    pub last: Evidence,
    /// How many changes it stands for.
    pub weight: f64,
    pub contradicts_logs: bool,
    pub disturbance: Option<Disturbance>,
    /// Whether its VM or a prober was on a host that was under a fault. Gateways do not count.
    pub needs_faulty_host: bool,
}

/// All that a run knows about its changes.
#[derive(Clone, Copy)]
pub(super) struct Sources<'a> {
    pub plan: &'a Plan,
    pub journal: &'a Journal,
    pub outages: &'a [Span],
    pub stats: &'a Stats,
    pub applies: &'a Applies,
    pub disturbances: &'a Disturbances,
    /// How far two machines' clocks may differ.
    pub clock_error: Micros,
}

impl Sources<'_> {
    pub fn samples(&self, refused: &BTreeSet<ChangeIx>) -> Vec<Timed<Sample>> {
        let logged =
            self.applies.by_ack.iter().filter_map(|(&ack, applied)| {
                Some((*self.journal.acked.get(ack as usize)?, applied))
            });
        let (logged, weights): (HashMap<_, _>, _) = (logged.collect(), weights(self.plan));
        let saved =
            self.stats.effects().into_iter().filter(|it| !refused.contains(&it.change)).map(
                |probed| {
                    let change = self.plan.change(probed.change);
                    let is_fleet_wide =
                        change.action.kind().is_some_and(ChangeKind::needs_every_host);
                    let applied = logged.get(&probed.change).copied().filter(|_| is_fleet_wide);
                    self.saved(
                        probed,
                        applied,
                        weights.get(&(change.at / SECOND)).copied().unwrap_or(1.0),
                    )
                },
            );
        saved.chain(refused.iter().map(|&change| self.refused(change))).collect()
    }

    fn saved(&self, probed: Effect, applied: Option<&Applied>, weight: f64) -> Timed<Sample> {
        let Self { plan, journal, stats, .. } = *self;
        let (index, change) = (probed.change, plan.change(probed.change));
        let held_down = journal.timed_from.get(&index).filter(|_| changes_tenant(plan, change));
        let since = stats.resumed.get(&index).or(held_down).copied().unwrap_or(change.at);
        let ms = |at: Micros| millis(at.saturating_sub(since)).min(NEVER_MS);

        let (by_probes, by_log) =
            (probed.at.unwrap_or(Micros::MAX), applied.and_then(|it| it.last_host));
        let others = [
            by_log.map(|(at, host)| (at, Evidence::Log(host))),
            stats.stale.get(&index).map(|stale| (stale.until, Evidence::ColdProbe)),
            journal.active_at.get(&index).map(|&at| (at, Evidence::Status)),
            journal.move_calls.get(&index).map(|took| (since + took, Evidence::Call)),
        ];
        let unpolled = others.into_iter().flatten().filter(|it| it.1 != Evidence::Status);
        let (at, last) = others.into_iter().flatten().fold((by_probes, Evidence::Probes), Ord::max);
        let (disturbance, needs_faulty_host) =
            self.disturbance(change, by_log.map(|(_, host)| host), at.min(since + EXPOSURE));
        let what = Sample {
            change: index,
            probed: Some((probed, ms(by_probes))),
            since,
            unpolled_at: Some(unpolled.map(|it| it.0).max().unwrap_or_default()),
            last,
            weight,
            contradicts_logs: applied.is_some_and(|applied| self.contradicts(index, applied)),
            disturbance,
            needs_faulty_host,
        };
        Timed { at: change.at, ms: ms(at), what }
    }

    /// Every refusal is known, sampled or not, so each stands only for itself.
    fn refused(&self, index: ChangeIx) -> Timed<Sample> {
        let change = self.plan.change(index);
        let given_up = self.journal.given_up.get(&index).map_or(change.at, |&(_, at)| at);
        let (disturbance, needs_faulty_host) = self.disturbance(change, None, given_up);
        let what = Sample {
            change: index,
            probed: None,
            since: change.at,
            unpolled_at: None,
            last: Evidence::Refusal,
            weight: 1.0,
            contradicts_logs: false,
            disturbance,
            needs_faulty_host,
        };
        Timed { at: change.at, ms: NEVER_MS, what }
    }

    fn disturbance(
        &self,
        change: &Change,
        last: Option<HostIx>,
        until: Micros,
    ) -> (Option<Disturbance>, bool) {
        let lead = if matches!(change.action, Action::Move { .. }) { PREPARE_LEAD } else { 0 };
        let (all, span) = (self.disturbances, (change.at.saturating_sub(lead), until));
        (all.of(self.plan, change, last, span), all.hit_a_host_of(self.plan, change, last, span))
    }

    fn contradicts(&self, change: ChangeIx, applied: &Applied) -> bool {
        let Some((logged, stale)) = applied.last_logged.zip(self.stats.stale.get(&change)) else {
            return false;
        };
        let logged = logged.saturating_add(self.clock_error + LOG_CLOCK_ERROR);
        let needed =
            if self.plan.change(change).action.opens() { DROPS_THAT_CONTRADICT } else { 1 };
        stale.shown_at.iter().filter(|&&at| at > logged).count() >= needed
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

#[cfg(test)]
mod tests {
    use meshgate_guests::{ProbeResult, Stale};
    use meshgate_workload::Spec;

    use super::*;
    use crate::results::effects::EffectTimes;

    /// What else is known of a change that the probes see after 10 ms, and the last host's log
    /// after 80. Times are in ms after it was due.
    #[derive(Default)]
    struct Known {
        stale: Vec<Micros>,
        active: Option<Micros>,
        move_call: Option<Micros>,
        /// How long the store was down before the last host had it.
        outage: Micros,
    }

    /// Its time to effect and its probed one, and whether it contradicts the logs.
    fn times(suits: fn(Action) -> bool, known: Known) -> (f64, f64, u64) {
        let spec = Spec::load("name = 'test'\nduration_s = 400", 0.01, &[]).unwrap();
        let plan = &Plan::new(spec).unwrap();
        let (change, planned) = (0..).zip(&plan.changes).find(|(_, it)| suits(it.action)).unwrap();
        let at = |ms: Micros| planned.at + ms * 1000;
        let shown_at: Vec<_> = known.stale.into_iter().map(at).collect();
        let stats = &Stats {
            probes: vec![ProbeResult {
                change,
                saved_at: Some(at(5)),
                effect_at: Some(at(10)),
                ..ProbeResult::default()
            }],
            stale: shown_at
                .last()
                .copied()
                .map(|until| (change, Stale { until, shown_at }))
                .into_iter()
                .collect(),
            ..Stats::default()
        };
        let applied = Applied {
            last_host: Some((at(80), 3)),
            last_logged: Some(at(80 + known.outage)),
            ..Applied::default()
        };
        let applies = &Applies { by_ack: [(0, applied)].into(), ..Applies::default() };
        let mut journal = Journal::default();
        journal.acked.push(change);
        journal.active_at.extend(known.active.map(|ms| (change, at(ms))));
        journal.move_calls.extend(known.move_call.map(|ms| (change, ms * 1000)));
        let disturbances = &Disturbances::default();
        let sources = Sources {
            plan,
            journal: &journal,
            outages: &[],
            stats,
            applies,
            disturbances,
            clock_error: 0,
        };
        let (times, always) = (EffectTimes::new(&sources), 0..Micros::MAX);
        let effects = times.effects(&always);
        let planned = plan.changes.iter().filter(|it| it.action.kind().is_some()).count() as u64;
        assert_eq!(effects.left_out.values().sum::<u64>() + effects.all.count, planned);
        (effects.all.max, times.probed(&always).all.max, effects.logs_contradicted)
    }

    fn stale(times: &[Micros]) -> Known {
        Known { stale: times.to_vec(), ..Known::default() }
    }

    #[test]
    fn a_rule_is_in_effect_when_the_probes_and_the_last_host_agree() {
        let removes = |action| matches!(action, Action::RemoveRule { .. });
        assert_eq!(times(removes, stale(&[])), (80.0, 10.0, 0));
        assert_eq!(times(removes, stale(&[60])), (80.0, 10.0, 0));
        assert_eq!(times(removes, stale(&[300])), (300.0, 10.0, 1));
    }

    #[test]
    fn neither_a_lost_probe_nor_an_outage_makes_a_log_a_lie() {
        let adds = |action| matches!(action, Action::AddRule { .. });
        assert_eq!(times(adds, stale(&[60, 200, 300])), (300.0, 10.0, 0));
        assert_eq!(times(adds, stale(&[130, 200, 300])), (300.0, 10.0, 1));
        assert_eq!(times(adds, Known { outage: 500, ..stale(&[130, 200, 300]) }), (300.0, 10.0, 0));
    }

    #[test]
    fn a_boot_waits_for_its_status_and_a_move_for_its_calls() {
        let boots = |action| matches!(action, Action::Boot { .. });
        assert_eq!(times(boots, Known::default()), (10.0, 10.0, 0));
        assert_eq!(times(boots, Known { active: Some(50), ..Known::default() }), (50.0, 10.0, 0));
        let moves = |action| matches!(action, Action::Move { .. });
        assert_eq!(
            times(moves, Known { move_call: Some(50), ..Known::default() }),
            (50.0, 10.0, 0)
        );
    }
}
