//! A listener's `connection_limit`, with no machine that sees all of its connections.
//!
//! Each member holds a *share* of the limit, and its host opens connections within that without asking. To get more
//! it *counts*: it first raises its own claim, and then asks every other member what that holds. So of two members
//! that count at once, at least one sees the other's claim. No share is saved, since one that is lost is none.
//! A silent member keeps what it [may hold](super::bounds).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use meshgate_model::{Generation, HostRef, Id, Member, ObjectRef, TenantId, TokenBucket, Version};
use meshgate_wire::peer::{AskShare, HeldShare, Message};

use super::{
    bounds::Bounds,
    left_behind::LeftBehind,
    restores::{Restores, cut_uncounted},
    retry_at,
    saved_bounds::SavedBounds,
};
use crate::{
    DropReason, PersistentMemory,
    balancer::RollCall,
    conntrack::{Flow, NatKind},
    host::{
        context::Context,
        queue::Wait,
        verdict::{BalancerEvent, Holder, SideEffect, Verdict},
        view::HostView,
    },
    ports::{LocalPort, Phase},
    tables::balancers::{ASK_GAP, Service},
    time::{Millis, Time},
};

/// A member that was passed over may have less than it is taken to. So new connections have the count repeated this often, without waiting.
const RECOUNT_GAP: Millis = Millis(1_000);

/// For one tenant on one host. Beyond that, new connections wait.
const QUESTIONS_PER_S: usize = 20_000;

/// The most silent members that one count asks the others about.
const MAX_UNKNOWN: usize = 32;

/// So many of a tenant's members make their first count at a time.
const FIRST_COUNTS: usize = 64;

/// Entries of listeners and members that have left this host are kept until there are at least so many in all.
const MIN_KEPT: usize = 4_096;

#[derive(Debug, Default)]
struct Share {
    /// It is valid under this binding of the member's port.
    generation: Generation,
    /// The version at which it was first used.
    began: Option<Version>,
    allowed: u32,
    count: Option<Count>,
    /// The last count found no room, so the next has the others give up what they do not use.
    reclaims: bool,
    /// The start of the last count, if that found the limit reached.
    full_at: Option<Time>,
    /// No count starts before this.
    count_at: Time,
    recount_at: Option<Time>,
    has_counted: bool,
    left_behind: LeftBehind,
    ask_last_at: Time,
    bounds: Bounds,
    /// The members that the last count has passed over, and that have not answered since. The next does not wait for them.
    silent: BTreeSet<Id>,
    /// Those of them that have no bound.
    unknown: Vec<Id>,
}

#[derive(Debug, Default)]
struct Count {
    call: RollCall<()>,
    /// The members that were silent at its start.
    skipped: BTreeSet<Id>,
    has_asked_skipped: bool,
    nonce: u64,
    started: Time,
    claim: u32,
    /// A connection has started it.
    is_awaited: bool,
    /// Each question so far has asked what the member has left behind.
    asks_about_itself: bool,
    /// The sums of the answers.
    open: u32,
    held: u32,
    /// A member with connections has counted without this one, by config that a restore has erased and this host has missed.
    is_overtaken: bool,
}

#[derive(Debug, Default)]
pub struct Limits {
    shares: BTreeMap<Holder, Share>,
    /// For the counts that a connection awaits, and for the others.
    budgets: BTreeMap<(TenantId, bool), TokenBucket>,
    /// These count before any connection comes, so as to have their bounds when a host falls silent.
    uncounted: BTreeSet<Holder>,
    /// Their counts are under way, and perhaps no packet waits to drive those.
    counting: BTreeSet<Holder>,
    saved: SavedBounds,
    pub(super) restores: Restores,
    /// How many entries the last pruning has left.
    kept: usize,
}

impl Limits {
    /// Shares are parts of one limit and one pool, so they end with any edit of their listener.
    pub(super) fn forget(&mut self, listener: ObjectRef) {
        let own = (listener, Id(0))..=(listener, Id(u64::MAX));
        for (_, share) in self.shares.range_mut(own) {
            let Share { generation, began, bounds, left_behind, has_counted, .. } =
                std::mem::take(share);
            *share =
                Share { generation, began, bounds, left_behind, has_counted, ..Share::default() };
        }
    }

    fn share_under(&mut self, holder: Holder, generation: Generation) -> &mut Share {
        let share = self.shares.entry(holder).or_default();
        if share.generation != generation {
            *share = Share { generation, ..Share::default() };
        }
        share
    }

