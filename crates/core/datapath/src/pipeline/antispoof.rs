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
#[inline(always)]
pub fn may_send_as(port: &Port, mac: Mac, address: IpAddr) -> bool {
    !port.port_security
        || mac == port.mac && port.fixed_ips.iter().any(|ip| ip.address == address)
        || port.address_pairs.iter().any(|pair| pair.mac == mac && pair.cidr.contains(&address))
        || address == mac.link_local()
            && (mac == port.mac || port.address_pairs.iter().any(|pair| pair.mac == mac))
}

/// The reverse path check, for a connection that the outside opens. One that exists needs none, so
/// ICMP errors pass from any source, and a new route cuts nothing.
pub fn check_outside_source(view: &View, flow: &Flow) -> Result<(), DropReason> {
    debug_assert_eq!(flow.opener, Side::Peer);
    let (source, to) = (flow.original.source, flow.original.destination);
    let router = view.tenant.router_of_prefix(to).or_else(|| nat::router_with(view, to));
    if router.is_some_and(|id| view.tenant.routes_inside(id, source)) {
        return Err(DropReason::InsideSource);
    }
    check_overlap(view, flow)
}

/// A subnet of the tenant that the router does not reach may overlap a private network on the
/// outside. Its addresses get in only where the rules admit everyone, so posing as one gains nothing.
pub fn check_overlap(view: &View, flow: &Flow) -> Result<(), DropReason> {
    let source = flow.original.source;
    let anyone = RemoteEndpoint { address: unspecified(source), groups: &[] };
    match view.tenant.private_ranges.contains(source) {
        true => acl::check_against(view, flow, anyone).or(Err(DropReason::InsideSource)),
        false => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::{AddressPair, Id};

    use super::*;
    use crate::pipeline::fixture::*;

    #[test]
    fn a_vm_sends_only_unicast_and_only_from_its_own_addresses_and_pairs() {
        use DropReason::{NotUnicast, Spoofed};
        const PAIR: Id = Id(99);
        let mut port = Fixture::new().port;
        let pair = |cidr: &str| AddressPair { cidr: cidr.parse().unwrap(), mac: mac(PAIR) };
        port.address_pairs = vec![pair("10.0.0.128/25"), pair("fd00::8000/113")];
        for (sender, text, expected) in [
            (VM, "U 10.0.0.5:1 10.0.0.7:1", Ok(())),
            (VM, "U [fd00::6]:1 [fd00::7]:1", Ok(())),
            (VM, "U 10.0.0.7:1 10.0.1.5:1", Err(Spoofed)),
            (VM, "U [::ffff:10.0.0.5]:1 [fd00::7]:1", Err(Spoofed)),
            (VM, "U 10.0.0.200:1 10.0.0.7:1", Err(Spoofed)),
            (PAIR, "U 10.0.0.200:1 10.0.0.7:1", Ok(())),
            (PAIR, "U 10.0.0.5:1 10.0.0.7:1", Err(Spoofed)),
            (PAIR, "U [fd00::ffff]:1 [fd00::7]:1", Ok(())),
            (PAIR, "U [fd00::7fff]:1 [fd00::7]:1", Err(Spoofed)),
            (VM, "U 10.0.0.5:1 224.0.0.18:1", Err(NotUnicast)),
            (VM, "U 10.0.0.5:1 255.255.255.255:1", Err(NotUnicast)),
            (VM, "U [fd00::5]:1 [ff02::1]:1", Err(NotUnicast)),
        ] {
            let link = Ethernet::ipv4(mac(sender), mac(ROUTER));
            assert_eq!(check_egress(&port, link, &packet(text)), expected, "{text}");
        }
    }

    #[test]
    fn the_outside_gains_nothing_by_posing_as_the_tenant() {
        for (case, text, expected) in [
            ("a subnet on the router", "S 10.0.1.5:1 203.0.113.9:22", "inside_source"),
            ("another subnet, where all may call", "S 10.9.0.5:1 203.0.113.9:22", "new"),
            (
                "another subnet, where a rule names it",
                "S 10.9.0.5:1 203.0.113.9:443",
                "inside_source",
            ),
            ("no subnet of the tenant", "S 10.8.0.5:1 203.0.113.9:443", "new"),
        ] {
            assert!(Fixture::new().receive(OUTSIDE, text).starts_with(expected), "{case}");
        }
    }
}
