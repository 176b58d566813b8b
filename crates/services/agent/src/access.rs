//! How workers take turns at the one datapath.
//!
//! ```text
//!            alone                 under the lock          alone
//!  worker 0: read, decrypt, join -> | decide | -> cut, encrypt, send
//!  worker 1: read, decrypt, join ------------> | decide | -> cut, encrypt, send
//! ```
//!
//! Tables, nonces, replay windows and the state of a move so have one writer at a time, however many workers there are.
//! A packet that has been decided and not yet sent is as one on the wire. See journal/workers.md.

use std::{mem, time::Duration};

use parking_lot::{Mutex, MutexGuard};

use crate::{clock, net::Outbound, worker::Worker};

/// About what a sleep and a wake-up take. Most turns at the lock take a tenth of that.
const MAX_SPIN: Duration = Duration::from_micros(50);

/// One worker's way to the datapath.
pub struct Access<'a, R> {
    shared: &'a Mutex<Worker<R>>,
    held: Option<MutexGuard<'a, Worker<R>>>,
    /// It changes places with the datapath's for as long as the lock is held. `None` if there is no other
    /// worker: the lock is then never released, and the datapath's is this worker's.
    own: Option<Box<Outbound>>,
    pub worker: u8,
    /// When the lock was taken, or later. So the datapath's time never goes back.
    pub now: Duration,
}

impl<'a, R> Access<'a, R> {
    pub fn new(shared: &'a Mutex<Worker<R>>, own: Option<Outbound>) -> Self {
        let worker = own.as_ref().map_or(0, |it| it.worker);
        Self { shared, held: None, own: own.map(Box::new), worker, now: clock::now() }
    }

    pub fn is_alone(&self) -> bool {
        self.own.is_none()
    }

    /// Takes the lock, unless it is held.
    #[inline]
    pub fn hold(&mut self) -> &mut Worker<R> {
        self.held.get_or_insert_with(|| {
            let mut held = self.shared.try_lock().unwrap_or_else(|| wait_for(self.shared));
            if let Some(own) = &mut self.own {
                held.uplink.tunnel.losses.send_failed += own.take_failures();
                mem::swap(own, &mut held.uplink.outbound);
            }
            self.now = clock::now();
            held
        })
    }

    /// Lets the others decide. Call it before any system call.
    #[inline]
    pub fn release(&mut self) -> &mut Outbound {
        match &mut self.own {
            None => &mut self.held.get_or_insert_with(|| self.shared.lock()).uplink.outbound,
            Some(own) => {
                if let Some(mut held) = self.held.take() {
                    mem::swap(own, &mut held.uplink.outbound);
                }
                own
            }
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
    let until = clock::now() + MAX_SPIN;
    while clock::now() < until {
        if let Some(held) = lock.try_lock() {
            return held;
        }
        std::hint::spin_loop();
    }
    lock.lock()
}
