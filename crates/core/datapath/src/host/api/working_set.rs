//! Where the memory is that a packet will read.
//!
//! After a sleep most of it has left the caches, and a packet's lookups would wait for one line after
//! another. A shell that knows the addresses can have the processor fetch them all at once. Nothing
//! depends on these lists being complete.

use meshgate_model::ObjectRef;
use meshgate_wire::stream::Update;

use crate::{Host, Prefetch};

impl Host {
    /// Names what every packet reads.
    pub fn prefetch(&self, cache: &impl Prefetch) {
        let executor = &self.executor;
        cache.fetch(executor.config.tenants.as_slice());
        executor.ports.prefetch(cache);
        executor.flows.prefetch(cache);
        executor.gateways.prefetch(cache);
    }

    /// Names what these updates read first.
    pub fn prefetch_tenants(&self, updates: &[Update], cache: &impl Prefetch) {
        let tenants = updates.iter().filter_map(|it| self.executor.config.tenant(it.tenant));
        tenants.clone().for_each(|tenant| cache.fetch(tenant));
        tenants.for_each(|tenant| tenant.ports.prefetch(cache));
    }

    /// Names what a packet from or to this local port reads first.
    pub fn prefetch_port(&self, port: ObjectRef, cache: &impl Prefetch) {
        let (local, tenant) =
            (self.executor.ports.find(port), self.executor.config.tenant(port.tenant));
        let Some((local, tenant)) = local.zip(tenant) else { return };
        cache.fetch(local);
        cache.fetch(tenant);
        self.executor.meters.prefetch(local.index(), cache);
        tenant.prefetch(cache);
    }
}
