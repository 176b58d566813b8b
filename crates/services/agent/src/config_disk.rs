//! The files in `--config-dir`: a copy of the config log, and a note of the last boot.
//!
//! The disk is only a cache. It may be full, read-only or stalled, so only threads that nothing
//! waits for may touch it. A start needs two answers from it, and does without them if they are late.

use std::{
    fs::{self, DirBuilder, File, OpenOptions},
    io,
    os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::Duration,
};

/// How long a start waits for the disk to read, and to write. Together they fit in promise 1.
const READ_WAIT: Duration = Duration::from_secs(2);
const WRITE_WAIT: Duration = Duration::from_millis(500);
const SHORT_WAIT: Duration = Duration::from_millis(100);

const STACK_BYTES: usize = 128 << 10;

#[derive(Clone, Debug)]
pub struct ConfigDisk {
    pub dir: PathBuf,
}

/// What an earlier agent left on the disk. A part that cannot be read is empty.
#[derive(Default)]
pub struct Saved {
    /// The boot that it ran in.
    pub boot: Vec<u8>,
    pub log: Vec<u8>,
}

impl ConfigDisk {
    pub fn log_path(&self) -> PathBuf {
        self.dir.join("config.log")
    }

    fn note_path(&self) -> PathBuf {
        self.dir.join("last.boot")
    }

    pub fn read_in_time(&self) -> Saved {
        let read = |disk: Self| Saved {
            boot: fs::read(disk.note_path()).unwrap_or_default(),
            log: fs::read(disk.log_path()).unwrap_or_default(),
        };
        self.within(READ_WAIT, read).unwrap_or_else(|| {
            tracing::error!(dir = %self.dir.display(), "the config disk does not answer; starting without it");
            Saved::default()
        })
    }

    /// Another file of that folder.
    pub fn read_file_in_time(&self, name: &'static str) -> Option<Vec<u8>> {
        self.within(READ_WAIT, move |disk| fs::read(disk.dir.join(name)).ok())?
    }

    /// The same for one that the start can well do without.
    pub fn read_file_if_quick(&self, name: &'static str) -> Option<Vec<u8>> {
        self.within(SHORT_WAIT, move |disk| fs::read(disk.dir.join(name)).ok())?
    }

    /// Returns whether the note is known to have been written.
    pub fn note_boot_in_time(&self, boot: Vec<u8>) -> bool {
        self.within(WRITE_WAIT, move |disk| disk.note_boot(&boot).is_ok()) == Some(true)
    }

    /// This blocks. It also makes the folder.
    pub fn note_boot(&self, boot: &[u8]) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.dir)?;
        overwrite(&self.note_path(), boot)
    }

    fn within<T: Send + 'static>(
        &self,
        limit: Duration,
        work: impl FnOnce(Self) -> T + Send + 'static,
    ) -> Option<T> {
        let (disk, (done, result)) = (self.clone(), mpsc::sync_channel(1));
        spawn(move || drop(done.send(work(disk)))).ok()?;
        result.recv_timeout(limit).ok()
    }
}

/// Starts a thread that may touch the disk.
pub fn spawn(work: impl FnOnce() + Send + 'static) -> io::Result<thread::Thread> {
    let builder = thread::Builder::new().name("config-disk".into()).stack_size(STACK_BYTES);
    Ok(builder.spawn(work)?.thread().clone())
}

/// Opens a file that only this user may read, because the log holds tenants' tunnel keys.
pub fn open_private(path: &Path, truncate: bool) -> io::Result<File> {
    OpenOptions::new().read(true).write(true).create(true).truncate(truncate).mode(0o600).open(path)
}

/// Writes a small file in place, which needs no new room if it exists.
pub fn overwrite(path: &Path, contents: &[u8]) -> io::Result<()> {
    let file = open_private(path, false)?;
    file.write_all_at(contents, 0)?;
    file.set_len(contents.len() as u64)
}
