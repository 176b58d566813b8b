//! What the config says about a TCP segment that belongs to no flow. [`crate::host`] decides whether its sender is reset.

use std::net::IpAddr;

use meshgate_model::Id;
use meshgate_wire::{
    packet::{FlowKey, PacketMeta, Tcp, TcpFlags, Transport},
    tunnel::BetweenHosts,
};

use super::{CtState, Plan, Rejection, View};
use crate::{
    conntrack::{Flow, Found, Side},
    slab::Slot,
    tables::Destination,
};

/// A segment whose connection the config would admit, and that this port cannot carry on.
#[derive(Clone, Copy, Debug)]
pub struct Stray {
    /// The flow that a SYN in its place would open.
    pub flow: Flow,
    /// Its own flow, if that is with a port which has lost the address to another, or with a member that is deleted.
    pub outdated: Option<Slot>,
}

impl<'a> View<'a> {
    /// `decide` is the pipeline, for the way by which `side`'s segment has come.
    pub fn stray(
        &self,
        (side, meta): (Side, &PacketMeta),
        decide: impl FnOnce(&PacketMeta) -> Result<Plan<'a>, Rejection>,
    ) -> Option<Stray> {
        let Transport::Tcp(tcp) = meta.transport else { return None };
        let on_tuple = self.flow_on(side, &meta.key);
        let sequence = on_tuple.map_or(0, |it| u32::from(!it.flow.opening) << 16);
        let syn = Transport::Tcp(Tcp { flags: TcpFlags::SYN, sequence, payload_len: 0, ..tcp });
        let plan = decide(&PacketMeta { transport: syn, length: 0, ..*meta }).ok()?;
        let CtState::New(flow) = plan.ct_state else { return None };
        let is_lost = match (side, on_tuple) {
            (Side::Vm, None) => true,
            (Side::Vm, Some(old)) => self.has_changed_hands(&old.flow, (&flow, &plan)),
            // Its sender may be late to hear that the address has gone to another port.
            (Side::Peer, None) => {
                let holder = self.holder(self.port.network, flow.sent_by(Side::Vm).source);
                holder.is_none_or(|it| it == self.id)
            }
            (Side::Peer, Some(_)) => false,
        };
        is_lost.then_some(Stray { flow, outdated: on_tuple.map(|it| it.slot) })
    }

    fn flow_on(&self, side: Side, key: &FlowKey) -> Option<Found> {
        let (flows, index) = (self.flows, self.port_index);
        match side {
            Side::Vm => flows.find(index, key, self.now),
            Side::Peer => (flows.find(index, &key.reversed(), self.now))
                .or_else(|| flows.find_translated(index, key, self.now)),
        }
    }

    /// A route that leads elsewhere is not enough: it may be back in a moment, and the connection then goes on.
    fn has_changed_hands(&self, old: &Flow, (new, plan): (&Flow, &Plan)) -> bool {
        let Destination::Port(port) = plan.path.destination else { return false };
        let is_gone = || match plan.marks {
            Some(BetweenHosts::ToMember) => {
                self.tenant.balancers.as_ref().is_some_and(|it| it.member(old.peer).is_none())
            }
            _ => self.holder(port.network(), new.original.destination) == Some(new.peer),
        };
        old.nat.is_none()
            && old.peer != new.peer
            && old.validated <= self.tenant.version
            && is_gone()
    }

    /// The port that has just this address, and is not merely the next hop for it.
    pub(super) fn holder(&self, network: Id, address: IpAddr) -> Option<Id> {
        let ports = &self.tenant.ports;
        let found =
            ports.exact_owner(network, address).or_else(|| ports.neighbour(network, address));
        found.map(|(port, _)| port.id())
    }
}
