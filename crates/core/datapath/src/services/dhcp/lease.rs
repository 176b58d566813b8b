//! What a port is given: its own options, or else its subnet's, or else the operator's.

use std::{
    iter,
    net::{IpAddr, Ipv4Addr},
};

use ipnet::IpNet;
use meshgate_model::{DhcpOption, Port, Route, Subnet};
use meshgate_wire::{
    packet::v4,
    proxy::{METADATA, RESOLVER},
};

use super::option;

/// Neutron's default.
const LEASE_SECONDS: u32 = 86_400;

const TIMES: [u8; 3] = [option::LEASE_TIME, option::RENEWAL_TIME, option::REBINDING_TIME];

/// What a lease has unless its port or its subnet says otherwise.
#[derive(Clone, Copy, Debug, Default)]
pub struct Defaults<'a> {
    /// The name servers.
    pub resolvers: &'a [Ipv4Addr],
    /// The `dns_domain` of the port, or else of its network.
    pub own_domain: Option<&'a str>,
    /// The domain of a guest that uses its host's resolver, and has no other.
    pub cloud_domain: &'a str,
    /// Whether the host serves metadata and DNS, which the guest then needs routes to.
    pub has_proxy: bool,
    /// Whether the network is a physical one, on whose subnets the host has no address.
    pub is_bridged: bool,
}

/// A port's address, and all that goes with it.
#[derive(Clone, Debug)]
pub struct Lease<'a> {
    /// Its fixed IP on the subnet.
    pub address: Ipv4Addr,
    /// The address that answers come from, and that the client sends its renewals to.
    pub server: Ipv4Addr,
    /// The network's MTU.
    pub mtu: u16,
    /// The same, unless that is off the subnet. A lease from another host may name either.
    server_on_subnet: Ipv4Addr,
    subnet: Subnet,
    options: &'a [DhcpOption],
    defaults: Defaults<'a>,
}

impl<'a> Lease<'a> {
    /// For the port's `address` on `subnet`. `None` if either has DHCP off.
    pub fn new(
        port: &'a Port,
        (address, subnet): (IpAddr, Subnet),
        mtu: u16,
        defaults: Defaults<'a>,
    ) -> Option<Self> {
        let options = port.detail.as_ref().map_or(&[][..], |detail| &detail.dhcp_options);
        if !subnet.dhcp || options.iter().any(|it| it.code == DhcpOption::DISABLED) {
            return None;
        }
        let (address, server_on_subnet) = (v4(address)?, v4(server_address(port, &subnet))?);
        let is_off_subnet = defaults.is_bridged && defaults.has_proxy;
        let server = if is_off_subnet { METADATA.0 } else { server_on_subnet };
        Some(Self { address, server, mtu, server_on_subnet, subnet, options, defaults })
    }

    /// Whether a client may send its renewals there.
    pub fn is_server(&self, address: Ipv4Addr) -> bool {
        address == self.server || address == self.server_on_subnet
    }

    /// Whether a packet for this address is for every station of the subnet.
    pub fn is_broadcast(&self, address: Ipv4Addr) -> bool {
        address.is_broadcast() || self.subnet.cidr.broadcast() == address
    }

    /// The routes that its guest has by it, besides that to its subnet. The next hop 0.0.0.0 is the link itself.
    pub fn routes(&self) -> Vec<Route> {
        let encoded = self.classless_routes();
        if encoded.is_empty() {
            return Vec::from_iter(self.default_route());
        }
        let mut rest = &encoded[..];
        Vec::from_iter(iter::from_fn(|| {
            let length = *rest.split_off_first()?;
            let given = rest.split_off(..usize::from(length.div_ceil(8)))?;
            let mut network = [0; 4];
            network.get_mut(..given.len())?.copy_from_slice(given);
            let nexthop = <[u8; 4]>::try_from(rest.split_off(..4)?).ok()?.into();
            Some(Route { destination: IpNet::new(network.into(), length).ok()?, nexthop })
        }))
    }

    /// The same without what a guest can best do without, and then without any of the host's defaults.
    pub(super) fn shorter(&self) -> [Self; 2] {
        // A default route leads to the proxy too.
        let has_proxy = self.defaults.has_proxy && self.routers().is_empty();
        let fewer = Defaults { cloud_domain: "", has_proxy, ..self.defaults };
        let none = Defaults { resolvers: &[], has_proxy: false, ..fewer };
        [fewer, none].map(|defaults| Self { defaults, ..self.clone() })
    }

    /// The server to boot from, or zeros.
    pub(super) fn next_server(&self) -> [u8; 4] {
        self.own(DhcpOption::NEXT_SERVER).and_then(|it| it.try_into().ok()).unwrap_or_default()
    }

    /// The options that say how long it lasts.
    pub(super) fn times(&self) -> impl Iterator<Item = (u8, Vec<u8>)> {
        let default =
            |code| (code == option::LEASE_TIME).then(|| LEASE_SECONDS.to_be_bytes().into());
        let time =
            move |code| Some((code, self.own(code).map(Vec::from).or_else(|| default(code))?));
        TIMES.into_iter().filter_map(time)
    }

