//! Dense tables with four-byte indexes. A hash map of the same rows would be up to half empty,
//! and a host holds tens of thousands of rows in a few megabytes.

mod index;

use std::{hash::Hash, ops};

pub use self::index::Index;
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

    /// Some row, which is that of `slot` if it has one.
    pub fn peek(&self, slot: Slot) -> Option<&T> {
        self.rows.get((slot as usize).min(self.rows.len().wrapping_sub(1)))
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

    /// See [`Index::guess`].
    pub fn guess(&self, key: &K) -> Slot {
        self.by_key.guess(key)
    }

    /// See [`Slab::peek`].
    pub fn peek(&self, slot: Slot) -> Option<&(K, V)> {
        self.rows.peek(slot)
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
