//! Router interfaces: where routers meet subnets. These rows are also each router's connected routes.

use std::{
    hash::Hash,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
};

use meshgate_model::{Id, Mac};

use super::prefixes::{Address, Lengths};
use crate::{
    Prefetch,
    slab::{Index, Slab, Slot},
};

/// One address of a router's port.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interface<A = IpAddr> {
    pub port: Id,
    pub router: Id,
    pub network: Id,
    pub address: A,
    /// The prefix length of its subnet.
    pub length: u8,
    pub mac: Mac,
    pub up: bool,
}

impl<A: Copy> Interface<A> {
    fn with_address<B>(&self, address: B) -> Interface<B> {
        let Self { port, router, network, length, mac, up, .. } = *self;
        Interface { port, router, network, address, length, mac, up }
    }
}

impl<A: Address> Interface<A> {
    fn route(&self) -> (Id, A, u8) {
        (self.router, self.address.network(self.length), self.length)
    }

    fn of_any_family(&self) -> Interface {
        self.with_address(self.address.into())
    }
}

/// The interfaces of all of a tenant's routers.
#[derive(Debug)]
pub struct Interfaces {
    v4: Rows<Ipv4Addr>,
    v6: Option<Box<Rows<Ipv6Addr>>>,
    /// The prefix length of every subnet that was ever attached.
    pub lengths: Lengths,
    seed: u64,
}

impl Interfaces {
    pub fn new(seed: u64) -> Self {
        Self { v4: Rows::new(seed), v6: None, lengths: Lengths::default(), seed }
    }

    pub fn add(&mut self, interface: Interface) {
        match interface.address {
            IpAddr::V4(ip) => self.v4.add(interface.with_address(ip)),
            IpAddr::V6(ip) => self
                .v6
                .get_or_insert_with(|| Box::new(Rows::new(self.seed)))
                .add(interface.with_address(ip)),
        }
        self.lengths.insert(interface.length);
    }

    pub fn prefetch(&self, cache: &impl Prefetch) {
        self.v4.rows.prefetch(cache);
    }

    pub fn has(&self, port: Id) -> bool {
        self.v4.has(port) || self.v6.as_ref().is_some_and(|it| it.has(port))
    }

    /// Removes every address of a port.
    pub fn remove(&mut self, port: Id) {
        self.v4.remove(port);
        if let Some(v6) = &mut self.v6 {
            v6.remove(port);
        }
    }

    /// The interface that takes a frame for `mac`, which carries a packet for `destination`. If the
    /// port has several addresses of that family, it is the one with the lowest.
    #[inline(always)]
    pub fn with_mac(&self, network: Id, mac: Mac, destination: IpAddr) -> Option<Interface> {
        match destination {
            IpAddr::V4(_) => self.v4.with_mac(network, mac).map(Interface::of_any_family),
            IpAddr::V6(_) => self.v6.as_ref()?.with_mac(network, mac).map(Interface::of_any_family),
        }
    }

    /// The interface on a network that has this address.
    pub fn with_address(&self, network: Id, address: IpAddr) -> Option<Interface> {
        match address {
            IpAddr::V4(ip) => self.v4.with_address(network, ip).map(Interface::of_any_family),
            IpAddr::V6(ip) => {
                self.v6.as_ref()?.with_address(network, ip).map(Interface::of_any_family)
            }
        }
    }

    /// The interfaces on a network that are of the same family as `first`, in order from that address up.
    pub fn on_network(&self, network: Id, first: IpAddr) -> impl Iterator<Item = Interface> {
        let (v4, v6) = match first {
            IpAddr::V4(ip) => (Some(self.v4.on_network_from(network, ip)), None),
            IpAddr::V6(ip) => (None, self.v6.as_ref().map(|it| it.on_network_from(network, ip))),
        };
        let v6 = v6.into_iter().flatten().map(Interface::of_any_family);
        v4.into_iter().flatten().map(Interface::of_any_family).chain(v6)
    }

    /// The router's interface on the subnet of this length that holds `address`.
    #[inline(always)]
    pub fn connected(&self, router: Id, address: IpAddr, length: u8) -> Option<Interface> {
        match address {
            _ if !self.lengths.contains(length) => None,
            IpAddr::V4(ip) => self.v4.connected(router, ip, length).map(Interface::of_any_family),
            IpAddr::V6(ip) => {
                self.v6.as_ref()?.connected(router, ip, length).map(Interface::of_any_family)
            }
        }
    }
}

