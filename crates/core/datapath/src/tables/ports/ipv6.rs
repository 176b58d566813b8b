//! Each port's first IPv6 address, in a column beside the rows. So IPv4's rows stay small, and a
//! dual-stack port needs no [`Extras`](super::Extras).

use std::net::Ipv6Addr;

use super::MAX_ROWS_OF_ADDRESS;
use crate::slab::{Index, Slot};

#[derive(Debug)]
pub struct Ipv6Column {
    /// By the row's slot. Zero, or beyond the end, for a port without one.
    addresses: Vec<u128>,
    /// By the address alone, as IPv4's is.
    index: Index,
}

impl Ipv6Column {
    pub fn new(seed: u64) -> Self {
        Self { addresses: Vec::new(), index: Index::seeded(seed) }
    }

    #[inline]
    pub fn get(&self, slot: Slot) -> Option<Ipv6Addr> {
        self.addresses.get(slot as usize).filter(|&&it| it != 0).map(|&it| it.into())
    }

    #[inline]
    pub fn slots_with(&self, address: Ipv6Addr) -> impl Iterator<Item = Slot> {
        let key = address.to_bits();
        self.index.candidates(key).filter(move |&slot| self.addresses[slot as usize] == key)
    }

    /// Returns whether it took the address, which it does for only a few networks of a tenant.
    pub fn insert(&mut self, slot: Slot, address: Ipv6Addr) -> bool {
        if address.is_unspecified() || self.slots_with(address).count() >= MAX_ROWS_OF_ADDRESS {
            return false;
        }
        let (addresses, at) = (&mut self.addresses, slot as usize);
        if at >= addresses.len() {
            // It grows by an eighth, as the rows do.
            let length = at + at / 8 + 2;
            addresses.reserve_exact(length - addresses.len());
            addresses.resize(length, 0);
        }
        addresses[at] = address.to_bits();
        self.index.insert(slot, |slot| addresses[slot as usize]);
        true
    }

    pub fn remove(&mut self, slot: Slot) {
        if let Some(address) = self.addresses.get_mut(slot as usize).filter(|it| **it != 0) {
            self.index.remove(slot, std::mem::take(address));
        }
    }
}
