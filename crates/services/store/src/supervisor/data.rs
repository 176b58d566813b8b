//! A member's data folder.
//!
//! ```text
//! etcd/                etcd's own data
//! etcd/member/owner    the name of the member that it belongs to
//! etcd/member/damaged  there once its database was found to differ from the others'
//! etcd/member/copied   there from when etcd is sent a database until every member has agreed with it
//! etcd/member/disputed there from when nobody can tell whose database is sound until all agree
//! etcd/member/alone    there from `force-start --alone` until the member serves
//! etcd/member/few      there while it has so few voters that old disks alone could be their majority
//! learner              there while the member catches up, and serves no client; see `Trial`
//! promoting            there while it may or may not have a vote
//! witnessed            there from when a witness is found ahead of the logs until the member serves
//! went-on              where the logs ended when members were given up, until those are back; see `WentOn`
//! given-up-TERM-INDEX/ a copy of `etcd/` from when this member returned with writes that the others lack
//! scratch/             a copy of `etcd/`, while that is being made or read
//! db.replaced          the last database that gave way, in case it was the sound one
//! db.disputed-TIME     each database that was replaced while nobody could tell whose was sound
//! token                names the store that this member is founding
//! seal                 rewritten at each start without a proof; see the rollback guard
//! seal.stamp           shows, after a reboot too, whether the seal is a copy
//! lock                 held by the supervisor, its etcd, and the process that writes the guard
//! ```

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use tokio::time::{Instant, sleep};

use super::database::applied_index;
use super::decision::{Disk, Log, WentOn};
use super::maintenance::LOW_DISK_BYTES;
use super::wal::Wal;
use super::witnesses::Heard;

const OWNER: &str = "etcd/member/owner";
const DAMAGED: &str = "etcd/member/damaged";
const COPIED: &str = "etcd/member/copied";
const DISPUTED: &str = "etcd/member/disputed";
const ALONE: &str = "etcd/member/alone";
const FEW_VOTERS: &str = "etcd/member/few";
const LEARNER: &str = "learner";
const PROMOTING: &str = "promoting";
const WITNESSED: &str = "witnessed";
const WENT_ON: &str = "went-on";
const REPLACED: &str = "db.replaced";
/// These two begin names.
pub(super) const DISPUTED_COPY: &str = "db.disputed-";
pub(super) const GIVEN_UP_COPY: &str = "given-up-";
const TOKEN: &str = "token";
const KEEPS_VOTE: &str = "keeps its vote\n";
/// How long the etcd of a supervisor that was just killed may take to die, and its guard to be written.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);

/// A file's inode number and change time. They survive a reboot, and no copying tool can set them.
pub(super) type Stamp = (u64, i64, i64);

/// Why a member serves no client yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Trial {
    /// It has a new identity, and certainly no vote.
    Learner,
    /// It has kept its identity and its vote, but its database is not checked, or its start was forced; see `check`.
    Probation,
}

/// Where things are in the folder.
#[derive(Clone)]
pub(super) struct Files(PathBuf);

impl Files {
    pub fn new(root: &Path) -> Self {
        Self(root.into())
    }

    pub fn root(&self) -> &Path {
        &self.0
    }

    pub fn etcd(&self) -> PathBuf {
        self.0.join("etcd")
    }

    pub fn wal(&self) -> PathBuf {
        self.0.join("etcd/member/wal")
    }

    /// The folder of the database.
    pub fn snapshots(&self) -> PathBuf {
        self.0.join("etcd/member/snap")
    }

    pub fn database(&self) -> PathBuf {
        self.0.join("etcd/member/snap/db")
    }

    pub fn seal(&self) -> PathBuf {
        self.0.join("seal")
    }

    pub fn owner(&self) -> PathBuf {
        self.0.join(OWNER)
    }

    /// The size of the database, with that of one that is arriving.
    pub fn database_bytes(&self) -> u64 {
        bytes_in(&self.snapshots())
    }

    pub fn used_bytes(&self) -> u64 {
        self.database_bytes() + bytes_in(&self.wal())
    }

    /// Copies the database and then the log, without the empty segments that etcd keeps ready.
    pub fn copy_to(&self, copy: &Self) -> io::Result<()> {
        for (from, to) in [(self.snapshots(), copy.snapshots()), (self.wal(), copy.wal())] {
            fs::create_dir_all(&to)?;
            for entry in fs::read_dir(from)? {
                let entry = entry?;
                if entry.path().extension().is_none_or(|it| it != "tmp") {
                    fs::copy(entry.path(), to.join(entry.file_name()))?;
                }
            }
        }
        Ok(())
    }

