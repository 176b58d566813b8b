//! A member's host passes a datagram only under a lease, which a [claim](crate::balancer::Claim) gives it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use meshgate_model::{Binding, HostId, HostRef, Id, ObjectRef, Version};
use meshgate_wire::{
    packet::FlowKey,
    peer::{Claiming, Evidence, Held, Message, Seek},
    stream::Wanted,
    tunnel::End,
};

use super::{Monitors, returns::Returns};
use crate::{
    DropReason,
    balancer::{Allowance, Claim, Facts, Holding, LEASE, Notes, Outcome, Searches},
    conntrack::{Flow, Found},
    host::{
        commit::FlowUpdate,
        context::Context,
        queue::Wait,
        verdict::{BalancerEvent, ClaimKey, SideEffect, Verdict},
        view::HostView,
    },
    pipeline::{CtState, SPARE_BALANCER_PORTS},
    ports::{LocalPort, Phase},
    recovery::digest_of,
    tables::balancers::ASK_GAP,
    time::{Millis, Time},
};

/// A packet renews a lease that is this old.
const RENEW_AFTER: Millis = Millis(1_500);

/// How long a claim goes on. No packet waits longer.
const CLAIM_TIME: Millis = Millis(900);

/// A member that has lost claims again no sooner.
const LOSS_TIME: Millis = Millis(100);

/// Stands for the one witness of a VM's flow, which is whichever host has that VM.
const CLIENTS_HOST: HostId = HostId(0);

#[derive(Debug)]
pub(super) struct Attempt {
    pub claim: Claim,
    /// The member's port, and the client's.
    port: ObjectRef,
    pub client: Id,
    nonce: u64,
    /// The lease that it is to replace.
    stamp: Option<u32>,
    /// A win is kept for the datagram that opens the flow, and for the answers of former members.
    pub outcome: Option<Outcome>,
    ends_at: Time,
}

impl Attempt {
    /// All answers may come from this host. So that time passes, no claim follows another of the same instant.
    fn bars_next(&self, now: Time) -> bool {
        match self.outcome {
            // An edit or a move may have ended its lease since.
            Some(Outcome::Won) => now == self.claim.began,
            _ => now < self.ends_at,
        }
    }
}

/// What a host knows of balanced datagrams, besides their flows. Its times are the machine's, which run through a pause.
pub struct Claims {
    pub(super) attempts: BTreeMap<ClaimKey, Attempt>,
    pub(super) notes: Notes,
    /// Each with the client's port, and the flow that it would open.
    pub(super) searches: Searches<(ObjectRef, Flow)>,
    /// Those for this host itself, while it deals with one.
    pub(super) messages: Option<VecDeque<(ObjectRef, Message)>>,
    pub(super) returns: Returns,
    silent: BTreeSet<HostId>,
    allowance: Allowance,
    /// It begins once the packet in hand waits or is stored, since all its answers may come from this host.
    pub(super) next: Option<BalancerEvent>,
    /// By the host's clock.
    pub due: Time,
}

impl Claims {
    pub fn new(seed: u64) -> Self {
        let (attempts, searches, messages, returns, silent, allowance, next) = Default::default();
        let (notes, due) = (Notes::new(seed), Time::NEVER);
        Self { attempts, notes, searches, messages, returns, silent, allowance, next, due }
    }
}

pub(super) fn wait_for(tuple: &FlowKey) -> Wait {
    Wait::Claim(tuple.source_port)
}

impl HostView<'_> {
    fn witnesses_of(&self, client: Id) -> Vec<HostId> {
        match client == End::OUTSIDE.port {
            true => self.config.fleet.gateways.keys().copied().collect(),
            false => vec![CLIENTS_HOST],
        }
    }

    /// How long ago a flow's last lease began. If it has had none, its last packet counts.
    pub(super) fn age_of_hold(&self, flow: &Flow) -> Millis {
        flow.age_of_lease(self.uptime()).unwrap_or(self.now.since(flow.seen))
    }

    /// The flow that a member on this port has from that client, whatever the config now allows.
    pub(super) fn held_flow(&self, port: ObjectRef, key: ClaimKey, client: Id) -> Option<Found> {
        let (tenant, tuple, member) = key;
        let found = self.flows.find_translated(self.ports.index_of(port)?, &tuple, self.now)?;
        let member =
            self.config.tenant(tenant)?.balancers.as_ref().and_then(|it| it.member(member));
        let end = (found.flow.reply.source, found.flow.reply.source_port);
        let is_its = found.flow.is_balanced_datagram()
            && found.flow.peer == client
            && member.is_none_or(|it| (it.address, it.protocol_port) == end);
        is_its.then_some(found)
    }
}

