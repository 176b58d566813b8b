//! The host's part in a migration: it sends and answers state messages, and takes the flows in.

use std::net::SocketAddr;

use meshgate_model::{Binding, HostRef, ObjectRef, RangeState};
use meshgate_wire::{
    stream::Wanted,
    tunnel::{End, Header, Kind},
};

use super::{Host, hold::Entry, ports::Phase};
use crate::{
    DropReason, Sink,
    conntrack::{Flow, Millis, Ownership, PortIndex, Rotation, Side, Superseded},
    migration::{self, BindingStatus, Cursor, Import, Message, Outcome, Pull, Switchover},
    tables::Tenant,
};

/// How long after a freeze the old host still serves what the VM sent before it left.
pub const IN_FLIGHT_TIME: Millis = 1_000;

/// The most flows that are kept, from after the freeze, until the rest have come.
const MAX_POST_FREEZE_UPDATES: usize = 4_096;

impl Host {
    pub(super) fn send_state_message(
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
        let stats = &mut self.output.stats;
        match message {
            Message::Behind => stats.behind_hints_sent += 1,
            _ => stats.state_messages_sent += 1,
        }
        self.output.tunnel(to, header, secret, &message.encode(), sink);
    }

    pub(super) fn handle_state_message(
        &mut self,
        header: &Header,
        payload: &[u8],
        sink: &mut dyn Sink,
    ) -> Result<(), DropReason> {
        let id = ObjectRef { tenant: header.tenant, id: header.destination.port };
        let (now, is_behind, me) = (self.now, self.is_behind(header), self.id());
        let local = self
            .ports
            .index_of(id)
            .and_then(|port_index| Some((port_index, self.ports.get_mut(port_index)?)));
        match (Message::decode(payload).ok_or(DropReason::MalformedTunnel)?, local) {
            (Message::Pull(pull), _) => self.answer_pull(header, id, &pull, sink),
            // This host has rebooted, and now knows that the prepared binding never ran here.
            (Message::Chunk(chunk), Some((port_index, port)))
                if port.ownership.unknown_move != 0
                    && port.ownership.unknown_move == port.ownership.holds
                    && port.import.as_ref().is_some_and(|a| {
                        a.shows_vm_unmoved(header.sender, &chunk, ran_here(port, me))
                    }) =>
            {
                port.import = None;
                self.update_ownership(port_index, |old| {
                    *old = Ownership { port: id, known_at: old.known_at, ..Ownership::default() };
                });
                self.reconcile(port_index, sink);
            }
            (Message::Chunk(chunk), Some((port_index, port))) => {
                if let Some(import) = &mut port.import {
                    import.receive(header.sender, &chunk, port_index, &mut self.flows, now);
                }
                self.reconcile(port_index, sink);
            }
            (Message::Done { generation }, Some((port_index, port))) => {
                port.handed_over |=
                    port.ownership.holds == generation && port.successor().is_some();
                self.reconcile(port_index, sink);
            }
            (Message::PostFreezeUpdate(record), Some((port_index, _))) => {
                self.apply_post_freeze_update(record.flow(port_index, now))
            }
            (Message::InFlightPacket(mut frame), _) => {
                self.process(Entry::Vm { port: id, relayed: true }, &mut frame, now, sink);
            }
            (Message::Moved { generation }, _) => self.handle_moved(id, generation, sink),
            (Message::Report(report), Some((port_index, port))) => {
                if let Some(recovery) = &mut port.recovery {
                    recovery.receive(header.sender, report, now);
                }
                self.reconcile(port_index, sink);
            }
            (Message::Behind, _) if is_behind => {
                self.output.want(header.tenant, Wanted::Version(header.version), now, sink);
            }
            _ => {}
        }
        Ok(())
    }

