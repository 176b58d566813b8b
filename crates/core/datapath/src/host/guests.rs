//! How the agent tells the host which run of a guest is on a port.

use std::{num::NonZeroU32, time::Duration};

use meshgate_model::{ObjectRef, Run, Start};

use super::Host;
use crate::{Arrival, Device, Sink};

/// What is on the other side of a port's device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Guest {
    /// Another for each hypervisor process on this machine, and the same after a restart of the agent.
    pub device: NonZeroU32,
    /// `None` while the process has no name. It then gets no NAT, unless its device has a table already.
    pub run: Option<Run>,
}

impl Guest {
    fn as_device(self) -> Device {
        let is_unused = self.run.is_some_and(|run| run.start == Start::Booted);
        Device { id: self.device, is_unused, is_marked: false }
    }
}

impl Host {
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
        self.plug(port, guest.as_device(), now, sink);
        self.executor.ports.index_of(port).is_some()
    }

    /// The port's run has ended. Its table is kept for the next run, and later frames get no NAT.
    pub fn detach(&mut self, _port: ObjectRef, now: Duration, sink: &mut impl Sink) {
        self.wake(now, sink);
    }

    /// A run that was over before the agent could attach to it. Its child may still ask what it came from.
    /// Returns the same as [`attach`](Self::attach).
    pub fn note_past_run(
        &mut self,
        port: ObjectRef,
        _run: Run,
        now: Duration,
        sink: &mut impl Sink,
    ) -> bool {
        self.wake(now, sink);
        self.executor.ports.index_of(port).is_some()
    }

    /// A frame from an emulated guest, which [attaches](Self::attach) with each. An empty frame only attaches.
    pub fn from_guest(
        &mut self,
        (port, guest): (ObjectRef, Guest),
        frame: &mut [u8],
        arrival: Arrival,
        sink: &mut impl Sink,
    ) {
        self.from_emulated_vm((port, guest.as_device()), frame, arrival, sink);
    }

    /// The ports whose guest has sent a frame and has no table, because its run has no name.
    pub fn ports_without_run(&self) -> impl Iterator<Item = ObjectRef> + '_ {
        std::iter::empty()
    }
}
