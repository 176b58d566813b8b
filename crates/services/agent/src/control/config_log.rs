//! The files behind [`meshgate_sync::follow::log`].
//!
//! A batch is written before it is used, which is enough to outlive the process. The [`Flusher`]
//! syncs it afterwards, so a power loss takes only the last moment's changes.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::Context;
use meshgate_model::Revision;
use meshgate_sync::follow::Follower;
use meshgate_sync::follow::log::{
    Replay, RollbackGuard, Stage, first_config, header, needs_checkpoint, put_record,
};
use meshgate_wire::stream::{Batch, Update, UpdateKind};

use super::{ControlOptions, flusher::Flusher};
use crate::folders::boot_id;

/// In the order of their numbers in the rollback guard file.
const STAGES: [Stage; 3] = [Stage::Waiting, Stage::Unconfirmed, Stage::Confirmed];

pub(super) struct ConfigLog {
    path: PathBuf,
    /// A hard link to the log as it was before the last checkpoint. It is kept until the new log has
    /// been synced, because until then a power loss could destroy that.
    previous: PathBuf,
    /// `None` once a write has failed.
    file: Option<File>,
    flusher: Option<Flusher>,
    guard_file: File,
    guard: RollbackGuard,
    /// A log that was found after a boot, until it is used.
    saved: Option<Vec<u8>>,
    bytes: usize,
    /// Roughly how large the log would be just after a checkpoint.
    live_bytes: usize,
}

impl ConfigLog {
    /// Replays the log into `apply` if its rollback guard shows it to be current, and starts a new log
    /// if it is an old copy. After a reboot there is no guard to tell which it is, so the log is set
    /// aside for [`use_saved`](Self::use_saved).
    pub fn open(
        options: &ControlOptions,
        apply: impl FnOnce(&[Update]),
    ) -> anyhow::Result<(Self, Follower)> {
        let ControlOptions { dir, runtime_dir, name, .. } = options;
        let cannot_write = |dir: &Path| {
            format!("cannot write to {}; check that it is a folder of this user's", dir.display())
        };
        let make = |dir| DirBuilder::new().recursive(true).mode(0o700).create(dir);
        let guard_path = runtime_dir.join("config.guard");
        let guard_file = make(runtime_dir)
            .and_then(|()| private().open(&guard_path))
            .with_context(|| cannot_write(runtime_dir))?;
        let owner = [&boot_id()?, name.as_bytes()].concat();
        let (path, previous) = (dir.join("config.log"), dir.join("config.previous"));
        let mut found = read_guard(&fs::read(&guard_path)?, &owner);
        if found.is_none() {
            guard_file.set_len(0)?;
            found = find_saved(&path, &previous, name).with_context(|| cannot_write(dir))?;
        }
        let fresh = RollbackGuard::for_new_log(name, rand::random(), found);
        let (guard, (file, flusher, saved, bytes, live_bytes)) =
            (found.unwrap_or(fresh), Default::default());
        let mut log =
            Self { path, previous, file, flusher, guard_file, guard, saved, bytes, live_bytes };
        let follower = match found.and_then(|_| log.replay(apply)) {
            Some(follower) => follower,
            None => {
                log.guard = fresh;
                log.write_guard()?;
                let _ = fs::remove_file(&log.previous);
                make(dir)
                    .and_then(|()| log.replace(&header(fresh.log)))
                    .with_context(|| cannot_write(dir))?;
                Follower::after_loss(fresh)
            }
        };
        log.guard_file.write_all_at(&owner, GUARD_HEAD_BYTES as u64)?;
        // A process that died in a checkpoint may have left the link without replacing the log.
        let inode = |path| fs::metadata(path).ok().map(|file| file.ino());
        if inode(&log.previous) == inode(&log.path) {
            fs::remove_file(&log.previous)?;
        }
        if options.sync {
            let flusher = Flusher::start(log.path.clone(), log.previous.clone())?;
            log.flusher.insert(flusher).written(follower.revision());
        }
        Ok((log, follower))
    }

    fn replay(&mut self, apply: impl FnOnce(&[Update])) -> Option<Follower> {
        let bytes = fs::read(&self.path).unwrap_or_default();
        let replay = Replay::read(&bytes, self.guard)
            .inspect_err(|why| tracing::warn!(path = %self.path.display(), %why, "refused the config log; catching up from a relay"))
            .ok()?;
        let file = private().append(true).open(&self.path).ok()?;
        file.set_len(replay.good_bytes as u64).ok()?;
        // A crash between the two writes may have left the guard behind the log that is about to be used.
        self.guard.revision = replay.follower.revision();
        self.write_guard().ok()?;
        if self.guard.stage > Stage::Waiting {
            apply(&all_updates(&replay));
        } else if !replay.batches.is_empty() {
            self.saved = Some(bytes.clone());
        }
        (self.file, self.bytes) = (Some(file), replay.good_bytes);
        self.live_bytes = replay.batches.first().map_or(0, snapshot_bytes);
        Some(replay.follower)
    }

