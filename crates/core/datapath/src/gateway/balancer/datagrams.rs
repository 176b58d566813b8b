//! A gateway as the witness of [claims](crate::balancer::Claim) to flows of datagrams from the outside, and how it
//! learns where to send those.

use std::{collections::BTreeSet, time::Duration};

use meshgate_model::{Id, ObjectRef, TenantId, Version};
use meshgate_wire::{
    packet::FlowKey,
    peer::{Claiming, Evidence, Message, Note, Seek},
    tunnel::End,
};

use super::cache::Entry;
use crate::{
    DropReason,
    balancer::{Notes, Searches},
    gateway::{Gateway, GatewaySink, queues::millis},
    recovery::digest_of,
    tables::balancers::ASK_GAP,
    time::{Millis, Time},
    timeouts::WHOLE_AFTER,
};

/// No flow times out this soon after a datagram.
const LEAST_LIFE: Millis = Millis(20_000);

pub struct Datagrams {
    notes: Notes,
    /// Each with its pool.
    searches: Searches<Id>,
    /// When a gateway was last retired, with notes that no other may have.
    retired_at: Time,
    /// The pools that may have had flows before that, or before this process began. `None` stands for all, while its
    /// config is older.
    older_pools: Option<BTreeSet<ObjectRef>>,
}

impl Datagrams {
    pub fn new(seed: u64) -> Self {
        let (searches, retired_at, older_pools) = Default::default();
        Self { notes: Notes::new(seed), searches, retired_at, older_pools }
    }

    pub fn note_retirement(&mut self, now: Time) {
        (self.retired_at, self.older_pools) = (now, None);
    }
}

impl Gateway {
    /// The config has all that the store had, that long ago.
    pub(in crate::gateway) fn note_older_pools(&mut self, stale: Duration, now: Duration) {
        let began = self.datagrams.retired_at.max(*self.started_at.get_or_insert(millis(now)));
        if millis(now.saturating_sub(stale)) >= began {
            self.datagrams
                .older_pools
                .get_or_insert_with(|| self.config.balancer_pools().collect());
        }
    }

    /// Whether it has a note of each claim that it has answered, for any of a pool's live flows.
    pub(super) fn has_whole_notes(&self, pool: ObjectRef, now: Time) -> bool {
        let Datagrams { notes, retired_at, older_pools, .. } = &self.datagrams;
        let is_covered = self.started_at.is_some_and(|it| now >= it.max(*retired_at) + WHOLE_AFTER)
            || older_pools.as_ref().is_some_and(|it| !it.contains(&pool));
        is_covered && notes.are_whole(pool.tenant, now)
    }

    /// Notes a claim, and gives the answer to it.
    pub(in crate::gateway) fn witness_claim(
        &mut self,
        tenant: TenantId,
        seek: &Seek,
        now: Time,
        sink: &mut impl GatewaySink,
    ) -> Result<Message, DropReason> {
        let &Claiming { member, nonce, version, is_new, ref suspects, .. } =
            seek.claim.as_ref().ok_or(DropReason::Unsupported)?;
        let flow @ (_, tuple) = seek.flow();
        let is_first = self.datagrams.notes.read(tenant, flow, now).is_empty();
        self.datagrams.notes.add(tenant, flow, Note { member, version, age: Millis::ZERO }, now);
        let notes = self.datagrams.notes.read(tenant, flow, now);
        let gateways = digest_of(self.config.gateways.keys());
        let mut evidence = Evidence { nonce, notes, gateways, is_first, ..Evidence::default() };
        let balancers = self.config.balancers_mut(tenant);
        evidence.edited = balancers.as_ref().and_then(|it| it.edited_at).unwrap_or(Version::ZERO);
        // It vouches only for a member that its config has, since nothing else would show that one after a restart.
        if let Some(balancers) = balancers
            && let Some(pool) = balancers.member(member).map(|it| ObjectRef { tenant, id: it.pool })
        {
            if is_new {
                balancers.doubt_failure(member);
            }
            suspects.iter().for_each(|&it| self.poll_pool(pool, &tuple, Some(it), now, sink));
            let table = self.config.pool_mut(pool).ok_or(DropReason::NoMember)?;
            evidence.are_out = table.verdicts(suspects, now);
            evidence.is_whole = self.has_whole_notes(pool, now);
        }
        // The winner of any other claim says so.
        if evidence.notes.len() == 1 && (evidence.is_whole || !is_new) {
            self.hear_carried((tenant, tuple), (member, version), true, now);
        }
        if !is_new {
            self.hear_held((tenant, tuple), member, now);
        }
        let (connection, evidence) = (seek.connection, Some(evidence.into()));
        Ok(Message::Sought { member, connection, is_here: false, evidence })
    }

