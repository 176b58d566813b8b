//! Finds the member of a connection that this gateway does not know, by asking the members' hosts.
//!
//! It asks the member that the hash picks, then those that it picked when the pool was smaller, and then all.
//! Answers and the client's packets drive the search. The packet itself is sent once, to the member that has said yes.

use std::time::Duration;

use meshgate_model::{Id, ObjectRef, TenantId, Version};
use meshgate_wire::{
    packet::{FlowKey, Ip, protocol},
    peer::{Connection, Evidence, Message, Seek},
};

use super::{
    MEMBER_WAIT,
    cache::{Entry, Search},
};
use crate::{
    Counter, DropReason,
    gateway::{
        Gateway, GatewaySink,
        forward::flow_of,
        queues::{Seeker, millis},
    },
};

/// One answer or packet leads to at most this many questions, so the search outruns silent hosts.
const WIDENING: usize = 2;

/// And it skips at most this many members that are on no host.
const MAX_SKIPPED: usize = 64;

impl Gateway {
    /// Holds a packet, and begins or goes on with the search for its connection.
    pub(super) fn search(
        &mut self,
        tenant: TenantId,
        packet: Ip<&[u8]>,
        now: Duration,
        sink: &mut impl GatewaySink,
    ) -> Result<(), DropReason> {
        let tuple = flow_of(packet);
        let pool = self.config.service(tenant, tuple)?.pool;
        let [picked, second] = pool.candidates(&tuple);
        let mut search = Search { likely: picked, ..Search::of(packet) };
        // A search that has found nobody begins again, since an answer may have been lost.
        let goes_on = match self.connections.get(tenant, tuple) {
            Some(Entry::Sought(Search { likely, swept, .. }))
                if pool.members_after(swept).next().is_some() =>
            {
                search = Search { likely, swept, is_resumed: swept > Id(0), ..search };
                true
            }
            _ => picked.is_none(),
        };
        self.connections.set(tenant, tuple, Entry::Sought(search), millis(now));
        let has_asked =
            picked.is_some_and(|member| self.seek((tenant, tuple), member, search, sink));
        second.into_iter().for_each(|member| _ = self.seek((tenant, tuple), member, search, sink));
        if goes_on || !has_asked {
            self.widen((tenant, tuple), search, now, sink);
        }
        self.queues.await_member(
            (tenant, tuple, millis(now)),
            (packet.bytes(), Seeker::Stray),
            (millis(now) + MEMBER_WAIT, DropReason::NoFlow),
        )
    }

    /// Takes a host's word on whether one of its members has a connection.
    pub(in crate::gateway) fn hear_sought(
        &mut self,
        (tenant, connection): (TenantId, Connection),
        (member, is_there): (Id, bool),
        evidence: Option<&Evidence>,
        now: Duration,
        sink: &mut impl GatewaySink,
    ) {
        let tuple = connection.key();
        if tuple.protocol != protocol::TCP {
            return self.hear_of_datagrams(
                (tenant, tuple),
                (member, is_there),
                evidence,
                now,
                sink,
            );
        }
        match self.connections.get(tenant, tuple) {
            Some(Entry::Diverted { .. }) => {
                self.hear_of_diverted((tenant, tuple), is_there.then_some(member), now, sink)
            }
            Some(Entry::Sought(_)) if is_there => {
                self.connections.set(
                    tenant,
                    tuple,
                    Entry::Known(member, Version::ZERO),
                    millis(now),
                );
                let waiting = self.queues.sought.take_key(tuple);
                self.balance_again(waiting, now, sink);
            }
            Some(Entry::Sought(search)) => self.widen((tenant, tuple), search, now, sink),
            // The client's next packet begins the search.
            Some(Entry::Known(known, _)) if known == member && !is_there => {
                let search = Search {
                    likely: None,
                    swept: Id(u64::MAX),
                    is_resumed: false,
                    sequence: None,
                    acknowledgement: None,
                };
                self.connections.set(tenant, tuple, Entry::Sought(search), millis(now));
            }
            _ => {}
        }
    }

    fn widen(
        &mut self,
        (tenant, tuple): (TenantId, FlowKey),
        mut search: Search,
        now: Duration,
        sink: &mut impl GatewaySink,
    ) {
        let mut asked = 0;
        for _ in 0..MAX_SKIPPED {
            let wanted = if search.likely.is_some() { 1 } else { WIDENING };
            let Ok(service) = self.config.service(tenant, tuple) else { break };
            let after = |id| service.pool.members_after(id).next();
            if after(search.swept).is_none() && std::mem::take(&mut search.is_resumed) {
                search.swept = Id(0);
            }
            let Some(next) = after(search.swept) else { break };
            if asked >= wanted || !self.connections.may_ask(tenant, now) {
                break;
            }
            search.likely = search.likely.and_then(|last| service.pool.pick_before(&tuple, last));
            search.swept = if search.likely.is_some() { search.swept } else { next };
            asked += usize::from(self.seek(
                (tenant, tuple),
                search.likely.unwrap_or(next),
                search,
                sink,
            ));
        }
        self.connections.set(tenant, tuple, Entry::Sought(search), millis(now));
    }

    /// Returns whether the member has a host to ask.
    pub(super) fn seek(
        &mut self,
        (tenant, tuple): (TenantId, FlowKey),
        member: Id,
        search: Search,
        sink: &mut impl GatewaySink,
    ) -> bool {
        let Some(asker) = self.config.me() else { return false };
        let (Search { sequence, acknowledgement, .. }, connection) = (search, tuple.into());
        self.stats.count(Counter::MembersAsked);
        let question = Message::Seek(Box::new(Seek {
            asker,
            member,
            connection,
            sequence,
            acknowledgement,
            client: None,
            claim: None,
        }));
        self.ask_member(ObjectRef { tenant, id: member }, &question, sink)
    }
}
