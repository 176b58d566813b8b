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
    latest: VecDeque<Sample>,
}

/// One saved transaction.
#[derive(Clone, Copy, Debug)]
struct Sample {
    /// Its own, and what was ahead of it.
    work: usize,
    took: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self { size: MAX, idle_time: None, latest: VecDeque::new() }
    }
}

impl Window {
    pub fn size(&self) -> usize {
        self.size
    }

    /// Half of what a store does at least, in the time that a transaction takes just now.
    pub fn batch_size(&self) -> usize {
        let quickest = self.latest.iter().map(|it| it.took).min().unwrap_or_default();
        (least_work_in(quickest) / 2).min(MAX)
    }

    /// A transaction of this `cost` was sent behind so much `earlier` work, and was saved after `took`.
    pub fn observe(&mut self, cost: usize, earlier: usize, took: Duration) {
        if earlier == 0 && cost <= MIN {
            // It falls at once and rises slowly, because another server may have kept the store busy.
            let known = self.idle_time.map_or(took, |known| known.min(took));
            self.idle_time = Some(known + (took - known) / 16);
        }
        self.latest.truncate(SAMPLES - 1);
        self.latest.push_front(Sample { work: earlier + cost, took });
        let Some(idle_time) = self.idle_time else { return };
        // A busy server never sees the store idle, and the way there may have become slower since it last did.
        // A delay that its own work cannot explain is no reason to send less.
        let unexplained = |it: &Sample| least_work_in(it.took).saturating_sub(it.work);
        let least = self.latest.iter().map(unexplained).min().max(Some(least_work_in(idle_time)));
        let fitting = |it: &Sample| it.work as f64 * SLOWDOWN * idle_time.div_duration_f64(it.took);
        let best = self.latest.iter().map(|it| fitting(it) as usize).max().max(least);
        self.size = usize::midpoint(self.size, best.unwrap_or(MAX).clamp(MIN, MAX));
    }
}

fn least_work_in(time: Duration) -> usize {
    (LEAST_RATE * time.as_secs_f64()) as usize
}
