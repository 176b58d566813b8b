//! Decides when a tenant's *floor* rises. Current agents exchange no packet with a host whose version is below it.
//!
//! A version that has taken a permission away becomes the floor once a fresh relay speaks [`GRACE`] after it came.
//! By then every host that reaches a relay or a carrier has it too. No timer raises a floor. So if the store or
//! all relays fail in the middle of some edits, hosts that differ by those go on talking. See journal/stale-hosts.md.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use meshgate_model::{TenantId, Version};
use meshgate_wire::stream::{Batch, Update, UpdateKind};

use super::{CARRY_AFTER, Follower, Offer};
use crate::timing::Now;

/// With the wait for the next heartbeat, a floor rises within the promised 3 s.
pub const GRACE: Duration = CARRY_AFTER.saturating_add(Duration::from_millis(200));

/// The versions that will become floors, oldest first, each with the time from which it may.
#[derive(Debug)]
pub struct Floors(BTreeMap<TenantId, VecDeque<(Now, Version)>>);

impl Floors {
    /// For a process that starts with what `follower` has from its log.
    pub fn new(follower: &Follower, now: Now) -> Self {
        let mut floors = Self(BTreeMap::new());
        floors.await_grace(follower.revocations(), follower, now);
        floors
    }

    /// Rewrites [`Batch::floors`], before the batch is logged and `follower` takes it.
    pub fn stamp(&mut self, batch: &mut Batch, follower: &Follower, now: Now) {
        let updated = batch.updates.iter().filter(|it| it.kind != UpdateKind::Leave);
        // Only a tenant that is new here takes the relay's word, which may be a guess.
        let said = BTreeMap::from_iter(std::mem::take(&mut batch.floors));
        let floor_of = |it: &Update| match follower.held().contains_key(&it.tenant) {
            true => follower.version_floor(it.tenant),
            false => said.get(&it.tenant).map_or(Version::ZERO, |floor| it.version.min(*floor)),
        };
        let mut floors = BTreeMap::from_iter(updated.map(|it| (it.tenant, floor_of(it))));
        if let Offer::Fresh(_) = Offer::of(batch) {
            self.0.retain(|&tenant, waiting| {
                let due = waiting.drain(..waiting.partition_point(|it| it.0 <= now)).next_back();
                // The batch that brought it may have been rejected.
                let due = due.zip(follower.held().get(&tenant)).map(|(it, held)| it.1.min(*held));
                let is_news = |it: &Version| *it > follower.version_floor(tenant);
                floors.extend(due.filter(is_news).map(|it| (tenant, it)));
                !waiting.is_empty()
            });
        }
        batch.floors = floors.into_iter().collect();
        self.await_grace(follower.new_revocations(batch), follower, now);
    }

    fn await_grace(&mut self, news: Vec<(TenantId, Version)>, follower: &Follower, now: Now) {
        for (tenant, version) in news {
            if version > follower.version_floor(tenant) {
                let waiting = self.0.entry(tenant).or_default();
                // While no relay is fresh, only the last of those that are due matters.
                waiting.drain(..waiting.partition_point(|it| it.0 <= now).saturating_sub(1));
                waiting.push_back((now + GRACE, version));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::Revision;

    use super::*;

    const TENANT: TenantId = TenantId(7);

    /// The batch at that millisecond: a heartbeat, or a step to a version that takes a permission away.
    fn batch(follower: &Follower, version: Option<u64>, stale_ms: u32) -> Batch<'static> {
        let held = follower.held().get(&TENANT).copied();
        let kind = held.map_or(UpdateKind::Snapshot, UpdateKind::Delta);
        let update = |it| Update { tenant: TENANT, kind, version: Version(it), entries: &[] };
        let (updates, revoked) = version.iter().map(|&it| (update(it), Version(it))).unzip();
        Batch { revision: Revision(1), stale_ms, updates, revoked, ..Batch::default() }
    }

    /// The floor after each batch, which is given by its time, its version and its staleness.
    fn floors(follower: &mut Follower, batches: &[(u64, Option<u64>, u32)]) -> Vec<u64> {
        let mut floors = Floors::new(follower, Now::ZERO);
        let take = |&(ms, version, stale_ms): &_| {
            let mut batch = batch(follower, version, stale_ms);
            floors.stamp(&mut batch, follower, Duration::from_millis(ms));
            follower.advance(&batch);
            follower.version_floor(TENANT).0
        };
        batches.iter().map(take).collect()
    }

    #[test]
    fn a_floor_follows_a_stream_of_revocations_at_a_distance() {
        let batches = [0, 1, 2, 3].map(|n| (1_000 * n, Some(5 + n), 0));
        assert_eq!(floors(&mut Follower::default(), &batches), [0, 0, 5, 6]);
    }

    #[test]
    fn no_floor_rises_in_an_outage_of_the_store() {
        let batches =
            [(0, Some(5), 0), (2_000, None, 2_000), (9_000, None, 9_000), (9_100, None, 0)];
        assert_eq!(floors(&mut Follower::default(), &batches), [0, 0, 0, 5]);
    }

    #[test]
    fn a_restart_keeps_the_floor_and_waits_again_for_what_was_above_it() {
        let mut follower = Follower::default();
        assert_eq!(floors(&mut follower, &[(0, Some(5), 0), (2_000, Some(6), 0)]), [0, 5]);
        assert_eq!(floors(&mut follower, &[(1_000, None, 0), (2_000, None, 0)]), [5, 6]);
    }

    #[test]
    fn only_a_tenant_that_is_new_here_starts_at_its_relays_floor() {
        let mut follower = Follower::default();
        for (version, said) in [(5, 3), (9, 8)] {
            let mut batch = batch(&Follower::default(), Some(version), 0);
            batch.floors.push((TENANT, Version(said)));
            Floors::new(&follower, Now::ZERO).stamp(&mut batch, &follower, Now::ZERO);
            follower.advance(&batch);
            assert_eq!(follower.version_floor(TENANT), Version(3));
        }
    }

    #[test]
    fn in_a_log_of_the_last_release_each_revocation_is_a_floor() {
        let mut follower = Follower::default();
        follower.advance(&batch(&follower, Some(5), 0));
        assert_eq!(follower.version_floor(TENANT), Version(5));
    }
}
