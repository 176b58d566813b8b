//! Which member has each flow of datagrams from the outside.
//!
//! A datagram does not show whether it is its flow's first, and a search for each would ask the whole pool. So the
//! members' hosts report their flows to every gateway, and a gateway has them list the earlier ones before it first
//! picks from a pool. Only then does a datagram that is not in the cache count as new.

use std::{collections::BTreeSet, time::Duration};

use meshgate_model::{Id, ObjectRef, TenantId, Version};
use meshgate_wire::{
    packet::FlowKey,
    stream::{Want, Wanted},
    tunnel::Header,
};

use super::cache::{Dispute, Entry};
use crate::{
    DropReason,
    balancer::{Connection, Listed},
    gateway::{Gateway, GatewaySink, queues::millis},
    migration::Message,
    recovery::WHOLE_AFTER,
    time::Time,
};

/// The pools that may have had flows before this process began. `None` stands for all, while its config is older than that.
#[derive(Default)]
pub struct OlderPools(Option<BTreeSet<ObjectRef>>);

impl Gateway {
    /// The config has all that the store had, that long ago.
    pub(in crate::gateway) fn note_older_pools(&mut self, stale: Duration, now: Duration) {
        if millis(now.saturating_sub(stale)) >= *self.started_at.get_or_insert(millis(now)) {
            self.older_pools.0.get_or_insert_with(|| self.config.balancer_pools().collect());
        }
    }

    /// Whether a pool may have a live flow that was last reported before this process began. Only its member's list shows that.
    fn may_have_unreported(&self, pool: ObjectRef, now: Time) -> bool {
        self.started_at.is_none_or(|it| now < it + WHOLE_AFTER)
            && self.older_pools.0.as_ref().is_none_or(|it| it.contains(&pool))
    }

    /// Asks the members that have yet to list their flows, for the datagram with that tuple or after an answer.
    /// Returns whether none is left.
    pub(super) fn list_flows(
        &mut self,
        pool: ObjectRef,
        waiting: Option<&FlowKey>,
        now: Time,
        sink: &mut impl GatewaySink,
    ) -> bool {
        let Some(asker) = self.config.me() else { return false };
        let insists = self.may_have_unreported(pool, now);
        loop {
            let Some(table) = self.config.pool_mut(pool) else { return false };
            let questions = table.poll_listing(insists, now);
            if questions.is_empty() {
                return table.listing.is_over();
            }
            for (member, first) in questions {
                // A monitor takes out the member of a silent host.
                waiting
                    .into_iter()
                    .for_each(|it| self.poll_pool(pool, it, Some(member), now, sink));
                let port = self.config.pool_mut(pool).and_then(|it| it.port_to_list(member));
                let question = Message::List { asker, member, first, client: None };
                let is_asked = self.ask_member(ObjectRef { id: member, ..pool }, &question, sink);
                if !(is_asked && port.is_some())
                    && let Some(table) = self.config.pool_mut(pool)
                {
                    table.listing.hear(member, first);
                }
            }
        }
    }

    pub(in crate::gateway) fn hear_listed(
        &mut self,
        header: &Header,
        Listed { member, first, next, connections, .. }: Listed,
        now: Duration,
        sink: &mut impl GatewaySink,
    ) {
        for connection in connections {
            self.hear_carried(header, (member, connection), false, millis(now));
        }
        let known = self.config.balancers(header.tenant).and_then(|it| it.member(member));
        let Some(pool) = known.map(|it| ObjectRef { tenant: header.tenant, id: it.pool }) else {
            return;
        };
        // This gateway may not know all of the members yet.
        if self.config.keys(header.tenant).is_ok_and(|it| it.1 < header.version) {
            return sink
                .want(Want { tenant: header.tenant, what: Wanted::Version(header.version) });
        }
        let Some(table) = self.config.pool_mut(pool) else { return };
        if !table.listing.hear(member, first) {
            return;
        }
        if let Some(next) = next.filter(|&it| it > first) {
            table.listing.ask_again(member, next);
        }
        if self.list_flows(pool, None, millis(now), sink) {
            let waiting = self.queues.for_member.take_key(pool);
            self.balance_again(waiting, now, sink);
        }
    }

    /// A flow that has left a member lingers there, so only a new one replaces what the cache has.
    pub(in crate::gateway) fn hear_carried(
        &mut self,
        &Header { tenant, version, .. }: &Header,
        (member, connection): (Id, Connection),
        is_new: bool,
        now: Time,
    ) {
        if is_new && let Some(balancers) = self.config.balancers_mut(tenant) {
            balancers.doubt_failure(member);
        }
        let dispute = |members, earlier: Version| {
            Entry::Disputed(Dispute {
                members,
                version: earlier.max(version),
                until: now + WHOLE_AFTER,
            })
        };
        let entry = match self.cached(tenant, connection.key(), now) {
            _ if is_new => Entry::Known(member, version),
            None => Entry::Listed(member, version),
            Some(Entry::Listed(other, earlier)) if other != member => {
                dispute(Some([other, member]), earlier)
            }
            Some(Entry::Disputed(it)) if it.members.is_some_and(|it| !it.contains(&member)) => {
                dispute(None, it.version)
            }
            Some(_) => return,
        };
        self.connections.set(tenant, connection.key(), entry, now);
    }

    #[inline]
    pub(super) fn cached(&mut self, tenant: TenantId, tuple: FlowKey, now: Time) -> Option<Entry> {
        let is_over = |it: &Entry| matches!(it, Entry::Disputed(it) if it.until <= now);
        self.connections.get(tenant, tuple).filter(|it| !is_over(it))
    }

    /// Ends a dispute once datagrams would leave all of its members but one.
    pub(super) fn settle(
        &mut self,
        (tenant, tuple): (TenantId, FlowKey),
        Dispute { members, version, .. }: Dispute,
        now: Time,
        sink: &mut impl GatewaySink,
    ) -> Result<Entry, DropReason> {
        let is_current = self.config.keys(tenant)?.1 >= version;
        let members @ [first, second] =
            members.filter(|_| is_current).ok_or(DropReason::NoMember)?;
        let service = self.config.service(tenant, tuple)?;
        let pool = ObjectRef { tenant, id: service.pool_id };
        let left = match members.map(|it| service.pool.port_to_list(it)) {
            [_, None] => first,
            [None, _] => second,
            _ => {
                members
                    .into_iter()
                    .for_each(|it| self.poll_pool(pool, &tuple, Some(it), now, sink));
                return Err(DropReason::NoMember);
            }
        };
        self.connections.set(tenant, tuple, Entry::Listed(left, version), now);
        Ok(Entry::Listed(left, version))
    }
}
