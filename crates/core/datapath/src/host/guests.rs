//! How the agent tells the host which run of a guest is on a port.

use std::time::Duration;

use meshgate_model::{ObjectRef, Port, Run, RunName, Start, Version};

use super::Host;
use crate::{
    Arrival, Guest, Sink,
    conntrack::{NatTable, UNNAMED},
    ports::{Event, LocalPort, Phase},
};

/// What a host knows of the runs that a port has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum EarlierRuns {
    /// This host has had the port's only binding, and its record of the port is as old as that.
    None,
    /// No other host has had a binding, and this was the last.
    Here(RunName),
    /// Another host may have had the last.
    #[default]
    Unknown,
}

/// A missing table proves nothing by itself: the host may have lost it, or released it with an earlier
/// binding, and a restore of the store may have erased such a binding.
fn has_never_run(local: &LocalPort) -> bool {
    let record = local.ownership();
    record.expects_guest
        && record.successor.is_none()
        && local.config.as_ref().is_some_and(|port| port.own_hosts().count() == 1)
        && Version(record.port.id.0).epoch() >= record.known_at.epoch()
}

impl Host {
    /// For a device that says nothing of its guest.
    pub fn earlier_runs(&self, port: ObjectRef) -> EarlierRuns {
        let (ports, config) = (&self.executor.ports, &self.executor.config);
        let local = ports.index_of(port).and_then(|index| ports.get(index));
        let is_only_here = |port: &Port| port.own_hosts().all(|it| Some(it) == config.id());
        let local = local.filter(|it| it.config.as_ref().is_some_and(is_only_here));
        match local.map(|it| (it, it.ownership().table)) {
            Some((local, None)) if has_never_run(local) => EarlierRuns::None,
            Some((_, Some(NatTable { run: id, life, is_frozen: false, .. }))) if id != UNNAMED => {
                EarlierRuns::Here(RunName { life, host: config.tag, id })
            }
            _ => EarlierRuns::Unknown,
        }
    }

    /// From now on the port's frames are this guest's. Any other run on the port has ended.
    ///
    /// Call it before passing a frame from a new process, when a process gets its name, and after a
    /// restart. A run that is known already goes on as it was, whatever its `start`.
    /// Returns `false` if the host has no such port yet, and has saved nothing.
    pub fn attach(
        &mut self,
        port: ObjectRef,
        guest: Guest,
        now: Duration,
        sink: &mut impl Sink,
    ) -> bool {
        self.wake(now, sink);
        self.executor.follow_guest(port, guest, sink);
        self.executor.drain(sink);
        self.executor.ports.index_of(port).is_some()
    }

    /// The port's run has ended. Its table is kept for the next run, and later frames get no NAT.
    pub fn detach(&mut self, port: ObjectRef, now: Duration, sink: &mut impl Sink) {
        let local = self.executor.ports.find(port);
        if local.is_none_or(|it| it.attachment().guest().is_none() && it.table().is_none()) {
            return;
        }
        self.executor.queues.discard_from_vm(port, None, &mut self.executor.output.stats.drops);
        self.tell_port(port, Event::Detached, now, sink);
    }

    /// A run that was over before the agent could attach to it. Its child may still ask what it came from.
    /// Returns the same as [`attach`](Self::attach).
    pub fn note_past_run(
        &mut self,
        port: ObjectRef,
        run: Run,
        now: Duration,
        sink: &mut impl Sink,
    ) -> bool {
        self.tell_port(port, Event::PastRun(run), now, sink)
    }

    /// A frame from an emulated guest, which [attaches](Self::attach) with each. An empty frame only attaches.
    pub fn from_guest(
        &mut self,
        (port, guest): (ObjectRef, Guest),
        frame: &mut [u8],
        arrival: Arrival,
        sink: &mut impl Sink,
    ) {
        let has_start = guest.run.is_some_and(|it| it.start != Start::Unknown);
        if has_start || frame.is_empty() {
            self.attach(port, guest, arrival.now, sink);
        }
        if !frame.is_empty() {
            // The frame may be held, and a report counts only once.
            let guest = Guest { run: guest.run.filter(|_| !has_start), ..guest };
            self.take_frame((port, Some(guest)), frame, arrival, sink);
        }
    }

    /// The ports whose guest has sent a frame and has no table, because its run has no name.
    pub fn ports_without_run(&self) -> impl Iterator<Item = ObjectRef> + '_ {
        let active = self.executor.ports.iter().filter(|it| it.phase() == Phase::Active);
        active.filter(|it| it.attachment().is_nameless()).map(|it| it.id())
    }

    fn tell_port(
        &mut self,
        port: ObjectRef,
        event: Event,
        now: Duration,
        sink: &mut dyn Sink,
    ) -> bool {
        self.wake(now, sink);
        let Some(index) = self.executor.ports.index_of(port) else { return false };
        self.executor.port_event(index, event, sink);
        self.executor.drain(sink);
        true
    }
}
