//! The plan's time, on this machine's clocks.

use std::time::{Duration, Instant, SystemTime};

use meshgate_workload::Micros;

const TIMER_LATENESS: Micros = 3000;

/// Counts from the start of the warm-up. Before that it reads 0.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    pub origin: Instant,
    origin_unix_us: u64,
}

impl Clock {
    pub fn starting_at(origin: Instant) -> Self {
        let (now, wall) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        let wall =
            wall + origin.saturating_duration_since(now) - now.saturating_duration_since(origin);
        Self { origin, origin_unix_us: wall.as_micros() as u64 }
    }

    pub fn now(self) -> Micros {
        self.at(Instant::now())
    }

    pub fn at(self, instant: Instant) -> Micros {
        instant.saturating_duration_since(self.origin).as_micros() as Micros
    }

    pub fn at_unix(self, unix_us: u64) -> Micros {
        unix_us.saturating_sub(self.origin_unix_us)
    }

    pub fn instant(self, at: Micros) -> Instant {
        self.origin + Duration::from_micros(at)
    }

    pub async fn until(self, at: Micros) {
        // The runtime's timer would round even a past deadline up to its next tick.
        if self.instant(at) > Instant::now() {
            tokio::time::sleep_until(self.instant(at).into()).await;
        }
    }

    /// For a call that is timed from `at`. The runtime's timer fires a millisecond or two late,
    /// so a thread sleeps the last of the way.
    pub async fn until_exactly(self, at: Micros) {
        self.until(at.saturating_sub(TIMER_LATENESS)).await;
        let due = self.instant(at);
        if due > Instant::now() {
            let rest = move || std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let _ = tokio::task::spawn_blocking(rest).await;
        }
    }
}

pub(crate) fn millis(span: Micros) -> f64 {
    span as f64 / 1e3
}

pub(crate) fn seconds(span: Micros) -> f64 {
    span as f64 / 1e6
}