/// Those of one address family.
#[derive(Debug)]
struct Rows<A> {
    rows: Slab<Interface<A>>,
    by_port: Index,
    by_mac: Index,
    by_route: Index,
    /// Sorted by network and address, so that it also lists the interfaces on a network.
    by_address: Vec<Slot>,
}

impl<A: Address> Rows<A> {
    fn new(seed: u64) -> Self {
        let (by_mac, by_route) = (Index::seeded(seed), Index::seeded(seed));
        Self {
            rows: Slab::default(),
            by_port: Index::default(),
            by_mac,
            by_route,
            by_address: Vec::new(),
        }
    }

    fn add(&mut self, interface: Interface<A>) {
        let slot = self.rows.insert(interface);
        self.by_address
            .insert(self.place_of((interface.network, interface.address, interface.port)), slot);
        let rows = &self.rows;
        self.by_port.insert(slot, |slot| rows[slot].port);
        self.by_mac.insert(slot, |slot| mac_key(rows[slot].network, rows[slot].mac));
        self.by_route.insert(slot, |slot| rows[slot].route());
    }

    fn has(&self, port: Id) -> bool {
        self.by_port.find(port, |slot| self.rows[slot].port == port).is_some()
    }

    fn remove(&mut self, port: Id) {
        while let Some(slot) = self.by_port.find(port, |slot| self.rows[slot].port == port) {
            let row = self.rows[slot];
            let first = self.place_of((row.network, row.address, port));
            let offset = self.by_address[first..].iter().position(|&other| other == slot);
            debug_assert!(offset.is_some(), "{row:?} is not indexed by its address");
            if let Some(offset) = offset {
                self.by_address.remove(first + offset);
            }
            self.by_port.remove(slot, port);
            self.by_mac.remove(slot, mac_key(row.network, row.mac));
            self.by_route.remove(slot, row.route());
            self.rows.release(slot);
        }
    }

    /// Where a row with this network, address and port is or belongs in `by_address`.
    fn place_of(&self, key: (Id, A, Id)) -> usize {
        self.by_address.partition_point(|&slot| {
            let row = &self.rows[slot];
            (row.network, row.address, row.port) < key
        })
    }

    /// The interfaces on a network, in the order of their addresses, starting at `first`.
    fn on_network_from(&self, network: Id, first: A) -> impl Iterator<Item = &Interface<A>> {
        let slots = &self.by_address[self.place_of((network, first, Id(0)))..];
        slots.iter().map(|&slot| &self.rows[slot]).take_while(move |row| row.network == network)
    }

    /// The rows that may have this key.
    fn candidates<'a>(
        &'a self,
        index: &'a Index,
        key: impl Hash,
    ) -> impl Iterator<Item = &'a Interface<A>> {
        let few = self.rows.few();
        let indexed = few.is_none().then(|| index.candidates(key)).into_iter().flatten();
        few.unwrap_or_default().iter().chain(indexed.map(|slot| &self.rows[slot]))
    }

    fn with_mac(&self, network: Id, mac: Mac) -> Option<&Interface<A>> {
        let rows = self.candidates(&self.by_mac, mac_key(network, mac));
        rows.filter(|row| (row.network, row.mac) == (network, mac)).min_by_key(|row| row.address)
    }

    fn with_address(&self, network: Id, address: A) -> Option<&Interface<A>> {
        self.on_network_from(network, address).next().filter(|row| row.address == address)
    }

    fn connected(&self, router: Id, address: A, length: u8) -> Option<&Interface<A>> {
        let route = (router, address.network(length), length);
        let rows = self.candidates(&self.by_route, route);
        rows.filter(|row| row.route() == route).min_by_key(|row| (!row.up, row.address))
    }
}

/// Two words hash faster than an array of bytes.
fn mac_key(network: Id, Mac([a, b, c, d, e, f]): Mac) -> (Id, u64) {
    (network, u64::from_le_bytes([a, b, c, d, e, f, 0, 0]))
}
