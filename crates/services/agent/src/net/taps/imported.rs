//! Follows the ports that were imported from Neutron, until their [switch-over](super::switchover) is saved.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::ObjectRef;
use uuid::Uuid;

use super::{
    Taps,
    finder::Job,
    switched::Record,
    switchover::{Evidence, Side},
};

/// Neutron's switch takes a new device within this time, if it is going to.
const SETTLING: Duration = Duration::from_secs(60);

/// The same for a device that the agent finds as soon as it has the port. That is seldom new.
const SETTLING_IF_FOUND: Duration = Duration::from_secs(2);

/// It is found at once if it is attached within this time of its port's coming.
const AT_ONCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Devices {
    /// When each port came, until it first has a device.
    came: BTreeMap<ObjectRef, Duration>,
    /// When each device that is [unsettled](Side::Unsettled) will have settled.
    settling: BTreeMap<ObjectRef, Duration>,
}

impl Devices {
    pub fn next_settling(&self) -> Option<Duration> {
        self.settling.values().copied().min()
    }

    pub fn on_detach(&mut self, port: ObjectRef) {
        self.settling.remove(&port);
    }
}

impl Taps {
    /// Call it before the port [is present](Self::set_present), and again if the config's record of a switch-over changes.
    pub fn set_imported(&mut self, port: ObjectRef, id: Uuid, is_switched: bool, now: Duration) {
        if self.names.id(port) != id {
            self.names.keep(port, id);
            self.imported.came.insert(port, now);
        }
        if is_switched && self.switched.get(port) != Some(Record::Saved) {
            tracing::info!(device = self.names.of(port), "the store has its switch-over");
        }
        // A restore may have erased the record.
        let unsaved = self.switched.get(port).map(|_| Record::Unsaved);
        match is_switched.then_some(Record::Saved).or(unsaved) {
            Some(record) => self.switched.set(port, &self.names.of(port), record),
            None => return,
        }
        self.changed = true;
        self.review(port, Evidence::Switched);
    }

    /// The store has confirmed the config, so no other port of this host is switched over.
    pub fn on_confirmed_config(&mut self) {
        self.switched.forget_others();
    }

    /// Takes the finder's word on an attached device.
    pub(super) fn note_side(&mut self, port: ObjectRef, side: Side, now: Duration) {
        let is_found = self.imported.came.remove(&port).is_some_and(|it| now <= it + AT_ONCE);
        let Some(state) = self.states.get(&port) else { return };
        if side == Side::Unsettled {
            let wait = if is_found { SETTLING_IF_FOUND } else { SETTLING };
            self.imported.settling.entry(port).or_insert(now + wait);
            return;
        }
        self.imported.settling.remove(&port);
        // Neutron too takes a device out of its bridge, once its guest has stopped.
        if state.carrier && self.switched.get(port).is_none() {
            self.switched.set(port, &self.names.of(port), Record::Unsaved);
            self.changed = true;
        }
    }

    pub(super) fn review_settled(&mut self, now: Duration) {
        let settled = Vec::from_iter(self.imported.settling.extract_if(.., |_, at| *at <= now));
        settled.into_iter().for_each(|(port, _)| self.review(port, Evidence::Settled));
    }

    fn review(&self, port: ObjectRef, evidence: Evidence) {
        if let Some((&number, state)) = self.numbers.get(&port).zip(self.states.get(&port))
            && state.ifindex != 0
        {
            self.finder.ask(Job::Review { number, ifindex: state.ifindex, evidence });
        }
    }

    /// For a port that leaves. Its guest may go back to Neutron.
    pub(super) fn forget_import(&mut self, port: ObjectRef) {
        if self.names.id(port) == port.uuid() {
            return;
        }
        self.imported.came.remove(&port);
        self.switched.forget(port, &self.names.of(port));
        if let Some(state) = self.states.get(&port).filter(|it| it.ifindex != 0) {
            self.finder.ask(Job::Release(state.ifindex));
        }
    }
}
