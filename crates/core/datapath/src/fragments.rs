//! What was decided for the first fragment of a datagram, so that its later ones can follow.
//!
//! Only the first fragment has ports, and nothing is reassembled. This is a cache, not connection
//! state: losing it loses the datagrams in flight and no more. Hosts and gateways both use it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::IpAddr,
};

use meshgate_model::TenantId;
use meshgate_wire::packet::PacketMeta;

use crate::time::{Millis, Time};

/// How long after its first fragment a datagram's others may come.
pub const LIFETIME: Millis = Millis(2_000);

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
        let (source, destination) = (key.source, key.destination);
        // IPv6's later fragments may name an extension header instead.
        let protocol = if source.is_ipv4() { key.protocol } else { 0 };
        Self { identification, source, destination, protocol }
    }
}

/// It remembers `CAPACITY` datagrams. One more replaces the oldest of the tenant that has the most.
#[derive(Debug)]
pub struct FragmentTable<K, V, const CAPACITY: usize> {
    /// Each with the time of its first fragment.
    entries: BTreeMap<K, (V, Time)>,
    /// Each tenant's, oldest first.
    orders: BTreeMap<TenantId, VecDeque<K>>,
    /// The same tenants, by how many they have.
    sizes: BTreeSet<(usize, TenantId)>,
    /// When a full table next forgets all that has expired.
    next_sweep: Time,
}

impl<K, V, const CAPACITY: usize> Default for FragmentTable<K, V, CAPACITY> {
    fn default() -> Self {
        Self {
            entries: BTreeMap::new(),
            orders: BTreeMap::new(),
            sizes: BTreeSet::new(),
            next_sweep: Time::ZERO,
        }
    }
}

impl<K: Copy + Ord, V: Copy, const CAPACITY: usize> FragmentTable<K, V, CAPACITY> {
    pub fn insert(&mut self, tenant: TenantId, key: K, value: V, now: Time) {
        if self.entries.insert(key, (value, now)).is_none() {
            self.edit(tenant, |order| order.push_back(key));
        }
        if self.entries.len() > CAPACITY && now >= self.next_sweep {
            self.next_sweep = now + LIFETIME;
            self.entries.retain(|_, &mut (_, at)| now <= at + LIFETIME);
            self.drop_missing_keys();
        }
        if self.entries.len() > CAPACITY
            && let Some(&(_, largest)) = self.sizes.last()
            && let Some(oldest) = self.edit(largest, VecDeque::pop_front)
        {
            self.entries.remove(&oldest);
        }
    }

    pub fn get(&self, key: K, now: Time) -> Option<V> {
        let &(value, at) = self.entries.get(&key)?;
        (now <= at + LIFETIME).then_some(value)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&K) -> bool) {
        self.entries.retain(|key, _| is_kept(key));
        self.drop_missing_keys();
    }

    fn drop_missing_keys(&mut self) {
        self.orders.retain(|_, order| {
            order.retain(|key| self.entries.contains_key(key));
            !order.is_empty()
        });
        self.sizes = self.orders.iter().map(|(&tenant, order)| (order.len(), tenant)).collect();
    }

    fn edit<T>(&mut self, tenant: TenantId, change: impl FnOnce(&mut VecDeque<K>) -> T) -> T {
        let mut order = self.orders.remove(&tenant).unwrap_or_default();
        self.sizes.remove(&(order.len(), tenant));
        let result = change(&mut order);
        if !order.is_empty() {
            self.sizes.insert((order.len(), tenant));
            self.orders.insert(tenant, order);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_lasts_until_it_is_old_or_crowded_out() {
        let mut table = FragmentTable::<char, u8, 2>::default();
        for (key, value, now) in [('a', 1, 0), ('b', 2, 0), ('b', 3, 10), ('c', 4, 20)] {
            table.insert(TenantId(1), key, value, Time(now));
        }
        for (key, now, expected) in
            [('a', 20, None), ('b', 2_010, Some(3)), ('b', 2_011, None), ('c', 2_011, Some(4))]
        {
            assert_eq!(table.get(key, Time(now)), expected, "{key} at {now}");
        }
    }

    #[test]
    fn a_flood_of_first_fragments_crowds_out_only_its_own_tenants() {
        let mut table = FragmentTable::<u64, (), 100>::default();
        // These have expired, so they must not count as tenants that need room.
        (1_000..1_100).for_each(|key| table.insert(TenantId(key), key, (), Time::ZERO));
        (0..40).for_each(|key| table.insert(TenantId(1), key, (), Time(5_000)));
        (100..900).for_each(|key| table.insert(TenantId(2), key, (), Time(5_000)));
        assert!((0..40).chain(840..900).all(|key| table.get(key, Time(5_000)).is_some()));
        assert_eq!(table.entries.len(), 100);
    }
}
