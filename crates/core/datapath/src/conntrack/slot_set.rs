//! Where one port's flows are, so that nothing that is done for a port reads another's.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    iter,
    num::NonZeroU64,
};

use crate::slab::Slot;

/// A bitmap without its empty words.
#[derive(Debug, Default)]
pub struct SlotSet(BTreeMap<Slot, u64>);

impl SlotSet {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert(&mut self, slot: Slot) {
        *self.0.entry(slot / u64::BITS).or_default() |= 1 << (slot % u64::BITS);
    }

    pub fn remove(&mut self, slot: Slot) {
        if let Entry::Occupied(mut word) = self.0.entry(slot / u64::BITS) {
            *word.get_mut() &= !(1 << (slot % u64::BITS));
            if *word.get() == 0 {
                word.remove();
            }
        }
    }

    /// In order, from `first` on.
    pub fn iter_from(&self, first: Slot) -> impl Iterator<Item = Slot> {
        self.0.range(first / u64::BITS..).flat_map(move |(&at, &word)| {
            let word = NonZeroU64::new(word & u64::MAX << first.saturating_sub(at * u64::BITS));
            let rests = iter::successors(word, |it| NonZeroU64::new(it.get() & (it.get() - 1)));
            rests.map(move |it| at * u64::BITS + it.trailing_zeros())
        })
    }
}
