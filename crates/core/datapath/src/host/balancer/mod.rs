//! What a host tells choosers about its members, and what it asks as a chooser.

mod bounds;
mod claims;
mod datagrams;
mod leases;
mod left_behind;
mod limits;
mod monitors;
mod probes;
mod restores;
mod returns;
mod saved_bounds;
mod traffic;

use std::collections::BTreeMap;

pub use claims::Claims;
pub use limits::Limits;
use meshgate_model::{HostRef, Id, ObjectRef, TenantId};
use meshgate_wire::{
    packet::{FlowKey, PacketMeta, protocol},
    peer::Message,
    stream::Update,
    tunnel::Header,
};
pub use monitors::Monitors;
pub use probes::keepalive;
pub use saved_bounds::BOUNDS_BYTES;
pub use traffic::{active_connections, listener_of};

use super::{
    context::Context,
    queue::Wait,
    verdict::{Reply, SideEffect, Verdict},
    view::HostView,
};
use crate::{
    DropReason,
    conntrack::{Flow, Side},
    host::verdict::BalancerEvent,
    pipeline::CtState,
    ports::{LocalPort, Phase},
    tables::{Lag, Tenant, balancers::Service},
    time::Time,
};

/// A host's part in load balancing.
pub struct Balancer {
    pub monitors: Monitors,
    pub limits: Limits,
    pub claims: Claims,
    /// See [`BalancerEvent::RetryAt`].
    retries: BTreeMap<TenantId, Time>,
}

fn retry_at(tenant: TenantId, time: Time) -> SideEffect {
    SideEffect::Balancer(BalancerEvent::RetryAt(tenant, time))
}

impl Balancer {
    pub fn new(seed: u64) -> Self {
        let (monitors, limits, retries) = Default::default();
        Self { monitors, limits, claims: Claims::new(seed), retries }
    }

    /// Follows the objects that an update has written or deleted.
    pub fn follow(&mut self, update: &Update<'_>, cx: &mut Context) {
        let (tenant, now) = (update.tenant, cx.uptime());
        let mut balancers = cx.config.tenants.for_members(tenant);
        balancers.iter_mut().for_each(|it| _ = it.edited_at.get_or_insert(update.version));
        self.claims.returns.follow(update, balancers.as_deref(), now);
        self.limits.restores.follow(tenant, balancers.as_ref().and(Some(update.version)));
        let Some(balancers) = balancers else { return };
        let written = Vec::from_iter(update.entries().map(|entry| entry.id));
        for id in Vec::from_iter(written.iter().flat_map(|&id| balancers.members_of(id))) {
            self.monitors.update_monitor(ObjectRef { tenant, id }, cx);
        }
        written
            .into_iter()
            .for_each(|id| _ = self.limits.update_limits(ObjectRef { tenant, id }, cx));
    }

    pub fn handle(&mut self, event: BalancerEvent, cx: &mut Context) {
        let Self { monitors, limits, claims, retries } = self;
        match event {
            BalancerEvent::Poll(pool, key, member) => {
                leases::poll(pool, &key, member, monitors, cx)
            }
            BalancerEvent::Picked(pool, member) => leases::note_pick(pool, member, cx),
            BalancerEvent::Heard(port, health) => leases::hear_health(port, health, cx),
            BalancerEvent::Checking(port, member) => leases::hear_checking(port, member, cx),
            BalancerEvent::Asked(asker, member) => monitors.answer_health(asker, member, cx),
            BalancerEvent::Claim(port, flow) => _ = claims.begin_claim(port, *flow, monitors, cx),
            BalancerEvent::Search(port, flow) => {
                _ = claims.begin_search((port, *flow), None, monitors, cx)
            }
            BalancerEvent::Verify(port, flow) => {
                _ = claims.begin_search((port, *flow), Some(flow.peer), monitors, cx)
            }
            BalancerEvent::Afterwards(event) => claims.next = Some(*event),
            BalancerEvent::Replaces(port, flow) => claims.note_pick(port, &flow, cx),
            BalancerEvent::Datagrams(from, port, it) => {
                _ = claims.hear_of_datagrams((from, port), *it, monitors, cx)
            }
            BalancerEvent::Count(holder) => limits.count(holder, true, cx),
            BalancerEvent::AskedShare(port, ask, version) => {
                let (asker, held) = (ask.asker, limits.held_share(port.tenant, *ask, version, cx));
                let answer = held.map(|it| Message::HeldShare(it.into()));
                cx.effects.extend(answer.map(|it| SideEffect::Send(asker, port, it)));
            }
            BalancerEvent::HeldShare(tenant, held) => limits.hear_share(tenant, *held, cx),
            BalancerEvent::RetryAt(tenant, time) => {
                retries.entry(tenant).and_modify(|it| *it = time.min(*it)).or_insert(time);
            }
        }
    }

    /// Ask for it when a packet has begun to wait for a claim, or has changed its flow.
    #[inline(always)]
    pub fn take_awaited(&mut self) -> Option<BalancerEvent> {
        self.claims.next.take()
    }

    /// When to [`retry`](Self::retry).
    pub fn retry_due(&self) -> Time {
        self.retries.values().copied().min().unwrap_or(Time::NEVER)
    }

    pub fn retry(&mut self, cx: &mut Context) {
        let now = cx.now;
        for (tenant, _) in self.retries.extract_if(.., |_, due| *due <= now) {
            self.limits.advance_counts(tenant, cx);
            cx.effects.push(SideEffect::Retry(Wait::Member(tenant)));
        }
    }

