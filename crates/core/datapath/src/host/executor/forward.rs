//! Carries out the verdict to forward a packet: admission, its flow, its rewrite and its way out.

use meshgate_wire::{
    packet::{ETHERNET_BYTES, Ip},
    peer::Message,
    tunnel::End,
};

use super::{Executor, packets::Next};
use crate::{
    DropReason, Sink,
    conntrack::{NatKind, UNNAMED},
    host::{
        commit::{FlowUpdate, is_first_fragment},
        firewall_log::has_logs,
        queue::Entry,
        verdict::{Action, Target},
        view::Frame,
    },
    overload::Offer,
    pipeline::{CtState, Rewrite},
    ports::{Event, LocalPort},
};

/// Once one event has made this many fragments, further packets that would need cutting are dropped.
/// A first fragment can release a megabyte of later ones.
const MAX_FRAGMENTS_PER_EVENT: usize = 512;

impl Executor {
    /// Admits a packet, stores its flow, translates it and counts it. Returns the length of its frame.
    #[inline(always)]
    pub(super) fn accept(
        &mut self,
        (update, rewrite): (&FlowUpdate, &Rewrite),
        target: &mut Target,
        (entry, frame): (&Entry, &mut Frame),
        sink: &mut dyn Sink,
    ) -> Result<usize, DropReason> {
        let packet = frame.ip.as_mut().ok_or(DropReason::Malformed)?;
        let pieces = rewrite.fragments_of(packet.bytes().len());
        if pieces > 0 && self.fragments_made >= MAX_FRAGMENTS_PER_EVENT {
            return Err(DropReason::Overloaded);
        }
        let view = &packet.view();
        self.admit(update, target, view)?;
        self.fragments_made += pieces;
        self.choose_gateway(target)?;
        let number = update.number(view, (&self.config, &mut self.fragments), self.now);
        self.commit(update, (view, number), sink)?;
        number.into_iter().for_each(|number| packet.set_identification(number));
        let scope = self.metering().scope_on_arrival(update.port, entry, packet);
        rewrite.translate(packet, update.side, &update.ct_state);
        self.metering().count(update, (scope, target), packet);
        Ok(ETHERNET_BYTES + packet.bytes().len())
    }

    /// Sends a frame that has been [accepted](Self::accept), in fragments if need be.
    #[inline(always)]
    pub(super) fn forward(
        &mut self,
        rewrite: &Rewrite,
        target: &Target,
        (entry, frame): (&mut Entry, &mut [u8]),
        sink: &mut dyn Sink,
    ) -> Next {
        let (length, mut next) = (frame.len(), Next::Done);
        rewrite.emit(frame, |piece| match *target {
            // A frame for a port on this host has yet to pass that port's ingress.
            Target::Host(to, header) if Some(to.id) == self.config.id() => {
                *entry = Entry::Port { header, from: to.tunnel };
                if piece.len() == length {
                    next = Next::Again(0..length);
                } else {
                    self.enqueue(*entry, piece.to_vec());
                }
            }
            _ => self.emit(target, piece, sink),
        });
        next
    }

    /// Sends a frame that has no flow here.
    #[inline(always)]
    pub(super) fn forward_unchanged(
        &mut self,
        target: &mut Target,
        entry: &Entry,
        frame: &mut [u8],
        sink: &mut dyn Sink,
    ) -> Result<(), DropReason> {
        self.choose_gateway(target)?;
        if let Target::Vm(to) = *target {
            self.metering().count_delivery(to.port(), entry, frame);
        }
        self.emit(target, frame, sink);
        Ok(())
    }

    /// Sends a frame that this host has made.
    pub(super) fn emit_own(&mut self, mut target: Target, frame: Vec<u8>, sink: &mut dyn Sink) {
        match (self.choose_gateway(&mut target), target) {
            (Err(reason), _) => self.output.stats.drops.count(reason),
            (_, Target::Host(to, header)) if Some(to.id) == self.config.id() => {
                self.enqueue(Entry::Port { header, from: to.tunnel }, frame);
            }
            (_, Target::Host(to, header)) => {
                self.output.tunnel(&self.config, to, &header, &frame, sink)
            }
            _ => debug_assert!(false, "it is for no agent"),
        }
    }

    /// For a frame that waits for its turn. If it is a first fragment, the others must queue right behind it:
    /// Linux gives a datagram up once 64 fragments of others have come between its own.
    #[cold]
    pub(super) fn let_fragments_queue(&mut self, action: &Action, bytes: &mut [u8]) {
        let Some((update, _)) = &action.flow else { return };
        // A balancer's later fragments need the flow itself.
        let lacks_flow =
            matches!(update.ct_state, CtState::New(flow) if flow.nat == Some(NatKind::Balanced));
        let frame = Frame::parse(bytes);
        if let Some(packet) = frame.packet().filter(|it| is_first_fragment(it) && !lacks_flow) {
            let number = update.number(&packet, (&self.config, &mut self.fragments), self.now);
            update.remember_fragment((&packet, number), &mut self.fragments, self.now);
            self.queues.retry_fragments(update.port);
        }
    }

