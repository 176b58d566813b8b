//! The ids of the objects that a host holds.

use std::collections::BTreeMap;

use meshgate_model::{Id, TenantId};
use meshgate_wire::stream::IdSet;

/// Changes are filed once they are this many, or a 16th of the ids. One by one, each would wait for
/// memory that has long gone cold.
const MIN_UNFILED: usize = 256;

/// Only a rare hello needs them, so they are kept up to date lazily.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct HeldObjects {
    /// The low halves of each tenant's ids, in order, by their high half.
    filed: BTreeMap<(TenantId, u32), Box<[u32]>>,
    count: usize,
    unfiled: Vec<(TenantId, Id, bool)>,
}

impl HeldObjects {
    /// Adds the id, or removes it.
    pub fn set(&mut self, tenant: TenantId, id: Id, present: bool) {
        self.unfiled.push((tenant, id, present));
    }

    pub fn forget(&mut self, tenant: TenantId) {
        self.unfiled.retain(|it| it.0 != tenant);
        let runs = self.filed.extract_if((tenant, 0)..=(tenant, u32::MAX), |_, _| true);
        self.count -= runs.map(|(_, run)| run.len()).sum::<usize>();
    }

    /// Call it after each update.
    pub fn tidy(&mut self) {
        if self.unfiled.len() >= MIN_UNFILED.max(self.count / 16) {
            self.file();
        }
    }

    fn file(&mut self) {
        let mut unfiled = std::mem::take(&mut self.unfiled);
        unfiled.sort_by_key(|&(tenant, id, _)| (tenant, id));
        let key = |&(tenant, id, _): &(TenantId, Id, bool)| (tenant, (id.0 >> 32) as u32);
        for changes in unfiled.chunk_by(|a, b| key(a) == key(b)) {
            let old = self.filed.remove(&key(&changes[0])).unwrap_or_default();
            let (mut rest, mut new) = (&old[..], Vec::with_capacity(old.len() + changes.len()));
            for &(_, id, present) in changes.chunk_by(|a, b| a.1 == b.1).filter_map(<[_]>::last) {
                let low = id.0 as u32;
                let (before, after) = rest.split_at(rest.partition_point(|&it| it < low));
                new.extend(before.iter().chain(present.then_some(&low)));
                rest = after.strip_prefix(&[low]).unwrap_or(after);
            }
            new.extend(rest);
            self.count = self.count + new.len() - old.len();
            self.filed.extend((!new.is_empty()).then(|| (key(&changes[0]), new.into())));
        }
    }

    /// Without the latest changes.
    pub fn rough_count(&self) -> usize {
        self.count
    }

    /// As a hello lists them.
    pub fn to_sets(&self) -> BTreeMap<TenantId, IdSet> {
        let (mut all, mut sets) = (self.clone(), BTreeMap::<_, IdSet>::new());
        all.file();
        for ((tenant, high), run) in all.filed {
            let set = sets.entry(tenant).or_default();
            run.iter().for_each(|&low| set.set(Id(u64::from(high) << 32 | u64::from(low)), true));
        }
        sets
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::SplitMix;

    use super::*;

    #[test]
    fn scattered_ids_take_little_room_and_are_listed_as_they_were() {
        let (mut held, mut expected) = (HeldObjects::default(), IdSet::default());
        let (mut random, mut last) = (SplitMix::new(1), (7 << 40) - 99_999_999);
        for step in 0..20_000 {
            let is_deleted = step % 4 == 3;
            last += if is_deleted { 0 } else { 1 + random.next_u64() % 65_536 };
            held.set(TenantId(1), Id(last), !is_deleted);
            held.set(TenantId(2), Id(last), true);
            held.tidy();
            assert!(held.unfiled.len() <= MIN_UNFILED + held.count / 16);
            expected.set(Id(last), !is_deleted);
        }
        held.forget(TenantId(2));
        assert_eq!(held.to_sets(), [(TenantId(1), expected)].into());
        assert_eq!((held.rough_count(), held.filed.len()), (10_000, 2));
    }
}
