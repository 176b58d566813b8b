//! The bytes and packets of each port, in memory that outlives the process.
//!
//! A meter only rises, and stays when its port leaves. API servers add up the rises of all hosts'
//! meters, so neither a restart nor a move needs any step here.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr},
    sync::atomic::{
        AtomicU64,
        Ordering::{Relaxed, Release},
    },
    time::Duration,
};

use meshgate_model::{Id, ObjectRef, TenantId};
use meshgate_wire::{
    admin::{ListenerMeter, Traffic},
    ledger::{Continuity, Meter, Scope},
    offload::Tail,
};
use smallvec::SmallVec;

use crate::{
    FlowMemory, PersistentMemory, Prefetch,
    conntrack::{PortIndex, Side},
};

/// These fit in one answer to a relay.
pub const MAX_METERS: usize = 8_191;

/// The size of a table with that room.
pub const METER_BYTES: usize = (MAX_METERS + 1) * PLACE_WORDS * 8;

/// Until the host is lent that, as in a simulation.
const HEAP_BYTES: usize = 64 * PLACE_WORDS * 8;

/// A meter that has counted nothing for this long is not reported, and its place may be taken.
const KEPT_SECONDS: u64 = 7 * 86_400;

/// A meter is one cache line. The first line is the header.
type Line = [AtomicU64; 8];

/// Who pays for a place's meter: that meter's birth, and its project's own tenant. These follow the last
/// line, so a table without them only grows, and a release without them only cuts them off.
type Payer = [AtomicU64; 2];
const PLACE_WORDS: usize = (size_of::<Line>() + size_of::<Payer>()) / 8;

/// When it began, in microseconds. Zero in a free place, and written last.
const BORN: usize = 0;
const TENANT: usize = 1;
const PORT: usize = 2;
/// Its scope above [`SECOND_BITS`], and when it last counted in those.
const SCOPE: usize = 3;
const TOTALS: usize = 4;
const SECOND_BITS: u32 = 30;
const SECONDS: u64 = (1 << SECOND_BITS) - 1;

/// The header's words. A meter's id is the table's plus its birth, which no two share.
const LAYOUT: usize = 0;
const TABLE_ID: usize = 1;
const LAST_PLACE: usize = 2;
const LAST_BORN: usize = 3;
/// One more than the last second in which an evicted meter counted.
const EVICTED: usize = 4;
const THIS_LAYOUT: u64 = 1;

/// The scope of a load balancer's listener, which has a line as a port does.
const LISTENER: u64 = 3 << 32;

pub enum ListenerEvent {
    Opened,
    Refused,
    /// From this side of a member's flow, and of this length.
    Packet(Side, usize, Tail),
}

pub struct Meters {
    words: PersistentMemory,
    /// By port index: where its meters were last found. Each use checks that.
    hints: Vec<[u16; 4]>,
    places: BTreeMap<(ObjectRef, u64), u16>,
    /// What the tail of the burst in hand adds, if it leaves with its head: place, word, bytes and packets.
    tails: SmallVec<[(u16, usize, usize, u16); 3]>,
    /// How many meters have lost their place early.
    pub evictions: u64,
}

/// The scope of traffic with the outside, under this public address.
#[inline]
pub fn outside(address: IpAddr) -> Scope {
    match address {
        IpAddr::V4(address) => Scope::Ipv4(address),
        IpAddr::V6(_) => Scope::Ipv6,
    }
}

/// What a copy of a table holds.
pub struct CopiedMeters {
    /// The table's id.
    pub table: u64,
    /// With their ages when the last of them counted.
    pub ports: Vec<Meter>,
    /// Those of load balancers.
    pub listeners: Vec<ListenerMeter>,
}

