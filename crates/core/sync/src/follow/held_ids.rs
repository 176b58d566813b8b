//! The ids of the objects that a host holds of one tenant.

use std::collections::BTreeMap;

use meshgate_model::Id;
use meshgate_wire::stream::IdSet;

/// Ports' ids are scattered, so that about 128 of them differ only in so many low bits.
const LOW_BITS: u32 = 22;

/// It takes about six bytes for each, where an [`IdSet`] takes over 30 for a port.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct HeldIds {
    /// The low bits, in order, by the high ones.
    runs: BTreeMap<u64, Vec<u32>>,
}

impl HeldIds {
    /// Adds the id, or removes it.
    pub fn set(&mut self, id: Id, present: bool) {
        let (high, low) = (id.0 >> LOW_BITS, (id.0 % (1 << LOW_BITS)) as u32);
        let run = self.runs.entry(high).or_default();
        match (run.binary_search(&low), present) {
            (Err(at), true) => run.insert(at, low),
            (Ok(at), false) => _ = run.remove(at),
            _ => {}
        }
        if run.is_empty() {
            self.runs.remove(&high);
        }
    }

    pub fn len(&self) -> usize {
        self.runs.values().map(Vec::len).sum()
    }

    /// As a hello lists them.
    pub fn to_set(&self) -> IdSet {
        let mut set = IdSet::default();
        for (high, run) in &self.runs {
            run.iter().for_each(|&low| set.set(Id(high << LOW_BITS | u64::from(low)), true));
        }
        set
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::SplitMix;

    use super::*;

    #[test]
    fn scattered_ids_take_little_room_and_are_listed_as_they_were() {
        let (mut held, mut expected) = (HeldIds::default(), IdSet::default());
        let (mut random, mut last) = (SplitMix::new(1), 7 << 40);
        for step in 0..20_000 {
            let is_deleted = step % 4 == 3;
            last += if is_deleted { 0 } else { 1 + random.next_u64() % 65_536 };
            held.set(Id(last), !is_deleted);
            expected.set(Id(last), !is_deleted);
        }
        assert_eq!(held.to_set(), expected);
        let bytes: usize = held.runs.values().map(|run| 4 * run.capacity() + 64).sum();
        assert!(bytes < 8 * 10_000, "{bytes}");
    }
}
