//! Carries out what the stages and the features ask for.

use meshgate_wire::peer::Message;

use super::Executor;
use crate::{
    Sink,
    conntrack::Flow,
    host::{
        commit::{cut_flow, renew_flow},
        gateways::Expectation,
        meters::ListenerEvent,
        queue::{Entry, Origin, Wait},
        renewal,
        verdict::{Reply, SideEffect, Target},
    },
    ports::Event,
};

impl Executor {
    #[inline]
    pub(super) fn apply_side_effects(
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
            SideEffect::Emit(target, frame) => self.emit_own(target, frame, sink),
            SideEffect::ConfirmConfig(tenant, after) => config.freshness.hurry(tenant, after),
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
            SideEffect::SeekContact => self.seek_contact(sink),
            SideEffect::Cleared(tenant, by) => {
                self.config.cleared = Some((tenant, by, self.now));
                self.queues.retry_tenant(tenant);
            }
            SideEffect::BelowFloor(tenant, floor) => {
                self.gate.hear_floor(config, (tenant, floor), *now);
                self.follow_gate(self.now);
            }
            SideEffect::Probe(gateway) => output.probe(config, gateway, sink),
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

    pub(super) fn check_gateway(&mut self, sink: &mut dyn Sink) {
        for gateway in self.gateways.start_check(self.now) {
            self.output.probe(&self.config, gateway, sink);
        }
    }
}
