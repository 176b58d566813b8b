//! A listener's `connection_limit`, with no machine that sees all of its connections.
//!
//! Each member holds a *share* of the limit, and its host opens connections within that without asking. To get more
//! it *counts*: it first raises its own claim, and then asks every other member what that holds. So of two members
//! that count at once, at least one sees the other's claim. Nothing is saved, since a share that is lost is none.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::{Generation, Id, ObjectRef, TenantId, TokenBucket};

use super::Event;
use crate::{
    DropReason, Sink,
    balancer::{ASK_GAP, AskShare, HeldShare, RollCall, Service},
    conntrack::{Flow, NatKind},
    host::{
        executor::Executor,
        queue::Wait,
        verdict::{SideEffect, Verdict},
        view::HostView,
    },
    migration::Message,
    ports::{LocalPort, Phase},
    time::{Millis, Time},
};

/// A member that was passed over may still use its share. So new connections have the count repeated this often, without waiting.
const RECOUNT_GAP: Millis = Millis(1_000);

/// For one tenant on one host. Beyond that, new connections wait.
const QUESTIONS_PER_S: usize = 20_000;

/// A listener, and a member of its pool on this host.
pub type Holder = (ObjectRef, Id);

#[derive(Debug, Default)]
struct Share {
    /// It is valid under this binding of the member's port.
    generation: Generation,
    allowed: u32,
    count: Option<Count>,
    /// The last count found no room, so the next has the others give up what they do not use.
    reclaims: bool,
    /// The start of the last count, if that found the limit reached.
    full_at: Option<Time>,
    /// No count starts before this.
    count_at: Time,
    recount_at: Option<Time>,
}

#[derive(Debug, Default)]
struct Count {
    call: RollCall<()>,
    nonce: u64,
    started: Time,
    claim: u32,
    /// The sums of the answers.
    open: u32,
    held: u32,
}

#[derive(Debug, Default)]
pub struct Limits {
    shares: BTreeMap<Holder, Share>,
    budgets: BTreeMap<TenantId, TokenBucket>,
}

impl Limits {
    /// Shares are parts of one limit and one pool, so they end with any edit of their listener.
    pub(super) fn forget(&mut self, listener: ObjectRef) {
        let own = (listener, Id(0))..=(listener, Id(u64::MAX));
        self.shares.extract_if(own, |_, _| true).for_each(drop);
    }

    pub(super) fn len(&self) -> usize {
        self.shares.len() + self.budgets.len()
    }

    pub(super) fn retain(&mut self, is_here: impl Fn(Holder) -> bool) {
        self.shares.retain(|&holder, _| is_here(holder));
        self.budgets.clear();
    }
}

impl Share {
    fn end_count(&mut self, (limit, open): (u32, u32), now: Time) {
        let Some(count) = self.count.take() else { return };
        self.allowed = count.claim.min(limit.saturating_sub(count.held));
        self.full_at = (open.saturating_add(count.open) >= limit).then_some(count.started);
        self.recount_at = count.call.has_passed_over().then_some(now + RECOUNT_GAP);
        let has_failed = self.allowed <= open;
        if has_failed && (self.reclaims || self.full_at.is_some()) {
            self.count_at = now + ASK_GAP;
        }
        self.reclaims = has_failed;
    }
}

/// The verdict on a new connection for a member on `port`, unless it may be opened. It first `came` at that time.
pub fn check(
    host: &HostView,
    (port, service, member): (ObjectRef, Service, Id),
    came: Time,
    effects: &mut Vec<SideEffect>,
) -> Option<Verdict> {
    service.listener.connection_limit?;
    let holder = (ObjectRef { id: service.listener_id, ..port }, member);
    let generation = host.ports.find(port)?.ownership().holds;
    let share = host.listeners.limits.shares.get(&holder).filter(|it| it.generation == generation);
    let (has_room, is_due) = share.map_or((false, true), |it| {
        let is_due = it.count.is_some() || it.recount_at.is_some_and(|at| at <= host.now);
        (host.open_connections(port.tenant, service, member) < it.allowed, is_due)
    });
    if !has_room && share.is_some_and(|it| Some(came) <= it.full_at) {
        effects.push(SideEffect::Balancer(Event::Refused(holder.0)));
        return Some(DropReason::ConnectionLimit.into());
    }
    if !has_room || is_due {
        effects.push(SideEffect::Balancer(Event::Count(holder)));
    }
    let wait = Verdict::Defer(Wait::Member(port.tenant), port, DropReason::ConnectionLimit);
    (!has_room).then_some(wait)
}

/// The same for any flow that was cut, and so has not counted.
#[cold]
pub fn check_return(
    host: &HostView,
    local: &LocalPort,
    flow: &Flow,
    effects: &mut Vec<SideEffect>,
) -> Option<Verdict> {
    let view = host.of_port(local).ok().filter(|_| flow.nat == Some(NatKind::Balanced))?;
    let (service, member) = view.member_of(flow)?;
    check(host, (local.id(), service, member), host.now, effects)
}

