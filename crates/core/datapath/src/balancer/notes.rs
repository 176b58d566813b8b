//! Which members have lately claimed each flow of datagrams. Every agent that is asked about a claim notes it first.

use std::{collections::BTreeMap, mem};

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use meshgate_model::{Id, TenantId, Version};
use meshgate_wire::{packet::FlowKey, peer::Note};
use smallvec::SmallVec;

use super::LEASE;
use crate::{
    time::{Millis, Time},
    timeouts::WHOLE_AFTER,
};

/// A flow has expired this long after its last claim.
const LIFE: Millis = Millis(WHOLE_AFTER.0 + LEASE.0);

/// Flows, for all tenants together. One of a tenant's two generations may hold no more than are still free.
const MAX_FLOWS: usize = 1 << 20;
const GENERATION: std::ops::RangeInclusive<usize> = 256..=114_000;

/// For one flow. So many fit in a message.
pub(super) const MAX_CLAIMANTS: usize = 8;

type Claimants = SmallVec<[(Id, Version, Time); 1]>;

/// By the client's port and its tuple.
type Generation = HashMap<(Id, FlowKey), Claimants, FixedState>;

struct Generations {
    young: Generation,
    old: Generation,
    /// When the old one got its last note.
    aged_at: Time,
    /// Until then a live flow may lack its note.
    lacks_until: Time,
}

impl Generations {
    /// Returns how many flows it has dropped.
    fn age(&mut self, now: Time) -> usize {
        let empty = HashMap::with_hasher(self.young.hasher().clone());
        let dropped = mem::replace(&mut self.old, mem::replace(&mut self.young, empty)).len();
        let last = mem::replace(&mut self.aged_at, now);
        if dropped > 0 {
            self.lacks_until = self.lacks_until.max(last + LIFE);
        }
        dropped
    }
}

pub struct Notes {
    tenants: BTreeMap<TenantId, Generations>,
    len: usize,
    age_at: Time,
    seed: u64,
}

impl Notes {
    pub fn new(seed: u64) -> Self {
        Self { tenants: BTreeMap::new(), len: 0, age_at: Time::ZERO, seed }
    }

    /// Whether it has had room for the notes of all of a tenant's live flows.
    pub fn are_whole(&self, tenant: TenantId, now: Time) -> bool {
        self.tenants.get(&tenant).is_none_or(|it| now >= it.lacks_until)
    }

    pub fn read(&self, tenant: TenantId, flow: (Id, FlowKey), now: Time) -> Vec<Note> {
        let own = self.tenants.get(&tenant);
        let claimants = own.and_then(|it| it.young.get(&flow).or_else(|| it.old.get(&flow)));
        let note = |&(member, version, at)| Note { member, version, age: now.since(at) };
        claimants.into_iter().flatten().map(note).filter(|it| it.age < LIFE).collect()
    }

    /// It keeps a younger note of the same member.
    pub fn add(&mut self, tenant: TenantId, flow: (Id, FlowKey), note: Note, now: Time) {
        if now >= self.age_at {
            self.age_at = now + LIFE / 4;
            self.tenants.retain(|_, it| {
                if now >= it.aged_at + LIFE {
                    self.len -= it.age(now);
                }
                !(it.young.is_empty() && it.old.is_empty())
            });
        }
        let map = || HashMap::with_hasher(FixedState::with_seed(self.seed));
        let new = || Generations { young: map(), old: map(), aged_at: now, lacks_until: now };
        let own = self.tenants.entry(tenant).or_insert_with(new);
        let room = MAX_FLOWS.saturating_sub(self.len).clamp(*GENERATION.start(), *GENERATION.end());
        if own.young.len() >= room {
            self.len -= own.age(now);
        }
        let claimants =
            own.young.entry(flow).or_insert_with(|| own.old.remove(&flow).unwrap_or_default());
        self.len += usize::from(claimants.is_empty());
        let Note { member, version, age } = note;
        let at = now.saturating_sub(age);
        match claimants.iter_mut().find(|it| it.0 == member) {
            Some(known) => *known = (member, version.max(known.1), at.max(known.2)),
            None => claimants.push((member, version, at)),
        }
        if claimants.len() > MAX_CLAIMANTS {
            claimants.sort_by_key(|it| it.2);
            own.lacks_until = own.lacks_until.max(claimants.remove(0).2 + LIFE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_leaves_only_its_own_tenant_without_whole_notes_until_those_have_expired() {
        let flow = |n: u32| {
            let (source, destination) = (n.to_be_bytes().into(), [1; 4].into());
            (
                Id(0),
                FlowKey { protocol: 17, source, source_port: 1, destination, destination_port: 1 },
            )
        };
        let (mut notes, [calm, flooded], now) = (Notes::new(0), [1, 2].map(TenantId), Time(5));
        let note = Note { member: Id(1), version: Version::ZERO, age: Millis::ZERO };
        notes.add(calm, flow(0), note, now);
        (0..300_000).for_each(|n| notes.add(flooded, flow(n), note, now));
        assert!(notes.are_whole(calm, now) && notes.read(calm, flow(0), now) == [note]);
        assert!(!notes.are_whole(flooded, now) && notes.read(flooded, flow(0), now).is_empty());
        assert!(notes.are_whole(flooded, now + LIFE));
    }
}