/// Reads a copy of a table.
pub fn meters_in_copy(bytes: &[u8]) -> CopiedMeters {
    let words = FlowMemory::heap_words(METER_BYTES);
    words
        .iter()
        .zip(bytes.as_chunks().0)
        .for_each(|(word, &it)| word.store(u64::from_ne_bytes(it), Relaxed));
    let meters = Meters::open(PersistentMemory::Heap(words), 0);
    let last = meters.in_use().map(|(_, line)| line[SCOPE].load(Relaxed) & SECONDS).max();
    let listeners = meters.places.keys().filter(|it| it.1 == LISTENER);
    CopiedMeters {
        table: meters.words[TABLE_ID].load(Relaxed),
        ports: meters.read(None, Duration::from_secs(last.unwrap_or_default())),
        listeners: listeners.filter_map(|it| meters.listener_meter(it.0)).collect(),
    }
}

impl Meters {
    pub fn on_heap(seed: u64) -> Self {
        Self::open(PersistentMemory::Heap(FlowMemory::heap_words(HEAP_BYTES)), seed)
    }

    pub fn open(words: PersistentMemory, seed: u64) -> Self {
        let fits = words[LAST_PLACE].load(Relaxed) < (words.len() / PLACE_WORDS) as u64;
        if words[LAYOUT].load(Relaxed) != THIS_LAYOUT || !fits {
            for (word, value) in [
                (LAST_PLACE, 0),
                (LAST_BORN, 0),
                (EVICTED, 0),
                (TABLE_ID, seed),
                (LAYOUT, THIS_LAYOUT),
            ] {
                words[word].store(value, Release);
            }
        }
        let (hints, places, tails) = Default::default();
        let mut meters = Self { words, hints, places, tails, evictions: 0 };
        meters.places = meters.in_use().map(|(place, line)| (key_of(line), place)).collect();
        meters
    }

    /// Counts a packet that this side has sent. Call [`end_burst`](Self::end_burst) once it has left.
    #[inline(always)]
    pub fn count(
        &mut self,
        (port, index): (ObjectRef, PortIndex),
        (scope, sender): (Scope, Side),
        (bytes, tail): (usize, Tail),
        now: Duration,
        payer: impl FnOnce() -> Option<TenantId>,
    ) {
        let (scope, way) = match scope {
            Scope::Inside => (1 << 32, 0),
            Scope::Ipv6 => (2 << 32, 1),
            Scope::Ipv4(address) => (address.to_bits().into(), 2 + address.to_bits() as usize % 2),
        };
        let mut place = self.hints.get(index.as_usize()).map_or(0, |hints| hints[way]);
        let mut line = self.line(place);
        if place == 0 || key_of(line) != (port, scope) {
            place = self.find_or_add((port, scope), (index, way), payer(), now);
            line = self.line(place);
        }
        line[SCOPE].store(scope << SECOND_BITS | now.as_secs() & SECONDS, Relaxed);
        let word = TOTALS + if sender == Side::Vm { 0 } else { 2 };
        add(line, word, bytes, 1);
        if !tail.is_empty() {
            self.tails.push((place, word, tail.length_behind(bytes), tail.segments));
        }
    }

    /// The same for a listener. Its line has connections and refusals where a port's has packets.
    pub fn count_listener(&mut self, listener: ObjectRef, event: ListenerEvent, now: Duration) {
        let place = self.place_of((listener, LISTENER), now);
        self.line(place)[SCOPE].store(LISTENER << SECOND_BITS | now.as_secs() & SECONDS, Relaxed);
        match event {
            ListenerEvent::Opened => add(self.line(place), TOTALS, 0, 1),
            ListenerEvent::Refused => add(self.line(place), TOTALS + 2, 0, 1),
            ListenerEvent::Packet(sender, bytes, tail) => {
                let word = TOTALS + if sender == Side::Vm { 0 } else { 2 };
                add(self.line(place), word, bytes, 0);
                self.tails.extend(
                    (!tail.is_empty()).then(|| (place, word, tail.length_behind(bytes), 0)),
                );
            }
        }
    }

