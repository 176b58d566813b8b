//! Which run of a guest is behind each device.

use std::{io, mem, num::NonZeroU32, sync::Arc, time::Duration};

use meshgate_datapath::Guest;
use meshgate_model::{ObjectRef, Run, RunName};
use uuid::Uuid;

use super::{Names, Taps, search::Peer};
use crate::{
    net::Device,
    runs::{self, Nic, Reports},
};

const HOOK_CHECK_PAUSE: Duration = Duration::from_secs(1);

/// What the datapath must be told before it is given another frame from any device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GuestChange {
    Attached(Guest),
    Detached,
    /// A run that began and ended while the agent did not have the device.
    Past(Run),
}

pub(super) struct Attached {
    pub port: ObjectRef,
    /// Changing it through `Arc::make_mut` makes its worker ask for it again.
    pub file: Arc<Device>,
    pub ifindex: u32,
    pub id: NonZeroU32,
    pub peer: Peer,
    /// The run that the datapath was last told of. The outer `None` means that it was told nothing yet.
    pub told: Option<Option<RunName>>,
}

impl Taps {
    /// Whether [`guest_changes`](Self::guest_changes) may have any.
    pub fn has_guest_changes(&self) -> bool {
        self.must_match_reports || !self.lost.is_empty()
    }

    /// Oldest first. `server_of` is [`Host::server_of`](meshgate_datapath::Host::server_of).
    pub fn guest_changes(
        &mut self,
        server_of: impl Fn(ObjectRef) -> Option<Uuid>,
    ) -> Vec<(ObjectRef, GuestChange)> {
        let mut changes = Vec::from_iter(self.lost.drain(..).map(|it| (it, GuestChange::Detached)));
        if !mem::take(&mut self.must_match_reports) {
            return changes;
        }
        // For what `take_report` has given.
        self.reports.mark_taken();
        self.reports.tidy();
        let has_reports = !self.reports.is_empty();
        for &port in self.numbers.keys().chain(&self.missing).take_while(|_| has_reports) {
            let past = self.reports.take_past(&self.names.of(port));
            changes.extend(past.into_iter().map(|run| (port, GuestChange::Past(run))));
        }
        for device in self.devices.values_mut().filter(|it| has_reports || it.told.is_none()) {
            // Until the datapath has been told of this device, its answer is about the port's last one.
            let server = device.told.and_then(|_| server_of(device.port));
            let guest = device.next_guest(&mut self.reports, &self.names, server);
            changes.extend(guest.map(|guest| (device.port, GuestChange::Attached(guest))));
        }
        changes
    }

    /// The datapath has been told of all the [changes](Self::guest_changes) so far.
    pub fn confirm_guest_changes(&mut self) {
        self.reports.mark_taken();
    }

    /// See [`Sink::take_report`](meshgate_datapath::Sink::take_report).
    pub fn take_report(&mut self, port: ObjectRef, id: u64) -> Option<Run> {
        let has_news = self.reports.read_new();
        let run = self.reports.take_by_id(&self.names.of(port), id);
        self.must_match_reports |= has_news || run.is_some();
        run
    }

    /// A port's `device_id` may have changed or been confirmed, and so lead to a report.
    pub fn on_config(&mut self) {
        self.must_match_reports |= !self.reports.is_empty()
            && self.devices.values().any(|device| device.file.hypervisor.is_none());
    }

    /// Reads new reports, and gives up the devices whose hypervisors have ended. They are opened again,
    /// so that no frame of one run is left to be read as the next one's.
    pub(super) fn follow_runs(&mut self, now: Duration) {
        self.reports.read_new();
        self.must_match_reports = true;
        let ended = self.devices.values().filter(|device| device.file.has_lost_hypervisor());
        for port in Vec::from_iter(ended.map(|device| device.port)) {
            self.on_failure(port, &io::Error::other("its hypervisor has ended"), now);
        }
    }

    /// The file of a device that is attached. A guest may speak within 10 ms of its report, so a device
    /// without a run is not read before the reports are.
    pub fn readable(&mut self, number: usize) -> Option<Arc<Device>> {
        let device = self.devices.get(&number)?;
        self.must_match_reports |= device.told == Some(None) && self.reports.read_new();
        let has_run = matches!(device.told, Some(Some(_)));
        Some(if has_run { device.file.clone() } else { Device::clone(&device.file).into() })
    }

    /// Whether libvirt runs on this machine, and does not report its guests.
    pub fn is_hook_missing(&self) -> bool {
        self.is_hook_missing
    }

    /// How many of its guests have a flavor that limits their bandwidth.
    pub fn guests_with_flavor_limits(&self) -> usize {
        self.reports.with_flavor_limits()
    }

    pub(super) fn check_hook(&mut self, now: Duration) {
        let Some(due) = self.next_hook_check.as_mut().filter(|due| **due <= now) else { return };
        *due = now + HOOK_CHECK_PAUSE;
        let is_missing = runs::is_hook_missing(self.reports.folder());
        if mem::replace(&mut self.is_hook_missing, is_missing) != is_missing {
            self.changed = true;
            if is_missing {
                tracing::error!("libvirt runs without the hook; see docs/operating/hypervisors.md");
            }
        }
    }
}

impl Attached {
    /// `None` unless it is news. A report counts before a namespace's alias.
    fn next_guest(
        &mut self,
        reports: &mut Reports,
        names: &Names,
        server: Option<Uuid>,
    ) -> Option<Guest> {
        // The next run's report is for the next file.
        if self.file.has_lost_hypervisor() {
            return None;
        }
        let nic = Nic { name: &names.of(self.port), ifindex: self.ifindex, id: self.id, server };
        let run = match (reports.take(nic, self.told.flatten()), self.peer) {
            (Some((run, process)), _) => {
                Arc::make_mut(&mut self.file).hypervisor = Some(process);
                Some(run)
            }
            (None, _) if self.told.is_some() => return None,
            (None, Peer::Namespace(run)) => run,
            (None, Peer::Hypervisor) => None,
        };
        self.told = Some(run.map(|run| run.name));
        Some(Guest { device: self.id, run, server: run.and_then(|it| reports.server_of(it.name)) })
    }
}
