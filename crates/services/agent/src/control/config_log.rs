//! The files behind [`meshgate_sync::follow::log`].
//!
//! Nothing is synced: the log need only outlive the process. After a power loss the witness is
//! of another boot, so whatever the disk kept is refused.

use std::fs::{self, File, OpenOptions};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::Context;
use meshgate_model::Revision;
use meshgate_sync::follow::Follower;
use meshgate_sync::follow::log::{Replay, Witness, header, needs_checkpoint, put_record};
use meshgate_wire::stream::{Batch, Frame, FrameKind};

use crate::folders::boot_id;

pub(super) struct ConfigLog {
    path: PathBuf,
    /// `None` once a write has failed.
    file: Option<File>,
    witness_file: File,
    witness: Witness,
    bytes: usize,
    /// About what a checkpoint would take.
    live_bytes: usize,
}

impl ConfigLog {
    /// Replays the log if it is current, and otherwise starts a new one.
    pub fn open(
        dir: &Path,
        witness_dir: &Path,
        name: &str,
        apply: impl FnMut(&Frame),
    ) -> anyhow::Result<(Self, Follower)> {
        let cannot_write = |dir: &Path| {
            format!("cannot write to {}; check that it is a folder of this user's", dir.display())
        };
        let witness_path = witness_dir.join("config.witness");
        let witness_file = fs::create_dir_all(witness_dir)
            .and_then(|()| private().open(&witness_path))
            .with_context(|| cannot_write(witness_dir))?;
        let owner = [&boot_id()?, name.as_bytes()].concat();
        let found = read_witness(&fs::read(&witness_path)?, &owner);
        // A new log goes on from the revision of the one that it replaces.
        let revision = found.map_or(Revision::ZERO, |witness| witness.revision);
        let fresh = Witness { log: RandomState::new().hash_one(name), revision };
        let mut log = Self {
            path: dir.join("config.log"),
            file: None,
            witness_file,
            witness: found.unwrap_or(fresh),
            bytes: 0,
            live_bytes: 0,
        };
        if let Some(follower) = found.and_then(|_| log.replay(apply)) {
            return Ok((log, follower));
        }
        log.witness = fresh;
        if found.is_none() {
            log.witness_file.set_len(0)?;
        }
        log.witness_file.write_all_at(
            &[&fresh.revision.0.to_le_bytes()[..], &fresh.log.to_le_bytes(), &owner].concat(),
            0,
        )?;
        fs::create_dir_all(dir)
            .and_then(|()| log.replace(&header(fresh.log)))
            .with_context(|| cannot_write(dir))?;
        Ok((log, Follower::after_loss(revision)))
    }

    fn replay(&mut self, apply: impl FnMut(&Frame)) -> Option<Follower> {
        let bytes = fs::read(&self.path).unwrap_or_default();
        let replay = Replay::read(&bytes, self.witness)
            .inspect_err(|why| tracing::warn!(path = %self.path.display(), %why, "refused the config log; catching up from a relay"))
            .ok()?;
        let file = private().append(true).open(&self.path).ok()?;
        file.set_len(replay.good_bytes as u64).ok()?;
        // A crash between the log and the witness left the witness behind what is about to be used.
        self.write_witness(replay.follower.revision()).ok()?;
        replay.batches.iter().flat_map(|batch| &batch.frames).for_each(apply);
        (self.file, self.bytes) = (Some(file), replay.good_bytes);
        self.live_bytes = replay.batches.first().map_or(0, snapshot_bytes);
        Some(replay.follower)
    }

    /// A full disk must not stop changes from taking effect. The witness still moves on, so the
    /// next start refuses the short log and catches up instead.
    pub fn append(&mut self, batch: &Batch) {
        if let Err(error) = self.write_record(batch) {
            tracing::error!(path = %self.path.display(), %error, "cannot log config; the next start needs a relay. Free some space and restart");
            self.file = None;
        }
        if self.write_witness(batch.revision).is_err() {
            self.file = None;
            let _ = fs::remove_file(&self.path);
        }
    }

    fn write_record(&mut self, batch: &Batch) -> io::Result<()> {
        if self.file.is_some() && needs_checkpoint(self.bytes, self.live_bytes) {
            let bytes = fs::read(&self.path)?;
            let checkpoint = Replay::read(&bytes, self.witness)
                .map_err(io::Error::other)?
                .checkpoint(self.witness.log);
            self.replace(&checkpoint)?;
        }
        let Some(file) = &mut self.file else { return Ok(()) };
        let mut record = Vec::with_capacity(
            batch.frames.iter().map(|frame| frame.entries.len() + 40).sum::<usize>() + 40,
        );
        put_record(&mut record, batch);
        self.bytes += record.len();
        self.live_bytes += snapshot_bytes(batch);
        file.write_all(&record)
    }

    fn write_witness(&mut self, revision: Revision) -> io::Result<()> {
        self.witness.revision = revision;
        self.witness_file.write_all_at(&revision.0.to_le_bytes(), 0)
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

/// The log holds tenants' tunnel keys.
fn private() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.write(true).create(true).mode(0o600);
    options
}

fn snapshot_bytes(batch: &Batch) -> usize {
    batch
        .frames
        .iter()
        .filter(|frame| frame.kind == FrameKind::Snapshot)
        .map(|frame| frame.entries.len())
        .sum()
}

/// The revision, the log's id, and then the boot and agent that the witness speaks for.
fn read_witness(bytes: &[u8], owner: &[u8]) -> Option<Witness> {
    let (revision, rest) = bytes.split_first_chunk()?;
    let (log, rest) = rest.split_first_chunk()?;
    (rest == owner).then(|| Witness {
        log: u64::from_le_bytes(*log),
        revision: Revision(u64::from_le_bytes(*revision)),
    })
}

#[cfg(test)]
mod tests {
    use meshgate_model::{TenantId, Version};

    use super::*;

    fn open(root: &Path) -> (ConfigLog, Revision) {
        let (log, follower) =
            ConfigLog::open(&root.join("data"), &root.join("witness"), "host-0", |_| {}).unwrap();
        (log, follower.revision())
    }

    fn append(log: &mut ConfigLog, n: u64, entries: &[u8]) {
        let kind = if n == 1 { FrameKind::Snapshot } else { FrameKind::Delta(Version(n - 1)) };
        let frames = vec![Frame { tenant: TenantId(1), kind, version: Version(n), entries }];
        log.append(&Batch { revision: Revision(n), stale_ms: 0, confirm: true, frames });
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
        let (data, witness) = (root.path().join("data"), root.path().join("witness"));
        let (mut log, _) = open(root.path());
        (1..=2).for_each(|n| append(&mut log, n, &[]));
        fs::remove_dir_all(&data).unwrap();
        for _ in 0..2 {
            let (_, follower) = ConfigLog::open(&data, &witness, "host-0", |_| {}).unwrap();
            assert_eq!((follower.revision(), follower.floor()), (Revision::ZERO, Revision(2)));
        }
    }

    #[test]
    fn rewriting_one_object_keeps_the_log_small() {
        let root = tempfile::tempdir().unwrap();
        let (mut log, _) = open(root.path());
        let entry = [&[1, 100][..], &[7; 100]].concat().repeat(100);
        (1..=1000).for_each(|n| append(&mut log, n, &entry));
        assert!(fs::metadata(&log.path).unwrap().len() < 2 << 20);
        assert_eq!(open(root.path()).1, Revision(1000));
    }
}