impl Executor {
    /// Starts a member's count if it may, or goes on with it.
    pub(super) fn count(&mut self, holder @ (listener, member): Holder, sink: &mut dyn Sink) {
        self.monitors.retry_at(listener.tenant, self.now + ASK_GAP);
        let (host, now) = (self.view(), self.now);
        let Some((service, local)) = host.holder(holder) else { return };
        let open = host.open_connections(listener.tenant, service, member);
        let (generation, members) = (local.ownership().holds, service.pool.len());
        // Half of an even share leaves room for members that need more, and those double theirs.
        let even = service.listener.connection_limit.unwrap_or_default() / members as u32;
        let claim = open.saturating_add((even / 2).max(open).max(1));
        let Limits { shares, budgets } = &mut self.listeners.limits;
        let share = shares.entry(holder).or_default();
        if share.generation != generation {
            *share = Share { generation, ..Share::default() };
        }
        let (budget, clock) =
            (budgets.entry(listener.tenant).or_default(), Duration::from_millis(now.0));
        if share.count.is_none()
            && share.count_at <= now
            && budget.take(members - 1, QUESTIONS_PER_S, QUESTIONS_PER_S, clock)
        {
            let nonce = self.nonces.draw();
            share.count = Some(Count { nonce, started: now, claim, ..Count::default() });
        }
        self.ask_for_shares(holder, sink);
    }

    /// Sends the questions that are due, and ends the count once none is open.
    fn ask_for_shares(
        &mut self,
        holder @ (listener, from): Holder,
        sink: &mut dyn Sink,
    ) -> Option<()> {
        let (asker, tenant, now) = (self.config.fleet.me?, listener.tenant, self.now);
        loop {
            let service = self.config.tenant(tenant)?.balancers.as_ref()?.listener(listener.id)?;
            let open = self.view().open_connections(tenant, service, from);
            let share = self.listeners.limits.shares.get_mut(&holder)?;
            let (count, reclaims) = (share.count.as_mut()?, share.reclaims);
            let other_after = |id| service.pool.members_after(id).find(|&it| it != from);
            let (due, nonce) = (count.call.poll(other_after, now), count.nonce);
            if count.call.is_over() {
                share.end_count((service.listener.connection_limit?, open), now);
                // A packet that has started the count is held only after this.
                self.monitors.retry_at(tenant, now);
                self.queues.retry_waiting_for(Wait::Member(tenant));
            }
            if due.is_empty() {
                return Some(());
            }
            let port_of = |id| service.member(id).map(|it| ObjectRef { tenant, id: it.1 });
            for (to, port) in Vec::from_iter(due.into_iter().map(|(id, ())| (id, port_of(id)))) {
                let question = AskShare { asker, listener: listener.id, from, to, nonce, reclaims };
                let host = port.and_then(|it| self.view().location(it)).map(|it| it.host);
                if let Some((host, port)) = host.filter(|it| it.id != asker.id).zip(port) {
                    let message = Message::AskShare(question.into());
                    self.output.state_message(&self.config, host, port, &message, sink);
                } else if let Some(answer) = self.held_share(tenant, question) {
                    self.add_share(tenant, answer);
                }
            }
        }
    }

    /// The answer to a question, unless the member's flows are on their way here.
    pub(super) fn held_share(&mut self, tenant: TenantId, question: AskShare) -> Option<HeldShare> {
        let (host, holder) =
            (self.view(), (ObjectRef { tenant, id: question.listener }, question.to));
        let Some((service, local)) = host.holder(holder) else {
            self.listeners.limits.shares.remove(&holder);
            return Some(HeldShare { question, open: 0, held: 0 });
        };
        if local.phase() == Phase::Importing {
            return None;
        }
        let open = host.open_connections(tenant, service, question.to);
        let held = self.listeners.limits.shares.get_mut(&holder).map_or(0, |share| {
            if question.reclaims {
                share.allowed = share.allowed.min(open);
                // Of two that want the last room, the older member gets it.
                let yielding = share.count.as_mut().filter(|_| question.from < question.to);
                yielding.into_iter().for_each(|it| it.claim = it.claim.min(open));
            }
            share.allowed.max(share.count.as_ref().map_or(0, |it| it.claim))
        });
        Some(HeldShare { question, open, held: held.max(open) })
    }

    pub(super) fn hear_share(&mut self, tenant: TenantId, answer: HeldShare, sink: &mut dyn Sink) {
        if let Some(holder) = self.add_share(tenant, answer) {
            self.ask_for_shares(holder, sink);
        }
    }

    /// Returns whose count has awaited it.
    fn add_share(
        &mut self,
        tenant: TenantId,
        HeldShare { question, open, held }: HeldShare,
    ) -> Option<Holder> {
        let holder = (ObjectRef { tenant, id: question.listener }, question.from);
        let count = self.listeners.limits.shares.get_mut(&holder)?.count.as_mut()?;
        (count.nonce == question.nonce && count.call.hear(question.to, ())).then(|| {
            (count.open, count.held) =
                (count.open.saturating_add(open), count.held.saturating_add(held));
            holder
        })
    }
}
