//! A hash index whose lookup reads one cache line.
//!
//! A host's tables are cold when a change comes. hashbrown reads two lines, one after the other, and cannot be
//! asked for them ahead of time. See journal/large-edits.md.

use std::hash::{BuildHasher, Hash};

use foldhash::quality::FixedState;

use super::Slot;

/// An entry is a slot, below some bits of its key's hash. The API's quotas keep tables far smaller.
const SLOT_MASK: u32 = (1 << 24) - 1;
const EMPTY: u32 = u32::MAX;
const DELETED: u32 = u32::MAX - 1;

/// How many entries a guess reads.
const GUESSED_ENTRIES: usize = 4;

/// Finds slots by a key that is stored only in the rows. Several rows may share a key.
#[derive(Debug, Default)]
pub struct Index {
    /// Probed linearly. At least a fifth are empty.
    entries: Box<[u32]>,
    live: u32,
    deleted: u32,
    hasher: FixedState,
    /// How much less room it keeps than for twice its rows, in 256ths of them. Each host draws its own: otherwise
    /// the port that fills a large tenant's index makes thousands of hosts rebuild it at once.
    thrift: u8,
}

impl Index {
    /// For keys that a tenant chooses, and so could make collide.
    pub fn seeded(seed: u64) -> Self {
        Self { hasher: FixedState::with_seed(seed), thrift: (seed >> 24) as u8, ..Self::default() }
    }

    /// Where a key's entries begin, and their high bits.
    #[inline]
    fn home(&self, key: impl Hash) -> (usize, u32) {
        let hash = self.hasher.hash_one(key);
        ((((hash >> 32) * self.entries.len() as u64) >> 32) as usize, hash as u32 & !SLOT_MASK)
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.entries.len() { 0 } else { at + 1 }
    }

    /// The places from `at` up to the next empty one, each with its entry.
    #[inline]
    fn probe(&self, mut at: usize) -> impl Iterator<Item = (usize, u32)> {
        std::iter::from_fn(move || {
            let (place, entry) = (at, *self.entries.get(at)?);
            at = self.after(at);
            (entry != EMPTY).then_some((place, entry))
        })
        .fuse()
    }

    /// The slots that may have this key. The caller checks the rows.
    #[inline]
    pub fn candidates<K: Hash>(&self, key: K) -> impl Iterator<Item = Slot> + use<'_, K> {
        let (home, tag) = self.home(key);
        let fits = move |entry: &u32| entry & !SLOT_MASK == tag && *entry != DELETED;
        self.probe(home).map(|(_, entry)| entry).filter(fits).map(|entry| entry & SLOT_MASK)
    }

    #[inline(always)]
    pub fn find(&self, key: impl Hash, mut matches: impl FnMut(Slot) -> bool) -> Option<Slot> {
        self.candidates(key).find(|&slot| matches(slot))
    }

    /// Probably the key's slot, if it has one. No branch depends on what it reads, so the cache misses
    /// of several guesses overlap.
    #[inline]
    pub fn guess(&self, key: impl Hash) -> Slot {
        let (home, tag) = self.home(key);
        let first = self.entries[home..].iter().take(GUESSED_ENTRIES);
        first.fold(EMPTY, |least, entry| least.min(entry ^ tag))
    }

    pub fn insert<K: Hash>(&mut self, slot: Slot, key_of: impl Fn(Slot) -> K) {
        debug_assert!(slot < DELETED & SLOT_MASK);
        self.reserve(1, &key_of);
        self.place(slot, key_of(slot));
    }

    fn place(&mut self, slot: Slot, key: impl Hash) {
        let (mut at, tag) = self.home(key);
        while self.entries[at] < DELETED {
            at = self.after(at);
        }
        self.deleted -= u32::from(self.entries[at] == DELETED);
        self.live += 1;
        self.entries[at] = tag | slot;
    }

    pub fn remove(&mut self, slot: Slot, key: impl Hash) {
        let (home, tag) = self.home(key);
        let Some((at, _)) = self.probe(home).find(|&(_, entry)| entry == tag | slot) else {
            return;
        };
        let is_passed = self.entries[self.after(at)] != EMPTY;
        self.entries[at] = if is_passed { DELETED } else { EMPTY };
        self.deleted += u32::from(is_passed);
        self.live -= 1;
    }

    #[inline]
    pub fn reserve<K: Hash>(&mut self, rows: usize, key_of: impl Fn(Slot) -> K) {
        if 5 * ((self.live + self.deleted) as usize + rows) > 4 * self.entries.len() {
            self.rebuild(self.live as usize + rows, key_of);
        }
    }

    pub fn shrink_to_fit<K: Hash>(&mut self, key_of: impl Fn(Slot) -> K) {
        let rows = self.live as usize;
        if self.length_for(rows + rows / 8) < self.entries.len() {
            self.rebuild(rows, key_of);
        }
    }

    fn length_for(&self, rows: usize) -> usize {
        (rows * (640 - usize::from(self.thrift))).div_ceil(256).next_multiple_of(GUESSED_ENTRIES)
    }

    #[cold]
    fn rebuild<K: Hash>(&mut self, rows: usize, key_of: impl Fn(Slot) -> K) {
        let entries = vec![EMPTY; self.length_for(rows)].into();
        let mut fresh = Self { entries, live: 0, deleted: 0, hasher: self.hasher.clone(), ..*self };
        // The rows are cold, and come several times faster in their order.
        let mut is_held = vec![false; self.slots().max().map_or(0, |last| last as usize + 1)];
        self.slots().for_each(|slot| is_held[slot as usize] = true);
        (0..).zip(is_held).filter(|it| it.1).for_each(|(slot, _)| fresh.place(slot, key_of(slot)));
        *self = fresh;
    }

    /// In no particular order, so sort before acting on it.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.entries.iter().filter(|&&entry| entry < DELETED).map(|entry| entry & SLOT_MASK)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use meshgate_model::SplitMix;

    use super::*;

    #[test]
    fn an_index_under_churn_finds_just_its_slots_and_does_not_grow() {
        for slots in [1, 3, 50, 2_000] {
            let (mut index, mut expected) = (Index::seeded(slots << 24), BTreeSet::new());
            let (mut random, key_of) = (SplitMix::new(slots), |slot| slot / 3);
            for _ in 0..50_000 {
                let slot = (random.next_u64() % slots) as Slot;
                let key = key_of(slot);
                if expected.remove(&slot) {
                    index.remove(slot, key);
                } else {
                    expected.insert(slot);
                    index.insert(slot, key_of);
                }
                let mut found =
                    Vec::from_iter(index.candidates(key).filter(|&it| key_of(it) == key));
                found.sort_unstable();
                assert!(found.iter().eq(expected.range(3 * key..3 * key + 3)));
            }
            assert_eq!(BTreeSet::from_iter(index.slots()), expected);
            assert!(index.entries.len() as u64 <= 3 * slots + 4);
        }
    }
}
