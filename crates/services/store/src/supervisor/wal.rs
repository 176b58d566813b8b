//! Follows etcd's write-ahead log on disk, to learn where a member's log ends without running it.
//!
//! A segment is a run of frames: eight bytes of length and padding, then a protobuf record whose
//! CRC-32C continues the one before. The first frame that does not check out is the end.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};

use super::decision::{Log, Position};
use crate::etcd::logged::LoggedPuts;

/// The newest segment may be too new to hold an entry.
const SEGMENTS_READ_AT_START: usize = 2;
/// Above any record that etcd's request limit allows.
const MAX_RECORD_BYTES: u64 = 256 << 20;

/// More terms than the members that a forced start drops will ever get through without it.
pub(super) const ALONE_TERM_LEAD: u64 = 1 << 20;

const FIRST_SEGMENT: &str = "0000000000000000-0000000000000000.wal";

const METADATA: u64 = 1;
const ENTRY: u64 = 2;
const HARD_STATE: u64 = 3;
const CRC: u64 = 4;
const SNAPSHOT: u64 = 5;

#[derive(Message)]
struct Record {
    #[prost(uint64, tag = "1")]
    kind: u64,
    #[prost(uint32, tag = "2")]
    crc: u32,
    #[prost(bytes = "bytes", tag = "3")]
    data: Bytes,
}

#[derive(Message)]
struct Metadata {
    #[prost(uint64, tag = "1")]
    member_id: u64,
    #[prost(uint64, tag = "2")]
    cluster_id: u64,
}

#[derive(Message)]
struct Entry {
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
    #[prost(bytes = "bytes", tag = "4")]
    request: Bytes,
}

#[derive(Message)]
struct HardState {
    #[prost(uint64, tag = "1")]
    term: u64,
    #[prost(uint64, tag = "2")]
    vote: u64,
    #[prost(uint64, tag = "3")]
    commit: u64,
}

#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
}

/// How far the log has been written. Unlike a Raft position, it only ever rises.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Mark {
    pub segment: String,
    pub offset: u64,
}

/// The last whole record of a log. Its checksum continues those of all the earlier ones.
#[derive(Clone)]
pub(super) struct LastRecord {
    segment: PathBuf,
    end: u64,
    bytes: Bytes,
}

impl LastRecord {
    /// Whether the log still reaches this far. It may have grown.
    pub fn is_on_disk(&self) -> bool {
        let mut found = vec![0; self.bytes.len()];
        let start = self.end - found.len() as u64;
        let read = File::open(&self.segment).and_then(|it| it.read_exact_at(&mut found, start));
        read.is_ok() && found == self.bytes
    }
}

pub(super) struct Wal {
    dir: PathBuf,
    mark: Mark,
    /// The record that ends at the mark, with its padding.
    last: Bytes,
    crc: u32,
    log: Log,
    vote: u64,
    /// The last entry that is not just a new leader's empty one.
    last_request: Position,
    /// etcd ignores a snapshot until a commit index that covers it follows.
    snapshot: Option<Position>,
    /// Whether what has been read leaves out an entry, counting from the very first.
    has_gap: bool,
    /// Of the entries that have been read, if they are wanted.
    puts: Option<LoggedPuts>,
}

impl Wal {
    pub fn new(dir: PathBuf) -> Self {
        let (mark, last) = (Mark::default(), Bytes::new());
        let (log, last_request, snapshot, puts) = Default::default();
        Self { dir, mark, last, crc: 0, log, vote: 0, last_request, snapshot, has_gap: false, puts }
    }

    /// Whether the log in `dir` holds every entry from the very first up to `index`, undamaged.
    pub fn holds_all_up_to(dir: PathBuf, index: u64) -> bool {
        Self::new(dir).reads_all_up_to(index)
    }

    /// Whether it does so as far as it goes.
    pub fn is_whole(dir: PathBuf) -> bool {
        dir.join(FIRST_SEGMENT).exists() && Self::holds_all_up_to(dir, 1)
    }

    /// The puts of a log that holds all up to `index`. `None` for any other.
    pub fn all_puts_up_to(dir: PathBuf, index: u64) -> Option<LoggedPuts> {
        let mut wal = Self { puts: Some(LoggedPuts::default()), ..Self::new(dir) };
        (wal.dir.join(FIRST_SEGMENT).exists() && wal.reads_all_up_to(index)).then_some(wal.puts?)
    }

    fn reads_all_up_to(&mut self, index: u64) -> bool {
        self.mark.segment = FIRST_SEGMENT.into();
        self.catch_up().is_ok() && !self.has_gap && self.log.last.index >= index
    }

    pub fn mark(&self) -> &Mark {
        &self.mark
    }

    /// As it was read, whatever the disk holds now.
    pub fn last_record(&self) -> LastRecord {
        let (segment, end) = (self.path(&self.mark), self.mark.offset);
        LastRecord { segment, end, bytes: self.last.clone() }
    }

    /// What has been read so far.
    pub fn log(&self) -> Log {
        self.log
    }

