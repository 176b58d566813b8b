//! A member's data folder.
//!
//! ```text
//! etcd/      etcd's own data
//! learner    there for as long as this member certainly has no vote
//! seal       rewritten at each start; see the witness
//! lock       held by the keeper and by its etcd
//! ```

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use tokio::time::{Instant, sleep};

use super::decision::Disk;
use super::wal::Wal;

/// How long the etcd of a keeper that was just killed may take to die.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct DataDir {
    root: PathBuf,
    lock: File,
    pub wal: Wal,
}

impl DataDir {
    pub async fn open(root: &Path) -> anyhow::Result<Self> {
        let create = DirBuilder::new().recursive(true).mode(0o700).create(root);
        let lock = create
            .and_then(|()| File::create(root.join("lock")))
            .with_context(|| format!("cannot write to --dir {}", root.display()))?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        while lock.try_lock().is_err() {
            ensure!(Instant::now() < deadline, "another member is using {}", root.display());
            sleep(Duration::from_millis(10)).await;
        }
        Ok(Self { root: root.into(), lock, wal: wal_in(root) })
    }

    /// A process that is given this keeps the folder locked until it ends.
    pub fn share_lock(&self) -> io::Result<File> {
        self.lock.try_clone()
    }

    pub fn etcd_dir(&self) -> PathBuf {
        self.root.join("etcd")
    }

    pub fn seal(&self) -> PathBuf {
        self.root.join("seal")
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        let space = rustix::fs::statvfs(&self.root)?;
        Ok(space.f_bavail * space.f_frsize)
    }

    /// What the folder holds right now.
    pub fn inspect(&mut self) -> Disk {
        let log = self.wal.catch_up();
        match log {
            _ if self.root.join("learner").exists() => Disk::Learner,
            Ok(None) => Disk::Empty,
            Ok(Some(log)) if log.last.index > 0 => Disk::Voter(log),
            _ => Disk::Damaged,
        }
    }

    /// Forgets what was read, in case the files were changed while etcd was not running.
    pub fn reread(&mut self) {
        self.wal = wal_in(&self.root);
    }

    pub fn set_learner(&self, learner: bool) -> io::Result<()> {
        let path = self.root.join("learner");
        if learner {
            File::create(path)?;
        } else {
            ignore_missing(fs::remove_file(path))?;
        }
        File::open(&self.root)?.sync_all()
    }

    /// Deletes etcd's data, of which a majority has a better copy.
    pub fn wipe(&mut self) -> io::Result<()> {
        self.reread();
        ignore_missing(fs::remove_dir_all(self.etcd_dir()))
    }

    /// Moves etcd's data out of the way, as it may be the only copy of something.
    pub fn set_aside(&mut self) -> io::Result<()> {
        self.reread();
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
        let aside = self.root.join(format!("etcd.set-aside-{now}"));
        ignore_missing(fs::rename(self.etcd_dir(), &aside).map(|()| {
            tracing::warn!(
                "kept unusable data as {}; delete it if it is not needed",
                aside.display()
            );
        }))
    }
}

fn wal_in(root: &Path) -> Wal {
    Wal::new(root.join("etcd/member/wal"))
}

pub(super) fn ignore_missing(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
