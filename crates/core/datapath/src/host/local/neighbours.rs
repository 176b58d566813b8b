//! What ARP and IPv6's neighbour discovery have in common: the addresses that the config gives to no single port.

use std::net::IpAddr;

use meshgate_wire::stream::Wanted;

use super::Request;
use crate::{
    DropReason,
    host::{
        addresses::{AddressEvent, PROBE_MAC, Statement},
        bridge,
        queue::Wait,
        segment::{Audience, Replication},
        verdict::{SideEffect, Verdict},
    },
};

/// For a question that the host cannot answer. A port may be about to get the address, or it may be
/// behind one without port security.
pub fn unknown(request: &Request, target: IpAddr, effects: &mut Vec<SideEffect>) -> Verdict {
    pass_on(request, effects);
    effects.push(SideEffect::Want(request.port.tenant, Wanted::Address(target)));
    if bridge::wire_for(request.view, request.link).is_some() {
        return Verdict::Local(None);
    }
    Verdict::Defer(Wait::Config, request.port, DropReason::NoSuchAddress)
}

/// Gives a question to the network's ports without port security, or to its wire.
pub fn pass_on(request: &Request, effects: &mut Vec<SideEffect>) {
    if bridge::wire_for(request.view, request.link).is_some()
        || Audience::Unsecured.choose(request.view.tenant, request.port.id).is_ok()
    {
        let frame = [&request.link.to_bytes(), request.frame.payload()].concat();
        effects.push(SideEffect::ReplicateOnce(
            Replication::new(request.port, Audience::Unsecured),
            frame,
        ));
    }
}

/// For any message in which the guest says that it has an address. The port must be allowed to use that.
/// Returns whether it is one that no port or router has for its own.
pub fn stated(request: &Request, statement: Statement, effects: &mut Vec<SideEffect>) -> bool {
    let (Statement { address, mac, .. }, view) = (statement, request.view);
    let (tenant, network) = (view.tenant, view.port.network);
    let is_free = view.port.may_have_virtual_ips()
        && !(address.is_unspecified()
            || address.is_multicast()
            || address != address.to_canonical())
        && tenant.ports.with_address(network, address).is_none()
        && tenant.interfaces.with_address(network, address).is_none()
        && mac.is_unicast()
        && (tenant.ports.has_own_mac(view.id, mac)
            || tenant.wire(network).is_none() && !tenant.has_mac(network, mac, address));
    if is_free {
        effects.push(SideEffect::Address(request.port, AddressEvent::Stated(statement)));
    }
    is_free
}

/// For an answer or an announcement. The former goes on to the guest that asked.
pub fn advertised(
    request: &Request,
    statement: Statement,
    effects: &mut Vec<SideEffect>,
) -> Verdict {
    let Request { port, view, link, .. } = *request;
    let is_for_guest =
        !view.port.port_security && !statement.is_announcement && link.destination != PROBE_MAC;
    let is_for_wire = link.destination != PROBE_MAC && bridge::wire_for(view, link).is_some();
    if !(stated(request, statement, effects) && is_for_guest || is_for_wire) {
        return Verdict::Local(None);
    }
    let asker =
        view.tenant.ports.owner_of_mac(view.port.network, link.destination).map(|it| it.id());
    Verdict::Replicate(Replication::new(port, asker.map_or(Audience::Unsecured, Audience::Port)))
}
