//! The stages for what a host answers by itself: ARP, DHCP, and ICMP in its routers' name.

use std::net::{IpAddr, Ipv4Addr};

use meshgate_model::{Mac, ObjectRef};
use meshgate_wire::{
    packet::{Arp, ArpOperation, Ethernet, Ipv4, Transport},
    stream::Wanted,
};

use super::{
    queue::Wait,
    verdict::{Reply, SideEffect, Verdict},
    view::HostView,
};
use crate::{
    DropReason,
    pipeline::View,
    ports::LocalPort,
    services::{self, IcmpError, dhcp},
    tables::v4,
};

/// Answers DHCP on a network without a router. Locally administered, and outside Neutron's prefix.
const DHCP_MAC: Mac = Mac([0x02, 0x4d, 0x47, 0, 0, 0x43]);

/// The MAC that a VM is told for an address on its network.
pub fn resolve(view: &View<'_>, address: Ipv4Addr) -> Option<Mac> {
    let (tenant, network, address) = (view.tenant, view.port.network, address.into());
    if let Some(interface) = tenant.interfaces.with_address(network, address) {
        return Some(interface.mac);
    }
    let mut subnets = view.port.fixed_ips.iter().filter_map(|ip| tenant.cidr(ip.subnet));
    let length = subnets.find(|cidr| cidr.contains(&address)).map_or(31, |cidr| cidr.prefix_len());
    tenant.ports.resolve(network, address, length).map(|(_, mac)| mac)
}

pub fn arp(
    host: &HostView,
    local: &LocalPort,
    link: Ethernet,
    payload: &[u8],
    effects: &mut Vec<SideEffect>,
) -> Verdict {
    let Ok(arp) = Arp::parse(payload) else { return DropReason::Malformed.into() };
    let view = match host.of_port(local) {
        Ok(view) => view,
        Err(reason) => return Verdict::Drop(reason),
    };
    let is_probe = arp.sender_ip.is_unspecified();
    if link.source != arp.sender_mac || !(is_probe || view.may_send_as(link.source, arp.sender_ip))
    {
        return DropReason::Spoofed.into();
    }
    // Nobody learns from announcements, and a VM that checks for a duplicate must hear nothing.
    if arp.operation == ArpOperation::Reply || is_probe || arp.sender_ip == arp.target_ip {
        return Verdict::Local(None);
    }
    let port = local.id();
    let Some(mac) = resolve(&view, arp.target_ip) else {
        effects.push(SideEffect::Want(port.tenant, Wanted::Address(arp.target_ip.into())));
        return Verdict::Defer(Wait::Config, port, DropReason::NoSuchAddress);
    };
    Verdict::Local(Some(Reply { port, frame: services::arp_reply(&arp, mac)[..].into() }))
}

pub fn dhcp(
    view: &View,
    id: ObjectRef,
    link: Ethernet,
    request: &dhcp::Request<'_>,
) -> Result<Verdict, DropReason> {
    let View { tenant, port, .. } = *view;
    if link.source != port.mac {
        return Err(DropReason::Spoofed);
    }
    let offer = port.fixed_ips.iter().find_map(|ip| {
        let subnet = tenant.subnet(ip.subnet, port.network).filter(|subnet| subnet.dhcp)?;
        Some((v4(ip.address)?, subnet))
    });
    let (address, subnet) = offer.ok_or(DropReason::Unsupported)?;
    let options = port.detail.as_ref().map_or(&[][..], |detail| &detail.dhcp_options);
    let mtu = tenant.mtu(port.network).ok_or(DropReason::AdminDown)?;
    let lease = dhcp::Lease { address, subnet: &subnet, mtu, options };
    let server = resolve(view, lease.server()).unwrap_or(DHCP_MAC);
    let frame = build(|out| request.reply(out, server, &lease));
    Ok(Verdict::Local(frame.map(|frame| Reply { port: id, frame: frame.into() })))
}

/// A packet for one of a router's own addresses.
pub fn router(port: ObjectRef, link: Ethernet, packet: Ipv4<&[u8]>) -> Verdict {
    let reply = match packet.transport() {
        Transport::Udp | Transport::Tcp(_) => {
            icmp_error(port, link, packet.destination().into(), IcmpError::PortUnreachable, packet)
        }
        _ => build(|out| services::echo_reply(out, backwards(link), packet))
            .map(|frame| Reply { port, frame: frame.into() }),
    };
    if reply.is_some() { Verdict::Local(reply) } else { DropReason::Unsupported.into() }
}

/// `None` if no error may be sent about `cause`, which a VM sent under `link`.
pub fn icmp_error(
    port: ObjectRef,
    link: Ethernet,
    from: IpAddr,
    error: IcmpError,
    cause: Ipv4<&[u8]>,
) -> Option<Reply> {
    let frame = build(|out| services::icmp_error(out, backwards(link), from, error, cause))?;
    Some(Reply { port, frame: frame.into() })
}

/// The same for a packet that came from the outside, and has not been translated.
pub fn icmp_error_for_outside(
    from: IpAddr,
    error: IcmpError,
    cause: Ipv4<&[u8]>,
) -> Option<Vec<u8>> {
    let link = Ethernet::ipv4(Mac::default(), Mac::default());
    build(|out| services::icmp_error(out, link, from, error, cause))
}

/// The frame that `write` makes, if it says that it has made one.
fn build(write: impl FnOnce(&mut Vec<u8>) -> bool) -> Option<Vec<u8>> {
    let mut frame = Vec::new();
    let is_written = write(&mut frame);
    is_written.then_some(frame)
}

fn backwards(link: Ethernet) -> Ethernet {
    Ethernet::ipv4(link.destination, link.source)
}
