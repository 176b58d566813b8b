//! The new host's side: whom to ask, what has come, and when that is all.
//!
//! A VM may move again before its flows have. So the new host asks its earlier hosts in turn,
//! newest first, until one says that it had heard from all before it. Each is frozen by the asking.

use std::{collections::BTreeMap, ops::Range};

use meshgate_model::{Binding, HostId, HostRef};

use super::{
    Holding, Mark, Pull,
    message::{Chunk, Run},
};
use crate::{
    flows::{Cover, Custody, Doubt, Flow, Millis, Owner},
    table::Slot,
};

/// With no news for this long, the port goes on with what was copied.
pub const PATIENCE: Millis = 500;

/// After this long the missing flows are given up.
const GIVE_UP: Millis = 300_000;

/// A host that is silent for this long no longer delays asking the one before it.
const TURN: Millis = 50;

const FIRST_RETRY: Millis = 10;
const URGENT_RETRY: Millis = 40;

/// Between copies ahead of a move, and between pulls once the port has stopped waiting.
const SLOW_RETRY: Millis = 1_000;

/// The most gaps that one pull names.
const MAX_GAPS: usize = 32;

#[derive(Debug)]
pub struct Arrival {
    me: HostRef,
    /// This host's own, once it is active. Until then the flows are copied ahead.
    pub generation: Option<u64>,
    /// Newest first.
    sources: Vec<Source>,
    began: Millis,
    last_news: Millis,
    next_round: u64,
    /// Flows that changed after the freeze.
    pub late: Vec<Flow>,
}

#[derive(Debug)]
struct Source {
    binding: Binding,
    /// By their slots there.
    flows: BTreeMap<Slot, Flow>,
    copied: Option<Mark>,
    round: Option<Round>,
    /// Its last word, after the freeze.
    answer: Option<Option<Holding>>,
    /// When it was first asked, or last heard.
    contact: Option<Millis>,
    pull_at: Millis,
    retry: Millis,
}

#[derive(Debug)]
struct Round {
    id: u64,
    missing: Vec<Range<Slot>>,
    began: Option<Mark>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conclusion {
    /// Every flow has come, with this from the last host that had them all.
    Complete(Holding),
    /// No more will come.
    Lost,
    /// Some host is silent.
    Overdue,
    Waiting,
}

impl Arrival {
    /// Copies from the host that runs the VM. `seed` must differ from any earlier arrival's.
    pub fn ahead(me: HostRef, from: Binding, seed: u64, now: Millis) -> Self {
        let (sources, late) = (vec![Source::new(from)], Vec::new());
        Self { me, generation: None, sources, began: now, last_news: now, next_round: seed, late }
    }

    /// Whether this copies ahead from that binding.
    pub fn copies(&self, from: Binding) -> bool {
        self.generation.is_none() && self.sources.iter().any(|source| source.binding == from)
    }

    /// Freezes `previous` and takes the rest, keeping what `earlier` copied.
    pub fn last(
        binding: Binding,
        previous: &[Binding],
        custody: &Custody,
        earlier: Option<Self>,
        seed: u64,
        now: Millis,
    ) -> Self {
        let mut known = earlier.map(|arrival| arrival.sources).unwrap_or_default();
        let source = |&from: &Binding| {
            let mut source = Source::new(from);
            if from.host.id == binding.host.id {
                source.answer =
                    Some((custody.holds == from.generation).then(|| Holding::of(custody)));
            } else if let Some(copy) = known.iter_mut().find(|copy| copy.binding == from) {
                (source.flows, source.copied) = (std::mem::take(&mut copy.flows), copy.copied);
            }
            source
        };
        let sources = previous.iter().map(source).collect();
        let generation = Some(binding.generation);
        let mut arrival =
            Self { generation, sources, ..Self::ahead(binding.host, binding, seed, now) };
        let is_own = custody.holds == binding.generation
            || previous.iter().any(|from| from.generation == custody.holds);
        if is_own {
            arrival.cover(Holding::of(custody));
        }
        arrival
    }

    /// Sends the pulls that are due, and says when to call again.
    pub fn poll(&mut self, now: Millis, mut send: impl FnMut(HostRef, Pull)) -> Millis {
        let is_urgent = self.generation.is_some() && now < self.last_news + PATIENCE;
        let mut due = if is_urgent { self.last_news + PATIENCE } else { now + SLOW_RETRY };
        let relevant = self.relevant().len();
        for source in self.sources[..relevant].iter_mut().filter(|source| source.answer.is_none()) {
            if now >= source.pull_at {
                source.pull_at = now + source.retry;
                source.retry =
                    (source.retry * 2).min(if is_urgent { URGENT_RETRY } else { SLOW_RETRY });
                self.next_round = self.next_round.wrapping_add(1);
                send(source.binding.host, source.pull(self.me, self.generation, self.next_round));
            }
            due = due.min(source.pull_at);
            if now < *source.contact.get_or_insert(now) + TURN {
                break;
            }
        }
        due
    }

