//! The compact tables, edited update by update, against plain scans of the objects.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
};

use ipnet::IpNet;
use meshgate_model::{
    Binding, FixedIp, Generation, HostId, HostRef, Id, Mac, Network, Object, Port, Route, Router,
    Subnet, TenantId, Version,
};
use meshgate_wire::stream::{Update, UpdateKind, put_entry};
use proptest::{collection::vec, option, prelude::*};

use super::{Destination, Hosts, RouteLookup, Start, Tenant};

const ROUTER: Id = Id(1);
const NETWORKS: u8 = 3;

/// Each network has a subnet of each family, and each station an address in both.
#[derive(Clone, Copy, Debug)]
pub struct Family {
    is_ipv4: bool,
}

impl Family {
    const BOTH: [Self; 2] = [Self { is_ipv4: true }, Self { is_ipv4: false }];

    pub fn address(self, network: u8, station: u8) -> IpAddr {
        let v6 = Ipv6Addr::new(0xfd00, 0, 0, network.into(), 0, 0, 0, station.into());
        if self.is_ipv4 { Ipv4Addr::new(10, 0, network, station).into() } else { v6.into() }
    }

    pub fn subnet(self, network: u8) -> (Id, IpNet) {
        let (kind, length) = if self.is_ipv4 { (3, 24) } else { (6, 64) };
        (id(kind, network), IpNet::new(self.address(network, 0), length).unwrap())
    }
}

pub fn family() -> impl Strategy<Value = Family> {
    any::<bool>().prop_map(|is_ipv4| Family { is_ipv4 })
}

/// Networks and ports whose ids differ only in the high half, which the rows do not hold.
pub fn id(kind: u64, number: u8) -> Id {
    Id(u64::from(number) << 40 | kind)
}

fn port(network: u8, stations: &[u8]) -> Port {
    let ip = |family: Family, station| FixedIp {
        subnet: family.subnet(network).0,
        address: family.address(network, station),
    };
    let fixed_ips = stations
        .iter()
        .flat_map(|&station| Family::BOTH.map(|family| ip(family, station)))
        .collect();
    Port { network: id(2, network), mac: Mac([2; 6]), fixed_ips, up: true, ..Port::default() }
}

/// Port `n` may have stations `10 + n` and `20 + n`, so no two have the same address.
fn edit() -> impl Strategy<Value = (Id, Option<Object>)> {
    let vm = (
        0u8..6,
        option::weighted(0.8, (0..NETWORKS, 0usize..3, option::weighted(0.8, 0u64..3), 0u64..3)),
    );
    let vm = vm.prop_map(|(n, fields)| {
        let object = fields.map(|(network, addresses, host, group)| {
            let host = host
                .map(|id| HostRef { id: HostId(id), tunnel: ([127, 0, 0, 1], id as u16).into() });
            let binding = host.map(|host| Binding { host, generation: Generation(1 << 40) });
            let port = port(network, &[10 + n, 20 + n][..addresses]);
            Object::Port(Port { binding, groups: [Id(group)][..].into(), ..port })
        });
        (id(5, n), object)
    });
    let interface = (0..NETWORKS, option::weighted(0.8, Just(()))).prop_map(|(n, present)| {
        (id(4, n), present.map(|()| Object::Port(Port { router: Some(ROUTER), ..port(n, &[1]) })))
    });
    let host_bits = prop_oneof![3 => 0u8..=12, 1 => 62u8..=68];
    let route = (any_address(), host_bits, 0..NETWORKS, 10u8..16).prop_map(
        |(to, host_bits, n, station)| {
            let length = IpNet::from(to).prefix_len().saturating_sub(host_bits);
            let nexthop = Family { is_ipv4: to.is_ipv4() }.address(n, station);
            Route { destination: IpNet::new(to, length).unwrap().trunc(), nexthop }
        },
    );
    let router = vec(route, 0..12).prop_map(|mut routes| {
        routes.sort();
        routes.dedup_by_key(|route| route.destination);
        (
            ROUTER,
            Some(Object::Router(Router {
                qos_policy: None,
                is_uplink: false,
                public_address: None,
                up: true,
                external: true,
                snat: true,
                routes,
                unknown: Default::default(),
            })),
        )
    });
    prop_oneof![4 => vm, 2 => interface, 1 => router]
}

