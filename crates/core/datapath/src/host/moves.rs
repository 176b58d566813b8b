//! The host's part in a handoff: it sends and answers state messages, and takes the flows in.

use std::net::SocketAddr;

use meshgate_model::{HostRef, ObjectRef, RangeState};
use meshgate_wire::{
    stream::Wanted,
    tunnel::{End, Header, Kind},
};

use super::{Host, hold::Entry, ports::Phase};
use crate::{
    DropReason, Sink,
    config::Tenant,
    flows::{Cover, Custody, Flow, Millis, Owner, Rotation, Side},
    handoff::{self, Arrival, Conclusion, Holding, Mark, Message, Pull, Switchover},
};

/// How long after a freeze the old host still serves what the VM sent before it left.
pub const STRAGGLER_TIME: Millis = 1_000;

/// The most flows that are kept, from after the freeze, until the rest have come.
const MAX_LATE_FLOWS: usize = 4_096;

impl Host {
    pub(super) fn tell(
        &mut self,
        to: HostRef,
        port: ObjectRef,
        message: &Message,
        sink: &mut dyn Sink,
    ) {
        let Some((tenant, sender)) = self.tenants.get(&port.tenant).zip(self.id()) else { return };
        let Some(secret) = &tenant.secret else { return };
        let header = Header {
            kind: Kind::State,
            tenant: port.tenant,
            destination: End { port: port.id, generation: 0 },
            sender,
            version: tenant.version,
            ..Header::default()
        };
        let stats = &mut self.outlet.stats;
        match message {
            Message::Behind => stats.behind_hints_sent += 1,
            _ => stats.state_messages_sent += 1,
        }
        self.outlet.tunnel(to, header, secret, &message.encode(), sink);
    }

    pub(super) fn hear(
        &mut self,
        header: &Header,
        payload: &[u8],
        sink: &mut dyn Sink,
    ) -> Result<(), DropReason> {
        let id = ObjectRef { tenant: header.tenant, id: header.destination.port };
        let (now, is_behind, me) = (self.now, self.is_behind(header), self.id());
        let local =
            self.ports.owner_of(id).and_then(|owner| Some((owner, self.ports.get_mut(owner)?)));
        match (Message::decode(payload).ok_or(DropReason::MalformedTunnel)?, local) {
            (Message::Pull(pull), _) => self.answer_pull(header, id, &pull, sink),
            // This host has rebooted, and now knows that the prepared binding never ran here.
            (Message::Chunk(chunk), Some((owner, port)))
                if port.custody.unknown_move != 0
                    && port.custody.unknown_move == port.custody.holds
                    && port.arrival.as_ref().is_some_and(|a| {
                        a.shows_vm_unmoved(header.sender, &chunk, ran_here(port, me))
                    }) =>
            {
                port.arrival = None;
                self.amend(owner, |old| {
                    *old = Custody { port: id, known_at: old.known_at, ..Custody::default() };
                });
                self.tend(owner, sink);
            }
            (Message::Chunk(chunk), Some((owner, port))) => {
                if let Some(arrival) = &mut port.arrival {
                    arrival.receive(header.sender, &chunk, owner, &mut self.flows, now);
                }
                self.tend(owner, sink);
            }
            (Message::Done { generation }, Some((owner, port))) => {
                port.handed_over |= port.custody.holds == generation && port.successor().is_some();
                self.tend(owner, sink);
            }
            (Message::Late(record), Some((owner, _))) => self.take_late(record.flow(owner, now)),
            (Message::Straggler(mut frame), _) => {
                self.process(Entry::Vm { port: id, relayed: true }, &mut frame, now, sink);
            }
            (Message::Moved { generation }, _) => self.hear_of_move(id, generation, sink),
            (Message::Report(report), Some((owner, port))) => {
                if let Some(recovery) = &mut port.recovery {
                    recovery.receive(header.sender, report, now);
                }
                self.tend(owner, sink);
            }
            (Message::Behind, _) if is_behind => {
                self.outlet.want(header.tenant, Wanted::Version(header.version), now, sink);
            }
            _ => {}
        }
        Ok(())
    }

    /// Tells a sender that it named a port that is no longer there.
    pub(super) fn tell_behind(&mut self, header: &Header, from: SocketAddr, sink: &mut dyn Sink) {
        let hint = super::outlet::Hint::Behind(header.sender, header.tenant);
        let is_ahead = self.tenants.get(&header.tenant).is_some_and(|t| t.version > header.version);
        let is_from_host = !header.forwarded && header.source != End::OUTSIDE;
        if is_ahead && is_from_host && self.outlet.may_hint(hint, self.now) {
            let port = ObjectRef { tenant: header.tenant, id: header.destination.port };
            self.tell(HostRef { id: header.sender, tunnel: from }, port, &Message::Behind, sink);
        }
    }

