//! The thread that copies the config log to the config disk, as [`LogCopy`] directs.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread::{self, Thread},
    time::Duration,
};

use meshgate_sync::follow::{LogCopy, LogEnd, Step};

use super::{ControlOptions, log_file::LogFile};
use crate::{
    clock::now,
    config_disk::{self, ConfigDisk, open_private},
};

/// Small, because the thread's heap keeps it.
const CHUNK_BYTES: usize = 8 << 10;

/// It is never locked during I/O.
struct Shared {
    copy: LogCopy,
    /// The edition of the log that `copy` was last told of.
    log: Arc<File>,
    /// When the thread will look again by itself. `None` if it must be woken.
    wakes_at: Option<Duration>,
}

pub(super) struct Copier {
    shared: Arc<Mutex<Shared>>,
    thread: Thread,
}

impl Copier {
    pub fn start(options: &ControlOptions, boot: Vec<u8>, log: &LogFile) -> io::Result<Self> {
        let mut copy = LogCopy::new(options.sync, now());
        copy.logged(log.end);
        let shared = Arc::new(Mutex::new(Shared { copy, log: log.file.clone(), wakes_at: None }));
        let writer = Writer { disk: options.disk.clone(), boot, file: None };
        let theirs = shared.clone();
        let thread = config_disk::spawn(move || writer.run(&theirs))?;
        Ok(Self { shared, thread })
    }

    /// Notes where the log ends now, and wakes the thread if it would otherwise be late.
    pub fn follow(&self, log: &LogFile) {
        let mut shared = lock(&self.shared);
        shared.copy.logged(log.end);
        shared.log = log.file.clone();
        let due = shared.copy.deadline();
        if due.is_some() && (shared.wakes_at.is_none() || due < shared.wakes_at) {
            shared.wakes_at = due;
            drop(shared);
            self.thread.unpark();
        }
    }

    pub fn prefetch(&self) {
        meshgate_sys::prefetch(&*self.shared, usize::MAX);
    }

    pub fn look<T>(&self, read: impl FnOnce(&LogCopy) -> T) -> T {
        read(&lock(&self.shared).copy)
    }
}

fn lock(shared: &Mutex<Shared>) -> MutexGuard<'_, Shared> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

struct Writer {
    disk: ConfigDisk,
    boot: Vec<u8>,
    file: Option<File>,
}

impl Writer {
    fn run(mut self, shared: &Mutex<Shared>) {
        loop {
            let mut state = lock(shared);
            let Some(step) = state.copy.begin(now()) else {
                let pause_ends = Some(state.copy.pause_ends()).filter(|at| *at > now());
                state.wakes_at = state.copy.deadline().or(pause_ends);
                let sleep = state.wakes_at.map(|at| at.saturating_sub(now()));
                drop(state);
                sleep.map_or_else(thread::park, thread::park_timeout);
                continue;
            };
            let (log, had_failed) = (state.log.clone(), state.copy.has_failed());
            drop(state);
            let outcome = self.take(step, &log);
            lock(shared).copy.end(step, outcome.is_ok(), now());
            let dir = self.disk.dir.display();
            match (outcome, step) {
                (Err(error), _) if !had_failed => {
                    tracing::error!(%dir, %error, "cannot save the config; going on without the disk. Free some space, or mend it");
                }
                (Ok(()), Step::Replace { .. }) if had_failed => {
                    tracing::info!(%dir, "the config is saved again");
                }
                _ => {}
            }
        }
    }

    fn take(&mut self, step: Step, log: &File) -> io::Result<()> {
        match step {
            Step::Replace { to, sync } => {
                let next = self.disk.log_path().with_extension("next");
                let outcome = self.replace(&next, log, to, sync);
                if outcome.is_err() {
                    let _ = fs::remove_file(&next);
                }
                outcome
            }
            Step::Append { from, to } => copy(log, self.open_file()?, from..to.bytes),
            Step::Sync(_) => self.open_file()?.sync_data(),
        }
    }

    fn replace(&mut self, next: &Path, log: &File, to: LogEnd, sync: bool) -> io::Result<()> {
        self.file = None;
        // The start may have failed to write the note, or the folder may have been emptied since.
        self.disk.note_boot(&self.boot)?;
        let file = open_private(next, true)?;
        copy(log, &file, 0..to.bytes)?;
        if sync {
            // Not every file system orders a rename after the data.
            file.sync_data()?;
        }
        fs::rename(next, self.disk.log_path())?;
        if sync {
            File::open(&self.disk.dir)?.sync_all()?;
        }
        self.file = Some(file);
        Ok(())
    }

    /// The copy, unless somebody has deleted it.
    fn open_file(&self) -> io::Result<&File> {
        let has_name = |file: &&File| file.metadata().is_ok_and(|file| file.nlink() > 0);
        self.file.as_ref().filter(has_name).ok_or(io::ErrorKind::NotFound.into())
    }
}

fn copy(from: &File, to: &File, span: Range<usize>) -> io::Result<()> {
    let mut chunk = vec![0; span.len().min(CHUNK_BYTES)];
    span.clone().step_by(CHUNK_BYTES).try_for_each(|start| {
        let chunk = &mut chunk[..CHUNK_BYTES.min(span.end - start)];
        from.read_exact_at(chunk, start as u64)?;
        to.write_all_at(chunk, start as u64)
    })
}