    /// Without its active connections, which the flow table has.
    pub fn read_listener(&self, listener: ObjectRef) -> Traffic {
        let Some(&place) = self.places.get(&(listener, LISTENER)) else {
            return Traffic::default();
        };
        let [bytes_out, total_connections, bytes_in, request_errors] = totals_of(self.line(place));
        Traffic { bytes_out, total_connections, bytes_in, request_errors, active_connections: 0 }
    }

    /// `None` if it has counted nothing here.
    pub fn listener_meter(&self, listener: ObjectRef) -> Option<ListenerMeter> {
        let born = self.line(*self.places.get(&(listener, LISTENER))?)[BORN].load(Relaxed);
        let id = self.words[TABLE_ID].load(Relaxed).wrapping_add(born);
        Some(ListenerMeter { id, listener: listener.uuid(), totals: self.read_listener(listener) })
    }

    /// A tail that has not left with its head comes again, one segment at a time.
    #[inline(always)]
    pub fn end_burst(&mut self, has_left: bool) {
        while let Some((place, word, bytes, packets)) = self.tails.pop() {
            if has_left {
                add(self.line(place), word, bytes, packets);
            }
        }
    }

    pub fn prefetch(&self, index: PortIndex, cache: &impl Prefetch) {
        let places = self.hints.get(index.as_usize()).into_iter().flatten();
        places.filter(|&&place| place != 0).for_each(|&place| cache.fetch(self.line(place)));
    }

    /// Those that have counted something in the last `idle_s`.
    pub fn read(&self, idle_s: Option<u64>, now: Duration) -> Vec<Meter> {
        let describe = |(place, line): (u16, &Line)| {
            let [paid_for, payer] = self.payer(place).each_ref().map(|it| it.load(Relaxed));
            let (born, (port, scope)) = (line[BORN].load(Relaxed), key_of(line));
            Meter {
                id: self.words[TABLE_ID].load(Relaxed).wrapping_add(born),
                port: port.uuid(),
                payer: (paid_for == born).then_some(payer),
                scope: match scope >> 32 {
                    0 => Scope::Ipv4(Ipv4Addr::from_bits(scope as u32)),
                    1 => Scope::Inside,
                    _ => Scope::Ipv6,
                },
                age_ms: (now.as_micros() as u64).saturating_sub(born) / 1_000,
                totals: totals_of(line),
            }
        };
        let limit = idle_s.unwrap_or(u64::MAX).min(KEPT_SECONDS);
        let ports = self.in_use().filter(|(_, line)| key_of(line).1 != LISTENER);
        ports.filter(|(_, line)| idle_seconds(line, now) <= limit).map(describe).collect()
    }

    pub fn continuity(&self, now: Duration) -> Continuity {
        let evicted = self.words[EVICTED].load(Relaxed).checked_sub(1);
        Continuity {
            table: self.words[TABLE_ID].load(Relaxed),
            saved: None,
            unix_ms: None,
            evicted_idle_s: evicted.map(|it| (now.as_secs() & SECONDS).saturating_sub(it)),
        }
    }

    #[inline]
    fn line(&self, place: u16) -> &Line {
        &self.words.as_chunks().0[usize::from(place)]
    }

    fn payer(&self, place: u16) -> &Payer {
        &self.words[self.words.len() / PLACE_WORDS * 8..].as_chunks().0[usize::from(place)]
    }

    fn in_use(&self) -> impl Iterator<Item = (u16, &Line)> {
        let all = (1..=self.words[LAST_PLACE].load(Relaxed) as u16).map(|it| (it, self.line(it)));
        all.filter(|(_, line)| line[BORN].load(Relaxed) != 0)
    }

