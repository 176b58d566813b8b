//! Proof, kept outside the data, that the data is what this member last wrote.
//!
//! Whatever is noted while etcd runs may be behind its last write, by as long as the one who notes
//! it was frozen. So the rollback guard is written once, after etcd has ended, by a small process
//! that outlives both etcd and the supervisor and keeps the folder locked until then. It holds:
//!
//! - where the log ends, which catches a rollback below the file system;
//! - the inodes and change times of the log and of a seal file, which no copying tool can reproduce;
//! - a checksum of the database, which catches damage.
//!
//! It is not synced, so it counts only until the machine reboots.

use std::fs::{self, File};
use std::io::{self, PipeReader, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;
use tokio::process::ChildStderr;

use super::data::{DataDir, Files, Stamp, ignore_missing, is_as_written, stamp};
use super::log_writers::LogWriters;
use super::process::Launch;
use super::wal::{Mark, Wal};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// The log is followed so that little is left to read when etcd ends.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(250);
/// After a longer gap the writer counts as having been frozen, although no signal says so.
const MAX_GAP: Duration = Duration::from_secs(5);
/// A larger database would hold up a restart. It is compared with the others' instead.
const MAX_CHECKSUMMED_BYTES: u64 = 512 << 20;
/// Begins the complaint of a writer that has seen a sign of a rollback, rather than been unable to look.
const CHANGED: &str = "something other than etcd has changed its files";

/// Writes a member's rollback guard once its standard input ends. The supervisor runs it.
#[derive(Clone, Debug, clap::Args)]
pub struct GuardArgs {
    /// The member's --dir
    dir: PathBuf,
    /// The file to write, which must exist
    file: PathBuf,
    /// The log ended in part of a record when etcd was started
    #[arg(long)]
    torn: bool,
    /// The log's last segment when etcd was started
    #[arg(long, default_value = "")]
    segment: String,
    /// Where the log ended in that
    #[arg(long, default_value_t = 0)]
    offset: u64,
}

#[derive(Serialize, Deserialize)]
struct Evidence {
    boot_id: String,
    seal: Stamp,
    segment_inode: u64,
    mark: Mark,
    /// Release 0.1.0 wrote neither this nor the next.
    segment: Option<Stamp>,
    database: Option<u32>,
}

/// What the rollback guard says of a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Proof {
    Nothing,
    /// The log is current, so the member may vote. Its database may be damaged.
    Log,
    Everything,
}

pub(super) struct RollbackGuard {
    path: PathBuf,
    boot_id: String,
    /// What the process that writes the guard complains of. It ends when that does.
    writer: Option<ChildStderr>,
}

impl RollbackGuard {
    pub fn open(dir: &Path, name: &str, data_dir: &Path) -> anyhow::Result<Self> {
        fs::create_dir_all(dir)
            .with_context(|| format!("cannot create --runtime-dir {}", dir.display()))?;
        ensure!(
            !dir.canonicalize()?.starts_with(data_dir.canonicalize()?),
            "--runtime-dir must be outside --dir, for example under /run"
        );
        let path = dir.join(format!("store-{name}.guard"));
        let bytes = fs::read(&path).unwrap_or_default();
        if let Ok(complaint) = serde_json::from_slice::<String>(&bytes) {
            tracing::warn!("the last run left no rollback guard: {complaint}");
        }
        Ok(Self { path, boot_id: boot_id()?, writer: None })
    }

    /// Compares `data`, freshly inspected, with what etcd left.
    pub fn proves(&self, data: &DataDir) -> Proof {
        let Some(recorded) = self.read() else { return Proof::Nothing };
        let path = data.wal.path(&recorded.mark);
        let is_same_segment = |found: Stamp| match recorded.segment {
            Some(segment) => segment == found,
            None => recorded.segment_inode == found.0 && is_as_written(&path),
        };
        let is_current = recorded.boot_id == self.boot_id
            && recorded.mark == *data.wal.mark()
            && stamp(&data.files.seal()).is_ok_and(|seal| seal == recorded.seal)
            && stamp(&path).is_ok_and(is_same_segment);
        match recorded.database {
            _ if !is_current => Proof::Nothing,
            Some(sum) if checksum(&data.files.database()) == Some(sum) => Proof::Everything,
            _ => Proof::Log,
        }
    }

    fn read(&self) -> Option<Evidence> {
        serde_json::from_slice(&fs::read(&self.path).ok()?).ok()
    }

