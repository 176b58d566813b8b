//! The agent's two folders, and the tables that it maps from them.
//!
//! The data folder (`--dir`) may come back empty, restored from an old copy, or cloned from another
//! host. The runtime folder (`--runtime-dir`) is how the agent detects that. It is never copied, and
//! holds a *rollback guard* for each data file: a small record of what that file should contain.
//! A guard is valid for one boot of the machine.

use std::{
    fs::{self, DirBuilder, File, OpenOptions},
    io,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, ensure};
use meshgate_datapath::{
    FlowMemory, PersistentMemory,
    gateway::{FENCE_BYTES, RECORD_BYTES},
};
use meshgate_sys::{MappedBytes, MappedWords};
use meshgate_wire::tunnel::Peers;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// Four times a fleet of 4,000 hosts, so that two peers seldom share a slot.
const PEER_SLOTS: usize = 16_384;

/// When an agent last started on these folders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LastStart {
    ThisBoot,
    EarlierBoot,
    /// They are new, or have been emptied, which can happen while the VMs run on.
    Unknown,
}

pub struct Folders {
    pub last_start: LastStart,
    data: PathBuf,
    guard: PathBuf,
    downtime: Duration,
    _locks: [File; 2],
}

impl Folders {
    /// Makes the folders if they are missing, and keeps other agents out of them.
    pub fn claim(data: &Path, config: &Path, guard: &Path) -> anyhow::Result<Self> {
        let (data, guard) = (make(data, "--dir")?, make(guard, "--runtime-dir")?);
        ensure!(
            !guard.starts_with(&data),
            "--runtime-dir is inside --dir, so it cannot expose an old copy; put it under /run"
        );
        let _locks = [lock(&data, "--dir")?, lock(&guard, "--runtime-dir")?];
        let config = make(config, "--config-dir")?;
        let last_start = fs::metadata(config.join("last.boot")).and_then(|note| note.modified());
        let boot = note_boot(&config, &guard)?;
        let has_rebooted = boot == LastStart::EarlierBoot;
        let since_last_start = last_start.ok().and_then(|at| at.elapsed().ok());
        let downtime = downtime(has_rebooted, since_last_start, crate::clock::now());
        Ok(Self { last_start: boot, data, guard, downtime, _locks })
    }

    /// For how long no agent can have used these folders. Zero if that is not known.
    pub fn downtime(&self) -> Duration {
        self.downtime
    }

    /// A file in the runtime folder.
    pub fn runtime_file(&self, name: &str) -> PathBuf {
        self.guard.join(name)
    }

    /// The connection table with its rollback guard. The datapath judges whether the two agree.
    pub fn flow_memory(&self, table_bytes: u64) -> anyhow::Result<FlowMemory> {
        let guard = self.runtime_file("flows.guard");
        self.forget_after_reboot(&guard)?;
        let words = |path: &Path, bytes| {
            map(path, bytes, |file| MappedWords::new(&file)).map(|words| &**forever(words))
        };
        Ok(FlowMemory {
            table: PersistentMemory::Mapped(words(&self.data.join("flows.table"), table_bytes)?),
            guard: PersistentMemory::Mapped(words(&guard, FlowMemory::GUARD_BYTES as u64)?),
        })
    }

    /// Where a gateway notes which hosts have been replaced.
    pub fn fences(&self) -> anyhow::Result<PersistentMemory> {
        let path = self.runtime_file("fences.table");
        let words = map(&path, FENCE_BYTES as u64, |file| MappedWords::new(&file))?;
        Ok(PersistentMemory::Mapped(forever(words)))
    }

    /// Where a gateway keeps its record of translated flows across a restart.
    pub fn nat_record(&self) -> anyhow::Result<PersistentMemory> {
        let path = self.runtime_file("nat_record.table");
        self.forget_after_reboot(&path)?;
        let words = map(&path, RECORD_BYTES as u64, |file| MappedWords::new(&file))?;
        Ok(PersistentMemory::Mapped(forever(words)))
    }

