//! Unicast between a VM and a machine on a physical network. That is a peer in no group, and nothing is routed or translated.

use meshgate_wire::packet::{Ethernet, PacketMeta, Transport};

use super::{
    CtState, Plan, Rejection, View, antispoof,
    conntrack::{Packet, Peer},
    egress, ingress, stateless,
};
use crate::{
    DropReason,
    conntrack::Side,
    tables::{Destination, RoutePath},
};

/// Stands for the wire, since it leads to no port and needs no NAT.
const NO_PORT: Destination<'static> = Destination::Router;

impl<'a> View<'a> {
    pub fn egress_to_wire(&self, link: Ethernet, meta: &PacketMeta) -> Result<Plan<'a>, Rejection> {
        antispoof::check_egress(self.port, link, meta)?;
        if !self.port.port_security {
            return Ok(plan(CtState::Untracked));
        }
        if meta.transport == Transport::LaterFragment {
            let first = self.fragments.find(self.port_index, Side::Vm, meta, self.now);
            first.filter(|it| it.peer == Peer::OUTSIDE.id).ok_or(DropReason::OrphanFragment)?;
            return Ok(plan(CtState::Untracked));
        }
        let packet = Packet::new(Side::Vm, meta)?;
        if self.port.is_stateless {
            stateless::check(self, (Side::Vm, Peer::OUTSIDE.id), meta, &CtState::Untracked)?;
            return Ok(plan(CtState::Untracked));
        }
        let on_tuple =
            self.flows.find_from_vm(self.port_index, (&packet.key, packet.transport), self.now);
        egress::track(self, &packet, (Peer::OUTSIDE, NO_PORT), on_tuple.as_ref()).map(plan)
    }

    pub fn ingress_from_wire(&self, meta: &PacketMeta) -> Result<Plan<'a>, Rejection> {
        ingress::admit_from_port(self, Peer::OUTSIDE.id, meta).map(plan)
    }
}

fn plan<'a>(ct_state: CtState) -> Plan<'a> {
    Plan { ct_state, path: RoutePath::direct(NO_PORT), marks: None }
}
