//! How much work a write queue does before it lets others have the thread, and takes in new moves.

use std::time::Duration;

/// About 20 ms.
const STEPS_PER_TURN: usize = 150_000;
/// About 2 ms.
const COSTLY_STEPS: usize = 15_000;
/// For so long after a costly turn, the tenant's next ones are expected to be the same.
const COSTLY_TIME: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct Pace {
    /// The last turn ended with writes that could have been decided.
    pub is_cut_short: bool,
    costly_until: Duration,
}

impl Pace {
    /// Notes what this turn has taken so far, and returns whether it may go on.
    pub fn allows(&mut self, steps: usize, now: Duration) -> bool {
        if steps > COSTLY_STEPS {
            self.costly_until = now + COSTLY_TIME;
        }
        self.is_cut_short = steps > STEPS_PER_TURN;
        !self.is_cut_short
    }

    pub fn costly_for(&self, now: Duration) -> Duration {
        self.costly_until.saturating_sub(now)
    }
}
