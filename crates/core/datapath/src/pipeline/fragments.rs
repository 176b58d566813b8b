//! Later fragments have no ports, so they follow the verdict on their first. Nothing is reassembled.

use std::{
    collections::{BTreeMap, VecDeque},
    net::IpAddr,
};

use meshgate_model::Id;
use meshgate_wire::packet::PacketMeta;

use crate::conntrack::{Millis, PortIndex, Side};

/// The most datagrams remembered. One more replaces the oldest.
const MAX_DATAGRAMS: usize = 1_024;

/// How long after its first fragment a datagram's others may come.
const FRAGMENT_LIFE: Millis = 2_000;

type Key = (PortIndex, bool, IpAddr, IpAddr, u8, u32);

/// What was decided for a first fragment.
#[derive(Clone, Copy, Debug)]
pub struct First {
    pub peer: Id,
    /// The VM's address, after any translation.
    pub address: IpAddr,
    at: Millis,
}

#[derive(Debug, Default)]
pub struct Fragments {
    firsts: BTreeMap<Key, First>,
    order: VecDeque<Key>,
}

impl Fragments {
    /// `packet` is not yet translated, and `address` is what the VM's address will become.
    pub fn remember(
        &mut self,
        (port_index, side): (PortIndex, Side),
        packet: &PacketMeta,
        (peer, address): (Id, IpAddr),
        now: Millis,
    ) {
        let key = key(port_index, side, packet);
        if self.firsts.insert(key, First { peer, address, at: now }).is_none() {
            self.order.push_back(key);
        }
        if self.order.len() > MAX_DATAGRAMS
            && let Some(oldest) = self.order.pop_front()
        {
            self.firsts.remove(&oldest);
        }
    }

    pub fn find(
        &self,
        port_index: PortIndex,
        side: Side,
        packet: &PacketMeta,
        now: Millis,
    ) -> Option<First> {
        let first = self.firsts.get(&key(port_index, side, packet));
        first.filter(|first| now <= first.at + FRAGMENT_LIFE).copied()
    }

    /// Before an owner's number goes to another port.
    pub fn forget(&mut self, port_index: PortIndex) {
        self.firsts.retain(|key, _| key.0 != port_index);
        self.order.retain(|key| key.0 != port_index);
    }
}

fn key(port_index: PortIndex, side: Side, packet: &PacketMeta) -> Key {
    let PacketMeta { key, identification, .. } = *packet;
    (port_index, side == Side::Vm, key.source, key.destination, key.protocol, identification)
}