fn any_address() -> impl Strategy<Value = IpAddr> {
    (family(), 0..NETWORKS + 2, 8u8..28)
        .prop_map(|(family, network, station)| family.address(network, station))
}

/// The port that the router sends to, the outside's id, or nothing.
fn route_slowly(objects: &BTreeMap<Id, Object>, to: IpAddr) -> Option<Id> {
    let Some(Object::Router(router)) = objects.get(&ROUTER) else { return None };
    let subnet = |network| Family { is_ipv4: to.is_ipv4() }.subnet(network).1;
    let is_connected = |ip: IpAddr| {
        (0..NETWORKS).any(|n| subnet(n).contains(&ip) && objects.contains_key(&id(4, n)))
    };
    let routes = router.routes.iter().filter(|route| route.destination.contains(&to));
    let routes = routes.map(|route| (route.destination.prefix_len(), route.nexthop));
    // Of two with the same length, the connected one comes last and wins.
    let routes =
        routes.chain([(subnet(0).prefix_len(), to)]).filter(|&(_, next)| is_connected(next));
    let Some((_, next)) = routes.max_by_key(|&(length, _)| length) else { return Some(Id::SECRET) };
    let has_it =
        |port: &Port| port.binding.is_some() && port.fixed_ips.iter().any(|ip| ip.address == next);
    objects
        .iter()
        .find(|(_, object)| matches!(object, Object::Port(port) if has_it(port)))
        .map(|(&id, _)| id)
}

proptest! {
    #[test]
    fn lookups_and_routes_agree_with_a_scan_after_every_update(
        updates in vec(vec(edit(), 1..6), 1..20),
        destinations in vec(any_address(), 60),
    ) {
        let (mut tenant, mut hosts, mut objects) = (Tenant::new(0), Hosts::default(), BTreeMap::new());
        for edits in updates {
            // Networks come last, as they may in a merged update.
            let networks = (0..NETWORKS).flat_map(|n| {
                let subnets = Family::BOTH.map(|family| family.subnet(n));
                let subnets = subnets.map(|(id, cidr)| (id, Object::Subnet(Subnet { cidr, ..Subnet::default() })));
                let network = Network { up: true, mtu: 1400, ..Default::default() };
                subnets.into_iter().chain([(id(2, n), Object::Network(network))])
            });
            let mut entries = Vec::new();
            for (id, object) in edits.into_iter().chain(networks.map(|(id, object)| (id, Some(object)))) {
                put_entry(&mut entries, id, object.as_ref());
                objects.remove(&id);
                objects.extend(object.map(|object| (id, object)));
            }
            let update = Update { tenant: TenantId(1), kind: UpdateKind::Snapshot, version: Version(1), entries: &entries };
            tenant.apply(&update, &mut hosts, |_, _| ());

            for id in (0..6).map(|n| id(5, n)) {
                let fast = tenant.ports.get(id).map(|port| (port.binding(&hosts), port.groups()));
                let slow = objects.get(&id).map(|object| match object {
                    Object::Port(port) => (port.binding, &port.groups[..]),
                    _ => unreachable!(),
                });
                prop_assert_eq!(fast, slow);
            }
            for &destination in &destinations {
                let path = tenant.lookup_route(RouteLookup { start: Start::Outside(ROUTER), destination, ttl: 64 }, &mut |_| ());
                let fast = path.ok().map(|path| path.destination).and_then(Destination::peer);
                prop_assert_eq!(fast, route_slowly(&objects, destination));
            }
        }
    }
}
