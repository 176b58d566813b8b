//! Anti-spoofing: a VM may send only from its own addresses, and the outside not from the tenant's.

use std::net::IpAddr;

use meshgate_model::{Mac, Port};
use meshgate_wire::packet::{Ethernet, PacketMeta};

use super::{View, acl, nat};
use crate::{
    DropReason,
    conntrack::{Flow, Side},
    tables::{RemoteEndpoint, unspecified},
};

/// Checks the addresses of a packet from a VM.
pub fn check_egress(port: &Port, link: Ethernet, meta: &PacketMeta) -> Result<(), DropReason> {
    let is_unicast = match meta.key.destination {
        IpAddr::V4(address) => !address.is_multicast() && !address.is_broadcast(),
        IpAddr::V6(address) => !address.is_multicast(),
    };
    if !link.destination.is_unicast() || !is_unicast {
        return Err(DropReason::NotUnicast);
    }
    if !may_send_as(port, link.source, meta.key.source) {
        return Err(DropReason::Spoofed);
    }
    Ok(())
}

/// Whether the port may use these source addresses together.
pub fn may_send_as(port: &Port, mac: Mac, address: IpAddr) -> bool {
    !port.port_security
        || mac == port.mac && port.fixed_ips.iter().any(|ip| ip.address == address)
        || port.address_pairs.iter().any(|pair| pair.mac == mac && pair.cidr.contains(&address))
}

/// The reverse path check, for a connection that the outside opens. One that exists needs none, so
/// ICMP errors pass from any source, and a new route cuts nothing.
pub fn check_outside_source(view: &View, flow: &Flow) -> Result<(), DropReason> {
    debug_assert_eq!(flow.opener, Side::Peer);
    let (source, router) =
        (flow.original.source, nat::router_with(view, flow.original.destination));
    // A subnet of the tenant that this router does not reach may overlap a private network on the
    // outside. Its addresses get in only where the rules admit everyone, so posing as one gains nothing.
    let anyone = RemoteEndpoint { address: unspecified(source), groups: &[] };
    let is_inside = router.is_some_and(|id| view.tenant.routes_inside(id, source))
        || view.tenant.private_ranges.contains(source) && !acl::allows(view, flow, anyone);
    if is_inside { Err(DropReason::InsideSource) } else { Ok(()) }
}
