//! How often an agent is told of edits at once.
//!
//! Each batch costs its agent a wake-up, whatever it holds. So an agent whose confirmations show that
//! it waits for a core, or for its link, gets a long run of edits merged in the periodic round. One
//! that confirms at its usual speed is never held back.

use std::time::Duration;

use crate::timing::Now;

/// A batch costs this many times what its confirmation took beyond the quickest,
const COST_FACTOR: u32 = 16;

/// but no more than this. So even the slowest agent hears of eight edits a second at once.
const MAX_COST: Duration = Duration::from_millis(125);

/// How far an agent may be in debt, which lets a burst through.
const CREDIT: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Pace {
    quickest: Option<Duration>,
    /// What the last confirmation makes of a batch.
    cost: Duration,
    /// When the batches so far will have been paid for.
    paid_at: Now,
}

impl Pace {
    /// A batch was confirmed this long after it was sent.
    pub fn confirmed(&mut self, delay: Duration) {
        let quickest = *self.quickest.insert(self.quickest.unwrap_or(delay).min(delay));
        self.cost = MAX_COST.min((delay - quickest).saturating_mul(COST_FACTOR));
    }

    /// Pays for one batch out of turn, if the agent can afford it.
    pub fn take(&mut self, now: Now) -> bool {
        let paid_at = self.paid_at.max(now) + self.cost;
        let can_afford = paid_at <= now + CREDIT;
        if can_afford {
            self.paid_at = paid_at;
        }
        can_afford
    }
}
