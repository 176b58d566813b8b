//! Gives events to the local ports' state machines, and carries out their effects.

use meshgate_model::{Generation, HostRef, ObjectRef, SplitMix, Version};
use meshgate_wire::peer::{Cursor, Holding, Message, Pull};

use super::Executor;
use crate::{
    Guest, Sink,
    conntrack::PortIndex,
    host::{
        sightings::{self, Probe},
        verdict::{AddressEvent, Review},
    },
    ports::{
        Event, LocalPort, Offer,
        effects::{Effect, HostParts},
        migration,
    },
    time::Time,
};

impl Executor {
    pub fn reconcile_all(&mut self, sink: &mut dyn Sink) {
        self.ports_due = Time::NEVER;
        for index in self.ports.iter().map(LocalPort::index).collect::<Vec<_>>() {
            self.port_event(index, Event::Reconcile, sink);
        }
        for index in
            self.waiting.admit(&self.config, &mut self.ports, (&self.flows, &mut self.nonces))
        {
            self.port_event(index, Event::Reconcile, sink);
        }
        for tenant in Vec::from_iter(self.config.tenants.keys().copied()) {
            self.follow_addresses(tenant, sink);
        }
        self.drain(sink);
    }

    /// Has the ports whose turn it is ask their gateways.
    pub(super) fn offer_turns(&mut self, sink: &mut dyn Sink) {
        while let Some(Offer { gateway, tenant, ports }) = self.turns.offer(self.now) {
            ports.into_iter().for_each(|index| self.port_event(index, Event::Reconcile, sink));
            let queries = self.turns.close_offer(gateway, self.now);
            let (id, message) = match queries[..] {
                [] => continue,
                [(id, query)] => (id, Message::Query(query)),
                [(id, _), ..] => (id, Message::Queries { all: queries }),
            };
            let Some(&tunnel) = self.config.fleet.gateways.get(&gateway) else { continue };
            let (to, port) = (HostRef { id: gateway, tunnel }, ObjectRef { tenant, id });
            self.output.state_message(&self.config, to, port, &message, sink);
        }
    }

    /// The port's frames are this guest's. Those of any other that are pending must not pass for them.
    #[inline]
    pub fn follow_guest(&mut self, port: ObjectRef, guest: Guest, sink: &mut dyn Sink) {
        let Some(local) = self.ports.find(port) else { return };
        let (index, before) = (local.index(), local.attachment().guest());
        if before != Some(guest) {
            if before.is_none_or(|it| it.device != guest.device) {
                self.queues.discard_from_vm(port, Some(guest), &mut self.output.stats.drops);
            }
            self.port_event(index, Event::Attached(guest), sink);
        }
    }

    /// The port's run has ended.
    pub fn lose_guest(&mut self, port: ObjectRef, sink: &mut dyn Sink) {
        self.queues.discard_from_vm(port, None, &mut self.output.stats.drops);
        self.tell_port(port, Event::Detached, sink);
    }

    pub fn tell_port(&mut self, port: ObjectRef, event: Event, sink: &mut dyn Sink) {
        if let Some(index) = self.ports.index_of(port) {
            self.port_event(index, event, sink);
        }
    }

    /// Gives an event to a port's state machine, and carries out the effects that it returns.
    pub fn port_event(&mut self, index: PortIndex, event: Event, sink: &mut dyn Sink) {
        let reconciled = self.ports.get(index).filter(|_| matches!(event, Event::Reconcile));
        let new_guest = reconciled.map(|it| it.id()).and_then(|it| self.follow_trunk(it, sink));
        let uptime = self.waking.uptime(self.now);
        let Some(local) = self.ports.get(index) else { return };
        let port = local.id();
        let may_call_out = matches!(event, Event::GuestArrived(_))
            && local.config.as_ref().is_some_and(|it| it.is_public());
        if let Event::Report(gateway, report) = &event {
            self.turns.hear(*gateway, index, report.reads_many, self.now);
        }
        let host = HostParts {
            me: self.config.fleet.me,
            tenant: self.config.tenant(port.tenant),
            gateways: &self.config.fleet.gateways,
            tag: self.config.tag,
            config_current_at: self.config.freshness.current_at(),
            flows: &mut self.flows,
            nonces: &mut self.nonces,
            turns: &mut self.turns,
            now: self.now,
            uptime,
            woke_at: self.waking.at,
        };
        let mut is_removed = false;
        let (review, has_claims) =
            (Review::from(&event), host.tenant.is_some_and(|it| it.ports.has_claims()));
        let has_pairs = local.config.as_ref().is_some_and(|it| !it.address_pairs.is_empty());
        for effect in self.ports.handle(index, event, host) {
            match effect {
                Effect::Send(to, message) => {
                    self.output.state_message(&self.config, to, port, &message, sink);
                }
                Effect::RequestRanges(request) => sink.ask_ranges(request),
                Effect::ConfirmConfigAfter(time) => self.config.freshness.hurry(port.tenant, time),
                Effect::SetImported(id, is_switched) => sink.port_imported(port, id, is_switched),
                Effect::SetPlacement(placement) => sink.port_placed(port, placement),
                Effect::ProbeGuest => {
                    let probe = self.ports.get(index).and_then(sightings::probe);
                    probe.inspect(|probe| sink.probe_guest(port, probe));
                }
                Effect::FollowMove(generation) => self.config.follow_move(port, generation),
                Effect::FollowRollback(to) => self.config.learn_binding(port, to, self.now),
                Effect::AskStay(since) => self.ask_stay(port, since, sink),
                Effect::RetryPackets => self.queues.retry_port(port),
                Effect::WakeAt(time) => self.wake_ports_at(time),
                // Last, because the tenant's key may go with it.
                Effect::Remove => is_removed = true,
                Effect::Count(counter) => self.output.stats.count(counter),
                Effect::CountDrop(reason) => self.output.stats.drops.count(reason),
            }
        }
        // Its packets wait a round trip for its flows, and need not wait another for this.
        if may_call_out && self.gateways.needs_check(self.now) {
            self.check_gateway(sink);
        }
        self.look_for_guest(port, (!is_removed).then_some(index), sink);
        if is_removed {
            self.address_event(port, AddressEvent::Removed, sink);
            self.remove_port(port, index);
            self.follow_trunk(port, sink);
        } else if has_claims || has_pairs {
            self.address_event(port, AddressEvent::Reviewed(review), sink);
        }
        self.follow_wire(port, sink);
        new_guest.into_iter().for_each(|guest| self.join_guest(port, guest, sink));
    }

