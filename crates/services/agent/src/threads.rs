//! Runs a real agent's workers, each on a thread of its own.

use std::{
    convert::Infallible,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, anyhow};
use mio::Poll;
use parking_lot::Mutex;

use crate::{
    Args,
    access::Access,
    net::{Outbound, Source},
    packet_loop::{ControlSide, PacketLoop},
    role::Role,
    worker::Worker,
};

/// How often it looks how many cores it may use.
const CORES_GAP: Duration = Duration::from_secs(1);

/// Returns when any of them has failed. The process must then end, or that one's ports would stay cut off.
pub fn run<R: Role + Send + 'static>(
    args: &Args,
    worker: Worker<R>,
    control: impl ControlSide + Send + 'static,
    workers: Vec<(Poll, Outbound)>,
) -> anyhow::Result<Infallible> {
    let (shared, control) = (Arc::new(Mutex::new(worker)), Arc::new(Mutex::new(control)));
    let ((failed, failure), count) = (mpsc::channel(), workers.len());
    let is_alone = count == 1;
    for (poll, outbound) in workers {
        let (args, shared, control, failed) =
            (args.clone(), shared.clone(), control.clone(), failed.clone());
        let name = format!("worker-{}", outbound.worker);
        let work = move || {
            let access = Access::new(&shared, (!is_alone).then_some(outbound));
            let ended = catch_unwind(AssertUnwindSafe(|| {
                PacketLoop::new(&args, poll, access, control).run()
            }));
            _ = failed.send(ended.unwrap_or_else(|_| Err(anyhow!("a worker panicked"))));
        };
        thread::Builder::new().name(name).spawn(work).context("cannot start a thread")?;
    }
    // Workers that outnumber their cores delay every tenant by whole time slices, and the cores may change.
    let mut in_use = count;
    loop {
        match failure.recv_timeout(CORES_GAP) {
            Err(RecvTimeoutError::Timeout) => {}
            ended => return ended?,
        }
        let wanted = args.worker_count().min(count);
        if wanted != in_use {
            let mut worker = shared.lock();
            worker.role.use_workers(wanted as u8);
            let steered = worker.uplink.tunnel.assignment.use_workers(wanted as u8);
            drop(worker);
            tracing::info!(workers = wanted, ?steered, "the number of cores has changed");
            in_use = steered.map_or(0, |()| wanted);
        }
    }
}

/// Only the first worker is signalled, but any may have something to tell the relay.
impl<C: ControlSide> ControlSide for Arc<Mutex<C>> {
    fn mark_ready(&mut self, source: Source) {
        self.lock().mark_ready(source);
    }

    fn before_packets<R: Role>(&mut self, worker: &mut Worker<R>) -> anyhow::Result<()> {
        self.lock().before_packets(worker)
    }

    fn end_turn<R: Role>(&mut self, worker: &mut Worker<R>) {
        self.lock().end_turn(worker);
    }

    fn timeout(&self) -> Option<Duration> {
        None
    }
}
