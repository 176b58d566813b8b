//! Syncs the config log to disk from a thread of its own, so that no change waits for a disk.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    thread::{self, Thread},
    time::Duration,
};

use meshgate_model::Revision;

/// The pause after each sync, and so about how much of the log a power loss can take.
const SYNC_INTERVAL: Duration = Duration::from_millis(500);

const STACK_BYTES: usize = 128 << 10;

#[derive(Default)]
struct Revisions {
    written: AtomicU64,
    synced: AtomicU64,
}

pub(super) struct Flusher {
    revisions: Arc<Revisions>,
    thread: Thread,
}

impl Flusher {
    /// `previous` is a second name for the log that a checkpoint has replaced. It is removed once
    /// the new log is on disk.
    pub fn start(log: PathBuf, previous: PathBuf) -> io::Result<Self> {
        let revisions = Arc::<Revisions>::default();
        let shared = revisions.clone();
        let run = move || {
            let Err(error) = keep_synced(&log, &previous, &shared);
            // After a failed sync the kernel may have dropped the pages, so a later success proves nothing.
            tracing::error!(path = %log.display(), %error, "cannot sync the config log; check the disk and restart");
        };
        let builder = thread::Builder::new().name("config-sync".into()).stack_size(STACK_BYTES);
        Ok(Self { revisions, thread: builder.spawn(run)?.thread().clone() })
    }

    /// Says that the log has been written up to `revision`.
    pub fn written(&self, revision: Revision) {
        self.revisions.written.store(revision.0, SeqCst);
        self.thread.unpark();
    }

    /// The log is on disk up to this.
    pub fn synced(&self) -> Revision {
        Revision(self.revisions.synced.load(SeqCst))
    }
}

fn keep_synced(
    log: &Path,
    previous: &Path,
    revisions: &Revisions,
) -> io::Result<std::convert::Infallible> {
    // Held open, so that no later file can have the same inode number.
    let mut last: Option<(File, u64)> = None;
    loop {
        thread::park();
        let revision = revisions.written.load(SeqCst);
        let file = File::open(log)?;
        file.sync_data()?;
        let inode = file.metadata()?.ino();
        if last.replace((file, inode)).is_none_or(|(_, last)| last != inode) {
            File::open(log.parent().unwrap_or(log))?.sync_all()?;
        }
        if fs::metadata(previous).is_ok_and(|previous| previous.ino() != inode) {
            fs::remove_file(previous)?;
        }
        revisions.synced.store(revision, SeqCst);
        thread::sleep(SYNC_INTERVAL);
    }
}