    pub(super) fn answer_pull(
        &mut self,
        port: ObjectRef,
        pull: Box<Pull>,
        version: Version,
        sink: &mut dyn Sink,
    ) {
        // A guest may have crossed this host while its config lacked the port.
        let asked = pull.wants.and_then(|it| it.parent).filter(|it| it.host == self.config.tag);
        let is_known = |run| self.ports.find(port).is_some_and(|it| it.has_table_of(run));
        let device = self.subports.device_of(port);
        let report =
            asked.filter(|it| !is_known(it.run)).and_then(|it| sink.take_report(device, it.run));
        if let Some(run) = report {
            for other in self.subports.beside(port) {
                self.tell_port(other, Event::PastRun(run), sink);
            }
        }
        // Config that has yet to come may bind the port here, so even an unknown port is frozen.
        if report.is_some() || pull.freeze.is_some() && self.ports.has_room_for_unknown(port.tenant)
        {
            self.ports.find_or_add((port, version), None, &self.flows, self.nonces.draw());
        }
        if let Some(index) = self.ports.index_of(port) {
            if pull.freeze.is_some() {
                self.config.provisional.note(port, self.now);
            }
            self.port_event(index, Event::Pull(pull, report), sink);
            let frozen_for = self.ports.find(port).and_then(|it| it.ownership().frozen_for());
            frozen_for.into_iter().for_each(|to| self.config.learn_binding(port, to, self.now));
        } else if pull.freeze.is_none() {
            let holding = Holding { host: Some(self.config.tag), ..Holding::default() };
            let cursor = Cursor { sync_epoch: 0, time: self.now };
            for chunk in
                migration::chunks(&pull, holding, |_| false, |_| std::iter::empty(), cursor)
            {
                self.output.state_message(
                    &self.config,
                    pull.asker,
                    port,
                    &Message::Chunk(chunk.into()),
                    sink,
                );
            }
        }
    }

    /// Any gateway or host of the tenant may know, and any may be dead. So each time it picks others.
    fn ask_stay(&mut self, port: ObjectRef, since: Generation, sink: &mut dyn Sink) {
        let (config, mut dice) = (&self.config, SplitMix::new(self.nonces.draw()));
        let gateways = config.fleet.gateways.iter().map(|(&id, &tunnel)| HostRef { id, tunnel });
        let hosts = config.tenant(port.tenant).into_iter().flat_map(|it| it.ports.hosts());
        let hosts = hosts.map(|it| config.hosts.get(it)).filter(|it| Some(it.id) != config.id());
        for all in [Vec::from_iter(gateways), Vec::from_iter(hosts)] {
            if let Some(at) = dice.next_u64().checked_rem(all.len() as u64) {
                let question = Message::AskStay { since };
                self.output.state_message(config, all[at as usize], port, &question, sink);
            }
        }
    }

    /// Keeps what the API servers are told of a port's prepared move up to date.
    fn look_for_guest(&mut self, port: ObjectRef, index: Option<PortIndex>, sink: &mut dyn Sink) {
        let local = index.and_then(|index| self.ports.get(index));
        let (probe, next) = self.sightings.follow(&view!(self), port, local);
        match probe {
            Some(Probe::Guest(frame)) => sink.probe_guest(port, &frame),
            Some(Probe::Device(frame)) => sink.probe_device(port, &frame),
            None => {}
        }
        self.wake_ports_at(next);
    }

    fn remove_port(&mut self, port: ObjectRef, index: PortIndex) {
        self.fragments.forget(index);
        self.ports.remove(port);
        if !self.waiting.is_empty() {
            self.wake_ports_at(self.now);
        }
        let has_left = self.config.tenant(port.tenant).is_some_and(|tenant| tenant.left);
        if has_left && self.ports.of_tenant(port.tenant).next().is_none() {
            self.config.tenants.remove(&port.tenant);
        }
    }

    pub fn wake_ports_at(&mut self, time: Time) {
        self.ports_due = self.ports_due.min(time);
    }
}
