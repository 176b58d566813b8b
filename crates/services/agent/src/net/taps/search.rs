//! Finding a port's device by name.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, ErrorKind},
    num::NonZeroU32,
    os::{fd::AsFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    thread,
};

use meshgate_model::{ObjectRef, Run};
use meshgate_sys::tun::{self, Kind};
use meshgate_wire::offload::Framing;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use super::{
    alias,
    filter::{self, Filters, Guard},
    switchover::{Evidence, Side, Switchover},
};
use crate::{
    Args,
    args::TapSide,
    net::{
        self,
        device::RingMaker,
        routes::{Kernel, Link},
    },
};

pub(super) struct Search {
    pub refusals: Refusals,
    host: String,
    side: TapSide,
    namespaces: Option<PathBuf>,
    filters: Filters,
    rings: RingMaker,
    switchover: Switchover,
    /// The wanted ports that are switched over.
    switched: BTreeSet<ObjectRef>,
    /// So that a lasting problem is logged once, and not at each search.
    last_problem: Option<ErrorKind>,
}

pub(super) type Wanted = BTreeMap<String, ObjectRef>;

pub(super) struct Found {
    pub port: ObjectRef,
    pub name: String,
    pub file: net::Device,
    pub side: TapSide,
    /// In its own namespace.
    pub ifindex: u32,
    /// See [`Guest::device`](meshgate_datapath::Guest::device).
    pub id: NonZeroU32,
    pub peer: Peer,
    /// If its port is imported.
    pub owner: Option<Side>,
}

/// What is at a device's other end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Peer {
    /// With its run, unless the device refused the alias.
    Namespace(Option<Run>),
    Hypervisor,
}

/// Why each device could not be attached, and when that was last tried.
pub type Refusals =
    std::sync::Arc<parking_lot::Mutex<BTreeMap<String, (String, std::time::Duration)>>>;

impl Search {
    pub fn new(args: &Args, side: TapSide, filters: Filters, rings: RingMaker) -> Self {
        let (host, namespaces) = (args.name.clone(), args.tap_namespaces.clone());
        Self {
            refusals: Refusals::default(),
            host,
            side,
            namespaces,
            filters,
            rings,
            switchover: Switchover::default(),
            switched: BTreeSet::new(),
            last_problem: None,
        }
    }

    /// Attaches to as many of these as it can. Those that do not exist stay `wanted`.
    pub fn run(&mut self, wanted: &mut Wanted, switched: BTreeSet<ObjectRef>) -> Vec<Found> {
        self.switched = switched;
        let mut found = Vec::new();
        self.switchover.retain(|name| wanted.contains_key(name));
        self.here(true, wanted, &mut found);
        if let Some(folder) = self.namespaces.clone().filter(|_| !wanted.is_empty()) {
            // A thread of its own, so that the agent's can never be left in a guest's namespace.
            thread::scope(|scope| {
                let search = || self.elsewhere(&folder, wanted, &mut found);
                drop(thread::Builder::new().spawn_scoped(scope, search));
            });
        }
        found
    }

    /// Whose an imported port's attached device is now, and gives it the filters for that. `None` if it is gone.
    pub fn review(&mut self, ifindex: u32, evidence: Evidence) -> Option<Side> {
        let kernel = Kernel::open().ok()?;
        let link = kernel.link(ifindex)?;
        let side = self.switchover.judge(&kernel, &link, evidence);
        match side {
            Side::Neutron => self.filters.set(&kernel, &link, Guard::Lifted),
            // The frames of a TAP whose file the agent holds are for the kernel.
            Side::Meshgate if self.side == TapSide::Link || link.is_veth => {
                self.filters.set(&kernel, &link, Guard::BothWays)
            }
            Side::Meshgate | Side::Unsettled => {}
        }
        Some(side)
    }

    /// Lets a bridge reach a device again.
    pub fn release(&self, ifindex: u32) {
        if let Ok(kernel) = Kernel::open()
            && let Some(link) = kernel.link(ifindex).filter(|_| filter::is_on(&kernel, ifindex))
        {
            self.filters.set(&kernel, &link, Guard::FromGuest);
        }
    }

