//! The connections that a member may have left on an earlier host, which has yet to hand them over.
//!
//! They count as open. If the member keeps no room for them, they come back only as far as the limit has room.

use crate::{
    conntrack::{FlowTable, NatTable},
    ports::{GUEST_WAIT, LocalPort},
    time::{Millis, Time},
};

/// How long a guest that runs here has room kept for them. Their host may never answer.
const FLOWS_WAIT: Millis = Millis(60_000);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LeftBehind {
    /// The other members have yet to say what they remember.
    #[default]
    Unasked,
    /// None does, so it may be the whole limit.
    Unknown,
    AtMost(u32),
}

/// Whether a port's guest may have connections that only an earlier host knows.
fn lacks_flows(local: &LocalPort) -> bool {
    let own = local.ownership();
    let has_moved =
        || local.config.iter().flat_map(|it| &it.detail).any(|it| !it.previous.is_empty());
    match (local.table(), local.attachment().guest()) {
        (Some(table), _) => !table.is_booted && (!own.is_imported || table.past.lacks.is_some()),
        (None, Some(_)) => !own.is_imported,
        (None, None) => own.expects_guest && has_moved(),
    }
}

impl LeftBehind {
    pub fn count(self, local: &LocalPort, limit: u32) -> u32 {
        match self {
            _ if !lacks_flows(local) => 0,
            Self::Unasked => 0,
            Self::Unknown => limit,
            Self::AtMost(count) => count,
        }
    }

    /// Call it before any figure goes by it. Returns whether the others must be asked first.
    pub fn review(&mut self, local: &mut LocalPort, flows: &FlowTable, now: Time) -> bool {
        if !lacks_flows(local) {
            return false;
        }
        let has_waited = |wait| now >= local.stay_began() + wait;
        let has_guest = local.table().is_some_and(NatTable::is_serving);
        if *self == Self::Unknown && has_waited(GUEST_WAIT)
            || has_guest && has_waited(FLOWS_WAIT)
            || local.has_no_guest(now)
        {
            *self = Self::AtMost(0);
            local.leave_flows_uncounted(flows);
        }
        *self == Self::Unasked
    }
}
