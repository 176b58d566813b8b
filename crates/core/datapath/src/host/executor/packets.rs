//! The loop that asks a stage for a verdict on each packet, and carries it out.

use std::{mem, net::SocketAddr, ops::Range};

use meshgate_model::ObjectRef;
use meshgate_wire::tunnel::{Header, Kind};

use super::{Executor, copies};
use crate::{
    Counter, DropReason, Sink,
    conntrack::{PortIndex, Side},
    host::{
        control, egress, ingress,
        queue::{Entry, Origin, Wait, Work},
        recovery, sightings, tunnel,
        verdict::{Action, Reply, SideEffect, Verdict},
        view::Frame,
    },
    time::{Millis, Time},
};

/// More than any packet needs: its sender's egress twice, and then a local port's ingress.
const MAX_PASSES: usize = 4;

/// What becomes of a packet after one pass.
pub(super) enum Next {
    Done,
    /// These of its bytes go in again.
    Again(Range<usize>),
}

impl Executor {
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

    /// Takes a datagram only as far as the header of the frame or message that it holds for a port, if it has one.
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
        match entry {
            Entry::Port { header, .. } | Entry::Message { header, .. } => Some(header),
            _ => None,
        }
    }

    /// Empties the work queue.
    pub fn drain(&mut self, sink: &mut dyn Sink) {
        while let Some(Work { entry, mut bytes, came }) = self.queues.pop() {
            self.process(entry, &mut bytes, came, sink);
        }
    }

    pub(super) fn process(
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
            _ if self.gate.is_watching(self.now)
                && let Some(held) = self.ask_gate((entry, came), bytes, &mut effects, sink) =>
            {
                held
            }
            Entry::Vm { port, origin } => {
                frame = self.parse(bytes);
                self.decide_from_vm(port, (origin, came), &frame, &mut effects, sink)
            }
            Entry::Port { ref header, from } if copies::names_several(header) => {
                self.side_effects = effects;
                return self.distribute((*header, from), bytes, sink).map(|()| Next::Done);
            }
            Entry::Port { ref header, from } => {
                frame = self.parse(bytes);
                self.decide_for_port(header, (from, came), &frame, &mut effects)
            }
            Entry::Tunnel { from } => {
                match tunnel::open(&self.config, &mut self.output, from, bytes) {
                    Ok(opened) => self.decapsulate(opened, entry, bytes, sink),
                    Err(reason) => tunnel::reject(&self.config, reason, bytes, &mut effects),
                }
            }
            Entry::Message { ref header, from } => {
                control::decide(&self.view(), header, from, bytes, &mut effects)
            }
            Entry::Wire { port } => {
                frame = self.parse(bytes);
                self.decide_from_wire(port, &frame, &mut effects)
            }
            Entry::Unproved(opened) => self.decapsulate(opened, entry, bytes, sink),
        };
        self.apply_side_effects(&mut effects, sink);
        self.side_effects = effects;

        match verdict {
            Verdict::Forward(ref mut action) => {
                let mut shaped = None;
                if !self.qos.is_unused()
                    && let Some(limits) = self.limits_on(action, &mut frame, sink)
                {
                    if !self.has_turns(limits, *entry, bytes, sink)? {
                        self.let_fragments_queue(action, bytes);
                        return Ok(Next::Done);
                    }
                    (shaped, frame) =
                        (Some((limits, self.output.admission.tail())), self.parse(bytes));
                }
                let Action { flow, target } = action;
                let (length, next) = if let Some((update, rewrite)) = flow {
                    let length =
                        self.accept((update, rewrite), target, (entry, &mut frame), sink)?;
                    (length, self.forward(rewrite, target, (entry, &mut bytes[..length]), sink))
                } else {
                    self.forward_unchanged(target, entry, bytes, sink)?;
                    (length, Next::Done)
                };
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
                self.defer(
                    Work { entry: *entry, bytes: bytes.to_vec(), came },
                    (wait, port),
                    reason,
                    sink,
                );
            }
            Verdict::Defer(Wait::Migration, ..) => return Err(DropReason::HoldFull),
            Verdict::Defer(_, _, reason) | Verdict::Drop(reason) => {
                self.log_denial((entry, &frame), reason, sink);
                if let Verdict::Drop(DropReason::NoFlow | DropReason::FlowCut) = verdict {
                    self.reset_if_lost((entry, &frame), sink);
                }
                return Err(reason);
            }
            Verdict::Recirculate { entry: next, skip } => {
                *entry = next;
                return Ok(Next::Again(skip..length));
            }
        }
        Ok(Next::Done)
    }

    /// The verdict on a frame, if [the gate](crate::host::gate) holds it.
    #[cold]
    fn ask_gate(
        &mut self,
        (entry, came): (&Entry, Time),
        bytes: &mut [u8],
        effects: &mut Vec<SideEffect>,
        sink: &mut dyn Sink,
    ) -> Option<Verdict> {
        let port = match *entry {
            Entry::Vm { port, .. } | Entry::Wire { port } => port,
            Entry::Port { header, .. } => {
                ObjectRef { tenant: header.tenant, id: header.destination.port }
            }
            Entry::Tunnel { .. } | Entry::Unproved(_) | Entry::Message { .. } => return None,
        };
        let held = self.gate.check((&self.config, port), self.now, effects);
        // A stage takes any effect for its own.
        self.apply_side_effects(effects, sink);
        let (held, frame) = (held?, self.parse(bytes));
        Some(match *entry {
            Entry::Vm { origin, .. } => {
                self.hear_guest(port, (origin, came), &frame, effects, sink);
                // A packet that is held forgets how long it has waited already.
                let overdue = frame.packet().and(self.output.admission.check_wait().err());
                overdue.map_or(held, Verdict::Drop)
            }
            Entry::Port { ref header, .. } => ingress::hold_no_call(held, header, &frame),
            _ => held,
        })
    }

    /// The port hears what a frame shows about its guest, which must not be lost even if that is overdue or held.
    #[inline(always)]
    fn hear_guest(
        &mut self,
        port: ObjectRef,
        (origin, came): (Origin, Time),
        frame: &Frame,
        effects: &mut Vec<SideEffect>,
        sink: &mut dyn Sink,
    ) -> Option<PortIndex> {
        if let Origin::Device(Some(guest)) = origin {
            self.follow_guest(port, guest, sink);
        }
        let index = self.ports.index_of(port);
        if let Origin::Device(_) = origin
            && let Some(local) = index.and_then(|it| self.ports.get(it))
            && let Some(link) = sightings::link_of_guest(local, frame)
        {
            let admission = &self.output.admission;
            let waited = Millis::from(admission.now() - admission.came());
            recovery::before(&self.view(), local, link, (came, waited), effects);
            if !effects.is_empty() {
                self.share_sighting((port, link), (came, waited), effects);
            }
            self.apply_side_effects(effects, sink);
        }
        index
    }

    #[inline(always)]
    fn decide_from_vm(
        &mut self,
        port: ObjectRef,
        (origin, came): (Origin, Time),
        frame: &Frame,
        effects: &mut Vec<SideEffect>,
        sink: &mut dyn Sink,
    ) -> Verdict {
        let index = self.hear_guest(port, (origin, came), frame, effects, sink);
        let is_answer = !self.balancer.monitors.is_empty()
            && self.with_balancer(sink, |it, cx| it.monitors.take_answer(port, frame, cx));
        let local = index.and_then(|index| self.ports.get(index));
        let admitted = frame.packet().map(|packet| {
            let flow = || index.and_then(|it| self.flows.find(it, &packet.key(), self.now));
            self.output.admission.check_early(port, packet, || flow().is_some())
        });
        match admitted {
            Some(Err(reason)) => reason.into(),
            _ if is_answer => Verdict::Local(None),
            _ if let Some(index) = index.filter(|_| self.cache.is_some() && came == self.now)
                && let Origin::Device(_) = origin =>
            {
                self.decide_by_cache((index, None), frame, effects, |host, effects| {
                    egress::decide(
                        host,
                        port,
                        host.ports.get(index),
                        (origin, came),
                        frame,
                        effects,
                    )
                })
            }
            _ => egress::decide(&self.stage(), port, local, (origin, came), frame, effects),
        }
    }

    #[inline(always)]
    fn decide_for_port(
        &mut self,
        header: &Header,
        arrival: (SocketAddr, Time),
        frame: &Frame,
        effects: &mut Vec<SideEffect>,
    ) -> Verdict {
        let port = ObjectRef { tenant: header.tenant, id: header.destination.port };
        if header.kind == Kind::Data
            && let Some(index) = self.cache.as_ref().and_then(|_| self.ports.index_of(port))
        {
            return self.decide_by_cache((index, Some(header)), frame, effects, |host, effects| {
                ingress::decide(host, header, arrival, frame, effects)
            });
        }
        let verdict = ingress::decide(&self.stage(), header, arrival, frame, effects);
        match header.kind {
            Kind::Replicated => self.bridge.take_as_proof(&view!(self), verdict, frame),
            _ => verdict,
        }
    }

    #[cold]
    fn reset_if_lost(&mut self, dropped: (&Entry, &Frame), sink: &mut dyn Sink) {
        let mut effects = mem::take(&mut self.side_effects);
        self.resets.consider(&view!(self), dropped, &mut effects);
        self.apply_side_effects(&mut effects, sink);
        self.side_effects = effects;
    }

    fn defer(
        &mut self,
        work: Work,
        (wait, port): (Wait, ObjectRef),
        reason: DropReason,
        sink: &mut dyn Sink,
    ) {
        let is_routine =
            matches!(wait, Wait::Gateway | Wait::Renewal(_) | Wait::Answer(_) | Wait::Claim(_));
        if work.came == self.now && !is_routine {
            self.output.stats.count(Counter::Held);
        }
        self.queues.defer(work, (wait, port), reason);
        if let Wait::Claim(_) = wait {
            self.begin_awaited(sink);
        }
    }

    /// Conntrack takes a burst for one long segment. To all else it is as long as its head.
    #[inline]
    fn parse<'a>(&self, bytes: &'a mut [u8]) -> Frame<'a> {
        let mut frame = Frame::parse(bytes);
        frame.ip.iter_mut().for_each(|packet| packet.add_tail(self.output.admission.tail().bytes));
        frame
    }

    pub(super) fn enqueue(&mut self, entry: Entry, bytes: Vec<u8>) {
        if let Err(reason) = self.queues.push(Work { entry, bytes, came: self.now }) {
            self.output.stats.drops.count(reason);
        }
    }
}
