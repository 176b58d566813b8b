//! Finding a port's device by name.

use std::{
    cell::LazyCell,
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind},
    num::NonZeroU32,
    os::{fd::AsFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use meshgate_datapath::Device;
use meshgate_model::ObjectRef;
use meshgate_sys::{
    links::FrameCounts,
    tun::{self, Kind},
};
use meshgate_wire::offload::Framing;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use super::{
    filter::Filters,
    history::History,
    mark::{self, Handle},
};
use crate::{
    args::TapSide,
    folders::LastStart,
    net::{
        self,
        routes::{Kernel, Link},
    },
};

pub(super) struct Search {
    side: TapSide,
    namespaces: Option<PathBuf>,
    /// Of the devices in the agent's own namespace.
    history: History,
    filters: Filters,
    /// So that a lasting problem is logged once, and not at each search.
    last_problem: Option<ErrorKind>,
}

pub(super) type Wanted = BTreeMap<String, ObjectRef>;

pub(super) struct Found {
    pub port: ObjectRef,
    pub file: net::Device,
    pub side: TapSide,
    pub device: Device,
    pub has_run_for: Option<Duration>,
    pub handle: Option<Handle>,
    /// The device's id from before its file was opened, so that no frame in the file is of an earlier run.
    pub opened_as: Option<NonZeroU32>,
}

impl Search {
    pub fn new(
        side: TapSide,
        namespaces: Option<PathBuf>,
        last_start: LastStart,
        filters: Filters,
    ) -> Self {
        let history = History::start(last_start);
        Self { side, namespaces, history, filters, last_problem: None }
    }

    /// Attaches to as many of these as it can. Those that do not exist stay `wanted`.
    pub fn run(&mut self, wanted: &mut Wanted) -> Vec<Found> {
        let mut found = Vec::new();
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

    fn elsewhere(&mut self, folder: &Path, wanted: &mut Wanted, found: &mut Vec<Found>) {
        let enter = |path| -> io::Result<()> {
            let kind = Some(LinkNameSpaceType::Network);
            Ok(move_into_link_name_space(File::open(path)?.as_fd(), kind)?)
        };
        // The folder may list the agent's own namespace, whose devices need a filter and have a history.
        let identity = |path: &Path| fs::metadata(path).map(|it| (it.dev(), it.ino())).ok();
        let own = identity("/proc/thread-self/ns/net".as_ref());
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            if !wanted.is_empty() && identity(&entry.path()) != own && enter(entry.path()).is_ok() {
                self.here(false, wanted, found);
            }
        }
    }

    fn here(&mut self, is_own_namespace: bool, wanted: &mut Wanted, found: &mut Vec<Found>) {
        let mut attached = Vec::new();
        let kernel = LazyCell::new(|| Kernel::open().ok().map(Arc::new));
        wanted.retain(|name, port| {
            let Some(ifindex) = tun::index(name) else { return true };
            let link = kernel.as_ref().and_then(|kernel| kernel.link(ifindex));
            let opened_as = link.map(|link| identify(ifindex, TapSide::Link, Some(&link)));
            match self.attach(name) {
                Ok(file) => file.map(|file| attached.push((*port, file, opened_as))).is_none(),
                Err(error) => {
                    self.complain(name, &error);
                    false
                }
            }
        });
        if attached.is_empty() {
            return;
        }
        // Read after attaching, so that each frame is either counted or will be read.
        let counts = FrameCounts::of_all_devices();
        for (port, (file, side), opened_as) in attached {
            let name = port.tap_name();
            let ifindex = tun::index(&name).unwrap_or(0);
            let link = kernel.as_ref().and_then(|kernel| kernel.link(ifindex));
            let id = identify(ifindex, side, link.as_ref());
            let is_marked = link.is_some_and(|link| link.alias == mark::alias(id));
            let is_unused = counts.get(&name).is_some_and(|&counts| match side {
                TapSide::Link => {
                    // A mark shows that an agent has served it in this boot, whatever the disk says.
                    is_own_namespace && self.history.take_unused(ifindex, counts) && !is_marked
                        || (counts.received, counts.dropped) == (0, 0)
                }
                TapSide::File => counts.sent == 0,
            });
            let handle = kernel.clone().map(|kernel| (kernel, ifindex));
            if side == TapSide::Link && is_own_namespace {
                self.filters.add(name, ifindex);
            }
            let (file, device) =
                (net::Device::new(file, Framing::Ethernet), Device { id, is_unused, is_marked });
            let is_watched = side == TapSide::Link && is_own_namespace;
            let has_run_for = self.history.has_run_for(ifindex).filter(|_| is_watched);
            found.push(Found { port, file, side, device, has_run_for, handle, opened_as });
        }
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
        if self.last_problem.replace(error.kind()) != Some(error.kind()) {
            tracing::warn!(device, %error, advice, "cannot attach yet");
        }
    }
}

/// A device whose hypervisor has just closed it. Whoever opens it next may bring a guest from elsewhere.
///
/// `None` if the news is older than the agent's file, as that of the device's making is: the kernel has
/// counted no loss of carrier since then, and no frame that came while the device was down.
pub(super) fn after_carrier_loss(
    name: &str,
    ifindex: u32,
    opened_as: Option<NonZeroU32>,
) -> Option<Device> {
    let counts = FrameCounts::of_all_devices().remove(name);
    let is_unused = counts.is_some_and(|counts| (counts.received, counts.dropped) == (0, 0));
    let link = Kernel::open().ok().and_then(|kernel| kernel.link(ifindex));
    let id = identify(ifindex, TapSide::Link, link.as_ref());
    let is_same_run = link.is_some_and(|link| link.has_carrier) && opened_as == Some(id);
    let is_old_news = is_same_run && counts.is_some_and(|counts| counts.dropped == 0);
    (!is_old_news).then_some(Device { id, is_unused, is_marked: false })
}

/// A number that differs for each run of a guest on this machine, and outlasts a restart of the agent.
/// A TAP that is kept between two hypervisor processes loses its carrier in between.
fn identify(ifindex: u32, side: TapSide, link: Option<&Link>) -> NonZeroU32 {
    // The agent itself holds the other kind, which loses its carrier at each restart.
    let losses = if side == TapSide::Link { link.map_or(0, |it| it.carrier_losses) } else { 0 };
    NonZeroU32::new(ifindex ^ losses.reverse_bits()).unwrap_or(NonZeroU32::MAX)
}
