//! How much to shed, to hold the delay of one path at its target.
//!
//! It is a proportional-integral controller, like PIE's (RFC 8033), but at the sender. Its output is
//! a *level*, and the share of new connections that passes is e to the minus that. So the loop's
//! gain is the same however much is offered, and however many agents share the link.

use std::time::Duration;

/// The round trip to hold. It is far enough under TCP's shortest timeout of 200 ms that guests do
/// not send everything twice. All delays here are in seconds.
const TARGET: f32 = 0.06;

/// Nothing is shed until every round trip has been above this, for this many intervals in a row.
const ONSET: f32 = 0.1;
const ONSET_INTERVALS: u8 = 4;

/// The least round trip of each interval counts, so that a stray late packet does not.
const INTERVAL: Duration = Duration::from_millis(50);

/// Level for each second of delay above the target.
const PROPORTIONAL_GAIN: f32 = 4.0;

/// The same, for each second that it lasts.
const INTEGRAL_GAIN: f32 = 8.0;

/// A queue that has overshot must not wind the integral up while it drains.
const MAX_ERROR: f32 = 0.15;

/// The share of the integral that is lost each second, so that agents on one link come to agree.
const LEAK: f32 = 0.1;

/// The level that is given back each second while the queue is empty, or nothing is heard.
const RECOVERY: f32 = 2.0;

/// An interval is at most this long. The rest is time in which nothing was heard.
const SILENCE: Duration = Duration::from_millis(500);

/// One new connection in 70 passes even at this level, and keeps the path measured.
pub const MAX_LEVEL: f32 = 4.5;

#[derive(Clone, Copy, Default)]
pub struct Controller {
    /// When the present interval began, and its least round trip so far.
    began: Duration,
    least: f32,
    /// The least round trip of the interval before.
    delay: f32,
    /// It sheds once this is [`ONSET_INTERVALS`].
    late_intervals: u8,
    integral: f32,
}

impl Controller {
    pub fn is_late(round_trip: f32) -> bool {
        round_trip > ONSET
    }

    pub fn note(&mut self, round_trip: f32, now: Duration) {
        if self.is_idle(now) {
            *self = Self { began: now, least: round_trip, ..Self::default() };
        } else if now < self.began + INTERVAL {
            self.least = self.least.min(round_trip);
        } else {
            self.end_interval(round_trip, now);
        }
    }

    fn end_interval(&mut self, round_trip: f32, now: Duration) {
        let lasted = now.saturating_sub(self.began).min(SILENCE).as_secs_f32();
        self.delay = self.least.min(round_trip);
        if self.late_intervals < ONSET_INTERVALS {
            self.late_intervals =
                if Self::is_late(self.delay) { self.late_intervals + 1 } else { 0 };
        } else {
            let error = (self.delay - TARGET).min(MAX_ERROR);
            let recovery = if self.delay < TARGET / 4.0 { RECOVERY } else { 0.0 };
            let slope = INTEGRAL_GAIN * error - LEAK * self.integral - recovery;
            self.integral =
                (self.integral + slope * lasted - self.faded(now)).clamp(0.0, MAX_LEVEL);
            if self.integral == 0.0 && error <= 0.0 {
                self.late_intervals = 0;
            }
        }
        (self.began, self.least) = (now, round_trip);
    }

    /// What the level has lost through silence.
    fn faded(&self, now: Duration) -> f32 {
        RECOVERY * now.saturating_sub(self.began + SILENCE).as_secs_f32()
    }

    /// Zero while nothing is to be shed.
    pub fn level(&self, now: Duration) -> f32 {
        if self.late_intervals < ONSET_INTERVALS {
            return 0.0;
        }
        let level = self.integral + PROPORTIONAL_GAIN * (self.delay - TARGET);
        (level.min(MAX_LEVEL) - self.faded(now)).max(0.0)
    }

    /// The latest round trip, while it sheds.
    pub fn delay(&self, now: Duration) -> f32 {
        if self.level(now) > 0.0 { self.delay } else { 0.0 }
    }

    /// Whether it remembers nothing that matters.
    pub fn is_idle(&self, now: Duration) -> bool {
        let is_calm = self.late_intervals == 0 && !Self::is_late(self.least);
        is_calm && now >= self.began + INTERVAL
            || now >= self.began + 2 * SILENCE && self.level(now) == 0.0
    }
}
