//! Questions about how a tenant's ports, subnets and routers are joined.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
};

use ipnet::IpNet;
use meshgate_model::Id;
use smallvec::SmallVec;

use super::{Key, Port, Router, Subnet, Tenant};

const LOWEST: IpAddr = IpAddr::V4(Ipv4Addr::UNSPECIFIED);
const HIGHEST: IpAddr = IpAddr::V6(Ipv6Addr::from_bits(u128::MAX));

/// Some subnets, each with the routers on it that do source NAT.
pub(crate) type SnatRouters = BTreeMap<Id, SmallVec<[Id; 1]>>;

impl Tenant {
    /// The routers on which this port needs NAT ranges: none before its first binding.
    pub fn snat_routers(&self, port: &Port) -> SmallVec<[Id; 1]> {
        self.snat_routers_with(port, &mut SnatRouters::new())
    }

    /// The same, looking only at the subnets that are not `known` yet.
    pub(crate) fn snat_routers_with(
        &self,
        port: &Port,
        known: &mut SnatRouters,
    ) -> SmallVec<[Id; 1]> {
        let translates = |(_, router): &(Id, &Router)| router.object.external && router.object.snat;
        let mut routers = SmallVec::<[Id; 1]>::new();
        for ip in
            port.object.fixed_ips.iter().filter(|ip| ip.address.is_ipv4() && port.needs_ranges())
        {
            let find = || self.routers_on(ip.subnet).filter(translates).map(|(id, _)| id).collect();
            routers.extend_from_slice(known.entry(ip.subnet).or_insert_with(find));
        }
        routers.sort_unstable();
        routers.dedup();
        routers
    }

    /// The routers that have an interface on `subnet`.
    pub fn routers_on(&self, subnet: Id) -> impl Iterator<Item = (Id, &Router)> {
        let ids = self.find::<Port>(Key::InterfaceOn(subnet)).filter_map(|(_, p)| p.object.router);
        ids.filter_map(|id| Some((id, self.get(id)?)))
    }

    /// The ports with an address on `subnet`, once for each such address, lowest first.
    pub fn ports_on(&self, subnet: Id) -> impl Iterator<Item = Id> + '_ {
        self.scan(Key::Address(subnet, LOWEST)..=Key::Address(subnet, HIGHEST)).map(|(_, id)| id)
    }

    /// Those addresses.
    pub(crate) fn addresses_on(&self, subnet: Id) -> impl Iterator<Item = IpAddr> + '_ {
        let keys = self.scan(Key::Address(subnet, LOWEST)..=Key::Address(subnet, HIGHEST));
        keys.filter_map(|(key, _)| if let Key::Address(_, it) = key { Some(it) } else { None })
    }

    /// A router's interfaces, each once for each of its addresses.
    pub fn interfaces(&self, router: Id) -> impl Iterator<Item = (Id, &Port)> {
        self.scan(Key::Interface(router, LOWEST)..=Key::Interface(router, HIGHEST))
            .filter_map(|(_, id)| Some((id, self.get(id)?)))
    }

    /// A subnet on `router` that shares an address with `range`.
    pub(crate) fn connected_subnet(&self, router: Id, range: IpNet) -> Option<(Id, &Subnet)> {
        self.overlapping(
            range,
            |address| Key::Interface(router, address),
            |key, port| {
                let mut ips = self.get::<Port>(port)?.object.fixed_ips.iter();
                Some(ips.find(|ip| Key::Interface(router, ip.address) == key)?.subnet)
            },
        )
    }

    /// A network's subnets of one IP version, lowest first.
    pub(crate) fn subnets_of(
        &self,
        network: Id,
        version: u8,
    ) -> impl Iterator<Item = (Id, &Subnet)> {
        let (first, last) = match version {
            4 => (LOWEST, Ipv4Addr::BROADCAST.into()),
            _ => (Ipv6Addr::UNSPECIFIED.into(), HIGHEST),
        };
        let found = self.scan(Key::SubnetAt(network, first)..=Key::SubnetAt(network, last));
        found.filter_map(|(_, id)| Some((id, self.get(id)?)))
    }

    /// A subnet of a network or a subnet pool that shares an address with `range`.
    pub fn subnet_within(&self, parent: Id, range: IpNet) -> Option<(Id, &Subnet)> {
        self.overlapping(range, |address| Key::SubnetAt(parent, address), |_, id| Some(id))
    }

    /// The subnets searched are disjoint and each is indexed by an address inside it, so only
    /// the two entries nearest to `range` can overlap it.
    fn overlapping(
        &self,
        range: IpNet,
        key: impl Fn(IpAddr) -> Key,
        subnet_of: impl Fn(Key, Id) -> Option<Id>,
    ) -> Option<(Id, &Subnet)> {
        let start = range.network();
        let below = self.scan(key(LOWEST)..=key(start)).next_back();
        let above = self.scan(key(start)..=key(HIGHEST)).next();
        let nearest = below.into_iter().chain(above).filter_map(|(key, id)| subnet_of(key, id));
        nearest.filter_map(|id| Some((id, self.get::<Subnet>(id)?))).find(|(_, subnet)| {
            subnet.object.cidr.contains(&start) || range.contains(&subnet.object.cidr.network())
        })
    }
}
