//! Carries out what [`Switchover`] decides, and spreads word of a move that the store has yet to
//! record. That word names only a generation, which a receiver looks up in its own config.

use std::net::SocketAddr;

use meshgate_model::{Binding, HostRef, ObjectRef, Port};
use meshgate_wire::{packet::Ethernet, tunnel::Header};

use super::{Host, output::Hint, ports::Phase};
use crate::{
    Sink,
    conntrack::{Millis, PortIndex},
    migration::{Message, Switchover},
};

impl Host {
    /// Starts to take a port over, if this frame shows that its guest has come. Returns whether so.
    pub(super) fn follow_guest(
        &mut self,
        id: ObjectRef,
        link: Ethernet,
        came: Millis,
        sink: &mut dyn Sink,
    ) -> bool {
        let Some((port_index, port)) = self.ports.find(id) else { return false };
        let prepared_at = port.import.as_ref().map_or(self.now, |import| import.began);
        let after = came.checked_sub(prepared_at);
        let started = self.switchover(port_index).and_then(|it| it.started_by(link, after));
        let Some(Binding { generation, .. }) = started else { return false };
        self.output.stats.moves_started_by_guests += 1;
        self.update_ownership(port_index, |ownership| ownership.floor = generation);
        self.reconcile(port_index, sink);
        true
    }

    /// On the new host. Gateways may never see the VM send, and the old host may have rebooted.
    pub(super) fn announce_move(&mut self, port_index: PortIndex, sink: &mut dyn Sink) {
        let moved = self.switchover(port_index).and_then(|it| it.unrecorded().zip(it.port.binding));
        let Some(((to, from), port)) = moved.zip(self.ports.get_mut(port_index)) else { return };
        let (id, generation) = (port.ownership.port, to.generation);
        if let Some(tenant) = self.tenants.get_mut(&id.tenant) {
            tenant.ports.follow_move(id.id, generation);
        }
        if port.phase != Phase::Active {
            return;
        }
        let is_public = port.config.as_ref().is_some_and(Port::is_public);
        let (is_due, next) = port.announcer.poll(generation, self.now);
        self.wake_ports_at(next);
        if is_due {
            let gateways = self.fleet.gateways.iter().filter(|_| is_public);
            let gateways = gateways.map(|(&id, &tunnel)| HostRef { id, tunnel });
            for host in gateways.chain([from.host]).collect::<Vec<_>>() {
                self.send_state_message(host, id, &Message::Moved { generation }, sink);
            }
        }
    }

    /// On the old host, which has passed a packet on to `to`: its sender should go straight there.
    pub(super) fn send_redirect(
        &mut self,
        header: &Header,
        from: SocketAddr,
        to: Binding,
        sink: &mut dyn Sink,
    ) {
        let id = ObjectRef { tenant: header.tenant, id: header.destination.port };
        let switchover = self.ports.index_of(id).and_then(|port_index| self.switchover(port_index));
        if switchover.and_then(Switchover::pending) == Some(to)
            && self.output.may_hint(Hint::Moved(header.sender, id), self.now)
        {
            let sender = HostRef { id: header.sender, tunnel: from };
            self.send_state_message(
                sender,
                id,
                &Message::Moved { generation: to.generation },
                sink,
            );
        }
    }

    pub(super) fn handle_moved(&mut self, id: ObjectRef, generation: u64, sink: &mut dyn Sink) {
        if let Some(tenant) = self.tenants.get_mut(&id.tenant) {
            tenant.ports.follow_move(id.id, generation);
        }
        let Some((port_index, port)) = self.ports.find(id) else { return };
        let pending = self.switchover(port_index).and_then(Switchover::pending);
        let is_forgotten = port.ownership.unknown_move == generation
            && port.ownership.holds == generation
            && port.ownership.floor < generation;
        if is_forgotten && pending.is_some_and(|to| to.generation == generation) {
            // This is the new host, which had taken the port over before it rebooted.
            self.update_ownership(port_index, |ownership| ownership.floor = generation);
            return self.reconcile(port_index, sink);
        }
        // Only an old host that has lost its record of the freeze is still active.
        let elsewhere = |to: &Binding| to.generation == generation && Some(to.host.id) != self.id();
        if let Some(to) = pending.filter(elsewhere).filter(|_| port.ownership.fence() < generation)
        {
            self.update_ownership(port_index, |ownership| ownership.yield_to(to));
            self.reconcile(port_index, sink);
        }
    }
}