    /// Whether it has config from before a boot that is not in use yet.
    pub fn has_saved(&self) -> bool {
        self.saved.is_some()
    }

    /// Puts that config into use, together with a relay's `first` batch, which it logs.
    pub fn use_saved(&mut self, first: Option<&Batch>, apply: impl FnOnce(&[Update])) {
        let config = first_config(&self.saved.take().unwrap_or_default(), self.guard, first);
        let Ok(replay) = Replay::read(&config, self.guard) else { return };
        self.guard.stage = Stage::Unconfirmed;
        // If this fails, the next start only waits for a relay again.
        let _ = self.write_guard();
        first.into_iter().for_each(|batch| self.append(batch));
        apply(&all_updates(&replay));
    }

    /// A full disk must not stop changes from taking effect. The rollback guard still moves on, so the
    /// next start refuses the short log and catches up instead.
    pub fn append(&mut self, batch: &Batch) {
        if let Err(error) = self.write_record(batch) {
            tracing::error!(path = %self.path.display(), %error, "cannot log config; the next start needs a relay. Free some space and restart");
            self.file = None;
        }
        self.guard.advance(batch);
        if self.write_guard().is_err() {
            self.file = None;
            let _ = fs::remove_file(&self.path);
        }
        if let Some(flusher) = self.flusher.as_ref().filter(|_| self.file.is_some()) {
            flusher.written(batch.revision);
        }
    }

    /// The revision up to which `follower`'s config is on disk. Heartbeats raise the revision without
    /// being logged, so once the whole log is synced this is the follower's own revision.
    pub fn synced(&self, follower: &Follower) -> Revision {
        let synced = self.flusher.as_ref().map_or(Revision::ZERO, Flusher::synced);
        if synced >= self.guard.revision { follower.revision() } else { synced }
    }

    fn write_record(&mut self, batch: &Batch) -> io::Result<()> {
        if self.file.is_some() && needs_checkpoint(self.bytes, self.live_bytes) {
            self.checkpoint()?;
        }
        let Some(file) = &mut self.file else { return Ok(()) };
        let mut record = Vec::with_capacity(
            batch.updates.iter().map(|update| update.entries.len() + 40).sum::<usize>() + 40,
        );
        put_record(&mut record, batch);
        self.bytes += record.len();
        self.live_bytes += snapshot_bytes(batch);
        file.write_all(&record)
    }

    /// Rewrites the log as one snapshot per tenant, so that it does not grow without bound.
    fn checkpoint(&mut self) -> io::Result<()> {
        if self.flusher.is_some() {
            let linked = fs::hard_link(&self.path, &self.previous);
            if linked.is_err_and(|error| error.kind() == io::ErrorKind::AlreadyExists) {
                // The last checkpoint is not on disk yet.
                return Ok(());
            }
        }
        let bytes = fs::read(&self.path)?;
        let replay = Replay::read(&bytes, self.guard).map_err(io::Error::other)?;
        self.replace(&replay.checkpoint(self.guard.log))
    }

    fn write_guard(&self) -> io::Result<()> {
        let RollbackGuard { revision, log, stage } = self.guard;
        let head = [revision.0, log, stage as u64].map(u64::to_le_bytes);
        self.guard_file.write_all_at(head.as_flattened(), 0)
    }

    fn replace(&mut self, contents: &[u8]) -> io::Result<()> {
        let next = self.path.with_extension("next");
        let mut file = private().truncate(true).open(&next)?;
        file.write_all(contents)?;
        fs::rename(&next, &self.path)?;
        (self.file, self.bytes, self.live_bytes) = (Some(file), contents.len(), contents.len());
        Ok(())
    }
}

/// After a boot: leaves the newer of the two logs at `path`, and gives a rollback guard for it.
fn find_saved(path: &Path, previous: &Path, name: &str) -> io::Result<Option<RollbackGuard>> {
    let read = |path| RollbackGuard::for_saved_log(name, &fs::read(path).unwrap_or_default());
    let (latest, earlier) = (read(path), read(previous));
    if earlier.map(|it| it.revision) > latest.map(|it| it.revision) {
        fs::rename(previous, path)?;
        return Ok(earlier);
    }
    Ok(latest)
}

/// Options for a file that only this user may read, because the log holds tenants' tunnel keys.
fn private() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.write(true).create(true).mode(0o600);
    options
}

fn all_updates<'a>(replay: &Replay<'a>) -> Vec<Update<'a>> {
    replay.batches.iter().flat_map(|batch| &batch.updates).copied().collect()
}

