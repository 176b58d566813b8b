//! Fair retry between API servers that write the same tenant, in the manner of a ticket lock.
//!
//! A server whose compare-and-swap has just succeeded learns the new version first, and so would win
//! every later race too. A server that keeps losing therefore writes a ticket to the store. All servers
//! see tickets in one order, and take turns in that order. This is only for fairness: the condition
//! on the tenant's version keeps writes correct even if a server ignores its turn.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::{Change, TenantId, Version};

use crate::{View, global::Ticket};

/// How long the first in line may take. It may have died, or found nothing to write.
const TURN_TIME: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct Turns(BTreeMap<TenantId, Contention>);

#[derive(Debug, Default)]
struct Contention {
    turn_began: Duration,
    /// Each server's latest change, because its ticket may arrive after it.
    served: BTreeMap<u64, Version>,
}

impl Turns {
    pub fn on_ticket(&mut self, view: &mut View, ticket: Ticket, now: Duration) {
        let contention = self.0.entry(ticket.tenant).or_default();
        let head = view.tenant(ticket.tenant).map(|it| (it.head().writer, it.head().version));
        contention.served.extend(head);
        let keeps_turn = head.is_some_and(|(by, at)| by == ticket.server && at < ticket.since);
        let is_used = contention.served.get(&ticket.server).is_some_and(|&it| it > ticket.since);
        let line = view.lines.entry(ticket.tenant).or_default();
        let first = line.first().map(|it| it.server);
        if ticket == Ticket::passing(ticket.tenant, ticket.server) {
            line.retain(|waiting| waiting.server != ticket.server);
        } else if !is_used && line.iter().all(|waiting| waiting.server != ticket.server) {
            line.insert(if keeps_turn { 0 } else { line.len() }, ticket);
        }
        if line.first().map(|it| it.server) != first {
            contention.turn_began = now;
        }
    }

    pub fn on_change(&mut self, view: &mut View, change: &Change, now: Duration) {
        let Some(contention) = self.0.get_mut(&change.tenant) else { return };
        let server = change.head.writer;
        contention.served.insert(server, change.head.version);
        let Some(line) = view.lines.get_mut(&change.tenant) else { return };
        if line.first().is_some_and(|first| first.server == server) {
            contention.turn_began = now;
        }
        line.retain(|waiting| waiting.server != server);
    }

    pub fn tick(&mut self, view: &mut View, now: Duration) {
        self.0.retain(|tenant, contention| {
            if now < contention.turn_began + TURN_TIME {
                return true;
            }
            contention.turn_began = now;
            match view.lines.get_mut(tenant).filter(|line| line.len() > 1) {
                Some(line) => drop(line.remove(0)),
                None => drop(view.lines.remove(tenant)),
            }
            view.lines.contains_key(tenant)
        });
    }
}