    fn elsewhere(&mut self, folder: &Path, wanted: &mut Wanted, found: &mut Vec<Found>) {
        let enter = |path| -> io::Result<()> {
            let kind = Some(LinkNameSpaceType::Network);
            Ok(move_into_link_name_space(File::open(path)?.as_fd(), kind)?)
        };
        // The folder may list the agent's own namespace, whose devices need a filter.
        let identity = |path: &Path| fs::metadata(path).map(|it| (it.dev(), it.ino())).ok();
        let own = identity("/proc/thread-self/ns/net".as_ref());
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            if !wanted.is_empty() && identity(&entry.path()) != own && enter(entry.path()).is_ok() {
                self.here(false, wanted, found);
            }
        }
    }

    fn here(&mut self, is_own_namespace: bool, wanted: &mut Wanted, found: &mut Vec<Found>) {
        let kernel = LazyCell::new(Kernel::open);
        wanted.retain(|name, &mut port| {
            let Some(ifindex) = tun::index(name) else { return true };
            let Ok(kernel) = &*kernel else { return true };
            let mut owner = None;
            if *name != port.tap_name() {
                let Some(link) = kernel.link(ifindex) else { return true };
                let evidence =
                    if self.switched.contains(&port) { Evidence::Switched } else { Evidence::None };
                owner = Some(self.switchover.judge(kernel, &link, evidence));
            }
            if owner == Some(Side::Neutron) {
                return true;
            }
            let (file, side) = match self.attach(name) {
                Ok(Some(attached)) => attached,
                Ok(None) => return true,
                Err(error) => {
                    self.complain(name, &error);
                    return false;
                }
            };
            // Otherwise the file may be that of another device, which has taken the name meanwhile.
            let Some(link) = kernel.link_named(name).filter(|it| it.index == ifindex) else {
                return true;
            };
            if side == TapSide::Link && is_own_namespace {
                match owner {
                    None => self.filters.guard_soon(name.clone(), ifindex),
                    Some(Side::Meshgate) => self.filters.set(kernel, &link, Guard::BothWays),
                    Some(_) => self.filters.set(kernel, &link, Guard::FromGuest),
                }
            }
            let id = identify(ifindex, side, Some(&link));
            let peer = if side == TapSide::File || link.is_veth {
                Peer::Namespace(self.name_run(kernel, &link))
            } else {
                Peer::Hypervisor
            };
            let rings = is_own_namespace.then_some(&self.rings);
            let file = match side {
                TapSide::File => net::Device::new(file, Framing::Ethernet),
                TapSide::Link => net::Device::of_link(file, !link.is_veth, rings),
            };
            found.push(Found { port, name: name.clone(), file, side, ifindex, id, peer, owner });
            false
        });
    }

    fn name_run(&self, kernel: &Kernel, link: &Link) -> Option<Run> {
        let (run, alias) = alias::run_of(&link.alias, &self.host);
        if alias != link.alias
            && let Err(error) = kernel.set_alias(link.index, alias)
        {
            tracing::warn!(device = link.name, %error, "cannot set its alias, so it gets no NAT");
            return None;
        }
        Some(run)
    }

    fn attach(&self, name: &str) -> io::Result<Option<(File, TapSide)>> {
        let link = || Ok(tun::attach_link(name)?.map(|file| (file, TapSide::Link)));
        if self.side == TapSide::Link {
            return link();
        }
        match tun::attach_existing(name, Kind::Tap) {
            // It is not a TAP, so it has no file.
            Err(error) if error.kind() == ErrorKind::InvalidInput => link(),
            result => Ok(result?.map(|file| (file, TapSide::File))),
        }
    }

    fn complain(&mut self, device: &str, error: &io::Error) {
        let advice = match error.kind() {
            ErrorKind::ResourceBusy => "another program holds it; if a hypervisor, use --taps=link",
            ErrorKind::PermissionDenied => "the agent needs CAP_NET_ADMIN and CAP_NET_RAW",
            _ => "see the error",
        };
        self.refusals
            .lock()
            .insert(device.into(), (format!("{error}; {advice}"), crate::clock::now()));
        if self.last_problem.replace(error.kind()) != Some(error.kind()) {
            tracing::warn!(device, %error, advice, "cannot attach yet");
        }
    }
}

/// The [id](Found::id) of a hypervisor's device in the agent's own namespace.
pub(super) fn id_now(ifindex: u32) -> NonZeroU32 {
    let link = Kernel::open().ok().and_then(|kernel| kernel.link(ifindex));
    identify(ifindex, TapSide::Link, link.as_ref())
}

/// A number that differs for each run of a guest on this machine, and outlasts a restart of the agent.
/// A TAP that is kept between two hypervisor processes loses its carrier in between.
fn identify(ifindex: u32, side: TapSide, link: Option<&Link>) -> NonZeroU32 {
    // The agent itself holds the other kind, which loses its carrier at each restart.
    let losses = if side == TapSide::Link { link.map_or(0, |it| it.carrier_losses) } else { 0 };
    NonZeroU32::new(ifindex ^ losses.reverse_bits()).unwrap_or(NonZeroU32::MAX)
}