impl Claims {
    /// Holds a packet of a member's flow of datagrams while that has no lease.
    #[inline(never)]
    pub fn check(
        &self,
        host: &HostView,
        local: &LocalPort,
        ct_state: &CtState,
        effects: &mut Vec<SideEffect>,
    ) -> Option<Verdict> {
        let (CtState::New(flow) | CtState::Established(Found { flow, .. })) = ct_state else {
            return None;
        };
        let (port, member) = (local.id(), host.of_port(local).ok()?.member_of(flow)?.1);
        let key = (port.tenant, flow.original, member);
        let (attempt, age) =
            (self.attempts.get(&key), self.age_of_lease(host, local, member, flow));
        let claim = || {
            BalancerEvent::Afterwards(BalancerEvent::Claim(port, Box::new((key, flow.peer))).into())
        };
        if let Some(age) = age {
            if age >= RENEW_AFTER && attempt.is_none() {
                effects.push(SideEffect::Balancer(claim()));
            }
            return None;
        }
        let has_won = |it: &Attempt| {
            it.outcome == Some(Outcome::Won) && it.client == flow.peer && host.uptime() < it.ends_at
        };
        if matches!(ct_state, CtState::New(_))
            && let Some(won) = attempt.filter(|it| has_won(it))
        {
            // A lost flow must not come back from another port.
            let is_spare = flow.reply.destination != flow.original.source
                && SPARE_BALANCER_PORTS.contains(&flow.reply.destination_port);
            let may_be_lost = is_spare && !won.claim.is_first(&host.witnesses_of(flow.peer));
            return may_be_lost.then(|| DropReason::Unconfirmed.into());
        }
        effects.push(SideEffect::Balancer(claim()));
        Some(Verdict::Defer(wait_for(&flow.original), port, DropReason::NoMember))
    }

    /// `None` if it has ended, or is from before the member's last return or its arrival here.
    fn age_of_lease(
        &self,
        host: &HostView,
        local: &LocalPort,
        member: Id,
        flow: &Flow,
    ) -> Option<Millis> {
        let age = flow.age_of_lease(host.uptime())?;
        let returned = self.returns.of(ObjectRef { id: member, ..local.id() });
        let is_valid = age < LEASE
            && age <= host.now.since(local.stay_began())
            && returned.is_none_or(|it| age <= host.uptime().since(it.at));
        is_valid.then_some(age)
    }

    pub(super) fn begin_claim(
        &mut self,
        port: ObjectRef,
        (key @ (tenant, _, member), client): (ClaimKey, Id),
        monitors: &mut Monitors,
        cx: &mut Context,
    ) -> Option<()> {
        let (host, now) = (cx.view(), cx.uptime());
        if self.attempts.get(&key).is_some_and(|it| it.bars_next(now)) {
            return None;
        }
        let (local, pool) =
            (host.ports.find(port)?, host.pool_of(ObjectRef { tenant, id: member })?.1);
        let flow = host.held_flow(port, key, client).map(|it| it.flow);
        let holding = flow.map(|flow| {
            let leased_at = now.saturating_sub(host.age_of_hold(&flow));
            let returned = self.returns.of(ObjectRef { tenant, id: member });
            let was_up = returned.is_none_or(|it| it.version <= flow.validated);
            let sure_until = match self.age_of_lease(&host, local, member, &flow) {
                _ if was_up && pool.monitor().is_none() => Time::NEVER,
                Some(_) => leased_at + LEASE,
                None => Time::ZERO,
            };
            Holding { leased_at, sure_until, was_up }
        });
        let claim = Claim::new(member, holding, now);
        let (nonce, stamp) = (cx.nonces.draw(), flow.map(|it| it.lease_stamp()));
        let ends_at = now + CLAIM_TIME;
        let attempt = Attempt { claim, port, client, nonce, stamp, outcome: None, ends_at };
        self.attempts.insert(key, attempt);
        self.due = self.due.min(cx.now + ASK_GAP);
        self.advance_claim(key, monitors, cx)
    }

    /// Repeats the questions that have had no answer.
    pub fn run(&mut self, monitors: &mut Monitors, cx: &mut Context) {
        let now = cx.uptime();
        self.attempts.retain(|_, it| now < it.ends_at);
        self.searches.expire(now);
        let is_idle = self.attempts.is_empty() && self.searches.is_empty();
        self.due = if is_idle { Time::NEVER } else { cx.now + ASK_GAP / 2 };
        for key in Vec::from_iter(self.attempts.keys().copied()) {
            self.advance_claim(key, monitors, cx);
        }
        for key in self.searches.all_open() {
            self.advance_search(key, monitors, cx);
        }
    }

