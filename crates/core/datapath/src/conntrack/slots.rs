//! The mapped file: one cache line for each flow, filled from the start so that few pages are used.
//!
//! A record counts once its check word is stored, and until that is cleared. The words that change
//! in place are each valid alone. So a kill between any two stores leaves a valid table.

use std::sync::atomic::AtomicU64;

use super::{
    Flow, Packed,
    flow::{FIXED_WORDS, SEQUENCE_WORD},
    guard::{RollbackGuard, load, store},
};
use crate::{PersistentMemory, slab::Slot};

const RECORD_WORDS: usize = 8;

pub struct Slots {
    words: PersistentMemory,
    capacity: usize,
    /// A bit for each slot, set if it is in use.
    used: Vec<u64>,
    /// No earlier word of `used` has a clear bit.
    first_free: usize,
    len: usize,
}

impl Slots {
    /// Also returns whether the file is the one that the rollback guard last saw. If it is not, the caller
    /// must record the loss and then call [`rebuild`](Self::rebuild).
    pub fn open(words: PersistentMemory, guard: &RollbackGuard) -> (Self, bool) {
        let capacity = (words.len() / RECORD_WORDS).min(guard.tombstones()).min(Slot::MAX as usize);
        let mut slots = Self { words, capacity, used: Vec::new(), first_free: 0, len: 0 };
        let digest = slots.scan(guard.slots()).filter(|&digest| guard.matches_digest(digest));
        digest.into_iter().for_each(|digest| guard.set_digest(digest));
        (slots, digest.is_some())
    }

    /// Leaves nothing in the file but a lost flow for each tombstone. A kill midway starts it again.
    pub fn rebuild(&mut self, guard: &RollbackGuard) {
        (self.used, self.len) = (Vec::new(), 0);
        let (count, mut digest) = (guard.slots().min(self.capacity as u64), 0);
        for slot in 0..count as Slot {
            let record = self.record(slot);
            if load(&record[0]) != 0 {
                store(&record[0], 0);
            }
            let Some(tombstone) = guard.tombstone(slot) else { continue };
            let packed = Flow::lost(tombstone).pack();
            record[1..].iter().zip(packed).for_each(|(word, value)| store(word, value));
            store(&record[0], check(slot, &packed));
            digest ^= share(slot, &packed);
            self.mark_used(slot);
        }
        guard.set_slots(count);
        guard.set_digest(digest);
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// The first slot in use from `slot` on.
    pub fn next_used(&self, slot: Slot) -> Option<Slot> {
        let (start, skip) = (slot as usize / 64, slot % 64);
        self.used.get(start..)?.iter().zip(start..).find_map(|(&word, at)| {
            let word = if at == start { word >> skip << skip } else { word };
            (word != 0).then(|| at as Slot * 64 + word.trailing_zeros())
        })
    }

    pub fn read(&self, slot: Slot) -> Packed {
        let record = self.record(slot);
        std::array::from_fn(|index| load(&record[1 + index]))
    }

    /// Stores the words that may change.
    pub fn update(&self, slot: Slot, packed: &Packed, guard: &RollbackGuard) {
        // First, because progress relies on it.
        let numbers = &self.record(slot)[1 + SEQUENCE_WORD];
        if load(numbers) != packed[SEQUENCE_WORD] {
            store(numbers, packed[SEQUENCE_WORD]);
        }
        for index in (FIXED_WORDS..SEQUENCE_WORD).rev() {
            let word = &self.record(slot)[1 + index];
            let (old, new) = (load(word), packed[index]);
            if old != new {
                guard
                    .toggle(trace(slot, index, old) ^ trace(slot, index, new), || store(word, new));
            }
        }
    }

    /// Takes the lowest free slot. `None` if the file is full.
    pub fn insert(&mut self, flow: &Flow, guard: &RollbackGuard) -> Option<Slot> {
        while self.used.get(self.first_free) == Some(&u64::MAX) {
            self.first_free += 1;
        }
        let bit = self.used.get(self.first_free).map_or(0, |word| word.trailing_ones());
        let slot = self.first_free as Slot * 64 + bit;
        if slot as usize >= self.capacity() {
            return None;
        }
        let record = self.record(slot);
        if u64::from(slot) >= guard.slots() {
            // A table that was refused may have left anything here.
            store(&record[0], 0);
            guard.set_slots(u64::from(slot) + 1);
        }
        if flow.tombstone().is_some() {
            guard.set_tombstone(slot, flow.tombstone());
        }
        let packed = flow.pack();
        record[1..].iter().zip(packed).for_each(|(word, value)| store(word, value));
        guard.toggle(share(slot, &packed), || store(&record[0], check(slot, &packed)));
        self.mark_used(slot);
        Some(slot)
    }

    pub fn remove(&mut self, slot: Slot, flow: &Flow, guard: &RollbackGuard) {
        guard.toggle(share(slot, &self.read(slot)), || store(&self.record(slot)[0], 0));
        if flow.tombstone().is_some() {
            guard.set_tombstone(slot, None);
        }
        self.used[slot as usize / 64] &= !(1 << (slot % 64));
        self.first_free = self.first_free.min(slot as usize / 64);
        self.len -= 1;
    }

    /// The digest of the first `count` slots, unless one is damaged or missing.
    fn scan(&mut self, count: u64) -> Option<u64> {
        let count = (count <= self.capacity() as u64).then_some(count as Slot)?;
        let mut digest = 0;
        for slot in 0..count {
            match load(&self.record(slot)[0]) {
                0 => continue,
                stored if stored == check(slot, &self.read(slot)) => {
                    digest ^= share(slot, &self.read(slot))
                }
                _ => return None,
            }
            self.mark_used(slot);
        }
        Some(digest)
    }

    fn mark_used(&mut self, slot: Slot) {
        let at = slot as usize / 64;
        self.used.resize(self.used.len().max(at + 1), 0);
        self.used[at] |= 1 << (slot % 64);
        self.len += 1;
    }

    fn record(&self, slot: Slot) -> &[AtomicU64; RECORD_WORDS] {
        &self.words.as_chunks().0[slot as usize]
    }
}

/// Never zero. It is part of the file format, so it is not left to a library that may change it.
fn check(slot: Slot, packed: &Packed) -> u64 {
    packed[..FIXED_WORDS].iter().fold(mix(1, &u64::from(slot)), mix).max(1)
}

/// A record's part in the digest. It covers the words that change in place, because an old copy
/// may have the very same flows with older times, and they would then expire while in use.
/// It leaves out the sequence numbers, so that following them costs a segment one store.
fn share(slot: Slot, packed: &Packed) -> u64 {
    let traces = (FIXED_WORDS..SEQUENCE_WORD).map(|index| trace(slot, index, packed[index]));
    traces.fold(check(slot, packed), |share, trace| share ^ trace)
}

fn trace(slot: Slot, index: usize, word: u64) -> u64 {
    mix(mix(mix(index as u64, &(u64::from(slot) << 8)), &word), &0)
}

fn mix(sum: u64, word: &u64) -> u64 {
    let product = (sum ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ product >> 29
}