    /// Has the leases renewed that a packet from this port's VM relies on. Returns a verdict if it must wait for one.
    /// An open TCP connection needs none.
    pub fn check_lease(
        &self,
        host: &HostView,
        (port, tenant): (ObjectRef, &Tenant),
        ct_state: &CtState,
        effects: &mut Vec<SideEffect>,
    ) -> Option<Verdict> {
        let flow = ct_state
            .flow()
            .filter(|it| it.protocol() != protocol::TCP || !it.proto.has_answered(Side::Peer))?;
        let balancers = tenant.balancers.as_ref()?;
        let id = balancers.member(flow.peer)?.pool;
        let pool = balancers.pool(id)?;
        if let CtState::Established(_) = ct_state
            && let Some(wait) = self.claims.check_kept((port, pool), flow, effects)
        {
            return Some(wait);
        }
        let is_new = matches!(ct_state, CtState::New(_));
        let must_wait = is_new && !pool.has_leases(&flow.original, flow.peer, host.now);
        if must_wait || pool.needs_poll(flow.peer, host.now) {
            let poll = BalancerEvent::Poll(
                ObjectRef { id, ..port },
                flow.original.into(),
                (!must_wait).then_some(flow.peer),
            );
            effects.push(SideEffect::Balancer(poll));
        }
        if is_new && !must_wait && pool.goes_by_load() {
            effects.push(SideEffect::Balancer(BalancerEvent::Picked(
                ObjectRef { id, ..port },
                flow.peer,
            )));
        }
        must_wait.then_some(Verdict::Defer(Wait::Member(port.tenant), port, DropReason::NoMember))
    }
}

/// Refuses a new connection for a drained member, from a chooser with that `lag`. A current one sends it only the flows that it has had.
pub fn check_weight(
    host: &HostView,
    (local, service, member): (&LocalPort, Service, Id),
    (flow, lag): (&Flow, Lag),
) -> Option<Verdict> {
    let may_have_had_it = || {
        flow.is_balanced_datagram()
            && (local.may_lack_balanced(host.now, host.config.freshness.current_at())
                || host.flows.find_translated(local.index(), &flow.original, host.now).is_some())
    };
    let is_refused = matches!(lag, Lag::Behind | Lag::Stale)
        && service.pool.member(member)?.weight == 0
        && !may_have_had_it();
    is_refused.then(|| DropReason::NoMember.into())
}

/// Tells a gateway that it has sent a packet to a member that lacks its connection.
pub fn disown(
    host: &HostView,
    header: &Header,
    (member, meta): (Id, &PacketMeta),
    reason: DropReason,
    effects: &mut Vec<SideEffect>,
) {
    if reason == DropReason::NoFlow
        && let Some(&tunnel) = host.config.fleet.gateways.get(&header.sender)
    {
        let connection = meta.quoted.map_or(meta.key, FlowKey::reversed).into();
        let port = ObjectRef { tenant: header.tenant, id: header.destination.port };
        let message = Message::Sought { member, connection, is_here: false, evidence: None };
        effects.push(SideEffect::Send(HostRef { id: header.sender, tunnel }, port, message));
    }
}

/// Answers a chooser's question about a member on a port. If the port has moved, the question follows it once.
pub fn answer(
    host: &HostView,
    header: &Header,
    asker: HostRef,
    question: Message,
) -> Option<SideEffect> {
    let port = ObjectRef { tenant: header.tenant, id: header.destination.port };
    let local = host.ports.find(port).filter(|it| it.phase() == Phase::Active);
    let elsewhere = host.location(port).filter(|it| Some(it.host.id) != host.config.id());
    let is_for_last_host = matches!(&question, Message::AskShare(it) if it.from == it.to);
    match (question, elsewhere.filter(|_| !is_for_last_host)) {
        (question, Some(to)) if local.is_none() && asker.id == header.sender => {
            Some(SideEffect::Send(to.host, port, question))
        }
        (Message::Seek(seek), _) if seek.connection.key().protocol != protocol::TCP => {
            Some(SideEffect::Balancer(BalancerEvent::Datagrams(
                asker.id,
                port,
                Message::Seek(seek).into(),
            )))
        }
        (Message::Seek(seek), _) => {
            let (member, connection) = (seek.member, seek.connection);
            let view = local.and_then(|it| host.of_port(it).ok());
            // Old numbers give no answer. The gateway asks again, once the guest has corrected them.
            if let Some(frame) =
                view.and_then(|it| keepalive(&it, &connection.key(), seek.transport()))
            {
                return Some(SideEffect::ReportToVm(Reply { port, frame: frame.into() }));
            }
            let is_here = view
                .is_some_and(|it| it.has_connection(member, &connection.key(), seek.transport()));
            Some(SideEffect::Send(
                asker,
                port,
                Message::Sought { member, connection, is_here, evidence: None },
            ))
        }
        (Message::AskShare(ask), _) => {
            Some(SideEffect::Balancer(BalancerEvent::AskedShare(port, ask, header.version)))
        }
        (Message::AskHealth { member, .. }, _) => Some(SideEffect::Balancer(BalancerEvent::Asked(
            asker,
            ObjectRef { id: member, ..port },
        ))),
        _ => None,
    }
}
