//! Hosts report progress in store revisions, while objects are dated in tenant versions. This turns
//! a revision that everyone has reached into a watermark: the version reached in each tenant.

use std::collections::{BTreeMap, VecDeque};

use meshgate_model::{Revision, TenantId, Version};

use crate::view::Watermark;

/// Past this many changes (a gateway has been down for long) they are merged to one per tenant.
const MAX_WAITING_CHANGES: usize = 1 << 19;

/// The changes that have yet to be reached, oldest first.
#[derive(Debug, Default)]
pub(super) struct WatermarkTracker {
    waiting: VecDeque<(Revision, TenantId, Version)>,
    after_last_merge: usize,
}

impl WatermarkTracker {
    pub fn expect(&mut self, revision: Revision, tenant: TenantId, version: Version) {
        self.waiting.push_back((revision, tenant, version));
        if self.waiting.len() > self.after_last_merge + MAX_WAITING_CHANGES {
            // Dating a change later than it was can only delay what waits for it.
            let latest: BTreeMap<_, _> = self.waiting.drain(..).map(|(_, t, v)| (t, v)).collect();
            self.waiting.extend(latest.into_iter().map(|(t, v)| (revision, t, v)));
            self.after_last_merge = self.waiting.len();
        }
    }

    pub fn advance(&mut self, reached: &mut Watermark, to: Revision) {
        reached.revision = reached.revision.max(to);
        while let Some((_, tenant, version)) = self.waiting.pop_front_if(|change| change.0 <= to) {
            reached.versions.insert(tenant, version);
        }
    }
}
