//! Gives the log of addresses the store after each transaction, so that it has a grant however short.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use jiff::Timestamp;
use meshgate_writer::View;
use tokio::sync::mpsc;

use super::{addresses::Sample, clock::Reading};

pub struct Feeder {
    samples: mpsc::Sender<Sample>,
    started: Instant,
    has_skipped: bool,
}

impl Feeder {
    pub(super) fn new(samples: mpsc::Sender<Sample>) -> Self {
        Self { samples, started: Instant::now(), has_skipped: true }
    }

    /// It never waits. `stale` is as in [`Sample::stale`].
    pub fn show(&mut self, view: &View, stale: Option<Duration>) {
        let clocks = Reading { time_of_day: Timestamp::now(), uptime: self.started.elapsed() };
        let sample =
            Sample { view: Arc::new(view.clone()), clocks, stale, follows_gap: self.has_skipped };
        self.has_skipped = self.samples.try_send(sample).is_err();
    }

    /// Notes that some transactions will not be shown.
    pub fn skip(&mut self) {
        self.has_skipped = true;
    }
}
