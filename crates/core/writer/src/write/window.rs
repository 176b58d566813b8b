//! How much work of busy tenants a server keeps in the store.
//!
//! Too little leaves the store idle while answers travel, and too much makes a queue there that every
//! other write must wait in. What is right differs tenfold between stores. So, as in TCP Vegas, the
//! window follows the times that transactions take. The unit of work is one key, or one KiB.

use std::{collections::VecDeque, time::Duration};

const MIN: usize = 96;
const MAX: usize = 1024;

/// The window aims at transactions that take this many times as long as in an idle store.
const SLOWDOWN: f64 = 2.0;
/// It follows the best of so many transactions. A queue in the store delays them all, and an uneven network only some.
const SAMPLES: usize = 8;
/// Even a store on one core does so much work in a second. So a distant one gets a wider window than [`MIN`].
const LEAST_RATE: f64 = 20_000.0;

#[derive(Debug)]
pub(super) struct Window {
    size: usize,
    /// What a small transaction takes when it is this server's only one.
    idle_time: Option<Duration>,
    /// The size that each of the latest transactions would have called for.
    fitting: VecDeque<usize>,
}

impl Default for Window {
    fn default() -> Self {
        Self { size: MAX, idle_time: None, fitting: VecDeque::new() }
    }
}

impl Window {
    pub fn size(&self) -> usize {
        self.size
    }

    /// A transaction of this `cost` was sent behind so much `earlier` work, and was saved after `took`.
    pub fn observe(&mut self, cost: usize, earlier: usize, took: Duration) {
        if earlier == 0 && cost <= MIN {
            // It falls at once and rises slowly, because another server may have kept the store busy.
            let known = self.idle_time.map_or(took, |known| known.min(took));
            self.idle_time = Some(known + (took - known) / 16);
        }
        let Some(idle_time) = self.idle_time else { return };
        let fitting = (earlier + cost) as f64 * SLOWDOWN * idle_time.div_duration_f64(took);
        self.fitting.truncate(SAMPLES - 1);
        self.fitting.push_front(fitting as usize);
        let least = (LEAST_RATE * idle_time.as_secs_f64()) as usize;
        let best = self.fitting.iter().copied().fold(least, usize::max);
        self.size = usize::midpoint(self.size, best.clamp(MIN, MAX));
    }
}
