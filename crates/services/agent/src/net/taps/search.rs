//! Finding a port's device by name.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind},
    os::fd::AsFd,
    path::{Path, PathBuf},
    thread,
};

use meshgate_model::ObjectRef;
use meshgate_sys::tun::{self, Kind};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use crate::args::TapSide;

pub(super) struct Search {
    side: TapSide,
    namespaces: Option<PathBuf>,
    /// So that a lasting problem is logged once, and not at each search.
    last_problem: Option<ErrorKind>,
}

type Wanted = BTreeMap<String, ObjectRef>;
type Found = Vec<(ObjectRef, File)>;

impl Search {
    pub fn new(side: TapSide, namespaces: Option<PathBuf>) -> Self {
        Self { side, namespaces, last_problem: None }
    }

    /// Attaches to as many of these as it can. Those that do not exist stay `wanted`.
    pub fn run(&mut self, wanted: &mut Wanted) -> Found {
        let mut found = Vec::new();
        self.here(wanted, &mut found);
        if let Some(folder) = self.namespaces.clone().filter(|_| !wanted.is_empty()) {
            // A thread of its own, so that the agent's can never be left in a guest's namespace.
            thread::scope(|scope| {
                let search = || self.elsewhere(&folder, wanted, &mut found);
                drop(thread::Builder::new().spawn_scoped(scope, search));
            });
        }
        found
    }

    fn elsewhere(&mut self, folder: &Path, wanted: &mut Wanted, found: &mut Found) {
        let enter = |path| -> io::Result<()> {
            let kind = Some(LinkNameSpaceType::Network);
            Ok(move_into_link_name_space(File::open(path)?.as_fd(), kind)?)
        };
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            if !wanted.is_empty() && enter(entry.path()).is_ok() {
                self.here(wanted, found);
            }
        }
    }

    fn here(&mut self, wanted: &mut Wanted, found: &mut Found) {
        wanted.retain(|name, port| match self.attach(name) {
            Ok(file) => file.map(|file| found.push((*port, file))).is_none(),
            Err(error) => {
                self.complain(name, &error);
                false
            }
        });
    }

    fn attach(&self, name: &str) -> io::Result<Option<File>> {
        if self.side == TapSide::Link {
            return tun::attach_link(name);
        }
        match tun::attach_existing(name, Kind::Tap) {
            // It is not a TAP, so it has no file.
            Err(error) if error.kind() == ErrorKind::InvalidInput => tun::attach_link(name),
            result => result,
        }
    }

    fn complain(&mut self, device: &str, error: &io::Error) {
        let advice = match error.kind() {
            ErrorKind::ResourceBusy => "another program holds it; if a hypervisor, use --taps=link",
            _ => "the agent needs CAP_NET_ADMIN and CAP_NET_RAW",
        };
        if self.last_problem.replace(error.kind()) != Some(error.kind()) {
            tracing::warn!(device, %error, advice, "cannot attach yet");
        }
    }
}
