//! Passes on to a trunk's ports what [`Subports`](crate::host::trunks::Subports) says of their guest.

use meshgate_model::ObjectRef;
use meshgate_wire::packet::Ethernet;

use super::Executor;
use crate::{
    Guest, Sink,
    host::{recovery, verdict::SideEffect},
    ports::Event,
    time::{Millis, Time},
};

impl Executor {
    /// Returns the guest that a new subport must [join](Self::join_guest).
    pub(super) fn follow_trunk(&mut self, port: ObjectRef, sink: &mut dyn Sink) -> Option<Guest> {
        let change = self.subports.follow(&self.ports, port)?;
        sink.port_trunked(port, change.place);
        if change.loses_guest {
            self.lose_guest(port, sink);
        }
        change.joins
    }

    pub(super) fn join_guest(&mut self, port: ObjectRef, guest: Guest, sink: &mut dyn Sink) {
        self.follow_guest(port, guest, sink);
        if let Some(generation) = self.subports.missed_arrival(&self.view(), port) {
            self.tell_port(port, Event::GuestArrived(generation), sink);
            self.tell_port(port, Event::Reconcile, sink);
        }
    }

    /// What a frame has shown about the guest of `port`, which is in `effects`, holds for the whole trunk. QEMU
    /// announces only the parent, and a subport may stay quiet.
    #[cold]
    pub(super) fn share_sighting(
        &self,
        (port, link): (ObjectRef, Ethernet),
        times: (Time, Millis),
        effects: &mut Vec<SideEffect>,
    ) {
        let is_news =
            |it: &_| matches!(it, SideEffect::Port(_, Event::GuestArrived(_) | Event::GuestSpoke));
        if !effects.iter().any(is_news) {
            return;
        }
        for local in self.subports.beside(port).filter_map(|it| self.ports.find(it)) {
            let source = local.config.as_ref().map_or(link.source, |it| it.mac);
            recovery::before(&self.view(), local, Ethernet { source, ..link }, times, effects);
        }
    }
}
