//! What ARP and IPv6's neighbour discovery have in common: the addresses that the config gives to no single port.

use std::net::IpAddr;

use meshgate_model::has_link_scope;
use meshgate_wire::stream::Wanted;

use super::{Request, opaque};
use crate::{
    DropReason,
    host::{
        addresses::PROBE_MAC,
        bridge,
        broadcast::{Audience, Replication},
        discovery::resolve,
        queue::Wait,
        verdict::{AddressEvent, SideEffect, Statement, Verdict},
    },
    services,
};

/// For a question that the host cannot answer. A port may be about to get the address, or it may be
/// behind one without port security.
pub fn unknown(request: &Request, target: IpAddr, effects: &mut Vec<SideEffect>) -> Verdict {
    pass_on(request, effects);
    request.view.tenant.ports.note_question(request.view.port.network, target);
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
        request.replicate_aside(Audience::Unsecured, effects);
    }
}

/// For any question but a probe. One for a virtual IP goes to the wire although the host answers it: a machine may have taken that.
pub fn asked(request: &Request, asker: Statement, target: IpAddr, effects: &mut Vec<SideEffect>) {
    if request.may_leave() {
        stated(request, asker, effects);
    }
    let view = request.view;
    if view.tenant.wire(view.port.network).is_none()
        || view.tenant.ports.with_address(view.port.network, target).is_some()
        || resolve(view, target).is_none()
    {
        return;
    }
    // A guest that confirms its entry asks only the MAC that it has there.
    let frame = match (asker.address, target) {
        _ if !request.may_leave() => opaque::from_own_address(request),
        (IpAddr::V4(own), IpAddr::V4(it)) => {
            Some(services::arp_request((asker.mac, own), it).to_vec())
        }
        (IpAddr::V6(own), IpAddr::V6(it)) => {
            Some(services::ndp::solicitation((asker.mac, own), it))
        }
        _ => None,
    };
    let replication = Replication::of(request, Audience::Unsecured);
    effects.extend(frame.map(|it| SideEffect::ReplicateOnce(replication, it)));
}

/// For any message in which the guest says that it has an address.
/// Returns whether it is one that no port has for its own.
fn stated(request: &Request, statement: Statement, effects: &mut Vec<SideEffect>) -> bool {
    let (Statement { address, mac, .. }, view) = (statement, request.view);
    let (tenant, network) = (view.tenant, view.port.network);
    let mut note = |it| effects.push(SideEffect::Address(request.port, it));
    if !view.port.may_have_virtual_ips() {
        return false;
    }
    if tenant.ports.with_address(network, address).is_some() {
        if !view.port.port_security && !has_link_scope(address) {
            note(AddressEvent::StatedFixed(statement));
        }
        return false;
    }
    let is_free =
        !(address.is_unspecified() || address.is_multicast() || address != address.to_canonical())
            && (tenant.ports.has_own_mac(view.id, mac) || tenant.wire(network).is_none());
    if is_free {
        note(AddressEvent::Stated(statement));
    }
    is_free
}

/// For an answer or an announcement. The former goes on to the guest that asked.
pub fn advertised(
    request: &Request,
    statement: Statement,
    effects: &mut Vec<SideEffect>,
) -> Verdict {
    let Request { view, link, .. } = *request;
    let is_for_guest =
        !view.port.port_security && !statement.is_announcement && link.destination != PROBE_MAC;
    let is_for_wire = link.destination != PROBE_MAC && bridge::wire_for(view, link).is_some();
    if !(stated(request, statement, effects) && is_for_guest || is_for_wire) {
        return Verdict::Local(None);
    }
    request.replicate(Audience::of_mac(view, link.destination), effects)
}