    #[cold]
    fn find_or_add(
        &mut self,
        key: (ObjectRef, u64),
        (index, way): (PortIndex, usize),
        payer: Option<TenantId>,
        now: Duration,
    ) -> u16 {
        let place = self.place_of(key, now);
        if let Some(payer) = payer {
            let [born, tenant] = self.payer(place);
            tenant.store(payer.0, Release);
            born.store(self.line(place)[BORN].load(Relaxed), Release);
        }
        self.hints.resize(self.hints.len().max(index.as_usize() + 1), [0; 4]);
        self.hints[index.as_usize()][way] = place;
        place
    }

    fn place_of(&mut self, key: (ObjectRef, u64), now: Duration) -> u16 {
        self.places.get(&key).copied().unwrap_or_else(|| self.begin(key, now))
    }

    fn begin(&mut self, key @ (port, scope): (ObjectRef, u64), now: Duration) -> u16 {
        let place = self.take_place(now);
        let born =
            self.words[LAST_BORN].load(Relaxed).saturating_add(1).max(now.as_micros() as u64);
        self.words[LAST_BORN].store(born, Release);
        let fresh = [0, port.tenant.0, port.id.0, scope << SECOND_BITS, 0, 0, 0, 0];
        self.line(place).iter().zip(fresh).for_each(|(word, value)| word.store(value, Release));
        self.words[LAST_PLACE].fetch_max(place.into(), Release);
        self.line(place)[BORN].store(born, Release);
        self.places.insert(key, place);
        place
    }

    /// An expired meter's place, or a new one. In a full table, the tenant with the most loses its idlest.
    fn take_place(&mut self, now: Duration) -> u16 {
        let next = self.words[LAST_PLACE].load(Relaxed) as usize + 1;
        let expired = self.in_use().find(|(_, line)| idle_seconds(line, now) > KEPT_SECONDS);
        let place = match expired {
            Some((place, _)) => place,
            None if next < self.words.len() / PLACE_WORDS => return next as u16,
            None => {
                self.evictions += 1;
                let all = Vec::from_iter(self.places.iter().map(|(key, &at)| (key.0.tenant, at)));
                let most = all.chunk_by(|a, b| a.0 == b.0).max_by_key(|it| it.len());
                let places = most.unwrap_or_default().iter().map(|&(_, place)| place);
                let place = places.max_by_key(|&it| idle_seconds(self.line(it), now)).unwrap_or(1);
                if key_of(self.line(place)).1 != LISTENER {
                    let counted = self.line(place)[SCOPE].load(Relaxed) & SECONDS;
                    self.words[EVICTED].fetch_max(counted + 1, Release);
                }
                place
            }
        };
        self.places.remove(&key_of(self.line(place)));
        place
    }
}

/// Only one thread at a time has the datapath, so this needs no locked instruction.
#[inline]
fn add(line: &Line, word: usize, bytes: usize, packets: u16) {
    line[word].store(line[word].load(Relaxed).wrapping_add(bytes as u64), Relaxed);
    line[word + 1].store(line[word + 1].load(Relaxed).wrapping_add(packets.into()), Relaxed);
}

#[inline]
fn key_of(line: &Line) -> (ObjectRef, u64) {
    let (tenant, id) = (TenantId(line[TENANT].load(Relaxed)), Id(line[PORT].load(Relaxed)));
    (ObjectRef { tenant, id }, line[SCOPE].load(Relaxed) >> SECOND_BITS)
}

fn totals_of(line: &Line) -> [u64; 4] {
    [0, 1, 2, 3].map(|at| line[TOTALS + at].load(Relaxed))
}

