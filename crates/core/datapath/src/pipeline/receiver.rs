//! The rules of a packet's receiver, applied by its sender's host in case the other [is behind](crate::pipeline::revocation).

use meshgate_model::Id;
use meshgate_wire::{
    packet::{FlowKey, Ip, PacketMeta, Transport},
    tunnel::{BetweenHosts, Objection},
};

use super::{CtState, Firewall, Plan, View, balancer, can_open, conntrack::Peer, revocation};
use crate::{
    conntrack::Side,
    tables::{PortEntry, RemoteEndpoint},
};

impl Plan<'_> {
    /// Whether the VM's packet is of an open flow that `receiver` has allowed since a permission last went.
    #[inline]
    pub fn is_known_to_pass(&self, view: &View, receiver: PortEntry) -> bool {
        let CtState::Established(found) = &self.ct_state else { return false };
        found.flow.validated >= view.tenant.revoked()
            && found.flow.proto.has_answered(Side::Peer)
            && !receiver.is_stateless()
    }
}

impl View<'_> {
    /// To a packet that `side` has sent, and that goes on to `receiver`.
    #[inline]
    pub fn objection(
        &self,
        receiver: PortEntry,
        (side, packet): (Side, &Ip<&[u8]>),
        plan: &Plan,
    ) -> Option<Objection> {
        let refusal = || self.refusal(receiver, (side, &packet.meta()), plan);
        let doubt = || {
            let (tenant, peer) = (self.tenant, side.other());
            let is_open = plan
                .ct_state
                .flow()
                .is_some_and(|it| it.opener == peer || it.proto.has_answered(peer));
            let is_doubted = !is_open
                && can_open(packet.protocol(), packet.transport())
                && revocation::has_room(packet.bytes().len(), tenant.mtu(receiver.network()));
            let needed = || tenant.unjudged.last_for(receiver.id(), tenant.revoked());
            is_doubted.then(|| Objection::unsure(tenant.version, needed()))
        };
        let may_refuse = receiver.has_port_security() || plan.marks == Some(BetweenHosts::ToMember);
        may_refuse.then(refusal).flatten().or_else(doubt)
    }

    fn refusal(
        &self,
        receiver: PortEntry,
        (side, meta): (Side, &PacketMeta),
        plan: &Plan,
    ) -> Option<Objection> {
        let flow = plan.ct_state.flow();
        let key = flow.filter(|it| it.is_translated()).map_or(meta.key, |it| it.translated(side));
        let key = FlowKey { protocol: meta.key.protocol, ..key };
        let sender: Id = match (side, plan.marks) {
            (Side::Peer, _) => Peer::OUTSIDE.id,
            // The gateway checks it.
            (_, Some(BetweenHosts::HandedBack)) => return None,
            (_, Some(BetweenHosts::ToMember)) => {
                return balancer::member_refuses(self, receiver, flow?)
                    .then_some(Objection::Wholly);
            }
            (_, Some(BetweenHosts::FromMember)) => self.member_of(flow?)?.0.balancer.port,
            _ => self.id,
        };
        // A route may still lead there. Only a first fragment has a flow that shows its real destination.
        if meta.transport != Transport::LaterFragment
            && !self.tenant.may_have(receiver, key.destination)
        {
            return Some(Objection::Wholly);
        }
        let groups = self.tenant.groups_of(receiver.id(), sender, key.source);
        let rules = (Firewall::of(self.tenant, receiver), receiver.is_stateless());
        let packet = (&key, meta.transport);
        let poses = || {
            side == Side::Peer
                && self.tenant.private_ranges.contains(key.source)
                && revocation::refuses_somebody(rules, packet)
        };
        let from = RemoteEndpoint { address: key.source, groups: &groups };
        let objection = revocation::objection(rules, from, packet)
            .or_else(|| poses().then_some(Objection::AsCall));
        objection.filter(|&it| it != Objection::AsCall || flow.is_none_or(|it| it.opener == side))
    }
}
