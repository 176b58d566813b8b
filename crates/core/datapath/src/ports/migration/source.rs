//! The new host's copy of one other host's flows, and the rounds that keep it current.

use std::ops::Range;

use meshgate_model::{Generation, HostId, HostRef, HostTag};
use meshgate_wire::peer::{Chunk, Cursor, Holding, Message, Pull, Run, Wants};

use super::record::RecordExt;
use crate::{
    conntrack::{PortIndex, TableCopy},
    ports::effects::{Context, Effect},
    slab::Slot,
    time::{Millis, Time},
};

const FIRST_RETRY: Millis = Millis(10);

/// Between the rounds of a copy ahead, and between pulls once the port has stopped waiting.
pub const SLOW_RETRY: Millis = Millis(1_000);

/// The most ranges of missing slots that one pull names.
const MAX_GAPS: usize = 32;

/// What a host is asked for. The default is a copy ahead, which freezes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ask {
    pub freeze: Option<Generation>,
    pub wants: Wants,
}

/// One host, as the new one sees it. That host's own side is in `export.rs`.
#[derive(Debug)]
pub struct Source {
    pub host: HostRef,
    /// Once it has said.
    pub tag: Option<HostTag>,
    ask: Ask,
    /// What it has said to that, once the last flow has come.
    answer: Option<Holding>,
    pull_at: Time,
    retry: Millis,
    /// By their slots in its host's table.
    flows: TableCopy,
    /// Its host's cursor at the start of the last complete round.
    copied: Option<Cursor>,
    round: Option<Round>,
}

#[derive(Debug)]
struct Round {
    id: u64,
    /// The slots that no chunk has covered yet.
    missing: Vec<Range<Slot>>,
    /// The earliest cursor in its chunks.
    began: Option<Cursor>,
}

impl Source {
    pub fn new(host: HostRef) -> Self {
        Self {
            host,
            tag: None,
            ask: Ask::default(),
            answer: None,
            pull_at: Time::ZERO,
            retry: FIRST_RETRY,
            flows: TableCopy::default(),
            copied: None,
            round: None,
        }
    }

    pub fn flows(&self) -> &TableCopy {
        &self.flows
    }

    pub fn ask(&self) -> Ask {
        self.ask
    }

    pub fn answer(&self) -> Option<Holding> {
        self.answer
    }

    pub fn forget_answer(&mut self) {
        self.answer = None;
    }

    /// Whether it has yet to answer a final pull.
    pub fn is_pending(&self) -> bool {
        self.ask != Ask::default() && self.answer.is_none()
    }

    /// No answer to an earlier question counts for another. The copy only shortens the next round.
    pub fn set_ask(&mut self, ask: Ask, now: Time) {
        if std::mem::replace(&mut self.ask, ask) != ask {
            // Chunks of a round that was cut short have made the copy newer than its cursor, or another table's.
            self.copied.take_if(|copied| {
                let began = self.round.as_ref().and_then(|round| round.began);
                began.is_some_and(|it| it.sync_epoch != copied.sync_epoch)
            });
            (self.round, self.answer, self.pull_at, self.retry) = (None, None, now, FIRST_RETRY);
        }
    }

    /// Sends a pull if one is due.
    pub fn poll(&mut self, longest_retry: Millis, cx: &mut Context) {
        let Some(me) = cx.host.me else { return };
        if let Some(pull) = self.pull(me, cx.host.nonces.draw(), longest_retry, cx.host.now) {
            cx.emit(Effect::Send(self.host, Message::Pull(pull)));
        }
        cx.emit(Effect::WakeAt(self.pull_at));
    }

    /// A pull for the slots that the current round lacks, if one is due. A new round gets that `id`.
    fn pull(&mut self, asker: HostRef, id: u64, longest_retry: Millis, now: Time) -> Option<Pull> {
        if now < self.pull_at {
            return None;
        }
        (self.pull_at, self.retry) = (now + self.retry, (self.retry * 2).min(longest_retry));
        let all =
            || Round { id, missing: Vec::from_iter(std::iter::once(0..Slot::MAX)), began: None };
        let round = self.round.get_or_insert_with(all);
        Some(Pull {
            asker,
            freeze: self.ask.freeze,
            round: round.id,
            since: self.copied,
            slots: round.missing.iter().take(MAX_GAPS).cloned().collect(),
            wants: Some(self.ask.wants),
        })
    }

    /// Whether the chunk is from this source's host, and has slots that the current round lacks.
    pub fn awaits(&self, from: HostId, chunk: &Chunk) -> bool {
        let Some(round) = &self.round else { return false };
        let overlaps =
            |gap: &Range<Slot>| gap.start.max(chunk.slots.start) < gap.end.min(chunk.slots.end);
        self.host.id == from && round.id == chunk.round && round.missing.iter().any(overlaps)
    }