    /// The tunnel's sequence number and replay window for each other agent.
    pub fn peers(&self) -> anyhow::Result<Peers> {
        let bytes = (PEER_SLOTS * Peers::SLOT_BYTES) as u64;
        let memory = map(&self.runtime_file("peers.table"), bytes, MappedBytes::new)?;
        let clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Ok(Peers::mapped(forever(memory), clock.as_nanos() as u64))
    }

    /// Empties a guard from an earlier boot. If the runtime folder is on a disk, the guard survives a
    /// power loss, but it may have lost its last writes together with the table.
    fn forget_after_reboot(&self, guard: &Path) -> anyhow::Result<()> {
        let boot = boot_id()?;
        let noted = guard.with_extension("boot");
        if fs::read(&noted).ok().as_ref() != Some(&boot) {
            let forgotten = open(guard).and_then(|file| file.set_len(0));
            forgotten
                .and_then(|()| fs::write(&noted, boot))
                .with_context(|| cannot_write(guard))?;
        }
        Ok(())
    }
}

/// A container may get a new boot id at each start, and keep its host's uptime. So the uptime
/// counts only if the last agent started before it began.
fn downtime(has_rebooted: bool, since_last_start: Option<Duration>, uptime: Duration) -> Duration {
    if has_rebooted && since_last_start > Some(uptime) { uptime } else { Duration::ZERO }
}

/// Differs after each boot of the machine.
pub fn boot_id() -> anyhow::Result<Vec<u8>> {
    fs::read(BOOT_ID).with_context(|| format!("cannot read {BOOT_ID}; mount /proc"))
}

/// Writes this boot's id in both folders. Returns what they showed before.
fn note_boot(config: &Path, guard: &Path) -> anyhow::Result<LastStart> {
    let (boot, notes) = (boot_id()?, [config, guard].map(|folder| folder.join("last.boot")));
    let noted = || notes.iter().filter_map(|note| fs::read(note).ok());
    let last_start = if noted().any(|id| id == boot) {
        LastStart::ThisBoot
    } else if noted().any(|id| id.len() == boot.len()) {
        LastStart::EarlierBoot
    } else {
        LastStart::Unknown
    };
    for note in &notes {
        fs::write(note, &boot).with_context(|| cannot_write(note))?;
    }
    Ok(last_start)
}

fn make(folder: &Path, flag: &str) -> anyhow::Result<PathBuf> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
    made.and_then(|()| folder.canonicalize())
        .with_context(|| format!("cannot make {}; choose another {flag}", folder.display()))
}

fn lock(folder: &Path, flag: &str) -> anyhow::Result<File> {
    let file = File::open(folder).with_context(|| cannot_write(folder))?;
    let taken =
        || format!("another agent uses {}; stop it or choose another {flag}", folder.display());
    file.try_lock().ok().with_context(taken)?;
    Ok(file)
}

/// Maps a sparse file of exactly this size.
fn map<M>(path: &Path, bytes: u64, new: impl FnOnce(File) -> io::Result<M>) -> anyhow::Result<M> {
    let sized = open(path).and_then(|file| file.set_len(bytes).map(|()| file));
    sized.and_then(new).with_context(|| cannot_write(path))
}

/// Leaks a mapping. The tables last as long as the process anyway, and the packet path reads a plain
/// `'static` slice faster than one behind a trait object.
fn forever<M>(mapping: M) -> &'static mut M {
    Box::leak(Box::new(mapping))
}

fn open(path: &Path) -> io::Result<File> {
    OpenOptions::new().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write to {}; check its owner and the free space", path.display())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_uptime_is_downtime_only_if_the_last_agent_started_before_it() {
        let [uptime, less, more] = [60, 59, 61].map(Duration::from_secs);
        for (has_rebooted, since_last_start, expected) in [
            (true, Some(more), uptime),
            (true, Some(less), Duration::ZERO),
            (true, None, Duration::ZERO),
            (false, Some(more), Duration::ZERO),
        ] {
            assert_eq!(downtime(has_rebooted, since_last_start, uptime), expected);
        }
    }
}
