//! In which order agents are served.

use std::collections::{BTreeSet, VecDeque};

use super::StreamId;
use crate::timing::{MERGE_PERIOD, Now};

/// How urgently an agent is served, most urgent first. An agent that is in none of these queues
/// waits for its turn in the periodic round (see [`Wheel`]).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// It has come first in another queue, and now waits only for the [`StormWindow`].
    Storm,
    /// A change's own hosts, the gateways, and hosts whose traffic waits for it.
    Own,
    /// Agents that just connected, and so may lack anything. A busy relay's later queues are never
    /// empty. These batches may be large, so the shell rations them.
    Join,
    /// The other hosts of the tenant, for a change that is within budget.
    Prompt,
    /// Heartbeats and merged changes whose turn has come.
    Turn,
}

/// Every agent must have a change within 3 s. So however many urgent sends wait, one send in this
/// many goes to the periodic round.
const TURN_EVERY: u64 = 3;

#[derive(Debug, Default)]
pub(super) struct PriorityQueues {
    queues: [VecDeque<StreamId>; 5],
    served: u64,
}

impl PriorityQueues {
    pub fn push(&mut self, priority: Priority, stream: StreamId) {
        self.queues[priority as usize].push_back(stream);
    }

    /// The next in line, from the best queue that is `open`.
    pub fn pop(&mut self, open: impl Fn(Priority) -> bool) -> Option<(Priority, StreamId)> {
        self.served += 1;
        if self.served.is_multiple_of(TURN_EVERY)
            && let Some(stream) = self.queues[Priority::Turn as usize].pop_front()
        {
            return Some((Priority::Turn, stream));
        }
        let queues =
            [Priority::Storm, Priority::Own, Priority::Join, Priority::Prompt, Priority::Turn];
        let mut queues =
            queues.into_iter().zip(&mut self.queues).filter(|(priority, _)| open(*priority));
        queues.find_map(|(priority, queue)| Some((priority, queue.pop_front()?)))
    }
}

const WHEEL_SLOTS: u32 = 40;

/// Gives each agent a fixed turn in every [`MERGE_PERIOD`]. One timer a change would wake the
/// whole fleet in the same millisecond; turns spread that work evenly.
#[derive(Debug)]
pub(super) struct Wheel {
    slots: Vec<BTreeSet<StreamId>>,
    pub next_turn: Now,
}

impl Default for Wheel {
    fn default() -> Self {
        Self { slots: vec![BTreeSet::new(); WHEEL_SLOTS as usize], next_turn: Now::ZERO }
    }
}

impl Wheel {
    pub fn insert(&mut self, stream: StreamId) {
        if let Some(slot) = self.slots.iter_mut().min_by_key(|slot| slot.len()) {
            slot.insert(stream);
        }
    }

    pub fn remove(&mut self, stream: StreamId) {
        self.slots.iter_mut().any(|slot| slot.remove(&stream));
    }

    /// The agents whose turn has come since the last call.
    pub fn advance(&mut self, now: Now) -> Vec<StreamId> {
        let tick = MERGE_PERIOD / WHEEL_SLOTS;
        self.next_turn = self.next_turn.max(now.saturating_sub(MERGE_PERIOD));
        let mut due = Vec::new();
        while self.next_turn <= now {
            let slot = self.next_turn.as_micros() / tick.as_micros() % u128::from(WHEEL_SLOTS);
            due.extend(&self.slots[slot as usize]);
            self.next_turn += tick;
        }
        due
    }
}

/// With a round trip of 1 ms, the relay's core is then full.
const STORM_WINDOW: usize = 16;

/// An agent that takes longer gives up its place, so that 1,000 dead ones hold the rest up for 1.3 s at most.
const STORM_PATIENCE: Now = Now::from_millis(20);

/// Lets only a few agents at a time have a storm of placement unconfirmed. The others' batches grow meanwhile,
/// so each gets fewer, and hosts that share a link or a core go on forwarding in between.
#[derive(Debug, Default)]
pub(super) struct StormWindow {
    /// Each with when it got its place.
    sent: Vec<(StreamId, Now)>,
}

impl StormWindow {
    pub fn has_room(&mut self, now: Now) -> bool {
        self.sent.retain(|(_, at)| now < *at + STORM_PATIENCE);
        self.sent.len() < STORM_WINDOW
    }

    pub fn take(&mut self, stream: StreamId, now: Now) {
        self.sent.push((stream, now));
    }

    pub fn release(&mut self, stream: StreamId) {
        self.sent.retain(|it| it.0 != stream);
    }
}