    /// Takes a chunk in. Call [`poll`](Self::poll) next.
    pub fn receive(&mut self, from: HostId, chunk: &Chunk, owner: Owner, now: Millis) {
        let is_asked = |source: &&mut Source| {
            source.binding.host.id == from
                && source.round.as_ref().is_some_and(|round| round.id == chunk.round)
        };
        let Some(source) = self.sources.iter_mut().find(is_asked) else { return };
        let Some(round) = &mut source.round else { return };
        if !subtract(&mut round.missing, &chunk.slots) {
            return;
        }
        let began = *round.began.get_or_insert(chunk.mark);
        (self.last_news, source.contact, source.retry) = (now, Some(now), FIRST_RETRY);
        source.pull_at = if chunk.pause { now } else { now + FIRST_RETRY };
        if round.missing.is_empty() {
            (source.round, source.copied) = (None, Some(began));
            source.pull_at = now + SLOW_RETRY;
            if self.generation.is_some() {
                source.answer = Some(chunk.holding.map(|holding| holding.flipped(now)));
            }
        }
        source.stage(chunk, owner, now);
        if let Some(holding) = source.answer.flatten() {
            self.cover(holding);
        }
    }

    pub fn conclusion(&self, now: Millis) -> Conclusion {
        let relevant = self.relevant();
        let is_answered = relevant.iter().all(|source| source.answer.is_some());
        match relevant.last().and_then(Source::settled) {
            _ if self.generation.is_none() => Conclusion::Waiting,
            Some(holding) if is_answered => Conclusion::Complete(holding),
            _ if is_answered || now >= self.began + GIVE_UP => Conclusion::Lost,
            _ if now >= self.last_news + PATIENCE => Conclusion::Overdue,
            _ => Conclusion::Waiting,
        }
    }

    /// All that has come, oldest host first.
    pub fn flows(&self) -> impl Iterator<Item = &Flow> {
        self.relevant().iter().rev().flat_map(|source| source.flows.values()).chain(&self.late)
    }

    /// The bindings that turned out to have run, with what each holds.
    pub fn holdings(&self) -> impl Iterator<Item = (Binding, Holding)> {
        self.relevant().iter().filter_map(|source| Some((source.binding, source.answer??)))
    }

    /// A later host has passed on an earlier binding's flows, so that one's host need not be asked.
    fn cover(&mut self, later: Holding) {
        let Some(Cover { generation, had_doubts }) = later.covers else { return };
        let doubt = if had_doubts { later.doubt } else { Doubt::default() };
        if let Some(source) = self.sources.iter_mut().find(|s| s.binding.generation == generation) {
            source.answer = Some(Some(Holding { settled: true, doubt, ..Holding::default() }));
            (source.round, source.flows) = (None, BTreeMap::new());
        }
    }

    /// The sources down to the first that had heard from all before it.
    fn relevant(&self) -> &[Source] {
        let last = self.sources.iter().position(|source| source.settled().is_some());
        &self.sources[..last.map_or(self.sources.len(), |last| last + 1)]
    }
}

impl Source {
    fn new(binding: Binding) -> Self {
        Self {
            binding,
            flows: BTreeMap::new(),
            copied: None,
            round: None,
            answer: None,
            contact: None,
            pull_at: 0,
            retry: FIRST_RETRY,
        }
    }

    fn settled(&self) -> Option<Holding> {
        self.answer.flatten().filter(|holding| holding.settled)
    }

    /// `id` names the round, if this pull begins one.
    fn pull(&mut self, asker: HostRef, freeze: Option<u64>, id: u64) -> Pull {
        let all =
            || Round { id, missing: Vec::from_iter(std::iter::once(0..Slot::MAX)), began: None };
        let round = self.round.get_or_insert_with(all);
        Pull {
            asker,
            generation: self.binding.generation,
            freeze,
            round: round.id,
            since: self.copied,
            slots: round.missing.iter().take(MAX_GAPS).cloned().collect(),
        }
    }

    /// Makes the copy of the chunk's slots what the chunk says.
    fn stage(&mut self, chunk: &Chunk, owner: Owner, now: Millis) {
        let mut next = chunk.slots.start;
        for &(slot, run) in &chunk.runs {
            self.forget(next..slot);
            next = match run {
                Run::Unchanged(count) => slot.saturating_add(count),
                Run::Changed(record) => {
                    self.flows.insert(slot, record.flow(owner, now));
                    slot.saturating_add(1)
                }
            };
        }
        self.forget(next..chunk.slots.end);
    }

    fn forget(&mut self, slots: Range<Slot>) {
        if !slots.is_empty() {
            self.flows.extract_if(slots, |_, _| true).for_each(drop);
        }
    }
}

/// Takes `taken` out of `ranges`, and returns whether any of it was there.
fn subtract(ranges: &mut Vec<Range<Slot>>, taken: &Range<Slot>) -> bool {
    let overlaps = |range: &Range<Slot>| range.start.max(taken.start) < range.end.min(taken.end);
    if !ranges.iter().any(overlaps) {
        return false;
    }
    let parts = |range: &Range<Slot>| {
        [range.start..range.end.min(taken.start), range.start.max(taken.end)..range.end]
    };
    *ranges = ranges.iter().flat_map(parts).filter(|range| !range.is_empty()).collect();
    true
}
