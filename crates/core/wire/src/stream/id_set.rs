//! A compact set of object ids.

use std::collections::BTreeMap;

use meshgate_model::Id;
use meshgate_schema::Schema;

/// A sparse bitmap. Most ids come in sequence, and take about a byte. A port's takes a word of its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct IdSet {
    #[schema(1)]
    words: BTreeMap<u64, u64>,
}

impl IdSet {
    /// The most that one word of the bitmap takes in a message.
    const WORD_BYTES: usize = 24;

    /// Adds the id, or removes it.
    pub fn set(&mut self, id: Id, present: bool) {
        let (index, bit) = locate(id);
        let word = self.words.entry(index).or_default();
        *word = if present { *word | bit } else { *word & !bit };
        if *word == 0 {
            self.words.remove(&index);
        }
    }

    /// Whether the id is in the set.
    pub fn contains(&self, id: Id) -> bool {
        let (index, bit) = locate(id);
        self.words.get(&index).is_some_and(|word| word & bit != 0)
    }

    /// The ids that are in this set and not in `other`, in order.
    pub fn difference<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Id> + 'a {
        self.words.iter().flat_map(|(&index, word)| {
            let mut left = word & !other.words.get(&index).unwrap_or(&0);
            std::iter::from_fn(move || {
                let bit = (left != 0).then(|| left.trailing_zeros())?;
                left &= left - 1;
                Some(Id(index << 6 | u64::from(bit)))
            })
        })
    }

    /// An upper bound on its size in a message.
    pub fn max_encoded_bytes(&self) -> usize {
        (self.words.len() + 1) * Self::WORD_BYTES
    }
}

fn locate(id: Id) -> (u64, u64) {
    (id.0 >> 6, 1 << (id.0 & 63))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(ids: &[u64]) -> IdSet {
        let mut set = IdSet::default();
        ids.iter().for_each(|&id| set.set(Id(id), true));
        set
    }

    #[test]
    fn a_difference_crosses_words_and_a_removal_leaves_no_trace() {
        let (mut all, some) = (of(&[0, 63, 64, 700, u64::MAX]), of(&[63, 700, 9]));
        assert_eq!(Vec::from_iter(all.difference(&some)), [0, 64, u64::MAX].map(Id));
        [0, 64, u64::MAX, 5000].into_iter().for_each(|id| all.set(Id(id), false));
        assert_eq!(all, of(&[63, 700]));
        assert!(all.contains(Id(63)) && !all.contains(Id(64)));
    }
}
