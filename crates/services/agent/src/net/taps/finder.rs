//! The threads that open and close devices.
//!
//! Almost any question about a device waits for the kernel's one lock on all of them, and closing a
//! packet socket takes tens of milliseconds. The packet thread must wait for neither.

use std::{
    collections::BTreeSet,
    io,
    num::NonZeroU32,
    os::unix::net::UnixDatagram,
    sync::{
        Arc,
        mpsc::{self, Receiver, Sender},
    },
    thread,
    time::Duration,
};

use meshgate_model::ObjectRef;
use meshgate_sys::{
    Keeper,
    links::{Link, Links},
};
use mio::Registry;

use super::{
    search::{self, Found, Search, Wanted},
    switchover::{Evidence, Side},
};
use crate::{
    args::TapSide,
    net::{Device, Source},
};

pub(super) enum Job {
    /// With those among them that are switched over.
    Search(Wanted, BTreeSet<ObjectRef>),
    /// The device of this number and interface index seems closed by its hypervisor.
    Identify(usize, u32),
    /// An imported port's device has changed, or has settled. See [`Search::review`].
    Review { number: usize, ifindex: u32, evidence: Evidence },
    /// The imported port of the device of this interface index has left. It comes after any review of that.
    Release(u32),
    /// Events have been lost. It carries how many had been seen.
    Query(Vec<String>, u64),
}

pub(super) enum Answer {
    /// Each with its state, if it is in the agent's own namespace.
    Found(Vec<(Found, Option<Link>)>),
    /// Its [id](Found::id) now.
    Identified(usize, NonZeroU32),
    Reviewed {
        number: usize,
        side: Option<Side>,
    },
    Links(Vec<Link>, u64),
    Released,
}

pub(super) struct Finder {
    jobs: Sender<Job>,
    answers: Receiver<Answer>,
    /// Readable, as [`Source::Links`], after each answer.
    doorbell: UnixDatagram,
    to_close: Sender<Device>,
}

impl Finder {
    pub fn start(
        mut search: Search,
        links: Arc<Links>,
        keeper: Option<Arc<Keeper>>,
        registry: &Registry,
    ) -> io::Result<Self> {
        let (doorbell, bell) = UnixDatagram::pair()?;
        doorbell.set_nonblocking(true).and(bell.set_nonblocking(true))?;
        Source::Links.watch(&doorbell, registry)?;
        let ((jobs, queued), (answer, answers)) = (mpsc::channel(), mpsc::channel());
        let to_close = start_closer(keeper.clone())?;
        let mut work = move |job| match job {
            Job::Search(mut wanted, switched) => {
                let found = search.run(&mut wanted, switched).into_iter().map(|found| {
                    if let Some(keeper) = keeper.as_ref().filter(|_| found.side == TapSide::Link) {
                        found.file.file.medium.files().into_iter().for_each(|it| keeper.keep(it));
                    }
                    let link = links.query(&found.name);
                    (found, link)
                });
                Answer::Found(found.collect())
            }
            Job::Identify(number, ifindex) => Answer::Identified(number, search::id_now(ifindex)),
            Job::Review { number, ifindex, evidence } => {
                Answer::Reviewed { number, side: search.review(ifindex, evidence) }
            }
            Job::Release(ifindex) => {
                search.release(ifindex);
                Answer::Released
            }
            Job::Query(names, seen) => {
                Answer::Links(names.iter().filter_map(|name| links.query(name)).collect(), seen)
            }
        };
        thread::Builder::new().name("device-finder".into()).spawn(move || {
            for job in queued {
                let _ = answer.send(work(job));
                let _ = bell.send(&[0]);
            }
        })?;
        Ok(Self { jobs, answers, doorbell, to_close })
    }

    pub fn ask(&self, job: Job) {
        let _ = self.jobs.send(job);
    }

    pub fn answers(&self) -> impl Iterator<Item = Answer> {
        while self.doorbell.recv(&mut [0]).is_ok() {}
        self.answers.try_iter()
    }

    pub fn wait_for_answer(&self) -> Option<Answer> {
        self.answers.recv().ok()
    }

    pub fn close(&self, device: Device) {
        let _ = self.to_close.send(device);
    }
}

fn start_closer(keeper: Option<Arc<Keeper>>) -> io::Result<Sender<Device>> {
    let (to_close, closing) = mpsc::channel::<Device>();
    thread::Builder::new().name("device-closer".into()).spawn(move || {
        for Device { file, .. } in closing {
            // A worker may hold it until the end of its turn, and must not be the last to.
            while Arc::strong_count(&file) > 1 {
                thread::sleep(Duration::from_millis(1));
            }
            if let Some(keeper) = &keeper {
                file.medium.files().into_iter().for_each(|it| keeper.release(it));
            }
        }
    })?;
    Ok(to_close)
}
