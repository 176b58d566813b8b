//! The version of a tenant from which an agent must hold its peers to what has been taken away: the one that it
//! has had for the grace by the time that a fresh relay last spoke to it, or for the promised 3 s whatever has happened.

use std::collections::{BTreeMap, VecDeque};

use meshgate_model::{TenantId, Version};
use meshgate_sync::timing::Now;

use crate::scenario::ms;

/// The documents' own figure, so that no change to the system's timers can move it.
const GRACE: Now = ms(1_700);

const PROMISE: Now = ms(3_000);

type Versions = BTreeMap<TenantId, Version>;

#[derive(Clone, Default)]
pub struct Grace {
    /// What the agent has held at each fresh batch of its present process, as far as that is not yet `binding`.
    held: VecDeque<(Now, Versions)>,
    binding: Versions,
    /// The same for all its processes, since 3 s ago.
    aging: VecDeque<(Now, Versions)>,
}

impl Grace {
    /// The agent has taken a batch, and now holds these versions.
    pub fn served(&mut self, (versions, is_fresh): (Versions, bool), now: Now) {
        let past = self.held.partition_point(|it| is_fresh && it.0 + GRACE <= now);
        if let Some((_, last)) = self.held.drain(..past).next_back() {
            self.binding = last;
        }
        // A tenant that has left begins anew.
        self.aging
            .drain(..self.aging.partition_point(|it| it.0 + PROMISE <= now).saturating_sub(1));
        self.aging.push_back((now, versions.clone()));
        let all = self
            .held
            .iter_mut()
            .chain(&mut self.aging)
            .map(|it| &mut it.1)
            .chain([&mut self.binding]);
        all.for_each(|it| it.retain(|tenant, _| versions.contains_key(tenant)));
        self.held.push_back((now, versions));
    }

    /// What is binding outlasts a restart, unless the log does not.
    pub fn restarted(&mut self, has_its_log: bool) {
        self.held.clear();
        self.binding.retain(|_, _| has_its_log);
        self.aging.retain(|_| has_its_log);
    }

    pub fn binding(&self, tenant: TenantId, now: Now) -> Version {
        let aged =
            self.aging.iter().rfind(|it| it.0 + PROMISE <= now).and_then(|it| it.1.get(&tenant));
        self.binding.get(&tenant).max(aged).copied().unwrap_or_default()
    }
}
