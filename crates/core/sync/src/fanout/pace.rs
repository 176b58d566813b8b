//! Merges a run of edits for an agent that is short of CPU. Being woken is most of what a batch costs it.
//!
//! The measure is how much longer than their best its confirmations take. So an agent that keeps up is never
//! held back, however far away it is. See journal/cheaper-batches.md.

use std::time::Duration;

use crate::timing::Now;

/// So many edits in a row go at once to any agent.
const BURST: u32 = 3;

/// The gap between further ones, in queueing delays, and at most.
const DELAYS_PER_GAP: u32 = 10;
const MAX_GAP: Duration = Duration::from_millis(125);

#[derive(Debug, Default)]
pub(super) struct Pace {
    quickest: Option<Duration>,
    /// A moving average.
    gap: Duration,
    /// When it will again have saved up a whole burst.
    rested_at: Now,
}

impl Pace {
    /// A batch was confirmed this long after it was sent.
    pub fn note(&mut self, took: Duration) {
        let quickest = *self.quickest.insert(self.quickest.map_or(took, |it| it.min(took)));
        let gap = (DELAYS_PER_GAP * (took - quickest)).min(2 * MAX_GAP);
        self.gap = ((7 * self.gap + gap) / 8).min(MAX_GAP);
    }

    /// Lets one batch go now, or says when to ask again.
    pub fn take(&mut self, now: Now) -> Result<(), Now> {
        let ready_at = self.rested_at.saturating_sub((BURST - 1) * self.gap);
        if now < ready_at {
            let ready_at = ready_at.min(now + self.gap);
            self.rested_at = ready_at + (BURST - 1) * self.gap;
            return Err(ready_at);
        }
        self.rested_at = self.rested_at.max(now) + self.gap;
        Ok(())
    }
}
