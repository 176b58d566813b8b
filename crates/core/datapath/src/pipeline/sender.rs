//! The checks that are the job of a packet's own host, made again for one that is behind.

use std::net::IpAddr;

use meshgate_model::{Direction, Id};
use meshgate_wire::{
    packet::{Ethernet, PacketMeta, Transport},
    tunnel::BetweenHosts,
};

use super::{CtState, Heard, View, acl::Firewall, conntrack, route};
use crate::{
    DropReason,
    conntrack::{Flow, Side},
    tables::{Lag, RemoteEndpoint, Sender},
};

impl<'a> Sender<'a> {
    /// Its rules, if it may send from that address.
    #[inline]
    pub fn at(self, source: IpAddr) -> Result<Firewall<'a>, DropReason> {
        let firewall = Firewall::of(self.tenant, self.port);
        self.tenant.may_have(self.port, source).then_some(firewall).ok_or(DropReason::Spoofed)
    }
}

impl View<'_> {
    /// For a packet of the port `source` that [`ingress`](Self::ingress) has passed.
    pub(super) fn check_sender(
        &self,
        Heard { source, marks, lag, .. }: Heard,
        (link, meta): (Ethernet, &PacketMeta),
        ct_state: &CtState,
    ) -> Result<(), DropReason> {
        let sender = Sender::of(self.tenant, source)?;
        route::check_stale(self, sender.port, link, meta)?;
        let firewall = sender.at(meta.key.source)?;
        // A later fragment is of no use without its first.
        if !sender.port.has_port_security() || meta.transport == Transport::LaterFragment {
            return Ok(());
        }
        // Its host lacks only ports, which matter only to a rule with a remote group.
        if lag == Lag::Behind
            && marks.is_none()
            && !self.port.is_stateful()
            && !self.tenant.rules.names_group(sender.port.groups(), Direction::Egress)
        {
            return Ok(());
        }
        let lone = self.lone_flow((Side::Peer, source), meta, ct_state);
        let flow = match lone.filter(|_| sender.port.is_stateless()).or(ct_state.flow().copied()) {
            Some(flow) => flow,
            None => conntrack::untracked_flow(self, meta, marks == Some(BetweenHosts::Answer))?,
        };
        if marks == Some(BetweenHosts::Answer) {
            self.check_way(&Flow { peer: source, ..flow })?;
        }
        let address = flow.sent_by(Side::Vm).source;
        let me =
            RemoteEndpoint { address, groups: &self.tenant.groups_of(source, self.id, address) };
        let direction =
            if flow.opener == Side::Peer { Direction::Egress } else { Direction::Ingress };
        firewall.require(direction, me, flow.asked_for().1)
    }

    /// For one that [`handed_back`](Self::handed_back) has passed, and whose route it has checked.
    pub fn check_filter(
        &self,
        filter: Id,
        meta: &PacketMeta,
        ct_state: &CtState,
    ) -> Result<(), DropReason> {
        let sender = Sender::of(self.tenant, filter)?;
        let firewall = sender.at(meta.key.source)?;
        let lone = self.lone_flow((Side::Vm, filter), meta, ct_state);
        let flow = lone.filter(|_| sender.port.is_stateless()).or(ct_state.flow().copied());
        let Some((direction, service)) = flow.map(|it| it.asked_for()) else { return Ok(()) };
        let outside = RemoteEndpoint { address: meta.key.destination, groups: &[] };
        firewall.require(direction, outside, service)
    }
}
