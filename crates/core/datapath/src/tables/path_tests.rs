//! Whole paths through several routers, with loops and shared address pairs, against a model that
//! has no index and remembers nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use ipnet::IpNet;
use meshgate_model::*;
use meshgate_wire::{
    packet::Ethernet,
    stream::{Update, UpdateKind, put_entry},
    tunnel::End,
};
use proptest::{bool::weighted, collection::vec, option, prelude::*};

use super::{
    Hosts, RouteError, RouteLookup, RoutePath, Start, Tenant,
    tests::{Family, id},
};

const NETWORKS: u8 = 2;
const ROUTERS: u8 = 3;
const VMS: u8 = 5;

// The kinds of id. `Family::subnet` uses 3 and 6.
const ROUTER: u64 = 1;
const NETWORK: u64 = 2;
const INTERFACE: u64 = 4;
const VM: u64 = 5;

/// Router `n` is station `1 + n` on a network, VM `n` is `10 + n`, and pairs are for 16 to 23.
/// A MAC ends in the number of its station.
fn mac(station: u8) -> Mac {
    Mac([2, 0, 0, 0, 0, station])
}

fn station() -> impl Strategy<Value = u8> {
    prop_oneof![1..=ROUTERS, 10..10 + VMS, 16u8..24]
}

fn port(family: Family, network: u8, station: u8, up: bool) -> Port {
    let ip =
        FixedIp { subnet: family.subnet(network).0, address: family.address(network, station) };
    Port {
        network: id(NETWORK, network),
        mac: mac(station),
        fixed_ips: [ip].into(),
        up,
        ..Port::default()
    }
}

fn binding() -> Binding {
    Binding {
        host: HostRef { id: HostId(1), tunnel: ([127, 0, 0, 1], 1).into() },
        generation: Generation(1),
    }
}

/// A prefix around one of the stations of these networks. The last network does not exist.
fn prefix(family: Family, stations: impl Strategy<Value = u8>) -> impl Strategy<Value = IpNet> {
    let host_bits = prop_oneof![4 => 0u8..4, 2 => 7u8..11, 1 => 63u8..67, 1 => Just(128)];
    (0..=NETWORKS, stations, host_bits).prop_map(move |(network, station, host_bits)| {
        let address = family.address(network, station);
        IpNet::new(address, IpNet::from(address).prefix_len().saturating_sub(host_bits))
            .unwrap()
            .trunc()
    })
}

#[derive(Clone, Debug)]
enum Edit {
    Write(Id, Option<Box<Object>>),
    /// A packet shows that a port is bound, ahead of the config.
    Place(Id),
}

fn edit(family: Family) -> impl Strategy<Value = Edit> {
    let write = |id, object: Option<Object>| Edit::Write(id, object.map(Box::new));
    let pair = (prefix(family, 16u8..24), 16u8..18)
        .prop_map(|(cidr, station)| AddressPair { cidr, mac: mac(station) });
    let vm = (0..VMS, 0..NETWORKS, [weighted(0.8); 4], vec(pair, 0..5));
    let vm =
        vm.prop_map(move |(n, network, [exists, up, is_bound, port_security], address_pairs)| {
            let binding = is_bound.then(binding);
            let port =
                Port { binding, port_security, address_pairs, ..port(family, network, 10 + n, up) };
            write(id(VM, n), exists.then_some(Object::Port(port)))
        });
    let interface = (0..ROUTERS, 0..NETWORKS, [weighted(0.9); 2]).prop_map(
        move |(n, network, [exists, up])| {
            let port = Port { router: Some(id(ROUTER, n)), ..port(family, network, 1 + n, up) };
            write(id(INTERFACE, n * NETWORKS + network), exists.then_some(Object::Port(port)))
        },
    );
    let route = (prefix(family, station()), 0..NETWORKS, prop_oneof![1..=ROUTERS, station()]);
    let route = route.prop_map(move |(destination, network, station)| Route {
        destination,
        nexthop: family.address(network, station),
    });
    let router =
        (0..ROUTERS, option::weighted(0.95, (weighted(0.95), any::<bool>(), vec(route, 0..12))));
    let router = router.prop_map(move |(n, fields)| {
        let router = fields.map(|(up, external, routes)| Router {
            up,
            external,
            routes,
            ..Router::default()
        });
        write(id(ROUTER, n), router.map(Object::Router))
    });
    prop_oneof![4 => vm, 4 => interface, 3 => router, 1 => (0..VMS).prop_map(|n| Edit::Place(id(VM, n)))]
}

/// The peer, the new Ethernet header, the hops and the MTU.
type Outcome = Result<(Option<Id>, Option<Ethernet>, u8, u16), RouteError>;

fn outcome(path: Result<RoutePath, RouteError>) -> Outcome {
    path.map(|path| (path.destination.peer(), path.link, path.hops, path.mtu))
}

type Choice = (u8, Option<IpAddr>);
const BEST: Choice = (129, None);

struct Model {
    family: Family,
    objects: BTreeMap<Id, Object>,
}