    /// Blocks for as long as the disk hangs.
    pub fn try_writing(&self) -> io::Result<()> {
        File::create(self.0.join("lock"))?.sync_all()
    }

    /// Changes with each database that etcd is sent. `None` unless it holds a copy.
    pub fn copy_stamp(&self) -> Option<Stamp> {
        stamp(&self.0.join(COPIED)).ok()
    }

    /// From now on the database is kept if another takes its place, also by etcd.
    pub fn note_dispute(&self) -> io::Result<()> {
        self.set(DISPUTED, Some(""))
    }

    /// Whether the database may be the only sound one, and so must never be deleted.
    pub fn must_keep_database(&self) -> bool {
        self.has(DISPUTED) && !self.has(COPIED) && self.database().exists()
    }

    /// Call it once every member has agreed with the database, which had this [stamp](Self::copy_stamp).
    pub fn note_agreement(&self, compared: Option<Stamp>) -> io::Result<()> {
        self.set(DISPUTED, None)?;
        if self.copy_stamp() == compared { self.set(COPIED, None) } else { Ok(()) }
    }

    fn has(&self, name: &str) -> bool {
        self.0.join(name).exists()
    }

    fn read(&self, name: &str) -> Option<String> {
        fs::read_to_string(self.0.join(name)).ok()
    }

    /// Writes or removes a file for good, and never leaves part of it.
    fn set(&self, name: &str, text: Option<&str>) -> io::Result<()> {
        if self.read(name).as_deref() == text {
            return Ok(());
        }
        let (path, draft) = (self.0.join(name), self.0.join("draft"));
        let folder = path.parent().unwrap_or(&self.0);
        if let Some(text) = text {
            DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
            fs::write(&draft, text)?;
            File::open(&draft)?.sync_all()?;
            fs::rename(draft, &path)?;
        } else {
            fs::remove_file(&path)?;
        }
        File::open(folder)?.sync_all()
    }
}

pub(super) struct DataDir {
    pub files: Files,
    pub wal: Wal,
    /// What the database had applied when etcd last did not run.
    applied_index: u64,
    name: String,
    lock: File,
    fresh_token: u64,
}

impl DataDir {
    /// The folder of the member called `name`.
    pub async fn open(root: &Path, name: &str) -> anyhow::Result<Self> {
        let create = DirBuilder::new().recursive(true).mode(0o700).create(root);
        let lock = create
            .and_then(|()| File::create(root.join("lock")))
            .with_context(|| format!("cannot write to --dir {}", root.display()))?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        while lock.try_lock().is_err() {
            ensure!(Instant::now() < deadline, "another member is using {}", root.display());
            sleep(Duration::from_millis(10)).await;
        }
        let files = Files::new(root);
        let (wal, fresh_token) = (Wal::new(files.wal()), rand::random());
        Ok(Self { files, wal, applied_index: 0, name: name.into(), lock, fresh_token })
    }

    /// A process that is given this keeps the folder locked until it ends.
    pub fn share_lock(&self) -> io::Result<File> {
        self.lock.try_clone()
    }

    /// Gives the seal a stamp that no earlier copy has, and claims the data.
    pub fn reseal(&self) -> io::Result<()> {
        File::create(self.files.seal())?.sync_all()?;
        self.claim()
    }

    /// Notes that the data is this member's, and the seal the original.
    pub fn claim(&self) -> io::Result<()> {
        self.files.set(OWNER, Some(&self.name))?;
        self.files.set("seal.stamp", Some(&format!("{:?}", stamp(&self.files.seal())?)))
    }

    /// Whether no copying tool seems to have touched the files. That is a hint, and no proof: a
    /// snapshot of the whole disk passes.
    pub fn looks_original(&self) -> bool {
        let found = stamp(&self.files.seal()).ok().map(|seal| format!("{seal:?}"));
        found.is_some()
            && found == self.files.read("seal.stamp")
            && is_as_written(&self.wal.path(self.wal.mark()))
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        let space = rustix::fs::statvfs(self.files.root())?;
        Ok(space.f_bavail * space.f_frsize)
    }

