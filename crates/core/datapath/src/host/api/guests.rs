//! How the agent tells the host which run of a guest is on a port. That holds for the port's subports too.

use std::time::Duration;

use meshgate_model::{ObjectRef, Run, Start};

use crate::{
    Arrival, Guest, Host, Sink,
    ports::{Event, Phase},
};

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
        self.wake(now, sink);
        for port in self.executor.subports.on_device_of(port) {
            self.executor.follow_guest(port, guest, sink);
        }
        self.executor.drain(sink);
        self.executor.ports.index_of(port).is_some()
    }

    /// The port's run has ended. Its table is kept for the next run, and later frames get no NAT.
    pub fn detach(&mut self, port: ObjectRef, now: Duration, sink: &mut impl Sink) {
        let local = self.executor.ports.find(port);
        if local.is_none_or(|it| it.attachment().guest().is_none() && it.table().is_none()) {
            return;
        }
        self.wake(now, sink);
        for port in self.executor.subports.on_device_of(port) {
            self.executor.lose_guest(port, sink);
        }
        self.executor.drain(sink);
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
        self.wake(now, sink);
        for port in self.executor.subports.on_device_of(port) {
            self.executor.tell_port(port, Event::PastRun(run), sink);
        }
        self.executor.drain(sink);
        self.executor.ports.index_of(port).is_some()
    }

    /// Whose frame this is, if it has come from the device of `port`. A subport's loses its tag.
    #[inline]
    pub fn demultiplex<'a>(
        &self,
        port: ObjectRef,
        frame: &'a mut [u8],
    ) -> (ObjectRef, &'a mut [u8]) {
        self.executor.subports.demultiplex(port, frame)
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
}
