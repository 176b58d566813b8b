//! Routing: which port or gateway a packet goes to, and whether it fits on the way there.
//!
//! The lookups themselves are in `tables/routing.rs`.

use std::net::IpAddr;

use meshgate_model::{Id, has_link_scope};
use meshgate_wire::packet::{Ethernet, PacketMeta, Transport};

use super::{FollowUp, Rejection, View, conntrack::Packet, filters::is_routed_past};
use crate::{
    DropReason,
    conntrack::{Flow, Side},
    services::IcmpError,
    tables::{Destination, PortEntry, RouteError, RouteLookup, RoutePath, Start, unspecified},
};

/// The path of a packet from the VM. If it must stay with a `peer`, a route that leads there is
/// preferred to a more specific one.
#[inline(always)]
pub fn from_vm<'a>(
    view: &View<'a>,
    link: Ethernet,
    meta: &PacketMeta,
    peer: Option<Id>,
) -> Result<RoutePath<'a>, RouteError> {
    let destination = meta.key.destination;
    let path_to = |mac| {
        let lookup = RouteLookup {
            start: Start::Network(view.port.network, mac),
            destination,
            ttl: meta.ttl,
        };
        match peer {
            Some(peer) => view.tenant.lookup_route_to(lookup, peer),
            None => view.tenant.lookup_route(lookup, &mut |_| ()),
        }
    };
    let path = path_to(link.destination);
    if let Err(RouteError::Nobody(_)) = path
        && let Some(link) = correct_stale_mac(view, link, destination)
    {
        return Ok(RoutePath { link: Some(link), ..path_to(link.destination)? });
    }
    if let Ok(RoutePath { destination: Destination::Port(port), hops: 0, .. }) = path
        && view.tenant.is_misdirected(port, meta.key.source, destination)
    {
        let owner = view.tenant.ports.exact_owner(view.port.network, destination);
        let link =
            Ethernet { destination: owner.ok_or(RouteError::Nobody(destination))?.1, ..link };
        return Ok(RoutePath { link: Some(link), ..path_to(link.destination)? });
    }
    // Only the owner's own VMs reach it at a free address.
    if let Ok(RoutePath { destination: Destination::Port(port), .. }) = path
        && port.project() != view.project()
        && view.tenant.ports.is_free(port.network(), destination)
        && !view.tenant.is_first_hop(port.network(), destination)
    {
        return Err(RouteError::Nobody(destination));
    }
    // That port's host would refuse it. Only this one can correct the guest's cache.
    if let Ok(RoutePath { destination: Destination::Port(port), hops: 0, .. }) = path
        && !view.tenant.may_have(port, destination)
    {
        return Err(RouteError::Nobody(destination));
    }
    if has_link_scope(meta.key.source) && path.is_ok_and(|path| path.hops > 0) {
        return Err(RouteError::NoRoute(link.destination.link_local().into()));
    }
    // All else for a router's public address is for the VMs that share it.
    if meta.is_ping() && passes_router_at(view, link, destination) {
        return Ok(RoutePath::direct(Destination::Router));
    }
    path
}

/// Whether a packet from the VM comes to the router whose public address is its `destination`.
fn passes_router_at(view: &View, link: Ethernet, destination: IpAddr) -> bool {
    let (start, mut is_passed) = (Start::Network(view.port.network, link.destination), false);
    _ = view.tenant.lookup_route(RouteLookup { start, destination, ttl: u8::MAX }, &mut |hop| {
        is_passed |= view.tenant.outside_of(hop.router).is_some()
            && view.tenant.public_address(hop.router) == Some(destination);
    });
    is_passed
}

/// Whether the VM's packets for `address` now go to the port `peer`, unless the guest has routes of its own.
pub fn leads_to(view: &View, address: IpAddr, peer: Id) -> bool {
    let (tenant, network) = (view.tenant, view.port.network);
    let on_link = tenant.ports.exact_owner(network, address);
    match on_link.or_else(|| tenant.ports.neighbour(network, address)) {
        Some((port, _)) => port.id() == peer,
        None => tenant
            .routed_paths(network, address, None)
            .any(|it| it.destination.peer() == Some(peer)),
    }
}

