//! Shows what processes do to the checks, and then to the users.

use meshgate_model::{Change, Commit, ObjectRef, Revision, Snapshot, Version};
use meshgate_sync::timing::Now;
use meshgate_wire::{
    packet::ETHERNET_BYTES,
    tunnel::{Kind, Sealed},
};
use rand::Rng;

use super::{World, events::Event};
use crate::{
    Violation,
    checks::{
        Arrival, Verdict,
        audit::Audit,
        balancers::{self, Choice, Choices, is_balanced},
        connections::{Connections, Relation, reopens},
        deadline,
        grace::Grace,
        isolation::{self, Isolation},
        limits,
        nonces::Nonces,
        order::Order,
        resets::Resets,
        rests::Rests,
        segments::Segments,
        status::{self, ActivePorts},
        tenure::Tenures,
        trips::Trips,
        verdicts::{End, Verdicts},
        writes::Writes,
    },
    nodes::{HOLD_DOWN, Observation},
    scenario::{Fleet, Node},
    workload::{DHCP_CLIENT_PORT, Packet, Party, Reset, Side, is_public},
};

pub struct Checks {
    pub writes: Writes,
    pub order: Order,
    isolation: Isolation,
    pub tenures: Tenures,
    resets: Resets,
    pub handshakes: limits::Handshakes,
    rests: Rests,
    connections: Connections,
    verdicts: Verdicts,
    /// By agent.
    graces: Vec<Grace>,
    pub trips: Trips,
    pub segments: Segments,
    pub choices: Choices,
    pub nonces: Nonces,
    pub audit: Audit,
    /// When each guest last left a health check unanswered.
    pub silent_at: std::collections::BTreeMap<ObjectRef, meshgate_sync::timing::Now>,
    /// The worst that an audit has found. The run goes on, since a wrong answer may follow.
    pub loss: Option<Violation>,
    /// The store's, now and once the storm has ended.
    pub revision: Revision,
    pub settled: Revision,
    /// What each API server takes to be live and cleared.
    pub reached: Vec<(Revision, Revision)>,
    pub active: Vec<ActivePorts>,
    /// For the agent that is starting.
    pub is_disk_intact: bool,
}

impl Checks {
    pub fn new(fleet: Fleet) -> Self {
        Self {
            writes: Writes::default(),
            order: Order::new(fleet),
            isolation: Isolation::default(),
            tenures: Tenures::default(),
            resets: Resets::default(),
            handshakes: limits::Handshakes::default(),
            rests: Rests::default(),
            connections: Connections::default(),
            verdicts: Verdicts::default(),
            graces: vec![Grace::default(); fleet.agents().len()],
            trips: Trips::default(),
            segments: Segments::default(),
            choices: Choices::default(),
            nonces: Nonces::default(),
            audit: Audit::default(),
            silent_at: Default::default(),
            loss: None,
            revision: Revision::ZERO,
            settled: Revision::ZERO,
            reached: vec![Default::default(); fleet.apis],
            active: vec![ActivePorts::new(); fleet.apis],
            is_disk_intact: true,
        }
    }
}

