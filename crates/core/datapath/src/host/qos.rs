//! Applies each port's QoS policy: to what its VM sends before any verdict, and to what it receives after the firewall.
//!
//! The agent keeps a packet that must wait, since only it has a burst's data. The packet is decided when its turn comes.

use std::num::NonZeroU32;

use litemap::LiteMap;
use meshgate_model::{Direction, Limit, ObjectRef, TenantId};
use meshgate_wire::{offload::Tail, packet::ETHERNET_BYTES};

use super::{Host, executor::Executor, queue::Entry, trace::TraceLog, view::Frame};
use crate::{
    Arrival, DropReason, Sink,
    pipeline::View,
    shaper::{Shaper, Size},
};

/// The ports on this host that have a policy. None of it is saved: after a restart or a move the buckets are full.
#[derive(Debug, Default)]
pub struct Qos {
    ports: LiteMap<ObjectRef, PortQos>,
    /// The packet in hand has waited for its turn at its receiver.
    has_waited: bool,
}

#[derive(Debug, Default)]
struct PortQos {
    egress: Shaper,
    ingress: Shaper,
    dscp: Option<u8>,
}

/// What the agent keeps with a frame that it [delays](Sink::delay).
#[derive(Clone, Copy, Debug)]
pub struct Delayed {
    /// Whose limit it waits for.
    pub port: ObjectRef,
    entry: Entry,
    /// That of the port's guest at the time.
    device: Option<NonZeroU32>,
}

impl Qos {
    #[inline]
    pub fn has(&self, port: ObjectRef) -> bool {
        !self.ports.is_empty() && self.ports.contains_key(&port)
    }

    /// Whether the packet in hand has yet to get its turn at this receiver.
    #[inline]
    pub fn limits_delivery(&mut self, port: ObjectRef) -> bool {
        self.has(port) && !std::mem::take(&mut self.has_waited)
    }

    fn shaper(&mut self, port: ObjectRef, entry: &Entry) -> Option<&mut Shaper> {
        let port = self.ports.get_mut(&port)?;
        Some(if matches!(entry, Entry::Vm { .. }) { &mut port.egress } else { &mut port.ingress })
    }
}

impl Host {
    /// Goes on with a frame that the agent has [delayed](Sink::delay).
    pub fn resume(
        &mut self,
        delayed: Delayed,
        frame: &mut [u8],
        arrival: Arrival,
        sink: &mut impl Sink,
    ) {
        self.wake(arrival.now, sink);
        let executor = &mut self.executor;
        executor
            .qos
            .shaper(delayed.port, &delayed.entry)
            .into_iter()
            .for_each(Shaper::note_resumed);
        if executor.device_of(delayed.port) != delayed.device {
            return executor.output.stats.drops.count(DropReason::NotHere);
        }
        executor.output.admission.arrive(arrival);
        executor.qos.has_waited = matches!(delayed.entry, Entry::Port { .. } | Entry::Wire { .. });
        executor.run(delayed.entry, frame, sink);
        executor.qos.has_waited = false;
    }
}

impl Executor {
    /// Call it after each update of the tenant.
    pub(super) fn follow_policies(&mut self, id: TenantId) {
        let Self { qos: Qos { ports: shaped, .. }, config, ports, .. } = self;
        let Some(tables) = config.tenant(id).map(|it| &it.qos).filter(|it| !it.is_empty()) else {
            return shaped.retain(|port, _| port.tenant != id);
        };
        let policy_of = |port| Some(tables.policy_of(ports.find(port)?.config.as_ref()?)?.1);
        shaped.retain(|&port, _| port.tenant != id || policy_of(port).is_some());
        for port in ports.of_tenant(id).filter_map(|index| Some(ports.get(index)?.id())) {
            if let Some(policy) = policy_of(port) {
                let it = shaped.entry(port).or_default();
                it.egress.set_limits(policy.egress);
                it.ingress.set_limits(policy.ingress);
                it.dscp = policy.dscp;
            }
        }
    }

    /// As [`run`](Self::run), for a frame from the VM of a port that has a policy.
    #[inline(never)]
    pub(super) fn run_shaped(
        &mut self,
        (port, entry): (ObjectRef, Entry),
        frame: &mut [u8],
        sink: &mut dyn Sink,
    ) {
        if let Some(dscp) = self.qos.ports.get(&port).and_then(|it| it.dscp) {
            Frame::parse(frame).ip.iter_mut().for_each(|packet| packet.set_dscp(dscp));
        }
        let tail = self.output.admission.tail();
        match self.has_turn((port, entry), frame, sink) {
            Ok(true) => {
                self.run(entry, frame, sink);
                self.charge_tail((port, entry), (frame.len(), tail));
            }
            Ok(false) => {}
            Err(reason) => self.output.stats.drops.count(reason),
        }
    }

    /// Whether the frame may pass its port's limits now. Otherwise the agent has taken it, with its tail.
    #[inline(never)]
    pub(super) fn has_turn(
        &mut self,
        (port, entry): (ObjectRef, Entry),
        frame: &[u8],
        sink: &mut dyn Sink,
    ) -> Result<bool, DropReason> {
        let device = self.device_of(port);
        let Some(shaper) = self.qos.shaper(port, &entry) else { return Ok(true) };
        let admission = &mut self.output.admission;
        let head = Size { bytes: frame.len().saturating_sub(ETHERNET_BYTES) as u64, packets: 1 };
        let Some(turn) = shaper.turn(admission.now()).or(Err(DropReason::QosLimit))? else {
            shaper.charge(head, admission.now());
            return Ok(true);
        };
        sink.delay(Delayed { port, entry, device }, (frame, admission.tail()), turn)?;
        shaper.note_queued(turn);
        shaper.charge(head, turn);
        shaper.charge(size_of_tail(frame.len(), admission.tail()), turn);
        admission.send_tail();
        Ok(false)
    }

    /// For a head that has had its turn at once. A tail that could not leave with it comes again, segment by segment.
    #[inline(never)]
    pub(super) fn charge_tail(
        &mut self,
        (port, entry): (ObjectRef, Entry),
        (head_len, tail): (usize, Tail),
    ) {
        let admission = &self.output.admission;
        if let Some(shaper) = self.qos.shaper(port, &entry).filter(|_| admission.has_sent_tail()) {
            shaper.charge(size_of_tail(head_len, tail), admission.now());
        }
    }

    fn device_of(&self, port: ObjectRef) -> Option<NonZeroU32> {
        Some(self.ports.find(port)?.attachment().guest()?.device)
    }
}

fn size_of_tail(head_len: usize, tail: Tail) -> Size {
    let bytes = tail.length_behind(head_len.saturating_sub(ETHERNET_BYTES)) as u64;
    Size { bytes, packets: tail.segments.into() }
}

impl TraceLog {
    pub(super) fn qos(&mut self, view: &View, direction: Direction) {
        let Some((id, policy)) = view.tenant.qos.policy_of(view.port) else { return };
        let (limits, dscp) = match direction {
            Direction::Egress => (policy.egress, policy.dscp),
            Direction::Ingress => (policy.ingress, None),
        };
        for (Limit { rate, .. }, unit) in [(limits.bits, "kbit/s"), (limits.packets, "kpps")] {
            if rate > 0 {
                self.add("qos", format!("beyond {rate} {unit} it waits, or is dropped"), Some(id));
            }
        }
        if let Some(dscp) = dscp {
            self.add("qos", format!("its DSCP becomes {dscp}"), Some(id));
        }
    }
}
