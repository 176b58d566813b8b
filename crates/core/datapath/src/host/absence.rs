//! A host that has stood still or been down for seconds holds all frames until it has caught up.
//!
//! It may have fallen below [a floor](crate::floor) meanwhile, and would then let through what has been forbidden. It knows that it
//! has stood still, and that its relay is not merely silent, because it finds that silence late.

use std::ops::Range;

use crate::time::{Millis, Time};

/// A relay speaks sooner.
const SILENCE: Millis = Millis(1_500);

/// A busy host finds that silence sooner.
const LATE: Millis = Millis(500);

/// After this long the packets go on, as they must while the control plane is down.
const LONGEST_HOLD: Millis = Millis(500);

#[derive(Debug)]
pub struct Absence {
    /// When the relay counts as silent, unless the host has found that already.
    silent_at: Time,
    /// From when until when it holds packets.
    hold: Option<Range<Time>>,
    /// Its process has started late, and has yet to hear a fresh relay.
    is_restart: bool,
}

impl Default for Absence {
    fn default() -> Self {
        Self { silent_at: Time::NEVER, hold: None, is_restart: false }
    }
}

impl Absence {
    /// For a process that starts [late](Self::late_from).
    pub const RETURNED: Self = Self { silent_at: Time::ZERO, hold: None, is_restart: true };

    /// From when the host would have stood still, unless it has found its relay silent in time.
    pub fn late_from(&self) -> Option<Time> {
        let late = (self.silent_at != Time::NEVER).then(|| self.silent_at + LATE);
        self.hold.as_ref().map(|it| it.start).or(late)
    }

    /// Packets may come before the timer has run.
    #[inline]
    pub fn holds_packets(&self, now: Time) -> bool {
        self.hold.is_some() || self.is_late(now)
    }

    #[inline]
    pub fn due(&self) -> Time {
        self.hold.as_ref().map_or(self.silent_at, |hold| hold.end)
    }

    /// Returns whether a hold has ended.
    pub fn on_timer(&mut self, now: Time) -> bool {
        self.note_silence(now);
        self.hold.take_if(|hold| hold.end <= now).is_some()
    }

    /// A relay has spoken, and the config is known to have been the store's at `current_at`.
    pub fn hear_relay(&mut self, (is_fresh, current_at): (bool, Time), now: Time) {
        self.note_silence(now);
        self.silent_at = now + SILENCE;
        // A new process's stream has no backlog.
        let is_new = is_fresh && std::mem::take(&mut self.is_restart);
        if let Some(hold) = self.hold.as_mut().filter(|hold| is_new || hold.start < current_at) {
            hold.end = now;
        }
    }

    /// No gateway has a relay either, so a restart need not wait for one. After a pause, they may have stood still too.
    pub fn hear_of_outage(&mut self, now: Time) {
        if self.is_restart {
            self.note_silence(now);
            self.hold.iter_mut().for_each(|hold| hold.end = now);
        }
    }

    /// Whether only a confirmation of the config can end its hold early.
    pub fn awaits_confirmation(&self, now: Time) -> bool {
        self.hold.as_ref().is_some_and(|hold| now < hold.end)
    }

    #[inline]
    fn is_late(&self, now: Time) -> bool {
        now.since(self.silent_at) > LATE
    }

    fn note_silence(&mut self, now: Time) {
        if self.is_late(now) {
            self.hold = Some(now..now + LONGEST_HOLD);
        }
        if self.silent_at <= now {
            self.silent_at = Time::NEVER;
        }
    }
}