    /// The same, with the bounds that were saved of it.
    fn load_share(
        &mut self,
        holder: Holder,
        generation: Generation,
        (service, version): (Service, Version),
    ) {
        self.share_under(holder, generation).began.get_or_insert(version);
        let series = || self.saved.series(holder, generation, version);
        let bounds = &mut self.shares.entry(holder).or_default().bounds;
        bounds.load(&self.saved, series, service.pool.members_after(Id(0)));
    }

    fn remove_share(&mut self, holder: Holder, version: Version) {
        self.shares.remove(&holder);
        self.saved.end_series(holder, version);
    }

    /// The same, if it is from before that version.
    fn remove_before(&mut self, holder: Holder, version: Version) {
        if self.shares.get(&holder).is_some_and(|it| it.began.is_some_and(|it| it < version)) {
            self.shares.remove(&holder);
        }
        self.saved.end_series(holder, Version(version.0.saturating_sub(1)));
    }

    /// A member's open connections, with as many as may still come from its last host.
    fn connections_of(
        &self,
        host: &HostView,
        holder @ (listener, member): Holder,
        service: Service,
    ) -> u32 {
        let share = self.shares.get(&holder).zip(host.holder(holder));
        let awaited = share
            .filter(|(share, (_, local))| share.generation == local.ownership().holds)
            .map(|(share, (_, local))| share.left_behind.count(local, limit_of(service)));
        host.open_connections(listener.tenant, service, member).saturating_add(awaited.unwrap_or(0))
    }

    /// Drops the entries of listeners and members that have left this host, once there are many.
    pub fn prune(&mut self, host: &HostView) {
        if self.shares.len() + self.budgets.len() >= MIN_KEPT.max(2 * self.kept) {
            self.shares.retain(|&holder, _| host.holder(holder).is_some());
            self.budgets.clear();
            self.kept = self.shares.len();
        }
    }

    pub fn save_in(&mut self, words: PersistentMemory) {
        self.saved = SavedBounds(Some(words));
    }
}

impl Share {
    /// Returns whether the member has room.
    fn end_count(
        &mut self,
        (service, version): (Service, Version),
        (open, left_behind): (u32, u32),
        now: Time,
    ) -> bool {
        let Some(count) = self.count.take() else { return false };
        let (limit, even) = (limit_of(service), even_share(service));
        self.silent.extend(count.call.passed_over());
        let silent = Vec::from_iter(count.skipped.iter().chain(count.call.passed_over()).copied());
        self.bounds.note_even_share(even, silent.is_empty());
        self.bounds.note_complete_after(service.pool.newest_member());
        let strangers = self.bounds.follow_pool(version, |id| service.pool.member(id).is_some());
        let bounds = silent.iter().map(|&it| self.bounds.of(it).unwrap_or(limit));
        let held = bounds.chain([strangers]).fold(count.held, u32::saturating_add);
        let room = count.claim.min(limit.saturating_sub(held));
        self.allowed = if silent.is_empty() { room } else { room.min(even).max(self.allowed) };
        let unknown = silent.iter().copied().filter(|&it| self.bounds.of(it).is_none());
        (self.unknown, self.has_counted) = (unknown.take(MAX_UNKNOWN).collect(), true);
        self.full_at =
            (count.is_awaited && open.saturating_add(count.open) >= limit).then_some(count.started);
        self.recount_at = (!silent.is_empty()).then_some(now + RECOUNT_GAP);
        let has_room = self.allowed > open.saturating_add(left_behind);
        let has_failed = count.is_awaited && !has_room;
        if has_failed && (self.reclaims || self.full_at.is_some()) {
            self.count_at = now + ASK_GAP;
        }
        self.reclaims = has_failed;
        has_room
    }
}

/// At least one, or a small limit would give no member anything beside a silent one.
fn even_share(service: Service) -> u32 {
    (limit_of(service) / service.pool.len().max(1) as u32).max(1)
}

fn limit_of(service: Service) -> u32 {
    service.listener.connection_limit.unwrap_or_default()
}

