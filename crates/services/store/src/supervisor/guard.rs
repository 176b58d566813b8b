//! Proof, kept outside the data, that the data is what this member last wrote.
//!
//! A count of starts would miss a copy taken during the last run. So the rollback guard holds two things:
//!
//! - how far the log was written, which catches any copy but one from the last instant;
//! - the inodes of the log and of a seal file, and the seal's change time. No copying tool can
//!   reproduce those, so they catch a copy of any age.
//!
//! It is not synced, so it counts only until the machine reboots.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::data::{DataDir, Stamp, ignore_missing};
use super::wal::Mark;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct Evidence {
    boot_id: String,
    seal: Stamp,
    segment_inode: u64,
    mark: Mark,
}

pub(super) struct RollbackGuard {
    path: PathBuf,
    boot_id: String,
    recorded: Option<Mark>,
}

impl RollbackGuard {
    pub fn open(dir: &Path, name: &str, data_dir: &Path) -> anyhow::Result<Self> {
        fs::create_dir_all(dir)
            .with_context(|| format!("cannot create --runtime-dir {}", dir.display()))?;
        ensure!(
            !dir.canonicalize()?.starts_with(data_dir.canonicalize()?),
            "--runtime-dir must be outside --dir, for example under /run"
        );
        let boot_id =
            fs::read_to_string(BOOT_ID).with_context(|| format!("cannot read {BOOT_ID}"))?;
        Ok(Self { path: dir.join(format!("store-{name}.guard")), boot_id, recorded: None })
    }

    /// Whether `data`, freshly inspected, is at least what was last recorded.
    pub fn proves(&self, data: &DataDir) -> bool {
        let recorded = fs::read(&self.path).ok();
        let recorded = recorded.and_then(|bytes| serde_json::from_slice::<Evidence>(&bytes).ok());
        recorded.is_some_and(|recorded| {
            *data.wal.mark() >= recorded.mark
                && self.evidence(data, &recorded.mark).is_ok_and(|found| found == recorded)
        })
    }

    /// Sets this run's files apart from any copy made earlier. Call it before starting etcd.
    pub fn reseal(&mut self, data: &DataDir) -> io::Result<()> {
        self.forget()?;
        data.reseal()
    }

    /// Notes how far the log has come. Call it only for a disk that was allowed to start.
    pub fn record(&mut self, data: &DataDir) -> io::Result<()> {
        let mark = data.wal.mark();
        if mark.segment.is_empty() || self.recorded.as_ref() == Some(mark) {
            return Ok(());
        }
        let draft = self.path.with_extension("draft");
        let write = || {
            fs::write(&draft, serde_json::to_vec(&self.evidence(data, mark)?)?)?;
            fs::rename(&draft, &self.path)
        };
        // A rollback guard that has fallen behind would pass an old disk as current.
        write().inspect_err(|_| drop(self.forget()))?;
        self.recorded = Some(mark.clone());
        Ok(())
    }

    pub fn forget(&mut self) -> io::Result<()> {
        self.recorded = None;
        ignore_missing(fs::remove_file(&self.path))
    }

    fn evidence(&self, data: &DataDir, mark: &Mark) -> io::Result<Evidence> {
        Ok(Evidence {
            boot_id: self.boot_id.clone(),
            seal: data.seal_stamp()?,
            segment_inode: fs::metadata(data.wal.path(mark))?.ino(),
            mark: mark.clone(),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::supervisor::wal::tests::segment;

    /// Records a log of two entries, lets `tamper` at the log and the seal, and asks for proof.
    async fn proved_after(tamper: impl Fn(&Path, &Path, &mut RollbackGuard)) -> bool {
        let root = tempfile::tempdir().unwrap();
        let dir = root.path().join("data");
        let mut data = DataDir::open(&dir).await.unwrap();
        let mut guard = RollbackGuard::open(&root.path().join("run"), "a", &dir).unwrap();
        let log = dir.join("etcd/member/wal/0.wal");
        fs::create_dir_all(log.parent().unwrap()).unwrap();
        fs::write(&log, segment([1, 2])).unwrap();
        guard.reseal(&data).unwrap();
        data.inspect();
        guard.record(&data).unwrap();
        // Change times come from a coarse clock.
        tokio::time::sleep(Duration::from_millis(20)).await;
        tamper(&log, &data.seal(), &mut guard);
        data.reread();
        data.inspect();
        guard.proves(&data)
    }

    #[tokio::test]
    async fn a_disk_written_past_the_guard_is_current() {
        assert!(proved_after(|_, _, _| ()).await);
        assert!(proved_after(|log, _, _| fs::write(log, segment([1, 2, 3])).unwrap()).await);
    }

    #[tokio::test]
    async fn rollbacks_copies_and_reboots_are_caught() {
        assert!(!proved_after(|log, _, _| fs::write(log, segment([1])).unwrap()).await);
        assert!(!proved_after(|_, seal, _| fs::write(seal, []).unwrap()).await);
        assert!(!proved_after(|_, _, guard| guard.boot_id.push('x')).await);
        let swap_for_copy = |log: &Path, _: &Path, _: &mut RollbackGuard| {
            fs::copy(log, log.with_extension("copy")).unwrap();
            fs::rename(log.with_extension("copy"), log).unwrap();
        };
        assert!(!proved_after(swap_for_copy).await);
    }
}
