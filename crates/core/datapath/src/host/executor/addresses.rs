//! Lends [`Addresses`] the parts of the host that it works with.

use meshgate_model::{ObjectRef, TenantId};

use super::Executor;
use crate::{
    Sink,
    host::addresses::{AddressEvent, Addresses, Parts},
};

impl Executor {
    pub(super) fn address_event(
        &mut self,
        port: ObjectRef,
        event: AddressEvent,
        sink: &mut dyn Sink,
    ) {
        let (addresses, mut parts) = self.address_parts(sink);
        addresses.handle(port, event, &mut parts);
    }

    /// Call it after a change to a tenant's tables.
    pub fn follow_addresses(&mut self, tenant: TenantId, sink: &mut dyn Sink) {
        let (addresses, mut parts) = self.address_parts(sink);
        addresses.follow(tenant, &mut parts);
    }

    pub(super) fn poll_addresses(&mut self, sink: &mut dyn Sink) {
        if self.now >= self.addresses.due() {
            let (addresses, mut parts) = self.address_parts(sink);
            addresses.on_timer(&mut parts);
            self.drain(sink);
        }
    }

    fn address_parts<'a>(&'a mut self, sink: &'a mut dyn Sink) -> (&'a mut Addresses, Parts<'a>) {
        let Self { addresses, config, ports, output, replicator, queues, now, .. } = self;
        (addresses, Parts { config, ports, output, replicator, queues, sink, now: *now })
    }
}