    /// Starts the process that writes the guard when `etcd_output` ends, and then empties the guard.
    /// Call it before etcd starts.
    pub fn arm(
        &mut self,
        data: &DataDir,
        launch: &Launch,
        etcd_output: PipeReader,
        is_torn: bool,
    ) -> io::Result<()> {
        let file = File::options().create(true).append(true).open(&self.path)?;
        // This very program, even if an upgrade has replaced its file.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("meshgate").arg("store-guard").arg(data.files.root()).arg(&self.path);
        command.args(is_torn.then_some("--torn"));
        if matches!(launch, Launch::Resume) {
            let Mark { segment, offset } = data.wal.mark();
            command.args([format!("--segment={segment}"), format!("--offset={offset}")]);
        }
        command.stdin(etcd_output).stdout(data.share_lock()?).stderr(Stdio::piped());
        meshgate_sys::outlive_parent(meshgate_sys::remember_stops(&mut command));
        let mut child = command.spawn()?;
        self.writer = child.stderr.take().map(ChildStderr::from_std).transpose()?;
        // It has only forked. Collecting it leaves etcd the supervisor's only child.
        child.wait()?;
        file.set_len(0)
    }

    /// Waits for that process. Call it once etcd has ended.
    pub async fn written(&mut self) {
        let Some(mut writer) = self.writer.take() else { return };
        let mut complaint = String::new();
        let _ = writer.read_to_string(&mut complaint).await;
        if !complaint.is_empty() {
            tracing::warn!("no rollback guard, so the next start is slow: {}", complaint.trim());
        }
    }

    pub fn forget(&self) -> io::Result<()> {
        ignore_missing(fs::remove_file(&self.path))
    }
}

/// The process that [`RollbackGuard::arm`] starts.
pub fn write_guard(args: &GuardArgs) -> anyhow::Result<()> {
    let mut file = File::options().write(true).open(&args.file)?;
    let evidence = await_evidence(args);
    // A supervisor that died with etcd hears no complaint, so the next one finds it here.
    let bytes = match &evidence {
        Ok(evidence) => serde_json::to_vec(evidence)?,
        Err(error) => serde_json::to_vec(&format!("{error:#}"))?,
    };
    let written = file.set_len(0).and_then(|()| file.write_all(&bytes));
    evidence?;
    Ok(written?)
}

fn await_evidence(args: &GuardArgs) -> anyhow::Result<Evidence> {
    let files = Files::new(&args.dir);
    let (seal, owner) = (stamp(&files.seal())?, stamp(&files.owner())?);
    let (mut wal, mut writers) = (Wal::new(files.wal()), LogWriters::new(files.wal(), args.torn));
    ensure!(!meshgate_sys::has_been_stopped(), "it was frozen before it could watch the log");
    let (while_running, ended) = mpsc::channel::<()>();
    let (mut looked_at, mut had_gap) = (Instant::now(), false);
    std::thread::spawn(move || drop((io::copy(&mut io::stdin(), &mut io::sink()), while_running)));
    while ended.recv_timeout(FOLLOW_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        had_gap |= std::mem::replace(&mut looked_at, Instant::now()).elapsed() > MAX_GAP;
        writers.follow();
        let _ = wal.catch_up();
    }
    let evidence = evidence(&files, seal, &mut wal)?;
    // If etcd ended before it opened its log, the close that passes for its own may be another writer's.
    let began = Mark { segment: args.segment.clone(), offset: args.offset };
    ensure!(evidence.mark >= began, "{CHANGED}: the log is shorter than when it was started");
    // This process may have been frozen, and so not have seen the log any longer than it is now.
    ensure!(stamp(&files.owner())? == owner, "{CHANGED}: they were replaced");
    let log = wal.path(wal.mark());
    let was_frozen = had_gap || looked_at.elapsed() > MAX_GAP || meshgate_sys::has_been_stopped();
    if !writers.has_only_etcd_written(&log, was_frozen) {
        ensure!(!writers.has_seen_another(&log), "{CHANGED}: the log had another writer");
        bail!("something else has etcd's log open, or inotify or file leases are lacking");
    }
    Ok(evidence)
}

fn evidence(files: &Files, seal: Stamp, wal: &mut Wal) -> anyhow::Result<Evidence> {
    let had_log = !wal.mark().segment.is_empty();
    if wal.catch_up()?.is_none() {
        ensure!(!had_log, "{CHANGED}: the log's last segment is gone");
        bail!("etcd left no log");
    }
    let (mark, path) = (wal.mark().clone(), wal.path(wal.mark()));
    let segment = stamp(&path)?;
    Ok(Evidence {
        boot_id: boot_id()?,
        seal,
        segment_inode: segment.0,
        mark,
        segment: Some(segment),
        database: checksum(&files.database()),
    })
}

