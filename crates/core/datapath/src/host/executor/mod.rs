//! The loop that asks a stage for a verdict on each packet, and carries it out.
//!
//! This module decides nothing.

/// As [`Executor::view`], but it leaves the features free to be changed.
macro_rules! view {
    ($executor:ident) => {
        crate::host::view::HostView {
            config: &$executor.config,
            ports: &$executor.ports,
            flows: &$executor.flows,
            fragments: &$executor.fragments,
            now: $executor.now,
            waking: $executor.waking,
        }
    };
}

mod addresses;
mod balancer;
mod bridge;
mod copies;
mod effects;
mod firewall_log;
mod peers;
mod ports;
mod qos;
mod timers;
mod trunks;
mod updates;

use std::{mem, net::SocketAddr, ops::Range};

use meshgate_wire::{
    packet::{ETHERNET_BYTES, Ip},
    tunnel::{End, Header, Kind, Peers},
};

use super::{
    addresses::Addresses,
    apply::Waiting,
    balancer::Balancer,
    bridge::Bridge,
    clock::Waking,
    commit::{FlowUpdate, is_first_fragment},
    config::Config,
    egress,
    firewall_log::has_logs,
    gateways::Gateways,
    ingress,
    local::advertiser::Advertiser,
    metering::Metering,
    meters::Meters,
    neighbours::Neighbours,
    output::Output,
    qos::Qos,
    queue::{Entry, Origin, Queues, Wait, Work},
    reach::Reach,
    recovery,
    segment::Replicator,
    sightings::Sightings,
    stage::StageView,
    trunks::Subports,
    tunnel,
    verdict::{Action, Reply, SideEffect, Target, Verdict},
    view::{Frame, HostView},
};
use crate::{
    Counter, DropReason, Sink,
    conntrack::{FlowTable, NatKind, Side, UNNAMED},
    effects::Nonces,
    migration::Message,
    overload::Offer,
    pipeline::{CtState, Fragments},
    ports::{Event, LocalPort, LocalPorts},
    recovery::Renewals,
    time::{Millis, Time},
};

/// More than any packet needs: its sender's egress twice, and then a local port's ingress.
const MAX_PASSES: usize = 4;

/// Once one event has made this many fragments, further packets that would need cutting are dropped.
/// A first fragment can release a megabyte of later ones.
const MAX_FRAGMENTS_PER_EVENT: usize = 512;

pub struct Executor {
    pub config: Config,
    pub ports: LocalPorts,
    waiting: Waiting,
    pub flows: FlowTable,
    pub queues: Queues,
    pub gateways: Gateways,
    pub output: Output,
    pub meters: Meters,
    pub nonces: Nonces,
    pub now: Time,
    pub waking: Waking,
    fragments: Fragments,
    /// How many the present event has made.
    fragments_made: usize,
    pub renewals: Renewals,
    neighbours: Neighbours,
    replicator: Replicator,
    pub bridge: Bridge,
    pub subports: Subports,
    pub addresses: Addresses,
    pub sightings: Sightings,
    pub reach: Reach,
    pub qos: Qos,
    pub balancer: Balancer,
    pub cuts: super::cuts::Cuts,
    pub advertiser: Advertiser,
    /// No port needs to be reconciled before this.
    ports_due: Time,
    /// Empty between packets. It is kept so that a packet needs no allocation.
    side_effects: Vec<SideEffect>,
}

/// What becomes of a packet after one pass.
enum Next {
    Done,
    /// These of its bytes go in again.
    Again(Range<usize>),
}

impl Executor {
    pub fn new(
        config: Config,
        flows: FlowTable,
        peers: Peers,
        seed: u64,
        (now, waking): (Time, Waking),
    ) -> Self {
        Self {
            config,
            ports: LocalPorts::restore(&flows, seed),
            waiting: Waiting::default(),
            flows,
            queues: Queues::default(),
            gateways: Gateways::new(seed),
            output: Output::new(peers, seed),
            meters: Meters::on_heap(seed),
            nonces: Nonces::new(seed),
            now,
            waking,
            fragments: Fragments::new(seed),
            fragments_made: 0,
            renewals: Renewals::default(),
            neighbours: Neighbours::default(),
            replicator: Replicator::default(),
            bridge: Bridge::new(seed),
            subports: Subports::default(),
            addresses: Addresses::default(),
            sightings: Sightings::default(),
            reach: Reach::default(),
            qos: Qos::default(),
            balancer: Balancer::new(seed),
            cuts: Default::default(),
            advertiser: Advertiser::default(),
            ports_due: now,
            side_effects: Vec::new(),
        }
    }

    #[inline]
    pub fn set_time(&mut self, now: Time, sink: &mut dyn Sink) {
        (self.now, self.fragments_made) = (self.now.max(now), 0);
        self.renewals.expire(self.now);
        self.neighbours.forget();
        for (entry, mut bytes, reason) in self.queues.take_expired(self.now) {
            self.output.stats.drops.count(reason);
            self.log_denial((&entry, &Frame::parse(&mut bytes)), reason, sink);
        }
    }