impl World {
    pub(super) fn observe(&mut self, node: Node, observation: Observation) -> Verdict {
        let checks = &mut self.checks;
        match (node, observation) {
            (_, Observation::Saved(commit)) => self.saved(&commit)?,
            (_, Observation::Restored(snapshot, backup)) => self.restored(&snapshot, backup),
            (_, Observation::Answered(call, answer)) => {
                let creates = self.clients.calls[call].creates;
                checks.writes.answered(call, &answer, creates, &self.history)?;
                self.clients.hear(call, &answer);
                self.coverage.count(match answer.response.status {
                    _ if answer.replayed => "write: answer replayed",
                    ..400 => "write: saved",
                    504 => "write: unknown",
                    _ => "write: refused",
                });
            }
            (Node::Api(api), Observation::Reached { live, cleared }) => {
                checks.reached[api] = (live, cleared);
            }
            (Node::Api(api), Observation::Active(active)) => {
                status::check_each_has_a_device(api, &active)?;
                status::check_each_has_its_binding(api, &active, &checks.order)?;
                checks.active[api] = active;
            }
            (Node::Agent(agent), Observation::Started) => {
                checks.order.started(agent);
                checks.isolation.serves(agent, false, (&self.history, &checks.order))?;
            }
            (Node::Agent(agent), Observation::Ready) => {
                checks.graces[agent]
                    .restarted(checks.is_disk_intact && checks.order.versions(agent).count() > 0);
                checks.order.ready(agent, checks.is_disk_intact, &self.history)?;
            }
            (Node::Agent(agent), Observation::Applied(frame)) => {
                checks.order.applied(agent, frame, &self.history)?;
            }
            (Node::Agent(agent), Observation::Served(is_fresh)) => {
                let versions = checks.order.versions(agent).collect();
                checks.graces[agent].served((versions, is_fresh), self.io.now);
            }
            (Node::Agent(agent), Observation::Service { is_serving, .. }) => {
                checks.isolation.serves(agent, is_serving, (&self.history, &checks.order))?;
            }
            (_, Observation::Delivered(None, ..)) if self.machines.has_lost_uplink(node) => {}
            (Node::Agent(agent), Observation::Delivered(party, bytes, device)) => {
                self.delivered(agent, (party, device), &bytes)?;
            }
            (Node::Agent(agent), Observation::Probed(port)) => {
                self.guests.answer_probe(port, agent, &self.history, &mut self.io);
            }
            (_, Observation::Rejected(why)) => {
                return Err(Violation::new("rejected", format!("{node:?}: {why}")));
            }
            _ => {}
        }
        Ok(())
    }

    fn take_in(&mut self, change: &Change, is_whole: bool) {
        self.history.push(change, is_whole);
        self.checks.rests.take_in(change.tenant, &self.history, self.io.now);
        self.checks.tenures.take_in(change.tenant, &self.history, self.io.now, &mut self.coverage);
        self.guests.follow(change.tenant, &self.history, &mut self.io);
        let due = Event::Deadline(change.tenant, change.head.version);
        self.plan(self.io.now + deadline::LIMIT, due);
    }

    fn saved(&mut self, commit: &Commit) -> Verdict {
        self.checks.revision = commit.revision;
        commit.changes.iter().for_each(|change| self.take_in(change, false));
        for change in &commit.changes {
            crate::checks::sharing::saved(change.tenant, &self.history, &mut self.coverage)?;
        }
        let Checks { writes, isolation, order, .. } = &mut self.checks;
        writes.saved(commit)?;
        let cloud = (&self.history, &*order);
        isolation.saved(commit, cloud, self.io.now, &mut self.coverage)
    }

    fn restored(&mut self, snapshot: &Snapshot, backup: Revision) {
        self.checks.revision = snapshot.revision;
        snapshot.tenants.iter().for_each(|change| self.take_in(change, true));
        self.checks.writes.restored(backup, snapshot.revision, self.clients.calls.len());
        self.checks.isolation.restored(snapshot, &self.history, self.io.now);
        let at = self.io.now + self.io.random.random_range(Now::ZERO..HOLD_DOWN);
        if at < self.scenario.storm_ends {
            self.plan(at, Event::ServersSpeak);
        }
    }

    /// A host reads that frame from its guest.
    pub(super) fn taken(&mut self, host: usize, vm: ObjectRef, frame: &[u8]) -> Option<()> {
        let mark = Packet::parse(frame.get(ETHERNET_BYTES..)?).ok()??.mark;
        let held = self.checks.order.held(host, vm.tenant);
        let version = held.or_else(|| Some(self.history.latest(vm.tenant)?.version))?;
        self.checks.verdicts.taken(mark, (version, self.io.now));
        Some(())
    }

