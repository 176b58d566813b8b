//! A member's data folder.
//!
//! ```text
//! etcd/      etcd's own data
//! learner    there for as long as this member certainly has no vote
//! promoting  there while it may or may not have one
//! token      names the store that this member would found
//! quorum     which members were out of touch; see `quorum`
//! seal       rewritten at each start; see the rollback guard
//! lock       held by the supervisor and by its etcd
//! ```

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::decision::Disk;
use super::quorum::LastQuorum;
use super::wal::Wal;

const WAL_DIR: &str = "etcd/member/wal";
/// How long the etcd of a supervisor that was just killed may take to die.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);

/// A file's inode number and change time. They survive a reboot, and no copying tool can set them.
pub(super) type Stamp = (u64, i64, i64);

/// The file `quorum`. It names the files that it was written beside.
#[derive(Serialize, Deserialize)]
struct SavedQuorum {
    seal: Stamp,
    /// Of a file that is rewritten with each record, so that no file-level restore brings one back.
    #[serde(default)]
    own_seal: Stamp,
    wal_inode: u64,
    /// The name and inode of the log's last segment. `rsync` keeps folders and replaces files.
    #[serde(default)]
    segment: (String, u64),
    record: LastQuorum,
}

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

    pub fn seal_stamp(&self) -> io::Result<Stamp> {
        stamp(&self.seal())
    }

    /// Gives the seal a new stamp, so that copies made before now no longer match it.
    pub fn reseal(&self) -> io::Result<()> {
        let record = self.last_quorum();
        File::create(self.seal())?.sync_all()?;
        record.map_or(Ok(()), |record| self.save_last_quorum(record))
    }

    /// `None` if there is no record, or if this folder is a copy of the one that it was saved in.
    pub fn last_quorum(&self) -> Option<LastQuorum> {
        let saved: SavedQuorum =
            serde_json::from_slice(&fs::read(self.root.join("quorum")).ok()?).ok()?;
        let found = (self.seal_stamp().ok()?, self.wal_inode().ok()?);
        let (name, inode) = &saved.segment;
        // A record from before these two fields counts until the next start writes it again.
        let has_files = saved.own_seal == Stamp::default()
            || stamp(&self.root.join("quorum.seal")).ok()? == saved.own_seal
                && self.segment_inode(name).ok()? == *inode;
        (has_files && found == (saved.seal, saved.wal_inode)).then_some(saved.record)
    }

    /// If this fails, no record is left: an outdated one could let a member start too early.
    pub fn save_last_quorum(&self, record: LastQuorum) -> io::Result<()> {
        let (path, draft) = (self.root.join("quorum"), self.root.join("quorum.draft"));
        let save = || {
            let own_seal = self.root.join("quorum.seal");
            let flags = |it: LastQuorum| it.0.map(|peer| peer.unreachable);
            if !own_seal.exists() || self.last_quorum().map(flags) != Some(flags(record)) {
                File::create(&own_seal)?.sync_all()?;
            }
            let (seal, own_seal) = (self.seal_stamp()?, stamp(&own_seal)?);
            let name = self.wal.mark().segment.clone();
            let segment = (name.clone(), self.segment_inode(&name)?);
            let saved =
                SavedQuorum { seal, own_seal, wal_inode: self.wal_inode()?, segment, record };
            let mut file = File::create(&draft)?;
            file.write_all(&serde_json::to_vec(&saved)?)?;
            file.sync_all()?;
            fs::rename(&draft, &path)
        };
        let saved = save().inspect_err(|_| drop(fs::remove_file(&path)));
        saved.and(File::open(&self.root)?.sync_all())
    }

    fn wal_inode(&self) -> io::Result<u64> {
        Ok(fs::metadata(self.root.join(WAL_DIR))?.ino())
    }

    fn segment_inode(&self, name: &str) -> io::Result<u64> {
        Ok(fs::metadata(self.root.join(WAL_DIR).join(name))?.ino())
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

    pub fn is_promoting(&self) -> bool {
        self.root.join("promoting").exists()
    }

    pub fn set_promoting(&self, promoting: bool) -> io::Result<()> {
        let path = self.root.join("promoting");
        if promoting { File::create(path).map(drop) } else { ignore_missing(fs::remove_file(path)) }
    }

    /// A random number that stays with this folder.
    pub fn token(&self) -> u64 {
        let path = self.root.join("token");
        let saved = fs::read_to_string(&path).ok().and_then(|text| text.parse().ok());
        saved.unwrap_or_else(|| {
            let token: u64 = rand::random();
            let _ = self.set_token(token);
            token
        })
    }

    pub fn set_token(&self, token: u64) -> io::Result<()> {
        let (path, draft) = (self.root.join("token"), self.root.join("token.draft"));
        fs::write(&draft, token.to_string())?;
        File::open(&draft)?.sync_all()?;
        fs::rename(draft, path)?;
        File::open(&self.root)?.sync_all()
    }

    fn forget_log(&mut self) -> io::Result<()> {
        self.reread();
        ignore_missing(fs::remove_file(self.root.join("quorum")))
    }

    /// Deletes etcd's data, of which a majority has a better copy.
    pub fn wipe(&mut self) -> io::Result<()> {
        self.forget_log()?;
        ignore_missing(fs::remove_dir_all(self.etcd_dir()))
    }

    /// Moves etcd's data out of the way, as it may be the only copy of something.
    pub fn set_aside(&mut self) -> io::Result<()> {
        self.forget_log()?;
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

fn stamp(path: &Path) -> io::Result<Stamp> {
    let file = fs::metadata(path)?;
    Ok((file.ino(), file.ctime(), file.ctime_nsec()))
}

fn wal_in(root: &Path) -> Wal {
    Wal::new(root.join(WAL_DIR))
}

pub(super) fn ignore_missing(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