/// Whether a flow is with a port that the VM reached by a route, and no route leads there any more.
pub fn has_lost_peer(view: &View, flow: &Flow) -> bool {
    let (tenant, network, address) =
        (view.tenant, view.port.network, flow.sent_by(Side::Vm).destination);
    let is_routed = |peer: PortEntry| peer.network() != network || flow.turns_at_router;
    flow.nat.is_none()
        && tenant.ports.get(flow.peer).is_some_and(is_routed)
        && !tenant
            .router_entries(network, address)
            .any(|it| tenant.has_route_to(it, address, flow.peer))
}

/// A new VM often gets a deleted one's address. On a real Ethernet its ARP requests would refresh
/// its neighbours' caches, but here its own host answers them. So a frame for a MAC that nobody has
/// goes to the port on this network that has its IP address.
fn correct_stale_mac(view: &View, link: Ethernet, address: IpAddr) -> Option<Ethernet> {
    let (tenant, network) = (view.tenant, view.port.network);
    if tenant.has_mac(network, link.destination, address) {
        return None;
    }
    let port = tenant.ports.with_address(network, address)?;
    Some(Ethernet { destination: port.mac(), ..link })
}

/// The path of a packet from the outside, which enters at `router` and which DNAT has sent to the
/// VM's address `private`. Unless it `is_pinned`, a static route may lead it to another VM.
pub fn from_outside<'a>(
    view: &View<'a>,
    meta: &PacketMeta,
    router: Id,
    private: IpAddr,
    is_pinned: bool,
) -> Result<RoutePath<'a>, Rejection> {
    let lookup = RouteLookup { start: Start::Outside(router), destination: private, ttl: meta.ttl };
    // To the outside, every router of the tenant is at the public address.
    let public = meta.key.destination;
    let path = match is_pinned {
        true => view.tenant.lookup_route_to(lookup, view.id),
        false => view.tenant.lookup_route(lookup, &mut |_| ()),
    };
    let path = path.map_err(|failure| {
        let follow_up = match failure {
            RouteError::Expired(_) => FollowUp::Report(public, IcmpError::TimeExceeded),
            _ => FollowUp::None,
        };
        Rejection { reason: failure.reason(), follow_up }
    })?;
    // IPv6 needs no translation here, so a gateway sends it straight to a middlebox.
    let goes_on = || private.is_ipv4() && is_routed_past(view, router, private, view.id);
    if path.destination.peer() != Some(view.id) && !goes_on() {
        return Err(DropReason::NoRoute.into());
    }
    if is_too_big(meta, &path) {
        return Err(too_big(&path, public));
    }
    Ok(path)
}

/// Whether the present config would bring a frame from `sender` to this port, as its host did.
pub fn check_stale(
    view: &View,
    sender: PortEntry,
    link: Ethernet,
    meta: &PacketMeta,
) -> Result<(), DropReason> {
    let (tenant, network, destination) = (view.tenant, sender.network(), meta.key.destination);
    let is_switched = || {
        let taker = tenant.ports.switch(network, link.destination, destination);
        let may_be_senders =
            !sender.has_port_security() || tenant.ports.has_own_mac(sender.id(), link.source);
        let is_routed = tenant.interfaces.with_mac(network, link.source, destination).is_some();
        may_be_senders
            && !is_routed
            && taker.is_some_and(|port| {
                port.id() == view.id && !tenant.is_misdirected(port, meta.key.source, destination)
            })
    };
    let pinned_to = may_be_pinned(meta).then_some(view.id);
    let is_same =
        |path: RoutePath| path.destination.peer() == Some(view.id) && path.link == Some(link);
    let has_path = network == view.port.network && is_switched()
        || tenant.routed_paths(network, destination, pinned_to).any(is_same);
    if has_path { Ok(()) } else { Err(DropReason::NoRoute) }
}