    /// Takes an answer about that member. One without evidence is all that its host can say.
    pub(super) fn hear_evidence(
        &mut self,
        (from, (tenant, tuple, member)): (HostId, ClaimKey),
        (has_it, evidence): (bool, Option<&Evidence>),
        monitors: &mut Monitors,
        cx: &mut Context,
    ) {
        let (now, gateways) = (cx.uptime(), &cx.config.fleet.gateways);
        let mut said =
            evidence.cloned().unwrap_or(Evidence { is_whole: true, ..Default::default() });
        let is_gateway = gateways.contains_key(&from);
        said.is_whole &= !is_gateway || said.gateways == digest_of(gateways.keys());
        self.silent.remove(&from);
        let version = cx.config.tenant(tenant).map_or(Version::ZERO, |it| it.version);
        let mut heard = Vec::new();
        let all = self.attempts.range_mut((tenant, tuple, Id(0))..=(tenant, tuple, Id(u64::MAX)));
        for (&key, it) in all.filter(|it| evidence.is_none_or(|said| said.nonce == it.1.nonce)) {
            match (key.2 == member, it.client == End::OUTSIDE.port, is_gateway) {
                (true, true, true) => it.claim.hear_witness(from, &said, now),
                (true, false, false) => it.claim.hear_witness(CLIENTS_HOST, &said, now),
                (false, _, false) => it.claim.hear_rival((member, has_it), &said, version, now),
                _ => continue,
            }
            // Only now: a member that said no before any witness had noted this claim could forget it, and claim unseen.
            it.claim.hear_notes(&self.notes.read(tenant, (it.client, tuple), now), now);
            let is_earlier = |held: &Held| now.saturating_sub(held.age) < it.claim.began;
            let outdated =
                said.held.filter(is_earlier).filter(|_| it.outcome == Some(Outcome::Won));
            heard.push((key, outdated));
        }
        for (key, outdated) in heard {
            match outdated {
                Some(held) => self.ask_rival(key, member, Some(held.stamp), monitors, cx),
                None => self.advance_claim(key, monitors, cx),
            };
        }
    }

    fn advance_claim(
        &mut self,
        key @ (tenant, _, member): ClaimKey,
        monitors: &mut Monitors,
        cx: &mut Context,
    ) -> Option<()> {
        let &Attempt { port, client, .. } =
            self.attempts.get(&key).filter(|it| it.outcome.is_none())?;
        let (witnesses, now) = (cx.view().witnesses_of(client), cx.uptime());
        let Claims { attempts, silent, allowance, .. } = &mut *self;
        let (config, hosts) = (cx.config.tenant(tenant)?, &cx.config.hosts);
        let balancers = config.balancers.as_ref()?;
        let pool = balancers.pool(balancers.member(member)?.pool)?;
        let is_enrolled = |it: Binding| !cx.keys.is_retired(it.host.id);
        let has_host =
            &|id| config.ports.get(id).is_none_or(|it| it.binding(hosts).is_some_and(is_enrolled));
        let claim = &mut attempts.get_mut(&key).filter(|it| now < it.ends_at)?.claim;
        let version = config.version;
        let facts = Facts { pool, has_host, version, witnesses: &witnesses, silent, now };
        let steps = claim.advance(&facts, || allowance.take(tenant, pool.len(), now));
        if now >= claim.began + ASK_GAP {
            silent.extend(witnesses.iter().filter(|&&it| !claim.has_heard(it)));
        }
        if let Some(outcome) = steps.outcome {
            return self.end_claim(key, outcome, monitors, cx);
        }
        if let Some(version) = steps.wanted {
            cx.effects.push(SideEffect::Want(tenant, Wanted::Version(version)));
        }
        for witness in steps.witnesses {
            let question = self.question(key, member, steps.suspects.clone(), None, cx)?;
            self.tell_witness(witness, (port, client), question, monitors, cx);
        }
        for (rival, evicts) in steps.rivals {
            self.ask_rival(key, rival, evicts, monitors, cx);
        }
        Some(())
    }

    /// For the member `asked`, or for a witness if that is the claimant.
    fn question(
        &self,
        key @ (tenant, tuple, member): ClaimKey,
        asked: Id,
        suspects: Vec<Id>,
        evicts: Option<u32>,
        cx: &Context,
    ) -> Option<Message> {
        let &Attempt { client, nonce, stamp, outcome, .. } = self.attempts.get(&key)?;
        let (asker, version) = (cx.config.fleet.me?, cx.config.tenant(tenant)?.version);
        let is_new = stamp.is_none() && outcome != Some(Outcome::Won);
        let claim = Some(Claiming { member, nonce, is_new, suspects, evicts, version });
        Some(Message::Seek(Box::new(Seek {
            claim,
            ..Seek::datagrams(asker, asked, (client, tuple))
        })))
    }

