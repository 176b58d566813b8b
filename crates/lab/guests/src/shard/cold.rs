//! Single probes: a few to quiet hosts while a change spreads, a few when a new port turns `ACTIVE`,
//! and one on every host once all must have the change. They check what Meshgate itself claims.

use foldhash::HashMap;
use meshgate_workload::{ChangeIx, ChangeKind, End, Micros, Path};
use serde::{Deserialize, Serialize};

use super::{Shard, connection::Role, probes::SLOW_CHECK_TIMEOUT, timers::Timer};
use crate::{
    call::{Call, MILLISECOND, SECOND, Span, TRANSMISSIONS, Time},
    oracle::{APPLY_LIMIT, Check},
    packet::Purpose,
};

/// A timed probe without an answer after this long was dropped.
const TIMEOUT: Time = 2 * SECOND;
/// A sweep is spread over this time, so that it is no burst.
const SWEEP_TIME: Time = 500 * MILLISECOND;
/// Probes that pass are no closer than this, since most sweeps have one VM at an end of them all.
const PASSING_GAP: Time = 250;
/// A sweep's probe that is to pass is sent this often, at the times of a guest's retransmissions.
const SWEEP_TRIES: usize = 5;
/// It need not be, once so many of its repeats have failed while their controls passed.
const CONTROLS: usize = 2;
/// Of a change of group, the first probe leads to the VM and the second from it.
const HELD_CONNECTIONS: usize = 2;
const HELD_BEFORE: Time = SECOND / 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Kind {
    Timed,
    Sweep,
    Status,
}

/// One of a change's cold probes, by its place in the plan's list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct ColdId {
    kind: Kind,
    change: ChangeIx,
    nth: u32,
}

struct Sent {
    at: Time,
    answered: bool,
    tries: usize,
    /// How many of its controls were answered, and when the last was.
    controls: usize,
    controlled_at: Time,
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

    pub fn control_answered(&mut self, id: ColdId, now: Time) {
        self.waiting
            .entry(id)
            .and_modify(|sent| (sent.controls, sent.controlled_at) = (sent.controls + 1, now));
    }
}

impl Shard {
    pub(super) fn schedule_cold_probes(&mut self) {
        let world = self.world.clone();
        for (change, planned) in (0..).zip(&world.plan.changes) {
            if !planned.action.opens() && self.has_part_in(change) {
                self.timers.set(planned.at as Time - HELD_BEFORE, Timer::Hold(change));
            }
            for (nth, (after, _)) in (0..).zip(&planned.cold.timed) {
                self.schedule_cold(
                    ColdId { kind: Kind::Timed, change, nth },
                    (planned.at + after) as Time,
                );
            }
        }
    }

    pub(super) fn schedule_sweep(&mut self, change: ChangeIx, saved: Time) {
        let planned = self.world.plan.change(change);
        let count = planned.cold.sweep.len() as u32;
        let least = if planned.action.opens() { PASSING_GAP } else { 0 };
        let gap = (SWEEP_TIME / Time::from(count.max(1))).max(least);
        for nth in 0..count {
            let due = saved + APPLY_LIMIT + MILLISECOND + gap * Time::from(nth);
            self.schedule_cold(ColdId { kind: Kind::Sweep, change, nth }, due);
        }
    }

    /// Opens connections that rely on what the change takes away. If a later frame of one arrives,
    /// the callee's oracle counts a violation.
    pub(super) fn hold_connections(&mut self, change: ChangeIx) {
        let world = self.world.clone();
        for probe in world.plan.change(change).probes.iter().take(HELD_CONNECTIONS) {
            let call = world.call_on(probe.path, change);
            if self.may_emulate(call.caller) && self.oracle.facts.will_allow(&call) {
                let connection = self.dial(call, Role::Held(change), Purpose::Probe, self.now);
                self.open(connection);
            }
        }
    }

    /// When a change that was saved promptly must have cut its connections.
    pub(super) fn cut_by(&self, change: ChangeIx) -> Time {
        self.world.plan.change(change).at as Time + APPLY_LIMIT + SECOND
    }

    pub(super) fn test_status(&mut self, change: ChangeIx) {
        for nth in 0..self.world.plan.change(change).cold.when_active.len() as u32 {
            self.schedule_cold(ColdId { kind: Kind::Status, change, nth }, self.now);
        }
    }

    fn schedule_cold(&mut self, id: ColdId, due: Time) {
        if self.may_emulate(self.world.shard_map.party_at(self.cold_path(id).from, id.change)) {
            self.cold.scheduled += 1;
            self.timers.set(due, Timer::Cold(id));
        }
    }

    fn cold_path(&self, ColdId { kind, change, nth }: ColdId) -> Path {
        let (cold, nth) = (&self.world.plan.change(change).cold, nth as usize);
        match kind {
            Kind::Timed => cold.timed[nth].1,
            Kind::Sweep => cold.sweep[nth],
            Kind::Status => cold.when_active[nth],
        }
    }

    fn cold_call(&self, id: ColdId) -> Call {
        self.world.call_on(self.cold_path(id), id.change)
    }

