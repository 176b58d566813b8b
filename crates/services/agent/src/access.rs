//! How workers share the one datapath.
//!
//! ```text
//!            alone                      under the lock           alone
//!  worker 0: read, decrypt, join -> | decide its own, and 1's | -> cut, encrypt, send
//!  worker 1: read, decrypt, join ------------> wait ------------> cut, encrypt, send
//! ```
//!
//! Tables, nonces, replay windows and the state of a move so have one writer at a time, however many workers there are.
//! A packet that has been decided and not yet sent is as one on the wire. See journal/workers.md and journal/combining.md.

use std::{mem, time::Duration};

use meshgate_sys::Seat;

use crate::{clock, net::Outbound, worker::Worker};

/// One worker's way to the datapath.
pub struct Access<'a, R> {
    way: Way<'a, R>,
    pub worker: u8,
    /// When it last read the clock.
    pub now: Duration,
}

enum Way<'a, R> {
    Alone(&'a mut Worker<R>),
    /// The worker's `Outbound` takes the place of the datapath's during each of its jobs.
    Shared(Seat<Worker<R>>, Box<Outbound>),
}

/// Whose job is being run, and when. That time never goes back.
#[derive(Clone, Copy)]
pub struct Turn {
    pub worker: u8,
    pub now: Duration,
}

impl<'a, R: Send> Access<'a, R> {
    pub fn alone(datapath: &'a mut Worker<R>) -> Self {
        Self { way: Way::Alone(datapath), worker: 0, now: clock::now() }
    }

    pub fn shared(seat: Seat<Worker<R>>, own: Outbound) -> Self {
        Self { worker: own.worker, way: Way::Shared(seat, Box::new(own)), now: clock::now() }
    }

    #[inline]
    pub fn is_alone(&self) -> bool {
        matches!(self.way, Way::Alone(_))
    }

    /// Runs `job` on the datapath. Any worker's thread may do that, and all may wait for it, so it should make no system call.
    #[inline]
    pub fn with<T: Send>(&mut self, job: impl FnOnce(&mut Worker<R>, Turn) -> T + Send) -> T {
        let Self { worker, now, .. } = *self;
        match &mut self.way {
            Way::Alone(datapath) => job(datapath, Turn { worker, now }),
            Way::Shared(seat, own) => seat.run(move |datapath| {
                mem::swap(own, &mut datapath.uplink.outbound);
                let result = job(datapath, Turn { worker, now: clock::now() });
                mem::swap(own, &mut datapath.uplink.outbound);
                result
            }),
        }
    }

    /// What this worker has yet to send.
    #[inline]
    pub fn outbound(&mut self) -> &mut Outbound {
        match &mut self.way {
            Way::Alone(datapath) => &mut datapath.uplink.outbound,
            Way::Shared(_, own) => own,
        }
    }

    /// How many jobs of any worker this thread has run since the last call. A lone worker counts one.
    pub fn take_jobs_run(&mut self) -> usize {
        match &mut self.way {
            Way::Alone(_) => 1,
            Way::Shared(seat, _) => seat.take_jobs_run(),
        }
    }

    /// Reads the clock.
    #[inline]
    pub fn tick(&mut self) -> Duration {
        self.now = clock::now();
        self.now
    }
}
