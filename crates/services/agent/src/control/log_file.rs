//! The bytes of the config log: a file in the runtime folder, or plain memory while that is full.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use meshgate_model::Revision;
use meshgate_sync::follow::LogEnd;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::config_disk::open_private;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct LogFile {
    path: PathBuf,
    /// It only ever grows, so the copier may read up to any end that it has been told.
    pub file: Arc<File>,
    pub end: LogEnd,
    /// Set while the log is in memory only: when to try the folder again.
    retry_at: Option<Instant>,
}

impl LogFile {
    /// Makes a log with these `contents`, which end at `revision`.
    pub fn create(path: PathBuf, contents: &[u8], revision: Revision) -> io::Result<Self> {
        let (file, retry_at) = store(&path, contents)?;
        let end = LogEnd { edition: 1, bytes: contents.len(), revision };
        Ok(Self { path, file: Arc::new(file), end, retry_at })
    }

    /// Goes on with the log at `path`, of which `bytes` are whole.
    pub fn resume(path: PathBuf, bytes: usize, revision: Revision) -> io::Result<Self> {
        let file = open_private(&path, false)?;
        file.set_len(bytes as u64)?;
        let end = LogEnd { edition: 1, bytes, revision };
        Ok(Self { path, file: Arc::new(file), end, retry_at: None })
    }

    pub fn read(&self) -> io::Result<Vec<u8>> {
        read_span(&self.file, 0..self.end.bytes)
    }

    pub fn append(&mut self, record: &[u8], revision: Revision) -> io::Result<()> {
        match self.file.write_all_at(record, self.end.bytes as u64) {
            Ok(()) => self.end.bytes += record.len(),
            Err(_) => self.replace(&[&self.read()?, record].concat())?,
        }
        self.end.revision = revision;
        Ok(())
    }

    pub fn replace(&mut self, contents: &[u8]) -> io::Result<()> {
        let (file, retry_at) = store(&self.path, contents)?;
        self.end = LogEnd { edition: self.end.edition + 1, bytes: contents.len(), ..self.end };
        (self.file, self.retry_at) = (Arc::new(file), retry_at);
        Ok(())
    }

    /// Whether the log would be lost with the process.
    pub fn is_spilled(&self) -> bool {
        self.retry_at.is_some()
    }

    /// Moves a spilled log back to the folder, if it is time to try and there is room.
    pub fn unspill(&mut self) {
        if self.retry_at.is_none_or(|at| Instant::now() < at) {
            return;
        }
        self.retry_at = Some(Instant::now() + RETRY_PAUSE);
        if let Ok(file) = self.read().and_then(|contents| write_new(&self.path, &contents)) {
            (self.file, self.retry_at) = (Arc::new(file), None);
        }
    }
}

pub(super) fn read_span(file: &File, span: Range<usize>) -> io::Result<Vec<u8>> {
    let mut contents = vec![0; span.len()];
    file.read_exact_at(&mut contents, span.start as u64).map(|()| contents)
}

/// Puts `contents` at `path`, or else in memory. A file that stays behind is refused by the rollback
/// guard once it lacks anything.
fn store(path: &Path, contents: &[u8]) -> io::Result<(File, Option<Instant>)> {
    if let Ok(file) = write_new(path, contents) {
        return Ok((file, None));
    }
    let file = File::from(memfd_create("config.log", MemfdFlags::CLOEXEC)?);
    file.write_all_at(contents, 0)?;
    Ok((file, Some(Instant::now() + RETRY_PAUSE)))
}

fn write_new(path: &Path, contents: &[u8]) -> io::Result<File> {
    let next = path.with_extension("next");
    let file = open_private(&next, true)?;
    let written = file.write_all_at(contents, 0).and_then(|()| fs::rename(&next, path));
    written.map(|()| file).inspect_err(|_| drop(fs::remove_file(&next)))
}
