//! The format of the log from which an agent restarts while no relay answers.
//!
//! A log is a header and then batches, each with a checksum. A checkpoint is just a new log whose
//! one batch holds a snapshot of each tenant. A [`Witness`], kept outside the data and lost at each
//! boot, tells the current log from an old or a foreign copy.

use std::collections::BTreeMap;

use meshgate_model::{Id, Revision, TenantId, Version};
use meshgate_wire::stream::{
    Batch, Frame, FrameKind, MAX_DOWN_BYTES, STREAM_FORMAT, put_message, take_message,
};

use super::Follower;

const MAGIC: &[u8; 6] = b"MGLOG1";

/// A log is rewritten once it is twice its checkpoint plus this.
const CHECKPOINT_SLACK_BYTES: usize = 1 << 20;

/// Which log is the current one, and how far it has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Witness {
    /// Drawn at random when a log starts from nothing.
    pub log: u64,
    /// The last batch that was logged. It is written after the log, and before the batch is used.
    pub revision: Revision,
}

/// Why a log cannot be used. The agent then starts empty, and catches up before it forwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unusable {
    /// Another agent, another life of this one, or another release wrote it.
    #[error("it is not the log that this agent last wrote")]
    Foreign,
    /// It ends before the witness says.
    #[error("it is an old or damaged copy")]
    Old,
}

/// How the log with this id begins.
pub fn header(log: u64) -> Vec<u8> {
    [&MAGIC[..], &STREAM_FORMAT.to_le_bytes(), &log.to_le_bytes()].concat()
}

/// Appends one batch.
pub fn put_record(out: &mut Vec<u8>, batch: &Batch) {
    let start = out.len();
    put_message(out, batch);
    let checksum = crc32c::crc32c(&out[start..]);
    out.extend(checksum.to_le_bytes());
}

fn take_record(bytes: &[u8]) -> Option<(Batch<'_>, usize)> {
    let (batch, length) = take_message(bytes, MAX_DOWN_BYTES).ok()??;
    let (record, rest) = bytes.split_at(length);
    (*rest.first_chunk()? == crc32c::crc32c(record).to_le_bytes()).then_some((batch, length + 4))
}

/// Whether a log of this length should be rewritten, when a checkpoint takes about `live_bytes`.
pub fn needs_checkpoint(log_bytes: usize, live_bytes: usize) -> bool {
    log_bytes > 2 * live_bytes + CHECKPOINT_SLACK_BYTES
}

/// A log that was read and found current.
#[derive(Debug)]
pub struct Replay<'a> {
    /// What to apply, in order.
    pub batches: Vec<Batch<'a>>,
    /// The versions afterwards.
    pub follower: Follower,
    /// Where the last whole record ends. What follows was torn by a crash, and never used.
    pub good_bytes: usize,
}

impl<'a> Replay<'a> {
    /// Reads a log and holds it against its witness.
    pub fn read(bytes: &'a [u8], witness: Witness) -> Result<Self, Unusable> {
        let mut rest = bytes.strip_prefix(&header(witness.log)[..]).ok_or(Unusable::Foreign)?;
        let (mut batches, mut follower) = (Vec::new(), Follower::default());
        while let Some((batch, length)) =
            take_record(rest).filter(|(batch, _)| follower.check(batch).is_ok())
        {
            follower.advance(&batch);
            batches.push(batch);
            rest = &rest[length..];
        }
        if follower.revision() < witness.revision {
            return Err(Unusable::Old);
        }
        Ok(Self { batches, follower, good_bytes: bytes.len() - rest.len() })
    }

    /// A new log that replays to the same state, with each object once.
    pub fn checkpoint(&self, log: u64) -> Vec<u8> {
        let mut histories: BTreeMap<TenantId, Vec<&Frame>> = BTreeMap::new();
        for frame in self.batches.iter().flat_map(|batch| &batch.frames) {
            if !matches!(frame.kind, FrameKind::Delta(_)) {
                histories.remove(&frame.tenant);
            }
            if frame.kind != FrameKind::Leave {
                histories.entry(frame.tenant).or_default().push(frame);
            }
        }
        let merged: Vec<_> =
            histories.into_iter().map(|(tenant, frames)| (tenant, merge(&frames))).collect();
        let frames = merged.iter().map(|(tenant, (version, entries))| Frame {
            tenant: *tenant,
            kind: FrameKind::Snapshot,
            version: *version,
            entries,
        });
        let mut out = header(log);
        put_record(
            &mut out,
            &Batch {
                revision: self.follower.revision(),
                stale_ms: 0,
                confirm: false,
                frames: frames.collect(),
            },
        );
        out
    }
}

/// The last version of some frames, and the last entry for each object that still exists.
fn merge(frames: &[&Frame]) -> (Version, Vec<u8>) {
    let mut entries: Vec<(Id, &[u8])> = Vec::new();
    for entry in frames.iter().flat_map(|frame| frame.entries()) {
        entries.push((entry.id, if entry.is_delete() { &[] } else { entry.raw }));
    }
    entries.sort_by_key(|(id, _)| *id);
    let mut out = Vec::new();
    for (_, raw) in entries.chunk_by(|a, b| a.0 == b.0).filter_map(<[_]>::last) {
        out.extend_from_slice(raw);
    }
    (frames.last().map_or(Version::ZERO, |frame| frame.version), out)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A log of three batches, and where each ends.
    fn sample() -> (Vec<u8>, Vec<usize>) {
        let (mut bytes, mut ends) = (header(9), Vec::new());
        for n in 1..=3 {
            let kind = if n == 1 { FrameKind::Snapshot } else { FrameKind::Delta(Version(n - 1)) };
            let frames =
                vec![Frame { tenant: TenantId(1), kind, version: Version(n), entries: &[] }];
            put_record(
                &mut bytes,
                &Batch { revision: Revision(n), stale_ms: 0, confirm: true, frames },
            );
            ends.push(bytes.len());
        }
        (bytes, ends)
    }

    #[test]
    fn a_record_torn_before_its_witness_was_written_is_cut_off() {
        let (bytes, ends) = sample();
        for length in ends[1]..ends[2] {
            let replay =
                Replay::read(&bytes[..length], Witness { log: 9, revision: Revision(2) }).unwrap();
            assert_eq!((replay.batches.len(), replay.good_bytes), (2, ends[1]));
        }
    }

    #[test]
    fn old_damaged_and_foreign_logs_are_refused() {
        let (bytes, ends) = sample();
        let witness = Witness { log: 9, revision: Revision(3) };
        assert!(Replay::read(&bytes, witness).is_ok());
        assert_eq!(Replay::read(&bytes[..ends[1]], witness).err(), Some(Unusable::Old));
        assert_eq!(
            Replay::read(&bytes, Witness { log: 8, ..witness }).err(),
            Some(Unusable::Foreign)
        );
        for at in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[at] ^= 0x10;
            assert!(Replay::read(&damaged, witness).is_err(), "byte {at}");
        }
    }
}