impl Limits {
    /// The verdict on a new connection for a member on `port`, unless it may be opened. It first `came` at that time.
    pub fn check(
        &self,
        host: &HostView,
        (port, service, member): (ObjectRef, Service, Id),
        came: Time,
        effects: &mut Vec<SideEffect>,
    ) -> Option<Verdict> {
        service.listener.connection_limit?;
        let holder = (ObjectRef { id: service.listener_id, ..port }, member);
        let generation = host.ports.find(port)?.ownership().holds;
        let share = self.shares.get(&holder).filter(|it| it.generation == generation);
        let (has_room, is_due) = share.map_or((false, true), |it| {
            let is_due = it.count.is_some() || it.recount_at.is_some_and(|at| at <= host.now);
            (self.connections_of(host, holder, service) < it.allowed, is_due)
        });
        if !has_room && share.is_some_and(|it| Some(came) <= it.full_at) {
            effects.push(SideEffect::RefusedByLimit(holder.0));
            return Some(DropReason::ConnectionLimit.into());
        }
        if !has_room || is_due {
            effects.push(SideEffect::Balancer(BalancerEvent::Count(holder)));
        }
        let wait = Verdict::Defer(Wait::Member(port.tenant), port, DropReason::ConnectionLimit);
        (!has_room).then_some(wait)
    }

    /// The same for any flow that was cut, and so has not counted.
    #[cold]
    pub fn check_return(
        &self,
        host: &HostView,
        local: &LocalPort,
        flow: &Flow,
        effects: &mut Vec<SideEffect>,
    ) -> Option<Verdict> {
        let view = host.of_port(local).ok().filter(|_| flow.nat == Some(NatKind::Balanced))?;
        let (service, member) = view.member_of(flow)?;
        self.check(host, (local.id(), service, member), host.now, effects)
    }

    /// Follows an object that an update has written: a listener, a member or a member's port.
    pub(super) fn update_limits(
        &mut self,
        written @ ObjectRef { tenant, id }: ObjectRef,
        cx: &mut Context,
    ) -> Option<()> {
        self.forget(written);
        let config = cx.config.tenant(tenant)?;
        let balancers = config.balancers.as_ref().filter(|it| it.has_limits())?;
        let (limits, has_limit) =
            (&mut *self, |it: &Service| it.listener.connection_limit.is_some());
        if let Some(service) = balancers.listener(id).filter(has_limit) {
            for local in cx.ports.iter().filter(|it| it.id().tenant == tenant) {
                for holder in
                    balancers.members_on(local.id().id, service.pool_id).map(|it| (written, it))
                {
                    // The limit is new, and any claim to it will come here.
                    if local.phase() == Phase::Active
                        && !limits.shares.contains_key(&holder)
                        && !limits.uncounted.contains(&holder)
                    {
                        limits
                            .share_under(holder, local.ownership().holds)
                            .bounds
                            .note_complete_after(Id(0));
                    }
                    limits.uncounted.insert(holder);
                }
            }
        }
        for id in balancers.members_of(id) {
            let Some(&Member { port: Some(port), pool, .. }) = balancers.member(id) else {
                continue;
            };
            let Some(local) = cx.ports.find(ObjectRef { tenant, id: port }) else { continue };
            for service in balancers.listeners_of(pool).filter(has_limit) {
                let holder = (ObjectRef { tenant, id: service.listener_id }, id);
                let restore = Some(config.version.epoch())
                    .filter(|&it| local.ownership().known_at.epoch() < it);
                limits.restores.review(holder, restore, &limits.saved);
                // Nobody asks a member that is down, so the others take its share.
                match service.member(id) {
                    Some((member, _)) => limits.remove_before(holder, member.serves_since),
                    None => limits.remove_share(holder, config.version),
                }
                limits.uncounted.insert(holder);
            }
        }
        if !limits.uncounted.is_empty() {
            cx.effects.push(retry_at(tenant, cx.now));
        }
        Some(())
    }

