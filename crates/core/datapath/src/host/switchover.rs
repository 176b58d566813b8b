//! Carries out what [`Switchover`] decides, and spreads word of a move that the store has yet to
//! record. That word names only a generation, which a receiver looks up in its own config.

use std::net::SocketAddr;

use meshgate_model::{Binding, HostRef, ObjectRef, Port};
use meshgate_wire::{packet::Ethernet, tunnel::Header};

use super::{Host, outlet::Hint, ports::Phase};
use crate::{
    Sink,
    flows::{Millis, Owner},
    handoff::{Message, Switchover},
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
        let Some((owner, port)) = self.ports.find(id) else { return false };
        let prepared_at = port.arrival.as_ref().map_or(self.now, |arrival| arrival.began);
        let after = came.checked_sub(prepared_at);
        let started = self.switchover(owner).and_then(|it| it.started_by(link, after));
        let Some(Binding { generation, .. }) = started else { return false };
        self.outlet.stats.moves_started_by_guests += 1;
        self.amend(owner, |custody| custody.floor = generation);
        self.tend(owner, sink);
        true
    }

    /// On the new host. Gateways may never see the VM send, and the old host may have rebooted.
    pub(super) fn announce_move(&mut self, owner: Owner, sink: &mut dyn Sink) {
        let moved = self.switchover(owner).and_then(|it| it.unrecorded().zip(it.port.binding));
        let Some(((to, from), port)) = moved.zip(self.ports.get_mut(owner)) else { return };
        let (id, generation) = (port.custody.port, to.generation);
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
                self.tell(host, id, &Message::Moved { generation }, sink);
            }
        }
    }

    /// On the old host, which has passed a packet on to `to`: its sender should go straight there.
    pub(super) fn redirect(
        &mut self,
        header: &Header,
        from: SocketAddr,
        to: Binding,
        sink: &mut dyn Sink,
    ) {
        let id = ObjectRef { tenant: header.tenant, id: header.destination.port };
        let switchover = self.ports.owner_of(id).and_then(|owner| self.switchover(owner));
        if switchover.and_then(Switchover::pending) == Some(to)
            && self.outlet.may_hint(Hint::Moved(header.sender, id), self.now)
        {
            let sender = HostRef { id: header.sender, tunnel: from };
            self.tell(sender, id, &Message::Moved { generation: to.generation }, sink);
        }
    }

    pub(super) fn hear_of_move(&mut self, id: ObjectRef, generation: u64, sink: &mut dyn Sink) {
        if let Some(tenant) = self.tenants.get_mut(&id.tenant) {
            tenant.ports.follow_move(id.id, generation);
        }
        // Only an old host that has lost its record of the freeze is still active.
        let Some((owner, port)) = self.ports.find(id) else { return };
        let pending = self.switchover(owner).and_then(Switchover::pending);
        let elsewhere = |to: &Binding| to.generation == generation && Some(to.host.id) != self.id();
        if let Some(to) = pending.filter(elsewhere).filter(|_| port.custody.fence() < generation) {
            self.amend(owner, |custody| custody.yield_to(to));
            self.tend(owner, sink);
        }
    }
}
