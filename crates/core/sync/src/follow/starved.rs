//! The search among relays that say that they are starved, by an agent whose promise is running out.
//!
//! Such a relay may be working off a crowd, and racing would multiply its handshakes. But its kernel takes a TCP
//! connection at once, however starved it is. So the agent dials one after the other, and stops as soon as one has
//! connected. A standby stream costs no handshake, and proves nothing: its connection is from before the trouble.

use std::time::Duration;

use super::attempts::Attempts;
use crate::timing::{JOIN_TIMEOUT, Now, SILENCE};

/// How long a stream may wait for its TCP connection before the next relay is dialled.
const STEP: Duration = Duration::from_millis(100);

/// A full backlog takes connections late, and each is then a handshake after all. So an agent earns one further
/// stream in this time, and saves up at most one for each relay.
const EARNED: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, Default)]
struct Record {
    /// By its last reply it is starved, but in touch with the store.
    is_starved: bool,
    /// When a stream to it was last dialled.
    dialled: Option<Now>,
}

#[derive(Debug)]
pub(super) struct Starved {
    relays: Vec<Record>,
    next_step: Now,
    /// When all further streams so far will have been earned.
    paid_at: Now,
}

impl Starved {
    pub fn new(relays: usize) -> Self {
        Self { relays: vec![Record::default(); relays], next_step: Now::ZERO, paid_at: Now::ZERO }
    }

    pub fn note(&mut self, relay: usize, is_starved: bool) {
        self.relays[relay].is_starved = is_starved;
    }

    pub fn has(&self, relay: usize) -> bool {
        self.relays[relay].is_starved
    }

    pub fn opened(&mut self, relay: usize, is_on_standby: bool, now: Now) {
        self.relays[relay].dialled = (!is_on_standby).then_some(now);
        if self.relays[relay].is_starved {
            self.next_step = now + STEP;
        }
    }

    pub fn next_step(&self) -> Option<Now> {
        self.relays.iter().any(|it| it.is_starved).then_some(self.next_step)
    }

    pub fn skip_step(&mut self, now: Now) {
        self.next_step = now + SILENCE;
    }

    /// Which to try now, of the `candidates` in their order. `is_ready` says which have a standby stream.
    pub fn step(
        &mut self,
        candidates: impl Iterator<Item = usize>,
        is_ready: impl Fn(usize) -> bool,
        attempts: &Attempts,
        now: Now,
    ) -> Vec<usize> {
        self.next_step = now + STEP;
        let starved = Vec::from_iter(candidates.filter(|it| self.relays[*it].is_starved));
        // The selector's own next try comes within this time.
        let is_recent = |at: Now| now < at + JOIN_TIMEOUT + SILENCE;
        let is_queued = starved.iter().any(|&it| {
            let is_connected = attempts.is_being_tried(it) && !attempts.is_dialling(it);
            is_connected && self.relays[it].dialled.is_some_and(is_recent)
        });
        let due = starved.into_iter().filter(|it| attempts.may_try(*it, true, now));
        let due = due.filter(|it| !attempts.is_dialling(*it));
        let (mut chosen, others): (Vec<_>, Vec<_>) = due.partition(|it| is_ready(*it));
        // The rounds of probes are now too few to see that a way has healed.
        chosen.extend((0..self.relays.len()).filter(|it| attempts.may_redial(*it, now)));
        let can_pay = self.paid_at < now + EARNED * self.relays.len() as u32;
        let has_rested = |it: &usize| self.relays[*it].dialled.is_none_or(|at| at + SILENCE <= now);
        let further =
            others.into_iter().filter(has_rested).min_by_key(|it| self.relays[*it].dialled);
        if let Some(further) = further.filter(|_| can_pay && !is_queued) {
            self.paid_at = self.paid_at.max(now) + EARNED;
            chosen.push(further);
        }
        chosen
    }
}
