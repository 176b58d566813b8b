//! A packet's whole path through a tenant's switches and routers, computed from one version.
//!
//! Every packet is routed afresh. That costs a few lookups, and leaves no cache to invalidate.

use std::{net::IpAddr, ops::Range};

use meshgate_model::{Id, Mac, has_link_scope};
use meshgate_wire::{packet::Ethernet, tunnel::End};
use smallvec::SmallVec;

use super::{Interface, PortEntry, Tenant, prefixes::any_length, router::Router, unspecified};
use crate::{DropReason, services::IcmpError};

/// A path through more routers than this counts as a loop, whatever the packet's time to live.
const MAX_HOPS: u8 = 32;

/// From further routers on one network, a stale host's packet must have taken the longest route.
const MAX_PINNED_FIRST_HOPS: usize = 8;

/// An open connection looks for its peer behind so many further next hops of one destination.
const MAX_PINNED_NEXT_HOPS: usize = 256;

/// A route shorter than this is a default route, or half of one. It does not mean that the
/// addresses in it are the tenant's own.
pub(super) const SHORTEST_INSIDE_ROUTE: u8 = 8;

/// The fields of a packet that decide its path.
#[derive(Clone, Copy, Debug)]
pub struct RouteLookup {
    pub start: Start,
    pub destination: IpAddr,
    pub ttl: u8,
}

#[derive(Clone, Copy, Debug)]
pub enum Start {
    /// A VM sends it on this network, to this MAC.
    Network(Id, Mac),
    /// It comes from the outside, through this router.
    Outside(Id),
}

/// Where a packet ends up, and what the routers on the way do to it.
#[derive(Clone, Copy, Debug)]
pub struct RoutePath<'a> {
    pub destination: Destination<'a>,
    /// The header that the last router gives it. A switched frame keeps its own.
    pub link: Option<Ethernet>,
    /// How many routers it passes. Each takes one from its time to live.
    pub hops: u8,
    /// The smallest MTU among the networks that routers put it on.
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
    /// The id that a flow records as its peer. A router's own traffic has no flows.
    pub fn peer(self) -> Option<Id> {
        match self {
            Self::Port(port) => Some(port.id()),
            Self::Outside { .. } => Some(End::OUTSIDE.port),
            Self::Router => None,
        }
    }
}

/// Why a packet has no path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RouteError {
    /// Something on the way is down.
    Down,
    /// No bound port has this address, yet.
    Nobody(IpAddr),
    /// The router that it entered at this address has no route for it.
    NoRoute(IpAddr),
    /// Its time to live ran out at the router that it entered at this address.
    Expired(IpAddr),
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

    /// The ICMP error for the sender, if it gets one, and the address that it comes from.
    pub fn report(self) -> Option<(IpAddr, IcmpError)> {
        match self {
            Self::NoRoute(from) => Some((from, IcmpError::NetworkUnreachable)),
            Self::Expired(from) => Some((from, IcmpError::TimeExceeded)),
            // The destination may only be booting, and an error would make its clients give up.
            Self::Down | Self::Nobody(_) => None,
        }
    }
}

/// One router's decision, for `trace`.
#[derive(Clone, Copy, Debug)]
pub struct Hop {
    pub router: Id,
    /// The length of the route that matched and its next hop; `None` for the way outside.
    pub route: Option<(u8, IpAddr)>,
}

/// The route that a router chose.
#[derive(Clone, Copy, Debug)]
struct Route {
    length: u8,
    /// For a connected route, the destination itself.
    next_hop: IpAddr,
    out: Interface,
}

/// Which route a router takes.
#[derive(Clone, Copy, Debug)]
enum Choice {
    /// The longest match below that length.
    ShorterThan(u8),
    Given(Route),
}

impl Choice {
    fn longest(destination: IpAddr) -> Self {
        Self::ShorterThan(any_length(destination).end)
    }
}

type Lookup<'a> = Result<RoutePath<'a>, RouteError>;

/// What one router does with a destination. It does not depend on how the packet got there.
#[derive(Clone, Copy, Debug)]
struct Decision<'a> {
    /// The length of the route that matched, and its next hop.
    route: Option<(u8, IpAddr)>,
    next: Next<'a>,
}

#[derive(Clone, Copy, Debug)]
enum Next<'a> {
    /// The destination is one of the router's own addresses.
    Itself,
    NoRoute,
    Fails(RouteError),
    Outside {
        snat: bool,
    },
    Port {
        port: PortEntry<'a>,
        link: Ethernet,
        mtu: u16,
    },
    Router {
        id: Id,
        entered_at: IpAddr,
        mtu: u16,
    },
}

