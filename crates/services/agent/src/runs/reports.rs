//! The agent's view of the folder of reports. The folder is in memory, so no call here waits.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{self, ErrorKind},
    num::NonZeroU32,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    time::{Duration, Instant, SystemTime},
};

use meshgate_model::{Run, RunName, Start};
use meshgate_sys::tun;
use mio::Registry;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use uuid::Uuid;

use super::{ProcessHandle, Report, ReportedDevice, report::Draft};
use crate::net::Source;

/// The report of a run that has ended waits this long to be taken. The guest's TCP connections, to which it
/// may be the only way, have expired by then.
const PATIENCE: Duration = Duration::from_secs(124 * 60);

pub struct Reports {
    folder: PathBuf,
    host: String,
    /// This and each live process signal as [`Source::Links`]. `None` if the kernel has refused it.
    changes: Option<OwnedFd>,
    registry: Registry,
    entries: BTreeMap<PathBuf, Entry>,
    /// The files that are of no use, so that each is logged once.
    refused: BTreeSet<PathBuf>,
}

struct Entry {
    report: Report,
    written: SystemTime,
    /// `None` once it has ended.
    process: Option<ProcessHandle>,
    read_at: Instant,
    /// What the file is to say once the datapath has saved what was taken.
    draft: Option<Draft>,
}

/// A device that a hypervisor holds.
#[derive(Clone, Copy)]
pub struct Nic<'a> {
    pub name: &'a str,
    pub ifindex: u32,
    /// See [`Guest::device`](meshgate_datapath::Guest::device).
    pub id: NonZeroU32,
    /// Its port's `device_id`, by config that is newer than the device.
    pub server: Option<Uuid>,
}

