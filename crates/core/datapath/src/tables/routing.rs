//! A packet's whole trip through a tenant's switches and routers, from one version.
//!
//! Every packet takes the walk. It costs a few lookups, and leaves no cache to invalidate.

use std::net::Ipv4Addr;

use meshgate_model::{self as model, Id, Mac};
use meshgate_wire::{packet::Ethernet, tunnel::End};

use super::{Interface, PortEntry, Tenant, prefix, v4, v4_net};
use crate::{DropReason, services::IcmpError};

/// A walk through more routers than this is a loop, whatever its time to live.
const MAX_HOPS: u8 = 32;

const ANY_LENGTH: u64 = u64::MAX;

/// A route shorter than a /8 is a default route, or half of one, and not a part of the tenant.
const INSIDE_LENGTHS: u64 = u64::MAX << 8;

#[derive(Debug)]
pub(super) struct Router {
    up: bool,
    external: bool,
    snat: bool,
    /// Bit `n` is set if a static route has length `n`.
    lengths: u64,
    /// Length, prefix and next hop, sorted.
    routes: Box<[(u8, u32, Ipv4Addr)]>,
}

impl Router {
    pub fn new(router: &model::Router) -> Self {
        let routes = router.routes.iter().filter_map(|route| {
            let net = v4_net(route.destination)?;
            Some((net.prefix_len(), net.network().to_bits(), v4(route.nexthop)?))
        });
        let mut routes: Box<[_]> = routes.collect();
        routes.sort_unstable();
        let lengths = routes.iter().fold(0, |lengths, route| lengths | 1 << route.0);
        Self { up: router.up, external: router.external, snat: router.snat, lengths, routes }
    }

    fn next_hop(&self, address: Ipv4Addr, length: u8) -> Option<Ipv4Addr> {
        if self.lengths & 1 << length == 0 {
            return None;
        }
        let key = (length, prefix(address, length));
        let at = self.routes.partition_point(|route| (route.0, route.1) < key);
        self.routes.get(at).filter(|route| (route.0, route.1) == key).map(|route| route.2)
    }
}

/// A packet, as far as its trip depends on it.
#[derive(Clone, Copy, Debug)]
pub struct RouteLookup {
    pub start: Start,
    pub destination: Ipv4Addr,
    pub ttl: u8,
}

#[derive(Clone, Copy, Debug)]
pub enum Start {
    /// A VM sends it on this network, to this MAC.
    Network(Id, Mac),
    /// It comes from the outside, through this router.
    Outside(Id),
}

#[derive(Clone, Copy, Debug)]
pub struct RoutePath<'a> {
    pub destination: Destination<'a>,
    /// The header that the last router gives it. A switched frame keeps its own.
    pub link: Option<Ethernet>,
    pub hops: u8,
    /// The least of the networks that routers put it on.
    pub mtu: u16,
}

impl<'a> RoutePath<'a> {
    /// Through no router.
    pub fn direct(destination: Destination<'a>) -> Self {
        Self { destination, link: None, hops: 0, mtu: u16::MAX }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Destination<'a> {
    Port(PortEntry<'a>),
    Outside {
        router: Id,
        snat: bool,
    },
    /// One of a router's own addresses.
    Router,
}

impl Destination<'_> {
    /// What a flow records of it.
    pub fn peer(self) -> Option<Id> {
        match self {
            Self::Port(port) => Some(port.id()),
            Self::Outside { .. } => Some(End::OUTSIDE.port),
            Self::Router => None,
        }
    }
}

/// Why a walk ended early.
#[derive(Clone, Copy, Debug)]
pub enum RouteError {
    /// Something on the way is down.
    Down,
    /// No bound port has this address, yet.
    Nobody(Ipv4Addr),
    /// A router, met at this address, has no route.
    NoRoute(Ipv4Addr),
    /// A router, met at this address, saw its time run out.
    Expired(Ipv4Addr),
}

impl RouteError {
    pub fn reason(self) -> DropReason {
        match self {
            Self::Down => DropReason::AdminDown,
            Self::Nobody(_) => DropReason::NoSuchAddress,
            Self::NoRoute(_) => DropReason::NoRoute,
            Self::Expired(_) => DropReason::TtlExpired,
        }
    }

    /// Who tells the sender, and what.
    pub fn report(self) -> Option<(Ipv4Addr, IcmpError)> {
        match self {
            Self::NoRoute(from) => Some((from, IcmpError::NetworkUnreachable)),
            Self::Expired(from) => Some((from, IcmpError::TimeExceeded)),
            // A VM that is booting would make its callers give up.
            Self::Down | Self::Nobody(_) => None,
        }
    }
}

/// One router's decision, for `trace`.
#[derive(Clone, Copy, Debug)]
pub struct Hop {
    pub router: Id,
    /// The length of the route that matched and its next hop; `None` for the way outside.
    pub route: Option<(u8, Ipv4Addr)>,
}

impl Tenant {
    pub fn lookup_route(
        &self,
        lookup: RouteLookup,
        seen: &mut impl FnMut(Hop),
    ) -> Result<RoutePath<'_>, RouteError> {
        self.lookup_route_by(lookup, ANY_LENGTH, seen)
    }