    /// Tells a sender that it named a port that is no longer there.
    pub(super) fn send_behind_hint(
        &mut self,
        header: &Header,
        from: SocketAddr,
        sink: &mut dyn Sink,
    ) {
        let hint = super::output::Hint::Behind(header.sender, header.tenant);
        let is_ahead = self.tenants.get(&header.tenant).is_some_and(|t| t.version > header.version);
        let is_from_host = !header.forwarded && header.source != End::OUTSIDE;
        if is_ahead && is_from_host && self.output.may_hint(hint, self.now) {
            let port = ObjectRef { tenant: header.tenant, id: header.destination.port };
            self.send_state_message(
                HostRef { id: header.sender, tunnel: from },
                port,
                &Message::Behind,
                sink,
            );
        }
    }

    fn answer_pull(&mut self, header: &Header, id: ObjectRef, pull: &Pull, sink: &mut dyn Sink) {
        // Having no flows would pass for proof that the binding never ran here. But config from
        // before a reboot may not show a binding that did.
        if !self.is_current && self.flows.guard.is_new() && self.is_behind(header) {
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
            let ownership =
                Ownership { port: id, known_at: header.version, ..Ownership::default() };
            let seed = self.next_nonce();
            let Some(port_index) = self.ports.adopt(ownership, &self.flows, seed) else { return };
            let Some(port) = self.ports.get(port_index) else { return };
            let own = port.import.as_ref().and_then(|import| import.generation);
            // An asker that has been overtaken gets no answer, lest it think it has the last word.
            if successor.generation < port.ownership.fence().max(own.unwrap_or(0)) {
                return;
            }
            self.note_epoch(port_index, header.version);
            let mut is_first = false;
            self.update_ownership(port_index, |ownership| {
                ownership.yield_to(successor);
                is_first = !std::mem::replace(&mut ownership.is_frozen_by_pull, true);
            });
            if let Some(port) = self.ports.get_mut(port_index).filter(|_| is_first) {
                port.frozen_in = Some(pull.round);
            }
            self.reconcile(port_index, sink);
        }
        let port = self.ports.find(id).filter(|(_, port)| port.answers_for(pull.generation));
        let cursor =
            Cursor { sync_epoch: port.map_or(0, |(_, port)| port.sync_epoch), time: self.now };
        let held = port.map(|(port_index, port)| (port_index, port.status_for(pull)));
        // A new host that copies ahead after its own freeze has rebooted, and forgotten the move.
        let successor = self.ports.find(id).and_then(|(_, port)| port.successor());
        let successor = successor.filter(|to| to.host == pull.asker);
        if let Some(Binding { generation, .. }) = successor.filter(|_| pull.freeze.is_none()) {
            self.send_state_message(pull.asker, id, &Message::Moved { generation }, sink);
        }
        for chunk in migration::answer(pull, held, &self.flows, cursor) {
            self.send_state_message(pull.asker, id, &Message::Chunk(chunk), sink);
        }
    }

    fn apply_post_freeze_update(&mut self, flow: Flow) {
        let Some(port) = self.ports.get_mut(flow.port_index) else { return };
        match &mut port.import {
            Some(import) if port.phase != Phase::Active => {
                import
                    .post_freeze
                    .extend((import.post_freeze.len() < MAX_POST_FREEZE_UPDATES).then_some(flow));
            }
            _ if port.ownership.holds != 0 => {
                self.update_ownership(flow.port_index, |ownership| {
                    ownership.translated |= flow.nat.is_some()
                });
                if self.loses_translation(&Flow { changed: self.now, ..flow }) {
                    self.update_ownership(flow.port_index, Ownership::lose_imports);
                    self.wake_ports_at(self.now);
                }
            }
            _ => {}
        }
    }

