//! Where packets wait when an agent has more than it can forward at once.
//!
//! Tenants take turns by deficit round robin, and within its turn so do a tenant's ports. The deficit
//! is in CPU time, which the caller measures. So a tenant that floods, or whose packets are costly,
//! lengthens only its own queue.

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    time::Duration,
};

use meshgate_model::{Id, ObjectRef, TenantId};

/// Each turn's CPU time, in nanoseconds.
const QUANTUM: i64 = 50_000;

/// A packet that seems to have cost more than this, and than that for each packet that it has caused,
/// was interrupted. That is not its tenant's fault.
const MAX_COST: Duration = Duration::from_millis(1);
const MAX_COST_PER_OUTPUT: Duration = Duration::from_micros(20);

/// What to charge for a packet that took this long, and caused that many `outputs`.
pub fn chargeable(elapsed: Duration, outputs: u64) -> Duration {
    elapsed.min(MAX_COST + MAX_COST_PER_OUTPUT * outputs.min(u16::MAX.into()) as u32)
}

/// For all tenants together. A packet is refused once its tenant's bytes and its port's add up to what
/// is still free (Choudhury and Hahne's dynamic threshold). So one port gets a third, and there is
/// always room for one that has nothing waiting.
const MAX_BYTES: usize = 16 << 20;

/// A packet that waits.
#[derive(Debug)]
pub struct Queued<T> {
    /// What the caller needs in order to process it.
    pub context: T,
    /// The packet.
    pub bytes: Vec<u8>,
}

/// Each packet is with the bytes that it counts for.
type PortQueue<T> = VecDeque<(Queued<T>, usize)>;

/// Packets, by the port that answers for them.
pub struct FairQueue<T> {
    tenants: Round<TenantId, Round<Id, PortQueue<T>>>,
    bytes: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { tenants: Round::default(), bytes: 0 }
    }
}

impl<T> FairQueue<T> {
    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// Whether a port has packets waiting.
    pub fn holds(&self, owner: ObjectRef) -> bool {
        let tenant = self.tenants.members.get(&owner.tenant);
        tenant.and_then(|it| it.queue.members.get(&owner.id)).is_some_and(|port| port.bytes > 0)
    }

    /// Whether a port may have one more packet waiting.
    pub fn has_room(&self, owner: ObjectRef) -> bool {
        let tenant = self.tenants.members.get(&owner.tenant);
        let port = tenant.and_then(|tenant| tenant.queue.members.get(&owner.id));
        self.bytes + tenant.map_or(0, |it| it.bytes) + port.map_or(0, |it| it.bytes) < MAX_BYTES
    }

    /// Ask [`has_room`](Self::has_room) first.
    pub fn push(&mut self, owner: ObjectRef, context: T, packet: impl Into<Vec<u8>>) {
        self.push_weighted(owner, context, packet.into(), 1);
    }

    /// The same for a packet that takes `weight` times its room. A flood that is spread over so many queues then
    /// fills each as soon as it would fill one.
    pub fn push_weighted(&mut self, owner: ObjectRef, context: T, bytes: Vec<u8>, weight: usize) {
        let size = (size_of::<Queued<T>>() + bytes.len()) * weight;
        self.bytes += size;
        let queue = self.tenants.grow(owner.tenant, size).grow(owner.id, size);
        queue.push_back((Queued { context, bytes }, size));
    }

    /// Charges a port for work on its packets after they were served.
    pub fn charge(&mut self, owner: ObjectRef, cost: Duration) {
        if !self.is_empty() {
            let tenant = self.tenants.member(owner.tenant);
            tenant.credit -= cost.as_nanos() as i64;
            tenant.queue.member(owner.id).credit -= cost.as_nanos() as i64;
        }
    }

    /// Gives `serve` the packet whose turn it is, and charges its owner the time that `serve` returns.
    /// Returns `false` if nothing waits.
    pub fn serve_one(&mut self, serve: impl FnOnce(Queued<T>) -> Duration) -> bool {
        let served = self.tenants.serve(|ports| {
            ports.serve(|packets| {
                let (packet, bytes) = packets.pop_front()?;
                Some(Served { bytes, cost: serve(packet) })
            })
        });
        self.shrink(served.map_or(0, |served| served.bytes));
        served.is_some()
    }

    /// Removes a port's oldest packets, for as long as `is_lost` says so.
    pub fn drop_while(&mut self, owner: ObjectRef, mut is_lost: impl FnMut(&T) -> bool) {
        let Some(tenant) = self.tenants.members.get_mut(&owner.tenant) else { return };
        let Some(port) = tenant.queue.members.get_mut(&owner.id) else { return };
        let lost = std::iter::from_fn(|| port.queue.pop_front_if(|it| is_lost(&it.0.context)));
        let bytes = lost.map(|(_, size)| size).sum();
        port.bytes -= bytes;
        tenant.bytes -= bytes;
        self.shrink(bytes);
    }

    fn shrink(&mut self, bytes: usize) {
        self.bytes -= bytes;
        if self.is_empty() {
            self.tenants.members.clear();
            self.tenants.order.clear();
        }
    }
}