/// Whether a packet may be of an open TCP connection, or follow a first fragment, and so keep an older path.
pub fn may_be_pinned(meta: &PacketMeta) -> bool {
    meta.transport == Transport::LaterFragment
        || Packet::new(Side::Vm, meta).is_ok_and(|packet| packet.is_pinned())
}

/// Refuses a packet from the VM that is too long for its path and may not be fragmented.
#[inline(always)]
pub fn check_mtu(
    view: &View,
    link: Ethernet,
    meta: &PacketMeta,
    path: &RoutePath,
) -> Result<(), Rejection> {
    if !is_too_big(meta, path) {
        return Ok(());
    }
    let destination = meta.key.destination;
    let first_router =
        view.tenant.interfaces.with_mac(view.port.network, link.destination, destination);
    Err(too_big(path, first_router.map_or(unspecified(destination), |interface| interface.address)))
}

/// The same for a path whose errors come `from` that address.
pub fn check_fit(meta: &PacketMeta, path: &RoutePath, from: IpAddr) -> Result<(), Rejection> {
    if is_too_big(meta, path) { Err(too_big(path, from)) } else { Ok(()) }
}

fn is_too_big(meta: &PacketMeta, path: &RoutePath) -> bool {
    meta.length > path.mtu.into() && meta.dont_fragment
}

fn too_big(path: &RoutePath, from: IpAddr) -> Rejection {
    let follow_up = FollowUp::Report(from, IcmpError::TooBig { mtu: path.mtu });
    Rejection { reason: DropReason::TooBig, follow_up }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pipeline::fixture::*;

    #[test]
    fn both_families_are_switched_and_routed_alike() {
        use DropReason::*;
        const DELETED: Id = Id(99);
        let fixture = Fixture::new();
        // The MAC's owner, the destinations, the TTL and length; then the peer and the hops.
        for (next_hop, destinations, ttl, length, expected) in [
            (NEIGHBOUR, ["10.0.0.7", "fd00::7"], 1, 1_400, Ok((Some(NEIGHBOUR), 0))),
            (DELETED, ["10.0.0.7", "fd00::7"], 1, 1_400, Ok((Some(NEIGHBOUR), 0))),
            (DELETED, ["10.0.0.8", "fd00::8"], 64, 60, Err(NoSuchAddress)),
            (ROUTER, ["10.0.1.5", "fd00:0:0:1::5"], 2, 1_300, Ok((Some(ROUTED), 1))),
            (ROUTER, ["10.0.1.5", "fd00:0:0:1::5"], 1, 60, Err(TtlExpired)),
            (ROUTER, ["10.0.1.5", "fd00:0:0:1::5"], 64, 1_301, Err(TooBig)),
            (ROUTER, ["10.0.1.6", "fd00:0:0:1::6"], 64, 60, Err(NoSuchAddress)),
            (ROUTER, ["10.0.1.1", "fd00:0:0:1::1"], 1, 60, Ok((None, 0))),
            (ROUTER, ["198.51.100.1", "2001:db8::1"], 64, 60, Ok((Some(OUTSIDE), 1))),
        ] {
            for destination in destinations.map(ip) {
                let mut meta = PacketMeta { ttl, length, ..packet("U 0.0.0.0:1 0.0.0.0:1") };
                meta.key.destination = destination;
                let (view, link) =
                    (fixture.view(), Ethernet::ip(mac(VM), mac(next_hop), destination));
                let found = from_vm(&view, link, &meta, None).map_err(RouteError::reason).and_then(
                    |path| {
                        check_mtu(&view, link, &meta, &path)
                            .map_err(|rejection| rejection.reason)?;
                        assert_eq!(path.link.unwrap_or(link).ether_type, link.ether_type);
                        Ok((path.destination.peer(), path.hops))
                    },
                );
                assert_eq!(found, expected, "{destination}, TTL {ttl}, {length} bytes");
            }
        }
    }
}
