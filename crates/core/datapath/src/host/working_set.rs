//! Where the memory is that a packet will read.
//!
//! After a sleep most of it has left the caches, and a packet's lookups would wait for one line after
//! another. A shell that knows the addresses can have the processor fetch them all at once. Nothing
//! depends on these lists being complete.

use meshgate_model::{ObjectRef, TenantId};
use meshgate_wire::tunnel::Header;

use super::Host;
use crate::Prefetch;

impl Host {
    /// Names what every packet reads.
    pub fn prefetch(&self, cache: &impl Prefetch) {
        let executor = &self.executor;
        cache.fetch(executor.config.tenants.as_slice());
        executor.ports.prefetch(cache);
        executor.flows.prefetch(cache);
        executor.gateways.prefetch(cache);
    }

    /// Names what a packet from or to this local port reads first. It waits for no memory.
    pub fn prefetch_port(&self, port: ObjectRef, cache: &impl Prefetch) {
        self.executor.ports.find(port).inspect(|local| cache.fetch(*local));
        self.executor.config.tenant(port.tenant).inspect(|tenant| cache.fetch(*tenant));
    }

    /// The same for the sender of a tunnel packet.
    pub fn prefetch_sender(&self, header: &Header, cache: &impl Prefetch) {
        cache.fetch(self.executor.output.endpoint.peers.memory_of(header.sender, header.lane));
    }

    /// Names a tenant's small tables. It waits for what [`prefetch_port`](Self::prefetch_port) names.
    pub fn prefetch_tables(&self, tenant: TenantId, cache: &impl Prefetch) {
        self.executor.config.tenant(tenant).inspect(|tenant| tenant.prefetch(cache));
        self.executor.output.endpoint.memory().for_each(|bytes| cache.fetch(bytes));
    }
}
