//! Merges the config log on a thread of its own. For a large tenant that takes longer than packets or changes may wait.

use std::{
    io,
    thread::{self, JoinHandle},
};

use meshgate_sync::follow::log::{Replay, RollbackGuard};

use super::log_file::{LogFile, read_span};

/// The log as one snapshot for each tenant.
pub(super) fn merge(contents: &[u8], guard: RollbackGuard) -> io::Result<Vec<u8>> {
    Ok(Replay::read(contents, guard).map_err(io::Error::other)?.checkpoint(guard.log))
}

/// A merge that is under way. The log goes on growing meanwhile.
pub(super) struct Checkpoint {
    /// Where the log ended when it began.
    bytes: usize,
    thread: JoinHandle<io::Result<Vec<u8>>>,
}

impl Checkpoint {
    pub fn begin(log: &LogFile, guard: RollbackGuard) -> io::Result<Self> {
        let (file, bytes) = (log.file.clone(), log.end.bytes);
        meshgate_sys::keep_heaps_short();
        let work = move || merge(&read_span(&file, 0..bytes)?, guard);
        Ok(Self { bytes, thread: thread::Builder::new().name("checkpoint".into()).spawn(work)? })
    }

    pub fn is_ready(&self) -> bool {
        self.thread.is_finished()
    }

    /// Waits for it, and puts it in the place of what it has merged. Returns its length.
    pub fn finish(self, log: &mut LogFile) -> io::Result<usize> {
        let mut contents =
            self.thread.join().map_err(|_| io::Error::other("the merge panicked"))??;
        let merged_bytes = contents.len();
        contents.extend(read_span(&log.file, self.bytes..log.end.bytes)?);
        log.replace(&contents).map(|()| merged_bytes)
    }
}
