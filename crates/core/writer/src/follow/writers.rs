//! Leaves a tenant's upkeep to the server that is writing it.
//!
//! Another server's write would fail the transactions that this one has in flight, and two servers' sweeps fail each other.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::{Change, TenantId};

/// The writer has had a round of upkeep by then, unless it is dead.
const MEMORY: Duration = Duration::from_secs(2);
/// The writer may be unable to do it, as when it does not hear a relay. So no upkeep is left for longer than this.
const MOST_TIME: Duration = Duration::from_secs(15);

#[derive(Debug)]
pub(super) struct OtherWriters {
    server: u64,
    /// The tenants that another server has written last: since when that has been so, and when it last did.
    tenants: BTreeMap<TenantId, (Duration, Duration)>,
}

impl OtherWriters {
    pub fn new(server: u64) -> Self {
        Self { server, tenants: BTreeMap::new() }
    }

    pub fn on_change(&mut self, change: &Change, now: Duration) {
        match change.head.writer == self.server {
            true => _ = self.tenants.remove(&change.tenant),
            false => self.tenants.entry(change.tenant).or_insert((now, now)).1 = now,
        }
    }

    /// Call it before each round of upkeep.
    pub fn begin_round(&mut self, now: Duration) {
        self.tenants.retain(|_, (since, last)| now < *last + MEMORY && now < *since + MOST_TIME);
    }

    pub fn has(&self, tenant: TenantId) -> bool {
        self.tenants.contains_key(&tenant)
    }
}
