//! A map whose entries are forgotten after a while.
//!
//! It may hold millions. It is made of many small tables, so that neither growing nor sweeping
//! ever stalls a thread for long enough to show in the times that the thread measures.

use std::hash::{BuildHasher, Hash};

use foldhash::{HashMap, fast::RandomState};

use crate::call::Time;

const TABLES: usize = 256;
/// At this size a table takes no new key. That is 4 million for the whole map.
const MAX_TABLE_ENTRIES: usize = 1 << 14;

pub(crate) struct Expiring<K, V> {
    /// Each value with the time at which it expires.
    tables: Vec<HashMap<K, (V, Time)>>,
    hasher: RandomState,
    swept: usize,
}

impl<K, V> Default for Expiring<K, V> {
    fn default() -> Self {
        let tables = (0..TABLES).map(|_| HashMap::default()).collect();
        Self { tables, hasher: RandomState::default(), swept: 0 }
    }
}

impl<K: Hash + Eq, V> Expiring<K, V> {
    fn table(&mut self, key: &K) -> &mut HashMap<K, (V, Time)> {
        &mut self.tables[self.hasher.hash_one(key) as usize % TABLES]
    }

    pub fn get(&mut self, key: &K, now: Time) -> Option<&mut V> {
        self.table(key).get_mut(key).filter(|(_, until)| now < *until).map(|(value, _)| value)
    }

    pub fn insert(&mut self, key: K, value: V, until: Time) {
        let table = self.table(&key);
        if table.len() < MAX_TABLE_ENTRIES || table.contains_key(&key) {
            table.insert(key, (value, until));
        }
    }

    pub fn remove(&mut self, key: &K) {
        self.table(key).remove(key);
    }

    /// Frees the expired entries of one table. Call it every few tens of milliseconds.
    pub fn sweep_some(&mut self, now: Time) {
        self.swept = (self.swept + 1) % TABLES;
        self.tables[self.swept].retain(|_, (_, until)| now < *until);
    }
}