impl Model {
    /// Oldest first.
    fn ports(&self) -> impl Iterator<Item = (Id, &Port)> {
        self.objects.iter().filter_map(|(&id, object)| match object {
            Object::Port(port) => Some((id, port)),
            _ => None,
        })
    }

    fn bound_on(&self, network: Id) -> impl Iterator<Item = (Id, &Port)> {
        self.ports().filter(move |(_, port)| port.network == network && port.binding.is_some())
    }

    fn interfaces(&self) -> impl Iterator<Item = (Id, &Port)> {
        self.ports().filter_map(|(_, port)| Some((port.router?, port)))
    }

    fn subnet_length(&self) -> u8 {
        self.family.subnet(0).1.prefix_len()
    }

    /// The prefix length of every route.
    fn lengths(&self) -> BTreeSet<u8> {
        let routes = self.objects.values().flat_map(|object| match object {
            Object::Router(router) => &router.routes[..],
            _ => &[],
        });
        routes.map(|route| route.destination.prefix_len()).chain([self.subnet_length()]).collect()
    }

    fn switch(&self, network: Id, mac: Mac, address: IpAddr) -> Option<(Id, &Port)> {
        let takes_any = |port: &Port| {
            port.address_pairs.iter().any(|pair| pair.mac == mac)
                || port.mac == mac && (!port.port_security || !port.address_pairs.is_empty())
        };
        let owner = self
            .bound_on(network)
            .find(|(_, it)| (it.mac, it.fixed_ips[0].address) == (mac, address));
        let mut live = self.bound_on(network).filter(|(_, port)| port.up);
        owner.or_else(|| match self.bound_on(network).find(|(_, port)| port.mac == mac) {
            None => live.find(|(_, port)| takes_any(port)),
            Some(own) => {
                let exact = |port: &Port| {
                    port.address_pairs.iter().find(|it| it.cidr == address.into()).map(|it| it.mac)
                };
                let paired =
                    live.find(|it| exact(it.1).is_some()).filter(|it| exact(it.1) == Some(mac));
                paired.or(Some(own).filter(|(_, port)| port.up && takes_any(port)))
            }
        })
    }

    fn resolve(&self, network: Id, address: IpAddr) -> Option<(Id, &Port, Mac)> {
        let owner = self.bound_on(network).find(|(_, port)| port.fixed_ips[0].address == address);
        owner.map(|(id, port)| (id, port, port.mac)).or_else(|| {
            self.bound_on(network).filter(|(_, port)| port.up).find_map(|(id, port)| {
                let mut pairs =
                    port.address_pairs.iter().filter(|pair| pair.cidr.contains(&address));
                Some((
                    id,
                    port,
                    pairs.find(|pair| pair.cidr.prefix_len() > self.subnet_length())?.mac,
                ))
            })
        })
    }

    /// The length, next hop and interface of the best route that is shorter than `below`, or of that by `next_hop`.
    fn route(
        &self,
        id: Id,
        router: &Router,
        to: IpAddr,
        (below, next_hop): Choice,
    ) -> Option<(u8, IpAddr, &Port)> {
        let towards = |address| {
            let holds = |port: &Port| {
                IpNet::new(port.fixed_ips[0].address, self.subnet_length())
                    .unwrap()
                    .contains(&address)
            };
            self.interfaces()
                .find(|&(router, port)| router == id && holds(port))
                .map(|(_, port)| port)
        };
        if let Some(own) = towards(to).filter(|it| it.fixed_ips[0].address == to) {
            return Some((self.subnet_length(), to, own));
        }
        if let Some((next, out)) = next_hop.and_then(|it| Some((it, towards(it)?))) {
            return Some((below, next, out));
        }
        self.lengths().range(..below).rev().find_map(|&length| {
            let connected = towards(to).filter(|_| length == self.subnet_length());
            let routes = router
                .routes
                .iter()
                .filter(|it| it.destination.prefix_len() == length && it.destination.contains(&to));
            let next = connected.map(|_| to).or(routes
                .map(|route| route.nexthop)
                .filter(|&it| towards(it).is_some())
                .max_by_key(|&it| Route::weight(to, it)))?;
            Some((length, next, towards(next)?))
        })
    }