    pub fn last_request(&self) -> Position {
        self.last_request
    }

    /// Whether what has been read is all that this log ever held.
    pub fn is_newborn(&self) -> bool {
        self.mark.segment == FIRST_SEGMENT && self.ends_cleanly().unwrap_or(false)
    }

    /// Whether part of a record follows the last whole one.
    pub fn is_torn(&mut self) -> bool {
        self.catch_up().is_ok_and(|log| log.is_some()) && self.ends_cleanly().is_ok_and(|it| !it)
    }

    fn ends_cleanly(&self) -> io::Result<bool> {
        Ok(self.next_header()? == [0; 8])
    }

    fn next_header(&self) -> io::Result<[u8; 8]> {
        let mut header = [0; 8];
        File::open(self.path(&self.mark))?.read_at(&mut header, self.mark.offset)?;
        Ok(header)
    }

    /// Notes in the log that all its entries are committed, and raises its term far above the others'.
    /// etcd must not be running. A frame that does not check out is cut off with all that follows,
    /// after a copy to `backup`.
    pub fn commit_all(&mut self, backup: &Path) -> io::Result<()> {
        self.catch_up()?;
        let path = self.path(&self.mark);
        if !self.ends_cleanly()? {
            fs::copy(&path, backup)?;
        }
        let term = self.log.term + ALONE_TERM_LEAD;
        let state = HardState { term, vote: self.vote, commit: self.log.last.index };
        let file = File::options().write(true).open(path)?;
        file.set_len(self.mark.offset)?;
        let mut crc = self.crc;
        file.write_all_at(&frame(HARD_STATE, state.encode_to_vec(), &mut crc), self.mark.offset)?;
        file.sync_all()
    }

    pub fn path(&self, mark: &Mark) -> PathBuf {
        self.dir.join(&mark.segment)
    }

    /// Reads what was written since the last call. `None` if there is no log at all.
    pub fn catch_up(&mut self) -> io::Result<Option<Log>> {
        // Listing first means that a segment with a successor is complete when it is read.
        let mut segments = self.segments()?;
        if self.mark.segment.is_empty() {
            segments.drain(..segments.len().saturating_sub(SEGMENTS_READ_AT_START));
        }
        segments.retain(|name| *name >= self.mark.segment);
        let exists = !segments.is_empty();
        for segment in segments {
            if segment != self.mark.segment {
                (self.mark, self.last) = (Mark { segment, offset: 0 }, Bytes::new());
            }
            let mut file = File::open(self.path(&self.mark))?;
            file.seek(SeekFrom::Start(self.mark.offset))?;
            let mut frames = BufReader::new(file);
            while let Some(length) = self.read_frame(&mut frames) {
                self.mark.offset += length;
            }
        }
        Ok(exists.then_some(self.log))
    }

    fn segments(&self) -> io::Result<Vec<String>> {
        let entries = match fs::read_dir(&self.dir) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let names = entries.flatten().filter_map(|entry| entry.file_name().into_string().ok());
        let mut segments: Vec<_> = names.filter(|name| name.ends_with(".wal")).collect();
        segments.sort();
        Ok(segments)
    }

    /// Returns the frame's length.
    fn read_frame(&mut self, frames: &mut impl Read) -> Option<u64> {
        let mut header = [0; 8];
        frames.read_exact(&mut header).ok()?;
        let (length, padding) = frame_size(header);
        if length == 0 || length > MAX_RECORD_BYTES {
            return None;
        }
        let mut body = vec![0; (length + padding) as usize];
        frames.read_exact(&mut body).ok()?;
        let body = Bytes::from(body);
        let record = Record::decode(body.slice(..length as usize)).ok()?;
        let whole = match record.kind {
            CRC => self.mark.offset == 0,
            _ => record.crc == crc32c::crc32c_append(self.crc, &record.data),
        };
        whole.then(|| self.apply(&record).ok())??;
        (self.crc, self.last) = (record.crc, body);
        Some(8 + length + padding)
    }

    fn apply(&mut self, record: &Record) -> Result<(), prost::DecodeError> {
        let data = &record.data[..];
        match record.kind {
            METADATA => {
                let Metadata { member_id, cluster_id } = Metadata::decode(data)?;
                (self.log.member_id, self.log.cluster_id) = (member_id, cluster_id);
            }
            ENTRY => {
                let Entry { term, index, request } = Entry::decode(record.data.clone())?;
                self.puts.iter_mut().for_each(|puts| puts.note(request.clone()));
                self.has_gap |= index > self.log.last.index + 1;
                self.log.last = Position { term, index };
                if !request.is_empty() {
                    self.last_request = self.log.last;
                }
            }
            SNAPSHOT => {
                let Snapshot { term, index } = Snapshot::decode(data)?;
                self.snapshot = Some(Position { term, index });
            }
            HARD_STATE => {
                let HardState { term, vote, commit } = HardState::decode(data)?;
                (self.log.term, self.vote) = (term, vote);
                let last = self.log.last;
                // A member's own snapshots lie within its log. One from the leader replaces it.
                let snapshot = self.snapshot.take_if(|snapshot| snapshot.index <= commit);
                let newer = snapshot.filter(|it| it.index > last.index || it.term > last.term);
                self.has_gap |= newer.is_some();
                self.log.last = newer.unwrap_or(last);
            }
            _ => {}
        }
        Ok(())
    }
}

