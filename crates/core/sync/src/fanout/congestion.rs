//! Notices when agents are short of CPU or network, from how long they take to confirm.
//!
//! The slow lane then competes with packets and urgent changes for what is left. So it backs off to
//! the rate of heartbeats, which merges more and is still far inside the promise.

use std::time::Duration;

use crate::timing::Now;

/// A confirmation is slow if it takes this much longer than its agent's quickest.
const SLOW: Duration = Duration::from_millis(3);

/// Confirmations are judged in runs of this many.
const SAMPLE: u32 = 256;

/// This many slow ones in a run are congestion, and not a few busy hosts.
const SLOW_IN_SAMPLE: u32 = 16;

/// Backing off removes the signal, so it lasts this long after the last sign.
const HOLD: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Congestion {
    seen: u32,
    slow: u32,
    until: Now,
}

impl Congestion {
    /// An agent confirmed a batch, `extra` later than it has done at best.
    pub fn observe(&mut self, extra: Duration, now: Now) {
        self.seen += 1;
        self.slow += u32::from(extra > SLOW);
        if self.slow == SLOW_IN_SAMPLE {
            self.until = now + HOLD;
        }
        if self.seen == SAMPLE || self.slow == SLOW_IN_SAMPLE {
            (self.seen, self.slow) = (0, 0);
        }
    }

    pub fn is_on(&self, now: Now) -> bool {
        now < self.until
    }
}
