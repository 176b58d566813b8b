//! The stage for frames that stay on their network and have no flow: broadcast, multicast, and
//! whatever is not IP.
//!
//! The sender's host decides who may receive such a frame, and `broadcast/replicator.rs` makes the copies. Each
//! receiver's host then checks its own port again, since either may have the older config.

use std::net::IpAddr;

use meshgate_model::{Direction, Id, Mac, ObjectRef, Project};
use meshgate_wire::{
    packet::{Ethernet, Ip, PacketMeta},
    tunnel::Header,
};

use super::{
    broadcast::{Audience, Traffic, check_tag, configures, traffic},
    discovery::Discovery,
    local::{Request, arp},
    stage::StageView,
    verdict::{AddressEvent, SideEffect, Verdict},
    view::Frame,
};
use crate::{
    DropReason,
    fragments::Datagram,
    host::discovery::resolve,
    pipeline::View,
    tables::{RemoteEndpoint, Service, Tenant},
};

/// The verdict on a VM's frame that no local service has taken. `None` if it is for the pipeline.
#[inline]
pub fn send(host: &StageView, request: &Request, effects: &mut Vec<SideEffect>) -> Option<Verdict> {
    let packet = request.frame.packet();
    let is_plain = |packet: Ip<&[u8]>| !traffic::is_from_server(&packet);
    if !request.link.destination.is_group() && packet.is_some_and(is_plain) {
        return None;
    }
    let audience = audience_of(host, request).transpose()?;
    Some(audience.map_or_else(Verdict::Drop, |it| request.replicate(it, effects)))
}

/// For a unicast packet that the pipeline has found no port for. If nobody is known to have its MAC, that may be
/// behind a port without port security. Those of other projects are only asked.
pub fn flood(
    host: &StageView,
    request: &Request,
    effects: &mut Vec<SideEffect>,
) -> Option<Verdict> {
    let Request { port, view, link, frame, .. } = *request;
    let (tenant, network, packet) = (view.tenant, view.port.network, frame.packet()?);
    if tenant.interfaces.with_mac(network, link.destination, packet.destination()).is_some()
        || tenant.ports.owner_of_mac(network, link.destination).is_some()
    {
        return None;
    }
    let next_hop = arp::next_hop(view, packet.destination());
    let is_spare = |it| link.destination == Mac::of_gateway(ObjectRef { id: network, ..port }, it);
    // A port that is not bound has a MAC that only a guest's answer can place.
    if next_hop.is_some_and(is_spare)
        || tenant.ports.has_mac(network, link.destination)
        || Audience::OwnUnsecured.choose(tenant, view.id).is_err()
    {
        let unknown = next_hop.filter(|&it| resolve(view, it).is_none());
        effects
            .extend(unknown.map(|it| SideEffect::Address(port, AddressEvent::Sought(network, it))));
        return None;
    }
    let verdict = match Traffic::of_packet(view, &packet) {
        _ if !view.port.port_security => Ok(()),
        Traffic::Ruled(meta, service) => check_egress(tenant, &view.port.groups, &meta, service),
        Traffic::LaterFragment(meta) => {
            let first = host.replicator.audience_of(port, Datagram::of(&meta), host.now);
            Ok(first.filter(|&it| it == Audience::OwnUnsecured).map(drop)?)
        }
        _ => return None,
    };
    Some(
        verdict.map_or_else(Verdict::Drop, |()| request.replicate(Audience::OwnUnsecured, effects)),
    )
}

/// Notes which port a frame's source MAC is behind, if that is news.
#[inline(always)]
pub fn learn_source(
    tenant: &Tenant,
    sender: ObjectRef,
    link: Ethernet,
    effects: &mut Vec<SideEffect>,
) {
    if tenant.ports.has_unsecured()
        && let Some(port) = tenant.ports.get(sender.id)
        && !port.has_port_security()
        && link.source != port.mac()
        && link.source.is_unicast()
        && tenant.ports.port_before(port.network(), link.source) != Some(sender.id)
    {
        effects.push(SideEffect::Address(sender, AddressEvent::Bridged(link.source)));
    }
}

