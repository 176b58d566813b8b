//! Trunks: several ports on one device.
//!
//! A subport is an ordinary port to every stage. It differs only in how its frames find it, and in that it
//! learns from its parent's device which guest runs there.

use std::collections::BTreeMap;

use meshgate_model::{Generation, ObjectRef, Port, Run, RunName, Start};
use meshgate_wire::packet::vlan;
use smallvec::SmallVec;

use super::view::HostView;
use crate::{
    Guest,
    conntrack::UNNAMED,
    ports::{LocalPort, LocalPorts},
};

/// A parent, and a VLAN on its device.
type Place = (ObjectRef, u16);

/// A port has joined a trunk, left one, or got another VLAN.
pub struct Change {
    pub place: Option<Place>,
    /// It is on another device, so its guest is gone.
    pub loses_guest: bool,
    /// The guest that it must be attached to, once it has been reconciled.
    pub joins: Option<Guest>,
}

/// The local ports that are subports.
#[derive(Default)]
pub struct Subports {
    by_place: BTreeMap<Place, ObjectRef>,
    places: BTreeMap<ObjectRef, Place>,
}

impl Subports {
    /// Call it before a port is reconciled, and after it is removed.
    pub fn follow(&mut self, ports: &LocalPorts, port: ObjectRef) -> Option<Change> {
        let local = ports.find(port);
        let member = local.and_then(|it| it.config.as_ref()).and_then(Port::as_subport);
        let place = member.map(|it| (ObjectRef { id: it.parent, ..port }, it.vlan));
        if self.places.get(&port) == place.as_ref() {
            return None;
        }
        let [old, parent] = [self.set(port, place), place].map(|it| it.map(|it| it.0));
        let loses_guest =
            old != parent && local.is_some_and(|it| it.attachment().guest().is_some());
        let joins =
            parent.filter(|_| old != parent).and_then(|it| guest_for_subport(ports.find(it)?));
        Some(Change { place, loses_guest, joins })
    }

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

    /// The other ports on the device of this one.
    pub fn beside(&self, port: ObjectRef) -> impl Iterator<Item = ObjectRef> + use<> {
        self.on_device_of(self.device_of(port)).into_iter().filter(move |&it| it != port)
    }

    /// The prepared move of a new subport, if its parent's guest has completed that. The frame that did so may be past.
    pub fn missed_arrival(&self, host: &HostView, port: ObjectRef) -> Option<Generation> {
        let switchover = |port| host.switchover(host.ports.find(port)?);
        switchover(self.device_of(port)).and_then(|it| it.unrecorded().and(it.here()))?;
        let own = switchover(port)?;
        own.incoming().map(|it| it.generation).filter(|&it| own.ownership.fence() < it)
    }

    /// Whose frame this is, if it has come from the device of `port`. A subport's loses its tag.
    #[inline]
    pub fn demultiplex<'a>(
        &self,
        port: ObjectRef,
        frame: &'a mut [u8],
    ) -> (ObjectRef, &'a mut [u8]) {
        let subports = &self.by_place;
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

/// A parent's guest, with the start that a port which joins its trunk now should take it to have.
fn guest_for_subport(parent: &LocalPort) -> Option<Guest> {
    let guest = parent.attachment().guest()?;
    let source =
        parent.table().filter(|it| !it.has_met_guest && !it.is_early).and_then(|it| it.past.lacks);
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
