//! What a host tells choosers about its members, and what it asks as a chooser.

mod bounds;
mod claims;
mod datagrams;
mod left_behind;
mod limits;
mod monitors;
mod probes;
mod restores;
mod returns;
mod saved_bounds;
mod trace;
mod traffic;

use std::time::Duration;

pub use claims::{Claims, check as check_claim};
pub use datagrams::check_pick;
pub use limits::{check as check_limit, check_return};
use meshgate_model::{HostId, HostRef, Id, ObjectRef, TenantId, Version};
use meshgate_wire::{
    packet::{FlowKey, PacketMeta, protocol},
    stream::Update,
    tunnel::Header,
};
pub use monitors::Monitors;
pub use probes::keepalive;
pub use saved_bounds::BOUNDS_BYTES;
pub use traffic::Listeners;

use super::{
    Host,
    executor::Executor,
    queue::Wait,
    verdict::{Reply, SideEffect, Verdict},
    view::HostView,
};
use crate::{
    DropReason, Sink,
    balancer::{ASK_GAP, AskShare, Health, HeldShare, Service},
    conntrack::{Flow, Side},
    migration::Message,
    pipeline::{CtState, Lag},
    ports::{LocalPort, Phase},
    tables::Tenant,
};

#[derive(Debug)]
pub enum Event {
    /// A connection to this pool has that member, or waits for one.
    Poll(ObjectRef, Box<FlowKey>, Option<Id>),
    /// That member of this pool gets a new connection.
    Picked(ObjectRef, Id),
    /// A chooser asks about a member on this host.
    Asked(HostRef, ObjectRef),
    /// The answer, about the member on that port.
    Heard(ObjectRef, Health),
    /// Or that its first check is under way.
    Checking(ObjectRef, Id),
    /// A member needs to count its listener's connections.
    Count(limits::Holder),
    /// Another does, and asks about the one on this port, by config of that version.
    AskedShare(ObjectRef, Box<AskShare>, Version),
    /// The answer.
    HeldShare(TenantId, Box<HeldShare>),
    /// The member on this port needs a lease on that client's flow of datagrams.
    Claim(ObjectRef, Box<(claims::Key, Id)>),
    /// This port's VM would open that flow of datagrams, which another member may have.
    Search(ObjectRef, Box<Flow>),
    /// Or it has that flow, whose member may not.
    Verify(ObjectRef, Box<Flow>),
    /// Any of those, once the packet in hand waits or is stored.
    Afterwards(Box<Event>),
    /// This port's host picks again for that flow of datagrams.
    Replaces(ObjectRef, Box<Flow>),
    /// An agent's message about such a flow, for this port.
    Datagrams(HostId, ObjectRef, Box<Message>),
    /// A listener's limit has refused a connection.
    Refused(ObjectRef),
}

/// Has the leases renewed that a packet from this port's VM relies on. Returns a verdict if it must wait for one.
/// An open TCP connection needs none.
pub fn check_lease(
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
        && let Some(wait) = datagrams::check_kept(host, (port, pool), flow, effects)
    {
        return Some(wait);
    }
    let is_new = matches!(ct_state, CtState::New(_));
    let must_wait = is_new && !pool.has_leases(&flow.original, flow.peer, host.now);
    if must_wait || pool.needs_poll(flow.peer, host.now) {
        let poll = Event::Poll(
            ObjectRef { id, ..port },
            flow.original.into(),
            (!must_wait).then_some(flow.peer),
        );
        effects.push(SideEffect::Balancer(poll));
    }
    if is_new && !must_wait && pool.goes_by_load() {
        effects.push(SideEffect::Balancer(Event::Picked(ObjectRef { id, ..port }, flow.peer)));
    }
    must_wait.then_some(Verdict::Defer(Wait::Member(port.tenant), port, DropReason::NoMember))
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
            Some(SideEffect::Balancer(Event::Datagrams(asker.id, port, Message::Seek(seek).into())))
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
            Some(SideEffect::Balancer(Event::AskedShare(port, ask, header.version)))
        }
        (Message::AskHealth { member, .. }, _) => {
            Some(SideEffect::Balancer(Event::Asked(asker, ObjectRef { id: member, ..port })))
        }
        _ => None,
    }
}

impl Host {
    /// Takes the proxy's result of a member's HTTP check with that number.
    pub fn end_check(
        &mut self,
        (member, number): (ObjectRef, u32),
        has_passed: bool,
        now: Duration,
        sink: &mut impl Sink,
    ) {
        self.wake(now, sink);
        self.executor.end_check(member, number, has_passed, sink);
        self.executor.drain(sink);
    }
}

