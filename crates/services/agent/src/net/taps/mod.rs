//! The devices of real VMs.
//!
//! The agent makes none. It attaches to a port's device whenever both are here, in either order,
//! and lets go when the port leaves. A device is known by its open file from then on, so a name
//! that is used again can never lead to the earlier port.

mod search;
mod writer;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{self, Read},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use meshgate_model::ObjectRef;
use mio::Registry;
use socket2::Socket;

use self::{search::Search, writer::Writer};
use super::{Losses, Source};
use crate::{Args, args::TapSide};

/// The kernel tells of no device in another namespace, nor of a file that comes free. So while a
/// port lacks its device the search is repeated, after a share of the time that it has lasted.
const RETRY_SHARE: u32 = 10;
const MIN_RETRY: Duration = Duration::from_millis(5);
const MAX_RETRY: Duration = Duration::from_secs(1);

pub struct Taps {
    search: Search,
    registry: Registry,
    link_events: Socket,
    /// By a number that is never used again, so a late event cannot name another port's device.
    devices: BTreeMap<usize, (ObjectRef, Arc<File>)>,
    numbers: BTreeMap<ObjectRef, usize>,
    next_number: usize,
    missing: BTreeSet<ObjectRef>,
    searching_since: Duration,
    next_search: Duration,
    writer: Writer,
}

impl Taps {
    pub fn open(args: &Args, side: TapSide, registry: &Registry) -> anyhow::Result<Self> {
        let link_events = meshgate_sys::tun::link_events().context("cannot watch for devices")?;
        Source::Links.watch(&link_events, registry)?;
        Ok(Self {
            search: Search::new(side, args.tap_namespaces.clone()),
            registry: registry.try_clone()?,
            link_events,
            devices: BTreeMap::new(),
            numbers: BTreeMap::new(),
            next_number: 0,
            missing: BTreeSet::new(),
            searching_since: Duration::ZERO,
            next_search: Duration::ZERO,
            writer: Writer::start().context("cannot start a thread")?,
        })
    }

    pub fn set_present(&mut self, port: ObjectRef, present: bool, now: Duration) {
        if !present {
            self.missing.remove(&port);
            self.detach(port);
        } else if !self.numbers.contains_key(&port) && self.missing.insert(port) {
            self.search_soon(now);
        }
    }

    /// Some device has come, gone or changed.
    pub fn on_link_event(&mut self, now: Duration) {
        let drained = |error: io::Error| error.kind() == io::ErrorKind::WouldBlock;
        while !self.link_events.read(&mut [0; 64]).is_err_and(drained) {}
        self.next_search = self.next_search.min(now + MIN_RETRY);
    }

    /// A port's device failed. Another may be made under the same name.
    pub fn on_failure(&mut self, port: ObjectRef, error: &io::Error, now: Duration) {
        tracing::info!(device = port.tap_name(), %error, "lost a device");
        self.detach(port);
        self.missing.insert(port);
        self.search_soon(now + MIN_RETRY);
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        (!self.missing.is_empty()).then_some(self.next_search)
    }

    pub fn on_timer(&mut self, now: Duration) {
        if self.next_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        // Names have 40 bits of a port's id. If two ports here share one, the later goes without.
        let taken: BTreeSet<_> = self.numbers.keys().map(|port| port.tap_name()).collect();
        let wanted = self.missing.iter().map(|&port| (port.tap_name(), port));
        for (port, file) in
            self.search.run(wanted.filter(|(name, _)| !taken.contains(name)).collect())
        {
            self.attach(port, file);
        }
        let lasted = now.saturating_sub(self.searching_since);
        self.next_search = now + (lasted / RETRY_SHARE).clamp(MIN_RETRY, MAX_RETRY);
    }

    /// The port and the file of a device that is still attached.
    pub fn device(&self, number: usize) -> Option<(ObjectRef, Arc<File>)> {
        self.devices.get(&number).cloned()
    }

    /// How many ports have their device, and how many lack it.
    pub fn census(&self) -> (usize, usize) {
        (self.devices.len(), self.missing.len())
    }

    /// Returns `false` if the port has no device.
    pub fn send(&mut self, port: ObjectRef, frame: &[u8]) -> bool {
        let device = self.numbers.get(&port).and_then(|number| self.devices.get(number));
        device.map(|(_, file)| self.writer.push(file, frame)).is_some()
    }

    pub fn flush(&mut self) {
        self.writer.flush();
    }

    pub fn losses(&self) -> Losses {
        self.writer.losses
    }

    fn search_soon(&mut self, at: Duration) {
        (self.searching_since, self.next_search) = (at, at);
    }

    fn attach(&mut self, port: ObjectRef, file: File) {
        let number = self.next_number;
        self.next_number += 1;
        if let Err(error) = Source::Device(number).watch(&file, &self.registry) {
            return tracing::warn!(device = port.tap_name(), %error, "cannot watch a device");
        }
        tracing::info!(device = port.tap_name(), port = %port.uuid(), "attached");
        self.missing.remove(&port);
        self.numbers.insert(port, number);
        self.devices.insert(number, (port, Arc::new(file)));
    }

    fn detach(&mut self, port: ObjectRef) {
        if let Some(number) = self.numbers.remove(&port) {
            self.devices.remove(&number);
        }
    }
}