    /// All its other options. An empty one is withheld.
    pub(super) fn settings(&self) -> Vec<(u8, Vec<u8>)> {
        let routers = self.routers();
        let mtu = self.own(option::MTU).map_or(self.mtu.to_be_bytes().into(), Vec::from);
        let mut all = vec![
            (option::NETMASK, octets(v4(self.subnet.cidr.netmask()))),
            (option::ROUTER, octets(routers.iter().copied())),
            (option::DNS, octets(self.name_servers())),
            (option::MTU, mtu),
            (option::CLASSLESS_ROUTES, self.classless_routes()),
            (option::DOMAIN, self.own(option::DOMAIN).unwrap_or(self.domain().as_bytes()).into()),
        ];
        for DhcpOption { code, value } in self.options {
            let is_special = *code == DhcpOption::NEXT_SERVER || TIMES.contains(code);
            if !is_special && all.iter().all(|it| it.0 != *code) {
                all.push((*code, value.clone()));
            }
        }
        all
    }

    fn own(&self, code: u8) -> Option<&'a [u8]> {
        self.options.iter().find(|own| own.code == code).map(|own| &own.value[..])
    }

    /// The port's own list, or else `others`. In Neutron, 0.0.0.0 stands for none.
    fn addresses(&self, code: u8, others: impl Iterator<Item = IpAddr>) -> Vec<Ipv4Addr> {
        let mut all: Vec<_> = match self.own(code) {
            Some(bytes) => bytes.as_chunks::<4>().0.iter().map(|&it| it.into()).collect(),
            None => others.filter_map(v4).collect(),
        };
        all.retain(|it: &Ipv4Addr| !it.is_unspecified());
        all
    }

    fn routers(&self) -> Vec<Ipv4Addr> {
        let by_route = self.subnet.host_routes.iter().find(|it| is_default(it));
        let router = self.subnet.gateway.or(by_route.map(|route| route.nexthop));
        self.addresses(option::ROUTER, router.into_iter())
    }

    fn name_servers(&self) -> Vec<Ipv4Addr> {
        let defaults = if self.subnet.dns.is_empty() { self.defaults.resolvers } else { &[] };
        let defaults = defaults.iter().map(|&it| it.into());
        self.addresses(option::DNS, self.subnet.dns.iter().copied().chain(defaults))
    }

    fn domain(&self) -> &'a str {
        let uses_host = || self.name_servers().contains(&RESOLVER.0);
        let of_cloud = || uses_host().then_some(self.defaults.cloud_domain);
        self.defaults.own_domain.or_else(of_cloud).unwrap_or_default()
    }

    /// The subnet's routes, and an on-link one to each of the host's services, which depends on no other address.
    fn listed_routes(&self) -> Vec<Route> {
        let has_own_router = self.own(option::ROUTER).is_some();
        let given = self.subnet.host_routes.iter().filter(|it| !(has_own_router && is_default(it)));
        // CirrOS cannot add those. Unless its default route leads by the server, a wider one does.
        let needs_hop = !self.defaults.is_bridged && self.routers().first() != Some(&self.server);
        let wider =
            needs_hop.then(|| (IpNet::new_assert(METADATA.0.into(), 30).trunc(), self.server));
        let on_link =
            [METADATA.0, RESOLVER.0].map(|it| (IpAddr::V4(it).into(), Ipv4Addr::UNSPECIFIED));
        let services = wider
            .into_iter()
            .chain(on_link)
            .filter(|it| {
                self.defaults.has_proxy && given.clone().all(|own| own.destination != it.0)
            })
            .map(|(destination, nexthop)| Route { destination, nexthop: nexthop.into() });
        given.clone().copied().chain(services).collect()
    }

    fn default_route(&self) -> Option<Route> {
        Some(Route { destination: IpNet::default(), nexthop: (*self.routers().first()?).into() })
    }

    /// A client that gets these ignores the router option, so they repeat the default route (RFC 3442).
    fn classless_routes(&self) -> Vec<u8> {
        if let Some(own) = self.own(option::CLASSLESS_ROUTES) {
            return own.into();
        }
        let routes = self.listed_routes();
        let default =
            self.default_route().filter(|_| !routes.is_empty() && !routes.iter().any(is_default));
        let mut value = Vec::new();
        for route in routes.iter().chain(&default) {
            if let (IpNet::V4(net), Some(nexthop)) = (route.destination, v4(route.nexthop)) {
                value.push(net.prefix_len());
                value.extend(&net.network().octets()[..net.prefix_len().div_ceil(8).into()]);
                value.extend(nexthop.octets());
            }
        }
        value
    }
}

/// The subnet's gateway, or else its first address. Any will do that the guest can reach and does not
/// have itself, because the guest's own host takes the renewals that are sent there.
fn server_address(port: &Port, subnet: &Subnet) -> IpAddr {
    let is_ports = |address: &IpAddr| {
        port.fixed_ips.iter().any(|ip| ip.address == *address)
            || port.address_pairs.iter().any(|pair| pair.cidr == IpNet::from(*address))
    };
    let gateway = subnet.gateway.filter(|it| subnet.cidr.contains(it));
    let mut all = gateway.into_iter().chain(subnet.cidr.hosts());
    all.find(|it| !is_ports(it)).unwrap_or(subnet.cidr.network())
}

fn is_default(route: &Route) -> bool {
    route.destination.prefix_len() == 0
}

fn octets(addresses: impl IntoIterator<Item = Ipv4Addr>) -> Vec<u8> {
    addresses.into_iter().flat_map(|it| it.octets()).collect()
}
