//! How much work of busy tenants a server keeps in the store.
//!
//! Too little leaves the store idle while answers travel, and too much makes a queue there that every
//! other write must wait in. What is right differs tenfold between stores. So, as in TCP Vegas, the
//! window follows the times that transactions take. The unit of work is one key, or one KiB.

use std::time::Duration;

const MIN: usize = 96;
const MAX: usize = 1024;

/// The window aims at transactions that take this many times as long as in an idle store.
const SLOWDOWN: f64 = 2.0;

#[derive(Debug)]
pub(super) struct Window {
    size: usize,
    /// What a small transaction takes when it is this server's only one.
    idle_time: Option<Duration>,
}

impl Default for Window {
    fn default() -> Self {
        Self { size: MAX, idle_time: None }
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
        self.size = usize::midpoint(self.size, (fitting as usize).clamp(MIN, MAX));
    }
}
