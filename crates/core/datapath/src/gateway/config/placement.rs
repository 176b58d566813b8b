//! Where a port's VM runs: by the config, or by what a host has said ahead of it.

use meshgate_model::{Binding, Epoch, Generation, HostId, ObjectRef, Version};
use meshgate_wire::tunnel::Header;

use super::{Config, PublicPort, Tenant};
use crate::time::Time;

impl Config {
    /// Follows a VM to the host that has just spoken for it, if this gateway has yet to hear of
    /// that move. Replies then go straight there, even if the old host is dead.
    pub fn learn(&mut self, at: ObjectRef, binding: Binding, version: Version, now: Time) {
        let behind = self.tenants.get_mut(&at.tenant).filter(|tenant| tenant.version < version);
        let Some(Tenant { version: held, ports, .. }) = behind else { return };
        let Some(port) = ports.get_mut(&at.id) else { return };
        // A restore can take a port back to a lower generation.
        let known = port.binding.map(|it| (port.learned_at.max(*held).epoch(), it.generation));
        if known < Some((version.epoch(), binding.generation)) {
            self.configured.entry(at).or_insert(port.binding);
            self.provisional.note(at, now);
            (port.binding, port.learned_at) = (Some(binding), version);
        }
    }

    /// Goes back to what the config says, and returns whether that is anything else.
    pub fn unlearn(&mut self, at: ObjectRef) -> bool {
        let Some(configured) = self.configured.remove(&at) else { return false };
        let tenant = self.tenants.get_mut(&at.tenant);
        let Some(port) = tenant.and_then(|it| it.ports.get_mut(&at.id)) else { return false };
        let learned = port.binding.map(|it| (it.host.id, it.generation));
        let is_learned = |it: &Binding| Some((it.host.id, it.generation)) == learned;
        port.binding = port.pending().filter(is_learned).or(configured);
        port.learned_at = Version::ZERO;
        learned.is_some() && !port.binding.as_ref().is_some_and(is_learned)
    }

    /// Whether `asker` has or had a binding of this rank, as far as the config can tell. `None` if the
    /// port is not bound.
    pub fn bears_out(
        &self,
        at: ObjectRef,
        asker: HostId,
        rank: (Epoch, Generation),
    ) -> Option<bool> {
        let (port, newest) = self.port(at).zip(self.rank_of_binding(at))?;
        let is_askers = |it: &Binding| (it.host.id, (newest.0, it.generation)) == (asker, rank);
        Some(rank < newest || port.binding.iter().chain(&port.pending()).any(is_askers))
    }

    /// Takes word that a port runs under this generation, if that is of its prepared move.
    pub fn follow_move(&mut self, port: ObjectRef, generation: Generation) {
        let Some(Tenant { version, ports, .. }) = self.tenants.get_mut(&port.tenant) else {
            return;
        };
        if let Some(port) = ports.get_mut(&port.id)
            // A restore that this gateway has yet to hear of has erased that move.
            && port.learned_at.epoch() <= version.epoch()
            && port.pending().is_some_and(|to| to.generation == generation)
            && port.binding.is_some_and(|known| known.generation < generation)
        {
            port.binding = port.pending();
        }
    }

    /// Whether the binding that sent a packet has been replaced, and not just now.
    pub fn has_replaced(&self, port: ObjectRef, header: &Header, now: Time) -> bool {
        let Some(tenant) = self.tenants.get(&port.tenant) else { return false };
        tenant.ports.get(&port.id).is_some_and(|port| {
            // An old host that has rebooted may have forgotten a move that the store has yet to record.
            let moved_to = port.pending().filter(|_| port.binding == port.pending());
            let is_elsewhere = port.binding.is_some_and(|it| it.host.id != header.sender);
            (port.current.excludes(header.source.generation, now)
                || is_elsewhere && port.current.spans(header.source.generation)
                || moved_to.is_some_and(|to| header.source.generation < to.generation))
                // A restore that this gateway has yet to hear of can bring a binding back.
                && header.version.epoch() <= tenant.version.epoch()
        })
    }

    /// Whether the VM may have run on another host since the sender's binding, unknown to the sender.
    pub fn may_have_been_away(&self, port: ObjectRef, header: &Header, now: Time) -> bool {
        let Some(tenant) = self.tenants.get(&port.tenant) else { return false };
        let has_left = |it: &PublicPort| {
            let is_unbound =
                it.binding.is_none() && header.version.epoch() <= tenant.version.epoch();
            it.current.may_have_left_since(header.source.generation)
                && (is_unbound || self.has_replaced(port, header, now))
        };
        self.port(port).is_some_and(has_left)
    }

    /// The newest binding that config or a packet has shown, as gateways order bindings: a restore can
    /// take a port back to a lower generation.
    pub fn rank_of_binding(&self, port: ObjectRef) -> Option<(Epoch, Generation)> {
        let tenant = self.tenants.get(&port.tenant)?;
        let port = tenant.ports.get(&port.id)?;
        Some((port.learned_at.max(tenant.version).epoch(), port.binding?.generation))
    }

    /// Whether config or a packet has shown a later binding than the sender's on another host.
    pub fn has_moved_on(&self, port: ObjectRef, header: &Header) -> bool {
        let host = self.port(port).and_then(|port| port.binding).map(|it| it.host.id);
        host != Some(header.sender)
            && self.rank_of_binding(port) > Some((header.version.epoch(), header.source.generation))
    }

    /// Whether the sender has missed a restore, which may have erased a move that it has missed too.
    pub fn may_have_erased_move(&self, port: ObjectRef, header: &Header) -> bool {
        let Some(tenant) = self.tenants.get(&port.tenant) else { return false };
        let is_unmoved = |port: &PublicPort| {
            port.unmoved_since <= header.version.epoch()
                && port.binding.is_some_and(|it| it.generation == header.source.generation)
        };
        header.version.epoch() < tenant.version.epoch() && !self.port(port).is_some_and(is_unmoved)
    }
}
