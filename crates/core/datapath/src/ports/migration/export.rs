//! The old host's side: the chunks that answer a pull.

use std::mem;

use meshgate_model::Generation;
use meshgate_wire::{
    packet::protocol,
    peer::{Chunk, Cursor, Holding, Message, Pull, Record, Run, Stay},
};

use super::record::RecordExt;
use crate::{
    conntrack::{Flow, Found, NatTable, Parent, Past, PortIndex, UNNAMED},
    ports::{
        effects::{Context, Effect},
        runs::handover,
    },
    slab::Slot,
    time::{Millis, Time},
};

/// The most chunks for one pull, and so for one round trip: 6,656 IPv4 flows. They take a tenth of the asker's socket buffer.
const BURST_CHUNKS: usize = 512;

/// The most flows that one pull has read. Every other tenant's packets wait meanwhile.
const MAX_READ: usize = 131_072;

/// The most that the runs of one chunk take.
const RUNS_BYTES: usize = 1_020;

/// The most that a changed flow takes for each of its slots, and that an unchanged run takes.
const CHANGED_BYTES: usize = 78;
const UNCHANGED_BYTES: usize = 16;

/// Freezes the table that a pull names, if this host has it, and sends that with the port's other flows.
/// A pull that names none gets the latest, in case it is asked for next. The port `is_in_doubt` if a run without a name may have had flows.
pub fn answer_pull(pull: &Pull, (is_outdated, is_in_doubt): (bool, bool), cx: &mut Context) {
    let Some(wants) = pull.wants else { return };
    let frozen_for = cx.ownership().frozen_for().map(|it| it.generation);
    let mut holding = Holding {
        host: Some(cx.host.tag),
        frozen_for,
        is_outdated,
        is_uncounted: cx.ownership().is_uncounted,
        replaced_until: cx.host.flows.guard.replaced_until(cx.index),
        ..Holding::default()
    };
    let latest = cx.ownership().table.map(|table| (cx.index, table));
    let (table, has_others) = match wants.parent {
        None => (latest, true),
        Some(parent) => {
            let is_here = parent.host == cx.host.tag || parent.run == UNNAMED && !is_outdated;
            let found = find(parent, pull.freeze.filter(|_| !is_outdated), cx).filter(|_| is_here);
            if found.is_some_and(|(_, table)| table.run == UNNAMED) {
                holding.stay = Some(Stay::under(cx.ownership().holds));
            }
            holding.handover = found.map(|table| handover::give(table, parent.child, cx));
            holding.handover.iter_mut().for_each(|it| it.lacks_last_host |= is_in_doubt);
            (found, is_here || pull.freeze.is_some())
        }
    };
    // The outside can open datagram flows to such a run, which this table would lack after a fall back.
    if let Some(orphan) = wants.orphan.filter(|_| !is_outdated)
        && let Some(serving) = cx.serving()
        && wants.life.may_be(serving.life)
        // A late pull may meet the asker's own child.
        && serving.past.lacks.is_none_or(|parent| parent.run != orphan)
    {
        handover::give((cx.index, serving), orphan, cx);
    }
    let is_wanted = |flow: &Flow| match flow.belongs_to_run() {
        true => table.is_some_and(|(index, _)| index == flow.port_index),
        false => has_others && flow.port_index == cx.index,
    };
    // A copy of one selection of flows is no start for another.
    let selection =
        table.map_or(0, |(index, _)| u64::from(index.0) + 1) << 1 | u64::from(has_others);
    let cursor = Cursor { sync_epoch: cx.sync_epoch() ^ selection, time: cx.host.now };
    let aside = table.map(|it| it.0).filter(|&it| it != cx.index);
    for chunk in chunks(pull, holding, is_wanted, |at| flows_from(cx, aside, at), cursor) {
        cx.emit(Effect::Send(pull.asker, Message::Chunk(chunk.into())));
    }
}

/// The port's flows and those of a table that is set aside, in the order of their slots.
fn flows_from(cx: &Context, aside: Option<PortIndex>, first: Slot) -> impl Iterator<Item = Found> {
    let of =
        |index: Option<_>| index.into_iter().flat_map(move |it| cx.host.flows.of_from(it, first));
    let [mut own, mut aside] = [Some(cx.index), aside].map(|it| of(it).peekable());
    std::iter::from_fn(move || {
        let next = aside.peek().map_or(Slot::MAX, |it| it.slot);
        let found = own.next_if(|it| it.slot < next).or_else(|| aside.next())?;
        Some(Found { flow: found.flow.with_lease_flipped(cx.host.now, cx.host.uptime), ..found })
    })
}

/// The table that a host with that binding asks for.
fn find(
    parent: Parent,
    binding: Option<Generation>,
    cx: &Context,
) -> Option<(PortIndex, NatTable)> {
    let named = cx.tables().find(|(_, it)| it.run == parent.run && it.run != UNNAMED);
    // Without a name, only the first to ask can be the child.
    let is_meant = |table: &NatTable| {
        let is_free = !table.is_frozen || table.child == Some(parent.child);
        table.run == UNNAMED && binding.is_some() && is_free
    };
    let latest = cx.ownership().table.filter(is_meant).map(|table| (cx.index, table));
    // The report of a run that ended without the agent may say nothing of its past.
    named.filter(|(_, it)| it.past != Past::default()).or(latest).or(named)
}