fn snapshot_bytes(batch: &Batch) -> usize {
    batch
        .updates
        .iter()
        .filter(|update| update.kind == UpdateKind::Snapshot)
        .map(|update| update.entries.len())
        .sum()
}

const GUARD_HEAD_BYTES: usize = 3 * 8;

/// A guard file holds the revision, the log's id and the stage, followed by its `owner`: the boot id
/// and the agent's name. Returns `None` for the guard of another boot or another agent.
fn read_guard(bytes: &[u8], owner: &[u8]) -> Option<RollbackGuard> {
    let (head, rest) = bytes.split_at_checked(GUARD_HEAD_BYTES)?;
    let mut words = head.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
    let (revision, log, stage) = (Revision(words.next()?), words.next()?, words.next()?);
    let stage = *STAGES.get(usize::try_from(stage).ok()?)?;
    (rest == owner).then_some(RollbackGuard { log, revision, stage })
}

#[cfg(test)]
mod tests {
    use meshgate_model::{HostRole, Id, Object, Secret, TenantId, Trust, Version};
    use meshgate_wire::stream::put_entry;

    use super::*;

    fn options(root: &Path) -> ControlOptions {
        ControlOptions {
            name: "host-0".into(),
            relays: Vec::new(),
            credentials: PathBuf::new(),
            dir: root.join("data"),
            sync: false,
            role: HostRole::Host,
            runtime_dir: root.join("runtime"),
            apply_log: None,
        }
    }

    fn open(root: &Path) -> (ConfigLog, Revision) {
        let (log, follower) = ConfigLog::open(&options(root), |_| {}).unwrap();
        (log, follower.revision())
    }

    fn append(log: &mut ConfigLog, n: u64, entries: &[u8]) {
        let kind = if n == 1 { UpdateKind::Snapshot } else { UpdateKind::Delta(Version(n - 1)) };
        let updates = vec![Update { tenant: TenantId(1), kind, version: Version(n), entries }];
        log.append(&Batch {
            revision: Revision(n),
            stale_ms: 0,
            confirm: true,
            current: true,
            updates,
        });
    }

    #[test]
    fn a_restart_resumes_and_an_old_copy_does_not() {
        let root = tempfile::tempdir().unwrap();
        let (mut log, _) = open(root.path());
        append(&mut log, 1, &[]);
        let old = fs::read(&log.path).unwrap();
        append(&mut log, 2, &[]);
        assert_eq!(open(root.path()).1, Revision(2));
        fs::write(&log.path, old).unwrap();
        assert_eq!(open(root.path()).1, Revision::ZERO);
    }

    #[test]
    fn the_revision_of_a_lost_log_outlasts_further_restarts() {
        let root = tempfile::tempdir().unwrap();
        let (mut log, _) = open(root.path());
        (1..=2).for_each(|n| append(&mut log, n, &[]));
        fs::remove_dir_all(root.path().join("data")).unwrap();
        for _ in 0..2 {
            let (_, follower) = ConfigLog::open(&options(root.path()), |_| {}).unwrap();
            assert_eq!((follower.revision(), follower.floor()), (Revision::ZERO, Revision(2)));
        }
    }

    #[test]
    fn a_power_loss_that_empties_a_new_checkpoint_leaves_the_log_before_it() {
        let root = tempfile::tempdir().unwrap();
        let (mut log, _) = open(root.path());
        (1..=2).for_each(|n| append(&mut log, n, &[]));
        // A flusher that never gets to this log.
        log.flusher = Flusher::start(root.path().join("none"), root.path().join("none")).ok();
        log.checkpoint().unwrap();
        fs::write(&log.path, "").unwrap();
        fs::remove_dir_all(root.path().join("runtime")).unwrap();
        let (mut log, follower) = ConfigLog::open(&options(root.path()), |_| panic!()).unwrap();
        assert_eq!((follower.revision(), follower.trust()), (Revision(2), Trust::Saved));
        let mut versions = Vec::new();
        log.use_saved(None, |updates| versions.extend(updates.iter().map(|update| update.version)));
        assert_eq!(versions, [Version(2)]);
    }

    #[test]
    fn rewriting_one_object_keeps_the_log_small() {
        let root = tempfile::tempdir().unwrap();
        let (mut log, _) = open(root.path());
        let mut entry = Vec::new();
        put_entry(&mut entry, Id(1), Some(&Object::Secret(Secret([7; 16]))));
        let entry = entry.repeat(400);
        (1..=1000).for_each(|n| append(&mut log, n, &entry));
        assert!(fs::metadata(&log.path).unwrap().len() < 2 << 20);
        assert_eq!(open(root.path()).1, Revision(1000));
    }
}
