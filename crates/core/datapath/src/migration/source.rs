//! The new host's copy of one earlier binding's flows, and the rounds that keep it current.

use std::{collections::BTreeMap, ops::Range};

use meshgate_model::{Binding, HostRef};

use super::{
    BindingStatus, Cursor, Pull,
    message::{Chunk, Run},
};
use crate::{
    conntrack::{Flow, FlowTable, Millis, PortIndex},
    slab::Slot,
};

const FIRST_RETRY: Millis = 10;

/// Between copies ahead of a move, and between pulls once the port has stopped waiting.
pub const SLOW_RETRY: Millis = 1_000;

/// The most gaps that one pull names.
const MAX_GAPS: usize = 32;

#[derive(Debug)]
pub struct Source {
    pub binding: Binding,
    /// The copy is kept in the flow table too, so that a freeze has little left to put there.
    pub is_in_table: bool,
    /// Its host's last word, after the freeze.
    pub answer: Option<Option<BindingStatus>>,
    /// When its host was first asked, or last heard.
    pub contact: Option<Millis>,
    pub pull_at: Millis,
    retry: Millis,
    /// By their slots there.
    flows: BTreeMap<Slot, Flow>,
    copied: Option<Cursor>,
    round: Option<Round>,
}

#[derive(Debug)]
struct Round {
    id: u64,
    missing: Vec<Range<Slot>>,
    began: Option<Cursor>,
}

impl Source {
    pub fn new(binding: Binding, is_in_table: bool) -> Self {
        Self {
            binding,
            is_in_table,
            answer: None,
            contact: None,
            pull_at: 0,
            retry: FIRST_RETRY,
            flows: BTreeMap::new(),
            copied: None,
            round: None,
        }
    }

    /// Goes on from what was copied ahead.
    pub fn resume(&mut self, copy: Self) {
        (self.flows, self.copied, self.is_in_table) = (copy.flows, copy.copied, copy.is_in_table);
    }

    pub fn flows(&self) -> impl Iterator<Item = &Flow> {
        self.flows.values()
    }

    pub fn settled(&self) -> Option<BindingStatus> {
        self.answer.flatten().filter(|status| status.settled)
    }

    /// `id` names the round, if this pull begins one.
    pub fn pull(&mut self, asker: HostRef, freeze: Option<u64>, id: u64) -> Pull {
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

    pub fn back_off(&mut self, longest: Millis, now: Millis) {
        (self.pull_at, self.retry) = (now + self.retry, (self.retry * 2).min(longest));
    }

    /// Whether the chunk has slots that the round still lacks.
    pub fn awaits(&self, chunk: &Chunk) -> bool {
        let overlaps =
            |gap: &Range<Slot>| gap.start.max(chunk.slots.start) < gap.end.min(chunk.slots.end);
        self.round
            .as_ref()
            .is_some_and(|round| round.id == chunk.round && round.missing.iter().any(overlaps))
    }

    /// Starts over if the host has restarted or taken in flows between two chunks of a round, which
    /// may come in either order. Together they would describe no table that it ever had.
    pub fn starts_over(&mut self, chunk: &Chunk, now: Millis) -> bool {
        let began = self.round.as_ref().and_then(|round| round.began);
        // A flow may now be in another slot, and forgetting the old one would take it out of the table.
        self.is_in_table &=
            began.or(self.copied).is_none_or(|cursor| cursor.sync_epoch == chunk.cursor.sync_epoch);
        let is_mixed = began.is_some_and(|began| began.sync_epoch != chunk.cursor.sync_epoch);
        if is_mixed {
            (self.round, self.copied, self.pull_at) = (None, None, now);
        }
        is_mixed
    }

    /// Makes the copy of the chunk's slots what the chunk says.
    pub fn stage(
        &mut self,
        chunk: &Chunk,
        port_index: PortIndex,
        table: &mut FlowTable,
        now: Millis,
    ) {
        let mut next = chunk.slots.start;
        for &(slot, run) in &chunk.runs {
            next = match run {
                Run::Unchanged(count) => {
                    self.forget(next..slot, table);
                    slot.saturating_add(count)
                }
                Run::Changed(record) => {
                    self.forget(next..slot.saturating_add(1), table);
                    self.keep(slot, record.flow(port_index, now), table);
                    slot.saturating_add(1)
                }
            };
        }
        self.forget(next..chunk.slots.end, table);
    }

    /// Notes that the chunk's slots have come. Returns whether that ends the round.
    pub fn advance(&mut self, chunk: &Chunk, now: Millis) -> bool {
        let Some(round) = &mut self.round else { return false };
        let Range { start, end } = chunk.slots;
        let rest = |gap: &Range<Slot>| [gap.start..gap.end.min(start), gap.start.max(end)..gap.end];
        round.missing = round.missing.iter().flat_map(rest).filter(|gap| !gap.is_empty()).collect();
        // The answer to a repeated pull may overtake the first, and the copy is as old as the older.
        let began =
            round.began.filter(|began| began.time <= chunk.cursor.time).unwrap_or(chunk.cursor);
        round.began = Some(began);
        let is_complete = round.missing.is_empty();
        (self.contact, self.retry) = (Some(now), FIRST_RETRY);
        self.pull_at = if chunk.pause { now } else { now + FIRST_RETRY };
        if is_complete {
            (self.round, self.copied, self.pull_at) = (None, Some(began), now + SLOW_RETRY);
        }
        is_complete
    }

    fn keep(&mut self, slot: Slot, flow: Flow, table: &mut FlowTable) {
        self.flows.insert(slot, flow);
        // If there is no room now, the whole copy is tried again at the end, and a loss counted.
        self.is_in_table = self.is_in_table && table.import(&flow).is_ok();
    }

    fn forget(&mut self, slots: Range<Slot>, table: &mut FlowTable) {
        if slots.is_empty() {
            return;
        }
        for (_, flow) in self.flows.extract_if(slots, |_, _| true) {
            if self.is_in_table {
                table.withdraw(&flow);
            }
        }
    }
}
