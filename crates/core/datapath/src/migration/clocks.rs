//! What the walk can tell about the order of events on different hosts.
//!
//! Hosts share no clock. But an answer has its sender's uptime, and was made between the pull and its
//! arrival. That bounds any instant that it names. Where two bounds overlap, the order stays unknown.

use crate::{
    conntrack::{Guest, Ranges, Stay},
    time::{Millis, Time},
};

/// Two machines' clocks run at rates that differ by less than one part in this many.
const DRIFT: u64 = 1_000;

/// Another machine's [`Uptime`](crate::conntrack::Uptime), as one of its answers shows it.
#[derive(Clone, Copy, Debug, Default)]
pub struct RemoteClock {
    /// By this host's clock, no later than the pull and no earlier than the answer.
    pub asked_at: Time,
    pub answered_at: Time,
    /// The other's uptime in the answer.
    pub uptime: Time,
}

impl RemoteClock {
    /// By this host's clock, the other had that uptime no earlier than this. Zero stands for an unknown one, not for its boot.
    pub fn earliest(self, uptime: Time) -> Time {
        if uptime == Time::ZERO {
            return Time::ZERO;
        }
        let age = self.uptime.since(uptime);
        self.asked_at.saturating_sub(age).saturating_sub(margin(age))
    }

    /// And no later than this.
    pub fn latest(self, uptime: Time) -> Time {
        latest_before(self.answered_at, self.uptime.since(uptime))
    }
}

/// The latest that an instant can have been, if an answer that `came` then gave its `age` by another clock.
pub fn latest_before(came: Time, age: Millis) -> Time {
    came.saturating_sub(age).saturating_add(margin(age))
}

/// For drift, and for times that were rounded to the millisecond.
fn margin(age: Millis) -> Millis {
    age / DRIFT + Millis(3)
}

/// When a stay met its guest, by this host's clock. One copy of a guest runs at a time, so that orders stays.
#[derive(Clone, Copy, Debug)]
pub struct Meeting {
    /// From this time on, or a later one, no earlier stay has had the guest.
    ended_others_after: Time,
    by: Time,
}

impl Meeting {
    pub const UNKNOWN: Self = Self { ended_others_after: Time::ZERO, by: Time::NEVER };

    pub fn of(stay: &Stay, clock: RemoteClock) -> Self {
        if stay.guest != Guest::Seen {
            return Self::UNKNOWN;
        }
        // An unplaced stay has frozen no host, so a guest that migrated to it may fall back to its paused
        // copy. Such a stay has taken no table, so only a boot can have told it of all ranges.
        let is_final = !stay.is_unplaced || stay.knowledge.ranges == Ranges::ALL;
        let after = (stay.is_meeting_timed && is_final).then(|| clock.earliest(stay.met_at));
        Self { ended_others_after: after.unwrap_or_default(), by: clock.latest(stay.met_at) }
    }

    /// Whether this stay is sure to be later than all of the other.
    pub fn follows(self, other: Self) -> bool {
        self.ended_others_after > other.by
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::conntrack::{Knowledge, Unreplaced};

    #[test]
    fn an_unknown_uptime_is_not_taken_for_the_time_of_a_reboot() {
        let rebooted =
            RemoteClock { asked_at: Time(10_000), answered_at: Time(10_001), uptime: Time(178) };
        assert_eq!(rebooted.earliest(Unreplaced::default().at), Time::ZERO);
        assert_eq!(rebooted.earliest(Time(100)), Time(9_919));
    }

    #[test]
    fn one_stay_follows_another_only_beyond_all_doubt() {
        // The round trip took 100 ms, and the other clock is 50 s ahead.
        let clock =
            RemoteClock { asked_at: Time(10_000), answered_at: Time(10_100), uptime: Time(60_000) };
        let met = |at| Stay {
            guest: Guest::Seen,
            met_at: Time(at),
            is_meeting_timed: true,
            ..Stay::default()
        };
        let unplaced = Stay { is_unplaced: true, ..met(56_000) };
        for (later, earlier, follows) in [
            (met(56_000), met(55_800), true),
            (met(56_000), met(55_900), false),
            (met(55_800), met(56_000), false),
            (Stay { is_meeting_timed: false, ..met(56_000) }, met(53_000), false),
            (met(56_000), Stay { guest: Guest::Awaited, ..met(53_000) }, false),
            (unplaced, met(53_000), false),
            (Stay { knowledge: Knowledge::BOOTED, ..unplaced }, met(53_000), true),
        ] {
            let [one, other] = [later, earlier].map(|stay| Meeting::of(&stay, clock));
            assert_eq!(one.follows(other), follows, "{later:?} {earlier:?}");
        }
    }
}