    /// What the folder holds right now.
    pub fn inspect(&mut self) -> Disk {
        let log = self.wal.catch_up();
        let is_anothers = self.files.read(OWNER).is_some_and(|owner| owner != self.name);
        match log {
            _ if self.trial() == Some(Trial::Learner) => Disk::Learner,
            Ok(None) => Disk::Empty,
            _ if is_anothers || self.files.has(DAMAGED) => Disk::Damaged,
            Ok(Some(log)) if log.last.index > 0 => Disk::Voter(log),
            // A founder that was killed before its first entry.
            Ok(Some(Log { term: 0, .. })) if self.wal.is_newborn() => Disk::Empty,
            _ => Disk::Damaged,
        }
    }

    /// Forgets what was read, in case the files were changed while etcd was not running.
    pub fn reread(&mut self) {
        self.wal = Wal::new(self.files.wal());
        self.applied_index = applied_index(&self.files.database()).unwrap_or(0);
    }

    /// See [`Report::has_short_log`](super::decision::Report::has_short_log).
    pub fn has_short_log(&self) -> bool {
        self.wal.log().last.index < self.applied_index
    }

    fn forget_files(&mut self) {
        (self.wal, self.applied_index) = (Wal::new(self.files.wal()), 0);
    }

    pub fn trial(&self) -> Option<Trial> {
        let text = self.files.read(LEARNER)?;
        Some(if text == KEEPS_VOTE { Trial::Probation } else { Trial::Learner })
    }

    pub fn set_trial(&self, trial: Option<Trial>) -> io::Result<()> {
        let text = trial.map(|trial| if trial == Trial::Probation { KEEPS_VOTE } else { "" });
        self.files.set(LEARNER, text)
    }

    pub fn is_promoting(&self) -> bool {
        self.files.has(PROMOTING)
    }

    pub fn set_promoting(&self, promoting: bool) -> io::Result<()> {
        self.files.set(PROMOTING, promoting.then_some(""))
    }

    pub fn went_on(&self) -> WentOn {
        self.files.read(WENT_ON).and_then(|it| serde_json::from_str(&it).ok()).unwrap_or_default()
    }

    pub fn change_went_on(&self, change: impl FnOnce(&mut WentOn)) -> io::Result<()> {
        let mut went_on = self.went_on();
        change(&mut went_on);
        let text = serde_json::to_string(&went_on)?;
        self.files.set(WENT_ON, went_on.iter().any(Option::is_some).then_some(&text))
    }

    pub fn witnessed(&self) -> Heard {
        self.files.read(WITNESSED).and_then(|it| serde_json::from_str(&it).ok()).unwrap_or_default()
    }

    pub fn set_witnessed(&self, heard: &Heard) -> io::Result<()> {
        self.files.set(WITNESSED, Some(&serde_json::to_string(heard)?))
    }

    pub fn set_damaged(&self) -> io::Result<()> {
        self.files.set(DAMAGED, Some(""))
    }

    /// Marks the whole log as committed, as etcd would otherwise drop its end when it starts alone.
    /// From then on the disk is good for nothing else.
    pub fn prepare_to_start_alone(&mut self) -> io::Result<()> {
        self.files.set(ALONE, Some(""))?;
        self.set_few_voters(true)?;
        self.wal.commit_all(&self.files.root().join("wal.before-alone"))
    }

    pub fn has_few_voters(&self) -> bool {
        self.files.has(FEW_VOTERS)
    }

    pub fn set_few_voters(&self, are_few: bool) -> io::Result<()> {
        self.files.set(FEW_VOTERS, are_few.then_some(""))
    }

    pub fn must_start_alone(&self) -> bool {
        self.files.has(ALONE)
    }

    /// Removes what only a start needs. Call it when the member votes and has a leader.
    pub fn settle(&mut self) -> io::Result<()> {
        // The next store that this member founds must be another.
        self.fresh_token = rand::random();
        [PROMOTING, ALONE, TOKEN, WITNESSED]
            .into_iter()
            .try_for_each(|name| self.files.set(name, None))
    }

    /// That of an interrupted founding, or else a random number.
    pub fn token(&self) -> u64 {
        self.files.read(TOKEN).and_then(|text| text.parse().ok()).unwrap_or(self.fresh_token)
    }

    pub fn set_token(&self, token: u64) -> io::Result<()> {
        self.files.set(TOKEN, Some(&token.to_string()))
    }

