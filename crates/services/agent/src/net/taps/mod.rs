//! The devices of real VMs.
//!
//! The agent makes none. It attaches to a port's device whenever both are here, in either order,
//! and detaches when the port leaves. A device is known by its open file from then on, so a name
//! that is used again can never lead to the earlier port.

mod filter;
mod finder;
mod history;
mod mark;
mod owners;
mod search;
#[cfg(test)]
mod tests;
mod writer;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io, mem,
    num::NonZeroU32,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Context;
use meshgate_model::ObjectRef;
use meshgate_sys::links::{Link, LinkEvent, Links};
use meshgate_wire::stream::Device;
use mio::Registry;

use self::{
    filter::Filters,
    finder::{Answer, Finder, Job},
    mark::Marks,
    owners::Owners,
    search::{Found, Search, Wanted},
    writer::Writer,
};
use super::{Losses, Source};
use crate::{Args, args::TapSide, clock, folders::LastStart};

/// The kernel sends no event for a device in another namespace, nor when another process closes a
/// TAP. So while a port lacks its device the search is repeated, with a backoff: each pause is a
/// tenth of the time spent searching so far.
const RETRY_SHARE: u32 = 10;
const MIN_RETRY: Duration = Duration::from_millis(5);
const MAX_RETRY: Duration = Duration::from_secs(1);

/// How many events are kept during a search. Beyond that the kernel is asked again afterwards.
const MAX_EVENTS: usize = 4096;

/// A port's device, and how long its guest is known to have run.
type Plugged = (ObjectRef, (meshgate_datapath::Device, Option<Duration>));

pub struct Taps {
    finder: Finder,
    answers: Vec<Answer>,
    /// While a search is under way: the events since, which may be news of the devices that it finds.
    searching: Option<Vec<LinkEvent>>,
    has_ever_searched: bool,
    events_seen: u64,
    /// The devices that are not read until it is known which guest they lead to, once for each question.
    unidentified: Vec<usize>,
    marks: Marks,
    filter_failures: Arc<AtomicU64>,
    registry: Registry,
    links: Arc<Links>,
    /// By a number that is never used again, so a late event cannot name another port's device.
    devices: BTreeMap<usize, (ObjectRef, super::Device)>,
    numbers: BTreeMap<ObjectRef, usize>,
    /// The state of each attached device, as the API servers are told it.
    states: BTreeMap<ObjectRef, Device>,
    /// Set when one of those changes, for the owner to clear.
    pub changed: bool,
    /// A port has come since the last search began, and since the last one that has ended began.
    has_new_port: bool,
    has_yet_to_search: bool,
    next_number: usize,
    missing: BTreeSet<ObjectRef>,
    owners: Owners,
    /// The ports whose device has its carrier from another process, each with its [`Found::opened_as`].
    behind_hypervisors: BTreeMap<ObjectRef, Option<NonZeroU32>>,
    /// The devices that have just been attached, or closed by their hypervisors. The owner takes them before it reads any.
    plugged: VecDeque<Plugged>,
    searching_since: Duration,
    next_search: Duration,
    writer: Writer,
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
        let (filter_failures, links) = (filters.failures(), Arc::new(links));
        let search = Search::new(side, args.tap_namespaces.clone(), last_start, filters);
        Ok(Self {
            finder: Finder::start(search, links.clone(), registry)
                .context("cannot start a thread")?,
            answers: Vec::new(),
            searching: None,
            has_ever_searched: false,
            events_seen: 0,
            unidentified: Vec::new(),
            marks,
            filter_failures,
            has_new_port: false,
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
            behind_hypervisors: BTreeMap::new(),
            plugged: VecDeque::new(),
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
            (self.has_new_port, self.has_yet_to_search) = (true, true);
            self.search_soon(now);
        }
    }

    /// Some device has come, gone or changed, or the finder has answered.
    pub fn on_link_event(&mut self, now: Duration) {
        self.answers.extend(self.finder.answers());
        while let Some(event) = self.links.next_event() {
            self.events_seen += 1;
            match &mut self.searching {
                Some(events) if events.len() >= MAX_EVENTS => *events = vec![LinkEvent::Overflow],
                Some(events) => events.push(event),
                None => {}
            }
            self.take_event(event, |_| true);
            self.next_search = self.next_search.min(now + MIN_RETRY);
        }
    }

    fn take_event(&mut self, event: LinkEvent, concerns: impl Fn(&ObjectRef) -> bool) {
        let states = self.states.values_mut().filter(|it| it.ifindex != 0 && concerns(&it.port));
        let LinkEvent::Changed(Link { ifindex, carrier }) = event else {
            let names = states.map(|state| state.port.tap_name()).collect();
            return self.finder.ask(Job::Query(names, self.events_seen));
        };
        for state in states.filter(|state| state.ifindex == ifindex && state.carrier != carrier) {
            tracing::info!(device = state.port.tap_name(), carrier, "carrier changed");
            *state = Device { carrier, since: clock::unix_seconds(), ..*state };
            self.changed = true;
            if !carrier
                && let Some(&opened_as) = self.behind_hypervisors.get(&state.port)
                && let Some(&number) = self.numbers.get(&state.port)
            {
                self.unidentified.push(number);
                self.finder.ask(Job::Identify(number, state.port, ifindex, opened_as));
            }
        }
    }