/// The decisions of the routers after the first, for one packet. A tenant can make a packet pass
/// the same router many times: round a loop, and again on each path that `lookup_route_to` tries.
/// With this, each router decides only once.
/// `None` until a path has a second router, since even an empty list is dear to make.
type Decided<'a> = Option<SmallVec<[(Id, Decision<'a>); MAX_HOPS as usize]>>;

impl Tenant {
    /// The path by the longest prefix at each router. `seen` is told of each router's choice.
    pub fn lookup_route(
        &self,
        lookup: RouteLookup,
        seen: &mut impl FnMut(Hop),
    ) -> Result<RoutePath<'_>, RouteError> {
        self.lookup_route_by(lookup, Choice::longest(lookup.destination), &mut None, seen)
    }

    /// The path of an open connection to `peer`. If the first router's best route now leads elsewhere,
    /// its others are tried, so that a new route cuts no connection.
    pub fn lookup_route_to(
        &self,
        lookup: RouteLookup,
        peer: Id,
    ) -> Result<RoutePath<'_>, RouteError> {
        let (Ok(path) | Err(path)) = self.find_path(lookup, |path, _| ends_at(path, peer));
        path
    }

    /// Whether any of the first router's routes leads to `peer`. Only the config counts. So a next hop that is
    /// no bound port's fixed IP is that of every port that may have it, whichever has announced it.
    pub fn has_route_to(&self, start: Start, destination: IpAddr, peer: Id) -> bool {
        let may_be_next_hop = |hop: Option<Hop>| {
            let (port, Hop { router, route }) = self.ports.get(peer).zip(hop)?;
            let (network, (_, address)) = (port.network(), route?);
            Some(
                self.interface_towards(router, address)?.network == network
                    && self.ports.with_address(network, address).is_none_or(|it| it.id() == peer)
                    && self.may_have(port, address),
            )
        };
        let leads_there =
            |path: &Lookup, last| ends_at(path, peer) || may_be_next_hop(last) == Some(true);
        self.find_path(RouteLookup { start, destination, ttl: u8::MAX }, leads_there).is_ok()
    }

    /// Whether any of the first router's routes ends on `network`, at a next hop that `is_wanted`.
    pub fn has_route_onto(
        &self,
        start: Start,
        destination: IpAddr,
        network: Id,
        is_wanted: impl Fn(IpAddr) -> bool,
    ) -> bool {
        let is_on_it = |Hop { router, route }| {
            route.is_some_and(|(_, next_hop)| {
                is_wanted(next_hop)
                    && self
                        .interface_towards(router, next_hop)
                        .is_some_and(|it| it.network == network)
            })
        };
        let lookup = RouteLookup { start, destination, ttl: u8::MAX };
        self.find_path(lookup, |_, last| last.is_some_and(is_on_it)).is_ok()
    }

    /// Tries the first router's routes, best first, for a path that `is_wanted` with its last hop.
    /// If there is none, the error is the best route's.
    #[inline]
    fn find_path(
        &self,
        lookup: RouteLookup,
        is_wanted: impl Fn(&Lookup, Option<Hop>) -> bool,
    ) -> Result<Lookup<'_>, Lookup<'_>> {
        let (mut choice, mut best, mut decided) = (Choice::longest(lookup.destination), None, None);
        let mut attempt = |choice| {
            let (mut first, mut last) = (None, None);
            let path = self.lookup_route_by(lookup, choice, &mut decided, &mut |hop| {
                (first, last) = (first.or(Some(hop)), Some(hop));
            });
            (is_wanted(&path, last), path, first)
        };
        loop {
            let (is_it, path, first) = attempt(choice);
            if is_it {
                return Ok(path);
            }
            let best = *best.get_or_insert(path);
            // No other route leads past a router's own address.
            let first = first.filter(|_| !path.is_ok_and(|it| it.hops == 0));
            let Some(Hop { router, route: Some((length, tried)) }) = first else {
                return Err(best);
            };
            let routes = self.routers.get(&router).into_iter();
            let others = routes.flat_map(|it| it.next_hops(lookup.destination, length));
            for next_hop in others.filter(|&it| it != tried).take(MAX_PINNED_NEXT_HOPS) {
                if let Some(out) = self.interface_towards(router, next_hop)
                    && let (true, path, _) = attempt(Choice::Given(Route { length, next_hop, out }))
                {
                    return Ok(path);
                }
            }
            choice = Choice::ShorterThan(length);
        }
    }

    /// Where a packet from `network` enters each of its routers.
    pub fn router_entries(&self, network: Id, destination: IpAddr) -> impl Iterator<Item = Start> {
        let (is_up, mut routers) = (self.mtu(network).is_some(), SmallVec::<[Id; 4]>::new());
        // A router may have an interface on each of the network's subnets, and all lead the same way.
        let interfaces =
            self.interfaces.on_network(network, unspecified(destination)).filter(move |it| {
                let place = routers.binary_search(&it.router).err().filter(|_| is_up && it.up);
                place.map(|place| routers.insert(place, it.router)).is_some()
            });
        interfaces.map(move |interface| Start::Network(network, interface.mac))
    }

    /// The paths to `destination` from each router on `network`, for checking a stale host's packet: it no longer
    /// shows which of them it was sent to. One that is `pinned_to` a peer may take a shorter route.
    pub fn routed_paths(
        &self,
        network: Id,
        destination: IpAddr,
        pinned_to: Option<Id>,
    ) -> impl Iterator<Item = RoutePath<'_>> {
        self.router_entries(network, destination).enumerate().filter_map(move |(number, start)| {
            let lookup = RouteLookup { start, destination, ttl: u8::MAX };
            match pinned_to.filter(|_| number < MAX_PINNED_FIRST_HOPS) {
                Some(peer) => self.lookup_route_to(lookup, peer).ok(),
                None => self.lookup_route(lookup, &mut |_| ()).ok(),
            }
        })
    }

    /// The address that the last router of a path finds nobody for, with its network.
    pub fn missing_next_hop(&self, lookup: RouteLookup) -> Option<(Id, IpAddr)> {
        let mut last = None;
        let Err(RouteError::Nobody(address)) =
            self.lookup_route(lookup, &mut |hop| last = Some(hop.router))
        else {
            return None;
        };
        Some((self.interface_towards(last?, address)?.network, address))
    }

    /// The network on which the last router of a path looks for the destination itself.
    pub fn last_network(&self, lookup: RouteLookup) -> Option<Id> {
        let mut last = None;
        self.lookup_route(lookup, &mut |hop| last = Some(hop)).ok();
        let Hop { router, route } = last?;
        route.filter(|it| it.1 == lookup.destination)?;
        Some(self.interface_towards(router, lookup.destination)?.network)
    }

    /// Whether a router or a port on a network has this MAC, for packets of `destination`'s family.
    pub fn has_mac(&self, network: Id, mac: Mac, destination: IpAddr) -> bool {
        self.interfaces.with_mac(network, mac, destination).is_some()
            || self.ports.has_mac(network, mac)
    }

    /// Whether port security lets a port send from `address`, and receive for it.
    #[inline]
    pub fn may_have(&self, port: PortEntry, address: IpAddr) -> bool {
        !port.has_port_security() || self.ports.has_address(port.id(), address)
    }

    /// Whether a frame that is switched to this port is for another project's address. Its sender's cache is stale, unless
    /// it is on another subnet of that network, and so may use the port as its gateway.
    #[inline]
    pub fn is_misdirected(&self, port: PortEntry, source: IpAddr, destination: IpAddr) -> bool {
        let may_need_gateway = || {
            self.subnet_holding(port.network(), source).is_some_and(|it| !it.contains(&destination))
        };
        (!port.has_port_security() || self.ports.has_forwarders())
            && self.ports.is_anothers(port, destination)
            && !may_need_gateway()
    }

    /// The port that has `address` as a fixed or virtual IP, on one of the router's own subnets.
    pub fn connected_port(&self, router: Id, address: IpAddr) -> Option<PortEntry<'_>> {
        self.port_with(self.interface_towards(router, address)?.network, address)
    }

    /// The port that has `address` as a fixed IP, or holds it for an unbound port that has.
    pub fn port_with(&self, network: Id, address: IpAddr) -> Option<PortEntry<'_>> {
        self.ports.reserving(network, address)?;
        Some(self.ports.exact_owner(network, address)?.0)
    }

    pub fn is_router_up(&self, router: Id) -> bool {
        self.routers.get(&router).is_some_and(|it| it.up)
    }

    /// `None` if the router has no gateway to the outside, and otherwise whether it does source NAT.
    pub fn outside_of(&self, router: Id) -> Option<bool> {
        self.routers.get(&router).filter(|router| router.external).map(|router| router.snat)
    }

    /// The router by which packets from the outside enter for an address in a routed prefix: the first on that
    /// subnet that is up and has a gateway.
    #[inline]
    pub fn router_of_prefix(&self, address: IpAddr) -> Option<Id> {
        let (prefix, network, _) = self.routed_subnet(address)?;
        let on_subnet = self.interfaces.on_network(network, prefix.addr());
        let leads_out = |id| self.routers.get(&id).is_some_and(|it| it.up && it.external);
        let mut on_subnet = on_subnet.take_while(|it| prefix.contains(&it.address));
        Some(on_subnet.find(|it| it.up && leads_out(it.router))?.router)
    }

    /// The prefix, network and id of the routed subnet that has this address.
    #[inline]
    pub fn routed_subnet(&self, address: IpAddr) -> Option<(ipnet::IpNet, Id, Id)> {
        let IpAddr::V6(ip) = address else { return None };
        Some(*self.routed.range(..=ip).next_back()?.1).filter(|it| it.0.contains(&address))
    }

    /// Whether a port has an address of a routed prefix only because a private subnet repeats that prefix.
    /// Answers to it would go to another port.
    #[inline]
    pub fn is_private_copy(&self, (port, network): (Id, Id), address: IpAddr) -> bool {
        let leads_back = |router| self.has_route_to(Start::Outside(router), address, port);
        self.routed_network(address).is_some_and(|it| it != network)
            && self.subnet_holding(network, address).is_some()
            && !self.router_of_prefix(address).is_some_and(leads_back)
    }

    /// The first address that a router has on its external network.
    pub fn public_address(&self, router: Id) -> Option<IpAddr> {
        self.routers.get(&router)?.public_address
    }

    /// Whether a router sends packets for `address` to one of the tenant's networks.
    pub fn routes_inside(&self, id: Id, address: IpAddr) -> bool {
        let lengths = SHORTEST_INSIDE_ROUTE..any_length(address).end;
        let Some(router) = self.routers.get(&id) else { return false };
        let has_port = |route: Route| self.ports.with_address(route.out.network, address).is_some();
        let route = self.route(id, router, address, lengths);
        route.is_some_and(|route| !router.is_uplink || address.is_ipv6() || has_port(route))
    }

    /// The interface of an external network's uplink on the IPv4 subnet that holds `address`.
    #[inline]
    pub fn uplink_towards(&self, network: Id, address: IpAddr) -> Option<Interface> {
        if !self.has_uplinks || address.is_ipv6() {
            return None;
        }
        let router = self.interfaces.on_network(network, unspecified(address)).next()?.router;
        self.routers.get(&router).filter(|it| it.is_uplink)?;
        self.interface_towards(router, address)
    }

    /// The `choice` is the first router's.
    fn lookup_route_by<'a>(
        &'a self,
        RouteLookup { start, destination, ttl }: RouteLookup,
        choice: Choice,
        decided: &mut Decided<'a>,
        seen: &mut impl FnMut(Hop),
    ) -> Result<RoutePath<'a>, RouteError> {
        let mut path = RoutePath::direct(Destination::Router);
        let (mut id, mut entered_at) = match start {
            Start::Outside(router) => (router, unspecified(destination)),
            Start::Network(network, mac) => {
                match self.interfaces.with_mac(network, mac, destination) {
                    Some(interface) if has_link_scope(destination) => {
                        enter(interface)?;
                        let is_its_own = destination == interface.mac.link_local();
                        return is_its_own.then_some(path).ok_or(RouteError::Nobody(destination));
                    }
                    Some(interface) => enter(interface)?,
                    None => {
                        let port = self.ports.switch(network, mac, destination);
                        return arrive(path, port.ok_or(RouteError::Nobody(destination))?);
                    }
                }
            }
        };
        let mut decision = self.decide(id, destination, choice)?;
        loop {
            seen(Hop { router: id, route: decision.route });
            let hops = path.hops + 1;
            match decision.next {
                Next::Itself => return Ok(path),
                _ if ttl <= hops || hops > MAX_HOPS => return Err(RouteError::Expired(entered_at)),
                Next::NoRoute => return Err(RouteError::NoRoute(entered_at)),
                Next::Fails(failure) => return Err(failure),
                Next::Outside { snat } => {
                    let destination = Destination::Outside { router: id, snat };
                    return Ok(RoutePath { destination, hops, ..path });
                }
                Next::Port { port, link, mtu } => {
                    let mtu = path.mtu.min(mtu);
                    return arrive(RoutePath { link: Some(link), hops, mtu, ..path }, port);
                }
                Next::Router { id: next, entered_at: address, mtu } => {
                    (id, entered_at, path.hops, path.mtu) =
                        (next, address, hops, path.mtu.min(mtu));
                }
            }
            decision = self.decide_once(id, destination, decided)?;
        }
    }

    fn decide_once<'a>(
        &'a self,
        id: Id,
        destination: IpAddr,
        decided: &mut Decided<'a>,
    ) -> Result<Decision<'a>, RouteError> {
        let decided = decided.get_or_insert_default();
        if let Some(&(_, decision)) = decided.iter().find(|(router, _)| *router == id) {
            return Ok(decision);
        }
        let decision = self.decide(id, destination, Choice::longest(destination))?;
        decided.push((id, decision));
        Ok(decision)
    }

    /// Fails only if the router itself is down.
    #[inline]
    fn decide(
        &self,
        id: Id,
        destination: IpAddr,
        choice: Choice,
    ) -> Result<Decision<'_>, RouteError> {
        let router = self.routers.get(&id).filter(|router| router.up).ok_or(RouteError::Down)?;
        let route = match choice {
            Choice::ShorterThan(length) => self.route(id, router, destination, 0..length),
            Choice::Given(route) => Some(route),
        };
        // No static route takes one of the router's own addresses.
        let own = route
            .filter(|it| it.next_hop != destination)
            .and_then(|_| self.interface_towards(id, destination))
            .filter(|it| it.address == destination);
        let route =
            own.map(|out| Route { length: out.length, next_hop: destination, out }).or(route);
        let next = match &route {
            None if router.external => Next::Outside { snat: router.snat },
            None => Next::NoRoute,
            Some(route) if route.out.address == destination => Next::Itself,
            Some(route) => match self.next_hop(route) {
                Err(RouteError::Nobody(IpAddr::V4(_))) if router.is_uplink => {
                    Next::Outside { snat: false }
                }
                next => next.unwrap_or_else(Next::Fails),
            },
        };
        Ok(Decision { route: route.map(|route| (route.length, route.next_hop)), next })
    }

    /// Who has a route's next hop: a port, or else another router.
    #[inline]
    fn next_hop(&self, &Route { next_hop, out, .. }: &Route) -> Result<Next<'_>, RouteError> {
        let mtu = self.mtu(out.network).filter(|_| out.up).ok_or(RouteError::Down)?;
        let to = |(port, mac)| Next::Port { port, link: Ethernet::ip(out.mac, mac, next_hop), mtu };
        if let Some(owner) = self.ports.fixed_owner(out.network, next_hop) {
            return Ok(to(owner));
        }
        let Some(interface) = self.interfaces.with_address(out.network, next_hop) else {
            let owner = self.ports.owner(out.network, next_hop, out.length);
            let owner = owner.or_else(|| self.ports.neighbour(out.network, next_hop));
            return owner.map(to).ok_or(RouteError::Nobody(next_hop));
        };
        let (id, entered_at) = enter(interface)?;
        Ok(Next::Router { id, entered_at, mtu })
    }

    /// The longest match. A connected route beats a static one of the same length, and a static
    /// route counts only if its next hop is on a connected subnet.
    #[inline(always)]
    fn route(&self, id: Id, router: &Router, address: IpAddr, lengths: Range<u8>) -> Option<Route> {
        for length in router.lengths.union(self.interfaces.lengths).longest_first(lengths) {
            if let Some(out) = self.interfaces.connected(id, address, length) {
                return Some(Route { length, next_hop: address, out });
            }
            let is_connected = |next_hop| self.interface_towards(id, next_hop).is_some();
            if let Some(next_hop) = router.next_hop(address, length, is_connected)
                && let Some(out) = self.interface_towards(id, next_hop)
            {
                return Some(Route { length, next_hop, out });
            }
        }
        None
    }

    pub fn interface_towards(&self, router: Id, next_hop: IpAddr) -> Option<Interface> {
        let mut lengths = self.interfaces.lengths.longest_first(any_length(next_hop));
        lengths.find_map(|length| self.interfaces.connected(router, next_hop, length))
    }
}

fn ends_at(path: &Lookup, peer: Id) -> bool {
    path.is_ok_and(|path| path.destination.peer() == Some(peer))
}

/// The router behind an interface, and the address at which a packet enters it.
fn enter(interface: Interface) -> Result<(Id, IpAddr), RouteError> {
    interface.up.then_some((interface.router, interface.address)).ok_or(RouteError::Down)
}

fn arrive<'a>(path: RoutePath<'a>, port: PortEntry<'a>) -> Result<RoutePath<'a>, RouteError> {
    port.is_up()
        .then_some(RoutePath { destination: Destination::Port(port), ..path })
        .ok_or(RouteError::Down)
}
