//! Times each change, from the API call until packets behave as it says.

use std::mem;

use meshgate_workload::{Action, ChangeIx, End, Micros, PREPARE_LEAD, Path};
use serde::{Deserialize, Serialize};

use super::{
    Shard,
    connection::{Role, Slot},
    guest::State,
    timers::Timer,
};
use crate::{
    ProbeResult, Step,
    call::{Call, GIVE_UP, MILLISECOND, NEVER, Party, SECOND, Span, Time},
    oracle::{APPLY_LIMIT, Check},
    packet::Purpose,
};

/// A change is not timed if one of a probe's ends is stopped for a move this soon after it.
const FIRST_PROBES: Time = 15 * MILLISECOND;
/// How many probes in a row show a rule, a route, a floating IP, or a new way to the outside.
const RUN: usize = 5;
/// How long the last check waits for its answers.
const CHECK_TIMEOUT: Time = SECOND;
/// How long it waits for probes that must pass. One that is merely slow shows no late change.
pub(super) const SLOW_CHECK_TIMEOUT: Time = 5 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct ProberId {
    change: ChangeIx,
    probe: u8,
    reversed: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Attempt {
    sent: Time,
    answered: Option<Time>,
    control_answered: Option<Time>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Prober {
    action: Action,
    call: Call,
    /// A call that must pass while `call` must fail.
    control: Option<Call>,
    gateway: Option<u32>,
    /// When the API call left.
    started: Option<Time>,
    attempts: Vec<Attempt>,
    /// How many came before those, for calls that were refused.
    refused: u32,
    /// When the next probe is due.
    due: Time,
    /// For a move: the connection, and when the VM first answered on it from its new host.
    connection: Option<Slot>,
    answered_after_move: Option<Time>,
    /// For a move: when the last two probes left that came before that.
    asked: [Option<Time>; 2],
    /// The first attempt of the last check, and when that began.
    check: Option<(usize, Time)>,
    awaits_check: bool,
    checked: bool,
}

impl Prober {
    pub fn is_busy(&self) -> bool {
        self.due != NEVER || self.awaits_check
    }

    fn effect(&self) -> Option<Time> {
        match self.action {
            Action::Move { .. } => self.answered_after_move,
            _ => self.first_to_show().map(|(at, _)| at),
        }
    }

    /// When an attempt showed the change, and which.
    ///
    /// A probe that must fail is paired with a control that must pass, and counts as failed once
    /// the control is answered. If the probe's own answer comes after all, the change has not taken
    /// effect, and probing goes on.
    fn first_to_show(&self) -> Option<(Time, usize)> {
        let shown = |attempt: &Attempt| match (self.action.opens(), attempt.answered) {
            (true, answered) => answered,
            (false, Some(_)) => None,
            (false, None) if self.control.is_some() => attempt.control_answered,
            (false, None) => Some(attempt.sent),
        };
        match self.action {
            // Each probe to the outside may take other gateways, so one answer is not enough.
            Action::Boot { .. } if !self.call.is_outbound() => {
                self.attempts.iter().zip(0..).filter_map(|(it, nth)| Some((shown(it)?, nth))).min()
            }
            _ => {
                let mut runs = self.attempts.windows(RUN);
                let first = runs.position(|run| run.iter().all(|it| shown(it).is_some()))?;
                Some((shown(&self.attempts[first])?, first))
            }
        }
    }

    /// See [`ProbeResult::pause`]. A move's answer does not say which probe it is for, so it is the longest: the last.
    fn pause(&self) -> Time {
        let [previous, last] = match self.first_to_show() {
            Some((_, nth @ 1..)) => [nth - 1, nth].map(|it| Some(self.attempts[it].sent)),
            _ => self.asked,
        };
        last.zip(previous).map_or(0, |(last, previous)| last - previous)
    }
}

impl Shard {
    pub(super) fn schedule_moves(&mut self) {
        for (index, change) in (0..).zip(&self.world.plan.changes) {
            if matches!(change.action, Action::Move { .. }) && self.has_part_in(index) {
                self.timers.set(change.at as Time - PREPARE_LEAD as Time, Timer::Move(index));
            }
        }
    }

    /// Whether this shard ever emulates the change's VM or one of its probers.
    pub(super) fn has_part_in(&self, change: ChangeIx) -> bool {
        let planned = self.world.plan.change(change);
        let probers = planned
            .probes
            .iter()
            .map(|probe| self.world.shard_map.party_at(probe.path.from, change));
        probers.chain(planned.action.vm().map(Party::Vm)).any(|party| self.may_emulate(party))
    }

    pub(super) fn prepare_move(&mut self, change: ChangeIx) {
        self.prepare_guest(change);
        for id in self.assign_probers(change) {
            self.open_connection(id);
        }
    }

    /// Removes the probers that run on a VM, so that they can move with it.
    pub(super) fn take_probers(&mut self, caller: Party) -> Vec<(ProberId, Prober)> {
        self.probers.extract_if(.., |_, prober| prober.call.caller == caller).collect()
    }

    /// Takes over a prober whose VM has moved here. `slot_of` finds its connection's new slot.
    pub(super) fn adopt_prober(
        &mut self,
        id: ProberId,
        mut prober: Prober,
        slot_of: impl Fn(Slot) -> Option<Slot>,
    ) {
        prober.connection = prober.connection.and_then(slot_of);
        let facts = &self.oracle.facts;
        let missed = [
            (Step::Sent, prober.started.is_none() && facts.was_sent(id.change, self.now)),
            (Step::Saved, !prober.awaits_check && facts.outcome(id.change).saved.is_some()),
        ];
        self.probers.insert(id, prober);
        for (step, _) in missed.into_iter().filter(|&(_, missed)| missed) {
            self.change_prober(id, step);
        }
    }

    fn own_probes(&self, change: ChangeIx) -> impl Iterator<Item = (ProberId, Path)> {
        let planned = self.world.plan.change(change);
        let is_boot = matches!(planned.action, Action::Boot { .. });
        let all = (0..).zip(&planned.probes).flat_map(move |(probe, planned)| {
            let (path, id) = (planned.path, ProberId { change, probe, reversed: false });
            let back = Path { from: path.to, to: path.from, ..path };
            let back = (is_boot && matches!(path.to, End::Vm(_))).then_some(back);
            std::iter::once((id, path))
                .chain(back.map(|it| (ProberId { reversed: true, ..id }, it)))
        });
        all.filter(move |(_, path)| match self.world.shard_map.party_at(path.from, change) {
            vm @ Party::Vm(_) => !self.guests.is_moving(vm),
            server => self.is_home(server),
        })
    }

    /// This shard's probers of a change, made if need be.
    fn assign_probers(&mut self, change: ChangeIx) -> Vec<ProberId> {
        let (own, planned): (Vec<_>, _) =
            (self.own_probes(change).collect(), self.world.plan.change(change));
        for &(id, path) in &own {
            let control = planned.probes[usize::from(id.probe)].control;
            self.probers.entry(id).or_insert_with(|| Prober {
                action: planned.action,
                call: self.world.call_on(path, change),
                control: control.map(|path| self.world.call_on(path, change)),
                gateway: if let End::Outside(gateway) = path.from { Some(gateway) } else { None },
                started: None,
                attempts: Vec::new(),
                refused: 0,
                due: NEVER,
                connection: None,
                answered_after_move: None,
                asked: [None; 2],
                check: None,
                awaits_check: false,
                checked: false,
            });
        }
        own.into_iter().map(|(id, _)| id).collect()
    }

    pub(super) fn change_probers(&mut self, change: ChangeIx, step: Step) {
        let ids = match step {
            Step::Sent => self.assign_probers(change),
            _ => self.own_probes(change).map(|(id, _)| id).collect(),
        };
        ids.into_iter().for_each(|id| self.change_prober(id, step));
    }

    fn change_prober(&mut self, id: ProberId, step: Step) {
        let outcome = self.oracle.facts.outcome(id.change).clone();
        let Some(prober) = self.probers.get_mut(&id) else { return };
        prober.started = outcome.sent;
        match (step, outcome.saved) {
            (Step::Sent, _) => self.probe_now(id),
            (Step::Saved, Some(saved)) => {
                prober.awaits_check = true;
                // A VM that has just started or resumed would otherwise idle until its turn.
                if prober.action.vm() == prober.call.caller.vm() {
                    self.probe_now(id);
                }
                self.timers.set(saved + APPLY_LIMIT + MILLISECOND, Timer::Check(id));
            }
            (Step::Refused, _) => {
                prober.refused += mem::take(&mut prober.attempts).len() as u32;
            }
            _ => {}
        }
    }

    fn probe_now(&mut self, id: ProberId) {
        if let Some(prober) = self.probers.get_mut(&id) {
            prober.due = self.now;
            self.probe(id, self.now);
        }
    }

    pub(super) fn probe(&mut self, id: ProberId, due: Time) {
        let Some(prober) = self.probers.get_mut(&id).filter(|it| it.due == due) else { return };
        prober.due = NEVER;
        let Some(started) = prober.started else { return };
        let is_late = self.now > self.world.end_at.max(started) + GIVE_UP;
        if prober.effect().is_some() || is_late || self.is_overtaken(id) {
            if is_late || self.probers[&id].checked {
                self.conclude(id);
            }
            return;
        }
        let next = self.now + self.pace.gap(self.now - started);
        self.probers.entry(id).and_modify(|prober| prober.due = next);
        self.timers.set(next, Timer::Probe(id));
        self.send_probe(id);
    }

    /// Whether a later change has undone this one, or taken away a prober.
    fn is_overtaken(&self, id: ProberId) -> bool {
        let (prober, facts) = (&self.probers[&id], &self.oracle.facts);
        facts.will_allow(&prober.call) != prober.action.opens()
            || prober.control.is_some_and(|control| !facts.will_allow(&control))
    }

    fn send_probe(&mut self, id: ProberId) {
        let Some(prober) = self.probers.get_mut(&id) else { return };
        if self.guests.state(prober.call.caller) != State::Running {
            return;
        }
        let counted = u64::from(self.now >= self.world.warm_at);
        if matches!(prober.action, Action::Move { .. }) {
            self.oracle.stats.work.probes_sent += counted;
            if prober.answered_after_move.is_none() {
                prober.asked = [prober.asked[1], Some(self.now)];
            }
            return self.ask_connection(id);
        }
        let attempt = prober.refused + prober.attempts.len() as u32;
        prober.attempts.push(Attempt { sent: self.now, answered: None, control_answered: None });
        let (calls, gateway) = ([Some(prober.call), prober.control], prober.gateway);
        let is_patient = prober.check.is_some() && prober.action.opens();
        for (call, control) in calls.into_iter().flatten().zip([false, true]) {
            let role = Role::Probe { prober: id, attempt, control };
            let mut connection = self.dial(call, role, Purpose::Probe, self.now);
            connection.iter_mut().for_each(|connection| connection.gateway = gateway);
            if let Some(slot) = self.open(connection).filter(|_| is_patient) {
                self.wake_at(slot, self.now + SLOW_CHECK_TIMEOUT);
            }
            self.oracle.stats.work.probes_sent += counted;
        }
    }

    pub(super) fn on_probe_answer(&mut self, id: ProberId, attempt: u32, control: bool) {
        let Some(prober) = self.probers.get_mut(&id) else { return };
        match prober.attempts.get_mut(attempt.wrapping_sub(prober.refused) as usize) {
            Some(attempt) if control => attempt.control_answered = Some(self.now),
            Some(attempt) => attempt.answered = Some(self.now),
            None => return,
        }
        // After a long outage the pauses are long too, so the rest of the run follows a pass at once.
        let is_last = (attempt - prober.refused) as usize + 1 == prober.attempts.len();
        let is_late = prober.started.is_some_and(|at| self.now - at > SECOND);
        let confirms = is_last && is_late && prober.action.opens();
        if (prober.due == NEVER || confirms) && prober.effect().is_none() {
            self.probe_now(id);
        }
    }

    fn open_connection(&mut self, id: ProberId) {
        let Some(prober) = self.probers.get(&id).filter(|it| it.connection.is_none()) else {
            return;
        };
        let connection = self.dial(prober.call, Role::MoveProbe(id), Purpose::Probe, self.now);
        let slot = self.open(connection);
        self.probers.entry(id).and_modify(|prober| prober.connection = slot);
    }

    fn ask_connection(&mut self, id: ProberId) {
        match self.probers[&id].connection {
            None => self.open_connection(id),
            Some(slot) if self.connections[slot].turn.is_some() => self.transmit_turn(slot),
            Some(slot) => self.begin_exchange(slot, self.now),
        }
    }

    pub(super) fn lose_connection(&mut self, id: ProberId) {
        self.probers.entry(id).and_modify(|prober| prober.connection = None);
    }

    /// The placements are those that the callee and the caller had.
    pub(super) fn on_move_probe_answer(&mut self, id: ProberId, callee: u8, caller: u8) {
        let Some(prober) = self.probers.get_mut(&id) else { return };
        let Some(vm) = prober.action.vm() else { return };
        let placement = if prober.call.callee == Party::Vm(vm) { callee } else { caller };
        if placement.wrapping_sub(self.world.placement(vm, id.change)) as i8 >= 0 {
            prober.answered_after_move.get_or_insert(self.now);
        }
    }

    /// Fires when every host must have the change, and then each second until the answers are in.
    ///
    /// If an earlier probe has passed, the change was in force, and probes that fail now may just
    /// be lost. They are then repeated, and only if all fail has the change been undone.
    pub(super) fn check(&mut self, id: ProberId) {
        let Some(prober) = self.probers.get_mut(&id) else { return };
        let Some((first, began)) = prober.check else {
            prober.check = Some((prober.attempts.len(), self.now));
            let probes = if matches!(prober.action, Action::Move { .. }) { 1 } else { RUN };
            (0..probes).for_each(|_| self.send_probe(id));
            return self.timers.set(self.now + CHECK_TIMEOUT, Timer::Check(id));
        };
        let (opens, (earlier, later)) = (prober.action.opens(), prober.attempts.split_at(first));
        let any_passed = |attempts: &[Attempt]| attempts.iter().any(|it| it.answered.is_some());
        let was_in_force = opens && any_passed(earlier);
        let checks = if was_in_force { later } else { &later[..later.len().min(RUN)] };
        let (passed, is_sent) = (any_passed(checks), !checks.is_empty());
        if opens && is_sent && !passed && self.now < began + SLOW_CHECK_TIMEOUT {
            (0..RUN).filter(|_| was_in_force).for_each(|_| self.send_probe(id));
            return self.timers.set(self.now + CHECK_TIMEOUT, Timer::Check(id));
        }
        prober.checked = true;
        if is_sent && passed != opens {
            let span = Span::new(began, self.now.min(began + CHECK_TIMEOUT));
            self.oracle.checked(Check { call: prober.call, span, passed }, self.now);
        }
        if prober.due == NEVER {
            self.conclude(id);
        }
    }

    pub(super) fn conclude(&mut self, id: ProberId) {
        let overtaken = self.is_overtaken(id);
        let Some(prober) = self.probers.remove(&id) else { return };
        // A connection that still waits for an answer is kept, so that the oracle notices if it is
        // broken.
        if let Some(slot) = prober.connection.filter(|&slot| self.connections[slot].turn.is_none())
        {
            self.vouch(slot);
            self.reset(slot);
        }
        let Some(started) = prober.started else { return };
        let micros = |time: Time| time.max(0) as Micros;
        let (effect, opens) = (prober.effect(), prober.action.opens());
        // A deleted VM answers nothing, which would look as if the change had taken effect early.
        let is_deaf = self.oracle.facts.is_deleted(&prober.call, effect.unwrap_or(NEVER));
        // The time would be that of another move's downtime. The window does not depend on the
        // result, so that slow changes are no likelier to be left out than fast ones.
        let own = started - self.world.plan.move_timing(id.change).downtime as Time;
        let window = Span::new(started, started + FIRST_PROBES);
        let is_stopped = effect.is_some()
            && self
                .oracle
                .facts
                .pauses(&prober.call)
                .any(|pause| pause.from != own && pause.meets(window));
        let passed = prober.attempts.iter().filter_map(|it| Some((it.sent, it.answered?)));
        let (sent, answered): (Vec<_>, Vec<_>) = passed.unzip();
        self.oracle.stats.probes.push(ProbeResult {
            change: id.change,
            probe: id.probe,
            reversed: id.reversed,
            effect_at: effect.map(micros),
            pause: micros(prober.pause()),
            overtaken: overtaken && effect.is_none() || !opens && is_deaf || is_stopped,
            sent_at: micros(started),
            saved_at: self.oracle.facts.outcome(id.change).saved.map(micros),
            outside: self.world.outside_of(&prober.call),
            decider: self.decider(id.change, &prober.call, started),
            proved_new_at: answered.into_iter().min().filter(|_| opens).map(micros),
            proved_old_at: sent.into_iter().max().filter(|_| !opens).map(micros),
        });
    }

    /// The host whose version alone made the probes pass or fail.
    fn decider(&self, change: ChangeIx, call: &Call, started: Time) -> Option<u32> {
        let decider = match self.world.plan.change(change).action {
            Action::AddRule { .. } | Action::RemoveRule { .. } => call.callee,
            Action::AddRoute { .. } | Action::RemoveRoute { .. } => call.caller,
            _ => return None,
        };
        let facts = &self.oracle.facts;
        let [host] = facts.hosts_of(decider.vm()?, Span::new(started, self.now))[..] else {
            return None;
        };
        facts.decides_alone(change, call, started).then_some(host)
    }
}
