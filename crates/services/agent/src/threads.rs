//! Runs a real agent's workers, each on a thread of its own.

use std::{
    convert::Infallible,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, mpsc},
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

/// Returns when any of them has failed. The process must then end, or that one's ports would stay cut off.
pub fn run<R: Role + Send + 'static>(
    args: &Args,
    worker: Worker<R>,
    control: impl ControlSide + Send + 'static,
    workers: Vec<(Poll, Outbound)>,
) -> anyhow::Result<Infallible> {
    let (shared, control) = (Arc::new(Mutex::new(worker)), Arc::new(Mutex::new(control)));
    let ((failed, failure), is_alone) = (mpsc::channel(), workers.len() == 1);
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
    failure.recv()?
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