fn boot_id() -> anyhow::Result<String> {
    fs::read_to_string(BOOT_ID).with_context(|| format!("cannot read {BOOT_ID}"))
}

fn checksum(path: &Path) -> Option<u32> {
    let mut file = File::open(path).ok()?;
    if file.metadata().ok()?.len() > MAX_CHECKSUMMED_BYTES {
        return None;
    }
    let (mut sum, mut buffer) = (0, vec![0; 1 << 20]);
    loop {
        match file.read(&mut buffer).ok()? {
            0 => return Some(sum),
            length => sum = crc32c::crc32c_append(sum, &buffer[..length]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::supervisor::wal::tests::segment;

    #[tokio::test]
    async fn a_segment_that_goes_away_is_a_sign_of_a_rollback_but_no_log_at_all_is_not() {
        let root = tempfile::tempdir().unwrap();
        let mut data = DataDir::open(root.path(), "a").await.unwrap();
        let (files, seal) = (Files::new(root.path()), Default::default());
        let is_sign = |wal: &mut Wal| {
            evidence(&files, seal, wal).err().unwrap().to_string().contains(CHANGED)
        };
        fs::create_dir_all(files.wal()).unwrap();
        assert!(!is_sign(&mut data.wal));
        let log = files.wal().join("0.wal");
        fs::write(&log, segment([1, 2])).unwrap();
        data.wal.catch_up().unwrap();
        fs::remove_file(log).unwrap();
        assert!(is_sign(&mut data.wal));
    }

    /// Guards a log of two entries, lets `tamper` at the log and the rest, and asks for proof.
    async fn proof_after(tamper: impl Fn(&Path, &Files, &mut RollbackGuard)) -> Proof {
        let root = tempfile::tempdir().unwrap();
        let dir = root.path().join("data");
        let mut data = DataDir::open(&dir, "a").await.unwrap();
        let mut guard = RollbackGuard::open(&root.path().join("run"), "a", &dir).unwrap();
        let log = data.files.wal().join("0.wal");
        for (path, bytes) in [(&log, segment([1, 2])), (&data.files.database(), vec![1])] {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
        data.reseal().unwrap();
        let evidence = evidence(&data.files, stamp(&data.files.seal()).unwrap(), &mut data.wal);
        fs::write(&guard.path, serde_json::to_vec(&evidence.unwrap()).unwrap()).unwrap();
        // Change times come from a coarse clock.
        tokio::time::sleep(Duration::from_millis(20)).await;
        tamper(&log, &data.files, &mut guard);
        data.reread();
        data.inspect();
        guard.proves(&data)
    }

    #[tokio::test]
    async fn a_disk_as_etcd_left_it_is_current_and_a_changed_database_is_noticed() {
        assert_eq!(proof_after(|_, _, _| ()).await, Proof::Everything);
        let flip = |_: &Path, files: &Files, _: &mut _| fs::write(files.database(), [2]).unwrap();
        assert_eq!(proof_after(flip).await, Proof::Log);
    }

    #[tokio::test]
    async fn rollbacks_copies_and_reboots_are_caught() {
        let cases: [fn(&Path, &Files, &mut RollbackGuard); 5] = [
            |log, _, _| fs::write(log, segment([1])).unwrap(),
            |log, _, _| fs::write(log, segment([1, 2, 3])).unwrap(),
            |_, files, _| fs::write(files.seal(), []).unwrap(),
            |_, _, guard| guard.boot_id.push('x'),
            |log, _, _| {
                fs::copy(log, log.with_extension("copy")).unwrap();
                fs::rename(log.with_extension("copy"), log).unwrap();
            },
        ];
        for (case, tamper) in cases.into_iter().enumerate() {
            assert_eq!(proof_after(tamper).await, Proof::Nothing, "case {case}");
        }
    }

    #[tokio::test]
    async fn the_guard_of_the_first_release_proves_the_log() {
        let strip = |_: &Path, _: &Files, guard: &mut RollbackGuard| {
            let mut fields = serde_json::to_value(guard.read()).unwrap();
            fields.as_object_mut().unwrap().retain(|it, _| it != "segment" && it != "database");
            fs::write(&guard.path, fields.to_string()).unwrap();
        };
        assert_eq!(proof_after(strip).await, Proof::Log);
    }
}
