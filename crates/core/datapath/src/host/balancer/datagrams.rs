//! What a host says of a flow of datagrams, for a member or for its client, and how it finds the member for a client.

use std::collections::VecDeque;

use meshgate_model::{HostId, HostRef, Id, ObjectRef, TenantId, Version};
use meshgate_wire::packet::{FlowKey, protocol};

use super::{
    Event,
    claims::{Attempt, wait_for},
};
use crate::{
    DropReason, Sink,
    balancer::{ASK_GAP, Claiming, Evidence, Held, LEASE, Note, Outcome, PoolTable, Seek},
    conntrack::{Flow, Found, Pick},
    host::{
        executor::Executor,
        verdict::{SideEffect, Verdict},
        view::HostView,
    },
    migration::Message,
    ports::{self, LocalPort, Phase},
    time::{Millis, Time},
};

/// Holds a VM's datagram that would open this flow to a member, while the host looks for one that an earlier host has picked.
pub fn check_pick(
    host: &HostView,
    local: &LocalPort,
    flow: &Flow,
    effects: &mut Vec<SideEffect>,
) -> Option<Verdict> {
    if flow.protocol() == protocol::TCP {
        return None;
    }
    let port = local.id();
    if let Some(last) = host.flows.find(flow.port_index, &flow.original, host.now) {
        effects.push(SideEffect::Balancer(Event::Replaces(port, last.flow.into())));
    }
    let is_over = || host.claims.searches.is_over((port.tenant, flow.original));
    if !local.may_lack_picks(host.now) || is_over() && !may_lack_members(host, local) {
        return None;
    }
    effects
        .push(SideEffect::Balancer(Event::Afterwards(Event::Search(port, (*flow).into()).into())));
    Some(Verdict::Defer(wait_for(&flow.original), port, DropReason::NoMember))
}

/// Holds a VM's datagram for a member that would get no new flow, until its host has said whether it has this one.
pub fn check_kept(
    host: &HostView,
    (port, pool): (ObjectRef, &PoolTable),
    flow: &Flow,
    effects: &mut Vec<SideEffect>,
) -> Option<Verdict> {
    if flow.protocol() == protocol::TCP
        || flow.is_taken()
        || pool.may_reopen(&flow.original, flow.peer)
        || host.claims.searches.is_over((port.tenant, flow.original))
    {
        return None;
    }
    effects
        .push(SideEffect::Balancer(Event::Afterwards(Event::Verify(port, (*flow).into()).into())));
    Some(Verdict::Defer(wait_for(&flow.original), port, DropReason::NoMember))
}

/// Whether the guest's last host may have picked from a newer config than any that this one can reach.
fn may_lack_members(host: &HostView, local: &LocalPort) -> bool {
    local.table().is_some()
        && local.knows_balanced_from() == Time::NEVER
        && host.config.freshness.current_at() < local.stay_began()
}

impl<'a> HostView<'a> {
    pub(super) fn pool_of(&self, member: ObjectRef) -> Option<(Id, &'a PoolTable)> {
        let balancers = self.config.tenant(member.tenant)?.balancers.as_ref()?;
        let id = balancers.member(member.id)?.pool;
        Some((id, balancers.pool(id)?))
    }

    fn active(&self, port: ObjectRef) -> Option<&'a LocalPort> {
        self.ports.find(port).filter(|it| it.phase() == Phase::Active)
    }
}

impl Executor {
    /// Sends a message about a flow of datagrams to a port's host, which may be this one.
    pub(super) fn tell_host_of(&mut self, port: ObjectRef, message: Message, sink: &mut dyn Sink) {
        let host = self.view();
        let to =
            host.active(port).and(self.config.fleet.me).or(host.location(port).map(|it| it.host));
        if let Some(to) = to {
            self.tell(to, port, message, sink);
        }
    }

    fn tell(&mut self, to: HostRef, port: ObjectRef, message: Message, sink: &mut dyn Sink) {
        if Some(to.id) != self.config.id() {
            return self.output.state_message(&self.config, to, port, &message, sink);
        }
        // Each answer leads to further questions, and a pool may have thousands of members here.
        if let Some(queue) = &mut self.claims.messages {
            return queue.push_back((port, message));
        }
        self.claims.messages = Some([(port, message)].into());
        while let Some((port, message)) =
            self.claims.messages.as_mut().and_then(VecDeque::pop_front)
        {
            self.hear_of_datagrams((to.id, port), message, sink);
        }
        self.claims.messages = None;
    }

