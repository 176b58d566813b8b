//! Single probes: a few to quiet hosts while a change spreads, and one on every host for each
//! deleted rule. They check what the agents' own logs claim.

use foldhash::HashMap;
use meshgate_workload::{ChangeIx, End, Micros, Path};
use serde::{Deserialize, Serialize};

use super::{Shard, connection::Role, timers::Timer};
use crate::{
    call::{Call, MILLISECOND, SECOND, Span, Time},
    oracle::APPLY_LIMIT,
    packet::Purpose,
};

/// A timed probe without an answer after this long was dropped.
const TIMEOUT: Time = 2 * SECOND;
/// A sweep is spread over this time, so that it is no burst.
const SWEEP_TIME: Time = 500 * MILLISECOND;

/// One of a change's cold probes, by its place in the plan's list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum ColdId {
    Timed(ChangeIx, u32),
    Sweep(ChangeIx, u32),
}

struct Sent {
    call: Call,
    at: Time,
    answered: bool,
}

#[derive(Default)]
pub(super) struct ColdProbes {
    /// How many have a timer running.
    scheduled: usize,
    waiting: HashMap<ColdId, Sent>,
}

impl ColdProbes {
    pub fn are_over(&self) -> bool {
        self.scheduled == 0
    }

    pub fn answered(&mut self, id: ColdId) {
        self.waiting.entry(id).and_modify(|sent| sent.answered = true);
    }
}

impl Shard {
    pub(super) fn schedule_cold_probes(&mut self) {
        let world = self.world.clone();
        for (index, change) in (0..).zip(&world.plan.changes) {
            for (nth, (after, path)) in (0..).zip(&change.cold.timed) {
                self.schedule_cold(ColdId::Timed(index, nth), path, (change.at + after) as Time);
            }
        }
    }

    pub(super) fn schedule_sweep(&mut self, change: ChangeIx, saved: Time) {
        let world = self.world.clone();
        let sweep = &world.plan.change(change).cold.sweep;
        for (nth, path) in (0..).zip(sweep) {
            let after =
                APPLY_LIMIT + MILLISECOND + SWEEP_TIME * Time::from(nth) / sweep.len() as Time;
            self.schedule_cold(ColdId::Sweep(change, nth), path, saved + after);
        }
    }

    fn schedule_cold(&mut self, id: ColdId, path: &Path, due: Time) {
        if matches!(path.from, End::Vm(vm) if self.guests.get(vm).is_some()) {
            self.cold.scheduled += 1;
            self.timers.set(due, Timer::Cold(id));
        }
    }

    /// Fires when the probe is due and, for a timed one, again when its answer must be in.
    pub(super) fn on_cold_timer(&mut self, id: ColdId) {
        self.cold.scheduled -= 1;
        match (id, self.cold.waiting.remove(&id)) {
            (ColdId::Timed(change, _), Some(sent)) => self.note_cold(change, &sent),
            (ColdId::Timed(change, nth), None) => {
                let path = self.world.plan.change(change).cold.timed[nth as usize].1;
                let call = self.world.call_on(path, change);
                if self.send_cold(id, call) {
                    self.oracle.stats.work.cold_probes_sent += 1;
                    self.cold.waiting.insert(id, Sent { call, at: self.now, answered: false });
                    self.cold.scheduled += 1;
                    self.timers.set(self.now + TIMEOUT, Timer::Cold(id));
                }
            }
            // If it arrives, the callee's oracle counts a violation, as for any frame that no
            // version allows.
            (ColdId::Sweep(change, nth), _) => {
                let path = self.world.plan.change(change).cold.sweep[nth as usize];
                let call = self.world.call_on(path, change);
                let is_sent = !self.oracle.facts.will_allow(&call) && self.send_cold(id, call);
                self.oracle.stats.work.sweep_probes_sent += u64::from(is_sent);
            }
        }
    }

    fn send_cold(&mut self, id: ColdId, call: Call) -> bool {
        let connection = self.dial(call, Role::Cold(id), Purpose::Probe, self.now);
        self.open(connection).is_some()
    }

    /// A probe that met the old config proves that the change was not in effect when it left.
    fn note_cold(&mut self, change: ChangeIx, sent: &Sent) {
        let (planned, facts) = (self.world.plan.change(change), &self.oracle.facts);
        let due = planned.at as Time;
        if sent.answered != planned.action.opens()
            && facts.decides_alone(change, &sent.call, due)
            && !facts.any_fault_on(&sent.call, Span::new(due - APPLY_LIMIT, self.now))
        {
            let latest = self.oracle.stats.stale_until.entry(change).or_default();
            *latest = (sent.at as Micros).max(*latest);
        }
    }
}
