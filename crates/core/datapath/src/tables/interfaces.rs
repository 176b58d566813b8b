//! Where routers meet subnets. These rows are also each router's connected routes.

use std::net::Ipv4Addr;

use meshgate_model::{Id, Mac};

use super::prefix;
use crate::slab::{Index, Slab};

/// One address of a router's port.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interface {
    pub port: Id,
    pub router: Id,
    pub network: Id,
    pub address: Ipv4Addr,
    /// Of its subnet.
    pub length: u8,
    pub mac: Mac,
    pub up: bool,
}

impl Interface {
    fn route(&self) -> (Id, u32, u8) {
        (self.router, prefix(self.address, self.length), self.length)
    }
}

#[derive(Debug, Default)]
pub struct Interfaces {
    rows: Slab<Interface>,
    by_port: Index,
    by_network: Index,
    by_route: Index,
    /// Bit `n` is set if a subnet of length `n` was ever attached.
    pub lengths: u64,
}

impl Interfaces {
    pub fn add(&mut self, interface: Interface) {
        let slot = self.rows.insert(interface);
        let rows = &self.rows;
        self.by_port.insert(slot, |slot| rows[slot].port);
        self.by_network.insert(slot, |slot| rows[slot].network);
        self.by_route.insert(slot, |slot| rows[slot].route());
        self.lengths |= 1 << interface.length;
    }

    /// Removes every address of a port.
    pub fn remove(&mut self, port: Id) {
        while let Some(slot) = self.by_port.find(port, |slot| self.rows[slot].port == port) {
            let row = self.rows[slot];
            self.by_port.remove(slot, port);
            self.by_network.remove(slot, row.network);
            self.by_route.remove(slot, row.route());
            self.rows.release(slot);
        }
    }

    /// The interface on a network that `matches`; of several, the one with the lowest address.
    pub fn on(&self, network: Id, matches: impl Fn(&Interface) -> bool) -> Option<&Interface> {
        let rows = self.by_network.candidates(network).map(|slot| &self.rows[slot]);
        rows.filter(|row| row.network == network && matches(row)).min_by_key(|row| row.address)
    }

    /// The router's interface on the subnet of this length that holds `address`.
    pub fn connected(&self, router: Id, address: Ipv4Addr, length: u8) -> Option<&Interface> {
        if self.lengths & 1 << length == 0 {
            return None;
        }
        let route = (router, prefix(address, length), length);
        let rows = self.by_route.candidates(route).map(|slot| &self.rows[slot]);
        rows.filter(|row| row.route() == route).min_by_key(|row| (!row.up, row.address))
    }
}
