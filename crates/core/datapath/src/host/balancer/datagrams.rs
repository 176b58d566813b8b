//! What a host says of a flow of datagrams, for a member or for its client, and how it finds the member for a client.

use std::collections::VecDeque;

use meshgate_model::{HostId, HostRef, Id, ObjectRef, TenantId, Version};
use meshgate_wire::{
    packet::{FlowKey, protocol},
    peer::{Claiming, Evidence, Held, Message, Note, Seek},
};

use super::{
    Monitors,
    claims::{Attempt, Claims, wait_for},
    leases,
};
use crate::{
    DropReason,
    balancer::{LEASE, Outcome},
    conntrack::{Flow, Found, Pick},
    host::{
        context::Context,
        verdict::{BalancerEvent, SideEffect, Verdict},
        view::HostView,
    },
    ports::{LocalPort, Phase},
    tables::balancers::{ASK_GAP, PoolTable},
    time::{Millis, Time},
};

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

impl Claims {
    /// Holds a VM's datagram that would open this flow to a member, while the host looks for one that an earlier host has picked.
    pub fn check_pick(
        &self,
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
            effects.push(SideEffect::Balancer(BalancerEvent::Replaces(port, last.flow.into())));
        }
        let is_over = || self.searches.is_over((port.tenant, flow.original));
        if !local.may_lack_picks(host.now) || is_over() && !may_lack_members(host, local) {
            return None;
        }
        effects.push(SideEffect::Balancer(BalancerEvent::Afterwards(
            BalancerEvent::Search(port, (*flow).into()).into(),
        )));
        Some(Verdict::Defer(wait_for(&flow.original), port, DropReason::NoMember))
    }

    /// Holds a VM's datagram for a member that would get no new flow, until its host has said whether it has this one.
    pub fn check_kept(
        &self,

        (port, pool): (ObjectRef, &PoolTable),
        flow: &Flow,
        effects: &mut Vec<SideEffect>,
    ) -> Option<Verdict> {
        if flow.protocol() == protocol::TCP
            || flow.is_taken()
            || pool.may_reopen(&flow.original, flow.peer)
            || self.searches.is_over((port.tenant, flow.original))
        {
            return None;
        }
        effects.push(SideEffect::Balancer(BalancerEvent::Afterwards(
            BalancerEvent::Verify(port, (*flow).into()).into(),
        )));
        Some(Verdict::Defer(wait_for(&flow.original), port, DropReason::NoMember))
    }

    /// Sends a message about a flow of datagrams to a port's host, which may be this one.
    pub(super) fn tell_host_of(
        &mut self,
        port: ObjectRef,
        message: Message,
        monitors: &mut Monitors,
        cx: &mut Context,
    ) {
        let host = cx.view();
        let to =
            host.active(port).and(cx.config.fleet.me).or(host.location(port).map(|it| it.host));
        if let Some(to) = to {
            self.tell(to, port, message, monitors, cx);
        }
    }

    fn tell(
        &mut self,
        to: HostRef,
        port: ObjectRef,
        message: Message,
        monitors: &mut Monitors,
        cx: &mut Context,
    ) {
        if Some(to.id) != cx.config.id() {
            return cx.effects.push(SideEffect::Send(to, port, message));
        }
        // Each answer leads to further questions, and a pool may have thousands of members here.
        if let Some(queue) = &mut self.messages {
            return queue.push_back((port, message));
        }
        self.messages = Some([(port, message)].into());
        while let Some((port, message)) = self.messages.as_mut().and_then(VecDeque::pop_front) {
            self.hear_of_datagrams((to.id, port), message, monitors, cx);
        }
        self.messages = None;
    }

    pub(super) fn hear_of_datagrams(
        &mut self,
        (from, port): (HostId, ObjectRef),
        message: Message,
        monitors: &mut Monitors,
        cx: &mut Context,
    ) -> Option<()> {
        match message {
            Message::Seek(seek) => self.testify(port, &seek, monitors, cx),
            Message::Sought { member, connection, is_here, evidence } => {
                let key @ (tenant, tuple) = (port.tenant, connection.key());
                let answer = (is_here, evidence.as_deref());
                self.hear_evidence((from, (tenant, tuple, member)), answer, monitors, cx);
                let (client, flow) = self.searches.open(key)?;
                self.searches.hear(key, member, is_here);
                let own = cx.flows.find(flow.port_index, &tuple, cx.now);
                match (is_here, own.filter(|it| it.flow.peer == member)) {
                    (true, Some(own)) if own.flow.pick() == Pick::Sure && flow.peer == member => {
                        set_pick(client, own.flow.taken(), cx);
                    }
                    (true, _) => {
                        _ = set_pick(client, flow.with_pick(member, Pick::Told).taken(), cx)
                    }
                    (false, Some(own)) if Evidence::is_final(evidence.as_deref()) => {
                        self.forget_pick(client, own, cx);
                    }
                    (false, _) => {}
                }
                if is_here {
                    cx.effects.push(SideEffect::RetryFor(wait_for(&tuple), client));
                }
                self.advance_search(key, monitors, cx)
            }
            Message::Carries { member, connection, .. } => {
                let index = cx.view().active(port)?.index();
                let flow = cx.flows.find(index, &connection.key(), cx.now)?.flow;
                let (_, pool) = cx.view().pool_of(ObjectRef { id: flow.peer, ..port })?;
                pool.member(member)
                    .filter(|_| member != flow.peer || flow.pick() == Pick::Guessed)?;
                set_pick(port, flow.with_pick(member, Pick::Told), cx)
            }
            _ => None,
        }
    }

    fn forget_pick(&mut self, client: ObjectRef, found: Found, cx: &mut Context) -> Option<()> {
        cx.view().active(client).filter(|it| it.index() == found.flow.port_index)?;
        self.note_pick(client, &found.flow, cx);
        cx.flows.remove(found);
        Some(())
    }

    /// A client's flow stands for a note of its member, which outlasts a restart and a move.
    pub(super) fn note_pick(&mut self, client: ObjectRef, flow: &Flow, cx: &Context) {
        let note = Note { member: flow.peer, version: flow.validated, age: LEASE };
        self.notes.add(client.tenant, (client.id, flow.original), note, cx.uptime());
    }

    fn testify(
        &mut self,
        port: ObjectRef,
        seek: &Seek,
        monitors: &mut Monitors,
        cx: &mut Context,
    ) -> Option<()> {
        let (tenant, flow, now) = (port.tenant, seek.flow(), cx.uptime());
        let local = cx.view().active(port)?;
        let (index, is_early) = (local.index(), local.expects_flows(cx.now));
        // A run takes its table only at the guest's first frame.
        if local.attachment().should_probe(local.table(), cx.now) {
            cx.effects.push(SideEffect::CallGuest(index));
        }
        if is_early {
            return None;
        }
        let (is_here, mut evidence) = match &seek.claim {
            Some(claim) if claim.member == seek.member => {
                (false, self.as_client(port, flow.1, claim, monitors, cx)?)
            }
            _ => self.as_member(port, seek, cx)?,
        };
        if let Some(Claiming { member, nonce, version, .. }) = seek.claim {
            self.notes.add(tenant, flow, Note { member, version, age: Millis::ZERO }, now);
            let balancers = cx.config.tenant(tenant)?.balancers.as_ref();
            evidence.edited = balancers.and_then(|it| it.edited_at).unwrap_or(Version::ZERO);
            (evidence.nonce, evidence.notes) = (nonce, self.notes.read(tenant, flow, now));
        }
        let (&Seek { member, connection, .. }, evidence) = (seek, Some(evidence.into()));
        self.tell(
            seek.asker,
            port,
            Message::Sought { member, connection, is_here, evidence },
            monitors,
            cx,
        );
        Some(())
    }

    fn as_client(
        &mut self,
        port: ObjectRef,
        tuple: FlowKey,
        claim: &Claiming,
        monitors: &mut Monitors,
        cx: &mut Context,
    ) -> Option<Evidence> {
        let local = cx.view().active(port)?;
        let own = cx.flows.find(local.index(), &tuple, cx.now).map(|it| it.flow);
        // Without a flow, the datagram is of an earlier life, whose picks this table may lack.
        let is_whole = local.has_stayed_long(cx.now)
            || !local.may_lack_picks(cx.now) && own.is_some_and(|it| it.pick() == Pick::Sure);
        let claimant = ObjectRef { id: claim.member, ..port };
        let Some((id, _)) = cx.view().pool_of(claimant) else {
            return Some(Evidence::default());
        };
        let is_first = own.is_some_and(|it| !it.is_claimed())
            && self.notes.read(port.tenant, (port.id, tuple), cx.uptime()).is_empty();
        own.iter().for_each(|it| self.note_pick(port, it, cx));
        own.filter(|it| !it.is_claimed()).and_then(|it| set_pick(port, it.claimed(), cx));
        for &suspect in &claim.suspects {
            leases::poll(ObjectRef { id, ..port }, &tuple, Some(suspect), monitors, cx);
        }
        let are_out = cx.view().pool_of(claimant)?.1.verdicts(&claim.suspects, cx.now);
        Some(Evidence { is_whole, is_first, are_out, ..Evidence::default() })
    }

    /// Whether the member has the flow, or is to get it.
    fn as_member(
        &mut self,
        port: ObjectRef,
        seek: &Seek,
        cx: &mut Context,
    ) -> Option<(bool, Evidence)> {
        let (host, (client, tuple)) = (cx.view(), seek.flow());
        let key = (port.tenant, tuple, seek.member);
        let is_whole =
            !host.active(port)?.may_lack_balanced(cx.now, host.config.freshness.current_at());
        let version = host.config.tenant(port.tenant)?.version;
        let mut evidence = Evidence { is_whole, version, ..Evidence::default() };
        let is_running =
            |it: &Attempt| it.client == client && !matches!(it.outcome, Some(Outcome::LostTo(_)));
        match (host.held_flow(port, key, client), &seek.claim) {
            (Some(found), Some(claim)) if claim.evicts == Some(found.flow.lease_stamp()) => {
                cx.flows.give_up(found, cx.now);
            }
            (Some(found), _) => {
                let (stamp, age) = (found.flow.lease_stamp(), host.age_of_hold(&found.flow));
                evidence.held = Some(Held { stamp, age });
                return Some((true, evidence));
            }
            (None, Some(claim)) if self.attempts.get(&key).is_some_and(is_running) => {
                if claim.is_new && seek.member < claim.member && claim.evicts.is_none() {
                    return Some((true, evidence));
                }
            }
            (None, claim) => {
                // Its first datagram may be about to open the flow.
                let attempt = self.attempts.get(&key).filter(|it| it.client == client);
                evidence.is_whole &=
                    claim.is_some() || attempt.is_none_or(|it| it.outcome.is_some());
                return Some((false, evidence));
            }
        }
        self.withdraw_claim(key, seek.claim.as_ref()?.member, cx);
        Some((false, evidence))
    }

    pub(super) fn begin_search(
        &mut self,
        (port, flow): (ObjectRef, Flow),
        only: Option<Id>,
        monitors: &mut Monitors,
        cx: &mut Context,
    ) -> Option<()> {
        let (key, now) = ((port.tenant, flow.original), cx.uptime());
        let local = cx.ports.find(port)?;
        if may_lack_members(&cx.view(), local) {
            cx.config.freshness.hurry(port.tenant, local.stay_began());
        }
        let balancers = cx.config.tenant(port.tenant)?.balancers.as_ref()?;
        let pool = balancers.pool(balancers.member(flow.peer)?.pool)?;
        self.searches.begin(key, (pool, (port, flow)), only, now);
        self.due = self.due.min(cx.now + ASK_GAP);
        self.advance_search(key, monitors, cx)
    }

    pub(super) fn advance_search(
        &mut self,
        key @ (tenant, tuple): (TenantId, FlowKey),
        monitors: &mut Monitors,
        cx: &mut Context,
    ) -> Option<()> {
        let ((client, flow), now) = (self.searches.open(key)?, cx.uptime());
        let (config, asker) = (cx.config.tenant(tenant)?, cx.config.fleet.me?);
        let balancers = config.balancers.as_ref()?;
        let id = balancers.member(flow.peer)?.pool;
        let (pool, hosts) = (balancers.pool(id)?, &cx.config.hosts);
        let has_host = |id| config.ports.get(id).is_some_and(|it| it.binding(hosts).is_some());
        let asked = self.searches.poll(key, (pool, has_host), now).into_iter();
        let asked = Vec::from_iter(asked.filter_map(|id| Some((id, pool.member(id)?.port?))));
        if self.searches.is_over(key) {
            cx.effects.push(SideEffect::RetryFor(wait_for(&tuple), client));
        }
        for (member, port) in asked {
            // A monitor takes out the member of a silent host.
            leases::poll(ObjectRef { tenant, id }, &tuple, Some(member), monitors, cx);
            let question = Message::Seek(Seek::datagrams(asker, member, (client.id, tuple)).into());
            self.tell_host_of(ObjectRef { tenant, id: port }, question, monitors, cx);
        }
        Some(())
    }
}

fn set_pick(client: ObjectRef, flow: Flow, cx: &mut Context) -> Option<()> {
    cx.view().active(client).filter(|it| it.index() == flow.port_index)?;
    cx.flows.open_flow(&Flow { changed: cx.now, seen: cx.now, ..flow }, cx.now).ok()
}