    /// Processes a packet that has just come, and then all the work that it causes.
    #[inline(always)]
    pub fn run(&mut self, entry: Entry, bytes: &mut [u8], sink: &mut dyn Sink) {
        self.process(entry, bytes, self.now, sink);
        self.meters.end_burst(self.output.admission.tail().is_empty());
        self.output.admission.set_time(self.output.admission.now());
        if self.queues.has_work() {
            self.drain(sink);
        }
    }

    /// Takes a datagram only as far as the header of the frame that it holds for a port, if it has one.
    pub fn authenticate(
        &mut self,
        from: SocketAddr,
        datagram: &mut [u8],
        sink: &mut dyn Sink,
    ) -> Option<Header> {
        let mut entry = Entry::Tunnel { from };
        if let Err(reason) = self.pass(&mut entry, datagram, self.now, sink) {
            self.output.stats.drops.count(reason);
        }
        self.output.admission.set_time(self.output.admission.now());
        self.drain(sink);
        if let Entry::Port { header, .. } = entry { Some(header) } else { None }
    }

    /// Empties the work queue.
    pub fn drain(&mut self, sink: &mut dyn Sink) {
        while let Some(Work { entry, mut bytes, came }) = self.queues.pop() {
            self.process(entry, &mut bytes, came, sink);
        }
    }

    fn process(
        &mut self,
        mut entry: Entry,
        mut bytes: &mut [u8],
        mut came: Time,
        sink: &mut dyn Sink,
    ) {
        for _ in 0..MAX_PASSES {
            let was_from_vm = matches!(entry, Entry::Vm { .. });
            match self.pass(&mut entry, bytes, came, sink) {
                Ok(Next::Again(range)) => bytes = &mut bytes[range],
                Ok(Next::Done) => return,
                Err(reason) => return self.output.stats.drops.count(reason),
            }
            if was_from_vm && matches!(entry, Entry::Port { .. }) {
                // Its wait at the receiving port starts now, as it would on another host.
                came = self.now;
            }
        }
        debug_assert!(false, "a packet is recirculated without end, at {entry:?}");
        self.output.stats.drops.count(DropReason::TtlExpired);
    }

