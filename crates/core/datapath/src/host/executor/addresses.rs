//! Lends [`Addresses`] the parts of the host that it works with, and carries out what it asks for.

use meshgate_model::{ObjectRef, TenantId};

use super::Executor;
use crate::{
    Sink,
    host::{
        addresses::{Addresses, Parts},
        verdict::AddressEvent,
    },
};

impl Executor {
    pub(super) fn address_event(
        &mut self,
        port: ObjectRef,
        event: AddressEvent,
        sink: &mut dyn Sink,
    ) {
        self.with_addresses(sink, |it, parts| it.handle(port, event, parts));
    }

    /// Call it after a change to a tenant's tables.
    pub fn follow_addresses(&mut self, tenant: TenantId, sink: &mut dyn Sink) {
        self.with_addresses(sink, |it, parts| it.follow(tenant, parts));
    }

    pub(super) fn with_addresses(
        &mut self,
        sink: &mut dyn Sink,
        act: impl FnOnce(&mut Addresses, &mut Parts),
    ) {
        let Self { config, ports, output, now, .. } = self;
        let (hints, uptime, effects) = (&mut output.hints, output.admission.now(), &mut Vec::new());
        let is_draining = self.queues.is_draining;
        act(
            &mut self.addresses,
            &mut Parts { config, ports, hints, now: *now, uptime, is_draining, effects },
        );
        self.apply_side_effects(effects, sink);
    }
}
