//! The one verdict on a connection: whether the config permits it.
//!
//! A new flow, an open one under a newer version, and one that changes its peer are all judged here.
//! What each packet shows by itself is checked for each: its addresses, its own route, and the private VLAN.

use meshgate_model::Version;
use meshgate_wire::packet::protocol;

use super::{
    CtState, View, acl, antispoof, balancer,
    conntrack::Peer,
    filters::{self, FILTERED, peer_of},
    nat,
};
use crate::{
    DropReason,
    conntrack::{Flow, Side},
    tables::Start,
    timeouts,
};

impl View<'_> {
    /// Whether a flow of this port has its translation, its rule, and its opener's route. It reads no other flow.
    pub fn permits(&self, flow: &Flow) -> Result<(), DropReason> {
        if let Some(verdict) = balancer::permits(self, flow) {
            return verdict;
        }
        if flow.nat.is_some() && nat::router_of(self, flow).is_none() {
            return Err(DropReason::FlowCut);
        }
        acl::check(self, flow)?;
        if flow.opener == Side::Peer && self.is_with_outside(flow) {
            antispoof::check_overlap(self, flow)?;
        }
        self.check_way(flow)
    }

    /// A machine on a physical network has the same id as the outside.
    fn is_with_outside(&self, flow: &Flow) -> bool {
        peer_of(flow.peer) == Peer::OUTSIDE.id
            && (flow.nat.is_some() || self.tenant.wire(self.port.network).is_none())
    }

    /// Replies may need no route, and must still end with the one that their connection was opened by.
    #[inline]
    fn check_way(&self, flow: &Flow) -> Result<(), DropReason> {
        let has_way = flow.validated >= self.tenant.revoked()
            || match self.is_with_outside(flow) {
                true => self.has_way_with_outside(flow),
                false => self.has_way_with_port(flow),
            };
        if has_way { Ok(()) } else { Err(DropReason::FlowCut) }
    }

    fn has_way_with_outside(&self, flow: &Flow) -> bool {
        let (tenant, key) = (self.tenant, flow.sent_by(Side::Vm));
        let router = nat::router_of(self, flow).or_else(|| self.router_without_nat(key.source));
        let Some(router) = router else { return false };
        let has_route = match flow.opener {
            Side::Peer => tenant.has_route_to(Start::Outside(router), key.source, self.id),
            Side::Vm => tenant
                .router_entries(self.port.network, key.destination)
                .any(|start| tenant.has_route_to(start, key.destination, Peer::OUTSIDE.id)),
        };
        // A filter's two legs are routed packet by packet.
        has_route || flow.peer == FILTERED || filters::has_filter(self, router, key.source)
    }

    fn has_way_with_port(&self, flow: &Flow) -> bool {
        let (tenant, called) = (self.tenant, flow.original.destination);
        // This host may have yet to hear of the peer.
        let Some(peer) = tenant.ports.get(flow.peer) else { return true };
        let (from, to) = match flow.opener {
            Side::Vm => (self.port.network, peer.id()),
            Side::Peer => (peer.network(), self.id),
        };
        // A filter's flow with the outside has for its peer the VM whose address it has.
        let is_filters = || {
            let owner = tenant.port_with(peer.network(), flow.sent_by(Side::Vm).source);
            peer.id() != self.id && owner.is_some_and(|it| it.id() == peer.id())
        };
        peer.network() == self.port.network && !flow.turns_at_router
            || tenant
                .router_entries(from, called)
                .any(|start| tenant.has_route_to(start, called, to))
            || is_filters()
    }
}

/// For a packet that has the tuple of `old`. Datagrams follow their route to another peer, and get a new flow
/// there. If an answer is the first to do so, it must not become a call that needs no rule for the caller.
#[inline]
pub fn keep_opener(view: &View, ct_state: &mut CtState, old: &Flow) -> Result<(), DropReason> {
    if let CtState::New(new) = ct_state
        && new.opener != old.opener
        && !matches!(new.protocol(), protocol::TCP | protocol::ICMP | protocol::ICMPV6)
        && !old.belongs_to_run()
        && is_same_party(view, old, new)
    {
        // The outside knows a translated flow as another, which the VM has opened.
        if new.nat.is_some() {
            return acl::check(view, old);
        }
        let proto = Flow::resumed_proto(timeouts::UDP_STREAM);
        let kept = Flow { proto, ..new.opened_by(old.opener) };
        acl::check(view, &kept)?;
        // If the call takes another way than the answer, each direction has its own flow in turn.
        if view.permits(&Flow { validated: Version::ZERO, ..kept }).is_ok() {
            *new = kept;
        }
    }
    Ok(())
}

/// False if the address has become another port's own.
fn is_same_party(view: &View, old: &Flow, new: &Flow) -> bool {
    let (ports, address) = (&view.tenant.ports, new.sent_by(Side::Vm).destination);
    ports.fixed_ips(new.peer).all(|it| it != address)
        || ports.get(old.peer).is_some_and(|it| view.tenant.may_have(it, address))
}
