//! Whether an agent may still race, and the one moment at which it tries every relay.
//!
//! The search goes by probes and takes a few rounds for each relay that misleads it. So just before the
//! promise runs out, the agent opens a stream to all that may yet work. A relay that has itself said that
//! it is stale or starved is left out, so neither an outage of the store nor a crowd causes handshakes.

use std::time::Duration;

use crate::timing::{JOIN_TIMEOUT, Now};

/// So long after its config was last known to be current. That leaves 900 ms for a join.
const AFTER: Duration = Duration::from_millis(2_100);

/// A timer that comes this late shows a pause.
pub(super) const LATE: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct LastResort {
    /// `None` before the first fresh batch, and once it has been used.
    pub at: Option<Now>,
    /// The relays that have said since that batch that they are not well.
    excused: Vec<usize>,
}

impl LastResort {
    pub fn put_off(&mut self, current_at: Now) {
        self.at = Some(current_at + AFTER);
        self.excused.clear();
    }

    pub fn excuse(&mut self, relay: usize) {
        if !self.is_excused(relay) {
            self.excused.push(relay);
        }
    }

    pub fn is_excused(&self, relay: usize) -> bool {
        self.excused.contains(&relay)
    }
}

/// An agent whose timers are late again and again is short of CPU. More handshakes would only slow it further.
#[derive(Debug, Default)]
pub(super) struct Lateness {
    /// Until when it is short of CPU, and until when another late timer would show that.
    until: [Now; 2],
}

impl Lateness {
    pub fn note(&mut self, due: Now, now: Now) {
        if now > due + LATE {
            let until = now + JOIN_TIMEOUT;
            self.until = [if now < self.until[1] { until } else { Now::ZERO }, until];
        }
    }

    pub fn is_short_of_cpu(&self, now: Now) -> bool {
        now < self.until[0]
    }
}
