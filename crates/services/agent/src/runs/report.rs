//! One run's report, as a file of JSON. Hook and agent may be of different releases.

use std::{
    fs::{self, File},
    io::{self, BufReader, ErrorKind, Read, Write},
    num::NonZeroU32,
    os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, lchown},
    path::{Path, PathBuf},
};

use meshgate_model::Start;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{Name, Process};

/// Room for a guest with hundreds of devices.
const MAX_BYTES: u64 = 64 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub run: Name,
    pub start: Origin,
    pub process: Process,
    /// Those that the guest had at the start, and those that the agent has found since.
    pub devices: Vec<ReportedDevice>,
    /// The `device_id` of the guest's ports, by which a device that is attached later finds the run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub server: Option<Uuid>,
    /// The guest's flavor limits its bandwidth, which only a QoS policy can do here.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_flavor_limits: bool,
}

/// Where a run's memory came from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Origin {
    Booted,
    From(Name),
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportedDevice {
    pub name: String,
    /// With it, the report does not count for a later device of that name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ifindex: Option<u32>,
    /// An agent may have passed its frames. A table that began now would lack those connections, so
    /// the run's start counts as unknown.
    #[serde(default)]
    pub taken: bool,
    /// The agent has added this device, which was attached later. It counts only while its hypervisor has it open under this id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opened_as: Option<NonZeroU32>,
}

impl Origin {
    pub fn for_datapath(&self) -> Start {
        match self {
            Self::Booted => Start::Booted,
            Self::From(parent) => Start::From(parent.for_datapath()),
            Self::Unknown => Start::Unknown,
        }
    }
}

impl Report {
    /// The files in `folder` that should be reports.
    pub fn files_in(folder: &Path) -> impl Iterator<Item = PathBuf> {
        let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
        paths.filter(|path| path.extension().is_some_and(|it| it == "json"))
    }

    pub fn read(path: &Path) -> io::Result<Self> {
        // Opening a pipe would otherwise wait.
        let flags = rustix::fs::OFlags::NONBLOCK.bits().cast_signed();
        let file = File::options().read(true).custom_flags(flags).open(path)?;
        Ok(serde_json::from_reader(BufReader::new(file.take(MAX_BYTES)))?)
    }

    /// Adds it to `folder`.
    pub fn submit(&self, folder: &Path) -> io::Result<()> {
        make_folder(folder)?;
        self.write(&folder.join(format!("{}.json", self.run)))
    }

    /// A reader sees all of it, or what was there before.
    pub(super) fn write(&self, path: &Path) -> io::Result<()> {
        self.draft(path)?.put_at(path)
    }

    pub(super) fn draft(&self, path: &Path) -> io::Result<Draft> {
        let draft = Draft(path.with_extension(format!("{:x}", rand::random::<u64>())));
        create_readable(&draft.0)?.write_all(&serde_json::to_vec(self)?)?;
        Ok(draft)
    }
}

/// A report's next content, in a file beside it.
pub(super) struct Draft(PathBuf);

impl Draft {
    pub fn put_at(self, path: &Path) -> io::Result<()> {
        fs::rename(&self.0, path)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

/// The hook is root and the agent is not, so this follows no link and heeds no umask.
pub(super) fn create_readable(path: &Path) -> io::Result<File> {
    let file = File::create_new(path)?;
    file.set_permissions(fs::Permissions::from_mode(0o644))?;
    Ok(file)
}

/// The agent must be able to write to it, so a new one gets the owner of the folder that it is in.
pub(super) fn make_folder(folder: &Path) -> io::Result<()> {
    let parent = folder.parent().ok_or(ErrorKind::InvalidInput)?;
    fs::create_dir_all(parent)?;
    match fs::create_dir(folder) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        made => {
            let owner = made.and_then(|()| fs::metadata(parent))?;
            lchown(folder, Some(owner.uid()), Some(owner.gid()))
        }
    }
}
