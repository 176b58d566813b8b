//! Dense tables with four-byte indexes. A hash map of the same rows would be up to half empty,
//! and a host holds tens of thousands of rows in a few megabytes.

use std::{
    hash::{BuildHasher, Hash},
    ops,
};

use foldhash::fast::FixedState;
use hashbrown::HashTable;

use crate::Prefetch;

/// A row's place in a [`Slab`]. It stays the same while the row lives.
pub type Slot = u32;

/// So many rows are read more quickly than an index is asked.
const FEW_ROWS: usize = 32;

/// Rows side by side. A freed place is used again before the slab grows.
#[derive(Debug)]
pub struct Slab<T> {
    rows: Vec<T>,
    free: Vec<Slot>,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Self { rows: Vec::new(), free: Vec::new() }
    }
}

impl<T> Slab<T> {
    pub fn len(&self) -> usize {
        self.rows.len() - self.free.len()
    }

    /// All the rows, if they are few. An index would be two more cache misses.
    pub fn few(&self) -> Option<&[T]> {
        (self.rows.len() <= FEW_ROWS && self.free.is_empty()).then_some(&self.rows)
    }

    /// The row that `matches`, and that `index` has under `key`. Every row must be in that index.
    #[inline]
    pub fn find(
        &self,
        index: &Index,
        key: impl Hash,
        mut matches: impl FnMut(Slot) -> bool,
    ) -> Option<Slot> {
        match self.few() {
            Some(rows) => (0..rows.len() as Slot).find(|&slot| matches(slot)),
            None => index.find(key, matches),
        }
    }

    pub fn prefetch(&self, cache: &impl Prefetch) {
        cache.fetch(self.rows.as_slice());
    }

    pub fn reserve(&mut self, rows: usize) {
        self.rows.reserve_exact(rows.saturating_sub(self.free.len()));
    }

    pub fn shrink_to_fit(&mut self) {
        self.rows.shrink_to_fit();
    }

    pub fn insert(&mut self, row: T) -> Slot {
        if let Some(slot) = self.free.pop() {
            self.rows[slot as usize] = row;
            return slot;
        }
        if self.rows.len() == self.rows.capacity() {
            // Doubling would leave a quarter of the memory unused, on average.
            self.rows.reserve_exact(self.rows.len() / 8 + 2);
        }
        self.rows.push(row);
        (self.rows.len() - 1) as Slot
    }

    /// The row stays readable until its place is used again.
    pub fn release(&mut self, slot: Slot) {
        self.free.push(slot);
    }
}

impl<T> ops::Index<Slot> for Slab<T> {
    type Output = T;

    fn index(&self, slot: Slot) -> &T {
        &self.rows[slot as usize]
    }
}

impl<T> ops::IndexMut<Slot> for Slab<T> {
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        &mut self.rows[slot as usize]
    }
}

/// Finds slots by a key that is stored only in the rows. Several rows may share a key.
#[derive(Debug, Default)]
pub struct Index {
    slots: HashTable<Slot>,
    hasher: FixedState,
    /// How much room it keeps spare, in 256ths of its length. Each host draws its own: otherwise
    /// the port that fills a large tenant's index makes thousands of hosts rebuild it at once.
    spare: u8,
}

impl Index {
    /// For keys that a tenant chooses, and so could make collide.
    pub fn seeded(seed: u64) -> Self {
        Self {
            slots: HashTable::new(),
            hasher: FixedState::with_seed(seed),
            spare: (seed >> 24) as u8,
        }
    }

    fn room_for(&self, rows: usize) -> usize {
        rows + rows * usize::from(self.spare) / 256
    }

    /// The slots that may have this key. The caller checks the rows.
    pub fn candidates<K: Hash>(&self, key: K) -> impl Iterator<Item = Slot> + use<'_, K> {
        self.slots.iter_hash(self.hasher.hash_one(key)).copied()
    }

    pub fn find(&self, key: impl Hash, mut matches: impl FnMut(Slot) -> bool) -> Option<Slot> {
        self.slots.find(self.hasher.hash_one(key), |&slot| matches(slot)).copied()
    }

    pub fn insert<K: Hash>(&mut self, slot: Slot, key_of: impl Fn(Slot) -> K) {
        let hash = |&slot: &Slot| self.hasher.hash_one(key_of(slot));
        let room = self.room_for(self.slots.len());
        if room >= self.slots.capacity() {
            // Churn fills a table with tombstones. Left alone, it would double to be rid of them.
            let mut fresh = HashTable::with_capacity(room + room / 64 + 1);
            for slot in &self.slots {
                fresh.insert_unique(hash(slot), *slot, hash);
            }
            self.slots = fresh;
        }
        self.slots.insert_unique(hash(&slot), slot, hash);
    }

    pub fn remove(&mut self, slot: Slot, key: impl Hash) {
        if let Ok(entry) = self.slots.find_entry(self.hasher.hash_one(key), |&held| held == slot) {
            entry.remove();
        }
    }

    pub fn reserve<K: Hash>(&mut self, rows: usize, key_of: impl Fn(Slot) -> K) {
        let more = self.room_for(self.slots.len() + rows) - self.slots.len();
        self.slots.reserve(more, |&slot| self.hasher.hash_one(key_of(slot)));
    }

    pub fn shrink_to_fit<K: Hash>(&mut self, key_of: impl Fn(Slot) -> K) {
        let room = self.room_for(self.slots.len()) + 1;
        self.slots.shrink_to(room, |&slot| self.hasher.hash_one(key_of(slot)));
    }

    /// In no particular order, so sort before acting on it.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.slots.iter().copied()
    }
}

/// A map in a [`Slab`].
#[derive(Debug)]
pub struct Table<K, V> {
    rows: Slab<(K, V)>,
    by_key: Index,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { rows: Slab::default(), by_key: Index::default() }
    }
}

impl<K: Hash + Eq, V> Table<K, V> {
    pub fn prefetch(&self, cache: &impl Prefetch) {
        self.rows.prefetch(cache);
    }

    pub fn slot_of(&self, key: &K) -> Option<Slot> {
        self.rows.find(&self.by_key, key, |slot| self.rows[slot].0 == *key)
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.slot_of(key).map(|slot| &self.rows[slot].1)
    }

    pub fn at(&self, slot: Slot) -> &(K, V) {
        &self.rows[slot]
    }

    pub fn value_mut(&mut self, slot: Slot) -> &mut V {
        &mut self.rows[slot].1
    }

    /// Adds the key, or replaces its value.
    pub fn insert(&mut self, key: K, value: V) -> Slot {
        if let Some(slot) = self.slot_of(&key) {
            self.rows[slot].1 = value;
            return slot;
        }
        let slot = self.rows.insert((key, value));
        self.by_key.insert(slot, |slot| &self.rows[slot].0);
        slot
    }

    pub fn remove(&mut self, key: &K) -> Option<&V> {
        let slot = self.slot_of(key)?;
        self.remove_at(slot);
        Some(&self.rows[slot].1)
    }

    pub fn remove_at(&mut self, slot: Slot) {
        self.by_key.remove(slot, &self.rows[slot].0);
        self.rows.release(slot);
    }

    /// In no particular order, so sort before acting on it.
    pub fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        self.by_key.slots().map(|slot| &self.rows[slot])
    }
}