impl Reports {
    pub fn open(folder: &Path, host: &str, registry: &Registry) -> io::Result<Self> {
        // A user has 128 by default, and a machine may emulate more hosts than that.
        let changes = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        changes.iter().try_for_each(|it| Source::Links.watch(it, registry))?;
        let mut reports = Self {
            folder: folder.to_owned(),
            host: host.to_owned(),
            changes,
            registry: registry.try_clone()?,
            entries: BTreeMap::new(),
            refused: BTreeSet::new(),
        };
        reports.read_folder();
        Ok(reports)
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// How many running guests have a flavor that limits their bandwidth.
    pub fn with_flavor_limits(&self) -> usize {
        self.entries
            .values()
            .filter(|it| it.process.is_some() && it.report.has_flavor_limits)
            .count()
    }

    /// Returns whether the folder has changed. If it has not, this is one system call.
    pub fn read_new(&mut self) -> bool {
        let mut has_changed = false;
        while self.changes.as_ref().is_some_and(|it| rustix::io::read(it, &mut [0; 1024]).is_ok()) {
            has_changed = true;
        }
        if has_changed {
            self.read_folder();
        }
        has_changed
    }

    fn read_folder(&mut self) {
        // Each time, since the folder may have been deleted.
        let events = WatchFlags::MOVED_TO | WatchFlags::CLOSE_WRITE | WatchFlags::DELETE_SELF;
        let watch = fs::create_dir_all(&self.folder)
            .and_then(|()| {
                self.changes.as_ref().ok_or(io::Error::other("no inotify instance is left"))
            })
            .and_then(|changes| Ok(inotify::add_watch(changes, &self.folder, events)?));
        if let Err(error) = watch {
            let folder = self.folder.display();
            tracing::warn!(%folder, %error, "cannot watch --runs; hypervisors' guests get no NAT");
        }
        let mut refused = BTreeSet::new();
        for path in Vec::from_iter(Report::files_in(&self.folder)) {
            if !self.entries.contains_key(&path)
                && let Err(error) = self.read(&path)
                && error.kind() != ErrorKind::NotFound
            {
                if !self.refused.contains(&path) {
                    tracing::warn!(path = %path.display(), %error, "cannot use a run's report");
                }
                refused.insert(path);
            }
        }
        self.refused = refused;
    }

    fn read(&mut self, path: &Path) -> io::Result<()> {
        let (report, written) = (Report::read(path)?, fs::metadata(path)?.modified()?);
        if report.run.host != self.host {
            let (theirs, own) = (&report.run.host, &self.host);
            return Err(io::Error::other(format!("it names the host {theirs}, and this is {own}")));
        }
        if report.has_flavor_limits {
            let server = report.server.unwrap_or_default();
            tracing::warn!(%server, "its flavor's quota:vif_* limits do not apply; give its ports a QoS policy");
        }
        let process = report.process.open()?;
        process.iter().try_for_each(|it| Source::Links.watch(it, &self.registry))?;
        let entry = Entry { report, written, process, read_at: Instant::now(), draft: None };
        self.entries.insert(path.to_owned(), entry);
        Ok(())
    }

    /// Notes which runs have ended, and deletes their reports unless a port may still need them.
    pub fn tidy(&mut self) {
        self.entries.retain(|path, entry| {
            entry.process.take_if(|process| process.has_ended());
            let is_awaited = entry.report.devices.iter().any(|device| !device.taken)
                && entry.read_at.elapsed() < PATIENCE;
            let is_needed = entry.process.is_some() || is_awaited;
            if !is_needed {
                let _ = fs::remove_file(path);
            }
            is_needed
        });
    }

    /// Takes the report of the live run on this device, unless that is the `known` one.
    pub fn take(&mut self, nic: Nic<'_>, known: Option<RunName>) -> Option<(Run, ProcessHandle)> {
        let is_it = |device: &ReportedDevice| {
            device.name == nic.name
                && device.ifindex.is_none_or(|it| it == nic.ifindex)
                && device.opened_as.is_none_or(|it| it == nic.id)
        };
        let lists_it = |entry: &Entry| entry.report.devices.iter().any(is_it);
        let has_it = |entry: &Entry| {
            (lists_it(entry) || nic.server.is_some() && entry.report.server == nic.server)
                && entry.process.as_ref().is_some_and(|process| !process.has_ended())
        };
        let candidates = self.entries.iter_mut().filter(|(_, entry)| has_it(entry));
        let (path, entry) = candidates.max_by_key(|(_, entry)| (lists_it(entry), entry.written))?;
        let process = entry.process.clone()?;
        // So that a restarted agent finds the run without the store.
        if !lists_it(entry) {
            let (name, ifindex) = (nic.name.to_owned(), Some(nic.ifindex));
            let devices = &mut entry.report.devices;
            devices.retain(|it| {
                it.opened_as.is_none() || it.name != name && tun::index(&it.name).is_some()
            });
            devices.push(ReportedDevice { name, ifindex, taken: true, opened_as: Some(nic.id) });
            entry.write_draft(path);
        }
        (known != Some(entry.report.run.for_datapath())).then(|| (entry.take(path, is_it), process))
    }

    /// Call it once the datapath has saved the runs that were taken, and before it passes another frame.
    /// If the agent is killed sooner, those runs have done nothing here, and the next agent may believe their starts.
    pub fn mark_taken(&mut self) {
        for (path, entry) in &mut self.entries {
            if let Some(Err(error)) = entry.draft.take().map(|draft| draft.put_at(path)) {
                tracing::warn!(path = %path.display(), %error, "cannot mark a report; check --runs");
                // A start must not be believed twice.
                let _ = fs::remove_file(path);
            }
        }
    }

    /// The UUID of the guest in a reported run.
    pub fn server_of(&self, run: RunName) -> Option<Uuid> {
        self.entries.values().find(|it| it.report.run.for_datapath() == run)?.report.server
    }

    /// Takes the reports of runs that began and ended on a device of this name without the agent, oldest first.
    pub fn take_past(&mut self, name: &str) -> Vec<Run> {
        let is_it = |device: &ReportedDevice| device.name == name && !device.taken;
        let mut past = Vec::from_iter(self.entries.iter_mut().filter(|(_, entry)| {
            entry.process.is_none() && entry.report.devices.iter().any(is_it)
        }));
        past.sort_by_key(|(_, entry)| entry.report.process.start);
        past.into_iter().map(|(path, entry)| entry.take(path, is_it)).collect()
    }

    /// Takes the report with this run's id for a device of this name, unless that has been done.
    pub fn take_by_id(&mut self, name: &str, id: u64) -> Option<Run> {
        let is_it = |device: &ReportedDevice| device.name == name && !device.taken;
        let (path, entry) = self.entries.iter_mut().find(|(_, Entry { report, .. })| {
            report.run.for_datapath().id == id && report.devices.iter().any(is_it)
        })?;
        Some(entry.take(path, is_it))
    }
}

impl Entry {
    /// Gives the start only the first time, and only if the file can be [made to say so](Reports::mark_taken).
    fn take(&mut self, path: &Path, is_it: impl Fn(&ReportedDevice) -> bool) -> Run {
        let device = self.report.devices.iter_mut().find(|device| is_it(device));
        let is_first = device.is_some_and(|device| !std::mem::replace(&mut device.taken, true));
        let counts = is_first && self.write_draft(path);
        let start = if counts { self.report.start.for_datapath() } else { Start::Unknown };
        Run { name: self.report.run.for_datapath(), start }
    }

    /// Returns whether it could.
    fn write_draft(&mut self, path: &Path) -> bool {
        let complain = |error: &io::Error| {
            tracing::warn!(path = %path.display(), %error, "cannot change a report; check --runs");
        };
        self.report.draft(path).inspect_err(complain).map(|it| self.draft = Some(it)).is_ok()
    }
}

#[cfg(test)]
#[path = "reports_tests.rs"]
mod tests;