    /// Sends the pulls that are due, and takes the flows in once they have come or are overdue.
    pub(super) fn poll_import(&mut self, port_index: PortIndex, sink: &mut dyn Sink) {
        let Some(port) = self.ports.get_mut(port_index) else { return };
        let Some(mut import) = port.import.take() else { return };
        let (id, is_waiting) = (port.ownership.port, port.phase == Phase::Importing);
        let outcome = import.outcome(self.now);
        // The VM may have run here before a reboot, so earlier hosts' flows may be out of date.
        let is_unsure = import.generation == Some(port.ownership.unknown_move);
        match outcome {
            Outcome::Overdue if is_unsure && import.is_first_to_freeze().is_none() => {
                port.phase = Phase::Active;
            }
            Outcome::Waiting if is_unsure && import.is_first_to_freeze() != Some(false) => {}
            _ if is_unsure => return self.end_unknown_move(port_index, &import),
            Outcome::Complete(_) | Outcome::Lost => {
                self.install(port_index, &import, outcome);
                self.output.stats.migrations_completed += 1;
                let me = self.id();
                for (from, _) in import.statuses().filter(|(from, _)| Some(from.host.id) != me) {
                    self.send_state_message(
                        from.host,
                        id,
                        &Message::Done { generation: from.generation },
                        sink,
                    );
                }
                return;
            }
            Outcome::Overdue if is_waiting => {
                self.install(port_index, &import, outcome);
                import.leave_table();
                self.output.stats.migrations_overdue += 1;
            }
            Outcome::Overdue | Outcome::Waiting => {}
        }
        let due = import
            .poll(self.now, |to, pull| self.send_state_message(to, id, &Message::Pull(pull), sink));
        self.wake_ports_at(due);
        if let Some(port) = self.ports.get_mut(port_index) {
            port.import = Some(import);
        }
    }

    /// Ends the import of a move that was already prepared when this host rebooted. The port's state
    /// still counts as lost. But the old host's flows are current if the VM cannot have run here:
    /// confirmed config showed no activation, and the old host had not let it start without one.
    fn end_unknown_move(&mut self, port_index: PortIndex, import: &Import) {
        let (sync_epoch, now) = (self.next_nonce(), self.now);
        let Some(port) = self.ports.get_mut(port_index) else { return };
        (port.phase, port.sync_epoch) = (Phase::Active, sync_epoch);
        let is_current = import.is_first_to_freeze() == Some(true) && !self.flows.guard.is_new();
        // Once the gateways have given back the datagram flows, other ports may be in use anew.
        let lacks_datagrams = port.ownership.state_loss.quarantines_datagrams(now);
        let is_wanted =
            |flow: &&Flow| is_current && (lacks_datagrams || !flow.is_translated_datagram());
        if import.flows().filter(is_wanted).filter(|flow| self.loses_translation(flow)).count() > 0
        {
            self.update_ownership(port_index, Ownership::lose_imports);
        }
        self.update_ownership(port_index, |ownership| ownership.unknown_move = 0);
        self.wake_ports_at(now);
    }

