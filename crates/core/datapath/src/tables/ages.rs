//! How long a host has had a tenant's latest versions.

use meshgate_model::Version;

use crate::time::{Millis, Time};

/// Nothing that a VM has sent before its move is on its way for so long.
const MOVE_GRACE: Millis = Millis(1_000);

/// It starts as if every version were old.
#[derive(Debug, Default)]
pub struct Ages {
    settled: Version,
    /// The first version after that, with the end of its grace.
    next: (Version, Time),
    /// The end of the latest one's.
    all_at: Time,
}

impl Ages {
    /// The tenant has gone `from` one version `to` another.
    pub fn note(&mut self, (from, to): (Version, Version), now: Time) {
        (self.settled, self.all_at) = (self.settled(from, now), now + MOVE_GRACE);
        if self.next.0 <= self.settled {
            self.next = (to, self.all_at);
        }
    }

    /// A version that the host has had for a move's grace. That includes all which it has had for twice as long.
    #[inline]
    pub fn settled(&self, latest: Version, now: Time) -> Version {
        match self.next {
            _ if self.all_at <= now => latest,
            (next, at) if at <= now => next,
            _ => self.settled,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_settled_version_is_between_one_and_two_graces_old() {
        let mut ages = Ages::default();
        for ms in (20..9_000).step_by(20) {
            ages.note((Version(ms - 20), Version(ms)), Time(ms));
            let age = ms - ages.settled(Version(ms), Time(ms)).0;
            assert!(ms < 2_000 || (MOVE_GRACE.0..=2 * MOVE_GRACE.0).contains(&age), "{ms} {age}");
        }
        assert_eq!(ages.settled(Version(8_980), Time(9_980)), Version(8_980));
    }
}