    fn answer_pull(&mut self, header: &Header, id: ObjectRef, pull: &Pull, sink: &mut dyn Sink) {
        // Having no flows would pass for proof that the binding never ran here. But config from
        // before a reboot may not show a binding that did.
        if !self.is_current && self.flows.witness.is_new() && self.is_behind(header) {
            return;
        }
        // A deleted port's flows are gone, and "none" would tell the asker that its VM never ran here.
        let is_deleted = |tenant: &Tenant| {
            !tenant.left && tenant.version > header.version && tenant.ports.get(id.id).is_none()
        };
        if self.tenants.get(&id.tenant).is_some_and(|tenant| is_deleted(tenant)) {
            return;
        }
        if let Some(successor) = pull.successor() {
            // The port may be bound here in config that has yet to come, so the freeze is kept.
            let custody = Custody { port: id, known_at: header.version, ..Custody::default() };
            let seed = self.next_serial();
            let Some(owner) = self.ports.adopt(custody, &self.flows, seed) else { return };
            let Some(port) = self.ports.get(owner) else { return };
            let own = port.arrival.as_ref().and_then(|arrival| arrival.generation);
            // An asker that has been overtaken gets no answer, lest it think it has the last word.
            if successor.generation < port.custody.fence().max(own.unwrap_or(0)) {
                return;
            }
            self.note_epoch(owner, header.version);
            self.amend(owner, |custody| custody.yield_to(successor));
            self.tend(owner, sink);
        }
        let port = self.ports.find(id).filter(|(_, port)| port.answers_for(pull.generation));
        let mark = Mark { era: port.map_or(0, |(_, port)| port.era), time: self.now };
        let held = port.map(|(owner, port)| (owner, Holding::of(&port.custody)));
        for chunk in handoff::answer(pull, held, &self.flows, mark) {
            self.tell(pull.asker, id, &Message::Chunk(chunk), sink);
        }
    }

    fn take_late(&mut self, flow: Flow) {
        let Some(port) = self.ports.get_mut(flow.owner) else { return };
        match &mut port.arrival {
            Some(arrival) if port.phase != Phase::Active => {
                arrival.late.extend((arrival.late.len() < MAX_LATE_FLOWS).then_some(flow));
            }
            _ if port.custody.holds != 0 => {
                self.amend(flow.owner, |custody| custody.translated |= flow.nat.is_some());
                if self.loses_translation(&Flow { changed: self.now, ..flow }) {
                    self.amend(flow.owner, Custody::lose_imports);
                    self.wake_ports_at(self.now);
                }
            }
            _ => {}
        }
    }

    /// Sends the pulls that are due, and takes the flows in once they have come or are overdue.
    pub(super) fn pursue_arrival(&mut self, owner: Owner, sink: &mut dyn Sink) {
        let Some(port) = self.ports.get_mut(owner) else { return };
        let Some(mut arrival) = port.arrival.take() else { return };
        let (id, is_waiting) = (port.custody.port, port.phase == Phase::Arriving);
        let conclusion = arrival.conclusion(self.now);
        match conclusion {
            // The VM may have run here before a reboot, so earlier hosts' flows may be out of date.
            _ if arrival.generation == Some(port.custody.unknown_move)
                && !arrival.lacks_consent() =>
            {
                port.phase = Phase::Active;
                return self.amend(owner, |custody| custody.unknown_move = 0);
            }
            Conclusion::Complete(_) | Conclusion::Lost => {
                self.install(owner, &arrival, conclusion);
                self.outlet.stats.handoffs_completed += 1;
                let me = self.id();
                for (from, _) in arrival.holdings().filter(|(from, _)| Some(from.host.id) != me) {
                    self.tell(from.host, id, &Message::Done { generation: from.generation }, sink);
                }
                return;
            }
            Conclusion::Overdue if is_waiting => {
                self.install(owner, &arrival, conclusion);
                arrival.leave_table();
                self.outlet.stats.handoffs_overdue += 1;
            }
            Conclusion::Overdue | Conclusion::Waiting => {}
        }
        let due = arrival.poll(self.now, |to, pull| self.tell(to, id, &Message::Pull(pull), sink));
        self.wake_ports_at(due);
        if let Some(port) = self.ports.get_mut(owner) {
            port.arrival = Some(arrival);
        }
    }