    /// An agent has passed that packet on.
    pub(super) fn left(&mut self, host: usize, mark: usize) -> Option<()> {
        let sent = self.guests.sent.get(mark)?;
        let connection = &self.guests.connections[sent.connection];
        let vm =
            [connection.client, connection.callee.and_then(|it| it.party)][sent.side as usize]?;
        let version = self.checks.order.held(host, vm.tenant)?;
        let binding = self.checks.graces[host].binding(vm.tenant, self.io.now);
        self.checks.verdicts.left((mark, sent), End { vm, host, version, binding });
        Some(())
    }

    /// A packet counts as given to the VM that a gateway sends it to.
    pub(super) fn passed_by_gateway(&mut self, datagram: &[u8], clear: &[u8]) -> Verdict {
        let header = Sealed::parse(datagram).map(|sealed| *sealed.claimed());
        let Some(header) = header.ok().filter(|it| it.kind == Kind::Data) else { return Ok(()) };
        let packet = clear.get(ETHERNET_BYTES..).and_then(|inner| Packet::parse(inner).ok()?);
        let Some((mark, &sent)) =
            packet.and_then(|it| Some((it.mark, self.guests.sent.get(it.mark)?)))
        else {
            return Ok(());
        };
        if packet.is_some_and(|it| isolation::is_routers_answer(it, sent))
            || is_balanced(&self.guests.connections[sent.connection])
        {
            return Ok(());
        }
        let vm = ObjectRef { tenant: header.tenant, id: header.destination.port };
        let packet = (mark, sent, &self.guests.connections[sent.connection]);
        let (cloud, run) = ((&self.history, self.io.now), (&self.scenario, self.io.now));
        Rests::check_answer((vm, sent), &self.guests.connections, run)?;
        self.checks.rests.passed((vm, header.version), packet, cloud, &mut self.coverage)
    }

