//! Where packets wait when an agent has more than it can forward at once.
//!
//! Tenants take turns by deficit round robin. Within its turn so do a tenant's ports, a port's [ways](Way), and
//! a way's [lanes](Lane). The deficit is in CPU time, which the caller measures. So whoever floods, or has costly
//! packets, lengthens only their own queue.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use meshgate_model::{Id, ObjectRef, TenantId};

use super::{Lane, Place, Way};

/// Each turn's CPU time, in nanoseconds. A lane's is shorter, since a way can have a thousand.
const QUANTUM: i64 = 50_000;
const LANE_QUANTUM: i64 = 10_000;

/// Within its tenant, a packet of no known flow counts for so many times its cost. So open flows go first, and a
/// flood is taken on no faster than its answers and messages are, but a busy port still opens connections.
const UNKNOWN_COST: u32 = 8;

/// And for so many times its room, because it is soon too late to serve.
const UNKNOWN_ROOM: usize = 16;

/// [Questions](Place::of_question) count for so many times their cost. So they get a ninth of the time at most while
/// any tenant's packets wait, and all of it otherwise.
const QUESTION_COST: u32 = 8;

/// A packet that seems to have cost more than this, and than that for each packet that it has caused,
/// was interrupted. That is not its tenant's fault.
const MAX_COST: Duration = Duration::from_millis(1);
const MAX_COST_PER_OUTPUT: Duration = Duration::from_micros(20);

/// What to charge for a packet that took this long, and caused that many `outputs`.
pub fn chargeable(elapsed: Duration, outputs: u64) -> Duration {
    elapsed.min(MAX_COST + MAX_COST_PER_OUTPUT * outputs.min(u16::MAX.into()) as u32)
}

/// For all tenants together. A packet is refused once the bytes of its tenant, its way and its lane add up to what
/// is still free (Choudhury and Hahne's dynamic threshold). So one flow gets a quarter, and there is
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
type Lanes<T> = Round<Lane, VecDeque<(Queued<T>, usize)>, LANE_QUANTUM>;
type Ways<T> = Round<Way, Lanes<T>>;

/// Packets, by their [`Place`].
pub struct FairQueue<T> {
    tenants: Round<TenantId, Round<Id, Ways<T>>>,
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

    /// How much of a port's waits to go this way.
    pub fn bytes_of(&self, owner: ObjectRef, way: Way) -> usize {
        self.way(owner, way).map_or(0, |it| it.bytes)
    }

    /// Whether one more packet may wait there.
    pub fn has_room(&self, Place { owner, way, lane }: Place) -> bool {
        let tenant = self.tenants.get(owner.tenant).map_or(0, |it| it.bytes);
        let own = self.way(owner, way).and_then(|way| {
            let bytes = way.queue.get(lane).filter(|it| it.bytes > 0)?.bytes;
            Some(way.bytes + if is_known(lane) { bytes } else { bytes * UNKNOWN_ROOM })
        });
        self.bytes + tenant + own.unwrap_or(0) < MAX_BYTES
    }

    /// Ask [`has_room`](Self::has_room) first.
    pub fn push(&mut self, place: Place, context: T, packet: impl Into<Vec<u8>>) {
        self.push_weighted(place, context, packet.into(), 1);
    }

    /// The same for a packet that takes `weight` times its room. A flood that is spread over so many queues then
    /// fills each as soon as it would fill one.
    pub fn push_weighted(&mut self, place: Place, context: T, bytes: Vec<u8>, weight: usize) {
        let (Place { owner, way, lane }, size) =
            (place, (size_of::<Queued<T>>() + bytes.len()) * weight);
        self.bytes += size;
        let ways = self.tenants.grow(owner.tenant, size).grow(owner.id, size);
        let packets = ways.grow(way, size).grow(lane, size);
        // Most lanes never have a second packet, and room for four is more than the allocator keeps at hand.
        packets.reserve_exact(usize::from(packets.is_empty()));
        packets.push_back((Queued { context, bytes }, size));
    }

    /// Charges for work on packets after they were served.
    pub fn charge(&mut self, Place { owner, way, lane }: Place, cost: Duration) {
        if !self.is_empty() {
            let (ports, cost) = (
                self.tenants.charge(owner.tenant, cost * weight_of(owner.tenant)),
                weighted(cost, lane),
            );
            ports.charge(owner.id, cost).charge(way, cost);
        }
    }

    /// Gives `serve` the packet whose turn it is, and charges its owner the time that `serve` returns.
    /// Returns `false` if nothing waits.
    pub fn serve_one(&mut self, serve: impl FnOnce(Queued<T>) -> Duration) -> bool {
        let served = self.tenants.serve(|tenant, ports| {
            let mut cost = Duration::ZERO;
            let serve_lane = |lane, packets: &mut VecDeque<_>| {
                let (packet, bytes) = packets.pop_front()?;
                cost = serve(packet);
                Some(Served { bytes, cost: weighted(cost, lane) })
            };
            let served = ports.serve(|_, ways| ways.serve(|_, lanes| lanes.serve(serve_lane)))?;
            Some(Served { cost: cost * weight_of(tenant), ..served })
        });
        self.shrink(served.map_or(0, |served| served.bytes));
        served.is_some()
    }