    pub(super) fn hear_of_datagrams(
        &mut self,
        (from, port): (HostId, ObjectRef),
        message: Message,
        sink: &mut dyn Sink,
    ) -> Option<()> {
        match message {
            Message::Seek(seek) => self.testify(port, &seek, sink),
            Message::Sought { member, connection, is_here, evidence } => {
                let key @ (tenant, tuple) = (port.tenant, connection.key());
                let answer = (is_here, evidence.as_deref());
                self.hear_evidence((from, (tenant, tuple, member)), answer, sink);
                let (client, flow) = self.claims.searches.open(key)?;
                self.claims.searches.hear(key, member, is_here);
                let own = self.flows.find(flow.port_index, &tuple, self.now);
                match (is_here, own.filter(|it| it.flow.peer == member)) {
                    (true, Some(own)) if own.flow.pick() == Pick::Sure && flow.peer == member => {
                        self.set_pick(client, own.flow.taken());
                    }
                    (true, _) => {
                        _ = self.set_pick(client, flow.with_pick(member, Pick::Told).taken())
                    }
                    (false, Some(own)) if Evidence::is_final(evidence.as_deref()) => {
                        self.forget_pick(client, own);
                    }
                    (false, _) => {}
                }
                if is_here {
                    self.queues.retry_key(wait_for(&tuple), client);
                }
                self.advance_search(key, sink)
            }
            Message::Carries { member, connection, .. } => {
                let index = self.view().active(port)?.index();
                let flow = self.flows.find(index, &connection.key(), self.now)?.flow;
                let (_, pool) = self.view().pool_of(ObjectRef { id: flow.peer, ..port })?;
                pool.member(member)
                    .filter(|_| member != flow.peer || flow.pick() == Pick::Guessed)?;
                self.set_pick(port, flow.with_pick(member, Pick::Told))
            }
            _ => None,
        }
    }

    fn set_pick(&mut self, client: ObjectRef, flow: Flow) -> Option<()> {
        self.view().active(client).filter(|it| it.index() == flow.port_index)?;
        self.flows.open_flow(&Flow { changed: self.now, seen: self.now, ..flow }, self.now).ok()
    }

    fn forget_pick(&mut self, client: ObjectRef, found: Found) -> Option<()> {
        self.view().active(client).filter(|it| it.index() == found.flow.port_index)?;
        self.note_pick(client, &found.flow);
        self.flows.remove(found);
        Some(())
    }

    /// A client's flow stands for a note of its member, which outlasts a restart and a move.
    pub(super) fn note_pick(&mut self, client: ObjectRef, flow: &Flow) {
        let note = Note { member: flow.peer, version: flow.validated, age: LEASE };
        self.claims.notes.add(
            client.tenant,
            (client.id, flow.original),
            note,
            self.uptime(self.now),
        );
    }

    fn testify(&mut self, port: ObjectRef, seek: &Seek, sink: &mut dyn Sink) -> Option<()> {
        let (tenant, flow, now) = (port.tenant, seek.flow(), self.uptime(self.now));
        let local = self.view().active(port)?;
        let (index, is_early) = (local.index(), local.expects_flows(self.now));
        // A run takes its table only at the guest's first frame.
        if local.attachment().should_probe(local.table(), self.now) {
            self.port_event(index, ports::Event::Called, sink);
        }
        if is_early {
            return None;
        }
        let (is_here, mut evidence) = match &seek.claim {
            Some(claim) if claim.member == seek.member => {
                (false, self.as_client(port, flow.1, claim, sink)?)
            }
            _ => self.as_member(port, seek)?,
        };
        if let Some(Claiming { member, nonce, version, .. }) = seek.claim {
            self.claims.notes.add(tenant, flow, Note { member, version, age: Millis::ZERO }, now);
            let balancers = self.config.tenant(tenant)?.balancers.as_ref();
            evidence.edited = balancers.and_then(|it| it.edited_at).unwrap_or(Version::ZERO);
            (evidence.nonce, evidence.notes) = (nonce, self.claims.notes.read(tenant, flow, now));
        }
        let (&Seek { member, connection, .. }, evidence) = (seek, Some(evidence.into()));
        self.tell(
            seek.asker,
            port,
            Message::Sought { member, connection, is_here, evidence },
            sink,
        );
        Some(())
    }