    /// Goes on with the counts that no connection waits for.
    pub(super) fn advance_counts(&mut self, tenant: TenantId, cx: &mut Context) {
        let [first, last] = [0, u64::MAX].map(|it| (ObjectRef { tenant, id: Id(it) }, Id(it)));
        for holder in Vec::from_iter(self.counting.extract_if(first..=last, |_| true)) {
            if self.shares.get(&holder).is_some_and(|it| it.count.is_some()) {
                self.count(holder, false, cx);
            }
        }
        for holder in self.restores.doubted(tenant) {
            let (host, (_, member)) = (cx.view(), holder);
            let has_connections = host.holder(holder).is_some_and(|(it, _)| {
                it.listener.connection_limit.is_some()
                    && host.open_connections(tenant, it, member) > 0
            });
            let Limits { shares, restores, saved, .. } = &mut *self;
            let recount_at = shares.get(&holder).and_then(|it| it.recount_at);
            match recount_at.filter(|&at| cx.now < at) {
                _ if !has_connections => restores.clear(holder, saved),
                Some(at) => cx.effects.push(retry_at(tenant, at)),
                None => self.count(holder, false, cx),
            }
        }
        let due = self.uncounted.range(first..=last).take(FIRST_COUNTS);
        for holder in Vec::from_iter(due.copied()) {
            let share = self.shares.get(&holder).filter(|it| it.has_counted);
            let needs_count = |(service, local): &(Service, &LocalPort)| {
                service.listener.connection_limit.is_some()
                    && share.is_none_or(|it| it.generation != local.ownership().holds)
            };
            match cx.view().holder(holder).filter(needs_count).map(|it| it.1.phase()) {
                Some(Phase::Active) => self.count(holder, false, cx),
                Some(_) => cx.effects.push(retry_at(tenant, cx.now + ASK_GAP)),
                None => _ = self.uncounted.remove(&holder),
            }
        }
    }

    /// Starts a member's count if it may, or goes on with it.
    pub(super) fn count(
        &mut self,
        holder @ (listener, _): Holder,
        is_awaited: bool,
        cx: &mut Context,
    ) {
        cx.effects.push(retry_at(listener.tenant, cx.now + ASK_GAP));
        let (host, now) = (cx.view(), cx.now);
        let Some((service, local)) = host.holder(holder) else { return };
        let open = self.connections_of(&host, holder, service);
        let (generation, members) = (local.ownership().holds, service.pool.len());
        // Half of an even share leaves room for members that need more, and those double theirs.
        let claim = open.saturating_add((even_share(service) / 2).max(open).max(is_awaited.into()));
        let Some(config) = cx.config.tenant(listener.tenant) else { return };
        let Some(service) = config.balancers.as_ref().and_then(|it| it.listener(listener.id))
        else {
            return;
        };
        self.load_share(holder, generation, (service, config.version));
        let Limits { shares, budgets, counting, .. } = &mut *self;
        let share = shares.entry(holder).or_default();
        let (budget, clock) = (
            budgets.entry((listener.tenant, is_awaited)).or_default(),
            Duration::from_millis(now.0),
        );
        if share.count.is_none()
            && share.count_at <= now
            && budget.take(members - 1, QUESTIONS_PER_S, QUESTIONS_PER_S, clock)
        {
            let nonce = cx.nonces.draw();
            share.silent.retain(|&id| service.member(id).is_some());
            let skipped = share.silent.clone();
            share.count =
                Some(Count { skipped, nonce, started: now, claim, is_awaited, ..Count::default() });
        }
        counting.extend(share.count.is_some().then_some(holder));
        if !share.has_counted || !share.unknown.is_empty() {
            self.ask_last_host(holder, cx);
        }
        self.ask_for_shares(holder, cx);
    }

    /// A member that has moved asks itself there, for its bounds.
    fn ask_last_host(
        &mut self,
        holder @ (listener, member): Holder,
        cx: &mut Context,
    ) -> Option<()> {
        let (host, asker) = (cx.view(), cx.config.fleet.me?);
        let (_, local) = host.holder(holder)?;
        let (port, last) = (local.id(), host.switchover(local)?.last_elsewhere()?.host);
        let share = self.shares.get_mut(&holder).filter(|it| it.ask_last_at <= cx.now)?;
        share.ask_last_at = cx.now + ASK_GAP;
        let question = AskShare {
            asker,
            listener: listener.id,
            from: member,
            to: member,
            nonce: share.generation.0,
            reclaims: false,
            claim: None,
            unknown: share.unknown.clone(),
        };
        cx.effects.push(SideEffect::Send(last, port, Message::AskShare(question.into())));
        Some(())
    }

    /// The answer to that. Until the member knows who is silent, it gets the oldest members' bounds.
    fn left_bounds(&self, holder: Holder, question: AskShare, cx: &Context) -> Option<HeldShare> {
        let share = self.shares.get(&holder)?;
        let pool =
            cx.config.tenant(holder.0.tenant)?.balancers.as_ref()?.listener(holder.0.id)?.pool;
        let members =
            question.unknown.iter().copied().chain(pool.members_after(Id(0))).take(MAX_UNKNOWN);
        let bounds = members
            .filter(|&id| id != question.from)
            .filter_map(|id| Some((id, share.bounds.of(id)?)))
            .collect();
        Some(HeldShare { question, open: 0, held: 0, bounds, absent_at: None })
    }

