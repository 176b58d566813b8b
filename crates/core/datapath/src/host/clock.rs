//! The host's own time, which does not count a restart or a pause.
//!
//! A datagram flow that expired while its VM was still sending would come back with another
//! translation. So while there are any, the host wakes now and then, and a wake-up that is far
//! too late shows that it was paused.

use std::time::Duration;

use crate::{
    conntrack::FlowTable,
    time::{Millis, Time},
};

/// Where a new host's clock starts, so that any age that another host reports is in its past.
const START: Time = Time(1 << 32);

/// How often the time is written to the rollback guard.
const SAVE_GAP: Millis = Millis(1_000);

/// The longest sleep while a pause would matter.
const PULSE: Millis = Millis(8_000);

pub struct Clock {
    /// One instant, in the caller's time and in this host's.
    origin: (Duration, Time),
    saved: Time,
}

impl Clock {
    /// Goes on from where the last process stopped.
    pub fn resume(flows: &FlowTable, now: Duration) -> (Self, Time) {
        let time = (flows.guard.clock() + SAVE_GAP).max(START);
        flows.guard.set_clock(time);
        (Self { origin: (now, time), saved: time }, time)
    }

    pub fn read(&self, flows: &FlowTable, now: Duration) -> Time {
        self.unpaused(now).min(self.pulse(flows).saturating_add(SAVE_GAP))
    }

    pub fn advance(&mut self, flows: &FlowTable, now: Duration) -> Time {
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
    pub fn awake_since(&self) -> Time {
        self.origin.1
    }

    /// The caller's time at that instant.
    pub fn uptime_on_waking(&self) -> Time {
        Time::ZERO + self.origin.0.into()
    }

    /// When to wake for something that is `due`, or for the pulse.
    pub fn deadline(&self, flows: &FlowTable, due: Time) -> Option<Duration> {
        let (due, (start, time)) = (due.min(self.pulse(flows)), self.origin);
        (due != Time::NEVER).then(|| start + due.since(time).into())
    }

    fn pulse(&self, flows: &FlowTable) -> Time {
        if self.saved < flows.datagrams_until { self.saved + PULSE } else { Time::NEVER }
    }

    fn unpaused(&self, now: Duration) -> Time {
        self.origin.1 + now.saturating_sub(self.origin.0).into()
    }
}
