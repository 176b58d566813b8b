//! A VM's traffic with the outside, while a static route leads its address to another VM: its *filter*.
//!
//! Only the VM's own host translates for it. So a packet passes that host twice:
//!
//! ```text
//! in    gateway > the VM's host (DNAT) > the filter > the VM
//! out   the VM > the filter > the VM's host (SNAT) > gateway
//! ```
//!
//! The VM may also answer its router directly. Its table has one flow for the connection, which is the
//! translated one. The leg between the filter and the VM has the same tuple, and passes by that flow
//! without changing it. The filter's host needs no state to hand a packet back, only to refuse it
//! once the route is gone. While it may have lost that state, it asks the VM's host before it translates a datagram.

use std::net::IpAddr;

use meshgate_model::Id;
use meshgate_wire::packet::{FlowKey, PacketMeta, Transport};

use super::{CtState, View, conntrack::Peer, nat};
use crate::{
    DropReason,
    conntrack::{Flow, Side},
    tables::{Destination, PortEntry, RouteError, RouteLookup, Start},
};

/// In place of the outside, as the peer of a flow or a datagram that goes by way of a filter. A TCP connection
/// that was opened before the route stays clear of the filter. No port has this id.
pub const FILTERED: Id = Id(u64::MAX);

/// A flow's peer, as its packets name it.
#[inline]
pub fn peer_of(peer: Id) -> Id {
    if peer == FILTERED { Peer::OUTSIDE.id } else { peer }
}

/// The VM that has `address` on one of the router's own subnets, if a route leads that to another port.
pub fn filtered_vm<'a>(view: &View<'a>, router: Id, address: IpAddr) -> Option<PortEntry<'a>> {
    let vm = view.tenant.connected_port(router, address)?;
    is_routed_past(view, router, address, vm.id()).then_some(vm)
}

/// Whether a static route leads `address` to a port other than `port`. That holds while the next hop is down or
/// not bound too, or its connections would get a second translation.
pub fn is_routed_past(view: &View, router: Id, address: IpAddr, port: Id) -> bool {
    let lookup = RouteLookup { start: Start::Outside(router), destination: address, ttl: u8::MAX };
    let mut last = None;
    let path = view.tenant.lookup_route(lookup, &mut |hop| last = hop.route);
    let ends_elsewhere = match path.map(|path| path.destination) {
        Ok(destination) => matches!(destination, Destination::Port(it) if it.id() != port),
        Err(failure) => matches!(failure, RouteError::Down | RouteError::Nobody(_)),
    };
    ends_elsewhere && last.is_some_and(|(_, next_hop)| next_hop != address)
}

/// Whether that VM is this port's.
pub fn has_filter(view: &View, router: Id, address: IpAddr) -> bool {
    filtered_vm(view, router, address).is_some_and(|vm| vm.id() == view.id)
}

/// Refuses a datagram of a flow that has gone by way of a filter, once the route for that is gone. The VM's host
/// would forget its translation, and the filter's would choose another.
#[inline(always)]
pub fn check_route(view: &View, flow: &Flow, to: Destination) -> Result<(), DropReason> {
    let source = flow.sent_by(Side::Vm).source;
    let is_cut = match to {
        Destination::Port(_) if flow.peer == FILTERED => {
            nat::router_of(view, flow).is_some_and(|router| !has_filter(view, router, source))
        }
        Destination::Outside { router, .. } if flow.nat.is_none() && flow.peer != view.id => {
            view.tenant.connected_port(router, source).is_some_and(|vm| vm.id() == flow.peer)
                && view.router_without_nat(source).is_none()
        }
        _ => false,
    };
    if is_cut { Err(DropReason::FlowCut) } else { Ok(()) }
}

impl<'a> View<'a> {
    /// The other VM whose address a translated flow of this port has.
    pub fn neighbour_behind(&self, flow: &Flow) -> Option<PortEntry<'a>> {
        let source = flow.sent_by(Side::Vm).source;
        let is_own = self.port.fixed_ips.iter().any(|ip| ip.address == source);
        let vm = self.tenant.connected_port(nat::router_of(self, flow)?, source);
        vm.filter(|it| !is_own && it.id() != self.id)
    }

    /// Whether the datagrams that this port's VM sends with that tuple have no translation, as far as its host can know.
    pub fn has_no_translation(&self, key: &FlowKey) -> bool {
        let found = self.flows.find(self.port_index, key, self.now);
        !nat::may_lack(self, key)
            && found.is_none_or(|it| !it.flow.is_translated() && !it.flow.was_translated())
    }
}

/// For a packet from the port `source` to one without port security. That has flows only for the datagrams that it hands back.
/// They must see the answers, to live as long as those that translate.
#[inline]
pub fn answer_to_handed_back(view: &View, source: Id, meta: &PacketMeta) -> CtState {
    let is_datagram = matches!(meta.transport, Transport::Udp | Transport::Other);
    let find = || view.flows.find(view.port_index, &meta.key.reversed(), view.now);
    let found = is_datagram.then(find).flatten();
    let found = found.filter(|it| it.flow.peer == source && it.flow.nat.is_none());
    found.map_or(CtState::Untracked, CtState::Established)
}

/// The verdict on a packet between this port and another that has the tuple of `flow`, if that is a translated
/// flow with a filter.
#[inline]
pub fn inner_leg(view: &View, flow: &Flow) -> Option<Result<CtState, DropReason>> {
    let (router, address) = (nat::router_of(view, flow)?, flow.sent_by(Side::Vm).source);
    has_filter(view, router, address).then(|| view.permits(flow).map(|()| CtState::Untracked))
}

/// The same for a later fragment from the VM, whose first has been handed back and has left as `public`.
pub fn is_inner_fragment(view: &View, private: IpAddr, public: IpAddr) -> bool {
    nat::router_with(view, public).is_some_and(|it| has_filter(view, it, private))
}
