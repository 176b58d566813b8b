//! Notices when a tenant's rules and routes are in heavy use here.
//!
//! A relay cannot tell thousands of hosts of an edit in the same instant. Until a host has the edit,
//! it decides new connections by the old rules. So hosts that decide many ask to be told first.

use meshgate_wire::stream::WANT_LIFE;

use crate::conntrack::Millis;

/// Two new connections no further apart than this make a host busy.
const BUSY_GAP: Millis = 5;

/// A host that stays busy asks again before the relay forgets.
const ASK_EVERY: Millis = WANT_LIFE.as_millis() as Millis * 3 / 4;

#[derive(Debug, Default)]
pub struct Activity {
    busy_until: Millis,
    next_ask: Millis,
}

impl Activity {
    /// Notes a verdict on a new connection, and says whether to ask for policy edits first.
    pub fn note_verdict(&mut self, now: Millis) -> bool {
        let ask = now < self.busy_until && now >= self.next_ask;
        self.busy_until = now + BUSY_GAP + 1;
        if ask {
            self.next_ask = now + ASK_EVERY;
        }
        ask
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_host_asks_and_not_often() {
        let asks = |gap: usize| {
            let mut activity = Activity::default();
            (0..3000).step_by(gap).filter(|&now| activity.note_verdict(now)).count()
        };
        assert_eq!((asks(2), asks(20)), (4, 0));
    }
}
