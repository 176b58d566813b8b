//! The host's own time, which does not count a restart or a pause.
//!
//! A datagram flow that expired while its VM was still sending would come back with another
//! translation. So while there are any, the host wakes now and then, and a wake-up that is far
//! too late shows that it was paused.

use std::time::Duration;

use crate::conntrack::{FlowTable, Millis};

/// Where a new host's clock starts, so that any age that another host reports is in its past.
const START: Millis = 1 << 32;

/// How often the time is written to the rollback guard.
const SAVE_GAP: Millis = 1_000;

/// The longest sleep while a pause would matter.
const PULSE: Millis = 8_000;

pub struct Clock {
    /// One instant, in the caller's time and in this host's.
    origin: (Duration, Millis),
    saved: Millis,
}

impl Clock {
    /// Goes on from where the last process stopped.
    pub fn resume(flows: &FlowTable, now: Duration) -> (Self, Millis) {
        let time = (flows.guard.clock() + SAVE_GAP).max(START);
        flows.guard.set_clock(time);
        (Self { origin: (now, time), saved: time }, time)
    }

    pub fn read(&self, flows: &FlowTable, now: Duration) -> Millis {
        self.unpaused(now).min(self.pulse(flows).saturating_add(SAVE_GAP))
    }

    pub fn advance(&mut self, flows: &FlowTable, now: Duration) -> Millis {
        let time = self.read(flows, now);
        if time < self.unpaused(now) {
            self.origin = (now, time);
        }
        if time >= self.saved + SAVE_GAP {
            self.saved = time;
            flows.guard.set_clock(time);
        }
        time
    }

    /// Since when it has run without a restart or a pause.
    pub fn awake_since(&self) -> Millis {
        self.origin.1
    }

    /// When to wake for something that is `due`, or for the pulse.
    pub fn deadline(&self, flows: &FlowTable, due: Millis) -> Option<Duration> {
        let (due, (start, time)) = (due.min(self.pulse(flows)), self.origin);
        (due != Millis::MAX).then(|| start + Duration::from_millis(due.saturating_sub(time)))
    }

    fn pulse(&self, flows: &FlowTable) -> Millis {
        if self.saved < flows.datagrams_until { self.saved + PULSE } else { Millis::MAX }
    }

    fn unpaused(&self, now: Duration) -> Millis {
        self.origin.1 + now.saturating_sub(self.origin.0).as_millis() as Millis
    }
}