#[derive(Clone, Copy)]
struct Served {
    bytes: usize,
    cost: Duration,
}

/// One level of deficit round robin. A member is in it for as long as it has bytes waiting, or is in debt.
struct Round<K, Q> {
    members: BTreeMap<K, Member<Q>>,
    /// It is the turn of the first.
    order: VecDeque<K>,
}

struct Member<Q> {
    queue: Q,
    bytes: usize,
    /// The nanoseconds left of its turn.
    credit: i64,
}

impl<K, Q> Default for Round<K, Q> {
    fn default() -> Self {
        Self { members: BTreeMap::new(), order: VecDeque::new() }
    }
}

impl<K: Copy + Ord, Q: Default> Round<K, Q> {
    /// The queue to which the caller must add these bytes.
    fn grow(&mut self, key: K, bytes: usize) -> &mut Q {
        let member = self.member(key);
        member.bytes += bytes;
        &mut member.queue
    }

    fn member(&mut self, key: K) -> &mut Member<Q> {
        self.members.entry(key).or_insert_with(|| {
            self.order.push_back(key);
            Member { queue: Q::default(), bytes: 0, credit: QUANTUM }
        })
    }

    fn serve(&mut self, serve: impl FnOnce(&mut Q) -> Option<Served>) -> Option<Served> {
        loop {
            let Entry::Occupied(mut entry) = self.members.entry(*self.order.front()?) else {
                return None;
            };
            let member = entry.get_mut();
            if member.credit <= 0 {
                member.credit += QUANTUM;
                self.order.rotate_left(1);
                continue;
            }
            if member.bytes == 0 {
                entry.remove();
                self.order.pop_front();
                continue;
            }
            let served = serve(&mut member.queue)?;
            member.credit -= served.cost.as_nanos() as i64;
            member.bytes -= served.bytes;
            if member.bytes == 0 && member.credit > 0 {
                entry.remove();
                self.order.pop_front();
            }
            return Some(served);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn port(tenant: u64, id: u64) -> ObjectRef {
        ObjectRef { tenant: TenantId(tenant), id: Id(id) }
    }

    #[test]
    fn tenants_and_then_ports_get_equal_cpu_time() {
        // Each port, with what one of its packets costs in microseconds.
        let ports = [
            (port(1, 1), 1),
            (port(1, 2), 30),
            (port(1, 3), 5),
            (port(2, 1), 200),
            (port(3, 9), 2),
        ];
        let (mut queue, mut used) = (FairQueue::default(), [0u64; 5]);
        for (index, &(owner, _)) in ports.iter().enumerate() {
            (0..20_000).for_each(|_| queue.push(owner, index, []));
        }
        while used.iter().sum::<u64>() < 90_000 {
            queue.serve_one(|Queued { context: index, .. }| {
                used[index] += ports[index].1;
                Duration::from_micros(ports[index].1)
            });
        }
        assert_eq!(used.map(|micros| (micros + 500) / 1_000), [10, 10, 10, 30, 30]);
    }

    #[test]
    fn a_tenant_pays_for_a_costly_packet_although_its_queue_is_then_empty() {
        let (mut queue, mut used) = (FairQueue::default(), [0, 0]);
        (0..100_000).for_each(|_| queue.push(port(2, 1), 1, []));
        while used[1] < 50_000 {
            if !queue.holds(port(1, 1)) {
                queue.push(port(1, 1), 0, []);
            }
            queue.serve_one(|Queued { context: index, .. }| {
                used[index] += [1_000, 2][index];
                Duration::from_micros([1_000, 2][index])
            });
        }
        assert!(used[0] <= used[1] + 1_000, "{used:?}");
    }

    #[test]
    fn a_flood_from_many_ports_neither_refuses_nor_delays_a_bystander() {
        let mut queue = FairQueue::default();
        for id in 0..100 {
            while queue.has_room(port(1, id)) {
                queue.push(port(1, id), false, [0; 1_400]);
            }
        }
        assert!(queue.bytes <= MAX_BYTES / 2 + 1_500);
        assert!(queue.has_room(port(2, 1)));
        queue.push(port(2, 1), true, [0; 1_400]);
        let (mut waited, mut is_served) = (Duration::ZERO, false);
        while !is_served {
            queue.serve_one(|packet| {
                (is_served, waited) = (packet.context, waited + Duration::from_micros(10));
                Duration::from_micros(10)
            });
        }
        assert!(waited <= Duration::from_micros(60), "{waited:?}");
    }

    #[test]
    fn each_ports_packets_keep_their_order_and_all_room_comes_back() {
        let (mut queue, mut last) = (FairQueue::default(), BTreeMap::new());
        for number in 0..1_000 {
            let owner = port(number % 3, number % 7);
            queue.push(owner, (owner, number), vec![0; number as usize]);
        }
        let mut serve = |Queued { context: (owner, number), .. }| {
            assert!(last.insert(owner, number) < Some(number));
            Duration::from_micros(number)
        };
        assert_eq!((0..).take_while(|_| queue.serve_one(&mut serve)).count(), 1_000);
        assert!(queue.is_empty() && queue.tenants.members.is_empty());
    }
}
