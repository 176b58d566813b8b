//! What has been seen lately, by its hash. It takes memory only while it is in use.

use std::{
    hash::{BuildHasher, Hash},
    mem,
    time::Duration,
};

use foldhash::fast::FixedState;
use hashbrown::HashMap;

/// A further key is not remembered until the next period.
const MAX_KEYS: usize = 100_000;

/// A key's number is kept for the rest of the period in which it was set, and for the next.
pub struct Recent {
    period: Duration,
    period_end: Duration,
    /// For this period and the one before.
    numbers: [HashMap<u64, u32, FixedState>; 2],
    hasher: FixedState,
}

impl Recent {
    pub fn new(period: Duration, seed: u64) -> Self {
        let hasher = FixedState::with_seed(seed);
        Self { period, period_end: Duration::ZERO, numbers: Default::default(), hasher }
    }

    /// Call it before each use, and now and then to give the memory back.
    pub fn expire(&mut self, now: Duration) {
        if now >= self.period_end {
            let last = mem::take(&mut self.numbers[0]);
            self.numbers[1] =
                if now < self.period_end + self.period { last } else { HashMap::default() };
            self.period_end = now + self.period;
        }
    }

    pub fn get(&self, key: impl Hash) -> Option<u32> {
        let hash = self.hasher.hash_one(key);
        self.numbers.iter().find_map(|numbers| numbers.get(&hash).copied())
    }

    pub fn set(&mut self, key: impl Hash, number: u32) {
        if self.numbers[0].len() < MAX_KEYS {
            self.numbers[0].insert(self.hasher.hash_one(key), number);
        }
    }

    pub fn remove(&mut self, key: impl Hash) {
        let hash = self.hasher.hash_one(key);
        self.numbers.iter_mut().for_each(|numbers| _ = numbers.remove(&hash));
    }
}