    /// One stage, and its verdict. If the packet goes in again, `entry` then says where.
    #[inline]
    fn pass(
        &mut self,
        entry: &mut Entry,
        bytes: &mut [u8],
        came: Time,
        sink: &mut dyn Sink,
    ) -> Result<Next, DropReason> {
        let (mut effects, length) = (mem::take(&mut self.side_effects), bytes.len());
        let mut frame = Frame::default();
        let mut verdict = match *entry {
            Entry::Vm { port, origin } => {
                frame = self.parse(bytes);
                if let Origin::Device(Some(guest)) = origin {
                    self.follow_guest(port, guest, sink);
                }
                let index = self.ports.index_of(port);
                if let Origin::Device(_) = origin
                    && let Some(local) = index.and_then(|it| self.ports.get(it))
                    && let Some(link) = recovery::link_of_guest(local, &frame)
                {
                    let admission = &self.output.admission;
                    let waited = Millis::from(admission.now() - admission.came());
                    recovery::before(&self.view(), local, link, (came, waited), &mut effects);
                    if !effects.is_empty() {
                        self.share_sighting((port, link), (came, waited), &mut effects);
                    }
                    self.apply_side_effects(&mut effects, sink);
                }
                let is_answer = !self.balancer.monitors.is_empty()
                    && self.with_balancer(sink, |it, cx| it.monitors.take_answer(port, &frame, cx));
                let local = index.and_then(|index| self.ports.get(index));
                // What even an overdue frame shows about its guest must not be lost.
                match frame.packet().map(|packet| self.output.admission.check_early(port, packet)) {
                    Some(Err(reason)) => reason.into(),
                    _ if is_answer => Verdict::Local(None),
                    _ => egress::decide(
                        &self.stage(),
                        port,
                        local,
                        (origin, came),
                        &frame,
                        &mut effects,
                    ),
                }
            }
            Entry::Port { ref header, from } if copies::names_several(header) => {
                self.side_effects = effects;
                return self.distribute((*header, from), bytes, sink).map(|()| Next::Done);
            }
            Entry::Port { ref header, from } => {
                frame = self.parse(bytes);
                let verdict =
                    ingress::decide(&self.stage(), header, (from, came), &frame, &mut effects);
                if header.kind == Kind::Replicated {
                    self.bridge.take_as_proof(&view!(self), verdict, &frame)
                } else {
                    verdict
                }
            }
            Entry::Tunnel { from } => {
                match tunnel::open(&self.config, &mut self.output, from, bytes) {
                    Ok(opened) => self.decapsulate(opened, entry, bytes, &mut effects, sink),
                    Err(reason) => tunnel::reject(&self.config, reason, bytes, &mut effects),
                }
            }
            Entry::Wire { port } => {
                frame = self.parse(bytes);
                self.decide_from_wire(port, &frame, &mut effects)
            }
            Entry::Unproved(opened) => self.decapsulate(opened, entry, bytes, &mut effects, sink),
        };
        self.apply_side_effects(&mut effects, sink);
        self.side_effects = effects;

        let mut shaped = None;
        if !self.qos.is_unused()
            && let Verdict::Forward(action) = &verdict
            && let Some(limits) = self.limits_on(action, &mut frame, sink)
        {
            if !self.has_turns(limits, *entry, bytes, sink)? {
                if let Some((update, _)) = &action.flow {
                    self.let_fragments_queue(update, bytes);
                }
                return Ok(Next::Done);
            }
            (shaped, frame) = (Some((limits, self.output.admission.tail())), self.parse(bytes));
        }
        match verdict {
            Verdict::Forward(Action { ref flow, ref mut target }) => {
                let Some((update, rewrite)) = flow else {
                    self.choose_gateway(target)?;
                    if let Target::Vm(to) = *target {
                        self.metering().count_delivery(to.port(), entry, bytes);
                    }
                    self.emit(target, bytes, sink);
                    return Ok(Next::Done);
                };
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
                let length = ETHERNET_BYTES + packet.bytes().len();
                let mut next = Next::Done;
                rewrite.emit(&mut bytes[..length], |piece| match *target {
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
                if let Some((limits, tail)) = shaped {
                    self.charge_tail(limits, (length, tail));
                }
                return Ok(next);
            }
            Verdict::Local(Some(Reply { port, ref frame })) => {
                self.output.deliver(port, frame, sink)
            }
            Verdict::Local(None) => {}
            Verdict::Replicate(replication) => {
                self.replicate(replication, bytes, sink)?;
                self.metering().count_copy(replication.port, Side::Vm, bytes);
            }
            Verdict::Defer(wait, port, reason) if self.queues.has_room(wait, port) => {
                if came == self.now
                    && !matches!(
                        wait,
                        Wait::Gateway | Wait::Renewal(_) | Wait::Answer(_) | Wait::Claim(_)
                    )
                {
                    self.output.stats.count(Counter::Held);
                }
                let work = Work { entry: *entry, bytes: bytes.to_vec(), came };
                self.queues.defer(work, (wait, port), reason);
                if let Wait::Claim(_) = wait {
                    self.begin_awaited(sink);
                }
            }
            Verdict::Defer(Wait::Migration, ..) => return Err(DropReason::HoldFull),
            Verdict::Defer(_, _, reason) | Verdict::Drop(reason) => {
                self.log_denial((entry, &frame), reason, sink);
                return Err(reason);
            }
            Verdict::Recirculate { entry: next, skip } => {
                *entry = next;
                return Ok(Next::Again(skip..length));
            }
        }
        Ok(Next::Done)
    }

    /// For a frame that waits for its turn. If it is a first fragment, the others must queue right behind it:
    /// Linux gives a datagram up once 64 fragments of others have come between its own.
    #[cold]
    fn let_fragments_queue(&mut self, update: &FlowUpdate, bytes: &mut [u8]) {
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

    /// Conntrack takes a burst for one long segment. To all else it is as long as its head.
    #[inline]
    fn parse<'a>(&self, bytes: &'a mut [u8]) -> Frame<'a> {
        let mut frame = Frame::parse(bytes);
        frame.ip.iter_mut().for_each(|packet| packet.add_tail(self.output.admission.tail().bytes));
        frame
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
        if let Some(step) = update.snat_step(packet, &flow)
            && let Some(local) = self.ports.get_mut(index)
        {
            local.note_snat_step(&flow, step, now);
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
    fn emit(&mut self, target: &Target, frame: &[u8], sink: &mut dyn Sink) {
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

    fn enqueue(&mut self, entry: Entry, bytes: Vec<u8>) {
        if let Err(reason) = self.queues.push(Work { entry, bytes, came: self.now }) {
            self.output.stats.drops.count(reason);
        }
    }

    #[inline(always)]
    fn metering(&mut self) -> Metering<'_> {
        let Self { meters, config, ports, output, .. } = self;
        Metering { meters, config, ports, admission: &output.admission }
    }

    #[inline(always)]
    pub fn view(&self) -> HostView<'_> {
        view!(self)
    }

    #[inline(always)]
    pub fn stage(&self) -> StageView<'_> {
        let Self { gateways, queues, replicator, renewals, neighbours, balancer, .. } = self;
        StageView {
            host: self.view(),
            gateways,
            queues,
            replicator,
            renewals,
            neighbours,
            balancer,
        }
    }
}