    /// Deletes etcd's data, of which a majority has a better copy.
    pub fn wipe(&mut self) -> io::Result<()> {
        self.forget_files();
        // Damage that was copied can outvote a sound database. The member needs room for the next one first.
        let has_room = |free| free > 3 * self.files.database_bytes() + LOW_DISK_BYTES;
        if self.files.must_keep_database() {
            let kept = self.files.root().join(format!("{DISPUTED_COPY}{}", now_ms()));
            fs::rename(self.files.database(), &kept)?;
            File::open(self.files.root())?.sync_all()?;
            tracing::warn!("kept the disputed database as {}", kept.display());
        } else if self.files.has(DAMAGED) {
            let kept = self.files.root().join(REPLACED);
            if self.free_bytes().is_ok_and(has_room)
                && fs::rename(self.files.database(), &kept).is_ok()
            {
                tracing::warn!(
                    "kept the database as {}; delete it if it is not needed",
                    kept.display()
                );
            }
        }
        ignore_missing(fs::remove_dir_all(self.files.etcd()))
    }

    /// Moves etcd's data out of the way, as it may be the only copy of something.
    pub fn set_aside(&mut self) -> io::Result<()> {
        // The next store's logs begin anew.
        self.files.set(WENT_ON, None)?;
        if self.files.used_bytes() == 0 {
            return self.wipe();
        }
        self.forget_files();
        let aside = self.files.root().join(format!("etcd.set-aside-{}", now_ms()));
        fs::rename(self.files.etcd(), &aside)?;
        tracing::warn!("kept unusable data as {}; delete it if it is not needed", aside.display());
        Ok(())
    }
}

fn now_ms() -> u128 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis()
}

pub(super) fn stamp(path: &Path) -> io::Result<Stamp> {
    let file = fs::metadata(path)?;
    Ok((file.ino(), file.ctime(), file.ctime_nsec()))
}

/// Whether the last thing done to a file was a write. A tool that restores its time shows here.
pub(super) fn is_as_written(path: &Path) -> bool {
    fs::metadata(path)
        .is_ok_and(|it| (it.mtime(), it.mtime_nsec()) == (it.ctime(), it.ctime_nsec()))
}

fn bytes_in(folder: &Path) -> u64 {
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    files.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
}

pub(super) fn ignore_missing(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::supervisor::wal::tests::{FIRST_SEGMENT, segment};

    async fn with_log(root: &Path, name: &str, segment_name: &str, log: &[u8]) -> DataDir {
        let data = DataDir::open(root, name).await.unwrap();
        fs::create_dir_all(data.files.wal()).unwrap();
        fs::write(data.files.wal().join(segment_name), [log, &[0; 4096]].concat()).unwrap();
        data
    }

    #[tokio::test]
    async fn a_log_that_never_had_an_entry_is_an_empty_disk_and_one_that_lost_them_is_not() {
        let mut ruined = segment([1, 2]);
        ruined[12] ^= 1;
        let later = "0000000000000007-0000000000000900.wal";
        for (name, log, expected) in [
            (FIRST_SEGMENT, Vec::new(), Disk::Empty),
            (FIRST_SEGMENT, ruined, Disk::Damaged),
            (later, Vec::new(), Disk::Damaged),
        ] {
            let root = tempfile::tempdir().unwrap();
            assert_eq!(with_log(root.path(), "a", name, &log).await.inspect(), expected);
        }
    }

    #[tokio::test]
    async fn no_disputed_database_is_deleted_or_overwritten_by_the_next() {
        let root = tempfile::tempdir().unwrap();
        let mut data = DataDir::open(root.path(), "a").await.unwrap();
        for contents in ["first", "second"] {
            fs::create_dir_all(data.files.snapshots()).unwrap();
            fs::write(data.files.database(), contents).unwrap();
            data.files.note_dispute().unwrap();
            data.wipe().unwrap();
            sleep(Duration::from_millis(2)).await;
        }
        let kept = fs::read_dir(root.path()).unwrap().flatten().map(|it| it.path());
        let mut kept =
            Vec::from_iter(kept.flat_map(fs::read_to_string).filter(|it| !it.is_empty()));
        kept.sort();
        assert_eq!(kept, ["first", "second"]);
    }

    #[tokio::test]
    async fn another_members_disk_is_damaged() {
        let root = tempfile::tempdir().unwrap();
        let mut data = with_log(root.path(), "a", FIRST_SEGMENT, &segment([1])).await;
        data.reseal().unwrap();
        assert!(matches!(data.inspect(), Disk::Voter(_)));
        drop(data);
        assert_eq!(DataDir::open(root.path(), "b").await.unwrap().inspect(), Disk::Damaged);
    }
}