pub fn audience_of(host: &StageView, request: &Request) -> Result<Option<Audience>, DropReason> {
    let Request { port, view, link, frame, .. } = *request;
    let (is_secured, traffic) = (view.port.port_security, Traffic::of(view, link, frame)?);
    let port_with =
        |mac| Some(Audience::of_mac(view, mac)).filter(|it| matches!(it, Audience::Port(_)));
    Ok(Some(match traffic {
        Traffic::ForServers => Audience::Unsecured,
        // It may be for a client on another network.
        Traffic::FromServer { .. } if !link.destination.is_group() => {
            return Ok(port_with(link.destination));
        }
        Traffic::Ruled(..) if !link.destination.is_group() => return Ok(None),
        Traffic::FromServer { client: Some(mac) } => port_with(mac).unwrap_or(Audience::Unsecured),
        Traffic::FromServer { client: None } => Audience::All,
        Traffic::NotIp if is_secured => return Err(DropReason::Unsupported),
        Traffic::NotIp => match view.tenant.ports.owner_of_mac(view.port.network, link.destination)
        {
            // Its own host may have missed that.
            Some(to) if to.has_port_security() => return Err(DropReason::IngressDenied),
            _ => Audience::of_mac(view, link.destination),
        },
        Traffic::LaterFragment(meta) => {
            let first = host.replicator.audience_of(port, Datagram::of(&meta), host.now);
            first.ok_or(DropReason::OrphanFragment)?
        }
        Traffic::Ruled(meta, service) => {
            if is_secured {
                check_secured_sender(view, &meta, service)?;
            }
            let (source, is_discovery) = (meta.key.source, traffic::is_discovery(&meta));
            Audience::Admitting { source, service, is_discovery }
        }
    }))
}

fn check_secured_sender(
    view: &View,
    meta: &PacketMeta,
    service: Service,
) -> Result<(), DropReason> {
    if !is_group_address(view, meta.key.destination) {
        return Err(DropReason::NotUnicast);
    }
    check_egress(view.tenant, &view.port.groups, meta, service)
}

fn check_egress(
    tenant: &Tenant,
    groups: &[Id],
    meta: &PacketMeta,
    service: Service,
) -> Result<(), DropReason> {
    let other = RemoteEndpoint { address: meta.key.destination, groups: &[] };
    let is_allowed = tenant.rules.allow(groups, Direction::Egress, other, service);
    if is_allowed { Ok(()) } else { Err(DropReason::EgressDenied) }
}

/// Whether it is a multicast address, or a broadcast one on the port's subnets.
pub fn is_group_address(view: &View, address: IpAddr) -> bool {
    let mut subnets = view.port.fixed_ips.iter().filter_map(|ip| view.tenant.cidr(ip.subnet));
    address.is_multicast()
        || matches!(address, IpAddr::V4(it) if it.is_broadcast())
        || address.is_ipv4() && subnets.any(|it| it.prefix_len() < 31 && it.broadcast() == address)
}

/// Whether a local port may have a copy that names it.
pub fn check_receiver(
    view: &View,
    header: &Header,
    (link, frame): (Ethernet, &Frame),
) -> Result<(), DropReason> {
    let (tenant, source) = (view.tenant, header.source.port);
    let sender = tenant.sender(source)?;
    if sender.network() != view.port.network || source == view.id {
        return Err(DropReason::NoRoute);
    }
    check_tag(view, link)?;
    view.check_community(source)?;
    let (is_secured, is_from_secured) = (view.port.port_security, sender.has_port_security());
    if Discovery::of(link, frame)?.is_some_and(|it| it.is_false(view)) {
        return Err(DropReason::Spoofed);
    }
    if sender.project() != view.project() {
        check_border(view, sender.project(), (link, frame))?;
    }
    match Traffic::of(view, link, frame)? {
        Traffic::ForServers | Traffic::NotIp if is_secured => Err(DropReason::IngressDenied),
        Traffic::Ruled(..) | Traffic::LaterFragment(_)
            if is_secured && !link.destination.is_group() =>
        {
            Err(DropReason::NoSuchAddress)
        }
        Traffic::NotIp if is_from_secured => Err(DropReason::Unsupported),
        Traffic::FromServer { .. } if is_from_secured => Err(DropReason::RogueServer),
        Traffic::Ruled(meta, service) => {
            let groups = &view.groups_of(source, meta.key.source);
            let other = RemoteEndpoint { address: meta.key.source, groups };
            view.firewall().require(Direction::Ingress, other, service)
        }
        // A later fragment is of no use without its first.
        Traffic::LaterFragment(_) => Ok(()),
        Traffic::ForServers | Traffic::NotIp | Traffic::FromServer { .. } => Ok(()),
    }
}

/// From another project, a port takes no flooded unicast, and only the network's owner may be its router or DHCP server.
pub fn check_border(
    view: &View,
    sender: Project,
    (link, frame): (Ethernet, &Frame),
) -> Result<(), DropReason> {
    if sender != Project::Owner && frame.packet().is_some_and(|it| configures(&it)) {
        return Err(DropReason::RogueServer);
    }
    let is_for_it = link.destination.is_group()
        || Audience::of_mac(view, link.destination) == Audience::Port(view.id);
    if is_for_it { Ok(()) } else { Err(DropReason::NoSuchAddress) }
}
