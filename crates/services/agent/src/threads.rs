//! Runs a real agent's workers, each on a thread of its own.

use std::{
    convert::Infallible,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context, anyhow};
use meshgate_sys::Seat;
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
pub fn run<R: Role + 'static>(
    args: &Args,
    worker: Worker<R>,
    control: impl ControlSide + 'static,
    workers: Vec<(Poll, Outbound)>,
) -> anyhow::Result<Infallible> {
    let ((failed, failure), control) = (mpsc::channel(), Arc::new(Mutex::new(control)));
    let (mut alone, mut seats) = match workers.len() {
        1 => (Some(worker), Vec::new()),
        count => (None, Seat::all(worker, count)),
    };
    for (poll, outbound) in workers {
        let (args, control, failed) = (args.clone(), control.clone(), failed.clone());
        let (name, mut alone, seat) =
            (format!("worker-{}", outbound.worker), alone.take(), seats.pop());
        let work = move || {
            let ended = catch_unwind(AssertUnwindSafe(|| {
                let access = seat
                    .map(|it| Access::shared(it, outbound))
                    .or(alone.as_mut().map(Access::alone));
                PacketLoop::new(&args, poll, access.context("a worker has no datapath")?, control)
                    .run()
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
