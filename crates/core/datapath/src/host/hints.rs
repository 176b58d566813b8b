//! Limits the rate of the messages that packets cause.

use std::{collections::VecDeque, net::IpAddr};

use meshgate_model::{HostId, ObjectRef, TenantId};
use meshgate_wire::stream::{Want, Wanted};

use crate::time::{Millis, Time};

/// The same hint is not repeated for this long, and at most [`MAX_HINTS`] are sent in it. A
/// tenant may have as many of those as are left.
const HINT_GAP: Millis = Millis(100);
const MAX_HINTS: usize = 128;

/// A message that only speeds something up. Packets cause them, so their rate is limited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hint {
    Want(Want),
    /// Telling a host that it is behind in a tenant.
    Behind(HostId, TenantId),
    /// Showing a host or gateway this host's version of a tenant.
    HasVersion(HostId, TenantId),
    /// Asking a host for its version of a tenant.
    AskVersion(HostId, TenantId),
    /// Telling a host or gateway that a VM has moved.
    Moved(HostId, ObjectRef),
    /// Asking a host or gateway whether a port has stayed here.
    AskStay(HostId, ObjectRef),
    /// Telling a host that this port has a later claim than the one that it has sent.
    Outranked(HostId, ObjectRef),
    /// Asking the ports of this network for an address.
    WhoHas(ObjectRef, IpAddr),
}

impl Hint {
    fn tenant(self) -> TenantId {
        match self {
            Self::Want(Want { tenant, .. })
            | Self::Behind(_, tenant)
            | Self::AskVersion(_, tenant)
            | Self::HasVersion(_, tenant) => tenant,
            Self::Moved(_, port)
            | Self::AskStay(_, port)
            | Self::Outranked(_, port)
            | Self::WhoHas(port, _) => port.tenant,
        }
    }
}

#[derive(Default)]
pub struct Hints {
    recent: VecDeque<(Hint, Time)>,
}

impl Hints {
    /// Whether to send it. That is unless the same hint or too many others were sent a moment ago.
    pub fn take(&mut self, hint: Hint, now: Time) -> bool {
        let recent = &mut self.recent;
        recent.drain(..recent.partition_point(|&(_, at)| now >= at + HINT_GAP));
        // Scans for addresses, and forgeries, must not crowd out the hints that packets wait for.
        let can_wait = matches!(
            hint,
            Hint::Moved(..)
                | Hint::HasVersion(..)
                | Hint::WhoHas(..)
                | Hint::Want(Want { what: Wanted::Address(_) | Wanted::Tenant, .. })
        );
        let room = if can_wait { MAX_HINTS / 2 } else { MAX_HINTS };
        let own = recent.iter().filter(|(sent, _)| sent.tenant() == hint.tenant()).count();
        let is_taken = recent.len() + own < room && recent.iter().all(|(sent, _)| *sent != hint);
        if is_taken {
            recent.push_back((hint, now));
        }
        is_taken
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::Version;

    use super::*;

    #[test]
    fn one_tenants_hints_leave_room_for_anothers() {
        let (mut hints, mut sent) = (Hints::default(), [0; 2]);
        for (tenant, count) in (1..).zip(&mut sent) {
            for version in 0..1_000 {
                let want =
                    Want { tenant: TenantId(tenant), what: Wanted::Version(Version(version)) };
                *count += usize::from(hints.take(Hint::Want(want), Time::ZERO));
            }
        }
        assert_eq!(sent, [64, 32]);
    }
}