    /// The trip of a connection with `peer`. While the route that it was opened by exists, a more
    /// specific one added to its first router does not take it away.
    pub fn lookup_route_to(
        &self,
        lookup: RouteLookup,
        peer: Id,
    ) -> Result<RoutePath<'_>, RouteError> {
        let arrives =
            |path: &Result<RoutePath, _>| path.is_ok_and(|t| t.destination.peer() == Some(peer));
        let best = self.lookup_route(lookup, &mut |_| ());
        if arrives(&best) {
            return best;
        }
        let mut lengths = ANY_LENGTH;
        loop {
            let mut first = None;
            let path =
                self.lookup_route_by(lookup, lengths, &mut |hop| _ = first.get_or_insert(hop));
            match first.and_then(|hop| hop.route) {
                _ if arrives(&path) => return path,
                Some((length, _)) => lengths = (1 << length) - 1,
                None => return best,
            }
        }
    }

    /// Whether a router has a way outside, and if so whether it offers source NAT.
    pub fn outside_of(&self, router: Id) -> Option<bool> {
        self.routers.get(&router).filter(|router| router.external).map(|router| router.snat)
    }

    /// Whether a router sends packets for `address` to one of the tenant's networks.
    pub fn routes_inside(&self, id: Id, address: Ipv4Addr) -> bool {
        let router = self.routers.get(&id);
        router.is_some_and(|router| self.route(id, router, address, INSIDE_LENGTHS).is_some())
    }

    /// The first router uses only routes whose length is among `lengths`.
    fn lookup_route_by(
        &self,
        lookup: RouteLookup,
        mut lengths: u64,
        seen: &mut impl FnMut(Hop),
    ) -> Result<RoutePath<'_>, RouteError> {
        let mut path = RoutePath::direct(Destination::Router);
        let (mut id, mut met_at) = match lookup.start {
            Start::Outside(router) => (router, Ipv4Addr::UNSPECIFIED),
            Start::Network(network, mac) => match self.interfaces.on(network, |i| i.mac == mac) {
                Some(interface) => enter(interface)?,
                None => {
                    let port = self.ports.switch(network, mac, lookup.destination);
                    return arrive(path, port.ok_or(RouteError::Nobody(lookup.destination))?);
                }
            },
        };
        loop {
            let router =
                self.routers.get(&id).filter(|router| router.up).ok_or(RouteError::Down)?;
            let route = self.route(id, router, lookup.destination, lengths);
            seen(Hop { router: id, route: route.map(|(length, next, _)| (length, next)) });
            if route.is_some_and(|(_, _, out)| out.address == lookup.destination) {
                return Ok(path);
            }
            path.hops += 1;
            if lookup.ttl <= path.hops || path.hops > MAX_HOPS {
                return Err(RouteError::Expired(met_at));
            }
            let Some((_, next, out)) = route else {
                let destination = Destination::Outside { router: id, snat: router.snat };
                let way_out = router.external.then_some(RoutePath { destination, ..path });
                return way_out.ok_or(RouteError::NoRoute(met_at));
            };
            path.mtu =
                path.mtu.min(self.mtu(out.network).filter(|_| out.up).ok_or(RouteError::Down)?);
            if let Some((port, mac)) = self.ports.resolve(out.network, next, out.length) {
                return arrive(
                    RoutePath { link: Some(Ethernet::ipv4(out.mac, mac)), ..path },
                    port,
                );
            }
            let interface = self.interfaces.on(out.network, |other| other.address == next);
            (id, met_at) = enter(interface.ok_or(RouteError::Nobody(next))?)?;
            lengths = ANY_LENGTH;
        }
    }

    /// The longest match: its length, the next hop and the interface that leads there.
    fn route(
        &self,
        id: Id,
        router: &Router,
        address: Ipv4Addr,
        lengths: u64,
    ) -> Option<(u8, Ipv4Addr, &Interface)> {
        longest_first((router.lengths | self.interfaces.lengths) & lengths).find_map(|length| {
            if let Some(out) = self.interfaces.connected(id, address, length) {
                return Some((length, address, out));
            }
            let next = router.next_hop(address, length)?;
            let out = longest_first(self.interfaces.lengths)
                .find_map(|length| self.interfaces.connected(id, next, length))?;
            Some((length, next, out))
        })
    }
}

fn enter(interface: &Interface) -> Result<(Id, Ipv4Addr), RouteError> {
    interface.up.then_some((interface.router, interface.address)).ok_or(RouteError::Down)
}

fn arrive<'a>(path: RoutePath<'a>, port: PortEntry<'a>) -> Result<RoutePath<'a>, RouteError> {
    port.is_up()
        .then_some(RoutePath { destination: Destination::Port(port), ..path })
        .ok_or(RouteError::Down)
}

/// The set bits, from the top.
pub(super) fn longest_first(mut lengths: u64) -> impl Iterator<Item = u8> {
    std::iter::from_fn(move || {
        let length = lengths.checked_ilog2()?;
        lengths ^= 1 << length;
        Some(length as u8)
    })
}
