//! Whose packets starve an agent.
//!
//! They wait before the fair queue, in sockets that all tenants share. So late packets are counted by tenant.
//! If a few tenants have most of them, only those are shed. Otherwise it is everybody's surge.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use meshgate_model::TenantId;
use smallvec::SmallVec;

/// So many tenants are named at most, and only if they have four fifths of the late packets together.
const MAX_NAMED: usize = 4;

/// The counts are halved this often.
const HALF_LIFE: Duration = Duration::from_millis(200);

/// That is about 4,000 packets a second. An agent that is late with fewer lacks its core for another reason than a flood.
const LEAST_SAMPLES: u32 = 256;

/// After this long without a late packet, all is forgotten.
const MEMORY: Duration = Duration::from_secs(2);

/// The tenants whose new connections are to be shed. None stands for all.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Culprits(SmallVec<[TenantId; 2]>);

impl Culprits {
    #[inline]
    pub fn include(&self, tenant: TenantId) -> bool {
        self.0.is_empty() || self.0.contains(&tenant)
    }

    /// As they follow the lag in a notice. Release 0.4.0 neither sends nor reads them.
    pub fn to_bytes(&self) -> impl Iterator<Item = u8> {
        let ids = self.0.iter().flat_map(|tenant| tenant.0.to_be_bytes());
        std::iter::once(self.0.len() as u8).chain(ids)
    }

    /// A later release may add bytes.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let (&count, ids) = bytes.split_first().unwrap_or((&0, &[]));
        let ids = ids.as_chunks().0.iter().take(count.into());
        Self(ids.map(|&id| TenantId(u64::from_be_bytes(id))).collect())
    }
}

#[derive(Debug, Default)]
pub struct LatePackets {
    counts: BTreeMap<TenantId, u32>,
    halved_at: Duration,
    culprits: Culprits,
}

impl LatePackets {
    pub fn note(&mut self, tenant: TenantId, now: Duration) {
        if now >= self.halved_at + MEMORY {
            *self = Self { halved_at: now, ..Self::default() };
        } else if now >= self.halved_at + HALF_LIFE {
            self.halved_at = now;
            self.name_culprits();
            self.counts.retain(|_, count| {
                *count /= 2;
                *count > 0
            });
        }
        *self.counts.entry(tenant).or_default() += 1;
    }

    pub fn culprits(&self) -> &Culprits {
        &self.culprits
    }

    fn name_culprits(&mut self) {
        let mut counts =
            Vec::from_iter(self.counts.iter().map(|(&tenant, &count)| (count, tenant)));
        counts.sort_unstable_by_key(|&it| Reverse(it));
        let (total, mut sum) = (counts.iter().map(|it| it.0).sum::<u32>(), 0);
        let last = counts.iter().take(MAX_NAMED).position(|it| {
            sum += it.0;
            sum >= total - total / 5
        });
        let least = last.filter(|_| total >= LEAST_SAMPLES).map(|it| counts[it].0);
        // A tenant that has nearly as many is no bystander.
        let named = counts.iter().take_while(|it| least.is_some_and(|least| it.0 > least / 2));
        let named = SmallVec::from_iter(named.map(|it| it.1));
        self.culprits = Culprits(if named.len() <= MAX_NAMED { named } else { SmallVec::new() });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tenants that are shed, when each has so many late packets in every 100 ms.
    fn shed(loads: &[u32]) -> Vec<u64> {
        let mut late = LatePackets::default();
        for now in (0..10).map(|step| MEMORY + Duration::from_millis(100) * step) {
            for (tenant, &load) in (0..).zip(loads) {
                (0..load).for_each(|_| late.note(TenantId(tenant), now));
            }
        }
        let heard = Culprits::from_bytes(&Vec::from_iter(late.culprits().to_bytes()));
        (0..loads.len() as u64).filter(|&it| heard.include(TenantId(it))).collect()
    }

    #[test]
    fn a_few_tenants_with_most_late_packets_are_named_and_in_a_common_surge_all_are_shed() {
        assert_eq!(shed(&[5, 1_000, 50, 50]), [1]);
        assert_eq!(shed(&[400, 20, 500, 20, 450]), [0, 2, 4]);
        assert_eq!(shed(&[20; 30]).len(), 30);
        assert_eq!(shed(&[30, 0]).len(), 2, "too few to tell");
        assert!(Culprits::from_bytes(&[]).include(TenantId(7)), "release 0.4.0 names nobody");
    }
}
