//! Carries out the side effects of the stages, and the effects of the ports' state machines.

use meshgate_model::{Generation, HostRef, ObjectRef, SplitMix, Version};

use super::Executor;
use crate::{
    Sink,
    conntrack::{Flow, PortIndex},
    effects::{Effect, HostParts},
    host::{
        addresses::{AddressEvent, Review},
        commit::{cut_flow, renew_flow},
        gateways::Expectation,
        meters::ListenerEvent,
        queue::{Entry, Origin, Wait},
        renewal, sightings,
        verdict::{Reply, SideEffect, Target},
    },
    migration::{self, Cursor, Holding, Message, Pull},
    ports::Event,
};

impl Executor {
    #[inline]
    pub(in crate::host) fn apply_side_effects(
        &mut self,
        effects: &mut Vec<SideEffect>,
        sink: &mut dyn Sink,
    ) {
        if !effects.is_empty() {
            self.apply_each(effects, sink);
        }
    }

    #[inline(never)]
    fn apply_each(&mut self, effects: &mut Vec<SideEffect>, sink: &mut dyn Sink) {
        for effect in effects.drain(..) {
            self.apply_side_effect(effect, sink);
        }
    }

    fn apply_side_effect(&mut self, effect: SideEffect, sink: &mut dyn Sink) {
        let Self { config, output, now, .. } = self;
        match effect {
            SideEffect::Port(index, event) => self.port_event(index, event, sink),
            SideEffect::Pull(port, pull, version) => self.answer_pull(port, pull, version, sink),
            SideEffect::FollowMove(port, generation) => config.follow_move(port, generation),
            SideEffect::Locate(port) => {
                if let Some(to) = config.locate(port, *now) {
                    output.state_message(config, to, port, &Message::Locate, sink);
                }
            }
            SideEffect::Relayed(port, run, frame) => {
                self.enqueue(Entry::Vm { port, origin: Origin::OldHost(run) }, frame)
            }
            SideEffect::Want(tenant, what) => output.want(tenant, what, *now, sink),
            SideEffect::Hint(hint, to, port, message) => {
                if output.hints.take(hint, *now) {
                    output.state_message(config, to, port, &message, sink);
                }
            }
            SideEffect::Send(to, port, message) => {
                output.state_message(config, to, port, &message, sink)
            }
            SideEffect::GuestIsBack(port, during) => self.sightings.set(port, Some(during)),
            SideEffect::Renewing(port, flow) => self.renewals.begin(port, flow, *now),
            SideEffect::Renewed(port, answer) => {
                self.renewals.end(port, answer.0.key);
                let Some(index) = self.ports.index_of(port) else { return };
                renewal::note_answer(&mut self.flows, index, answer, *now);
                self.queues.retry_renewals(port, answer.0.key);
            }
            SideEffect::Untranslated(port, key) => {
                self.neighbours.note_untranslated(port, key);
                self.queues.retry_key(Wait::Neighbour(key.source_port), port);
            }
            SideEffect::LimitShare(tenant, limit, answer) => {
                self.qos.hear_share(tenant, limit, answer)
            }
            SideEffect::Crowded(tenant) => self.renewals.note_crowded(tenant),
            SideEffect::CutFlow(slot, side) => cut_flow(&mut self.flows, slot, side, *now),
            SideEffect::RenewFlow(slot) => renew_flow(&mut self.flows, slot, *now),
            SideEffect::RemoveFlow(slot) => self.flows.remove(self.flows.at(slot)),
            SideEffect::ReportToVm(Reply { port, frame }) => output.deliver(port, &frame, sink),
            SideEffect::ToProxy(Reply { port, frame }) => {
                let Some(local) = self.ports.find(port) else { return };
                if let Err(reason) = sink.send_to_proxy(local.occupant(), frame.into_vec()) {
                    output.stats.drops.count(reason);
                }
            }
            SideEffect::ReportOutside(header, frame) => {
                if let Some(gateway) = self.gateways.choose(Expectation::None, *now) {
                    output.tunnel(config, gateway, &header, &frame, sink);
                }
            }
            SideEffect::Address(port, event) => self.address_event(port, event, sink),
            SideEffect::ReplicateOnce(..) if self.queues.is_draining => {}
            SideEffect::ReplicateOnce(replication, frame) => {
                if let Err(reason) = self.replicate(replication, &frame, sink) {
                    self.output.stats.drops.count(reason);
                }
            }
            SideEffect::ToWire(port, frame) => {
                if let Some(wire) = self.bridge.members.wire_of(port) {
                    self.emit(&Target::Wire(wire, port), &frame, sink);
                }
            }
            SideEffect::CheckGateway => self.check_gateway(sink),
            SideEffect::Balancer(event) => self.with_balancer(sink, |it, cx| it.handle(event, cx)),
            SideEffect::RefusedByLimit(listener) => {
                self.count_listener(listener, ListenerEvent::Refused)
            }
            SideEffect::FoundRoom => self.cuts.note_room(),
            SideEffect::CheckHttp(check) => self.check_http(*check, sink),
            SideEffect::ProbeGuest(Reply { port, frame }) => sink.probe_guest(port, &frame),
            SideEffect::CallGuest(index) => {
                let local = self.ports.get(index);
                if local.is_some_and(|it| it.attachment().should_probe(it.table(), *now)) {
                    self.port_event(index, Event::Called, sink);
                }
            }
            SideEffect::AskStore(request) => sink.ask_ranges(*request),
            SideEffect::Retry(wait) => self.queues.retry_waiting_for(wait),
            SideEffect::RetryFor(wait, port) => self.queues.retry_key(wait, port),
            SideEffect::Count(counter) => output.stats.count(counter),
            SideEffect::RetryUnaddressed(tenant) => self.queues.retry_unaddressed(tenant),
            SideEffect::SendToEach(payer, receivers, message) => {
                let queued =
                    self.replicator.push_message(payer, receivers, message, output.admission.now());
                queued.unwrap_or_else(|reason| output.stats.drops.count(reason));
            }
            SideEffect::AnnounceOnWire(wire, frame) => {
                sink.send_to_wire(wire, &frame)
                    .unwrap_or_else(|reason| output.stats.drops.count(reason));
            }
            SideEffect::CountDrop(reason) => output.stats.drops.count(reason),
        }
    }

