//! A bounded queue of packets that would be dropped only because something is late: config, a
//! migration, a first fragment. Hosts and gateways both use it.

use std::collections::BTreeMap;

use meshgate_model::TenantId;

use crate::{DropCounts, DropReason, time::Time};

/// How much may wait. A tenant's own bytes and packets count `weight` more times against the totals.
/// So with a weight of 1 it may hold as much as is still free, and no tenant can keep another out.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub bytes: usize,
    pub packets: usize,
    pub weight: usize,
    /// So that no one port or datagram takes all of its tenant's room.
    pub packets_per_key: usize,
}

/// A packet that waits. It counts against the limit of its `key`.
#[derive(Debug)]
pub struct Waiting<K, C> {
    pub key: K,
    pub tenant: TenantId,
    /// What its owner needs in order to process it again.
    pub context: C,
    pub bytes: Vec<u8>,
    /// When it is dropped, and under which reason that is counted.
    pub deadline: Time,
    pub reason: DropReason,
}

type Numbered<K, C> = (u64, Waiting<K, C>);

impl<K, C> Waiting<K, C> {
    fn cost(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }
}

#[derive(Debug)]
pub struct Pending<K, C> {
    /// Those of each key, oldest first, and numbered as they came.
    packets: BTreeMap<K, Vec<Numbered<K, C>>>,
    len: usize,
    next_number: u64,
    /// The bytes and the packets of each.
    tenants: BTreeMap<TenantId, (usize, usize)>,
    bytes: usize,
    next_deadline: Option<Time>,
}

impl<K, C> Default for Pending<K, C> {
    fn default() -> Self {
        Self {
            packets: BTreeMap::new(),
            len: 0,
            next_number: 0,
            tenants: BTreeMap::new(),
            bytes: 0,
            next_deadline: None,
        }
    }
}