    /// Puts what has come into the table and makes the port active. Until the custody is written,
    /// last, a restart would only pull it all again.
    fn install(&mut self, owner: Owner, arrival: &Arrival, conclusion: Conclusion) {
        let (era, me) = (self.next_serial(), self.id());
        let is_unrecorded = self.switchover(owner).and_then(Switchover::unrecorded).is_some();
        let Some(port) = self.ports.get_mut(owner) else { return };
        let is_first = port.phase == Phase::Arriving;
        (port.phase, port.era) = (Phase::Active, era);
        let ranges = port.config.iter().flat_map(|c| &c.detail).flat_map(|detail| &detail.ranges);
        let spare = ranges.filter(|range| range.state == RangeState::Spare).map(|r| r.id).max();
        let mut custody = inherit(port.custody, is_first, arrival, conclusion);
        if is_first && !matches!(conclusion, Conclusion::Complete(_)) {
            // A host that cannot be heard may have turned to the spare as well.
            custody.doubt.lose_state(true);
            custody.doubt.spare = custody.doubt.spare.max(spare.unwrap_or_default());
        }
        if is_unrecorded {
            // The old host's config may be newer than this one's.
            custody.doubt.recheck_rotation();
        }
        let version = self.tenants.get(&custody.port.tenant).map(|tenant| tenant.version);
        if version.is_some_and(|v| arrival.misses_nothing(v)) {
            // The ranges still turn over, since TCP outlasts the time that an old host keeps flows.
            custody.doubt.is_blind = false;
        }
        let is_wanted =
            arrival.fills_table() || arrival.holdings().any(|(from, _)| Some(from.host.id) == me);
        if is_first && !is_wanted {
            self.amend(owner, |old| old.holds = 0);
            // If the VM has yet to answer such a flow, no gateway could report it.
            let is_kept = |flow: &Flow| flow.is_translated_datagram() && flow.opener == Side::Peer;
            custody.translated |= self.flows.retain(owner, is_kept);
        }
        self.amend(owner, |old| old.translated |= custody.translated);
        self.flows.reserve(arrival.flows().count());
        if arrival.flows().filter(|flow| self.loses_translation(flow)).count() > 0 {
            custody.lose_imports();
        }

        self.amend(owner, |old| *old = custody);
    }

    /// Imports a flow. Returns whether it was a translated one that found no room, which is lost
    /// state like any other: its NAT port is still in use, and its tuple must not get another.
    fn loses_translation(&mut self, flow: &Flow) -> bool {
        let failure = self.flows.import(flow).err();
        failure.into_iter().for_each(|reason| self.outlet.stats.drops.count(reason));
        failure.is_some() && flow.nat.is_some()
    }
}

/// The custody that follows from what earlier hosts have said. Unless this `is_first`, the port
/// has been active on part of that, and `own` counts as the word of one more host.
fn inherit(own: Custody, is_first: bool, arrival: &Arrival, conclusion: Conclusion) -> Custody {
    let earlier = arrival.holdings().map(|(_, holding)| holding);
    let holdings: Vec<_> = earlier.chain((!is_first).then(|| Holding::of(&own))).collect();
    let mut doubt = own.doubt;
    if let Conclusion::Complete(last) = conclusion {
        // The doubts of hosts that were only waiting are over, but a spare in use is spent.
        doubt = last.doubt;
        if !is_first && doubt.is_blind {
            // It knows no more than this host, whose wait or recovery already covers those flows.
            (doubt.since, doubt.is_blind) = (own.doubt.since, own.doubt.is_blind);
        }
        if holdings.iter().any(|h| !h.settled && h.doubt.rotation == Rotation::UsingSpare) {
            doubt.rotation = Rotation::UsingSpare;
        }
    }
    doubt.spare = holdings.iter().map(|holding| holding.doubt.spare).fold(doubt.spare, Ord::max);
    let settled = arrival.holdings().find(|(_, holding)| holding.settled);
    let covers = settled.map(|(from, holding)| Cover {
        generation: from.generation,
        doubted: holding.doubt.extent(),
    });
    Custody {
        holds: arrival.generation.unwrap_or_default(),
        settled: conclusion != Conclusion::Overdue,
        covers: covers.filter(|_| conclusion == Conclusion::Overdue),
        translated: holdings.iter().any(|holding| holding.translated) || arrival.is_translated(),
        retiring: own.retiring.filter(|_| !is_first),
        doubt,
        ..own
    }
}

/// Whether one of a port's earlier bindings may have been on this host.
fn ran_here(port: &super::ports::LocalPort, me: Option<meshgate_model::HostId>) -> bool {
    let detail = port.config.as_ref().and_then(|config| config.detail.as_ref());
    detail.is_none_or(|it| it.previous.iter().any(|binding| Some(binding.host.id) == me))
}
