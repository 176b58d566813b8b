//! Runs the control loop on a thread of its own, so that no packet waits for TLS, a disk or an
//! operator.
//!
//! ```text
//!  control thread                                   packet thread
//!  ControlLoop -> RemoteWorker --- one job -------> ControlThread -> Worker
//!                   (waits)    <-- its result -----
//!                              <-- requests -------  (dropped if the queue is full)
//!                              <-- devices --------  (only the latest list is kept)
//! ```
//!
//! The control thread waits for each job, so at most one is ever queued, and a worker runs at most
//! one per turn. With several workers, [`RemoteWorker`] is the place to send a job to each, and
//! wait for them all.

use std::{
    convert::Infallible,
    io::ErrorKind,
    mem,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc, Mutex, PoisonError,
        mpsc::{self, Receiver, Sender, SyncSender},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, anyhow};
use meshgate_model::{ClearedEpochs, TenantId, Version};
use meshgate_wire::stream::{Devices, FromAgent, Update, UpdateKind};
use mio::{Events, Poll, Registry, Waker};

use crate::{
    control_loop::ControlLoop,
    net::{Source, Tunnel},
    packet_loop::ControlSide,
    role::{Inspect, Role},
    worker::{Config, Freshness, Worker, Workers},
};

const MAX_EVENTS: usize = 64;

/// Requests for the relay that may wait for the control thread. Any more are dropped, as they are
/// when the stream is busy or down.
const MAX_QUEUED_REQUESTS: usize = 1024;

/// A larger snapshot would keep packets waiting for half a millisecond or more, so its tables are built ahead.
const LARGE_SNAPSHOT_BYTES: usize = 128 << 10;

type Read = Box<dyn FnOnce(&mut dyn Inspect, &mut Tunnel) + Send>;

enum Job {
    /// The config is sent back once it is in use, so that the control thread also frees it.
    Apply(OwnedConfig, SyncSender<OwnedConfig>),
    /// One step for the update at this place. The answer says whether there was one.
    BuildAhead(OwnedConfig, usize, SyncSender<(OwnedConfig, bool)>),
    Inspect(Read),
    Watches(crate::role::WatchNews, SyncSender<()>),
    /// The control thread has failed. An agent that can take no more config must not run on.
    Exit(anyhow::Error),
}

/// The packet thread's end.
pub struct ControlThread {
    jobs: Receiver<Job>,
    has_job: bool,
    requests: SyncSender<FromAgent>,
    devices: LatestDevices,
    waker: Waker,
}

/// The control thread's end.
struct RemoteWorker {
    jobs: Sender<Job>,
    requests: Receiver<FromAgent>,
    devices: LatestDevices,
    waker: Waker,
}

impl ControlThread {
    /// `poll` is where `control` has registered its sockets, and `packets` is the packet loop's.
    pub fn spawn(control: ControlLoop, poll: Poll, packets: &Registry) -> anyhow::Result<Self> {
        let (ours, mut theirs) = connect(poll.registry(), packets)?;
        let main = move || {
            let ended = catch_unwind(AssertUnwindSafe(|| run(control, poll, &mut theirs)));
            let Err(error) = ended.unwrap_or_else(|_| Err(anyhow!("the control thread panicked")));
            theirs.send(Job::Exit(error));
            // Closing the waker now could lose the wake-up.
            wait_for_exit()
        };
        thread::Builder::new()
            .name("control".into())
            .spawn(main)
            .context("cannot start a thread")?;
        Ok(ours)
    }
}

fn connect(
    control: &Registry,
    packets: &Registry,
) -> std::io::Result<(ControlThread, RemoteWorker)> {
    let waker = |registry| Waker::new(registry, Source::OtherThread.into());
    let (job_sender, jobs) = mpsc::channel();
    let (requests, request_receiver) = mpsc::sync_channel(MAX_QUEUED_REQUESTS);
    let devices = LatestDevices::default();
    let remote = RemoteWorker {
        jobs: job_sender,
        requests: request_receiver,
        devices: devices.clone(),
        waker: waker(packets)?,
    };
    Ok((ControlThread { jobs, has_job: false, requests, devices, waker: waker(control)? }, remote))
}

fn run(
    mut control: ControlLoop,
    mut poll: Poll,
    worker: &mut RemoteWorker,
) -> anyhow::Result<Infallible> {
    let mut events = Events::with_capacity(MAX_EVENTS);
    loop {
        control.follow_relay(worker);
        let requests = worker.requests.try_iter().take(MAX_QUEUED_REQUESTS);
        control.tell_relay(requests, worker.devices.replace(None));
        control.serve_admin(worker);
        match poll.poll(&mut events, control.timeout()) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            waited => waited.context("cannot wait for the relay")?,
        }
        events.iter().for_each(|event| control.mark_ready(event.token().into()));
    }
}