    /// Sends the questions that are due, and ends the count once none is open.
    fn ask_for_shares(
        &mut self,
        holder @ (listener, from): Holder,
        cx: &mut Context,
    ) -> Option<()> {
        let (asker, tenant, now) = (cx.config.fleet.me?, listener.tenant, cx.now);
        loop {
            let config = cx.config.tenant(tenant)?;
            let (service, version) =
                (config.balancers.as_ref()?.listener(listener.id)?, config.version);
            let port = ObjectRef { tenant, id: service.member(from)?.1 };
            let here = cx.view().open_connections(tenant, service, from);
            let local = cx.ports.get_mut(cx.ports.index_of(port)?)?;
            let share = self.shares.get_mut(&holder)?;
            let itself = share.left_behind.review(local, cx.flows, now).then_some(from);
            let (count, reclaims) = (share.count.as_mut()?, share.reclaims);
            let is_awaited = |it: &Id| *it != from && !count.skipped.contains(it);
            let other_after = |id| service.pool.members_after(id).find(is_awaited);
            let (mut due, nonce) = (count.call.poll(other_after, now), count.nonce);
            if !std::mem::replace(&mut count.has_asked_skipped, true) {
                due.extend(count.skipped.iter().map(|&id| (id, ())));
                count.asks_about_itself = true;
            }
            count.asks_about_itself &= itself.is_some();
            let claim = Some(count.claim.max(share.allowed));
            let unknown = Vec::from_iter(itself.into_iter().chain(share.unknown.iter().copied()));
            if count.call.is_over() {
                let was_uncounted =
                    count.is_overtaken && here.saturating_add(count.open) > limit_of(service);
                if itself.is_some() && count.asks_about_itself {
                    let most = share.bounds.of(from).map(|it| it.saturating_sub(here));
                    share.left_behind = most.map_or(LeftBehind::Unknown, LeftBehind::AtMost);
                }
                let left_behind = share.left_behind.count(local, limit_of(service));
                if share.end_count((service, version), (here, left_behind), now) {
                    cx.effects.push(SideEffect::FoundRoom);
                }
                share.bounds.save(&self.saved, service.pool.members_after(Id(0)));
                // A packet that has started the count is held only after this.
                cx.effects.push(retry_at(tenant, now));
                cx.effects.push(SideEffect::Retry(Wait::Member(tenant)));
                if was_uncounted || share.recount_at.is_none() {
                    self.restores.clear(holder, &self.saved);
                }
                if was_uncounted {
                    return cut_uncounted(holder, cx);
                }
            }
            if due.is_empty() {
                return Some(());
            }
            let port_of = |id| service.member(id).map(|it| ObjectRef { tenant, id: it.1 });
            for (to, port) in Vec::from_iter(due.into_iter().map(|(id, ())| (id, port_of(id)))) {
                let question = AskShare {
                    asker,
                    listener: listener.id,
                    from,
                    to,
                    nonce,
                    reclaims,
                    claim,
                    unknown: unknown.clone(),
                };
                let host = port.and_then(|it| host_of(it, cx));
                if host.is_none() {
                    self.shares.get_mut(&holder)?.bounds.note_absent(to, version);
                }
                if let Some((host, port)) = host.filter(|it| it.id != asker.id).zip(port) {
                    let message = Message::AskShare(question.into());
                    cx.effects.push(SideEffect::Send(host, port, message));
                } else if let Some(answer) = self.held_share(tenant, question, version, cx) {
                    self.add_share(tenant, answer, cx);
                }
            }
        }
    }

