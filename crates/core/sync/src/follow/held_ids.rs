//! The ids of the objects that a host holds.

use std::collections::BTreeMap;

use meshgate_model::{Id, TenantId};
use meshgate_wire::stream::IdSet;

/// Ports' ids are scattered, so that about 128 of them differ only in so many low bits.
const LOW_BITS: u32 = 22;

/// So many changes are filed together. One by one, each would wait for memory that has long gone cold.
const MAX_UNFILED: usize = 128;

/// Only a rare hello needs them, so they are kept up to date lazily.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct HeldObjects {
    tenants: BTreeMap<TenantId, HeldIds>,
    unfiled: Vec<(TenantId, Id, bool)>,
}

impl HeldObjects {
    /// Adds the id, or removes it.
    pub fn set(&mut self, tenant: TenantId, id: Id, present: bool) {
        self.unfiled.push((tenant, id, present));
        if self.unfiled.len() == MAX_UNFILED {
            self.file();
        }
    }

    pub fn forget(&mut self, tenant: TenantId) {
        self.unfiled.retain(|it| it.0 != tenant);
        self.tenants.remove(&tenant);
    }

    fn file(&mut self) {
        for (tenant, id, present) in self.unfiled.drain(..) {
            self.tenants.entry(tenant).or_default().set(id, present);
        }
    }

    /// Without the latest few changes.
    pub fn rough_count(&self) -> usize {
        self.tenants.values().map(HeldIds::len).sum()
    }

    /// As a hello lists them.
    pub fn to_sets(&self) -> impl Iterator<Item = (TenantId, IdSet)> {
        let mut all = self.clone();
        all.file();
        all.tenants.into_iter().map(|(tenant, ids)| (tenant, ids.to_set()))
    }
}

/// One tenant's. It takes about six bytes for each, where an [`IdSet`] takes over 30 for a port.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct HeldIds {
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
