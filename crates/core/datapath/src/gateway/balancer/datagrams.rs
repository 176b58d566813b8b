//! Which member has each flow of datagrams from the outside.
//!
//! A datagram does not show whether it is its flow's first, and a search for each would ask the whole pool. So the
//! members' hosts report their flows to every gateway, and a gateway has them list the earlier ones before it first
//! picks from a pool. Only then does a datagram that is not in the cache count as new.

use std::time::Duration;

use meshgate_model::{Id, ObjectRef};
use meshgate_wire::tunnel::Header;

use super::cache::Entry;
use crate::{
    balancer::{Connection, Listed},
    gateway::{Gateway, GatewaySink, queues::millis},
    migration::Message,
    time::Time,
};

impl Gateway {
    /// Asks the members that have yet to list their flows. Returns whether none is left.
    pub(super) fn list_flows(
        &mut self,
        pool: ObjectRef,
        now: Time,
        sink: &mut impl GatewaySink,
    ) -> bool {
        let Some(asker) = self.config.me() else { return false };
        loop {
            let Some(table) = self.config.pool_mut(pool) else { return false };
            let questions = table.poll_listing(now);
            if questions.is_empty() {
                return table.listing.is_over();
            }
            for (member, first) in questions {
                let question = Message::List { asker, member, first, client: None };
                if !self.ask_member(ObjectRef { id: member, ..pool }, &question, sink)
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
        let Some(table) = self.config.pool_mut(pool) else { return };
        if !table.listing.hear(member, first) {
            return;
        }
        if let Some(next) = next.filter(|&it| it > first) {
            table.listing.ask_again(member, next);
        }
        if self.list_flows(pool, millis(now), sink) {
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
        if is_new || self.connections.get(tenant, connection.key()).is_none() {
            self.connections.set(tenant, connection.key(), Entry::Known(member, version), now);
        }
    }
}
