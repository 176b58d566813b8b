//! Trunks: several ports on one device.
//!
//! A subport is an ordinary port to every stage. It differs only in how its frames find it, and in that it
//! learns from its parent's device which guest runs there.

use std::collections::BTreeMap;

use meshgate_model::{ObjectRef, Port, Run, RunName, Start};
use meshgate_wire::packet::{Ethernet, vlan};
use smallvec::SmallVec;

use super::Executor;
use crate::{
    Guest, Host, Sink,
    conntrack::UNNAMED,
    host::{recovery, verdict::SideEffect},
    ports::Event,
    time::{Millis, Time},
};

/// A parent, and a VLAN on its device.
type Place = (ObjectRef, u16);

/// The local ports that are subports.
#[derive(Default)]
pub struct Subports {
    by_place: BTreeMap<Place, ObjectRef>,
    places: BTreeMap<ObjectRef, Place>,
}

impl Subports {
    /// Returns where it was.
    fn set(&mut self, port: ObjectRef, place: Option<Place>) -> Option<Place> {
        let old = self.places.remove(&port);
        // One update may give a VLAN to its next port before it removes the last.
        if let Some(old) = old.filter(|it| self.by_place.get(it) == Some(&port)) {
            self.by_place.remove(&old);
        }
        self.places.extend(place.map(|it| (port, it)));
        self.by_place.extend(place.map(|it| (it, port)));
        old
    }

    /// The port whose device this one uses.
    pub fn device_of(&self, port: ObjectRef) -> ObjectRef {
        self.places.get(&port).map_or(port, |it| it.0)
    }

    /// A port, and its subports if it has any.
    pub fn on_device_of(&self, parent: ObjectRef) -> SmallVec<[ObjectRef; 1]> {
        let subports = self.by_place.range((parent, 0)..=(parent, u16::MAX));
        std::iter::once(parent).chain(subports.map(|it| *it.1)).collect()
    }
}

impl Host {
    /// Whose frame this is, if it has come from the device of `port`. A subport's loses its tag.
    #[inline]
    pub fn demultiplex<'a>(
        &self,
        port: ObjectRef,
        frame: &'a mut [u8],
    ) -> (ObjectRef, &'a mut [u8]) {
        let subports = &self.executor.subports.by_place;
        if subports.is_empty() || vlan::is_untagged(frame) {
            return (port, frame);
        }
        let frame = vlan::without_priority_tags(frame);
        match subports.get(&(port, vlan::customer_number(frame))) {
            Some(&subport) => (subport, vlan::pop(frame)),
            None => (port, frame),
        }
    }
}

impl Executor {
    /// Call it before a port is reconciled. Returns the guest that a new subport must then be attached to.
    pub(super) fn follow_trunk(&mut self, port: ObjectRef, sink: &mut dyn Sink) -> Option<Guest> {
        let local = self.ports.find(port);
        let has_guest = local.is_some_and(|it| it.attachment().guest().is_some());
        let member = local.and_then(|it| it.config.as_ref()).and_then(Port::as_subport);
        let place = member.map(|it| (ObjectRef { id: it.parent, ..port }, it.vlan));
        if self.subports.places.get(&port) == place.as_ref() {
            return None;
        }
        let [old, parent] = [self.subports.set(port, place), place].map(|it| it.map(|it| it.0));
        sink.port_trunked(port, place);
        if old == parent {
            return None;
        }
        if has_guest {
            self.lose_guest(port, sink);
        }
        let parent = self.ports.find(parent?)?;
        let guest = parent.attachment().guest()?;
        let source = parent
            .table()
            .filter(|it| !it.has_met_guest && !it.is_early)
            .and_then(|it| it.past.lacks);
        let report = |run: Run| match source.filter(|it| it.run != UNNAMED) {
            // The guest is still in its last run, and uses this port there.
            Some(it) => {
                Run { start: Start::From(RunName { host: it.host, id: it.run, ..run.name }), ..run }
            }
            // As for a NIC that is plugged in late: the guest may have had this port before, and its table is gone.
            None => run.without_report(),
        };
        Some(Guest { run: guest.run.map(report), ..guest })
    }

    /// Attaches a new subport to its parent's guest. The frame that has completed that guest's move may be past.
    pub(super) fn join_guest(&mut self, port: ObjectRef, guest: Guest, sink: &mut dyn Sink) {
        self.follow_guest(port, guest, sink);
        let host = self.view();
        let switchover = |port| host.switchover(self.ports.find(port)?);
        let has_come = switchover(self.subports.device_of(port))
            .is_some_and(|it| it.unrecorded().and(it.here()).is_some());
        if let Some(own) = switchover(port).filter(|_| has_come)
            && let Some(to) = own.incoming().filter(|it| own.ownership.fence() < it.generation)
        {
            self.tell_port(port, Event::GuestArrived(to.generation), sink);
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
        let others = self
            .subports
            .on_device_of(self.subports.device_of(port))
            .into_iter()
            .filter(|&it| it != port);
        for local in others.filter_map(|it| self.ports.find(it)) {
            let source = local.config.as_ref().map_or(link.source, |it| it.mac);
            recovery::before(&self.view(), local, Ethernet { source, ..link }, times, effects);
        }
    }
}