    #[inline(never)]
    pub(super) fn copy_to_second_gateway(
        &mut self,
        flow: &Flow,
        is_first_answer: bool,
        sink: &mut dyn Sink,
    ) {
        let (host, mut effects) =
            ((&view!(self), &self.gateways), std::mem::take(&mut self.side_effects));
        renewal::copy_to_second_gateway(
            &mut self.renewals,
            host,
            flow,
            is_first_answer,
            &mut effects,
        );
        self.apply_side_effects(&mut effects, sink);
        self.side_effects = effects;
    }

    fn check_gateway(&mut self, sink: &mut dyn Sink) {
        for gateway in self.gateways.start_check(self.now) {
            self.output.probe(&self.config, gateway, sink);
        }
    }

    fn answer_pull(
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

    /// Gives an event to a port's state machine, and carries out the effects that it returns.
    pub fn port_event(&mut self, index: PortIndex, event: Event, sink: &mut dyn Sink) {
        let reconciled = self.ports.get(index).filter(|_| matches!(event, Event::Reconcile));
        let new_guest = reconciled.map(|it| it.id()).and_then(|it| self.follow_trunk(it, sink));
        let uptime = self.waking.uptime(self.now);
        let Some(local) = self.ports.get_mut(index) else { return };
        let port = local.id();
        let may_call_out = matches!(event, Event::GuestArrived(_))
            && local.config.as_ref().is_some_and(|it| it.is_public());
        let host = HostParts {
            me: self.config.fleet.me,
            tenant: self.config.tenant(port.tenant),
            gateways: &self.config.fleet.gateways,
            tag: self.config.tag,
            config_current_at: self.config.freshness.current_at(),
            flows: &mut self.flows,
            nonces: &mut self.nonces,
            now: self.now,
            uptime,
        };
        let mut is_removed = false;
        let (review, has_claims) =
            (Review::from(&event), host.tenant.is_some_and(|it| it.ports.has_claims()));
        let has_pairs = local.config.as_ref().is_some_and(|it| !it.address_pairs.is_empty());
        for effect in local.handle(event, host) {
            match effect {
                Effect::Send(to, message) => {
                    self.output.state_message(&self.config, to, port, &message, sink);
                }
                Effect::RequestRanges(request) => sink.ask_ranges(request),
                Effect::ConfirmConfigAfter(time) => self.config.freshness.hurry(port.tenant, time),
                Effect::SetImported(id) => sink.port_imported(port, id),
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

    /// Keeps what the API servers are told of a port's prepared move up to date.
    fn look_for_guest(&mut self, port: ObjectRef, index: Option<PortIndex>, sink: &mut dyn Sink) {
        let (local, host) = (index.and_then(|index| self.ports.get(index)), self.view());
        let sighting = local.and_then(|it| sightings::review(&host, it, self.sightings.get(port)));
        let frozen = local
            .filter(|it| it.attachment().guest().is_some())
            .and_then(|it| sightings::frozen_for(&host, it));
        let unheard = local.and_then(|it| sightings::unheard_from(&host, it));
        self.sightings.set(port, sighting);
        let from = unheard.or(frozen.map(|it| it.1));
        let (is_due, next) = self.sightings.poll_probe(port, from, self.now);
        if let Some(probe) = local.filter(|_| is_due).and_then(sightings::probe) {
            match unheard {
                Some(_) => sink.probe_guest(port, &probe),
                None => sink.probe_device(port, &probe),
            }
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
}
