//! Divides something scarce among users whose number is not known.

use std::collections::BTreeMap;

/// A user may take more while it holds less than is free: the dynamic threshold by which switches
/// share a packet buffer. One user alone gets half. Any number that compete get equal parts, and
/// leave as much again free for a newcomer.
#[derive(Debug)]
pub struct Shares<K> {
    capacity: usize,
    total: usize,
    held: BTreeMap<K, usize>,
}

impl<K: Ord> Shares<K> {
    /// With all of `capacity` free.
    pub fn new(capacity: usize) -> Self {
        Self { capacity, total: 0, held: BTreeMap::new() }
    }

    /// What one user holds.
    pub fn held_by(&self, user: &K) -> usize {
        self.held.get(user).copied().unwrap_or_default()
    }

    /// What there is to share.
    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// Users keep what they hold, even if that is now too much.
    pub fn set_capacity(&mut self, capacity: usize) {
        self.capacity = capacity;
    }

    /// What all users hold.
    pub fn total(&self) -> usize {
        self.total
    }

    /// Whether `user` may take `amount` more.
    pub fn has_room(&self, user: &K, amount: usize) -> bool {
        self.held_by(user) + amount <= self.capacity.saturating_sub(self.total)
    }

    /// Takes `amount`, whether or not there is room.
    pub fn take(&mut self, user: K, amount: usize) {
        self.total += amount;
        *self.held.entry(user).or_default() += amount;
    }

    /// Gives back what was taken.
    pub fn give_back(&mut self, user: &K, amount: usize) {
        let Some(held) = self.held.get_mut(user) else { return };
        let amount = amount.min(*held);
        *held -= amount;
        self.total -= amount;
        if *held == 0 {
            self.held.remove(user);
        }
    }
}
