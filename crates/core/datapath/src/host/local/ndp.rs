//! Answers a VM's neighbour discovery.
//!
//! An answer goes only to the asker's device, so a question may come from any link-local address.

use std::net::{IpAddr, Ipv6Addr};

use meshgate_model::Mac;
use meshgate_wire::packet::{Ip, icmpv6};

use super::{Request, Service, advertiser::advertisements, neighbours, proxy};
use crate::{
    DropReason,
    host::{
        discovery,
        verdict::{SideEffect, Statement, Verdict},
    },
    pipeline::View,
    services::ndp::{self, ALL_NODES, NeighbourMessage, RouterAdvertisement, Station},
};

const SERVICE: Service = Service { name: "ndp", answer };

/// For an ICMPv6 message of this type. A guest without port security may be a router, and hears the solicitations
/// that the host has no answer to.
pub fn service_for(request: &Request, kind: u8) -> Option<&'static Service> {
    let is_taken = match kind {
        icmpv6::NEIGHBOUR_SOLICITATION | icmpv6::NEIGHBOUR_ADVERTISEMENT => true,
        icmpv6::ROUTER_SOLICITATION => !advertised(request).is_empty(),
        _ => false,
    };
    is_taken.then_some(&SERVICE)
}

/// The frame that tells `to` who has an address. A port without port security may be a router, and an answer that
/// denied it would cost the guest its routes.
pub fn advertisement(view: &View, owner @ (mac, _): Station, to: Station) -> Vec<u8> {
    let (tenant, network, address) = (view.tenant, view.port.network, mac.link_local().into());
    let is_router = tenant.interfaces.with_mac(network, mac, address).is_some()
        || tenant.ports.with_address(network, address).is_some_and(|it| !it.has_port_security());
    ndp::advertisement(owner, to, is_router)
}

fn advertised(request: &Request) -> Vec<RouterAdvertisement> {
    advertisements(request.view.tenant, (request.port, request.view.port), request.settings)
}

fn answer(request: &Request, effects: &mut Vec<SideEffect>) -> Verdict {
    let Some(packet @ Ip::V6(header)) = request.frame.packet() else {
        return DropReason::Malformed.into();
    };
    let (link, source, message) = (request.link, header.source(), packet.payload());
    match (message[0], NeighbourMessage::parse(message)) {
        (icmpv6::ROUTER_SOLICITATION, _) => {
            let replies = advertised(request).into_iter().map(|it| request.reply(&it.to_frame()));
            effects.extend(replies.map(SideEffect::ReportToVm));
            Verdict::Local(None)
        }
        (icmpv6::NEIGHBOUR_SOLICITATION, Some(it)) if source.is_unspecified() => {
            defend(request, it.target, effects)
        }
        (icmpv6::NEIGHBOUR_SOLICITATION, Some(it)) => {
            let asker =
                Statement { address: source.into(), mac: link.source, is_announcement: false };
            neighbours::asked(request, asker, it.target.into(), effects);
            resolve(request, source, it.target, effects)
        }
        (icmpv6::NEIGHBOUR_ADVERTISEMENT, Some(it)) => {
            let (address, mac) = (it.target.into(), it.mac.unwrap_or(link.source));
            let statement =
                Statement { address, mac, is_announcement: link.destination.is_group() };
            neighbours::advertised(request, statement, effects)
        }
        _ => DropReason::Malformed.into(),
    }
}

/// Duplicate address detection. Several ports may share a virtual IP, so none that the port may use is a duplicate.
fn defend(request: &Request, target: Ipv6Addr, effects: &mut Vec<SideEffect>) -> Verdict {
    let (view, ports) = (request.view, &request.view.tenant.ports);
    let is_own = ports.has_address(view.id, target.into())
        || !view.port.port_security && ports.holder(view.port.network, target.into()).is_some();
    let owner = discovery::resolve(view, target);
    if owner.is_none() {
        neighbours::pass_on(request, effects);
    }
    let owner = owner.filter(|&mac| !is_own && mac != request.link.source);
    Verdict::Local(owner.map(|mac| request.reply(&advertisement(view, (mac, target), ALL_NODES))))
}

fn resolve(
    request: &Request,
    asker: Ipv6Addr,
    target: Ipv6Addr,
    effects: &mut Vec<SideEffect>,
) -> Verdict {
    let (&Request { port, view, link, .. }, address) = (request, IpAddr::V6(target));
    let is_proxys = request.settings.has_proxy && proxy::service_for(address).is_some();
    let proxys = is_proxys.then(|| {
        Mac::of_gateway(meshgate_model::ObjectRef { id: view.port.network, ..port }, address)
    });
    let Some(mac) = proxys.or_else(|| discovery::resolve(view, target)) else {
        return neighbours::unknown(request, address, effects);
    };
    Verdict::Local(Some(request.reply(&advertisement(view, (mac, target), (link.source, asker)))))
}
