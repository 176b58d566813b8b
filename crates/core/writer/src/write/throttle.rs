//! A tenant's write limit.

use std::time::Duration;

/// How much of the limit may be used at once.
const BURST_TIME: Duration = Duration::from_secs(1);

/// A token bucket, kept as the time at which it will be full again.
#[derive(Debug, Default)]
pub(super) struct Throttle {
    full_at: Duration,
}

impl Throttle {
    pub fn admit(&mut self, per_second: u32, now: Duration) -> bool {
        let full_at = self.full_at.max(now) + BURST_TIME / per_second.max(1);
        let admitted = full_at <= now + BURST_TIME;
        if admitted {
            self.full_at = full_at;
        }
        admitted
    }
}