impl<K: Copy + Ord, C> Pending<K, C> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn count(&self, key: K) -> usize {
        self.packets.get(&key).map_or(0, Vec::len)
    }

    pub fn has_room(&self, key: K, tenant: TenantId, limits: Limits) -> bool {
        let (bytes, packets) = self.tenants.get(&tenant).copied().unwrap_or_default();
        self.bytes + limits.weight * bytes < limits.bytes
            && self.len() + limits.weight * packets < limits.packets
            && self.count(key) < limits.packets_per_key
    }

    /// Ask [`has_room`](Self::has_room) first, before the packet is copied.
    pub fn push(&mut self, packet: Waiting<K, C>) {
        (self.len, self.next_number) = (self.len + 1, self.next_number + 1);
        self.bytes += packet.cost();
        let (bytes, packets) = self.tenants.entry(packet.tenant).or_default();
        (*bytes, *packets) = (*bytes + packet.cost(), *packets + 1);
        self.next_deadline = Some(self.next_deadline.unwrap_or(Time::NEVER).min(packet.deadline));
        let same_key = self.packets.entry(packet.key).or_insert_with(|| Vec::with_capacity(1));
        same_key.push((self.next_number, packet));
    }

    /// Removes the packets that are `wanted`, and returns them oldest first.
    pub fn take(&mut self, wanted: impl Fn(&Waiting<K, C>) -> bool) -> Vec<Waiting<K, C>> {
        let mut taken = Vec::new();
        self.packets.retain(|_, packets| {
            taken.extend(packets.extract_if(.., |(_, packet)| wanted(packet)));
            !packets.is_empty()
        });
        taken.sort_unstable_by_key(|(number, _)| *number);
        self.next_deadline = self.iter().map(|packet| packet.deadline).min();
        self.release(taken)
    }

    /// The same for one key. It looks at no other, so a long queue does not slow its own emptying.
    pub fn take_key(&mut self, key: K) -> Vec<Waiting<K, C>> {
        let taken = self.packets.remove(&key).unwrap_or_default();
        self.release(taken)
    }

    fn iter(&self) -> impl Iterator<Item = &Waiting<K, C>> {
        self.packets.values().flatten().map(|(_, packet)| packet)
    }

    fn release(&mut self, taken: Vec<Numbered<K, C>>) -> Vec<Waiting<K, C>> {
        self.len -= taken.len();
        for (_, packet) in &taken {
            self.bytes -= packet.cost();
            match self.tenants.get_mut(&packet.tenant) {
                Some((bytes, packets @ 2..)) => {
                    (*bytes, *packets) = (*bytes - packet.cost(), *packets - 1)
                }
                _ => _ = self.tenants.remove(&packet.tenant),
            }
        }
        if self.packets.is_empty() {
            *self = Self::default();
        }
        taken.into_iter().map(|(_, packet)| packet).collect()
    }

    /// Drops the packets whose time is up.
    #[inline]
    pub fn expire(&mut self, now: Time, drops: &mut DropCounts) {
        self.take_expired(now).iter().for_each(|packet| drops.count(packet.reason));
    }

    #[inline]
    pub fn take_expired(&mut self, now: Time) -> Vec<Waiting<K, C>> {
        match self.next_deadline.is_some_and(|deadline| now >= deadline) {
            true => self.take(|packet| now >= packet.deadline),
            false => Vec::new(),
        }
    }

    /// Before this, [`expire`](Self::expire) has nothing to drop.
    pub fn deadline(&self) -> Option<Time> {
        self.next_deadline
    }

    /// What [`expire`](Self::expire) would count.
    pub fn overdue(&self, now: Time) -> impl Iterator<Item = DropReason> {
        self.iter().filter(move |packet| now >= packet.deadline).map(|it| it.reason)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    fn filled(packets: &[(char, Time)]) -> Pending<char, ()> {
        let mut pending = Pending::default();
        for &(key, deadline) in packets {
            let (bytes, reason) = (vec![0; 1_000], DropReason::NotHere);
            pending.push(Waiting {
                key,
                tenant: TenantId(key.into()),
                context: (),
                bytes,
                deadline,
                reason,
            });
        }
        pending
    }

    #[test]
    fn each_limit_holds_by_itself() {
        let pending = filled(&[('a', Time(1)), ('a', Time(1)), ('b', Time(1))]);
        for (key, bytes, packets, packets_per_key, has_room) in [
            ('a', 9_000, 4, 3, true),
            ('a', 3_000, 4, 3, false),
            ('a', 9_000, 3, 3, false),
            ('a', 9_000, 4, 2, false),
            ('b', 9_000, 4, 2, true),
        ] {
            let limits = Limits { bytes, packets, weight: 0, packets_per_key };
            assert_eq!(
                pending.has_room(key, TenantId(key.into()), limits),
                has_room,
                "{key} {limits:?}"
            );
        }
    }

    #[test]
    fn a_tenant_that_holds_all_the_packets_it_may_leaves_room_for_the_next() {
        for (bytes, packets) in [(70_000, 1_000), (1 << 20, 64)] {
            let limits = Limits { bytes, packets, weight: 1, packets_per_key: 1_000 };
            let mut held = Vec::new();
            for key in ['a', 'b', 'c'] {
                while filled(&held).has_room(key, TenantId(key.into()), limits) {
                    held.push((key, Time(1)));
                }
            }
            let counts = ['a', 'b', 'c'].map(|key| filled(&held).count(key) / 4);
            assert_eq!(counts, [8, 4, 2]);
        }
    }

    #[test]
    fn one_keys_packets_are_taken_without_a_look_at_the_others() {
        static LOOKS: AtomicUsize = AtomicUsize::new(0);
        #[derive(Clone, Copy, Eq, PartialOrd)]
        #[allow(clippy::derive_ord_xor_partial_ord)]
        struct Key(u32);
        impl PartialEq for Key {
            fn eq(&self, other: &Self) -> bool {
                self.cmp(other).is_eq()
            }
        }
        impl Ord for Key {
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                LOOKS.fetch_add(1, Relaxed);
                self.0.cmp(&other.0)
            }
        }
        let (mut pending, reason) = (Pending::default(), DropReason::Unproved);
        for key in (0..4_000).map(Key) {
            let (tenant, deadline) = (TenantId(1), Time(1));
            pending.push(Waiting { key, tenant, context: (), bytes: Vec::new(), deadline, reason });
        }
        LOOKS.store(0, Relaxed);
        assert_eq!((pending.take_key(Key(7)).len(), pending.len()), (1, 3_999));
        assert!(LOOKS.load(Relaxed) < 100);
    }

    #[test]
    fn packets_leave_in_order_and_give_their_room_back() {
        let mut pending =
            filled(&[('a', Time(30)), ('b', Time(10)), ('a', Time(20)), ('b', Time(40))]);
        let mut drops = DropCounts::default();
        pending.expire(Time(10), &mut drops);
        assert_eq!((drops.get(DropReason::NotHere), pending.count('b')), (1, 1));
        let taken = pending.take(|packet| packet.key == 'a');
        assert!(taken.iter().map(|packet| packet.deadline).eq([Time(30), Time(20)]));
        assert_eq!((pending.count('a'), pending.next_deadline), (0, Some(Time(40))));
    }
}
