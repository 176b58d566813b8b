//! What a packet leaves behind in the flow table, before it goes on.

use meshgate_model::{Id, TenantId, Version};
use meshgate_wire::{
    packet::{Fragment, Ipv4, protocol},
    stream::Wanted,
};

use super::Host;
use crate::{
    DropReason, Sink,
    conntrack::{Flow, Found, Millis, NatKind, PortIndex, Side},
    pipeline::CtState,
};

/// All the hosts of a tenant this small hear of an edit at once, so none need ask.
const SMALL_TENANT_PORTS: usize = 32;

/// A packet that a port has admitted.
#[derive(Clone, Copy)]
pub struct FlowUpdate {
    pub port_index: PortIndex,
    pub side: Side,
    pub peer: Id,
    pub ct_state: CtState,
    /// The version that admitted it.
    pub version: Version,
}

impl FlowUpdate {
    pub fn is_new(&self) -> bool {
        matches!(self.ct_state, CtState::New(_))
    }

    /// Whether a packet from the outside keeps its flow for longer than a gateway's record would.
    pub fn outlasts_record(&self, now: Millis) -> bool {
        match self.ct_state {
            CtState::New(flow) => flow.nat == Some(NatKind::Forward),
            CtState::Established(Found { flow, .. }) => flow.is_due(flow.proto, now),
            _ => false,
        }
    }

    /// Whether it shows for the first time that the peer hears the VM. It left its flow `changed`.
    pub fn is_first_answer(&self, changed: Option<Flow>) -> bool {
        let is_answered = |flow: Flow| flow.proto.has_answered(Side::Peer);
        matches!(self.ct_state, CtState::Established(found) if !is_answered(found.flow))
            && changed.is_some_and(is_answered)
    }
}

impl Host {
    /// Returns its flow, if that is new, has progressed or has had its timer restarted.
    pub(super) fn record(
        &mut self,
        update: FlowUpdate,
        packet: &Ipv4<&[u8]>,
        sink: &mut dyn Sink,
    ) -> Result<Option<Flow>, DropReason> {
        let changed = match update.ct_state {
            CtState::New(flow) => {
                check_checksum(update.side, packet)?;
                self.open_flow(&flow)?;
                if flow.nat == Some(NatKind::Source)
                    && let Some(port) = self.ports.get_mut(flow.port_index)
                {
                    port.took_nat_port(&flow, self.now);
                    self.note_demand(flow.port_index, *flow.sent_by(Side::Vm), false, sink);
                }
                Some(flow)
            }
            CtState::Established(found) => {
                let mut flow =
                    Flow { validated: found.flow.validated.max(update.version), ..found.flow };
                let proto = flow.proto_after(update.side, packet.transport(), self.now);
                if proto.differs_in_state(found.flow.proto) {
                    check_checksum(update.side, packet)?;
                }
                flow.see(proto, self.now);
                self.flows.update(found, &flow);
                let is_news = proto != found.flow.proto || flow.changed != found.flow.changed;
                is_news.then_some(flow)
            }
            CtState::Untracked | CtState::Related(_) | CtState::Fragment(_) => None,
        };
        if is_first_fragment(packet) {
            let meta = packet.meta();
            let key = update.ct_state.flow().map_or(meta.key, |flow| flow.translated(update.side));
            let address = if update.side == Side::Vm { key.source } else { key.destination };
            let sender = (update.port_index, update.side);
            self.fragments.remember(sender, &meta, (update.peer, address), self.now);
        }
        Ok(changed)
    }

    /// Rules and routes have just decided on a new connection, for it or against.
    pub(super) fn note_verdict(&mut self, id: TenantId, sink: &mut dyn Sink) {
        if let Some(tenant) = self.tenants.get_mut(&id)
            && tenant.activity.note_verdict(self.now)
            && tenant.ports.len() > SMALL_TENANT_PORTS
        {
            self.output.want(id, Wanted::Policy, self.now, sink);
        }
    }

    pub(super) fn open_flow(&mut self, flow: &Flow) -> Result<(), DropReason> {
        if flow.nat.is_some() {
            self.update_ownership(flow.port_index, |ownership| ownership.translated = true);
        }
        self.flows.open_flow(flow, self.now)
    }

    /// A refused flow stays for a while, so that it gets no second translation. Dropped datagrams do
    /// not renew it, or a steady sender would never be heard again.
    pub(super) fn cut(&mut self, found: Found, side: Side) {
        let (mut flow, mut proto) = (found.flow, found.flow.proto);
        let is_tcp = flow.protocol() == protocol::TCP;
        if is_tcp && side == Side::Vm || !proto.is_cut() {
            proto.set_cut(true);
            if is_tcp {
                flow.see(proto, self.now);
            }
            flow.proto = proto;
            self.flows.update(found, &flow);
        }
    }
}

/// The VM would drop a damaged packet without a word, so such a packet must not change a flow.
fn check_checksum(side: Side, packet: &Ipv4<&[u8]>) -> Result<(), DropReason> {
    if side == Side::Peer && packet.has_bad_checksum() {
        Err(DropReason::BadChecksum)
    } else {
        Ok(())
    }
}

pub fn is_first_fragment(packet: &Ipv4<&[u8]>) -> bool {
    matches!(packet.fragment(), Some(Fragment { offset: 0, .. }))
}
