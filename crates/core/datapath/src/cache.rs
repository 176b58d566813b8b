//! One worker's table of verdicts. It knows no rule, and losing it loses nothing.
//!
//! Each direction of a flow has an [`Entry`] of 16 bytes. What many flows have in common is kept once, as a *way*.
//! A worker fetches a batch's entries and flows before its turn at the lock, so that their cache misses overlap.

use std::hash::{BuildHasher, Hash};

use foldhash::quality::FixedState;
use meshgate_wire::packet::{EtherType, protocol};

use crate::{
    PersistentMemory, Prefetch,
    changes::Moment,
    conntrack::{Mark, Side},
    slab::Slot,
    time::{Millis, Time},
};

/// How many places an entry may be in. So many are one cache line.
const CHOICES: usize = 4;

/// The same for a way. To lose one voids many entries, and only learning looks at them all.
const WAY_CHOICES: usize = 16;

const FIRST_ENTRIES: usize = 1 << 10;
const FIRST_WAYS: usize = 256;
const MAX_WAYS: usize = 1 << WAY.bits;

/// A table grows once one part in this many has had to make room.
const CROWDED: usize = 64;

/// A way is used only for this long after the pipeline has last given it. No rule relies on that. It is
/// the most that a verdict could outlive its config by, if a change had failed to void it.
const LEASE: Millis = Millis(250);

/// Some of an entry's bits.
#[derive(Clone, Copy)]
struct Field {
    at: u32,
    bits: u32,
}

/// It is zero only in a free entry.
const TAG: Field = Field { at: 0, bits: 16 };
const SLOT: Field = TAG.next(24);
const WAY: Field = SLOT.next(14);
const SCRUTINY: Field = WAY.next(2);
const SINCE: Field = SCRUTINY.next(40);
/// The flow's mark, XOR the serial number of the way. So it fits no other way that later takes that place.
const CHECK: Field = SINCE.next(32);

#[derive(Clone, Copy, Debug)]
pub struct Entry {
    /// When it was last known to hold.
    pub since: Moment,
    pub slot: Slot,
    pub mark: Mark,
    pub scrutiny: Scrutiny,
}

/// How closely the pipeline looks at an open flow. A verdict holds only where it would look no closer than it did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scrutiny {
    /// The present version has allowed the flow.
    Trusting,
    /// An earlier one has.
    Rules,
    /// A permission has gone since.
    Full,
}

/// Where a packet's entry is looked for.
#[derive(Clone, Copy, Debug)]
pub struct Key(u64);

/// Where an entry was found.
#[derive(Clone, Copy)]
pub struct Position(usize);

struct Kept<W> {
    serial: u32,
    until: Time,
    way: W,
}

pub struct Cache<W> {
    /// In sets from `start` on, each on one cache line.
    entries: Vec<u128>,
    start: usize,
    sets: usize,
    max_entries: usize,
    /// How many flows the host had when an entry was last learnt.
    flows: usize,
    ways: Vec<Option<Kept<W>>>,
    last_serial: u32,
    /// Since each table last grew.
    evicted_entries: usize,
    evicted_ways: usize,
    lease: Millis,
    hasher: FixedState,
    /// The flow table's file, only to prefetch from.
    records: PersistentMemory,
}

impl<W: PartialEq> Cache<W> {
    pub fn new(max_entries: usize, records: PersistentMemory, seed: u64) -> Self {
        let mut cache = Self {
            entries: Vec::new(),
            start: 0,
            sets: 0,
            max_entries,
            flows: 0,
            ways: (0..FIRST_WAYS).map(|_| None).collect(),
            last_serial: 0,
            evicted_entries: 0,
            evicted_ways: 0,
            lease: LEASE,
            hasher: FixedState::with_seed(seed),
            records,
        };
        cache.resize(FIRST_ENTRIES);
        cache
    }

    pub fn end_leases(&mut self) {
        self.lease = Millis(u32::MAX.into());
    }

    /// `None` unless it is a whole TCP or UDP packet without IP options. Nothing else in it has been checked.
    #[inline(always)]
    pub fn key(&self, side: Side, ether_type: EtherType, packet: &[u8]) -> Option<Key> {
        let is_whole = |it: &&[u8]| u16::from_be_bytes([it[6], it[7]]) & 0x3fff == 0;
        let (protocol, tuple) = match (ether_type, packet.first()?) {
            (EtherType::IPV4, 0x45) => {
                packet.get(..24).filter(is_whole).map(|it| (it[9], &it[12..]))?
            }
            (EtherType::IPV6, _) => packet.get(..44).map(|it| (it[6], &it[8..]))?,
            _ => return None,
        };
        matches!(protocol, protocol::TCP | protocol::UDP)
            .then(|| Key(self.hasher.hash_one((u16::from(protocol) << 1 | side as u16, tuple))))
    }

    #[inline(always)]
    pub fn prefetch_entry(&self, key: Key, cache: &impl Prefetch) {
        cache.fetch(&self.entries[self.first(key)]);
    }

    /// No branch depends on what it reads, so that it does not wait for one entry after another.
    #[inline(always)]
    pub fn prefetch_flow(&self, key: Key, cache: &impl Prefetch) {
        let slot_if_tagged = |&it| SLOT.of(it) * u64::from(TAG.of(it) == key.tag());
        let slot = self.entries[self.first(key)..][..CHOICES].iter().map(slot_if_tagged).max();
        // All of the record, since on the heap it may lie across two lines.
        let records = self.records.as_chunks::<8>().0;
        records.get(slot.unwrap_or(0) as usize).inspect(|it| cache.fetch(*it));
    }

