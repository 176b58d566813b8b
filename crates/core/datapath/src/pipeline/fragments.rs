//! Later fragments have no ports, so they follow the verdict on their first.
//!
//! A gateway folds the identifications of a VM on a shared address into a few hundred. So the host numbers
//! such datagrams in turn, and a number comes again as late as it can, whatever the VM had chosen.

use std::{collections::BTreeMap, hash::BuildHasher, net::IpAddr};

use foldhash::quality::FixedState;
use meshgate_model::{Id, TenantId};
use meshgate_wire::packet::PacketMeta;

use crate::{
    conntrack::{PortIndex, Side},
    fragments::{Datagram, FragmentTable},
    time::Time,
};

/// The most datagrams that a host remembers.
const MAX_DATAGRAMS: usize = 1_024;

/// Destinations that hash to the same counter share it, and their numbers then come again sooner.
const COUNTERS_PER_PORT: usize = 64;

/// A local port, whether its VM sent the datagram, and the datagram.
type Key = (PortIndex, bool, Datagram);

/// What was decided for a first fragment.
#[derive(Clone, Copy, Debug)]
pub struct First {
    pub peer: Id,
    /// The VM's address, after any translation.
    pub address: IpAddr,
    /// The datagram's new identification, if it got one.
    pub number: Option<u16>,
    /// Its source and destination ports, before any translation.
    pub ports: (u16, u16),
}

#[derive(Debug, Default)]
pub struct Fragments {
    firsts: FragmentTable<Key, First, MAX_DATAGRAMS>,
    counters: BTreeMap<PortIndex, [u16; COUNTERS_PER_PORT]>,
    hasher: FixedState,
}

impl Fragments {
    /// With another `seed`, a later process does not begin with the same numbers.
    pub fn new(seed: u64) -> Self {
        Self { hasher: FixedState::with_seed(seed), ..Self::default() }
    }

    /// The identification for the next datagram that a port sends to that destination.
    pub fn next_number(&mut self, port_index: PortIndex, packet: &PacketMeta) -> u16 {
        let hash =
            self.hasher.hash_one((port_index.0, packet.key.destination, packet.key.protocol));
        let counters = self.counters.entry(port_index).or_insert([0; COUNTERS_PER_PORT]);
        let counter = &mut counters[hash as usize % COUNTERS_PER_PORT];
        *counter = counter.wrapping_add(1);
        counter.wrapping_add((hash >> 48) as u16)
    }

    /// `packet` is not yet translated.
    pub fn remember(
        &mut self,
        (tenant, port_index, side): (TenantId, PortIndex, Side),
        packet: &PacketMeta,
        first: First,
        now: Time,
    ) {
        self.firsts.insert(tenant, key(port_index, side, packet), first, now);
    }

    pub fn find(
        &self,
        port_index: PortIndex,
        side: Side,
        packet: &PacketMeta,
        now: Time,
    ) -> Option<First> {
        self.firsts.get(key(port_index, side, packet), now)
    }

    /// Call it before a port's index goes to another port.
    pub fn forget(&mut self, port_index: PortIndex) {
        self.counters.remove(&port_index);
        self.firsts.retain(|key| key.0 != port_index);
    }
}

fn key(port_index: PortIndex, side: Side, packet: &PacketMeta) -> Key {
    (port_index, side == Side::Vm, Datagram::of(packet))
}
