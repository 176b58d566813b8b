//! Stands in for a guest whose link-local address does not follow its MAC (RFC 7217).
//!
//! Nobody can tell such an address from a router's or a neighbour's, so no other station sees it. What the guest
//! asks of them goes on from an address of its port.

use std::net::{IpAddr, Ipv6Addr};

use meshgate_model::ObjectRef;
use meshgate_wire::packet::{Ethernet, FlowKey, Ip, Transport};

use super::Request;
use crate::{
    host::{
        discovery::{Discovery, Kind},
        verdict::{AddressEvent, Reply, SideEffect, Verdict},
        view::Frame,
    },
    pipeline::View,
    services::{
        dhcpv6::{CLIENT_PORT, SERVER_PORT},
        ndp,
    },
    tables::v6,
};

/// The frame that asks the same from an address of the port. `None` if there is no such frame.
pub fn from_own_address(request: &Request) -> Option<Vec<u8>> {
    let Request { view, link, frame, .. } = *request;
    frame.packet().filter(|it| it.source().is_ipv6() && view.port.port_security)?;
    match Discovery::of(link, frame).ok()?.map(|it| it.kind) {
        Some(Kind::RouterSolicitation) => Some(ndp::router_solicitation(link.source)),
        Some(Kind::Question(target)) => {
            // The guest would not take an answer for the port's link-local address.
            let own = view.port.fixed_ips.iter().find_map(|ip| v6(ip.address));
            Some(ndp::solicitation(
                (view.port.mac, own.unwrap_or(Ipv6Addr::UNSPECIFIED)),
                v6(target)?,
            ))
        }
        _ => readdress((link, frame), |key| key.source = link.source.link_local().into()),
    }
}

/// Notes where a DHCPv6 request comes from.
pub fn follow_client(request: &Request, effects: &mut Vec<SideEffect>) {
    if let Some(packet) = request.frame.packet().filter(|it| is_dhcpv6(it, SERVER_PORT)) {
        let alias = (!request.may_leave()).then(|| packet.source());
        if alias != request.view.tenant.ports.alias(request.view.id) {
            effects.push(SideEffect::Address(request.port, AddressEvent::Aliased(alias)));
        }
    }
}

/// Brings a DHCPv6 server's answer to the address that the request really came from. The port must have admitted it.
pub fn to_client((port, view): (ObjectRef, &View), frame: &Frame) -> Option<Verdict> {
    let (alias, link) = (view.tenant.ports.alias(port.id)?, frame.link?);
    let own = IpAddr::V6(link.destination.link_local());
    frame.packet().filter(|it| is_dhcpv6(it, CLIENT_PORT) && it.destination() == own)?;
    let frame = readdress((link, frame), |key| key.destination = alias)?.into();
    Some(Verdict::Local(Some(Reply { port, frame })))
}

/// The answer to a server that asks for the port's link-local address, which such a guest does not have.
pub fn answer_server(view: &View, question: Discovery) -> Option<Vec<u8>> {
    let own = (view.port.mac, view.port.mac.link_local());
    view.tenant.ports.alias(view.id).filter(|_| question.kind == Kind::Question(own.1.into()))?;
    let asker = v6(question.address).filter(|it| !it.is_unspecified())?;
    Some(ndp::advertisement(own, (question.mac, asker), false))
}

fn is_dhcpv6(packet: &Ip<&[u8]>, to: u16) -> bool {
    packet.source().is_ipv6()
        && packet.transport() == Transport::Udp
        && packet.key().destination_port == to
}

fn readdress(
    (link, frame): (Ethernet, &Frame),
    edit: impl FnOnce(&mut FlowKey),
) -> Option<Vec<u8>> {
    let mut bytes = [&link.to_bytes(), frame.payload()].concat();
    let mut packet = Frame::parse(&mut bytes).ip?;
    let mut key = packet.key();
    edit(&mut key);
    packet.set_key(key);
    Some(bytes)
}
