//! Answers a VM's ARP requests.

use std::net::Ipv4Addr;

use meshgate_model::Mac;
use meshgate_wire::{
    packet::{Arp, ArpOperation, Ethernet},
    stream::Wanted,
};

use crate::host::{
    queue::Wait,
    verdict::{Reply, SideEffect, Verdict},
    view::HostView,
};
use crate::{
    DropReason,
    pipeline::View,
    ports::LocalPort,
    services::{self},
};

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

pub fn answer(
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