    /// Fires when the probe is due, and again when its answer must be in.
    pub(super) fn on_cold_timer(&mut self, id: ColdId) {
        self.cold.scheduled -= 1;
        match (id.kind, self.cold.waiting.remove(&id)) {
            (Kind::Timed, None) => self.start_timed(id),
            (Kind::Timed, Some(sent)) => self.note_timed(id, &sent),
            (Kind::Sweep | Kind::Status, None) => self.start_check(id),
            (Kind::Sweep, Some(sent)) => self.go_on_checking(id, sent),
            (Kind::Status, Some(sent)) => self.note_status(id, &sent),
        }
    }

    fn start_timed(&mut self, id: ColdId) {
        if !self.send_cold(id) {
            return;
        }
        self.oracle.stats.work.cold_probes_sent += 1;
        self.await_cold(id, self.just_sent(), TIMEOUT);
        self.send_control(id);
    }

    /// A probe that met the old config shows that the change was not in effect when it left. One
    /// that was to pass may only have been lost, which is less likely if its control was not.
    fn note_timed(&mut self, id: ColdId, sent: &Sent) {
        let (planned, call) = (self.world.plan.change(id.change), self.cold_call(id));
        let (facts, stats, due) = (&self.oracle.facts, &mut self.oracle.stats, planned.at as Time);
        if sent.answered != planned.action.opens()
            && facts.decides_alone(id.change, &call, due)
            && !facts.any_fault_on(&call, Span::new(due - APPLY_LIMIT, self.now))
        {
            let stale = stats.stale.entry(id.change).or_default();
            stale.until = stale.until.max(sent.at as Micros);
            if sent.answered || sent.controls > 0 {
                stale.shown_at.push(sent.at as Micros);
            }
        }
    }

    /// If a probe that must fail arrives, the callee's oracle counts a violation, as for any frame
    /// that no version allows. So only those that must pass are waited for.
    fn start_check(&mut self, id: ColdId) {
        let opens = self.world.plan.change(id.change).action.opens();
        if self.oracle.facts.will_allow(&self.cold_call(id)) != opens || !self.send_cold(id) {
            return;
        }
        self.oracle.stats.work.sweep_probes_sent += u64::from(id.kind == Kind::Sweep);
        if opens {
            let wait = if id.kind == Kind::Status { TIMEOUT } else { TRANSMISSIONS[1] };
            self.await_cold(id, self.just_sent(), wait);
        }
    }

    /// One lost probe proves nothing, and nor does a slow one.
    fn go_on_checking(&mut self, id: ColdId, sent: Sent) {
        if sent.answered {
            return;
        }
        let is_shown = sent.controls >= CONTROLS;
        if is_shown || sent.tries == SWEEP_TRIES {
            let until = if is_shown { sent.controlled_at } else { self.now };
            let (call, span) = (self.cold_call(id), Span::new(sent.at, until));
            self.oracle.checked(Check { call, span, passed: false }, self.now);
        } else if self.send_cold(id) {
            self.send_control(id);
            let tries = sent.tries + 1;
            let wait = if tries == SWEEP_TRIES {
                SLOW_CHECK_TIMEOUT
            } else {
                TRANSMISSIONS[tries] - TRANSMISSIONS[sent.tries]
            };
            self.await_cold(id, Sent { tries, ..sent }, wait);
        }
    }

    fn note_status(&mut self, id: ColdId, sent: &Sent) {
        let span = Span::new(sent.at, sent.at + TRANSMISSIONS[1]);
        if !self.oracle.facts.excuses_status(&self.cold_call(id), span) {
            self.oracle.stats.when_active.count(sent.answered);
        }
    }

    fn just_sent(&self) -> Sent {
        Sent { at: self.now, answered: false, tries: 1, controls: 0, controlled_at: 0 }
    }

    fn await_cold(&mut self, id: ColdId, sent: Sent, time: Time) {
        self.cold.waiting.insert(id, sent);
        self.cold.scheduled += 1;
        self.timers.set(self.now + time, Timer::Cold(id));
    }

    /// Follows a probe that is to pass, between the same VMs, with a call that passes either way.
    fn send_control(&mut self, id: ColdId) {
        let (action, path) = (self.world.plan.change(id.change).action, self.cold_path(id));
        if action.opens()
            && action.kind().is_some_and(ChangeKind::needs_every_host)
            && let Some(port) = path.protocol.open_port()
        {
            let call = self.world.call_on(Path { via: None, port, ..path }, id.change);
            let connection = self.dial(call, Role::Control(id), Purpose::Probe, self.now);
            self.open(connection);
        }
    }

    fn send_cold(&mut self, id: ColdId) -> bool {
        let mut connection =
            self.dial(self.cold_call(id), Role::Cold(id), Purpose::Probe, self.now);
        if let (Some(connection), End::Outside(gateway)) =
            (&mut connection, self.cold_path(id).from)
        {
            connection.gateway = Some(gateway);
        }
        let Some(slot) = self.open(connection) else { return false };
        if id.kind == Kind::Sweep && self.world.plan.change(id.change).action.opens() {
            self.wake_at(slot, self.now + SLOW_CHECK_TIMEOUT);
        }
        true
    }
}