    /// Sheds a packet that this host, or its path through the underlay, has no room for.
    #[inline]
    fn admit(
        &mut self,
        update: &FlowUpdate,
        target: &Target,
        packet: &Ip<&[u8]>,
    ) -> Result<(), DropReason> {
        let admission = &mut self.output.admission;
        let offer = Offer { port: update.port, packet: *packet, is_new: update.is_new() };
        if offer.is_new {
            admission.check_new(offer, matches!(target, Target::Vm(_)))?;
            if matches!(target, Target::Gateway(..)) {
                admission.check_gateway(|| self.gateways.peek(self.now), offer)?;
            }
        }
        let receiver = || match *target {
            Target::Host(to, _) => Some(to),
            Target::Gateway(..) => self.gateways.peek(self.now),
            Target::Vm(_) | Target::Successor(..) | Target::Wire(..) => None,
        };
        admission.check_path(|| self.config.fleet.me.zip(receiver()), offer)
    }

    /// Stores a packet's flow, and tells those who must know of a change to it.
    #[inline(always)]
    fn commit(
        &mut self,
        update: &FlowUpdate,
        (packet, number): (&Ip<&[u8]>, Option<u16>),
        sink: &mut dyn Sink,
    ) -> Result<(), DropReason> {
        let (port, index, now) = (update.port, update.port_index, self.now);
        let changed = update.commit(packet, &mut self.flows, now)?;
        self.count_balanced(update, packet);
        self.begin_awaited(sink);
        if is_first_fragment(packet) {
            update.remember_fragment((packet, number), &mut self.fragments, now);
            self.queues.retry_fragments(port);
        }
        if has_logs(&self.config, port) {
            self.log_acceptance(update, &packet.meta(), sink);
        }
        let Some(flow) = changed else { return Ok(()) };
        if update.is_new() && flow.is_balanced_datagram() {
            self.with_balancer(sink, |it, cx| it.claims.lease_new(update, &flow, cx));
        }
        if update.is_new() && flow.nat == Some(NatKind::Source) {
            self.port_event(index, Event::SnatPortTaken(flow), sink);
        }
        if let Some(step) = update.snat_step(packet, &flow) {
            self.ports.note_snat_step(&flow, step, now);
        }
        if flow.is_translated_datagram() {
            self.copy_to_second_gateway(&flow, update.is_first_answer(&flow), sink);
        }
        if update.is_from_gateway && update.is_first_answer(&flow) {
            self.gateways.answered(now);
        }
        Ok(())
    }

    #[inline]
    fn choose_gateway(&mut self, target: &mut Target) -> Result<(), DropReason> {
        if let Target::Gateway(header, expectation) = *target {
            let gateway = self.gateways.choose(expectation, self.now);
            *target = Target::Host(gateway.ok_or(DropReason::NoGateway)?, header);
        }
        Ok(())
    }

    /// Sends a finished frame out of the datapath.
    #[inline]
    pub(super) fn emit(&mut self, target: &Target, frame: &[u8], sink: &mut dyn Sink) {
        match *target {
            Target::Vm(to) => {
                let port = to.port();
                if self.output.deliver_burst(port, frame, sink).is_none() {
                    self.output.deliver(port, frame, sink);
                }
            }
            Target::Host(to, ref header) => {
                if self.output.tunnel_burst(&self.config, (to, header), frame, sink).is_none() {
                    self.output.tunnel(&self.config, to, header, frame, sink);
                }
                if header.destination != End::OUTSIDE && self.reach.sent(to.id, self.now) {
                    self.output.ping(&self.config, to, &[], sink);
                }
            }
            Target::Successor(to, port) => {
                let table = self.ports.find(port).and_then(LocalPort::table);
                let message = match table.map_or(UNNAMED, |it| it.run) {
                    UNNAMED => Message::InFlightPacket(frame.to_vec()),
                    run => Message::InFlight(run, frame.to_vec()),
                };
                self.output.state_message(&self.config, to, port, &message, sink);
            }
            Target::Wire(wire, port) => {
                if let Err(reason) = self.send_to_wire((wire, port), frame, sink) {
                    self.output.stats.drops.count(reason);
                }
            }
            Target::Gateway(..) => debug_assert!(false, "no gateway has been chosen"),
        }
    }
}
