//! A power cut, from the guests' side. Each VM forgets its connections and boots again. It then calls other VMs and the
//! outside until one of each has answered, which times the recovery.

use std::collections::BTreeSet;

use meshgate_workload::{Micros, VmIx};
use rand::Rng;

use super::{Shard, connection::Role, guest::State, timers::Timer};
use crate::{
    Reach,
    call::{Call, MILLISECOND, Party, SECOND, Time},
    packet::Purpose,
};

/// Between a VM's calls, on average. So the times are up to this much too long.
const CALL_PAUSE: Time = 250 * MILLISECOND;
/// How many calls of the workload's mix are drawn to find one of the wanted kind.
const DRAWS: usize = 200;
/// Standing connections open again within this time of the power's return.
const REOPENING: Time = 15 * SECOND;

#[derive(Default)]
pub(super) struct Darkness {
    /// The latest power cut.
    fault: u32,
    unanswered: BTreeSet<(VmIx, Reach)>,
}

impl Darkness {
    /// How many first answers are still awaited.
    pub fn count(&self) -> u64 {
        self.unanswered.len() as u64
    }
}

impl Shard {
    pub(super) fn schedule_power_cuts(&mut self) {
        for (fault, cut) in self.world.plan.power_cuts() {
            self.timers.set(cut.at as Time, Timer::PowerOff(fault));
            self.timers.set(cut.until as Time, Timer::PowerOn);
        }
    }

    pub(super) fn power_off(&mut self, fault: u32) {
        self.count_unanswered();
        self.darkness.fault = fault;
        let running = self.guests.iter().filter(|(_, guest)| guest.state == State::Running);
        for vm in Vec::from_iter(running.map(|(vm, _)| vm)) {
            self.guests[vm].run = self.guests[vm].run.boot_again();
            self.darkness.unanswered.extend([(vm, Reach::Vm), (vm, Reach::Outside)]);
        }
        let back_at = self.world.plan.faults[fault as usize].until as Time;
        for slot in self.connections.of_vms() {
            match self.connections[slot].role {
                Role::Standing(stream) => {
                    let due = back_at + self.random.random_range(0..REOPENING);
                    self.timers.set(due, Timer::Standing(stream));
                }
                Role::Offered | Role::Denied | Role::Push | Role::Held(_) => {}
                // Whatever times a change waits for its own timeout.
                _ => continue,
            }
            self.connections.remove(slot);
        }
    }

    pub(super) fn power_on(&mut self) {
        for (vm, reach) in self.darkness.unanswered.clone() {
            if reach == Reach::Vm {
                self.attach(vm, self.guests[vm].host);
            }
            let due = self.now + self.random.random_range(0..CALL_PAUSE);
            self.timers.set(due, Timer::FirstCall(vm, reach));
        }
    }

    /// Whether its host has yet to take it back after a power cut.
    pub(super) fn is_booting_again(&self, party: Party) -> bool {
        let is_dark = |&vm: &VmIx| self.darkness.unanswered.contains(&(vm, Reach::Vm));
        party.vm().filter(is_dark).is_some_and(|vm| !self.guests[vm].may_send())
    }

    pub(super) fn call_until_answered(&mut self, vm: VmIx, reach: Reach) {
        let back_at = self.world.plan.faults[self.darkness.fault as usize].until as Time;
        let is_due = (back_at..self.world.end_at).contains(&self.now);
        if !is_due || !self.darkness.unanswered.contains(&(vm, reach)) {
            return;
        }
        if self.guests[vm].may_send() || self.guests[vm].state != State::Running {
            // A VM that has been deleted, or that the workload gives no such call, is not waited for.
            let Some(call) = self.draw_call(vm, reach) else {
                self.darkness.unanswered.remove(&(vm, reach));
                return;
            };
            let connection = self.dial(call, Role::First(reach), Purpose::Probe, self.now);
            self.open(connection);
        }
        self.timers.set(self.now + CALL_PAUSE, Timer::FirstCall(vm, reach));
    }

    fn draw_call(&mut self, vm: VmIx, reach: Reach) -> Option<Call> {
        let is_wanted = |call: &Call| match reach {
            Reach::Vm => !call.needs_gateway(),
            Reach::Outside => call.callee.vm().is_none(),
        };
        let draws = if self.guests[vm].state == State::Running { DRAWS } else { 0 };
        (0..draws).find_map(|_| self.any_call_by(vm).filter(is_wanted))
    }

    pub(super) fn on_first_answer(&mut self, caller: Party, reach: Reach) {
        let Darkness { fault, unanswered } = &mut self.darkness;
        let took = self.now - self.world.plan.faults[*fault as usize].until as Time;
        if took >= 0 && caller.vm().is_some_and(|vm| unanswered.remove(&(vm, reach))) {
            self.oracle
                .stats
                .first_answers
                .entry((*fault, reach))
                .or_default()
                .push(took as Micros);
        }
    }

    /// Those that still wait were never answered.
    pub(super) fn count_unanswered(&mut self) {
        for (_, reach) in std::mem::take(&mut self.darkness.unanswered) {
            let times = self.oracle.stats.first_answers.entry((self.darkness.fault, reach));
            times.or_default().push(Micros::MAX);
        }
    }
}