fn idle_seconds(line: &Line, now: Duration) -> u64 {
    (now.as_secs() & SECONDS).saturating_sub(line[SCOPE].load(Relaxed) & SECONDS)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn port(tenant: u64, id: u64) -> ObjectRef {
        ObjectRef { tenant: TenantId(tenant), id: Id(id) }
    }

    /// Every port has the same index, as when one follows another.
    fn send(meters: &mut Meters, port: ObjectRef, scope: Scope, second: u64) {
        let (packet, now) = ((100, Tail::default()), Duration::from_secs(second));
        meters.count((port, PortIndex::default()), (scope, Side::Vm), packet, now, || {
            Some(TenantId(9))
        });
    }

    #[test]
    fn a_meter_names_its_payer_and_a_table_without_payers_keeps_its_counts() {
        let words = FlowMemory::heap_words(METER_BYTES);
        let mut meters = Meters::open(PersistentMemory::Heap(words.clone()), 0);
        send(&mut meters, port(1, 1), Scope::Inside, 5);
        let bytes = Vec::from_iter(words.iter().flat_map(|it| it.load(Relaxed).to_ne_bytes()));
        for (length, payer) in [(METER_BYTES, Some(9)), (512 << 10, None)] {
            let meter = meters_in_copy(&bytes[..length]).ports[0];
            assert_eq!((meter.payer, meter.totals), (payer, [100, 1, 0, 0]));
        }
    }

    #[test]
    fn a_meter_keeps_its_id_and_its_totals_over_a_restart() {
        let words = FlowMemory::heap_words(HEAP_BYTES);
        let scopes = [
            Scope::Inside,
            Scope::Ipv6,
            outside([192, 0, 2, 1].into()),
            outside([192, 0, 2, 3].into()),
        ];
        let [first, second] = [1, 2].map(|seed| {
            let mut meters = Meters::open(PersistentMemory::Heap(words.clone()), seed);
            scopes.repeat(2).into_iter().for_each(|scope| send(&mut meters, port(1, 1), scope, 5));
            meters.read(None, Duration::from_secs(5))
        });
        assert!(
            first.iter().map(|it| (it.scope, it.totals)).eq(scopes.map(|it| (it, [200, 2, 0, 0])))
        );
        assert!(first.iter().map(|it| Meter { totals: [400, 4, 0, 0], ..*it }).eq(second));
    }

    #[test]
    fn a_listeners_totals_outlive_a_restart_and_are_not_billed() {
        let (words, listener) = (FlowMemory::heap_words(HEAP_BYTES), port(1, 1));
        let open = || Meters::open(PersistentMemory::Heap(words.clone()), 0);
        let packet = |side, bytes| ListenerEvent::Packet(side, bytes, Tail::default());
        for event in [
            ListenerEvent::Opened,
            ListenerEvent::Opened,
            ListenerEvent::Refused,
            packet(Side::Peer, 60),
            packet(Side::Vm, 40),
        ] {
            open().count_listener(listener, event, Duration::ZERO);
        }
        let expected = Traffic {
            total_connections: 2,
            request_errors: 1,
            bytes_in: 60,
            bytes_out: 40,
            active_connections: 0,
        };
        assert_eq!(open().read_listener(listener), expected);
        assert_eq!(open().read(None, Duration::ZERO), []);
    }

    #[test]
    fn a_tenant_that_fills_the_table_of_meters_loses_only_its_own() {
        let (mut meters, mut ids) = (Meters::on_heap(0), BTreeSet::new());
        send(&mut meters, port(1, 1), Scope::Inside, 0);
        for id in 1..=500 {
            send(&mut meters, port(2, id), Scope::Inside, 1);
            ids.extend(meters.read(None, Duration::from_secs(1)).iter().map(|it| it.id));
        }
        let all = meters.read(None, Duration::from_secs(1));
        assert_eq!(
            (all[0].port, all.len(), ids.len(), meters.evictions),
            (port(1, 1).uuid(), 63, 501, 438)
        );
        assert!(all.iter().all(|it| it.totals == [100, 1, 0, 0]));
        assert_eq!(meters.continuity(Duration::from_secs(9)).evicted_idle_s, Some(8));

        send(&mut meters, port(3, 1), Scope::Inside, KEPT_SECONDS + 2);
        assert_eq!(
            (meters.read(None, Duration::from_secs(KEPT_SECONDS + 2)).len(), meters.evictions),
            (1, 438)
        );
    }
}
