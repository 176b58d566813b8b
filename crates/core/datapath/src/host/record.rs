//! What a packet leaves behind in the flow table, before it goes on.

use meshgate_model::{Id, TenantId, Version};
use meshgate_wire::{
    packet::{Fragment, Ipv4, protocol},
    stream::Wanted,
};

use super::Host;
use crate::{
    DropReason, Sink,
    flows::{Flow, Found, Millis, NatKind, Owner, Side},
    pipeline::Admission,
};

/// All the hosts of a tenant this small hear of an edit at once, so none need ask.
const SMALL_TENANT_PORTS: usize = 32;

/// A packet that a port has admitted.
#[derive(Clone, Copy)]
pub struct Passage {
    pub owner: Owner,
    pub side: Side,
    pub peer: Id,
    pub admission: Admission,
    /// The version that admitted it.
    pub version: Version,
}

impl Passage {
    pub fn is_new(&self) -> bool {
        matches!(self.admission, Admission::New(_))
    }

    /// Whether a packet from the outside keeps its flow for longer than a gateway's record would.
    pub fn outlasts_record(&self, now: Millis) -> bool {
        match self.admission {
            Admission::New(flow) => flow.nat_kind() == Some(NatKind::Forward),
            Admission::Known(Found { flow, .. }) => flow.is_due(flow.progress, now),
            _ => false,
        }
    }

    /// Whether it shows for the first time that the peer hears the VM. It left its flow `changed`.
    pub fn is_first_answer(&self, changed: Option<Flow>) -> bool {
        let is_answered = |flow: Flow| flow.progress.has_answered(Side::Peer);
        matches!(self.admission, Admission::Known(found) if !is_answered(found.flow))
            && changed.is_some_and(is_answered)
    }
}

impl Host {
    /// Returns its flow, if that is new, has progressed or has had its timer restarted.
    pub(super) fn record(
        &mut self,
        passage: Passage,
        packet: &Ipv4<&[u8]>,
        sink: &mut dyn Sink,
    ) -> Result<Option<Flow>, DropReason> {
        let changed = match passage.admission {
            Admission::New(flow) => {
                check_checksum(passage.side, packet)?;
                self.open_flow(&flow)?;
                if flow.nat_kind() == Some(NatKind::Source)
                    && let Some(port) = self.ports.get_mut(flow.owner)
                {
                    port.took_nat_port(&flow, self.now);
                    self.note_demand(flow.owner, flow.tuple, false, sink);
                }
                Some(flow)
            }
            Admission::Known(found) => {
                let mut flow =
                    Flow { judged: found.flow.judged.max(passage.version), ..found.flow };
                let progress = flow.progress_after(passage.side, packet.transport(), self.now);
                if progress.differs_in_state(found.flow.progress) {
                    check_checksum(passage.side, packet)?;
                }
                flow.see(progress, self.now);
                self.flows.update(found, &flow);
                let is_news = progress != found.flow.progress || flow.changed != found.flow.changed;
                is_news.then_some(flow)
            }
            Admission::Untracked | Admission::Related(_) | Admission::Fragment(_) => None,
        };
        if is_first_fragment(packet) {
            let flow = passage.admission.flow();
            let address = match passage.side {
                Side::Vm => {
                    flow.and_then(|f| f.public_tuple()).map_or(packet.source(), |t| t.source)
                }
                Side::Peer => flow.map_or(packet.destination(), |flow| flow.tuple.source),
            };
            let sender = (passage.owner, passage.side);
            self.fragments.remember(sender, packet, (passage.peer, address), self.now);
        }
        Ok(changed)
    }

    /// Rules and routes have just decided on a new connection, for it or against.
    pub(super) fn note_verdict(&mut self, id: TenantId, sink: &mut dyn Sink) {
        if let Some(tenant) = self.tenants.get_mut(&id)
            && tenant.activity.judged(self.now)
            && tenant.ports.len() > SMALL_TENANT_PORTS
        {
            self.outlet.want(id, Wanted::Policy, self.now, sink);
        }
    }

    pub(super) fn open_flow(&mut self, flow: &Flow) -> Result<(), DropReason> {
        if flow.nat.is_some() {
            self.amend(flow.owner, |custody| custody.translated = true);
        }
        self.flows.open_flow(flow, self.now)
    }

    /// A refused flow stays for a while, so that it gets no second translation. Dropped datagrams do
    /// not renew it, or a steady sender would never be heard again.
    pub(super) fn cut(&mut self, found: Found, side: Side) {
        let (mut flow, mut progress) = (found.flow, found.flow.progress);
        let is_tcp = flow.tuple.protocol == protocol::TCP;
        if is_tcp && side == Side::Vm || !progress.is_cut() {
            progress.set_cut(true);
            if is_tcp {
                flow.see(progress, self.now);
            }
            flow.progress = progress;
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