    /// A config of that version has a member that may have this flow. Unless that `is_sure`, what is known stays.
    pub(in crate::gateway) fn hear_carried(
        &mut self,
        (tenant, tuple): (TenantId, FlowKey),
        (member, version): (Id, Version),
        is_sure: bool,
        now: Time,
    ) {
        let entry = match self.connections.get(tenant, tuple) {
            Some(Entry::Known(..) | Entry::Held(..)) if !is_sure => return,
            Some(Entry::Held(id, _, until)) if id == member => Entry::Held(id, version, until),
            _ => Entry::Known(member, version),
        };
        self.connections.set(tenant, tuple, entry, now);
    }

    /// That member has this flow, and a datagram renews it.
    fn hear_held(&mut self, (tenant, tuple): (TenantId, FlowKey), member: Id, now: Time) {
        if let Some(Entry::Known(id, version) | Entry::Held(id, version, _)) =
            self.connections.get(tenant, tuple)
            && id == member
        {
            self.connections.set(tenant, tuple, Entry::Held(id, version, now + LEAST_LIFE), now);
        }
    }

    /// Asks a pool's members for a flow, or `only` that one, unless that has just been done. Returns whether answers are awaited.
    pub(super) fn search_datagrams(
        &mut self,
        (pool, tuple): (ObjectRef, FlowKey),
        only: Option<Id>,
        now: Time,
        sink: &mut impl GatewaySink,
    ) -> bool {
        let key = (pool.tenant, tuple);
        if let Some(table) = self.config.pool_mut(pool) {
            self.datagrams.searches.begin(key, (table, pool.id), only, now);
        }
        self.ask_for_flow(key, now, sink).is_some()
    }

    /// `None` once the search is over.
    fn ask_for_flow(
        &mut self,
        key @ (tenant, tuple): (TenantId, FlowKey),
        now: Time,
        sink: &mut impl GatewaySink,
    ) -> Option<()> {
        let (id, asker) = (self.datagrams.searches.open(key)?, self.config.me()?);
        let pool = self.config.balancers(tenant)?.pool(id)?;
        let has_host =
            |id| self.config.port(ObjectRef { tenant, id }).is_some_and(|it| it.binding.is_some());
        for member in self.datagrams.searches.poll(key, (pool, has_host), now) {
            // A monitor takes out the member of a silent host.
            self.poll_pool(ObjectRef { tenant, id }, &tuple, Some(member), now, sink);
            let question = Seek::datagrams(asker, member, (End::OUTSIDE.port, tuple));
            self.ask_member(
                ObjectRef { tenant, id: member },
                &Message::Seek(question.into()),
                sink,
            );
        }
        self.datagrams.searches.open(key)?;
        self.queues.members_due.get_or_insert(now + ASK_GAP);
        Some(())
    }

    /// Goes on with a search, and lets its datagrams go once it is over.
    fn advance_search(
        &mut self,
        key: (TenantId, FlowKey),
        now: Duration,
        sink: &mut impl GatewaySink,
    ) {
        if self.ask_for_flow(key, millis(now), sink).is_none() {
            let waiting = self.queues.sought.take_key(key.1);
            self.balance_again(waiting, now, sink);
        }
    }

    pub(super) fn advance_searches(&mut self, now: Duration, sink: &mut impl GatewaySink) {
        self.datagrams.searches.expire(millis(now));
        for key in self.datagrams.searches.all_open() {
            self.advance_search(key, now, sink);
        }
    }

    pub(super) fn hear_of_datagrams(
        &mut self,
        key @ (tenant, tuple): (TenantId, FlowKey),
        (member, has_it): (Id, bool),
        evidence: Option<&Evidence>,
        now: Duration,
        sink: &mut impl GatewaySink,
    ) {
        if has_it {
            self.hear_carried(key, (member, Version::ZERO), false, millis(now));
            self.hear_held(key, member, millis(now));
        } else if Evidence::is_final(evidence)
            && self.datagrams.searches.open(key).is_some()
            && self.connections.get(tenant, tuple).and_then(Entry::member) == Some(member)
        {
            self.connections.remove(tenant, tuple);
        }
        self.datagrams.searches.hear(key, member, has_it);
        self.advance_search(key, now, sink);
    }
}
