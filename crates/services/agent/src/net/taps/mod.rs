//! The devices of real VMs.
//!
//! The agent makes none. It attaches to a port's device whenever both are here, in either order,
//! and detaches when the port leaves. A device is known by its open file from then on, so a name
//! that is used again can never lead to the earlier port.

mod filter;
mod history;
mod mark;
mod owners;
mod search;
mod writer;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io,
    num::NonZeroU32,
    sync::mpsc::{self, Sender},
    thread,
    time::Duration,
};

use anyhow::Context;
use meshgate_model::ObjectRef;
use meshgate_sys::links::{Link, LinkEvent, Links};
use meshgate_wire::{offload::Framing, stream::Device};
use mio::Registry;

use self::{filter::Filters, mark::Marks, owners::Owners, search::Search, writer::Writer};
use super::{Losses, Source};
use crate::{Args, args::TapSide, clock, folders::LastStart};

/// The kernel sends no event for a device in another namespace, nor when another process closes a
/// TAP. So while a port lacks its device the search is repeated, with a backoff: each pause is a
/// tenth of the time spent searching so far.
const RETRY_SHARE: u32 = 10;
const MIN_RETRY: Duration = Duration::from_millis(5);
const MAX_RETRY: Duration = Duration::from_secs(1);

pub struct Taps {
    search: Search,
    registry: Registry,
    links: Links,
    /// By a number that is never used again, so a late event cannot name another port's device.
    devices: BTreeMap<usize, (ObjectRef, super::Device)>,
    numbers: BTreeMap<ObjectRef, usize>,
    /// The state of each attached device, as the API servers are told it.
    states: BTreeMap<ObjectRef, Device>,
    /// Set when one of those changes, for the owner to clear.
    pub changed: bool,
    has_yet_to_search: bool,
    next_number: usize,
    missing: BTreeSet<ObjectRef>,
    owners: Owners,
    /// The ports whose device has its carrier from another process.
    behind_hypervisors: BTreeSet<ObjectRef>,
    /// The devices that have just been attached, or closed by their hypervisors. The owner takes them before it reads any.
    pub plugged: Vec<(ObjectRef, meshgate_datapath::Device)>,
    searching_since: Duration,
    next_search: Duration,
    writer: Writer,
    /// Closing a packet socket waits for the kernel for tens of milliseconds, so another thread does it.
    to_close: Sender<super::Device>,
}

impl Taps {
    pub fn open(
        args: &Args,
        side: TapSide,
        last_start: LastStart,
        registry: &Registry,
    ) -> anyhow::Result<Self> {
        let links = Links::watch().context("cannot watch for devices")?;
        Source::Links.watch(&links, registry)?;
        let filters = Filters::start().context("cannot open a netlink socket")?;
        let marks = Marks::start().context("cannot start a thread")?;
        let (to_close, closing) = mpsc::channel();
        let closer = thread::Builder::new().name("device-closer".into());
        closer.spawn(move || closing.iter().for_each(drop)).context("cannot start a thread")?;
        Ok(Self {
            to_close,
            search: Search::new(side, args.tap_namespaces.clone(), last_start, (filters, marks)),
            registry: registry.try_clone()?,
            links,
            devices: BTreeMap::new(),
            numbers: BTreeMap::new(),
            states: BTreeMap::new(),
            changed: false,
            has_yet_to_search: false,
            next_number: 0,
            missing: BTreeSet::new(),
            owners: Owners::default(),
            behind_hypervisors: BTreeSet::new(),
            plugged: Vec::new(),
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
            self.has_yet_to_search = true;
            self.search_soon(now);
        }
    }

    /// Some device has come, gone or changed.
    pub fn on_link_event(&mut self, now: Duration) {
        while let Some(event) = self.links.next_event() {
            for state in self.states.values_mut().filter(|state| state.ifindex != 0) {
                let link = match event {
                    LinkEvent::Changed(link) => Some(link),
                    LinkEvent::Overflow => self.links.query(&state.port.tap_name()),
                };
                if let Some(Link { ifindex, carrier }) = link
                    && ifindex == state.ifindex
                    && carrier != state.carrier
                {
                    tracing::info!(device = state.port.tap_name(), carrier, "carrier changed");
                    *state = Device { carrier, since: clock::unix_seconds(), ..*state };
                    self.changed = true;
                    if !carrier && self.behind_hypervisors.contains(&state.port) {
                        let device = search::after_carrier_loss(&state.port.tap_name(), ifindex);
                        self.plugged.push((state.port, device));
                    }
                }
            }
        }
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
        match self.plugged.is_empty() {
            true => (!self.missing.is_empty()).then_some(self.next_search),
            false => Some(Duration::ZERO),
        }
    }

    pub fn on_timer(&mut self, now: Duration) {
        if self.missing.is_empty() || now < self.next_search {
            return;
        }
        self.has_yet_to_search = false;
        let (attached, missing) = (self.numbers.keys().copied(), self.missing.iter().copied());
        let mut wanted = self.owners.wanted(attached, missing, meshgate_sys::tun::index);
        for (port, file, side, device) in self.search.run(&mut wanted) {
            self.behind_hypervisors.extend((side == TapSide::Link).then_some(port));
            self.plugged.push((port, device));
            self.attach(port, file);
        }
        let lasted = now.saturating_sub(self.searching_since);
        self.next_search = now + (lasted / RETRY_SHARE).clamp(MIN_RETRY, MAX_RETRY);
    }

    /// The port and the file of a device that is still attached.
    pub fn device(&self, number: usize) -> Option<&(ObjectRef, super::Device)> {
        self.devices.get(&number)
    }

    pub fn mark(&self, port: ObjectRef, device: NonZeroU32) {
        self.search.marks.write(port, device);
    }

    /// `None` if the port has no device.
    pub fn state(&self, port: ObjectRef) -> Option<Device> {
        self.states.get(&port).copied()
    }

    /// Whether a port has just come, and its device has not been looked for.
    pub fn has_yet_to_search(&self) -> bool {
        self.has_yet_to_search && !self.missing.is_empty()
    }

    /// Returns `false` if the port has no device.
    pub fn send(&mut self, port: ObjectRef, frame: &[u8]) -> bool {
        let device = self.numbers.get(&port).and_then(|number| self.devices.get(number));
        device.map(|(_, device)| self.writer.push(&device.file, frame)).is_some()
    }

    pub fn flush(&mut self) {
        self.writer.flush();
    }

    /// How often it could not keep a device's frames from the host's kernel.
    pub fn filter_failures(&self) -> u64 {
        self.search.filters.failures()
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
        // The kernel says nothing of a device in another namespace, so its carrier is assumed.
        let elsewhere = Link { ifindex: 0, carrier: true };
        let Link { ifindex, carrier } = self.links.query(&port.tap_name()).unwrap_or(elsewhere);
        self.owners.on_attach(port, ifindex);
        let since = clock::unix_seconds();
        self.states.insert(port, Device { port, ifindex, carrier, since, ..Device::default() });
        self.changed = true;
        self.devices.insert(number, (port, super::Device::new(file, Framing::Ethernet)));
    }

    fn detach(&mut self, port: ObjectRef) {
        self.search.marks.detach(port);
        if let Some(number) = self.numbers.remove(&port) {
            if let Some((_, device)) = self.devices.remove(&number) {
                let _ = self.to_close.send(device);
            }
            self.states.remove(&port);
            self.behind_hypervisors.remove(&port);
            self.changed = true;
        }
    }
}
