//! The devices of real VMs.
//!
//! The agent makes none. It attaches to a port's device whenever both are here, in either order,
//! and detaches when the port leaves. A device is known by its open file from then on, so a name
//! that is used again can never lead to the earlier port.

mod alias;
mod filter;
mod finder;
mod guests;
mod imported;
mod names;
mod owners;
mod search;
mod switched;
mod switchover;
#[cfg(test)]
pub(super) mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use meshgate_model::ObjectRef;
use meshgate_sys::{
    Keeper,
    links::{Link, LinkEvent, Links},
};
use meshgate_wire::stream::Device;
use mio::Registry;

use self::{
    filter::Filters,
    finder::{Answer, Finder, Job},
    guests::Attached,
    names::Names,
    owners::Owners,
    search::{Found, Peer, Search, Wanted},
    switched::SwitchedPorts,
    switchover::{Evidence, Side},
};
pub use self::{guests::GuestChange, switched::keep_switched};
use super::{DeviceFile, Source, assignment::home_of, device::RingMaker};
use crate::{Args, args::TapSide, clock, runs::Reports};

/// The kernel sends no event for a device in another namespace, nor when another process closes a
/// TAP. So while a port lacks its device the search is repeated, with a backoff: each pause is a
/// tenth of the time spent searching so far.
const RETRY_SHARE: u32 = 10;
const MIN_RETRY: Duration = Duration::from_millis(5);
const MAX_RETRY: Duration = Duration::from_secs(1);

/// How many events are kept during a search. Beyond that the kernel is asked again afterwards.
const MAX_EVENTS: usize = 4096;

pub struct Taps {
    refusals: search::Refusals,
    finder: Finder,
    answers: Vec<Answer>,
    /// While a search is under way: the events since, which may be news of the devices that it finds.
    searching: Option<Vec<LinkEvent>>,
    has_ever_searched: bool,
    events_seen: u64,
    filters: Filters,
    switched: SwitchedPorts,
    /// The imported ports whose devices are attached or may be there already, with whose they are.
    imported: imported::Devices,
    /// Each worker's.
    registries: Vec<Registry>,
    /// How many of those are in use.
    workers: usize,
    links: Arc<Links>,
    /// By a number that is never used again, so a late event cannot name another port's device.
    devices: BTreeMap<usize, Attached>,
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
    pub names: Names,
    owners: Owners,
    reports: Reports,
    is_hook_missing: bool,
    /// `None` if this agent serves no hypervisor.
    next_hook_check: Option<Duration>,
    /// A report, a device or a port has come since they were last matched.
    must_match_reports: bool,
    /// The ports that have lost their devices, of which the datapath has yet to be told.
    lost: Vec<ObjectRef>,
    searching_since: Duration,
    next_search: Duration,
}

impl Taps {
    pub fn open(args: &Args, side: TapSide, workers: &[Registry]) -> anyhow::Result<Self> {
        let registry = &workers[0];
        let links = Links::watch().context("cannot watch for devices")?;
        Source::Links.watch(&links, registry)?;
        let filters = Filters::start().context("cannot open a netlink socket")?;
        let reports =
            Reports::open(&args.runs, &args.name, registry).context("cannot watch --runs")?;
        let keeper = Keeper::open().inspect_err(|error| {
            tracing::info!(%error, "no io_uring; with many devices a restart takes seconds");
        });
        let keeper = keeper.ok().map(Arc::new);
        let rings = RingMaker::start(workers, keeper.clone()).context("cannot start a thread")?;
        let (search, links) = (Search::new(args, side, filters.clone(), rings), Arc::new(links));
        Ok(Self {
            refusals: search.refusals.clone(),
            finder: Finder::start(search, links.clone(), keeper, registry)
                .context("cannot start a thread")?,
            answers: Vec::new(),
            searching: None,
            has_ever_searched: false,
            events_seen: 0,
            filters,
            switched: SwitchedPorts::start(&args.runs, &args.config_disk().dir, side)
                .context("cannot start a thread")?,
            imported: imported::Devices::default(),
            has_new_port: false,
            registries: workers.iter().map(Registry::try_clone).collect::<Result<_, _>>()?,
            workers: workers.len(),
            links,
            devices: BTreeMap::new(),
            numbers: BTreeMap::new(),
            states: BTreeMap::new(),
            changed: false,
            has_yet_to_search: false,
            next_number: 0,
            missing: BTreeSet::new(),
            names: Names::default(),
            owners: Owners::default(),
            reports,
            is_hook_missing: false,
            next_hook_check: (side == TapSide::Link).then_some(Duration::ZERO),
            must_match_reports: false,
            lost: Vec::new(),
            searching_since: Duration::ZERO,
            next_search: Duration::ZERO,
        })
    }