    /// The key's entry whose way `fits`, and has its lease. Its mark is right only if it was learnt with that way.
    #[inline(always)]
    pub fn find(
        &self,
        key: Key,
        now: Time,
        fits: impl Fn(&W) -> bool,
    ) -> Option<(Position, Entry, &W)> {
        self.tagged(key).find_map(|at| {
            let bits = self.entries[at];
            let kept = self.ways.get(WAY.of(bits) as usize)?.as_ref();
            let kept = kept.filter(|it| now < it.until && fits(&it.way))?;
            let entry = Entry {
                since: Moment(SINCE.of(bits)),
                slot: SLOT.of(bits) as Slot,
                mark: Mark(CHECK.of(bits) as u32 ^ kept.serial),
                scrutiny: match SCRUTINY.of(bits) {
                    0 => Scrutiny::Trusting,
                    1 => Scrutiny::Rules,
                    _ => Scrutiny::Full,
                },
            };
            Some((Position(at), entry, &kept.way))
        })
    }

    /// The entry there is known to hold until that moment.
    #[inline]
    pub fn confirm(&mut self, Position(at): Position, moment: Moment) {
        self.entries[at] = self.entries[at] & !SINCE.with(u64::MAX) | SINCE.with(moment.0);
    }

    /// Keeps an entry, and keeps its way or renews that one's lease. Equal ways must have the same `name`.
    pub fn learn(
        &mut self,
        (key, entry): (Key, Entry),
        (name, way): (impl Hash, W),
        (flows, now): (usize, Time),
    ) {
        let ((way, serial), first) = (self.learn_way(name, way, now), self.first(key));
        let is_same = |it| SLOT.of(it) == entry.slot.into() || WAY.of(it) == way;
        let same = self.tagged(key).find(|&at| is_same(self.entries[at]));
        let free = same.or_else(|| (first..first + CHOICES).find(|&at| self.entries[at] == 0));
        self.evicted_entries += usize::from(free.is_none());
        self.entries[free.unwrap_or(first + self.evicted_entries % CHOICES)] = TAG.with(key.tag())
            | SLOT.with(entry.slot.into())
            | WAY.with(way)
            | SCRUTINY.with(entry.scrutiny as u64)
            | SINCE.with(entry.since.0)
            | CHECK.with((entry.mark.0 ^ serial).into());
        self.flows = flows;
    }

    /// Returns its place and its serial number.
    fn learn_way(&mut self, name: impl Hash, way: W, now: Time) -> (u64, u32) {
        let first = self.hasher.hash_one(name) as usize & (self.ways.len() - WAY_CHOICES);
        let (places, until) = (&mut self.ways[first..][..WAY_CHOICES], now + self.lease);
        for (at, place) in (first as u64..).zip(&mut *places) {
            if let Some(known) = place.as_mut().filter(|it| it.way == way) {
                known.until = until;
                return (at, known.serial);
            }
        }
        let age = |&at: &usize| places[at].as_ref().map(|it| (it.until, it.serial));
        let at = (0..WAY_CHOICES).min_by_key(age).unwrap_or_default();
        self.last_serial = self.last_serial.wrapping_add(1);
        let old = places[at].replace(Kept { serial: self.last_serial, until, way });
        self.evicted_ways += usize::from(old.is_some_and(|it| now < it.until));
        ((first + at) as u64, self.last_serial)
    }

    /// Starts afresh with larger tables, if they are too small. `advise` gets the memory of new entries before it is touched.
    #[inline]
    pub fn grow_if_crowded(&mut self, advise: impl FnOnce(&[u128])) {
        if self.evicted_ways > self.ways.len() / CROWDED && self.ways.len() < MAX_WAYS {
            self.ways = (0..MAX_WAYS.min(self.ways.len() * 4)).map(|_| None).collect();
            self.evicted_ways = 0;
        }
        // Entries of flows that have ended make room too, and are no reason to grow.
        let (entries, wanted) = (self.sets * CHOICES, (self.flows * 4).min(self.max_entries));
        if self.evicted_entries > entries / CROWDED && entries < wanted {
            self.resize((self.flows * 2).max(entries * 2));
            advise(&self.entries);
            // Or else its page faults would come under the lock.
            std::hint::black_box(&mut self.entries).fill(0);
        }
    }

    #[cold]
    fn resize(&mut self, entries: usize) {
        self.sets = entries.min(self.max_entries).div_ceil(CHOICES).next_power_of_two();
        (self.entries, self.evicted_entries) = (vec![0; (self.sets + 1) * CHOICES], 0);
        self.start = self.entries.as_ptr().align_offset(size_of::<[u128; CHOICES]>()) % CHOICES;
    }

    #[inline(always)]
    fn first(&self, key: Key) -> usize {
        self.start + (key.0 as usize & (self.sets - 1)) * CHOICES
    }

    #[inline(always)]
    fn tagged(&self, key: Key) -> impl Iterator<Item = usize> {
        let first = self.first(key);
        (first..first + CHOICES).filter(move |&at| TAG.of(self.entries[at]) == key.tag())
    }
}

impl Key {
    #[inline(always)]
    fn tag(self) -> u64 {
        (self.0 >> (64 - TAG.bits)).max(1)
    }
}

impl Field {
    const fn next(self, bits: u32) -> Self {
        Self { at: self.at + self.bits, bits }
    }

    #[inline(always)]
    fn of(self, entry: u128) -> u64 {
        (entry >> self.at) as u64 & ((1 << self.bits) - 1)
    }

    /// A value that is too large is cut off. A slot then has another flow's mark, and a moment is too early.
    #[inline(always)]
    fn with(self, value: u64) -> u128 {
        u128::from(value & ((1 << self.bits) - 1)) << self.at
    }
}
