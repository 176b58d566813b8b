//! How far a gateway's config has got.

use meshgate_model::{Epoch, Version};
use meshgate_schema::Schema;

/// Orders gateways' configs. Each holds every tenant, so every change raises the sum by one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Schema)]
#[schema(skip_unknown)]
pub(super) struct Position {
    #[schema(1)]
    pub epoch: Epoch,
    #[schema(2)]
    changes: u64,
}

impl Position {
    /// Notes that one tenant has gone from one version to another.
    pub fn advance(&mut self, from: Version, to: Version) {
        self.epoch = self.epoch.max(to.epoch());
        self.changes = self.changes.wrapping_sub(from.number()).wrapping_add(to.number());
    }
}
