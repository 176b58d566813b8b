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
    /// How long the last whole burst of a round with several took to come, from its pull.
    burst_time: Millis,
    /// By their slots in its host's table.
    flows: TableCopy,
    copied: Option<Copied>,
    round: Option<Round>,
}

/// The copy has the slots below `end` as they were at that cursor, or later.
#[derive(Clone, Copy, Debug)]
struct Copied {
    cursor: Cursor,
    end: Slot,
}

#[derive(Debug)]
struct Round {
    /// That of its first pull. A later one adds the milliseconds since, so each chunk says when it was asked for.
    id: u64,
    first_pull: Time,
    /// When a burst last ended and had the next one pulled.
    last_pause: Time,
    /// The slots that no chunk has covered yet.
    missing: Vec<Range<Slot>>,
    /// The earliest cursor in its chunks.
    began: Option<Cursor>,
}

impl Round {
    /// When the pull was sent that a chunk answers. `None` if that was of another round.
    fn asked_at(&self, chunk: &Chunk) -> Option<Time> {
        let after = u32::try_from(chunk.round.wrapping_sub(self.id)).ok()?;
        Some(self.first_pull + Millis(after.into()))
    }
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
            burst_time: Millis::ZERO,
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
            // A round that is cut short counts as far as it has come. Its chunks may be of another table than the last round's.
            if let Some(Round { began: Some(cursor), missing, .. }) = self.round.take() {
                let end = missing.first().map_or(0, |gap| gap.start);
                let is_better =
                    |it: &Copied| it.cursor.sync_epoch == cursor.sync_epoch && it.end > end;
                self.copied = self.copied.filter(is_better).or(Some(Copied { cursor, end }));
            }
            (self.answer, self.pull_at, self.retry) = (None, now, FIRST_RETRY);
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
        // A repeat costs a whole burst, so it waits until that is overdue.
        self.pull_at = now + self.retry + self.burst_time.min(longest_retry);
        self.retry = (self.retry * 2).min(longest_retry);
        let round = self.round.get_or_insert_with(|| Round {
            id,
            first_pull: now,
            last_pause: now,
            missing: Vec::from_iter(std::iter::once(0..Slot::MAX)),
            began: None,
        });
        // One pull has one cursor, so the slots that have been copied before are asked for by themselves.
        let copied = self.copied.filter(|it| round.missing.iter().any(|gap| gap.start < it.end));
        let end = copied.map_or(Slot::MAX, |it| it.end);
        let gaps = round.missing.iter().map(|gap| gap.start..gap.end.min(end));
        Some(Pull {
            asker,
            freeze: self.ask.freeze,
            round: round.id.wrapping_add(now.since(round.first_pull).0),
            since: copied.map(|it| it.cursor),
            slots: gaps.filter(|gap| !gap.is_empty()).take(MAX_GAPS).collect(),
            wants: Some(self.ask.wants),
        })
    }

    /// Whether the chunk is from this source's host, and has slots that the current round lacks.
    pub fn awaits(&self, from: HostId, chunk: &Chunk) -> bool {
        let Some(round) = &self.round else { return false };
        let overlaps =
            |gap: &Range<Slot>| gap.start.max(chunk.slots.start) < gap.end.min(chunk.slots.end);
        self.host.id == from
            && round.asked_at(chunk).is_some()
            && round.missing.iter().any(overlaps)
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
        self.retry = FIRST_RETRY;
        if round.missing.is_empty() {
            self.copied = Some(Copied { cursor: began, end: Slot::MAX });
            (self.round, self.answer, self.pull_at) = (None, Some(chunk.holding), now + SLOW_RETRY);
        // If the answer to a repeat had the next burst pulled too, every later one would come twice.
        } else if let Some(asked_at) = round.asked_at(chunk).filter(|&it| it >= round.last_pause) {
            self.pull_at = now + FIRST_RETRY;
            if chunk.pause {
                (round.last_pause, self.pull_at, self.burst_time) = (now, now, now.since(asked_at));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use meshgate_model::SplitMix;
    use meshgate_wire::packet::FlowKey;

    use super::*;
    use crate::{
        FlowMemory, PersistentMemory,
        conntrack::{Flow, FlowTable, NUMBERS, numbered},
        ports::migration::chunks,
    };

    fn empty_table() -> FlowTable {
        let memory = |bytes| PersistentMemory::Heap(FlowMemory::heap_words(bytes));
        FlowTable::open(FlowMemory { table: memory(8 << 10), guard: memory(64 << 10) }, 0)
    }

    fn by_tuple(flows: impl Iterator<Item = Flow>) -> BTreeMap<FlowKey, Flow> {
        flows.map(|flow| (flow.original, flow)).collect()
    }

    #[test]
    fn a_final_round_gives_the_whole_table_however_earlier_ones_were_cut_short() {
        let asker = HostRef { id: HostId(1), tunnel: ([1; 4], 1).into() };
        for seed in 0..2_000 {
            let (mut old, mut source, mut dice) =
                (empty_table(), Source::new(asker), SplitMix::new(seed));
            let mut draw = |count: u64| dice.next_u64() % count;
            let (mut now, mut sync_epoch, mut flying) = (Time(1 << 20), 0, Vec::<Chunk>::new());
            (0..NUMBERS).for_each(|it| old.open_flow(&numbered(it, now), now).unwrap());
            now += Millis(1_000);
            let frozen_from = draw(20);
            for step in 0.. {
                now += Millis(20);
                if step < frozen_from {
                    let flow = numbered(draw(NUMBERS.into()) as u16, now);
                    old.remove_where(|it| it.original == flow.original);
                    if draw(2) == 0 {
                        old.open_flow(&flow, now).unwrap();
                    }
                    // As an import does, this adds a flow with a time in the past.
                    if draw(8) == 0 {
                        let flow = numbered(
                            draw(NUMBERS.into()) as u16,
                            now.saturating_sub(Millis(2_000)),
                        );
                        old.open_flow(&flow, now).unwrap();
                        sync_epoch += 1;
                    }
                }
                if step == frozen_from || step < frozen_from && draw(2) == 0 {
                    source.set_ask(Ask { freeze: Some(Generation(step)), ..Ask::default() }, now);
                }
                if let Some(pull) = source.pull(asker, step << 32, Millis(10), now) {
                    let (cursor, from) = (Cursor { sync_epoch, time: now }, |at| old.iter_from(at));
                    flying.extend(chunks(&pull, Holding::default(), |_| true, from, cursor));
                }
                // A chunk comes now, later or never.
                for chunk in Vec::from_iter(flying.extract_if(.., |_| draw(4) > 0)) {
                    if draw(4) > 0 && source.awaits(asker.id, &chunk) {
                        // Its flows' ages count from when it was sent.
                        source.receive(&chunk, PortIndex(0), chunk.cursor.time);
                    }
                }
                if step >= frozen_from && source.answer().is_some() {
                    break;
                }
            }
            assert_eq!(
                by_tuple(source.flows().iter()),
                by_tuple(old.of(PortIndex(0), now)),
                "{seed}"
            );
        }
    }

    #[test]
    fn flows_of_both_families_migrate_and_are_not_sent_again_unless_they_change() {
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
            assert_eq!(by_tuple(source.flows().iter()), by_tuple(old.of(PortIndex(0), Time::ZERO)));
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
