//! The writes that a server has admitted and not yet answered.
//!
//! A burst may fill it. But a backlog that stays only makes every write late, so that is held to a second's work.

use std::time::Duration;

use meshgate_model::TenantId;

use crate::Shares;

/// A tenant may have this many writes waiting however many others have.
const MIN_SHARE: usize = 8;
/// A backlog stands if it has been longer than this for a whole period.
const STANDING: usize = 128;
const PERIOD: Duration = Duration::from_millis(500);
/// It keeps this much room however little was answered, as during an election.
const MIN_CAPACITY: usize = 1024;

/// A [payer's](super::Work::payer) part of the backlog. Its revocations have one of their own, so that a burst of its
/// boots cannot have them refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Share {
    /// For those that may take a permission away.
    Revocations(TenantId),
    /// For all others.
    Writes(TenantId),
}

#[derive(Debug)]
pub(super) struct Backlog {
    pub writes: Shares<Share>,
    most: usize,
    period_began: Duration,
    /// In this period.
    shortest: usize,
    answered: usize,
    /// Writes a second. It falls slowly, so that one stall of the store does not shrink the backlog that it has caused.
    rate: usize,
}

impl Backlog {
    pub fn new(most: usize) -> Self {
        let writes = Shares::new(most);
        Self { writes, most, period_began: Duration::ZERO, shortest: 0, answered: 0, rate: 0 }
    }

    /// Returns whether there was room for the write.
    pub fn admit(&mut self, share: Share, now: Duration) -> bool {
        let elapsed = now.saturating_sub(self.period_began);
        if elapsed >= PERIOD {
            let rate = (self.answered as f64 / elapsed.as_secs_f64()) as usize;
            self.rate = rate.max(self.rate.midpoint(rate));
            let is_standing = self.shortest > STANDING;
            let wanted = if is_standing { self.rate.max(MIN_CAPACITY) } else { self.most };
            self.writes.set_capacity(wanted.min(self.most));
            (self.period_began, self.shortest, self.answered) = (now, self.writes.total(), 0);
        }
        let has_room = self.writes.held_by(&share) < MIN_SHARE || self.writes.has_room(&share, 1);
        if has_room {
            self.writes.take(share, 1);
        }
        has_room
    }

    pub fn answered(&mut self, share: Share, writes: usize) {
        self.writes.give_back(&share, writes);
        self.answered += writes;
        self.shortest = self.shortest.min(self.writes.total());
    }
}