    /// The answer to a question from config of that `version`, unless this host cannot tell what the member holds.
    pub(super) fn held_share(
        &mut self,
        tenant: TenantId,
        question: AskShare,
        version: Version,
        cx: &mut Context,
    ) -> Option<HeldShare> {
        let (host, holder) =
            (cx.view(), (ObjectRef { tenant, id: question.listener }, question.to));
        if question.from == question.to {
            return self.left_bounds(holder, question, cx);
        }
        let config = cx.config.tenant(tenant)?;
        let Some((_, local)) = host.holder(holder) else {
            let service = config.balancers.as_ref().and_then(|it| it.listener(question.listener));
            let port = service.and_then(|it| it.member(question.to)).map(|it| it.1);
            let is_elsewhere =
                port.is_some_and(|id| host_of(ObjectRef { tenant, id }, cx).is_some());
            self.remove_share(holder, config.version);
            let has_none = !is_elsewhere && config.version >= version;
            let (bounds, absent_at) = Default::default();
            return has_none.then_some(HeldShare { question, open: 0, held: 0, bounds, absent_at });
        };
        if local.phase() == Phase::Importing {
            return None;
        }
        let service = config.balancers.as_ref()?.listener(question.listener)?;
        let here = host.open_connections(tenant, service, question.to);
        let local = cx.ports.get_mut(local.index())?;
        let (generation, even) = (local.ownership().holds, even_share(service));
        let is_stranger = service.pool.member(question.from).is_none();
        self.load_share(holder, generation, (service, config.version));
        let Limits { shares, uncounted, saved, .. } = &mut *self;
        let share = shares.get_mut(&holder)?;
        share.silent.remove(&question.from);
        share.bounds.note_even_share(even, false);
        // An earlier question may have been overtaken.
        // One that asks about itself does not know yet what it holds.
        let is_about_itself = question.unknown.first() == Some(&question.from);
        let since = if is_about_itself { Time::ZERO } else { cx.now.saturating_sub(ASK_GAP) };
        let claim = question.claim?;
        if !is_about_itself || is_stranger || share.bounds.of(question.from).is_some() {
            share.bounds.hear(question.from, claim, since, cx.now);
        }
        share.bounds.save(saved, [question.from]);
        if is_stranger {
            share.bounds.note_stranger(question.from, version);
        }
        if share.left_behind.review(local, cx.flows, cx.now) {
            share.has_counted = false;
            uncounted.insert(holder);
            cx.effects.push(retry_at(tenant, cx.now));
            return None;
        }
        let open = here.saturating_add(share.left_behind.count(local, limit_of(service)));
        if question.reclaims {
            share.allowed = share.allowed.min(open);
            // Of two that want the last room, the older member gets it.
            let yielding = share.count.as_mut().filter(|_| question.from < question.to);
            yielding.into_iter().for_each(|it| it.claim = it.claim.min(open));
        }
        let held = share.allowed.max(share.count.as_ref().map_or(0, |it| it.claim)).max(open);
        let unknown = question.unknown.iter().take(MAX_UNKNOWN);
        let bounds = unknown.filter_map(|&id| Some((id, share.bounds.of(id)?))).collect();
        let absent_at = share.bounds.absent_at(question.from);
        Some(HeldShare { question, open: here, held, bounds, absent_at })
    }

    pub(super) fn hear_share(&mut self, tenant: TenantId, answer: HeldShare, cx: &mut Context) {
        if let Some(holder) = self.add_share(tenant, answer, cx) {
            self.ask_for_shares(holder, cx);
        }
    }

    /// Returns whose count has awaited it.
    fn add_share(
        &mut self,
        tenant: TenantId,
        HeldShare { question, open, held, bounds, absent_at }: HeldShare,
        cx: &Context,
    ) -> Option<Holder> {
        let holder = (ObjectRef { tenant, id: question.listener }, question.from);
        let share = self.shares.get_mut(&holder)?;
        if (question.to, question.nonce) == (question.from, share.generation.0) {
            for (member, held) in bounds {
                if share.bounds.of(member).is_none() {
                    share.bounds.hear(member, held, Time::ZERO, Time::ZERO);
                }
            }
            return None;
        }
        share.silent.remove(&question.to);
        let count = share.count.as_mut()?;
        (count.nonce == question.nonce && count.call.hear(question.to, ())).then(|| {
            (count.open, count.held) =
                (count.open.saturating_add(open), count.held.saturating_add(held));
            count.is_overtaken |= open > 0 && self.restores.has_missed(holder, absent_at);
            for (member, held) in bounds.into_iter().chain([(question.to, held)]) {
                share.bounds.hear(member, held, count.started, cx.now);
            }
            holder
        })
    }
}

/// One that is retired carries nothing any more.
fn host_of(port: ObjectRef, cx: &Context) -> Option<HostRef> {
    let host = cx.view().location(port)?.host;
    (!cx.keys.is_retired(host.id)).then_some(host)
}
