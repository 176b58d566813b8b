//! The host's own time, which does not count a restart or a pause.
//!
//! A flow that expired while its VM was still sending would be lost, or come back with another
//! translation. So while there are any, the host wakes now and then, and a wake-up that is far
//! too late shows that it was paused.

use std::time::Duration;

use crate::{
    conntrack::FlowTable,
    time::{Millis, Time},
};

/// Where a new host's clock starts, so that any age that another host reports is in its past.
const START: Time = Time(1 << 32);

/// How late a wake-up may be without counting as a pause.
const SLACK: Millis = Millis(1_000);

/// The longest sleep while a pause would matter.
const PULSE: Millis = Millis(8_000);

pub struct Clock {
    /// One instant, in the caller's time and in this host's.
    origin: (Duration, Time),
    last_pulse: Time,
}

impl Clock {
    /// Goes on from exactly where the last process stopped. A margin here would add up in a crash loop.
    pub fn resume(flows: &FlowTable, now: Duration) -> (Self, Time) {
        let time = (flows.guard.clock() + Millis(1)).max(START);
        flows.guard.set_clock(time);
        (Self { origin: (now, time), last_pulse: time }, time)
    }

    pub fn read(&self, flows: &FlowTable, now: Duration) -> Time {
        self.unpaused(now).min(self.pulse(flows).saturating_add(SLACK))
    }

    pub fn advance(&mut self, flows: &FlowTable, now: Duration) -> Time {
        let time = self.read(flows, now);
        if time < self.unpaused(now) {
            self.origin = (now, time);
        }
        if time >= self.last_pulse + SLACK {
            self.last_pulse = time;
        }
        flows.guard.set_clock(time);
        time
    }

    #[inline]
    pub fn waking(&self) -> Waking {
        Waking { at: self.origin.1, uptime: Time::ZERO + self.origin.0.into() }
    }

    /// When to wake for something that is `due`, or for the pulse.
    pub fn deadline(&self, flows: &FlowTable, due: Time) -> Option<Duration> {
        let (due, (start, time)) = (due.min(self.pulse(flows)), self.origin);
        (due != Time::NEVER).then(|| start + due.since(time).into())
    }

    fn pulse(&self, flows: &FlowTable) -> Time {
        if self.last_pulse < flows.flows_until { self.last_pulse + PULSE } else { Time::NEVER }
    }

    fn unpaused(&self, now: Duration) -> Time {
        self.origin.1 + now.saturating_sub(self.origin.0).into()
    }
}

/// The instant since which a host has run without a restart or a pause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Waking {
    /// By the host's clock.
    pub at: Time,
    /// By the machine's.
    uptime: Time,
}

impl Waking {
    /// The machine's clock when the host's shows `now`.
    pub fn uptime(self, now: Time) -> Time {
        self.uptime + now.since(self.at)
    }
}
