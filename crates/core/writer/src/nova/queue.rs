//! The events that Nova has yet to take. A port has only its latest in each slot, which bounds them.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::{Generation, HostId, ObjectRef, TenantId, Version};
use meshgate_neutron::state::Port;
use uuid::Uuid;

use super::{EventName, NovaEvent, saved::Lane};
use crate::View;

/// Twice Nova's default `vif_plugging_timeout`.
const GIVE_UP_TIME: Duration = Duration::from_secs(600);
const FIRST_RETRY: Duration = Duration::from_millis(500);
const MAX_RETRY: Duration = Duration::from_secs(16);

/// What an event is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Slot {
    /// The device on the host that the port is bound to.
    Bound,
    /// The device on the host that it is about to move to.
    Prepared,
    /// A write that concerns this server.
    Saved(Uuid, Lane),
}

/// A plug is announced only while its host is connected and reports the device under this
/// placement, and once the port's other host and its gateways have that too.
#[derive(Clone, Copy, Debug)]
pub(super) struct Needs {
    pub host: HostId,
    pub placement: Version,
    /// The move that was prepared when it came about. It is held back while another one is.
    pub prepared: Option<Generation>,
}

#[derive(Debug)]
pub(super) struct Pending {
    event: NovaEvent,
    needs: Option<Needs>,
    not_before: Duration,
    retry: Duration,
    expires: Duration,
}

impl Pending {
    pub fn of_device(event: NovaEvent, needs: Option<Needs>, now: Duration) -> Self {
        Self { needs, expires: now + GIVE_UP_TIME, ..Self::saved(event, now) }
    }

    /// It lasts for as long as the store has it.
    pub fn saved(event: NovaEvent, not_before: Duration) -> Self {
        Self { event, needs: None, not_before, retry: FIRST_RETRY, expires: Duration::MAX }
    }

    fn is_due(&self, view: &View, now: Duration) -> bool {
        let port = self.event.port;
        let is_met = |Needs { host, placement, prepared }| {
            let record = view.tenant(port.tenant).and_then(|tenant| tenant.get::<Port>(port.id));
            let prepared_now = record.and_then(|it| it.object.prepared).map(|it| it.generation);
            let device = view.devices(host).and_then(|devices| devices.get(port));
            // A host that is further on in this history than the server may know of a move.
            let known = view.version(port.tenant);
            let is_ahead = |at: Version| at > known && at.epoch() == known.epoch();
            // The old host of a move must be ready to hand the guest over.
            let is_behind = |host| {
                let device = view.devices(host).and_then(|devices| devices.get(port));
                view.is_present(host) && device.is_some_and(|it| it.placement < placement)
            };
            let is_ready = |record: &Port| {
                !record.object.placed_on().any(is_behind)
                    && view.is_carried(host, record, (port.tenant, placement))
            };
            device.is_some_and(|it| it.placement >= placement && !is_ahead(it.placement))
                && (prepared_now.is_none() || prepared_now == prepared)
                && view.is_present(host)
                && record.is_some_and(is_ready)
        };
        self.not_before <= now && self.needs.is_none_or(is_met)
    }
}

#[derive(Debug, Default)]
pub(super) struct Queue {
    events: BTreeMap<(ObjectRef, Slot), Pending>,
    last_serial: u64,
}

impl Queue {
    pub fn set(&mut self, port: ObjectRef, slot: Slot, pending: Option<Pending>) {
        match pending {
            Some(mut pending) => {
                self.last_serial += 1;
                pending.event.serial = self.last_serial;
                self.events.insert((port, slot), pending)
            }
            None => self.events.remove(&(port, slot)),
        };
    }

    pub fn has(&self, event: &NovaEvent) -> bool {
        self.events.get(&(event.port, event.slot)).is_some_and(|it| it.event == *event)
    }

    pub fn back_off(&mut self, event: &NovaEvent, now: Duration) {
        if let Some(pending) = self.events.get_mut(&(event.port, event.slot)) {
            pending.not_before = now + pending.retry;
            pending.retry = (pending.retry * 2).min(MAX_RETRY);
        }
    }

    pub fn expire(&mut self, now: Duration) -> Vec<NovaEvent> {
        let expired = self.events.extract_if(.., |_, pending| pending.expires <= now);
        expired.map(|(_, pending)| pending.event).collect()
    }

    pub fn due(&self, view: &View, most: usize, now: Duration) -> Vec<NovaEvent> {
        let mut turns = BTreeMap::<(TenantId, bool), usize>::new();
        let rank = |pending: &Pending| {
            let can_wait = pending.event.name != EventName::Plugged;
            let turn = turns.entry((pending.event.port.tenant, can_wait)).or_default();
            *turn += 1;
            ((can_wait, *turn), pending.event)
        };
        let mut due: Vec<_> =
            self.events.values().filter(|p| p.is_due(view, now)).map(rank).collect();
        due.sort_by_key(|&(rank, _)| rank);
        due.into_iter().take(most).map(|(_, event)| event).collect()
    }
}
