//! A connection whose answers take another way than its calls, as in direct server return.
//!
//! ```text
//! client > director > server      the director only changes the MACs
//! client <─────────── server      from the address that was called
//! ```
//!
//! Each end's flow has the director for its peer, and is judged as before. It also takes the packets of the short way, for
//! as long as the long one is there. For a client on the outside, the director's host has the translation.

use std::net::IpAddr;

use meshgate_model::Id;

use super::{View, conntrack::Packet, route};
use crate::{
    conntrack::{Flow, Side},
    tables::{Destination, PortEntry},
};

/// Whether a packet from the port `source` answers the VM's call to another port.
#[cold]
pub fn is_answer_from(view: &View, flow: &Flow, source: Id) -> bool {
    let called = flow.original.destination;
    // A route's last next hop would otherwise go on answering.
    let has_address = |it: PortEntry| view.holder(it.network(), called) == Some(it.id());
    flow.opener == Side::Vm
        && flow.nat.is_none()
        && view.tenant.ports.get(flow.peer).is_some_and(has_address)
        && may_answer_for(view, (source, flow.peer), called)
        && route::leads_to(view, called, flow.peer)
}

/// Whether the VM's packet, which goes to that `destination`, answers a call that another port has passed on.
/// Datagrams need none of this: they get a flow with their new peer.
#[cold]
pub fn is_answer_to(view: &View, packet: &Packet, flow: &Flow, destination: Destination) -> bool {
    let caller = flow.original.source;
    let has_passed_on = |it: PortEntry| {
        it.project() == view.project()
            && view.tenant.may_have(it, caller)
            && view.holder(it.network(), caller) != Some(it.id())
    };
    let is_for_caller = || match destination {
        Destination::Port(port) => view.holder(port.network(), caller) == Some(port.id()),
        Destination::Outside { .. } => view.router_without_nat(packet.key.source).is_some(),
        Destination::Router => view.tenant.wire(view.port.network).is_some(),
    };
    // A port with a pair for just that address is no director, but has had the address before.
    let is_last_holder = view.tenant.ports.may_borrow(flow.peer, caller);
    flow.opener == Side::Peer
        && flow.nat.is_none()
        && view.tenant.ports.get(flow.peer).is_some_and(has_passed_on)
        && !is_last_holder
        && is_for_caller()
}

/// The other port that holds the virtual IP from which the VM sends to the outside.
pub fn director<'a>(view: &View<'a>, router: Id, source: IpAddr) -> Option<PortEntry<'a>> {
    let holder = virtual_holder(view, router, source)?;
    (holder.id() != view.id && view.router_without_nat(source).is_none()).then_some(holder)
}

/// Whether this port is the director for a packet from that address, which the port `server` has handed back.
pub fn directs(view: &View, (router, server): (Id, Id), source: IpAddr) -> bool {
    virtual_holder(view, router, source).is_some_and(|it| it.id() == view.id)
        && may_answer_for(view, (server, view.id), source)
}

fn virtual_holder<'a>(view: &View<'a>, router: Id, address: IpAddr) -> Option<PortEntry<'a>> {
    let holder = view.tenant.connected_port(router, address)?;
    view.tenant.ports.with_address(holder.network(), address).is_none().then_some(holder)
}

fn may_answer_for(view: &View, (server, director): (Id, Id), address: IpAddr) -> bool {
    let ports = view.tenant.ports.get(server).zip(view.tenant.ports.get(director));
    ports.is_some_and(|(server, director)| {
        server.project() == director.project() && view.tenant.may_have(server, address)
    })
}
