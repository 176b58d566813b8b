//! The relays' own record of when each commit came, and when they had passed it on.

use meshgate_model::Revision;

use crate::{Cluster, ProcessId};

/// One record of a commit log. Times are in microseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitRecord {
    /// The store's revision.
    pub revision: Revision,
    /// When it came.
    pub came_unix_us: u64,
    /// When the relay next had nothing to send.
    pub sent_unix_us: u64,
}

impl Cluster {
    /// A relay's commit log, across its restarts; empty if it has none here. This reads a file, and blocks.
    pub fn commit_log(&self, id: ProcessId) -> Vec<CommitRecord> {
        let path = self.launch(id).and_then(|launch| launch.commit_log.as_ref());
        let log = path.and_then(|path| std::fs::read(path).ok()).unwrap_or_default();
        let records = log.as_chunks::<8>().0.as_chunks::<3>().0.iter();
        let decode = |[revision, came_unix_us, sent_unix_us]: [u64; 3]| CommitRecord {
            revision: Revision(revision),
            came_unix_us,
            sent_unix_us,
        };
        records.map(|words| decode(words.map(u64::from_le_bytes))).collect()
    }
}