    fn ask_rival(
        &mut self,
        key @ (tenant, _, member): ClaimKey,
        rival: Id,
        evicts: Option<u32>,
        monitors: &mut Monitors,
        cx: &mut Context,
    ) -> Option<()> {
        let id = cx.view().pool_of(ObjectRef { tenant, id: member })?.1.member(rival)?.port?;
        let question = self.question(key, rival, Vec::new(), evicts, cx)?;
        self.tell_host_of(ObjectRef { tenant, id }, question, monitors, cx);
        Some(())
    }

    fn tell_witness(
        &mut self,
        id: HostId,
        (port, client): (ObjectRef, Id),
        message: Message,
        monitors: &mut Monitors,
        cx: &mut Context,
    ) {
        match cx.config.fleet.gateways.get(&id) {
            Some(&tunnel) => {
                cx.effects.push(SideEffect::Send(HostRef { id, tunnel }, port, message))
            }
            None => self.tell_host_of(ObjectRef { id: client, ..port }, message, monitors, cx),
        }
    }

    fn end_claim(
        &mut self,
        key: ClaimKey,
        outcome: Outcome,
        monitors: &mut Monitors,
        cx: &mut Context,
    ) -> Option<()> {
        let mut attempt = self.attempts.remove(&key)?;
        let Attempt { port, client, stamp, .. } = attempt;
        let holder = match outcome {
            Outcome::Won => attempt.claim.was_contested().then_some(key.2),
            Outcome::LostTo(holder) => {
                attempt.ends_at = cx.uptime() + LOSS_TIME;
                Some(holder)
            }
        };
        if outcome == Outcome::Won {
            cx.effects.push(SideEffect::RetryFor(wait_for(&key.1), port));
            cx.ports.find(port).filter(|it| it.phase() == Phase::Active)?;
            let held = cx.view().held_flow(port, key, client);
            if held.map(|it| it.flow.lease_stamp()) != stamp {
                return None;
            }
            held.into_iter().for_each(|it| lease(&it, attempt.claim.began, cx));
        }
        let formers = Vec::from_iter(attempt.claim.formers().filter(|_| outcome == Outcome::Won));
        // It would otherwise keep the flow from a winner that has lost its table.
        let returned = self.returns.of(ObjectRef { id: key.2, ..port });
        let was_away = attempt.claim.holding.is_some_and(|it| !it.was_up)
            && returned.is_some_and(|it| it.is_sure);
        if outcome != Outcome::Won && was_away {
            let held = cx
                .view()
                .held_flow(port, key, client)
                .filter(|it| Some(it.flow.lease_stamp()) == stamp);
            held.into_iter().for_each(|it| cx.flows.give_up(it, cx.now));
        }
        self.attempts.insert(key, Attempt { outcome: Some(outcome), ..attempt });
        formers.into_iter().for_each(|it| _ = self.ask_rival(key, it, None, monitors, cx));
        let hint = Message::Carries { member: holder?, connection: key.1.into(), is_new: true };
        for witness in cx.view().witnesses_of(client) {
            self.tell_witness(witness, (port, client), hint.clone(), monitors, cx);
        }
        Some(())
    }

    /// Gives up a claim for another member's. That is a loss: if it began anew, the two could end each other's for ever.
    pub(super) fn withdraw_claim(&mut self, key: ClaimKey, rival: Id, cx: &Context) {
        let ends_at = cx.uptime() + LOSS_TIME;
        if let Some(it) = self.attempts.get_mut(&key) {
            (it.outcome, it.ends_at) = (Some(Outcome::LostTo(rival)), ends_at);
        }
    }

    /// Gives a flow that a datagram has just opened the lease of its claim.
    #[inline(never)]
    pub fn lease_new(&mut self, update: &FlowUpdate, flow: &Flow, cx: &mut Context) -> Option<()> {
        let host = cx.view();
        let (_, member) = host.of_port(host.ports.get(update.port_index)?).ok()?.member_of(flow)?;
        let key = (update.port.tenant, flow.original, member);
        let found = host.held_flow(update.port, key, flow.peer)?;
        let claim = &self.attempts.get(&key)?.claim;
        let began = claim.began;
        if claim.formers().next().is_none() {
            self.attempts.remove(&key);
        }
        lease(&found, began, cx);
        Some(())
    }
}

fn lease(found: &Found, began: Time, cx: &mut Context) {
    // A migration copies again only what has changed.
    let flow = Flow { changed: cx.now, seen: cx.now, ..found.flow };
    cx.flows.update(found, &flow.leased_at(began));
}
