//! The [floor](crate::follow::Floors) that an agent starts with when it first gets a tenant.
//!
//! It cannot tell how old that tenant's last revocation is. Without a floor it would exchange packets, for its
//! own grace, with a host that has been stale for hours.

use meshgate_model::Version;

use crate::{follow::GRACE, timing::Now};

/// A tenant's latest revocations, each with the time at which this relay got it.
#[derive(Debug, Default)]
pub(super) struct Ripening {
    /// One whose grace is over.
    ripe: Version,
    /// The first after that, and the last of all.
    waiting: [(Version, Now); 2],
}

impl Ripening {
    /// A revocation that a relay finds in the store may be of any age. If it is young, a host that lacks it is
    /// cut off from a newcomer a little early.
    pub fn loaded(revoked: Version) -> Self {
        Self { ripe: revoked, waiting: [(revoked, Now::ZERO); 2] }
    }

    /// Says which version is now the last revocation.
    pub fn note(&mut self, revoked: Version, now: Now) {
        let [first, last] = self.waiting;
        if revoked == last.0 {
            return;
        }
        self.ripe = self.floor(now);
        self.waiting = [if first.0 > self.ripe { first } else { (revoked, now) }, (revoked, now)];
    }

    /// For a relay that was last in touch with the store at that time.
    pub fn floor(&self, fresh_at: Now) -> Version {
        let ripe = self.waiting.iter().filter(|it| it.1 + GRACE <= fresh_at);
        ripe.map(|it| it.0).fold(self.ripe, Version::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_floor_is_between_one_and_two_graces_behind_a_stream_of_revocations() {
        let mut ripening = Ripening::default();
        for ms in (20..20_000).step_by(20) {
            let now = Now::from_millis(ms);
            ripening.note(Version(ms), now);
            let age = now - Now::from_millis(ripening.floor(now).0);
            assert!(ms < 4_000 || (GRACE..=2 * GRACE).contains(&age), "{ms} {age:?}");
        }
        assert_eq!(ripening.floor(Now::from_secs(30)), Version(19_980));
    }
}
