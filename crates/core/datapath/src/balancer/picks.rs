//! The members that a guest's earlier hosts have picked for its datagrams.
//!
//! A datagram does not show whether it is its flow's first. So a host that may lack some of a guest's flows picks
//! from a pool only once each member's host has listed those that it has, or they have all expired.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::Id;
use meshgate_wire::packet::FlowKey;

use super::{Client, Listed, PoolTable, RollCall};
use crate::{recovery::WHOLE_AFTER, slab::Slot, time::Time};

/// For one port. A list that goes beyond it does not count, so the port waits for its flows to expire.
const MAX_LISTED: usize = 16_384;

/// For one stay of a guest on this host. It is not saved, so after a restart the host asks again.
#[derive(Debug, Default)]
pub struct Picks {
    since: Time,
    /// By pool.
    listings: BTreeMap<Id, RollCall<Slot>>,
    /// Each tuple with a member that has it.
    listed: BTreeSet<(FlowKey, Id)>,
}

impl Picks {
    pub const fn new(since: Time) -> Self {
        Self { since, listings: BTreeMap::new(), listed: BTreeSet::new() }
    }

    /// Whether every flow has expired that has had no datagram during this stay.
    pub fn have_expired(&self, now: Time) -> bool {
        now >= self.since + WHOLE_AFTER
    }

    pub fn are_known(&self, pool: Id, now: Time) -> bool {
        self.have_expired(now) || self.listings.get(&pool).is_some_and(RollCall::is_over)
    }

    pub fn members_with(&self, key: FlowKey, now: Time) -> impl Iterator<Item = Id> {
        let listed = self.listed.range((key, Id(0))..=(key, Id(u64::MAX)));
        listed.filter(move |_| !self.have_expired(now)).map(|it| it.1)
    }

    pub fn client(&self, port: Id) -> Client {
        Client { port, stay: self.since }
    }

    /// The members to ask now, each with the slot from which to list.
    pub fn poll(&mut self, (id, pool): (Id, &PoolTable), now: Time) -> Vec<(Id, Slot)> {
        self.listings.entry(id).or_default().insist(|it| pool.members_after(it).next(), now)
    }

    pub fn hear(&mut self, pool: Id, Listed { member, first, next, connections, client }: Listed) {
        if client.is_some_and(|it| it.stay == self.since)
            && self.listed.len() + connections.len() <= MAX_LISTED
            && let Some(listing) = self.listings.get_mut(&pool)
            && listing.hear(member, first)
        {
            self.listed.extend(connections.iter().map(|it| (it.key(), member)));
            if let Some(next) = next.filter(|&it| it > first) {
                listing.ask_again(member, next);
            }
        }
    }
}
