//! What was decided for the first fragment of a datagram, so that its later ones can follow.
//!
//! Only the first fragment has ports, and nothing is reassembled. This is a cache, not connection
//! state: losing it loses the datagrams in flight and no more. Hosts and gateways both use it.

use std::{
    collections::{BTreeMap, VecDeque},
    net::IpAddr,
};

use meshgate_wire::packet::PacketMeta;

use crate::conntrack::Millis;

/// How long after its first fragment a datagram's others may come.
const LIFETIME: Millis = 2_000;

/// What the fragments of one datagram share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Datagram {
    identification: u32,
    source: IpAddr,
    destination: IpAddr,
    protocol: u8,
}

impl Datagram {
    pub fn of(packet: &PacketMeta) -> Self {
        let PacketMeta { key, identification, .. } = *packet;
        let (source, destination, protocol) = (key.source, key.destination, key.protocol);
        Self { identification, source, destination, protocol }
    }
}

/// It remembers `CAPACITY` datagrams. One more replaces the oldest.
#[derive(Debug)]
pub struct FragmentTable<K, V, const CAPACITY: usize> {
    /// Each with the time of its first fragment.
    entries: BTreeMap<K, (V, Millis)>,
    order: VecDeque<K>,
}

impl<K, V, const CAPACITY: usize> Default for FragmentTable<K, V, CAPACITY> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), order: VecDeque::new() }
    }
}

impl<K: Copy + Ord, V: Copy, const CAPACITY: usize> FragmentTable<K, V, CAPACITY> {
    pub fn insert(&mut self, key: K, value: V, now: Millis) {
        let replaced = self.entries.insert(key, (value, now));
        if replaced.is_none() {
            self.order.push_back(key);
        }
        if self.order.len() > CAPACITY
            && let Some(oldest) = self.order.pop_front()
        {
            self.entries.remove(&oldest);
        }
        debug_assert_eq!(self.entries.len(), self.order.len());
    }

    pub fn get(&self, key: K, now: Millis) -> Option<V> {
        let &(value, at) = self.entries.get(&key)?;
        (now <= at + LIFETIME).then_some(value)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&K) -> bool) {
        self.entries.retain(|key, _| is_kept(key));
        self.order.retain(is_kept);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_lasts_until_it_is_old_or_crowded_out() {
        let mut table = FragmentTable::<char, u8, 2>::default();
        for (key, value, now) in [('a', 1, 0), ('b', 2, 0), ('b', 3, 10), ('c', 4, 20)] {
            table.insert(key, value, now);
        }
        for (key, now, expected) in
            [('a', 20, None), ('b', 2_010, Some(3)), ('b', 2_011, None), ('c', 2_011, Some(4))]
        {
            assert_eq!(table.get(key, now), expected, "{key} at {now}");
        }
    }
}