    fn delivered(
        &mut self,
        agent: usize,
        (party, device): (Party, Option<std::num::NonZeroU32>),
        bytes: &[u8],
    ) -> Verdict {
        if let Some(verdict) = party.and_then(|vm| self.delivered_on_segment(agent, vm, bytes)) {
            return verdict;
        }
        if let Some(verdict) = party.and_then(|vm| self.delivered_at_border(agent, vm, bytes)) {
            return verdict;
        }
        let corrupt = |why| Violation::new("corrupt", format!("{party:?} got a packet, but {why}"));
        if party.and_then(|vm| self.answer_check(agent, vm, bytes)).is_some() {
            return Ok(());
        }
        if let Some(reset) = Reset::parse(bytes) {
            let all = &self.guests.connections;
            if party.is_none_or(|vm| self.guests.host_of(vm) == Some(agent))
                && self.checks.resets.delivered(party, reset, all, self.io.now)
            {
                self.coverage.count(party.map_or("reset for the outside", |_| "reset for a guest"));
                return Ok(());
            }
            return Resets::check_known(party, reset, (all, &self.history));
        }
        let Some(packet) = Packet::parse(bytes).map_err(corrupt)? else { return Ok(()) };
        if let Some(vm) = party.filter(|_| packet.to.port() == DHCP_CLIENT_PORT) {
            self.coverage.count("guest booted afresh");
            self.guests.take_lease(vm);
            return Ok(());
        }
        let sent = *self.guests.sent.get(packet.mark).ok_or_else(|| corrupt("nobody sent it"))?;
        self.left(agent, packet.mark);
        let (checks, now) = (&mut self.checks, self.io.now);
        checks.trips.arrived(packet)?;
        let connection = &self.guests.connections[sent.connection];
        let held = checks.verdicts.oldest_opener(sent.connection);
        if !is_balanced(connection) && reopens((packet, sent, held), connection, &self.history) {
            self.guests.reopen(packet.mark);
        }
        let sent = self.guests.sent[packet.mark];
        let connection = &self.guests.connections[sent.connection];
        if isolation::is_routers_answer(packet, sent) {
            self.coverage.count("ping answered by a router");
            return isolation::check_routers_answer(party, packet, connection);
        }
        let ends = [connection.client, connection.callee.and_then(|callee| callee.party)];
        let sender = ends[sent.side as usize].filter(|_| party.is_none());
        if let Some(vm) = sender
            && let Some(version) = checks.order.held(agent, vm.tenant)
        {
            checks.rests.carried(sent, vm, version);
        }
        // A gateway sends out a call to a public address that it knows no owner of.
        if party.is_none() && is_public(*packet.to.ip()) {
            return Ok(());
        }
        let version = party.and_then(|vm| checks.order.held(agent, vm.tenant));
        let (version, all) = (version.unwrap_or(Version::ZERO), &self.guests.connections);
        let is_unread = party.is_some_and(|vm| self.guests.has_left(vm, agent, device));
        let arrival = Arrival { party, packet, version, sent, connection, is_unread };
        let is_expected = if is_balanced(connection) {
            let version =
                checks.order.held(agent, balancers::tenant_of(connection)).unwrap_or_default();
            let member = balancers::member_of(&arrival, version, &self.history)?;
            if let Some(member) = member.filter(|_| sent.side == Side::Client) {
                let choice = Choice { member, version, sent, connection, all };
                if !checks.trips.has_begun(packet.mark) {
                    checks.choices.made(
                        &choice,
                        (&self.history, &self.scenario, now),
                        &mut self.coverage,
                    )?;
                }
                let run = (&self.history, &self.scenario, now);
                checks.choices.arrived(
                    &choice,
                    run,
                    (&self.guests, is_unread),
                    &mut self.coverage,
                )?;
            }
            checks.handshakes.delivered(party, sent, now);
            let stopped_at = party.map_or(Now::ZERO, |vm| self.guests.stopped_at(vm));
            balancers::judge(&arrival, (all, stopped_at), &mut self.coverage)?
        } else {
            checks.isolation.arrived(&arrival, &self.history)?;
            if let Some(vm) = party.filter(|_| {
                connection.is_private() && self.scenario.fleet.kind == crate::Kind::Borders
            }) {
                let call = (*packet.to.ip(), sent.at);
                checks.tenures.arrived(
                    (vm, version),
                    call,
                    (&self.history, now),
                    &mut self.coverage,
                )?;
            }
            checks.rests.arrived(party, (packet.mark, sent, connection))?;
            let relation = checks.connections.arrived(&arrival, all, &self.history, now)?;
            let cloud = (&self.history, &checks.order);
            let binding =
                party.map_or(Version::ZERO, |vm| checks.graces[agent].binding(vm.tenant, now));
            checks.verdicts.arrived(
                (&arrival, (agent, binding), relation),
                (cloud, now),
                &mut self.coverage,
            )?;
            relation == Relation::Expected
        };
        self.coverage.count("packet delivered");
        if party.is_some_and(|vm| self.history.project_of(vm) != vm.tenant) {
            self.coverage.count(match connection.is_private() {
                true => "sharing: packet for a guest",
                false => "sharing: packet for a guest, by a public address",
            });
        }
        if connection.is_ipv6() {
            self.coverage.count(match (party, ends[sent.side as usize]) {
                (None, _) => "IPv6: packet to the outside",
                (_, None) => "IPv6: packet from the outside",
                (Some(to), Some(from)) if to.tenant == from.tenant => {
                    "IPv6: packet within a tenant"
                }
                _ => "IPv6: packet between tenants",
            });
        }
        let is_there = party.is_none_or(|vm| self.guests.host_of(vm) == Some(agent));
        if is_expected && is_there {
            self.checks.resets.arrived(sent, connection)?;
            self.guests.receive((party, packet), version, &self.history, &mut self.io);
        }
        let all = &self.guests.connections;
        if is_balanced(&all[sent.connection]) {
            limits::check((&all[sent.connection], all), &self.history, &mut self.coverage)?;
        }
        Ok(())
    }
}