    /// Puts what has come into the table and makes the port active. Until the ownership record is written,
    /// last, a restart would only pull it all again.
    fn install(&mut self, port_index: PortIndex, import: &Import, outcome: Outcome) {
        let (sync_epoch, me) = (self.next_nonce(), self.id());
        let is_unrecorded = self.switchover(port_index).and_then(Switchover::unrecorded).is_some();
        let Some(port) = self.ports.get_mut(port_index) else { return };
        let is_first = port.phase == Phase::Importing;
        (port.phase, port.sync_epoch) = (Phase::Active, sync_epoch);
        if is_first {
            port.attachment.migrated(self.now);
        }
        let ranges = port.config.iter().flat_map(|c| &c.detail).flat_map(|detail| &detail.ranges);
        let spare = ranges.filter(|range| range.state == RangeState::Spare).map(|r| r.id).max();
        let mut ownership = inherit(port.ownership, is_first, import, outcome);
        if is_first && !matches!(outcome, Outcome::Complete(_)) {
            // A host that cannot be heard may have turned to the spare as well.
            ownership.state_loss.lose_state(true);
            ownership.state_loss.spare = ownership.state_loss.spare.max(spare.unwrap_or_default());
        }
        if is_unrecorded {
            // The old host's config may be newer than this one's.
            ownership.state_loss.recheck_rotation();
        }
        let version = self.tenants.get(&ownership.port.tenant).map(|tenant| tenant.version);
        if version.is_some_and(|v| import.misses_nothing(v)) {
            // The ranges still turn over, since TCP outlasts the time that an old host keeps flows.
            ownership.state_loss.tuples_unknown = false;
        }
        let is_wanted =
            import.fills_table() || import.statuses().any(|(from, _)| Some(from.host.id) == me);
        if is_first && !is_wanted {
            self.update_ownership(port_index, |old| old.holds = 0);
            // If the VM has yet to answer such a flow, no gateway could report it.
            let is_kept = |flow: &Flow| flow.is_translated_datagram() && flow.opener == Side::Peer;
            ownership.translated |= self.flows.retain(port_index, is_kept);
        }
        self.update_ownership(port_index, |old| old.translated |= ownership.translated);
        self.flows.reserve(import.flows().count());
        if import.flows().filter(|flow| self.loses_translation(flow)).count() > 0 {
            ownership.lose_imports();
        }

        self.update_ownership(port_index, |old| *old = ownership);
    }

    /// Imports a flow. Returns whether it was a translated one that found no room, which is lost
    /// state like any other: its NAT port is still in use, and its tuple must not get another.
    fn loses_translation(&mut self, flow: &Flow) -> bool {
        let failure = self.flows.import(flow).err();
        failure.into_iter().for_each(|reason| self.output.stats.drops.count(reason));
        failure.is_some() && flow.nat.is_some()
    }
}

/// The ownership record that follows from what earlier hosts have said. Unless this `is_first`, the port
/// has been active on part of that, and `own` counts as the word of one more host.
fn inherit(own: Ownership, is_first: bool, import: &Import, outcome: Outcome) -> Ownership {
    let earlier = import.statuses().map(|(_, status)| status);
    let statuses: Vec<_> = earlier.chain((!is_first).then(|| BindingStatus::of(&own))).collect();
    let mut state_loss = own.state_loss;
    if let Outcome::Complete(last) = outcome {
        // The doubts of hosts that were only waiting are over, but a spare in use is spent.
        state_loss = last.state_loss;
        if !is_first && state_loss.tuples_unknown {
            // It knows no more than this host, whose wait or recovery already covers those flows.
            (state_loss.since, state_loss.tuples_unknown) =
                (own.state_loss.since, own.state_loss.tuples_unknown);
        }
        if statuses.iter().any(|h| !h.settled && h.state_loss.rotation == Rotation::UsingSpare) {
            state_loss.rotation = Rotation::UsingSpare;
        }
    }
    state_loss.spare =
        statuses.iter().map(|status| status.state_loss.spare).fold(state_loss.spare, Ord::max);
    let settled = import.statuses().find(|(_, status)| status.settled);
    let superseded = settled.map(|(from, status)| Superseded {
        generation: from.generation,
        loss_extent: status.state_loss.extent(),
    });
    Ownership {
        holds: import.generation.unwrap_or_default(),
        settled: outcome != Outcome::Overdue,
        superseded: superseded.filter(|_| outcome == Outcome::Overdue),
        translated: statuses.iter().any(|status| status.translated) || import.is_translated(),
        retiring: own.retiring.filter(|_| !is_first),
        state_loss,
        ..own
    }
}

/// Whether one of a port's earlier bindings may have been on this host.
fn ran_here(port: &super::ports::LocalPort, me: Option<meshgate_model::HostId>) -> bool {
    let detail = port.config.as_ref().and_then(|config| config.detail.as_ref());
    detail.is_none_or(|it| it.previous.iter().any(|binding| Some(binding.host.id) == me))
}
