//! The connections that a member may have left on an earlier host, which has yet to hand them over.
//!
//! They count as open. If the member keeps no room for them, they come back only as far as the limit has room.

use crate::{
    ports::LocalPort,
    time::{Millis, Time},
};

/// A guest that has not come this long after its binding is taken to be stopped.
const GUEST_WAIT: Millis = Millis(3_000);

/// `None` until the other members have said what they remember.
#[derive(Clone, Copy, Debug, Default)]
pub struct LeftBehind(Option<u32>);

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
    pub fn count(self, local: &LocalPort) -> u32 {
        self.0.filter(|_| lacks_flows(local)).unwrap_or(0)
    }

    /// Call it before any figure goes by it. Returns whether the others must be asked first.
    pub fn review(&mut self, local: &mut LocalPort, now: Time) -> bool {
        if !lacks_flows(local) {
            return false;
        }
        let is_absent = local.table().is_none() && local.attachment().guest().is_none();
        if is_absent && now >= local.stay_began() + GUEST_WAIT {
            self.set(None, local);
        }
        self.0.is_none()
    }

    /// With `None`, it keeps no room.
    pub fn set(&mut self, most: Option<u32>, local: &mut LocalPort) {
        self.0 = most.or(Some(0));
        if most.is_none() {
            local.leave_flows_uncounted();
        }
    }
}
