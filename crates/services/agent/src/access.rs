//! How workers take turns at the one datapath.
//!
//! ```text
//!            alone                           under the lock          alone
//!  worker 0: read, decrypt, join, prefetch -> | decide | -> cut, encrypt, send
//!  worker 1: read, decrypt, join, prefetch ------------> | decide | -> cut, encrypt, send
//! ```
//!
//! Tables, nonces, replay windows and the state of a move so have one writer at a time, however many workers there are.
//! A packet that has been decided and not yet sent is as one on the wire. See journal/workers.md and journal/the-lock.md.

use std::{hint, mem, thread, time::Duration};

use meshgate_datapath::VerdictCache;
use parking_lot::{Mutex, MutexGuard};

use crate::{clock, net::Outbound, role::Role, worker::Worker};

/// How often a waiter tries the lock before it offers its core to guests, and to a holder that has lost its own.
const SPINS: usize = 20;

/// After this long it sleeps. Waiters that do so after 100 µs leave a busy lock idle while they wake.
const MAX_YIELDING: Duration = Duration::from_millis(2);

/// One worker's way to the datapath.
pub struct Access<'a, R> {
    way: Way<'a, R>,
    /// The datapath has it for as long as this worker holds the lock.
    pub cache: Option<Box<VerdictCache>>,
    pub worker: u8,
    /// When it last read the clock.
    pub now: Duration,
}

enum Way<'a, R> {
    Alone(MutexGuard<'a, Worker<R>>),
    /// The worker's `Outbound` takes the place of the datapath's for as long as it holds the lock.
    Shared(&'a Mutex<Worker<R>>, Box<Outbound>),
}

/// Who holds the lock, and since when. That time never goes back.
#[derive(Clone, Copy)]
pub struct Turn {
    pub worker: u8,
    pub now: Duration,
}

impl<'a, R: Role> Access<'a, R> {
    /// `own` is `None` if there is no other worker. The lock is then never released.
    pub fn new(shared: &'a Mutex<Worker<R>>, own: Option<Outbound>) -> Self {
        let worker = own.as_ref().map_or(0, |it| it.worker);
        let way = own.map_or_else(
            || Way::Alone(shared.lock()),
            |own| Way::Shared(shared, own.sealing_later().into()),
        );
        Self { way, cache: None, worker, now: clock::now() }
    }

    #[inline]
    pub fn is_alone(&self) -> bool {
        matches!(self.way, Way::Alone(_))
    }

    /// Whether it gains by giving the datapath several packets at once.
    #[inline]
    pub fn takes_batches(&self) -> bool {
        !self.is_alone() || self.cache.is_some()
    }

    /// Runs `job` on the datapath. All workers may wait for it, so it should make no system call.
    #[inline]
    pub fn with<T>(&mut self, job: impl FnOnce(&mut Worker<R>, Turn) -> T) -> T {
        let mut borrowed = None;
        let datapath = match &mut self.way {
            Way::Alone(held) => held,
            Way::Shared(lock, own) => {
                let mut held = lock.try_lock().unwrap_or_else(|| wait_for(lock));
                mem::swap(own, &mut held.uplink.outbound);
                self.now = clock::now();
                &mut borrowed.insert((held, own)).0
            }
        };
        let has_cache = self.cache.is_some();
        if has_cache {
            datapath.role.swap_cache(&mut self.cache);
        }
        let result = job(datapath, Turn { worker: self.worker, now: self.now });
        if has_cache {
            datapath.role.swap_cache(&mut self.cache);
        }
        if let Some((mut held, own)) = borrowed {
            mem::swap(own, &mut held.uplink.outbound);
        }
        result
    }

    /// What this worker has yet to send.
    #[inline]
    pub fn outbound(&mut self) -> &mut Outbound {
        match &mut self.way {
            Way::Alone(datapath) => &mut datapath.uplink.outbound,
            Way::Shared(_, own) => own,
        }
    }

    /// Reads the clock.
    #[inline]
    pub fn tick(&mut self) -> Duration {
        self.now = clock::now();
        self.now
    }
}

#[cold]
fn wait_for<T>(lock: &Mutex<T>) -> MutexGuard<'_, T> {
    let until = clock::now() + MAX_YIELDING;
    for tries in (0..).take_while(|&it| it < SPINS || clock::now() < until) {
        if tries < SPINS {
            hint::spin_loop()
        } else {
            thread::yield_now()
        }
        if let Some(held) = lock.try_lock() {
            return held;
        }
    }
    lock.lock()
}
