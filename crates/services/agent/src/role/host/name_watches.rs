//! Holds a guest's question about its tenant's names until this host is known to have them all.
//! `meshgate_sync::fanout` has the relay's side, in `names.rs`.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use meshgate_model::TenantId;
use meshgate_wire::proxy::Lookup;

/// So many of a tenant's lookups may wait. A further one fails.
const MAX_HELD: usize = 1_024;

/// What the control side knows of the watches.
pub enum WatchNews {
    /// All have ended with their stream. It says whether there is another, whose relay grants them.
    Ended { can_watch: bool },
    /// A batch has come, with these [`watched_names`](meshgate_wire::stream::Batch::watched_names).
    Batch(Vec<(TenantId, bool)>),
}

#[derive(Default)]
pub struct NameWatches {
    /// Without a relay nothing waits for this host, and it answers from what it has.
    can_watch: bool,
    watched: BTreeSet<TenantId>,
    held: BTreeMap<TenantId, Vec<Lookup>>,
}

impl NameWatches {
    pub fn must_hold(&self, tenant: TenantId) -> bool {
        self.can_watch && !self.watched.contains(&tenant)
    }

    /// Whether the relay must be asked for a watch. `None` if there is no room.
    pub fn hold(&mut self, lookup: Lookup) -> Option<bool> {
        let held = self.held.entry(lookup.port.tenant).or_default();
        (held.len() < MAX_HELD).then(|| (held.push(lookup), held.len() == 1).1)
    }

    /// Returns the lookups to try again. That is all of them, since a request for a watch may have been lost.
    pub fn hear(&mut self, news: WatchNews) -> impl Iterator<Item = Lookup> + use<> {
        match news {
            WatchNews::Ended { can_watch } => {
                (self.can_watch, self.watched) = (can_watch, [].into())
            }
            WatchNews::Batch(changes) => {
                for (tenant, is_watched) in changes {
                    self.watched.remove(&tenant);
                    self.watched.extend(is_watched.then_some(tenant));
                }
            }
        }
        mem::take(&mut self.held).into_values().flatten()
    }
}