    fn as_client(
        &mut self,
        port: ObjectRef,
        tuple: FlowKey,
        claim: &Claiming,
        sink: &mut dyn Sink,
    ) -> Option<Evidence> {
        let local = self.view().active(port)?;
        let own = self.flows.find(local.index(), &tuple, self.now).map(|it| it.flow);
        // Without a flow, the datagram is of an earlier life, whose picks this table may lack.
        let is_whole = local.has_stayed_long(self.now)
            || !local.may_lack_picks(self.now) && own.is_some_and(|it| it.pick() == Pick::Sure);
        let claimant = ObjectRef { id: claim.member, ..port };
        let Some((id, _)) = self.view().pool_of(claimant) else {
            return Some(Evidence::default());
        };
        let is_first = own.is_some_and(|it| !it.is_claimed())
            && self
                .claims
                .notes
                .read(port.tenant, (port.id, tuple), self.uptime(self.now))
                .is_empty();
        own.iter().for_each(|it| self.note_pick(port, it));
        own.filter(|it| !it.is_claimed()).and_then(|it| self.set_pick(port, it.claimed()));
        for &suspect in &claim.suspects {
            self.poll_pool(ObjectRef { id, ..port }, &tuple, Some(suspect), sink);
        }
        let are_out = self.view().pool_of(claimant)?.1.verdicts(&claim.suspects, self.now);
        Some(Evidence { is_whole, is_first, are_out, ..Evidence::default() })
    }

    /// Whether the member has the flow, or is to get it.
    fn as_member(&mut self, port: ObjectRef, seek: &Seek) -> Option<(bool, Evidence)> {
        let (host, (client, tuple)) = (self.view(), seek.flow());
        let key = (port.tenant, tuple, seek.member);
        let is_whole =
            !host.active(port)?.may_lack_balanced(self.now, host.config.freshness.current_at());
        let version = host.config.tenant(port.tenant)?.version;
        let mut evidence = Evidence { is_whole, version, ..Evidence::default() };
        let is_running =
            |it: &Attempt| it.client == client && !matches!(it.outcome, Some(Outcome::LostTo(_)));
        match (host.held_flow(port, key, client), &seek.claim) {
            (Some(found), Some(claim)) if claim.evicts == Some(found.flow.lease_stamp()) => {
                self.flows.give_up(found, self.now);
            }
            (Some(found), _) => {
                let (stamp, age) = (found.flow.lease_stamp(), host.age_of_hold(&found.flow));
                evidence.held = Some(Held { stamp, age });
                return Some((true, evidence));
            }
            (None, Some(claim)) if self.claims.attempts.get(&key).is_some_and(is_running) => {
                if claim.is_new && seek.member < claim.member && claim.evicts.is_none() {
                    return Some((true, evidence));
                }
            }
            (None, claim) => {
                // Its first datagram may be about to open the flow.
                let attempt = self.claims.attempts.get(&key).filter(|it| it.client == client);
                evidence.is_whole &=
                    claim.is_some() || attempt.is_none_or(|it| it.outcome.is_some());
                return Some((false, evidence));
            }
        }
        self.withdraw_claim(key, seek.claim.as_ref()?.member);
        Some((false, evidence))
    }

    pub(super) fn begin_search(
        &mut self,
        (port, flow): (ObjectRef, Flow),
        only: Option<Id>,
        sink: &mut dyn Sink,
    ) -> Option<()> {
        let (key, now) = ((port.tenant, flow.original), self.uptime(self.now));
        let local = self.ports.find(port)?;
        if may_lack_members(&self.view(), local) {
            self.config.freshness.hurry(port.tenant, local.stay_began());
        }
        let balancers = self.config.tenant(port.tenant)?.balancers.as_ref()?;
        let pool = balancers.pool(balancers.member(flow.peer)?.pool)?;
        self.claims.searches.begin(key, (pool, (port, flow)), only, now);
        self.claims.due = self.claims.due.min(self.now + ASK_GAP);
        self.advance_search(key, sink)
    }

    pub(super) fn advance_search(
        &mut self,
        key @ (tenant, tuple): (TenantId, FlowKey),
        sink: &mut dyn Sink,
    ) -> Option<()> {
        let ((client, flow), now) = (self.claims.searches.open(key)?, self.uptime(self.now));
        let (config, asker) = (self.config.tenant(tenant)?, self.config.fleet.me?);
        let balancers = config.balancers.as_ref()?;
        let id = balancers.member(flow.peer)?.pool;
        let (pool, hosts) = (balancers.pool(id)?, &self.config.hosts);
        let has_host = |id| config.ports.get(id).is_some_and(|it| it.binding(hosts).is_some());
        let asked = self.claims.searches.poll(key, (pool, has_host), now).into_iter();
        let asked = Vec::from_iter(asked.filter_map(|id| Some((id, pool.member(id)?.port?))));
        if self.claims.searches.is_over(key) {
            self.queues.retry_key(wait_for(&tuple), client);
        }
        for (member, port) in asked {
            // A monitor takes out the member of a silent host.
            self.poll_pool(ObjectRef { tenant, id }, &tuple, Some(member), sink);
            let question = Message::Seek(Seek::datagrams(asker, member, (client.id, tuple)).into());
            self.tell_host_of(ObjectRef { tenant, id: port }, question, sink);
        }
        Some(())
    }
}