    /// A port's device failed. Another may be made under the same name.
    pub fn on_failure(&mut self, port: ObjectRef, error: &io::Error, now: Duration) {
        tracing::info!(device = port.tap_name(), %error, "lost a device");
        self.detach(port);
        self.missing.insert(port);
        self.search_soon(now + MIN_RETRY);
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        match self.plugged.is_empty() && self.answers.is_empty() {
            true => {
                (!self.missing.is_empty() && self.searching.is_none()).then_some(self.next_search)
            }
            false => Some(Duration::ZERO),
        }
    }

    pub fn on_timer(&mut self, now: Duration) {
        mem::take(&mut self.answers).into_iter().for_each(|answer| self.take_answer(answer));
        if self.missing.is_empty() || self.searching.is_some() || now < self.next_search {
            return;
        }
        let wanted = self.wanted();
        self.finder.ask(Job::Search(wanted));
        (self.searching, self.has_new_port) = (Some(Vec::new()), false);
        let lasted = now.saturating_sub(self.searching_since);
        self.next_search = now + (lasted / RETRY_SHARE).clamp(MIN_RETRY, MAX_RETRY);
        // After a restart packets wait in the tunnel's socket, and would be lost without their devices.
        if !mem::replace(&mut self.has_ever_searched, true)
            && let Some(answer) = self.finder.wait_for_answer()
        {
            self.take_answer(answer);
        }
    }

    /// Oldest first, so that the latest word about a device is the one that stands.
    pub fn next_plugged(&mut self) -> Option<Plugged> {
        self.plugged.pop_front()
    }

    fn wanted(&mut self) -> Wanted {
        let (attached, missing) = (self.numbers.keys().copied(), self.missing.iter().copied());
        self.owners.wanted(attached, missing, meshgate_sys::tun::index)
    }

    fn take_answer(&mut self, answer: Answer) {
        match answer {
            Answer::Found(all) => {
                self.has_yet_to_search = self.has_new_port;
                // Ports may have come and gone meanwhile.
                let wanted = if all.is_empty() { Wanted::new() } else { self.wanted() };
                let mut ports = BTreeSet::new();
                for (found, link) in all {
                    if wanted.get(&found.port.tap_name()) == Some(&found.port) {
                        ports.insert(found.port);
                        self.attach(found, link);
                    } else {
                        self.finder.close(found.file);
                    }
                }
                for event in self.searching.take().into_iter().flatten() {
                    self.take_event(event, |port| ports.contains(port));
                }
            }
            Answer::Identified(number, device) => {
                self.unidentified.extract_if(.., |it| *it == number).next();
                if let Some((port, file)) = self.devices.get(&number) {
                    self.plugged.extend(device.map(|device| (*port, (device, None))));
                    let _ = Source::Device(number).watch_again(&*file.file, &self.registry);
                }
            }
            Answer::Links(_, seen) if seen != self.events_seen => {
                self.take_event(LinkEvent::Overflow, |_| true);
            }
            Answer::Links(links, _) => {
                links
                    .into_iter()
                    .for_each(|link| self.take_event(LinkEvent::Changed(link), |_| true));
            }
        }
    }

    /// The file of a device that is attached, and may be read.
    pub fn readable(&self, number: usize) -> Option<&super::Device> {
        self.devices.get(&number).filter(|_| !self.unidentified.contains(&number)).map(|it| &it.1)
    }

    /// The port and the file of a device that is still attached.
    pub fn device(&self, number: usize) -> Option<&(ObjectRef, super::Device)> {
        self.devices.get(&number)
    }

    pub fn mark(&self, port: ObjectRef, device: NonZeroU32) {
        self.marks.write(port, device);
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
        self.filter_failures.load(Relaxed)
    }

    pub fn losses(&self) -> Losses {
        self.writer.losses
    }

    fn search_soon(&mut self, at: Duration) {
        (self.searching_since, self.next_search) = (at, at);
    }

    fn attach(&mut self, found: Found, link: Option<Link>) {
        let Found { port, file, side, device, has_run_for, handle, opened_as } = found;
        let number = self.next_number;
        self.next_number += 1;
        if let Err(error) = Source::Device(number).watch(&*file.file, &self.registry) {
            self.finder.close(file);
            return tracing::warn!(device = port.tap_name(), %error, "cannot watch a device");
        }
        tracing::info!(device = port.tap_name(), port = %port.uuid(), "attached");
        self.behind_hypervisors.extend((side == TapSide::Link).then_some((port, opened_as)));
        self.plugged.push_back((port, (device, has_run_for)));
        handle.into_iter().for_each(|handle| self.marks.attach(port, handle));
        self.missing.remove(&port);
        self.numbers.insert(port, number);
        // The kernel says nothing of a device in another namespace, so its carrier is assumed.
        let elsewhere = Link { ifindex: 0, carrier: true };
        let Link { ifindex, carrier } = link.unwrap_or(elsewhere);
        self.owners.on_attach(port, ifindex);
        let since = clock::unix_seconds();
        self.states.insert(port, Device { port, ifindex, carrier, since, ..Device::default() });
        self.changed = true;
        self.devices.insert(number, (port, file));
    }

    fn detach(&mut self, port: ObjectRef) {
        self.marks.detach(port);
        if let Some(number) = self.numbers.remove(&port) {
            if let Some((_, device)) = self.devices.remove(&number) {
                self.finder.close(device);
            }
            self.states.remove(&port);
            self.behind_hypervisors.remove(&port);
            self.changed = true;
        }
    }
}
