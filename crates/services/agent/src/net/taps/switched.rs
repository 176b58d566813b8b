//! Which of this host's ports are switched over, for the times when no config says so.
//!
//! Each has a *note*, which is an empty file named after its device. One copy is on the config disk, and outlasts a
//! reboot. The other is among the runs, which libvirt's hook sees even from a container of its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io, mem,
    path::{Path, PathBuf},
    sync::mpsc::{self, Sender},
    thread,
};

use meshgate_model::ObjectRef;

use super::{filter::Guard, switchover::take};
use crate::{args::TapSide, net::routes::Kernel};

const SUFFIX: &str = ".switched";

/// Whether the store has a port's switch-over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Record {
    Unsaved,
    Saved,
}

pub(super) struct SwitchedPorts {
    records: BTreeMap<ObjectRef, Record>,
    runs: PathBuf,
    /// To a thread of its own, because the disk may stall.
    changes: Sender<Change>,
    /// Notes of earlier agents may be for ports that have left since.
    has_old_notes: bool,
}

enum Change {
    Add(String),
    Remove(String),
    /// Removes the notes that this agent has not added.
    RemoveOld,
}

impl SwitchedPorts {
    pub fn start(runs: &Path, disk: &Path, side: TapSide) -> io::Result<Self> {
        let (changes, queued) = mpsc::channel();
        let folders = [runs, disk].map(Path::to_owned);
        thread::Builder::new().name("switched-ports".into()).spawn(move || {
            let mut notes = Notes::restore(folders, side);
            queued.into_iter().for_each(|change| notes.apply(change));
        })?;
        Ok(Self { records: BTreeMap::new(), runs: runs.to_owned(), changes, has_old_notes: true })
    }

    pub fn get(&self, port: ObjectRef) -> Option<Record> {
        self.records.get(&port).copied()
    }

    pub fn set(&mut self, port: ObjectRef, device: &str, record: Record) {
        if self.records.insert(port, record).is_none() {
            write_note(&self.runs, device);
            _ = self.changes.send(Change::Add(device.to_owned()));
        }
    }

    /// Also removes a note that an earlier agent has left.
    pub fn forget(&mut self, port: ObjectRef, device: &str) {
        self.records.remove(&port);
        _ = fs::remove_file(note_for(&self.runs, device));
        _ = self.changes.send(Change::Remove(device.to_owned()));
    }

    /// Call it once every switched port has been [set](Self::set).
    pub fn forget_others(&mut self) {
        if mem::take(&mut self.has_old_notes) {
            _ = self.changes.send(Change::RemoveOld);
        }
    }
}

struct Notes {
    /// That of the runs, and that on the disk.
    folders: [PathBuf; 2],
    /// The devices that only an earlier agent has noted.
    old: BTreeSet<String>,
}

impl Notes {
    /// Gives the hook the notes from before a reboot, and guards the guests that have started already.
    fn restore(folders: [PathBuf; 2], side: TapSide) -> Self {
        let [runs, disk] = &folders;
        let files = fs::read_dir(disk).into_iter().flatten().flatten();
        let device_of =
            |file: fs::DirEntry| Some(file.file_name().to_str()?.strip_suffix(SUFFIX)?.to_owned());
        let old = BTreeSet::from_iter(files.filter_map(device_of));
        for device in &old {
            write_note(runs, device);
            // The frames of a TAP whose file the agent holds are for the kernel.
            if side == TapSide::Link
                && let Err(error) = keep_switched(&[runs], device)
                && error.kind() != io::ErrorKind::NotFound
            {
                tracing::error!(device, %error, "cannot keep it from its old network");
            }
        }
        Self { folders, old }
    }

    fn apply(&mut self, change: Change) {
        let disk = &self.folders[1];
        let gone = match change {
            Change::Add(device) => {
                if !self.old.remove(&device) {
                    self.folders.iter().for_each(|folder| write_note(folder, &device));
                    _ = File::open(disk).and_then(|it| it.sync_all());
                }
                return;
            }
            Change::Remove(device) => BTreeSet::from([device]),
            Change::RemoveOld => self.old.clone(),
        };
        for device in gone {
            self.old.remove(&device);
            self.folders.iter().for_each(|folder| _ = fs::remove_file(note_for(folder, &device)));
        }
    }
}

fn note_for(folder: &Path, device: &str) -> PathBuf {
    folder.join(format!("{device}{SUFFIX}"))
}

fn write_note(folder: &Path, device: &str) {
    if let Err(error) = fs::write(note_for(folder, device), "") {
        tracing::warn!(device, ?folder, %error, "cannot note that it is switched over");
    }
}

/// Parts a device from its old network, if one of these folders has a note that its port is switched over.
pub fn keep_switched(folders: &[&Path], device: &str) -> io::Result<()> {
    if !folders.iter().any(|folder| note_for(folder, device).exists()) {
        return Ok(());
    }
    let kernel = Kernel::open()?;
    let link = kernel.link_named(device).ok_or(io::ErrorKind::NotFound)?;
    take(&kernel, &link);
    Guard::BothWays.set(&kernel, link.index)
}