/// The answer of a host that has `holding`, and the flows that belong to it. `flows_from` gives those from a slot on.
pub fn chunks<I: Iterator<Item = Found>>(
    pull: &Pull,
    holding: Holding,
    is_wanted: impl Fn(&Flow) -> bool,
    flows_from: impl Fn(Slot) -> I,
    cursor: Cursor,
) -> Vec<Chunk> {
    let now = cursor.time;
    let copied = pull.since.filter(|since| since.sync_epoch == cursor.sync_epoch);
    let copied_at = copied.map_or(Time::ZERO, |since| since.time);
    let start =
        |slots| Chunk { round: pull.round, cursor, holding, slots, runs: Vec::new(), pause: false };
    let (mut chunks, mut read) = (Vec::new(), 0);
    'burst: for wanted in pull.slots.iter().take(BURST_CHUNKS) {
        let (mut chunk, mut bytes) = (start(wanted.clone()), 0);
        for Found { slot, ref flow } in flows_from(wanted.start) {
            if slot >= wanted.end {
                break;
            }
            read += 1;
            if read > MAX_READ && slot > chunk.slots.start {
                chunk.slots.end = slot;
                chunks.push(chunk);
                break 'burst;
            }
            let is_needed = || !flow.is_expired(now) || flow.may_lack_last_ack(now);
            if !is_wanted(flow) || !is_needed() {
                continue;
            }
            let changed_bytes = CHANGED_BYTES * flow.slots() as usize;
            if bytes + changed_bytes > RUNS_BYTES {
                chunk.slots.end = slot;
                chunks.push(mem::replace(&mut chunk, start(slot..wanted.end)));
                bytes = 0;
                if chunks.len() >= BURST_CHUNKS {
                    break 'burst;
                }
            }
            // A segment changes its flow's sequence numbers, and the time of the last is known to the second.
            let is_refreshed =
                flow.protocol() == protocol::TCP && flow.seen + Millis(1_000) > copied_at;
            match chunk.runs.last_mut() {
                // A reservation has the time of the flow that it replaces, and perhaps its slot.
                _ if flow.changed >= copied_at || is_refreshed || flow.is_reservation() => {
                    chunk.runs.push((slot, Run::Changed(Record::new(flow, now))));
                    bytes += changed_bytes;
                }
                Some((first, Run::Unchanged(count))) if *first + *count == slot => {
                    *count += flow.slots();
                }
                _ => {
                    chunk.runs.push((slot, Run::Unchanged(flow.slots())));
                    bytes += UNCHANGED_BYTES;
                }
            }
        }
        chunks.push(chunk);
    }
    if let Some(last) = chunks.last_mut() {
        last.pause = true;
    }
    let fits =
        |chunk: &Chunk| Message::Chunk(chunk.clone().into()).encode().len() <= Message::MAX_BYTES;
    debug_assert!(chunks.iter().all(fits), "a chunk would be fragmented on the underlay");
    chunks
}

#[cfg(test)]
mod tests {

    use meshgate_wire::peer::Handover;

    use super::*;
    use crate::{
        conntrack::{Packed, largest_record},
        time::{Millis, Time},
    };

    #[test]
    fn the_largest_chunks_fit_in_a_datagram() {
        let max = u64::MAX;
        let frozen_for = Some(meshgate_model::Generation(max));
        let past = largest_record().table.unwrap().past;
        let holding = Holding {
            stay: None,
            frozen_for,
            host: Some(meshgate_model::HostTag(max)),
            handover: Some(Handover {
                past,
                whole_in: Some(Millis(max)),
                term_age: Some(Millis(max)),
                is_uncounted: true,
                lacks_last_host: true,
            }),
            is_outdated: true,
            is_uncounted: true,
            replaced_until: Time(1 << 39),
        };
        let changed = |second| {
            let flow = Flow::unpack(&Packed { first: [0; 8], second });
            (Run::Changed(Record::new(&flow, Time::ZERO)), CHANGED_BYTES * flow.slots() as usize)
        };
        let unchanged = (Run::Unchanged(u32::MAX), UNCHANGED_BYTES);
        for (run, bytes) in [changed(None), changed(Some([1; 8])), unchanged] {
            let (cursor, slots) =
                (Cursor { sync_epoch: max, time: Time(max) }, Slot::MAX..Slot::MAX);
            let runs = vec![(Slot::MAX, run); RUNS_BYTES / bytes];
            let chunk = Chunk { round: max, cursor, holding, slots, runs, pause: true };
            assert!(Message::Chunk(chunk.into()).encode().len() <= Message::MAX_BYTES, "{run:?}");
        }
    }
}
