//! What a member's host tells gateways of its datagrams from the outside. `gateway/balancer/datagrams.rs` says why.

use meshgate_model::{HostRef, Id};
use meshgate_wire::{packet::protocol, tunnel::End};

use crate::{
    Sink,
    balancer::Listed,
    conntrack::{Flow, Found, NatKind},
    host::{commit::FlowUpdate, executor::Executor},
    migration::Message,
    pipeline::{CtState, View},
    slab::Slot,
};

/// The most flows that one question has read. Every other tenant's packets wait meanwhile.
const MAX_READ: usize = 16_384;

#[inline]
fn is_reported(flow: &Flow) -> bool {
    flow.nat == Some(NatKind::Balanced)
        && flow.peer == End::OUTSIDE.port
        && flow.protocol() != protocol::TCP
}

/// `view` is that of the member's port, if it is here.
pub fn list(view: Option<View>, member: Id, first: Slot) -> Listed {
    let mut listed = Listed { member, first, next: None, connections: Vec::new() };
    let Some(view) = view.filter(|it| it.flows.balanced_so_far(it.port_index) > 0) else {
        return listed;
    };
    for (read, Found { slot, flow }) in view.flows.iter_from(first).enumerate() {
        if read == MAX_READ || listed.connections.len() == Listed::MAX_CONNECTIONS {
            return Listed { next: Some(slot), ..listed };
        }
        if flow.port_index == view.port_index
            && is_reported(&flow)
            && !flow.is_expired(view.now)
            && view.member_of(&flow).is_some_and(|it| it.1 == member)
        {
            listed.connections.push(flow.original.into());
        }
    }
    listed
}

impl Executor {
    /// Tells all gateways of a flow that a packet has opened, or whose timer it has renewed.
    #[inline]
    pub fn report_datagrams(&mut self, update: &FlowUpdate, flow: &Flow, sink: &mut dyn Sink) {
        let is_renewal = || matches!(update.ct_state, CtState::Established(old) if old.flow.is_due(flow.proto, self.now));
        if !is_reported(flow) || !(update.is_new() || is_renewal()) {
            return;
        }
        let view = self.ports.get(update.port_index).and_then(|it| self.view().of_port(it).ok());
        let Some((_, member)) = view.and_then(|it| it.member_of(flow)) else { return };
        let report =
            Message::Carries { member, connection: flow.original.into(), is_new: update.is_new() };
        for (&id, &tunnel) in &self.config.fleet.gateways {
            let gateway = HostRef { id, tunnel };
            self.output.state_message(&self.config, gateway, update.port, &report, sink);
        }
    }
}
