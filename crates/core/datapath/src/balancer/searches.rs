//! A chooser that may have missed a flow of datagrams asks all members for it before it picks one.
//!
//! That only saves the datagram: a member that is picked wrongly loses its [claim](super::claim).
//! It asks one member alone if it has picked that earlier, and would now give it no new flow.

use std::collections::{BTreeMap, VecDeque};

use meshgate_model::{Id, TenantId, TokenBucket};
use meshgate_wire::packet::FlowKey;

use super::RollCall;
use crate::{
    tables::balancers::PoolTable,
    time::{Millis, Time},
};

/// How long a search goes on or counts. No datagram waits longer.
const LIFE: Millis = Millis(900);

const QUESTIONS_PER_S: usize = 20_000;
const QUESTIONS_AT_ONCE: usize = 16_384;

/// How many members each tenant may have asked.
#[derive(Debug, Default)]
pub struct Allowance(BTreeMap<TenantId, TokenBucket>);

impl Allowance {
    pub fn take(&mut self, tenant: TenantId, members: usize, now: Time) -> bool {
        let now = now.since(Time::ZERO).into();
        if !self.0.contains_key(&tenant) {
            self.0.retain(|_, it| !it.time_to_fill(now).is_zero());
        }
        self.0.entry(tenant).or_default().take(members + 1, QUESTIONS_PER_S, QUESTIONS_AT_ONCE, now)
    }
}

type Key = (TenantId, FlowKey);

#[derive(Debug)]
struct Search<T> {
    /// `None` once it is over.
    roll: Option<RollCall<()>>,
    /// It asks no other member.
    only: Option<Id>,
    context: T,
}

/// `T` is what the chooser keeps with each.
#[derive(Debug)]
pub struct Searches<T> {
    all: BTreeMap<Key, Search<T>>,
    ends: VecDeque<(Time, Key)>,
    allowance: Allowance,
}

impl<T> Default for Searches<T> {
    fn default() -> Self {
        Self { all: BTreeMap::new(), ends: VecDeque::new(), allowance: Allowance::default() }
    }
}

impl<T: Copy> Searches<T> {
    /// Begins one, unless there has just been one or the tenant has had too many.
    pub fn begin(
        &mut self,
        key: Key,
        (pool, context): (&PoolTable, T),
        only: Option<Id>,
        now: Time,
    ) {
        self.expire(now);
        let members = if only.is_some() { 1 } else { pool.len() };
        if !self.all.contains_key(&key) && self.allowance.take(key.0, members, now) {
            self.all.insert(key, Search { roll: Some(RollCall::default()), only, context });
            self.ends.push_back((now + LIFE, key));
        }
    }

    pub fn expire(&mut self, now: Time) {
        while let Some((_, key)) = self.ends.pop_front_if(|it| it.0 <= now) {
            self.all.remove(&key);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn is_over(&self, key: Key) -> bool {
        self.all.get(&key).is_some_and(|it| it.roll.is_none())
    }

    /// The context of one that goes on.
    pub fn open(&self, key: Key) -> Option<T> {
        self.all.get(&key).filter(|it| it.roll.is_some()).map(|it| it.context)
    }

    pub fn all_open(&self) -> Vec<Key> {
        self.all.iter().filter(|it| it.1.roll.is_some()).map(|it| *it.0).collect()
    }

    /// The members to ask now. The search is over once all have said no or have stayed silent.
    pub fn poll(
        &mut self,
        key: Key,
        (pool, has_host): (&PoolTable, impl Fn(Id) -> bool),
        now: Time,
    ) -> Vec<Id> {
        let Some(Search { roll, only, .. }) = self.all.get_mut(&key) else { return Vec::new() };
        let may_keep = |&id: &Id| pool.port_that_keeps_datagrams(id).is_some_and(&has_host);
        let after = |id| match *only {
            Some(only) => Some(only).filter(|&it| it > id).filter(may_keep),
            None => pool.members_after(id).find(may_keep),
        };
        let asked = roll.iter_mut().flat_map(|it| it.poll(after, now)).map(|it| it.0).collect();
        roll.take_if(|it| it.is_over());
        asked
    }

    /// Takes a member's answer. A yes ends the search.
    pub fn hear(&mut self, key: Key, member: Id, has_it: bool) {
        if let Some(Search { roll, .. }) = self.all.get_mut(&key) {
            roll.take_if(|it| it.hear(member, ()) && has_it);
        }
    }
}