    /// Removes a lane's oldest packets, for as long as `is_lost` says so.
    pub fn drop_while(&mut self, place: Place, mut is_lost: impl FnMut(&T) -> bool) {
        let Place { owner, way, lane } = place;
        let drop_from = |packets: &mut VecDeque<(Queued<T>, usize)>| {
            let lost = std::iter::from_fn(|| packets.pop_front_if(|it| is_lost(&it.0.context)));
            lost.map(|(_, size)| size).sum()
        };
        let bytes = self.tenants.shrink(owner.tenant, |ports| {
            ports.shrink(owner.id, |ways| ways.shrink(way, |lanes| lanes.shrink(lane, drop_from)))
        });
        self.shrink(bytes);
    }

    fn way(&self, owner: ObjectRef, way: Way) -> Option<&Member<Lanes<T>>> {
        let ports = &self.tenants.get(owner.tenant)?.queue;
        ports.get(owner.id)?.queue.get(way)
    }

    fn shrink(&mut self, bytes: usize) {
        self.bytes -= bytes;
        if self.is_empty() {
            self.tenants.current = None;
            self.tenants.others.clear();
            self.tenants.order.clear();
        }
    }
}

fn weight_of(tenant: TenantId) -> u32 {
    if tenant == Place::QUESTIONS.tenant { QUESTION_COST } else { 1 }
}

fn weighted(cost: Duration, lane: Lane) -> Duration {
    if is_known(lane) { cost } else { cost * UNKNOWN_COST }
}

fn is_known(lane: Lane) -> bool {
    matches!(lane, Lane::Flow(_))
}

#[derive(Clone, Copy)]
struct Served {
    bytes: usize,
    cost: Duration,
}

/// One level of deficit round robin. A member is in it for as long as it has bytes waiting, or is in debt.
struct Round<K, Q, const TURN: i64 = QUANTUM> {
    /// It is this one's turn. Most rounds have no other, and so allocate nothing.
    current: Option<(K, Member<Q>)>,
    others: BTreeMap<K, Box<Member<Q>>>,
    /// Theirs.
    order: VecDeque<K>,
}

struct Member<Q> {
    queue: Q,
    bytes: usize,
    /// The nanoseconds left of its turn.
    credit: i64,
}

impl<K, Q, const TURN: i64> Default for Round<K, Q, TURN> {
    fn default() -> Self {
        Self { current: None, others: BTreeMap::new(), order: VecDeque::new() }
    }
}

impl<K: Copy + Ord, Q: Default, const TURN: i64> Round<K, Q, TURN> {
    /// The queue to which the caller must add these bytes.
    fn grow(&mut self, key: K, bytes: usize) -> &mut Q {
        let member = self.member(key);
        member.bytes += bytes;
        &mut member.queue
    }

    /// Has `remove` take bytes from a member's queue, and returns how many.
    fn shrink(&mut self, key: K, remove: impl FnOnce(&mut Q) -> usize) -> usize {
        let member = match &mut self.current {
            Some((current, member)) if *current == key => Some(member),
            _ => self.others.get_mut(&key).map(Box::as_mut),
        };
        let Some(member) = member else { return 0 };
        let bytes = remove(&mut member.queue);
        member.bytes -= bytes;
        bytes
    }

    fn charge(&mut self, key: K, cost: Duration) -> &mut Q {
        let member = self.member(key);
        member.credit -= cost.as_nanos() as i64;
        &mut member.queue
    }

    fn get(&self, key: K) -> Option<&Member<Q>> {
        match &self.current {
            Some((current, member)) if *current == key => Some(member),
            _ => self.others.get(&key).map(Box::as_ref),
        }
    }

    fn member(&mut self, key: K) -> &mut Member<Q> {
        let new = || Member { queue: Q::default(), bytes: 0, credit: TURN };
        match self.current.get_or_insert_with(|| (key, new())) {
            (current, member) if *current == key => member,
            _ => self.others.entry(key).or_insert_with(|| {
                self.order.push_back(key);
                new().into()
            }),
        }
    }

    /// Ends the turn of a member that leaves.
    fn remove_current(&mut self) {
        let next = self.order.pop_front().and_then(|key| self.others.remove_entry(&key));
        self.current = next.map(|(key, member)| (key, *member));
    }

    /// Ends the turn of one that stays. It takes the next one's box.
    fn rotate(&mut self) {
        let next = self.order.pop_front().and_then(|key| self.others.remove_entry(&key));
        if let Some(((key, member), (next, mut boxed))) = self.current.as_mut().zip(next) {
            std::mem::swap(member, &mut boxed);
            self.order.push_back(*key);
            self.others.insert(std::mem::replace(key, next), boxed);
        }
    }

    fn serve(&mut self, serve: impl FnOnce(K, &mut Q) -> Option<Served>) -> Option<Served> {
        loop {
            let (key, member) = self.current.as_mut()?;
            if member.credit <= 0 {
                member.credit += TURN;
                self.rotate();
            } else if member.bytes == 0 {
                self.remove_current();
            } else {
                let served = serve(*key, &mut member.queue)?;
                member.credit -= served.cost.as_nanos() as i64;
                member.bytes -= served.bytes;
                if member.bytes == 0 && member.credit > 0 {
                    self.remove_current();
                }
                return Some(served);
            }
        }
    }
}

#[cfg(test)]
#[path = "fair_queue_tests.rs"]
mod tests;
