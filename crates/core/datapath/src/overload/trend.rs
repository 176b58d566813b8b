//! Whether a queue drains by itself, as the one that a stall has left does. Shedding would then only add loss.

use std::{mem, time::Duration};

/// The longest wait in this interval, and in the one before.
#[derive(Debug, Default)]
pub struct Trend {
    pub longest: Duration,
    before: Duration,
}

impl Trend {
    pub fn note(&mut self, waited: Duration) {
        self.longest = self.longest.max(waited);
    }

    /// Ends an interval, and returns whether the wait has fallen by a quarter of its length. It does so in
    /// an agent that needs less than four fifths of its time.
    pub fn has_drained(&mut self, lasted: Duration) -> bool {
        let longest = mem::take(&mut self.longest);
        longest + lasted / 4 < mem::replace(&mut self.before, longest)
    }
}
