//! Has the agent delay the frames that [`Qos`](crate::host::qos::Qos) holds back, and takes them again.

use std::num::NonZeroU32;

use meshgate_model::ObjectRef;
use meshgate_wire::offload::Tail;

use super::Executor;
use crate::{
    Arrival, Delayed, DropReason, Sink,
    host::{
        qos::{Limits, Turn},
        queue::Entry,
        verdict::Action,
        view::Frame,
    },
};

impl Executor {
    /// As [`run`](Self::run), for a frame from the VM of a port that has a policy.
    #[inline(never)]
    pub fn run_shaped(
        &mut self,
        (port, entry): (ObjectRef, Entry),
        frame: &mut [u8],
        sink: &mut dyn Sink,
    ) {
        let (limits, tail) = (self.qos.mark_egress(port, frame), self.output.admission.tail());
        match self.has_turns(limits, entry, frame, sink) {
            Ok(true) => {
                self.run(entry, frame, sink);
                self.charge_tail(limits, (frame.len(), tail));
            }
            Ok(false) => {}
            Err(reason) => self.output.stats.drops.count(reason),
        }
    }

    /// The same for a frame whose turn has come.
    pub fn resume(
        &mut self,
        delayed: Delayed,
        frame: &mut [u8],
        arrival: Arrival,
        sink: &mut dyn Sink,
    ) {
        self.qos.note_resumed(&delayed);
        if self.device_of(delayed.port) != delayed.device {
            return self.output.stats.drops.count(DropReason::NotHere);
        }
        self.output.admission.arrive(arrival);
        // A VM's own frame meets this check once it has shown where its guest is.
        if !matches!(delayed.entry, Entry::Vm { .. })
            && let Err(reason) = self.output.admission.check_wait()
        {
            return self.output.stats.drops.count(reason);
        }
        self.qos.set_in_hand(Some(&delayed));
        self.run(delayed.entry, frame, sink);
        self.qos.set_in_hand(None);
    }

    #[inline(never)]
    pub(super) fn limits_on(
        &mut self,
        action: &Action,
        frame: &mut Frame,
        sink: &mut dyn Sink,
    ) -> Option<Limits> {
        let (uptime, mut effects) = (self.output.admission.now(), Vec::new());
        let limits = self.qos.limits_on((&view!(self), uptime), action, frame, &mut effects);
        self.apply_side_effects(&mut effects, sink);
        limits
    }

    /// Whether the frame may pass its limits now. Otherwise the agent has taken it, with its tail.
    #[inline(never)]
    pub(super) fn has_turns(
        &mut self,
        limits @ (port, _): Limits,
        entry: Entry,
        frame: &[u8],
        sink: &mut dyn Sink,
    ) -> Result<bool, DropReason> {
        let (now, tail) = (self.output.admission.now(), self.output.admission.tail());
        let (device, size) = (self.device_of(port), (frame.len(), tail));
        let delay =
            |limit, turn| sink.delay(Delayed { port, limit, entry, device }, (frame, tail), turn);
        let Turn::Later { passed } = self.qos.take_turns(limits, size, now, delay)? else {
            return Ok(true);
        };
        self.output.admission.send_tail();
        self.charge_tail(passed, size);
        Ok(false)
    }

    /// A tail that could not leave with its head comes again, segment by segment, and is charged then.
    #[inline(never)]
    pub(super) fn charge_tail(&mut self, limits: Limits, size: (usize, Tail)) {
        if self.output.admission.has_sent_tail() {
            self.qos.charge_tail(limits, size, self.output.admission.now());
        }
    }

    fn device_of(&self, port: ObjectRef) -> Option<NonZeroU32> {
        Some(self.ports.find(port)?.attachment().guest()?.device)
    }
}
