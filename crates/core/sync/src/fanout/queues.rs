//! In which order agents are served.
//!
//! The relay's core is shared out by what sends cost: first among the priorities, by their weights, and then in
//! equal parts among the tenants that have caused them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use meshgate_model::TenantId;

use super::StreamId;
use crate::timing::{MERGE_PERIOD, Now};

/// Why an agent is served, most urgent first. An agent that is in no line waits for its turn in the periodic
/// round (see [`Wheel`]).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// It has come first in another line, and now waits only for the [`StormWindow`].
    Storm,
    /// A change's own hosts, the gateways, and hosts whose traffic waits for it.
    Own,
    /// Agents that have just connected, and running ones that lack more than one send holds.
    Join,
    /// The other hosts of the tenant, for an edit.
    Prompt,
    /// Heartbeats and merged changes whose turn has come.
    Turn,
    /// Large snapshots, and the rest of what an agent lacks that has just started.
    Load,
}

impl Priority {
    const ALL: [Self; 6] =
        [Self::Storm, Self::Own, Self::Join, Self::Prompt, Self::Turn, Self::Load];

    /// Its share while others have work too. None is ever left without, and one that is alone has the whole core.
    fn weight(self) -> u64 {
        match self {
            Self::Own => 16,
            Self::Storm | Self::Join | Self::Prompt => 8,
            Self::Turn => 4,
            Self::Load => 1,
        }
    }
}

/// The agents that wait for one reason, and the tenant that is charged for them.
pub(super) type Line = (Priority, TenantId);

/// What a send costs beyond its bytes, in bytes that take as long.
const SEND_COST: u64 = 16 << 10;

#[derive(Debug, Default)]
struct Waiting {
    streams: VecDeque<StreamId>,
    members: BTreeSet<StreamId>,
    used: u64,
}

/// The lines of one priority.
#[derive(Debug, Default)]
struct Class {
    /// An empty one stays until it would have been next, so that its debt is remembered.
    lines: BTreeMap<TenantId, Waiting>,
    order: BTreeSet<(u64, TenantId)>,
    /// What the line that was served last had used. A new one starts there, so being idle earns nothing.
    clock: u64,
    /// The costs of its sends, over its weight. Whoever has used least goes next.
    used: u64,
}

impl Class {
    fn line(&mut self, tenant: TenantId) -> &mut Waiting {
        self.lines.entry(tenant).or_insert_with(|| {
            self.order.insert((self.clock, tenant));
            Waiting { used: self.clock, ..Waiting::default() }
        })
    }

    fn pop(&mut self) -> Option<(TenantId, StreamId)> {
        while let Some(&(used, tenant)) = self.order.first() {
            self.clock = used;
            let line = self.line(tenant);
            if let Some(stream) = line.streams.pop_front() {
                line.members.remove(&stream);
                return Some((tenant, stream));
            }
            self.lines.remove(&tenant);
            self.order.pop_first();
        }
        None
    }
}

#[derive(Debug, Default)]
pub(super) struct FairQueues {
    classes: [Class; Priority::ALL.len()],
    /// As in each class.
    clock: u64,
}

impl FairQueues {
    /// An agent that is in this line already keeps its place.
    pub fn push(&mut self, line: Line, stream: StreamId) {
        self.join(line, stream).into_iter().for_each(|streams| streams.push_back(stream));
    }

    /// For one that has not been sent all that it came for.
    pub fn push_front(&mut self, line: Line, stream: StreamId) {
        self.join(line, stream).into_iter().for_each(|streams| streams.push_front(stream));
    }

    fn join(
        &mut self,
        (priority, tenant): Line,
        stream: StreamId,
    ) -> Option<&mut VecDeque<StreamId>> {
        let class = &mut self.classes[priority as usize];
        class.used = class.used.max(self.clock);
        let line = class.line(tenant);
        line.members.insert(stream).then_some(&mut line.streams)
    }

    /// The next in line, of the priorities that are `open`. [`charge`](Self::charge) for what it is then sent.
    pub fn pop(&mut self, open: impl Fn(Priority) -> bool) -> Option<(Line, StreamId)> {
        loop {
            let class = |priority: &Priority| &self.classes[*priority as usize];
            let ready =
                Priority::ALL.into_iter().filter(|it| !class(it).order.is_empty() && open(*it));
            let priority = ready.min_by_key(|it| class(it).used.max(self.clock))?;
            let class = &mut self.classes[priority as usize];
            if let Some((tenant, stream)) = class.pop() {
                self.clock = self.clock.max(class.used);
                return Some(((priority, tenant), stream));
            }
        }
    }

    pub fn charge(&mut self, (priority, tenant): Line, bytes: usize) {
        let (class, cost) = (&mut self.classes[priority as usize], SEND_COST + bytes as u64);
        class.used = self.clock.max(class.used) + cost / priority.weight();
        let line = class.line(tenant);
        let before = line.used;
        line.used += cost;
        class.order.remove(&(before, tenant));
        class.order.insert((before + cost, tenant));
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