    pub fn set_present(&mut self, port: ObjectRef, present: bool, now: Duration) {
        if !present {
            self.missing.remove(&port);
            self.forget_import(port);
            self.detach(port);
            self.names.forget(port);
        } else if !self.numbers.contains_key(&port) && self.missing.insert(port) {
            (self.has_new_port, self.has_yet_to_search) = (true, true);
            self.must_match_reports = true;
            self.search_soon(now);
        }
    }

    /// Some device or run has come, gone or changed, or the finder has answered.
    pub fn on_link_event(&mut self, now: Duration) {
        self.follow_runs(now);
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
            let names = states.map(|state| self.names.of(state.port)).collect();
            return self.finder.ask(Job::Query(names, self.events_seen));
        };
        for state in states.filter(|state| state.ifindex == ifindex) {
            if self.names.id(state.port) != state.port.uuid()
                && let Some(&number) = self.numbers.get(&state.port)
            {
                let evidence =
                    self.switched.get(state.port).map_or(Evidence::None, |_| Evidence::Switched);
                self.finder.ask(Job::Review { number, ifindex, evidence });
            }
            if state.carrier == carrier {
                continue;
            }
            tracing::info!(device = self.names.of(state.port), carrier, "carrier changed");
            *state = Device { carrier, since: clock::unix_seconds(), ..*state };
            self.changed = true;
            // Without a report, only this tells that a hypervisor has ended.
            if !carrier
                && let Some(&number) = self.numbers.get(&state.port)
                && let Some(device) = self.devices.get(&number)
                && device.peer == Peer::Hypervisor
                && device.file.hypervisor.is_none()
            {
                self.finder.ask(Job::Identify(number, ifindex));
            }
        }
    }

    /// A port's device failed. Another may be made under the same name.
    pub fn on_failure(&mut self, port: ObjectRef, error: &io::Error, now: Duration) {
        tracing::info!(device = self.names.of(port), %error, "lost a device");
        self.detach(port);
        self.lost.push(port);
        self.missing.insert(port);
        // A device that is still there must not be listed as missing meanwhile.
        (self.has_new_port, self.has_yet_to_search) = (true, true);
        self.search_soon(now + MIN_RETRY);
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        if self.has_guest_changes() || !self.answers.is_empty() {
            return Some(Duration::ZERO);
        }
        let may_search = !self.missing.is_empty() && self.searching.is_none();
        let others = self.next_hook_check.into_iter().chain(self.imported.next_settling());
        may_search.then_some(self.next_search).into_iter().chain(others).min()
    }

    pub fn on_timer(&mut self, now: Duration) {
        self.check_hook(now);
        self.review_settled(now);
        mem::take(&mut self.answers).into_iter().for_each(|answer| self.take_answer(answer, now));
        if self.missing.is_empty() || self.searching.is_some() || now < self.next_search {
            return;
        }
        let wanted = self.wanted();
        let switched =
            wanted.values().copied().filter(|&it| self.switched.get(it).is_some()).collect();
        self.finder.ask(Job::Search(wanted, switched));
        (self.searching, self.has_new_port) = (Some(Vec::new()), false);
        let lasted = now.saturating_sub(self.searching_since);
        self.next_search = now + (lasted / RETRY_SHARE).clamp(MIN_RETRY, MAX_RETRY);
        // After a restart packets wait in the tunnel's socket, and would be lost without their devices.
        if !mem::replace(&mut self.has_ever_searched, true)
            && let Some(answer) = self.finder.wait_for_answer()
        {
            self.take_answer(answer, now);
        }
    }

    fn wanted(&mut self) -> Wanted {
        let (attached, missing) = (self.numbers.keys().copied(), self.missing.iter().copied());
        self.owners.wanted(&self.names, attached, missing, meshgate_sys::tun::index)
    }

    fn take_answer(&mut self, answer: Answer, now: Duration) {
        match answer {
            Answer::Found(all) => {
                self.has_yet_to_search = self.has_new_port;
                // Ports may have come and gone meanwhile.
                let wanted = if all.is_empty() { Wanted::new() } else { self.wanted() };
                let mut ports = BTreeSet::new();
                for (found, link) in all {
                    if wanted.get(&self.names.of(found.port)) == Some(&found.port) {
                        ports.insert(found.port);
                        let (port, owner) = (found.port, found.owner);
                        self.attach(found, link);
                        owner.into_iter().for_each(|it| self.note_side(port, it, now));
                    } else {
                        self.finder.close(found.file);
                    }
                }
                for event in self.searching.take().into_iter().flatten() {
                    self.take_event(event, |port| ports.contains(port));
                }
            }
            Answer::Identified(number, id) => {
                // The news may be older than the file, as that of the device's making is.
                if let Some(device) = self.devices.get(&number).filter(|device| device.id != id) {
                    self.on_failure(device.port, &io::Error::other("it has been closed"), now);
                }
            }
            Answer::Reviewed { number, side } => match self.port_of(number).zip(side) {
                Some((port, Side::Neutron)) => {
                    self.on_failure(port, &io::Error::other("Neutron's switch has taken it"), now)
                }
                Some((port, side)) => self.note_side(port, side, now),
                None => {}
            },
            Answer::Released => {}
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

    /// The port of a device that is still attached.
    pub fn port_of(&self, number: usize) -> Option<ObjectRef> {
        self.devices.get(&number).map(|device| device.port)
    }

    /// `None` if the port has no device.
    pub fn state(&self, port: ObjectRef) -> Option<Device> {
        let is_newly_switched = self.switched.get(port) == Some(switched::Record::Unsaved);
        self.states.get(&port).map(|&it| Device { is_newly_switched, ..it })
    }

    /// The ports whose device is there and cannot be attached, each with the reason.
    pub fn refusals(&self, now: Duration) -> Vec<(ObjectRef, String)> {
        let mut all = self.refusals.lock();
        all.retain(|_, (_, tried)| now < *tried + 5 * MAX_RETRY);
        let why = |&port| {
            let name = self.names.of(port);
            Some((port, format!("has no device: {name} cannot be attached: {}", all.get(&name)?.0)))
        };
        self.missing.iter().take_while(|_| !all.is_empty()).filter_map(why).collect()
    }

    /// Whether a port has just come, and its device has not been looked for.
    pub fn has_yet_to_search(&self) -> bool {
        self.has_yet_to_search && !self.missing.is_empty()
    }

    /// Where to write a port's frames, if it has a device.
    pub fn file(&self, port: ObjectRef) -> Option<&Arc<DeviceFile>> {
        Some(&self.devices.get(self.numbers.get(&port)?)?.file.file)
    }

    /// Has that worker read the port's device from now on.
    pub fn assign(&mut self, port: ObjectRef, worker: u8) {
        let Some(&number) = self.numbers.get(&port) else { return };
        if let Some(device) = self.devices.get_mut(&number) {
            device.file.assign(worker, &self.registries);
        }
    }

    pub fn use_workers(&mut self, count: u8) {
        self.workers = count.into();
        for device in self.devices.values() {
            device.file.assign(home_of(device.port, self.workers), &self.registries);
        }
    }

    /// How often it could not keep a device's frames from the host's kernel.
    pub fn filter_failures(&self) -> u64 {
        self.filters.failures()
    }

    fn search_soon(&mut self, at: Duration) {
        (self.searching_since, self.next_search) = (at, at);
    }

    fn attach(&mut self, found: Found, link: Option<Link>) {
        let Found { port, file, ifindex, id, peer, .. } = found;
        let number = self.next_number;
        self.next_number += 1;
        if let Err(error) = file.watch(number, home_of(port, self.workers), &self.registries) {
            self.finder.close(file);
            return tracing::warn!(device = self.names.of(port), %error, "cannot watch a device");
        }
        tracing::info!(device = self.names.of(port), port = %self.names.id(port), "attached");
        self.devices
            .insert(number, Attached { port, file: file.into(), ifindex, id, peer, told: None });
        self.must_match_reports = true;
        self.missing.remove(&port);
        self.numbers.insert(port, number);
        // The kernel says nothing of a device in another namespace, so its carrier is assumed.
        let elsewhere = Link { ifindex: 0, carrier: true };
        let Link { ifindex, carrier } = link.unwrap_or(elsewhere);
        self.owners.on_attach(self.names.id(port), ifindex);
        let since = clock::unix_seconds();
        self.states.insert(port, Device { port, ifindex, carrier, since, ..Device::default() });
        self.changed = true;
    }

    fn detach(&mut self, port: ObjectRef) {
        if let Some(number) = self.numbers.remove(&port) {
            if let Some(device) = self.devices.remove(&number) {
                self.finder.close(Arc::unwrap_or_clone(device.file));
            }
            self.states.remove(&port);
            self.imported.on_detach(port);
            self.changed = true;
        }
    }
}
