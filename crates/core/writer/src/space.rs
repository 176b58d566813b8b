//! How full the store is, and who may still write to it.
//!
//! At its quota etcd refuses every write, deletions too. So members stop well short of that, and
//! admins a little later. What is left is for moves and for writes that free room.

use std::collections::VecDeque;

use meshgate_model::{Revision, StoreSize};
use meshgate_neutron::Error;

const MEMBERS_PERCENT: u64 = 70;
const ADMINS_PERCENT: u64 = 90;

/// A member writes only while the room left for members is this many times what its tenant holds.
/// So the largest tenants stop first, and a small one goes on almost to the end.
const ROOM_FACTOR: u64 = 4;

/// The store's size as a view knows it. Until etcd has reported, nothing is refused.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Space {
    used_bytes: u64,
    quota_bytes: Option<u64>,
}

impl Space {
    /// What members may still fill.
    pub fn members_room(self) -> u64 {
        self.room_below(MEMBERS_PERCENT)
    }

    fn room_below(self, percent: u64) -> u64 {
        let limit = self.quota_bytes.map_or(u64::MAX, |quota| quota / 100 * percent);
        limit.saturating_sub(self.used_bytes)
    }

    /// For a member's write, after which its tenant would hold `tenant_bytes`.
    pub fn admit_member(self, tenant_bytes: usize) -> Result<(), Error> {
        let message = "The store is short of space, and this project has its share of what is \
                       left. Nothing was changed. Delete something, or tell the operator.";
        let fits = tenant_bytes as u64 * ROOM_FACTOR < self.members_room();
        fits.then_some(()).ok_or_else(|| Error::unavailable(message))
    }

    pub fn admit_admin(self) -> Result<(), Error> {
        let message = "The store is nearly full, and takes only moves and deletions. Nothing was \
                       changed. Delete something, or raise its --quota-mib.";
        (self.room_below(ADMINS_PERCENT) > 0)
            .then_some(())
            .ok_or_else(|| Error::unavailable(message))
    }
}

/// Adds to etcd's last report what has been written since. A report can be a second old, and in
/// that time tenants can write tens of megabytes.
#[derive(Debug, Default)]
pub(crate) struct SpaceTracker {
    space: Space,
    unreported: VecDeque<(Revision, u64)>,
}

impl SpaceTracker {
    pub fn on_commit(&mut self, revision: Revision, bytes: usize) -> Space {
        if self.space.quota_bytes.is_some() {
            self.unreported.push_back((revision, bytes as u64));
            self.space.used_bytes += bytes as u64;
        }
        self.space
    }

    pub fn on_report(&mut self, size: StoreSize) -> Space {
        self.unreported.retain(|(revision, _)| revision.number() > size.revision_number);
        let since: u64 = self.unreported.iter().map(|&(_, bytes)| bytes).sum();
        self.space =
            Space { used_bytes: size.used_bytes + since, quota_bytes: Some(size.quota_bytes) };
        self.space
    }
}