    /// Takes in a chunk that it [awaits](Self::awaits).
    pub fn receive(&mut self, chunk: &Chunk, port_index: PortIndex, now: Time) {
        self.tag = chunk.holding.host;
        let began = self.round.as_ref().and_then(|round| round.began);
        let is_other_epoch = |cursor: Cursor| cursor.sync_epoch != chunk.cursor.sync_epoch;
        if began.is_some_and(is_other_epoch) {
            // The host has restarted or imported flows between two chunks of this round. Together
            // they would describe no table that it ever had, so the copy starts over.
            (self.round, self.copied, self.pull_at) = (None, None, now);
            return;
        }
        self.copy_slots(chunk, port_index, now);
        self.advance_round(chunk, now);
    }

    /// Updates the copy of the chunk's slots. A slot that no run mentions is empty.
    fn copy_slots(&mut self, chunk: &Chunk, port_index: PortIndex, now: Time) {
        let mut next = chunk.slots.start;
        for &(slot, run) in &chunk.runs {
            next = match run {
                Run::Unchanged(count) => {
                    self.flows.remove(next..slot);
                    slot.saturating_add(count)
                }
                Run::Changed(record) => {
                    self.flows.remove(next..slot);
                    self.flows.insert(slot, &record.flow(port_index, now));
                    slot.saturating_add(1)
                }
            };
        }
        self.flows.remove(next..chunk.slots.end);
    }

    /// Notes that the chunk's slots have come.
    fn advance_round(&mut self, chunk: &Chunk, now: Time) {
        let Some(round) = &mut self.round else { return };
        let Range { start, end } = chunk.slots;
        let rest = |gap: &Range<Slot>| [gap.start..gap.end.min(start), gap.start.max(end)..gap.end];
        round.missing = round.missing.iter().flat_map(rest).filter(|gap| !gap.is_empty()).collect();
        // The answer to a repeated pull may overtake the first, and the copy is as old as the older.
        let began =
            round.began.filter(|began| began.time <= chunk.cursor.time).unwrap_or(chunk.cursor);
        round.began = Some(began);
        let is_complete = round.missing.is_empty();
        self.retry = FIRST_RETRY;
        self.pull_at = if chunk.pause { now } else { now + FIRST_RETRY };
        if is_complete {
            (self.round, self.copied, self.pull_at) = (None, Some(began), now + SLOW_RETRY);
            self.answer = Some(chunk.holding);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::{
        FlowMemory, PersistentMemory,
        conntrack::{FlowTable, NUMBERS, numbered},
        ports::migration::chunks,
    };

    #[test]
    fn flows_of_both_families_migrate_and_are_not_sent_again_unless_they_change() {
        let empty_table = || {
            let memory = |bytes| PersistentMemory::Heap(FlowMemory::heap_words(bytes));
            FlowTable::open(FlowMemory { table: memory(8 << 10), guard: memory(64 << 10) }, 0)
        };
        let flows_of = |table: &FlowTable| {
            BTreeMap::from_iter(
                table.of(PortIndex(0), Time::ZERO).map(|flow| (flow.original, flow)),
            )
        };
        let mut old = empty_table();
        let (asker, mut now) =
            (HostRef { id: HostId(1), tunnel: ([1; 4], 1).into() }, Time(1 << 20));
        let mut source = Source::new(asker);
        let mut copy = |old: &FlowTable, now: Time| {
            let (pull, cursor) = (
                source.pull(asker, now.0, Millis::ZERO, now).unwrap(),
                Cursor { sync_epoch: 1, time: now },
            );

            let mut sizes = Vec::new();
            for chunk in chunks(&pull, Holding::default(), |_| true, |at| old.iter_from(at), cursor)
            {
                let bytes = Message::Chunk(chunk.into()).encode();
                let Some(Message::Chunk(chunk)) = Message::decode(&bytes) else {
                    panic!("{bytes:?}")
                };
                source.receive(&chunk, PortIndex(0), now);
                sizes.push(bytes.len());
            }
            let copied = source.flows().iter().map(|flow| (flow.original, flow));
            assert_eq!(BTreeMap::from_iter(copied), flows_of(old));
            sizes
        };
        for number in 0..NUMBERS {
            old.open_flow(&numbered(number, now), now).unwrap();
        }
        now += Millis(1_000);
        let sizes = copy(&old, now);
        assert!(sizes.len() == 4 && sizes.iter().all(|&bytes| bytes < 1_300), "{sizes:?}");
        now += Millis(1_000);
        assert!(matches!(copy(&old, now)[..], [..40]), "they are one unchanged run");

        // Two IPv4 flows take the slots of an IPv6 one, and the other way round.
        now += Millis(1_000);
        old.remove_where(|flow| {
            [0, 2, 1].map(|number| numbered(number, Time::ZERO).original).contains(&flow.original)
        });
        for number in [1, 0, 2] {
            old.open_flow(&numbered(number, now), now).unwrap();
        }
        copy(&old, now);
    }
}
