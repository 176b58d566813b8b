//! Moves frames between the wires of physical networks and the local ports on them.

use meshgate_model::ObjectRef;
use smallvec::SmallVec;

use super::Executor;
use crate::{
    Arrival, Counter, DropReason, Sink,
    fragments::Datagram,
    host::{
        bridge::{self, Flood, Joining, Medium, Route},
        broadcast::Replication,
        commit::is_first_fragment,
        queue::Entry,
        verdict::{Action, AddressEvent, SideEffect, Verdict},
        view::Frame,
        wire,
    },
    tables::{PhysicalNetwork, Wire},
    time::Millis,
};

/// How soon an announcement is tried again, while the wire's device is missing.
const ANNOUNCEMENT_RETRY: Millis = Millis(1_000);

impl Executor {
    /// Call it after each event of a port.
    pub(super) fn follow_wire(&mut self, port: ObjectRef, sink: &mut dyn Sink) -> Option<()> {
        let Joining { wire, announcements } = self.bridge.follow(&view!(self), port)?;
        if let Some((guest, frames)) = announcements {
            if frames.iter().try_for_each(|it| sink.send_to_wire(wire, it)).is_err() {
                self.wake_ports_at(self.now + ANNOUNCEMENT_RETRY);
                return None;
            }
            self.bridge.members.set_announced(port, guest);
        }
        let (questions, next) =
            bridge::ask_routers(&mut self.config, self.ports.find(port)?, self.now)?;
        questions.iter().for_each(|it| _ = sink.send_to_wire(wire, it));
        self.wake_ports_at(next);
        Some(())
    }

    /// Offers a frame from a physical network to each local port that it may be for.
    pub fn run_from_wire(
        &mut self,
        network: PhysicalNetwork,
        frame: &mut [u8],
        arrival: Arrival,
        sink: &mut dyn Sink,
    ) {
        let Some((wire, link, frame)) = self.bridge.receive(network, frame, self.now) else {
            return;
        };
        let age = Some(Millis::from(arrival.waited));
        let ports = self.bridge.members.candidates((wire, link.destination), age, self.now);
        let ports = SmallVec::<[_; 4]>::from_iter(ports);
        if let Some(&port) = ports.first() {
            self.bridge.forget_moved_mac(&mut self.config, port, link);
            self.overhear(port, frame, sink);
        }
        // A burst has one way out, so several ports get it segment by segment.
        let tail = if ports.len() == 1 { arrival.tail } else { Default::default() };
        for port in ports {
            self.output.admission.arrive(Arrival { tail, ..arrival });
            self.run(Entry::Wire { port }, frame, sink);
        }
        self.output.stats.add(Counter::WireReceived, 1 + self.output.admission.take_sent_tail());
    }

    fn overhear(&mut self, port: ObjectRef, frame: &[u8], sink: &mut dyn Sink) {
        if let Some(message) = bridge::overhear(frame) {
            self.address_event(port, AddressEvent::Overheard(message), sink);
        }
    }

    /// A broadcast's later fragments go only to the ports that have taken its first.
    pub(super) fn decide_from_wire(
        &mut self,
        port: ObjectRef,
        frame: &Frame,
        effects: &mut Vec<SideEffect>,
    ) -> Verdict {
        let verdict = match wire::decide(&self.stage(), port, frame, effects) {
            Ok(Some(verdict)) => verdict,
            Ok(None) => {
                return self.bridge.deliver_if_paired(&view!(self), port, Medium::Wire, frame);
            }
            Err(reason) => reason.into(),
        };
        if let Verdict::Forward(Action { flow: None, .. }) = verdict
            && let Some(first) = frame.packet().filter(is_first_fragment)
        {
            self.replicator.take_first(port, Datagram::of(&first.meta()), self.now);
        }
        verdict
    }

    pub(super) fn replicate_on_wire(
        &mut self,
        (replication, flood): (Replication, Flood),
        frame: &[u8],
        sink: &mut dyn Sink,
    ) -> Result<(), DropReason> {
        if let Some(copies) = flood.copies {
            self.replicator.spend(replication.port, copies, self.output.admission.now())?;
        }
        self.replicator.remember_first(replication, self.now);
        self.send_to_wire((flood.wire, replication.port), frame, sink)?;
        match flood.may_need_proof.then(|| self.replicate_by_tunnel(replication, frame, sink)) {
            None | Some(Ok(()) | Err(DropReason::NoReceiver)) => {}
            Some(Err(reason)) => self.output.stats.drops.count(reason),
        }
        Ok(())
    }

    pub(super) fn send_to_wire(
        &mut self,
        from @ (wire, sender): (Wire, ObjectRef),
        frame: &[u8],
        sink: &mut dyn Sink,
    ) -> Result<(), DropReason> {
        let link = self.bridge.check_sender(sender, frame)?;
        self.overhear(sender, frame, sink);
        let Route { others, is_local } = self.bridge.route(&view!(self), from, (link, frame))?;
        others.iter().for_each(|&port| self.enqueue(Entry::Wire { port }, frame.to_vec()));
        if is_local || others.is_empty() && self.output.burst_to_wire(wire, frame, sink).is_some() {
            return Ok(());
        }
        sink.send_to_wire(wire, frame).map(|()| self.output.stats.count(Counter::WireSent))
    }
}
