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

use meshgate_model::{HostRole, TenantId};
use meshgate_sync::follow::{LogCopy, LogEnd, Step};
use rustix::{
    fs::{CWD, FallocateFlags, RenameFlags, fallocate, renameat_with},
    io::Errno,
};

use super::{ControlOptions, log_file::LogFile};
use crate::{
    clock::now,
    config_disk::{self, ConfigDisk, open_private},
};

/// Small, because the thread's heap keeps it.
const CHUNK_BYTES: usize = 8 << 10;

/// A host holds room for twice its log plus this, in the copy and in a spare file. That lasts until the
/// next checkpoint, so the copy stays current on a disk that something else has filled.
const ROOM_BYTES: usize = 320 << 10;

/// How often it tries again for room that the disk has refused.
const ROOM_PAUSE: Duration = Duration::from_secs(1);

/// How often a change that waits for the disk looks whether it is there.
const LOOK_PAUSE: Duration = Duration::from_micros(250);

/// It is never locked during I/O.
struct Shared {
    copy: LogCopy,
    /// The edition of the log that `copy` was last told of.
    log: Arc<File>,
    /// When the thread will look again by itself. `None` if it must be woken.
    wakes_at: Option<Duration>,
    lacks_room: bool,
}

pub(super) struct Copier {
    shared: Arc<Mutex<Shared>>,
    thread: Thread,
    waits: bool,
}

impl Copier {
    pub fn start(options: &ControlOptions, boot: Vec<u8>, log: &LogFile) -> io::Result<Self> {
        let mut copy = LogCopy::new(options.role, options.sync, now());
        copy.logged(log.end);
        let shared = Arc::new(Mutex::new(Shared {
            copy,
            log: log.file.clone(),
            wakes_at: None,
            lacks_room: false,
        }));
        // A gateway needs none, since no address is reused while its copy is behind.
        let (disk, holds_room) =
            (options.disk.clone(), options.sync && options.role == HostRole::Host);
        let (writer, theirs) = (Writer { disk, holds_room, boot, file: None }, shared.clone());
        let thread = config_disk::spawn(move || writer.run(&theirs))?;
        Ok(Self { shared, thread, waits: options.waits_for_disk })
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

    /// Has a change synced at once. A real agent waits for that, as far as [`LogCopy`] allows. Emulated ones
    /// hurry only for a revocation.
    pub fn hurry(&self, log: &LogFile, revokers: &[TenantId]) {
        if !self.waits && revokers.is_empty() {
            return;
        }
        self.follow(log);
        lock(&self.shared).copy.hurry(now());
        self.follow(log);
        while self.waits && self.look(|copy| copy.holds_back(revokers, now())) {
            thread::sleep(LOOK_PAUSE);
        }
        lock(&self.shared).copy.end_wait(revokers, now());
    }

    /// Whether the disk is full, although the copy may still be current.
    pub fn lacks_room(&self) -> bool {
        lock(&self.shared).lacks_room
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
    holds_room: bool,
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
                let retry = state.lacks_room.then_some(ROOM_PAUSE);
                drop(state);
                sleep
                    .into_iter()
                    .chain(retry)
                    .min()
                    .map_or_else(thread::park, thread::park_timeout);
                if retry.is_some() {
                    self.hold_room(shared);
                }
                continue;
            };
            let (log, had_failed) = (state.log.clone(), state.copy.has_failed());
            drop(state);
            let outcome = self.take(step, &log);
            if !matches!(step, Step::Sync(_)) {
                self.hold_room(shared);
            }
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
        let path = self.disk.log_path();
        match step {
            Step::Replace { to, sync } => {
                let (next, spare) = (path.with_extension("next"), path.with_extension("spare"));
                let _ = fs::rename(&spare, &next);
                let outcome = self.replace(&next, log, to, sync);
                // It is the old copy now, or else the new one that failed.
                let is_kept = self.holds_room && next.is_file() && fs::rename(&next, spare).is_ok();
                if !is_kept {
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
        let file = open_private(next, false)?;
        copy(log, &file, 0..to.bytes)?;
        if file.metadata()?.len() > to.bytes as u64 {
            file.set_len(to.bytes as u64)?;
        }
        if self.holds_room {
            hold_room(&file, to.bytes);
        }
        if sync {
            // Not every file system orders a rename after the data.
            file.sync_data()?;
        }
        let path = self.disk.log_path();
        renameat_with(CWD, next, CWD, &path, RenameFlags::EXCHANGE)
            .or_else(|_| fs::rename(next, &path))?;
        if sync {
            File::open(&self.disk.dir)?.sync_all()?;
        }
        self.file = Some(file);
        Ok(())
    }

    fn hold_room(&self, shared: &Mutex<Shared>) {
        let Some(file) = self.file.as_ref().filter(|_| self.holds_room) else { return };
        let bytes = file.metadata().map_or(0, |file| file.len() as usize);
        let spare = open_private(&self.disk.log_path().with_extension("spare"), false);
        let has_room = hold_room(file, bytes) & spare.is_ok_and(|spare| hold_room(&spare, bytes));
        lock(shared).lacks_room = !has_room;
    }

    /// The copy, unless somebody has deleted it.
    fn open_file(&self) -> io::Result<&File> {
        let has_name = |file: &&File| file.metadata().is_ok_and(|file| file.nlink() > 0);
        self.file.as_ref().filter(has_name).ok_or(io::ErrorKind::NotFound.into())
    }
}

/// Takes as much room as it can get for a log of `bytes`, and leaves the file's length alone. Returns
/// whether that was enough, as far as the file system can tell.
fn hold_room(file: &File, bytes: usize) -> bool {
    let is_refused = |room: &usize| {
        let outcome = fallocate(file, FallocateFlags::KEEP_SIZE, 0, *room as u64);
        outcome.is_err_and(|error| [Errno::NOSPC, Errno::DQUOT].contains(&error))
    };
    let less = |room: &usize| Some(room - room / 4).filter(|room| *room > bytes + CHUNK_BYTES);
    std::iter::successors(Some(2 * bytes + ROOM_BYTES), less).take_while(is_refused).count() == 0
}

fn copy(from: &File, to: &File, span: Range<usize>) -> io::Result<()> {
    let mut chunk = vec![0; span.len().min(CHUNK_BYTES)];
    span.clone().step_by(CHUNK_BYTES).try_for_each(|start| {
        let chunk = &mut chunk[..CHUNK_BYTES.min(span.end - start)];
        from.read_exact_at(chunk, start as u64)?;
        to.write_all_at(chunk, start as u64)
    })
}