    /// The `choice` is its first router's.
    fn path(&self, network: Id, mac: Mac, to: IpAddr, ttl: u8, mut choice: Choice) -> Outcome {
        let arrive = |id, port: &Port, link, hops, mtu| {
            port.up.then_some((Some(id), link, hops, mtu)).ok_or(RouteError::Down)
        };
        let Some(mut entry) =
            self.interfaces().find(|(_, it)| (it.network, it.mac) == (network, mac))
        else {
            let (id, port) = self.switch(network, mac, to).ok_or(RouteError::Nobody(to))?;
            return arrive(id, port, None, 0, u16::MAX);
        };
        let mut mtu = u16::MAX;
        for hops in 1.. {
            let (id, entered_at) = (entry.0, entry.1.fixed_ips[0].address);
            let router = match self.objects.get(&id) {
                Some(Object::Router(router)) if router.up && entry.1.up => router,
                _ => return Err(RouteError::Down),
            };
            let (next, out) = match self.route(id, router, to, choice) {
                Some((.., out)) if out.fixed_ips[0].address == to => {
                    return Ok((None, None, hops - 1, mtu));
                }
                _ if hops >= ttl || hops > 32 => return Err(RouteError::Expired(entered_at)),
                None if router.external => return Ok((Some(End::OUTSIDE.port), None, hops, mtu)),
                None => return Err(RouteError::NoRoute(entered_at)),
                Some((.., out)) if !out.up => return Err(RouteError::Down),
                Some((_, next, out)) => (next, out),
            };
            let Some(Object::Network(network)) = self.objects.get(&out.network) else {
                unreachable!()
            };
            (mtu, choice) = (mtu.min(network.mtu), BEST);
            let has_next =
                |port: &Port| (port.network, port.fixed_ips[0].address) == (out.network, next);
            if let Some((id, port, mac)) = self.resolve(out.network, next)
                && (has_next(port) || !self.interfaces().any(|(_, it)| has_next(it)))
            {
                return arrive(id, port, Some(Ethernet::ip(out.mac, mac, to)), hops, mtu);
            }
            entry = self
                .interfaces()
                .find(|(_, port)| has_next(port))
                .ok_or(RouteError::Nobody(next))?;
        }
        unreachable!()
    }
}

fn scenario() -> impl Strategy<Value = (Family, Vec<Edit>)> {
    super::tests::family().prop_flat_map(|family| (Just(family), vec(edit(family), 10..50)))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]
    #[test]
    fn paths_agree_with_the_model(
        (family, edits) in scenario(),
        packets in vec((0..NETWORKS, prop_oneof![1..=ROUTERS, station()], 0..=NETWORKS, station(), prop_oneof![1u8..8, Just(64)]), 40),
    ) {
        let (mut tenant, mut hosts) = (Tenant::new(0), Hosts::default());
        let mut model = Model { family, objects: BTreeMap::new() };
        let networks = (0..NETWORKS).flat_map(|n| {
            let (subnet, cidr) = family.subnet(n);
            let network = Network { up: true, mtu: 1_400 + u16::from(n), ..Default::default() };
            [(id(NETWORK, n), Object::Network(network)), (subnet, Object::Subnet(Subnet { cidr, ..Subnet::default() }))]
        });
        for edit in networks.map(|(id, object)| Edit::Write(id, Some(object.into()))).chain(edits) {
            match edit {
                Edit::Write(id, object) => {
                    let mut entries = Vec::new();
                    put_entry(&mut entries, id, object.as_deref());
                    let update = Update { tenant: TenantId(1), kind: UpdateKind::Snapshot, version: Version(1), entries: &entries };
                    tenant.apply(&update, &mut hosts, |_, _| ());
                    model.objects.remove(&id);
                    model.objects.extend(object.map(|object| (id, *object)));
                }
                Edit::Place(id) => {
                    tenant.ports.learn(id, hosts.intern(binding().host), binding().generation);
                    if let Some(Object::Port(port)) = model.objects.get_mut(&id) {
                        port.binding = Some(binding());
                    }
                }
            }
        }
        for (network, next_hop, to_network, to_station, ttl) in packets {
            let (network, mac, destination) = (id(NETWORK, network), mac(next_hop), family.address(to_network, to_station));
            let lookup = RouteLookup { start: Start::Network(network, mac), destination, ttl };
            let best = model.path(network, mac, destination, ttl, BEST);
            prop_assert_eq!(outcome(tenant.lookup_route(lookup, &mut |_| ())), best, "{:?}", lookup);

            // What the first router would do by each other route, or if all of some length or more were gone.
            let first = model.interfaces().find(|(_, it)| (it.network, it.mac) == (network, mac));
            let routes = match first.and_then(|it| model.objects.get(&it.0)) {
                Some(Object::Router(router)) => &router.routes[..],
                _ => &[],
            };
            let choices = model.lengths().into_iter().rev().flat_map(|length| {
                let matching = routes.iter().filter(|it| it.destination.prefix_len() == length && it.destination.contains(&destination));
                let is_connected = |next: &IpAddr| {
                    let holds = |port: &Port| IpNet::new(port.fixed_ips[0].address, model.subnet_length()).unwrap().contains(next);
                    model.interfaces().any(|(router, port)| first.is_some_and(|it| it.0 == router) && holds(port))
                };
                let next_hops = BTreeSet::from_iter(matching.map(|it| it.nexthop).filter(is_connected));
                next_hops.into_iter().map(Some).chain([None]).map(move |next| (length, next))
            });
            let others = Vec::from_iter(choices.map(|choice| model.path(network, mac, destination, ttl, choice)));
            for peer in (0..VMS).map(|n| id(VM, n)).chain([End::OUTSIDE.port]) {
                let arrives = |path: &Outcome| path.is_ok_and(|path| path.0 == Some(peer));
                let expected = std::iter::once(best).chain(others.iter().copied()).find(arrives).unwrap_or(best);
                prop_assert_eq!(outcome(tenant.lookup_route_to(lookup, peer)), expected, "{:?} to {:?}", lookup, peer);
            }
        }
    }
}
