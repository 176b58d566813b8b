//! The one rule for stale hosts: no packet passes between a current agent and a host that is below its tenant's *floor*.
//!
//! The floor is a version that took a permission away, and that every host has had time to get. A receiver
//! compares it with the version in each packet. A sender does not know its receiver's version, unless that has
//! shown it lately. So until then its packets say which version they need. Otherwise each end judges only its own port.
//!
//! No floor rises while the control plane is out. An agent then [judges the far end](crate::pipeline::FarEnd) too, if that lacks a revocation.

use std::mem::{replace, take};

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use meshgate_model::{HostId, TenantId, Version};
use meshgate_wire::{
    peer::Message,
    tunnel::{Header, Objection},
};

use crate::time::{Millis, Time};

/// While a relay is fresh, a revocation is a floor so long after it has come, or after the process has started.
pub const LONGEST_GRACE: Millis = Millis(3_000);

/// Beyond so many peers, those that have been silent for one or two of these times are forgotten.
const FEW_PEERS: usize = 200;
const SILENCE: Millis = Millis(10_000);

/// With so many, that happens at once. A forgotten peer costs one message.
const MAX_PEERS: usize = 1 << 20;

type Versions = HashMap<(TenantId, HostId), Version, FixedState>;

/// What an agent with that floor and version tells a host which has `shown` its own. Nothing, unless that is behind.
pub fn answer(shown: Version, (floor, version): (Version, Version)) -> Option<Message> {
    (shown < version).then_some(if shown < floor {
        Message::BelowFloor { floor }
    } else {
        Message::HasEnough
    })
}

/// The versions that other hosts have shown.
#[derive(Default)]
pub struct PeerVersions {
    recent: Versions,
    earlier: Versions,
    recent_since: Time,
}

impl PeerVersions {
    /// Takes an authentic header of a tenant's packet or message.
    #[inline]
    pub fn note(&mut self, header: &Header, now: Time) {
        // The version is then that of its first sender.
        if header.forwarded {
            return;
        }
        let count = self.recent.len();
        if count >= FEW_PEERS && (now >= self.recent_since + SILENCE || count >= MAX_PEERS) {
            let mut emptied = take(&mut self.earlier);
            emptied.clear();
            emptied.shrink_to(count);
            (self.earlier, self.recent_since) = (replace(&mut self.recent, emptied), now);
        }
        let shown = self.recent.entry((header.tenant, header.sender)).or_default();
        *shown = header.version.max(*shown);
    }

    /// Whether a host is known to have that version of a tenant.
    #[inline]
    pub fn has(&self, (tenant, host): (TenantId, HostId), version: Version) -> bool {
        let shows = |all: &Versions| all.get(&(tenant, host)).is_some_and(|it| *it >= version);
        version == Version::ZERO || shows(&self.recent) || shows(&self.earlier)
    }

    /// What a packet with that header must say to a host. One that `opens` a flow, and has room for a trailer, names
    /// the floor. Any other needs the header's own version, which release 0.4.0 obeys even for an open flow. Its
    /// receiver then shows its version, and is told if that is enough.
    #[inline]
    pub fn objection(
        &self,
        (header, to): (&Header, HostId),
        floor: Version,
        opens: impl FnOnce() -> bool,
    ) -> Option<Objection> {
        let is_known = to == header.sender || self.has((header.tenant, to), floor);
        (!is_known).then(|| match opens() {
            true => Objection::Floor(Objection::distance(header.version, floor)),
            false => Objection::Wholly,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_peers_that_have_fallen_silent_are_forgotten_and_only_among_many() {
        let (mut peers, tenant, version) = (PeerVersions::default(), TenantId(7), Version(5));
        let header = |host| Header { tenant, sender: HostId(host), version, ..Header::default() };
        peers.note(&header(0), Time(0));
        peers.note(&header(1), Time(60_000));
        assert!(peers.has((tenant, HostId(0)), version));
        assert!(!peers.has((tenant, HostId(0)), Version(6)));
        for second in 61..90 {
            (1..300).for_each(|host| peers.note(&header(host), Time(1_000 * second)));
            assert!((1..300).all(|host| peers.has((tenant, HostId(host)), version)));
        }
        assert!(!peers.has((tenant, HostId(0)), version));
    }
}