/// The length of a frame's record, and of its padding.
fn frame_size(header: [u8; 8]) -> (u64, u64) {
    let padding = if header[7] & 0x80 == 0 { 0 } else { u64::from(header[7] & 7) };
    (u64::from_le_bytes(header) & (u64::MAX >> 8), padding)
}

fn frame(kind: u64, data: Vec<u8>, crc: &mut u32) -> Vec<u8> {
    *crc = crc32c::crc32c_append(*crc, &data);
    let record = Record { kind, crc: *crc, data: data.into() }.encode_to_vec();
    let padding = record.len().next_multiple_of(8) - record.len();
    let header = record.len() as u64 | (0x80 | padding as u64) << 56;
    [&header.to_le_bytes()[..], &record, &vec![0; padding]].concat()
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub const FIRST_SEGMENT: &str = super::FIRST_SEGMENT;

    /// A segment with these entries, as etcd would write it.
    pub fn segment(indexes: impl IntoIterator<Item = u64>) -> Vec<u8> {
        let entries = indexes
            .into_iter()
            .map(|index| Entry { term: 2, index, ..Entry::default() }.encode_to_vec());
        frames(entries.map(|entry| (ENTRY, entry)))
    }

    fn frames(records: impl IntoIterator<Item = (u64, Vec<u8>)>) -> Vec<u8> {
        let mut crc = 0;
        records.into_iter().flat_map(|(kind, data)| frame(kind, data, &mut crc)).collect()
    }

    fn last_index(wal: &mut Wal, bytes: &[u8]) -> u64 {
        fs::write(wal.dir.join("0.wal"), [bytes, &[0; 64]].concat()).unwrap();
        wal.catch_up().unwrap().unwrap().last.index
    }

    #[test]
    fn a_half_written_entry_counts_only_once_it_is_whole() {
        let dir = tempfile::tempdir().unwrap();
        let mut wal = Wal::new(dir.path().into());
        assert_eq!(wal.catch_up().unwrap(), None);
        let whole = segment([1, 2, 3]);
        for cut in segment([1, 2]).len()..=whole.iter().rposition(|&byte| byte != 0).unwrap() {
            assert_eq!(last_index(&mut wal, &whole[..cut]), 2);
        }
        assert_eq!(last_index(&mut wal, &whole), 3);
    }

    #[test]
    fn the_last_record_stays_while_the_log_grows_and_not_if_it_goes_back_or_is_another() {
        let dir = tempfile::tempdir().unwrap();
        let mut wal = Wal::new(dir.path().into());
        last_index(&mut wal, &segment([1, 2]));
        for (log, stays) in
            [(&[1, 2][..], true), (&[1, 2, 3], true), (&[1], false), (&[3, 2], false)]
        {
            last_index(&mut Wal::new(dir.path().into()), &segment(log.iter().copied()));
            assert_eq!(wal.last_record().is_on_disk(), stays, "{log:?}");
        }
    }

    #[test]
    fn a_log_that_was_sent_a_snapshot_or_has_lost_an_entry_does_not_hold_all() {
        let entry = |index| (ENTRY, Entry { term: 2, index, ..Entry::default() }.encode_to_vec());
        let around_snapshot = |index| {
            let snapshot = (SNAPSHOT, Snapshot { term: 2, index }.encode_to_vec());
            let state = (HARD_STATE, HardState { term: 2, vote: 0, commit: index }.encode_to_vec());
            frames([entry(1), entry(2), snapshot, state, entry(index + 1)])
        };
        for (log, holds) in [
            (segment([1, 2, 2, 3]), true),
            (around_snapshot(2), true),
            (around_snapshot(9), false),
            (segment([1, 2]), false),
            (segment([2, 3]), false),
            (segment([1, 3]), false),
        ] {
            let dir = tempfile::tempdir().unwrap();
            fs::write(dir.path().join(FIRST_SEGMENT), log).unwrap();
            assert_eq!(Wal::holds_all_up_to(dir.path().into(), 3), holds);
        }
    }

    #[test]
    fn a_snapshot_moves_the_end_only_forwards_and_once_committed() {
        for (index, commit, end) in [(90, 90, 90), (90, 9, 9), (5, 9, 9)] {
            let dir = tempfile::tempdir().unwrap();
            let bytes = frames([
                (ENTRY, Entry { term: 2, index: 9, ..Entry::default() }.encode_to_vec()),
                (SNAPSHOT, Snapshot { term: 2, index }.encode_to_vec()),
                (HARD_STATE, HardState { term: 2, vote: 0, commit }.encode_to_vec()),
            ]);
            assert_eq!(last_index(&mut Wal::new(dir.path().into()), &bytes), end);
        }
    }
}