impl Executor {
    /// Follows the objects that an update has written or deleted.
    pub fn update_balancers(&mut self, update: &Update<'_>) {
        let (tenant, now) = (update.tenant, self.uptime(self.now));
        let mut balancers =
            self.config.tenants.get_mut(&tenant).and_then(|it| it.balancers.as_deref_mut());
        balancers.iter_mut().for_each(|it| _ = it.edited_at.get_or_insert(update.version));
        self.claims.returns.follow(update, balancers.as_deref(), now);
        self.listeners.limits.restores.follow(tenant, balancers.as_ref().and(Some(update.version)));
        let Some(balancers) = balancers else { return };
        let written = Vec::from_iter(update.entries().map(|entry| entry.id));
        for id in Vec::from_iter(written.iter().flat_map(|&id| balancers.members_of(id))) {
            self.update_monitor(ObjectRef { tenant, id });
        }
        written.into_iter().for_each(|id| _ = self.update_limits(ObjectRef { tenant, id }));
    }

    pub fn balancer_event(&mut self, event: Event, sink: &mut dyn Sink) {
        match event {
            Event::Poll(pool, key, member) => self.poll_pool(pool, &key, member, sink),
            Event::Picked(pool, member) => {
                let balancers =
                    self.config.tenants.get_mut(&pool.tenant).and_then(|it| it.balancers.as_mut());
                if let Some(pool) = balancers.and_then(|it| it.pool_mut(pool.id)) {
                    pool.note_pick(member);
                }
            }
            Event::Asked(asker, member) => self.answer_health(asker, member, sink),
            Event::Claim(port, flow) => _ = self.begin_claim(port, *flow, sink),
            Event::Search(port, flow) => _ = self.begin_search((port, *flow), None, sink),
            Event::Verify(port, flow) => {
                _ = self.begin_search((port, *flow), Some(flow.peer), sink)
            }
            Event::Afterwards(event) => self.claims.next = Some(*event),
            Event::Replaces(port, flow) => self.note_pick(port, &flow),
            Event::Datagrams(from, port, it) => _ = self.hear_of_datagrams((from, port), *it, sink),
            Event::Count(holder) => self.count(holder, true, sink),
            Event::AskedShare(port, ask, version) => {
                let asker = ask.asker;
                if let Some(held) = self.held_share(port.tenant, *ask, version) {
                    let answer = Message::HeldShare(held.into());
                    self.output.state_message(&self.config, asker, port, &answer, sink);
                }
            }
            Event::HeldShare(tenant, held) => self.hear_share(tenant, *held, sink),
            Event::Refused(listener) => {
                self.count_listener(listener, super::meters::ListenerEvent::Refused)
            }
            Event::Checking(port, member) => {
                let tenant = self.config.tenants.get_mut(&port.tenant);
                let balancers = tenant.and_then(|it| it.balancers.as_mut());
                balancers.into_iter().for_each(|it| it.hear_checking(port.id, member));
            }
            Event::Heard(ObjectRef { tenant, id: port }, health) => {
                let balancers =
                    self.config.tenants.get_mut(&tenant).and_then(|it| it.balancers.as_mut());
                if balancers.is_some_and(|it| it.hear(port, health, self.now)) {
                    self.queues.retry_waiting_for(Wait::Member(tenant));
                }
            }
        }
    }

    fn poll_pool(
        &mut self,
        ObjectRef { tenant, id }: ObjectRef,
        key: &FlowKey,
        member: Option<Id>,
        sink: &mut dyn Sink,
    ) {
        let balancers = self.config.tenants.get_mut(&tenant).and_then(|it| it.balancers.as_mut());
        let pool = balancers.and_then(|it| it.pool_mut(id)).filter(|it| it.needs_leases());
        let Some((pool, asker)) = pool.zip(self.config.fleet.me) else { return };
        if member.is_none() {
            self.monitors.retry_at(tenant, self.now + ASK_GAP);
        }
        for (member, port) in pool.poll(key, member, self.now) {
            let port = ObjectRef { tenant, id: port };
            let is_here = self.ports.find(port).is_some_and(|it| it.phase() == Phase::Active);
            if is_here {
                self.answer_health(asker, ObjectRef { tenant, id: member }, sink);
                // The answer has come before the packet that waits for it is held.
                self.monitors.retry_at(tenant, self.now);
            } else if let Some(to) = self.view().location(port).filter(|it| it.host.id != asker.id)
            {
                self.output.state_message(
                    &self.config,
                    to.host,
                    port,
                    &Message::AskHealth { asker, member },
                    sink,
                );
            }
        }
    }
}
