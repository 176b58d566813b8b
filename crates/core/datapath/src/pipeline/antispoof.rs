//! Anti-spoofing: a VM may send only from its own addresses, and the outside not from the tenant's.

use std::net::IpAddr;

use meshgate_model::{Direction, Ethertype, Id, Mac, Port};
use meshgate_wire::packet::{Ethernet, FlowKey, PacketMeta};

use super::{Firewall, View, conntrack::Peer, filters, nat};
use crate::{
    DropReason,
    conntrack::{Flow, Side},
    tables::{PortEntry, RemoteEndpoint, Service, balancers},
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
    // A flow of datagrams that changes its peer keeps its opener, which may be the VM.
    check_reverse_path(view, flow.sent_by(Side::Peer))?;
    check_overlap(view, flow)
}

/// Refuses a source that the router leads inside.
pub fn check_reverse_path(view: &View, key: &FlowKey) -> Result<(), DropReason> {
    let (source, to) = (key.source, key.destination);
    let router = view.tenant.router_of_prefix(to).or_else(|| nat::router_with(view, to));
    let is_inside = router.is_some_and(|id| view.tenant.routes_inside(id, source));
    if is_inside { Err(DropReason::InsideSource) } else { Ok(()) }
}

/// A subnet of the tenant that the router does not reach may overlap a private network on the
/// outside. Its addresses get in only where the rules admit everyone, so posing as one gains nothing.
///
/// Behind a middlebox, nobody can tell where a packet came from. So the rules of its addressee are asked here too,
/// and those of further middleboxes.
pub fn check_overlap(view: &View, flow: &Flow) -> Result<(), DropReason> {
    let is_diverted = || {
        let called = flow.sent_by(Side::Vm).source;
        let router = nat::router_of(view, flow).or_else(|| view.router_without_nat(called));
        router.is_some_and(|it| filters::is_routed_past(view, it, called, Peer::OUTSIDE.id))
    };
    let poses = view.tenant.private_ranges.contains(flow.original.source)
        && (misleads_on_the_way(view, flow, is_diverted) || misleads_addressee(view, flow));
    if poses { Err(DropReason::InsideSource) } else { Ok(()) }
}

/// What is left of that for a filter, to which the addressee's host has passed the flow.
pub fn check_filtered(view: &View, flow: &Flow) -> Result<(), DropReason> {
    let poses = view.tenant.private_ranges.contains(flow.original.source)
        && misleads_on_the_way(view, flow, || true);
    if poses { Err(DropReason::InsideSource) } else { Ok(()) }
}

/// Whether this port's rules may take the flow for the tenant's own, or a middlebox's if a route leads it to one.
fn misleads_on_the_way(view: &View, flow: &Flow, is_diverted: impl FnOnce() -> bool) -> bool {
    let (tenant, service) = (view.tenant, flow.asked_for().1);
    let ends @ (source, _) = (flow.original.source, flow.sent_by(Side::Vm).source);
    flow.opener == Side::Peer
        && (!view.firewall().admits_anybody(source, service)
            || is_diverted() && tenant.has_trusting_middlebox(&tenant.rules, ends, service))
}

/// Whether this port is to pass the flow on to a load balancer or a VM that may take it for the tenant's own.
fn misleads_addressee(view: &View, flow: &Flow) -> bool {
    let (tenant, key) = (view.tenant, &flow.original);
    let groups = tenant.all_groups_at(key.source);
    // What it admits from nobody with that source, it refuses by itself, unless it is an answer.
    let misleads = |port: PortEntry, service| {
        let firewall = Firewall::of(tenant, port);
        let source = RemoteEndpoint { address: key.source, groups: &[] };
        !firewall.admits_anybody(key.source, service)
            && (!groups.is_empty() || firewall.require(Direction::Ingress, source, service).is_ok())
    };
    let misleads_balancer = |balancers::Service { balancer, listener, pool, .. }| {
        let mut members = pool.members_after(Id(0)).filter_map(|id| pool.member(id));
        !listener.allows_anybody(Ethertype::of(key.source))
            || balancer.keeps_source
                && members.any(|it| {
                    let port = it.port.and_then(|id| tenant.ports.get(id));
                    let service = Service::new(key.protocol, it.protocol_port);
                    it.address.is_ipv4() == key.source.is_ipv4()
                        && port.is_some_and(|port| misleads(port, service))
                })
    };
    if let Some(all) = &tenant.balancers
        && all.with_address(key.destination).next().is_some()
    {
        let called = all.with_address(key.destination);
        return called.filter_map(|it| all.service(it.0, key).ok()).any(misleads_balancer);
    }
    // By IPv4 a VM's packets pass its own host first, which translates them.
    let Some((router, network)) =
        tenant.router_of_prefix(key.destination).zip(tenant.routed_network(key.destination))
    else {
        return false;
    };
    match tenant.ports.exact_owner(network, key.destination) {
        Some((port, _)) => port.id() != view.id && misleads(port, flow.asked_for().1),
        // Any port with a wide pair may get it.
        None => filters::is_routed_past(view, router, key.destination, flow.peer),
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
