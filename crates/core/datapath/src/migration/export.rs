//! The old host's side: the chunks that answer a pull.

use std::mem;

use super::{
    BindingStatus, Cursor, Pull, Record,
    message::{Chunk, Run},
};
use crate::conntrack::{FlowTable, Found, PortIndex};

/// The most chunks for one pull. They fit in the asker's socket buffer.
const BURST_CHUNKS: usize = 48;

/// Keeps a chunk, with its headers, within a 1,500-byte underlay.
const RUNS_BYTES: usize = 1_260;

/// The most that a changed flow takes for each of its slots, and that an unchanged run takes.
const CHANGED_BYTES: usize = 69;
const UNCHANGED_BYTES: usize = 8;

/// `held` is the port's number and holding, if this host has the binding that `pull` asks for.
pub fn answer(
    pull: &Pull,
    held: Option<(PortIndex, BindingStatus)>,
    flows: &FlowTable,
    cursor: Cursor,
) -> Vec<Chunk> {
    let now = cursor.time;
    let since = pull
        .since
        .filter(|since| since.sync_epoch == cursor.sync_epoch)
        .map_or(0, |since| since.time);
    let status = held.map(|(_, status)| status.flipped(now));
    let start =
        |slots| Chunk { round: pull.round, cursor, status, slots, runs: Vec::new(), pause: false };
    let mut chunks = Vec::new();
    'burst: for wanted in pull.slots.iter().take(BURST_CHUNKS) {
        let (mut chunk, mut bytes) = (start(wanted.clone()), 0);
        let within = held.iter().flat_map(|&(port_index, _)| {
            let within = flows.iter_from(wanted.start).take_while(|found| found.slot < wanted.end);
            within.filter(move |found| {
                found.flow.port_index == port_index && !found.flow.is_expired(now)
            })
        });
        for Found { slot, flow } in within {
            let changed_bytes = CHANGED_BYTES * flow.slots() as usize;
            if bytes + changed_bytes > RUNS_BYTES {
                chunk.slots.end = slot;
                chunks.push(mem::replace(&mut chunk, start(slot..wanted.end)));
                bytes = 0;
                if chunks.len() >= BURST_CHUNKS {
                    break 'burst;
                }
            }
            match chunk.runs.last_mut() {
                _ if flow.changed >= since => {
                    chunk.runs.push((slot, Run::Changed(Record::new(&flow, now))));
                    bytes += changed_bytes;
                }
                Some((first, Run::Unchanged(count))) if *first + *count == slot => {
                    *count += flow.slots()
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
    chunks
}
