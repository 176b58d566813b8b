//! A member that sees its clients' addresses answers them with what looks like a call of its own.
//!
//! While such flows may be missing, its socket sends only by a flow, even on a port that otherwise keeps none. It opens
//! none to a possible client: that would leave by another address, and hold the client's tuple.

use meshgate_model::Id;
use meshgate_wire::packet::{FlowKey, PacketMeta, Transport, protocol};

use crate::{
    DropReason,
    conntrack::{Flow, Side},
    pipeline::{
        View,
        conntrack::{self, Packet, Peer},
    },
    tables::balancers::Service,
};

impl<'a> View<'a> {
    #[inline]
    fn may_lack_balanced(&self) -> bool {
        self.may_lack_picks && self.now < self.knows_balanced_from
    }

    /// The listeners whose clients a member, up or down, sees at the socket that sends this tuple.
    fn services_of(&self, key: &FlowKey) -> impl Iterator<Item = Service<'a>> {
        let (port, socket) = (self.id, (key.source, key.source_port));
        let balancers = self.tenant.balancers.as_deref().filter(|_| key.protocol == protocol::UDP);
        let services = balancers.into_iter().flat_map(move |all| {
            let members = all.members_of(port).into_iter().filter_map(|id| all.member(id));
            let members = members.filter(move |it| (it.address, it.protocol_port) == socket);
            members.flat_map(|it| all.listeners_of(it.pool))
        });
        services.filter(|it| it.balancer.keeps_source && it.listener.protocol == protocol::UDP)
    }
}

/// For a flow that the VM would open.
#[inline]
pub fn check_is_no_lost_reply(view: &View, flow: &Flow) -> Result<(), DropReason> {
    let is_refused = may_be_lost_reply(view, &flow.original, flow.peer);
    if is_refused { Err(DropReason::Unconfirmed) } else { Ok(()) }
}

/// The flow of a datagram for such a socket, on a port that otherwise keeps none.
#[inline]
pub fn direct_call(view: &View, source: Id, meta: &PacketMeta) -> Option<Flow> {
    if meta.transport != Transport::Udp || !may_be_lost_reply(view, &meta.key.reversed(), source) {
        return None;
    }
    let on_tuple = view.flows.find(view.port_index, &meta.key.reversed(), view.now);
    let flow = conntrack::new_flow(view, &Packet::new(Side::Peer, meta).ok()?, source).ok();
    flow.filter(|_| on_tuple.is_none_or(|it| !it.flow.is_translated()))
}

#[inline]
pub fn may_be_lost_reply(view: &View, key: &FlowKey, peer: Id) -> bool {
    view.may_lack_balanced() && may_be_reply(view, key, peer)
}

/// Whether the VM's datagrams with this tuple may be those of a member to its client.
pub(super) fn may_be_reply(view: &View, key: &FlowKey, peer: Id) -> bool {
    view.services_of(key).any(|Service { balancer, listener, .. }| {
        let mut alike = balancer.addresses().filter(|it| it.is_ipv4() == key.source.is_ipv4());
        listener.allows(key.destination)
            && (peer != Peer::OUTSIDE.id
                || alike.any(|it| view.tenant.way_to_balancer(balancer, it).is_some()))
    })
}