impl ControlSide for ControlThread {
    fn mark_ready(&mut self, _: Source) {
        self.has_job = true;
    }

    fn before_packets<R: Role>(&mut self, worker: &mut Worker<R>) -> anyhow::Result<()> {
        if !mem::take(&mut self.has_job) {
            return Ok(());
        }
        let Ok(job) = self.jobs.try_recv() else { return Ok(()) };
        match job {
            Job::Apply(config, done) => {
                config.apply_to(worker);
                let _ = done.send(config);
            }
            Job::BuildAhead(config, at, done) => {
                let (head, entries) = &config.updates[at];
                let has_stepped = worker.role.build_ahead(&Update { entries, ..*head });
                let _ = done.send((config, has_stepped));
            }
            Job::Watches(news, done) => {
                worker.tell_of_watches(news);
                let _ = done.send(());
            }
            Job::Inspect(read) => worker.inspect(read),
            Job::Exit(error) => return Err(error),
        }
        Ok(())
    }

    fn end_turn<R: Role>(&mut self, worker: &mut Worker<R>) {
        let devices = worker.role.take_changed_devices();
        if devices.is_none() && worker.uplink.requests.is_empty() {
            return;
        }
        for request in worker.uplink.requests.drain(..) {
            let _ = self.requests.try_send(request);
        }
        if devices.is_some() {
            self.devices.replace(devices);
        }
        wake(&self.waker);
    }

    fn timeout(&self) -> Option<Duration> {
        None
    }
}

impl RemoteWorker {
    fn send(&self, job: Job) {
        let _ = self.jobs.send(job);
        wake(&self.waker);
    }

    /// Sends the job that `make` builds around a channel for its result, and waits for that.
    fn call<T>(&self, make: impl FnOnce(SyncSender<T>) -> Job) -> T {
        let (done, result) = mpsc::sync_channel(1);
        self.send(make(done));
        // No result means that the packet loop has failed. To return would confirm unused config.
        result.recv().unwrap_or_else(|_| wait_for_exit())
    }
}

impl Workers for RemoteWorker {
    fn tell_of_watches(&mut self, news: crate::role::WatchNews) {
        self.call(|done| Job::Watches(news, done));
    }

    fn apply(&mut self, config: Config<'_>) {
        let mut owned = OwnedConfig::copy(config);
        for (at, update) in config.updates.iter().enumerate() {
            let mut goes_on =
                update.kind == UpdateKind::Snapshot && update.entries.len() > LARGE_SNAPSHOT_BYTES;
            while goes_on {
                (owned, goes_on) = self.call(|done| Job::BuildAhead(owned, at, done));
            }
        }
        self.call(|done| Job::Apply(owned, done));
    }

    fn inspect<T: Send + 'static>(
        &mut self,
        read: impl FnOnce(&mut dyn Inspect, &mut Tunnel) -> T + Send + 'static,
    ) -> T {
        self.call(|done| {
            Job::Inspect(Box::new(move |role, tunnel| drop(done.send(read(role, tunnel)))))
        })
    }
}

/// A [`Config`] that does not borrow from the stream's buffer.
struct OwnedConfig {
    /// Each update without its entries, and then those.
    updates: Vec<(Update<'static>, Vec<u8>)>,
    floors: Vec<(TenantId, Version)>,
    is_current: bool,
    cleared: ClearedEpochs,
    freshness: Option<Freshness>,
}

impl OwnedConfig {
    fn copy(Config { updates, floors, is_current, cleared, freshness }: Config<'_>) -> Self {
        let copy = |&Update { tenant, kind, version, entries }: &Update<'_>| {
            (Update { tenant, kind, version, entries: &[] }, entries.to_vec())
        };
        let (updates, floors) = (updates.iter().map(copy).collect(), floors.to_vec());
        Self { updates, floors, is_current, cleared, freshness }
    }

    fn apply_to(&self, worker: &mut impl Workers) {
        let Self { ref updates, ref floors, is_current, cleared, freshness } = *self;
        let updates: Vec<_> =
            updates.iter().map(|(head, entries)| Update { entries, ..*head }).collect();
        worker.apply(Config { updates: &updates, floors, is_current, cleared, freshness });
    }
}

/// The newest list of devices that the control thread has not taken yet.
#[derive(Clone, Default)]
struct LatestDevices(Arc<Mutex<Option<Devices>>>);

impl LatestDevices {
    fn replace(&self, devices: Option<Devices>) -> Option<Devices> {
        mem::replace(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner), devices)
    }
}

fn wake(waker: &Waker) {
    // This writes to an eventfd that is open for as long as the waker exists, so it cannot fail.
    let _ = waker.wake();
}

/// The packet loop is the main thread, so the process ends when that returns.
fn wait_for_exit() -> ! {
    loop {
        thread::park();
    }
}
