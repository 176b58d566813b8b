//! Finds the ports that were plugged or unplugged between two views.
//!
//! Nova starts to wait, then makes the TAP, then starts QEMU paused. So a bound port counts as
//! plugged once its TAP has carrier: an older TAP that a resize left behind has none. Before a live
//! migration Nova makes only the TAP and waits, so for a prepared binding the TAP is enough.

use std::collections::{BTreeMap, BTreeSet};

use imbl::ordmap::DiffItem;
use meshgate_model::{HostId, ObjectRef, Version};
use meshgate_neutron::{
    Tenant,
    state::{Key, Kind, Network, Port},
};
use meshgate_wire::stream::Devices;
use uuid::Uuid;

use super::{
    EventName, NovaEvent,
    queue::{Needs, Slot},
    server_of,
};
use crate::View;

/// A server that starts repeats the plugs of this many seconds before, in case nobody sent them.
/// It is twice Nova's default `vif_plugging_timeout`, which leaves room for the hosts' clocks.
const REPEATED_SECONDS: u64 = 600;

/// A port's device on one host. When any of this changes, Nova may be waiting again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Plug {
    server: Uuid,
    host: HostId,
    ifindex: u32,
    /// The version that bound it there, or that prepared the move.
    placed_at: Version,
    /// For a prepared binding, the port's revision. Nova edits the port while it waits, so it
    /// gets its event even if the TAP was there already.
    revision: u64,
    /// A VM may start on a network that carries nothing. Its port turns `ACTIVE` only later.
    is_network_up: bool,
}

/// Replaces any event that waits in this slot.
pub(super) struct PlugChange {
    pub port: ObjectRef,
    pub slot: Slot,
    pub event: Option<(NovaEvent, Option<Needs>)>,
}

#[derive(Debug)]
pub(super) struct Plugs {
    started_unix: u64,
    /// Each host's last list. Losing touch with a host unplugs none of its VMs.
    devices: BTreeMap<HostId, Devices>,
    plugged: BTreeMap<(ObjectRef, Slot), Plug>,
    /// The plugged ports by their servers. A server's may be in several tenants.
    by_server: BTreeSet<(Uuid, ObjectRef)>,
}

impl Plugs {
    pub fn new(started_unix: u64) -> Self {
        let (devices, plugged, by_server) = Default::default();
        Self { started_unix, devices, plugged, by_server }
    }

    pub fn is_plugged(&self, port: ObjectRef) -> bool {
        self.plugged.contains_key(&(port, Slot::Bound))
    }

    pub fn has_plugged_port(&self, server: Uuid) -> bool {
        let first = self.by_server.range((server, ObjectRef::default())..).next();
        first.is_some_and(|it| it.0 == server)
    }

    pub fn review(&mut self, before: &View, view: &View) -> Vec<PlugChange> {
        let (mut ports, mut new_hosts) = (edited(before, view), BTreeSet::new());
        let mut restarted = BTreeMap::new();
        for difference in before.devices.diff(&view.devices) {
            let (DiffItem::Add(&host, list) | DiffItem::Update { new: (&host, list), .. }) =
                difference
            else {
                continue;
            };
            let old = self.devices.insert(host, list.clone());
            new_hosts.extend(old.is_none().then_some(host));
            let started = list.iter().filter(|device| device.has_started_anew);
            restarted.extend(started.map(|device| ((host, device.port), device.placement)));
            let old = old.unwrap_or_default();
            let came = list.iter().filter(|device| old.get(device.port) != Some(device));
            let went = old.iter().filter(|device| list.get(device.port).is_none());
            ports.extend(came.chain(went).map(|device| device.port));
        }
        let slots =
            ports.into_iter().flat_map(|port| [(port, Slot::Bound), (port, Slot::Prepared)]);
        slots
            .filter_map(|(port, slot)| self.update(view, port, slot, &new_hosts, &restarted))
            .collect()
    }

    fn update(
        &mut self,
        view: &View,
        id: ObjectRef,
        slot: Slot,
        new_hosts: &BTreeSet<HostId>,
        restarted: &BTreeMap<(HostId, ObjectRef), Version>,
    ) -> Option<PlugChange> {
        let port = view.tenant(id.tenant).and_then(|tenant| tenant.get::<Port>(id.id));
        let found = port.and_then(|port| self.find(view, id, port, slot));
        let prepared = port.and_then(|port| port.object.prepared).map(|it| it.generation);
        let old = match found {
            Some((plug, _)) => self.plugged.insert((id, slot), plug),
            None => self.plugged.remove(&(id, slot)),
        };
        if slot == Slot::Bound {
            old.inspect(|it| _ = self.by_server.remove(&(it.server, id)));
            self.by_server.extend(found.map(|it| (it.0.server, id)));
        }
        let event = |name, plug: Plug| NovaEvent {
            name,
            server: plug.server,
            port: id,
            tag: view.uuid(id),
            slot,
            serial: 0,
        };
        let event = match (old, found) {
            (None, None) => return None,
            (Some(old), Some((plug, _)))
                if old == plug || plug == Plug { is_network_up: false, ..old } =>
            {
                return None;
            }
            (None, Some((plug, since)))
                if new_hosts.contains(&plug.host)
                    && since < self.started_unix.saturating_sub(REPEATED_SECONDS) =>
            {
                return None;
            }
            // An event names no host, so Nova would take this for the destination's plug. Only a VM
            // that has just been started on its old host can be waiting for it.
            (_, Some((plug, _)))
                if slot == Slot::Bound
                    && port.is_some_and(may_await_move)
                    && restarted.get(&(plug.host, id)).copied()
                        < port.map(|port| port.object.placement()) =>
            {
                None
            }
            (_, Some((plug, _))) => {
                let needs = Needs { host: plug.host, placement: plug.placed_at, prepared };
                Some((event(EventName::Plugged, plug), Some(needs)))
            }
            (Some(old), None) => {
                let is_still_its_port = port.and_then(server_of) == Some(old.server);
                let unplugged = (event(EventName::Unplugged, old), None);
                (slot == Slot::Bound && is_still_its_port).then_some(unplugged)
            }
        };
        Some(PlugChange { port: id, slot, event })
    }

    /// The plug, and when the port or its device last changed.
    fn find(&self, view: &View, id: ObjectRef, port: &Port, slot: Slot) -> Option<(Plug, u64)> {
        let bound = port.object.binding.map(|binding| binding.host.id);
        let is_bound = slot == Slot::Bound;
        let host = port.object.placed_on().find(|&host| (Some(host) == bound) == is_bound)?;
        let device = self.devices.get(&host)?.get(id)?;
        let plug = Plug {
            server: server_of(port)?,
            host,
            ifindex: device.ifindex,
            placed_at: if is_bound { port.placed_at } else { port.object.placement() },
            revision: if is_bound { 0 } else { port.common.revision },
            is_network_up: !is_bound || is_up(view.tenant(id.tenant)?.get(port.object.network)),
        };
        let is_plugged = !is_bound || (device.carrier && port.object.up);
        is_plugged.then_some((plug, device.since.max(port.common.updated_at)))
    }
}

/// Whether Nova may be waiting for a new host's plug: a move is prepared, or has been called off without it.
fn may_await_move(port: &Port) -> bool {
    let Port { object, inactive, .. } = port;
    let is_called_off = object.detail.as_ref().zip(object.binding).is_some_and(|(detail, now)| {
        detail.previous.first().is_some_and(|last| {
            detail.abandoned.contains(&last.generation)
                && last.rollback_generation() == now.generation
        })
    });
    object.prepared.is_some() || is_called_off && !inactive.is_empty()
}

fn is_up(network: Option<&Network>) -> bool {
    network.is_some_and(|it| it.object.up && !it.object.is_withheld)
}

/// The resources that differ between two views, and the ports of a network that has gone down or come up.
fn edited(before: &View, view: &View) -> BTreeSet<ObjectRef> {
    let mut edited = BTreeSet::new();
    for difference in before.tenants.diff(&view.tenants) {
        let (DiffItem::Add(&id, _)
        | DiffItem::Update { new: (&id, _), .. }
        | DiffItem::Remove(&id, _)) = difference;
        let empty = Tenant::new(id);
        let [old, new] = [before, view].map(|view| view.tenant(id).unwrap_or(&empty));
        for resource in new.differences(old) {
            edited.insert(new.object_ref(resource));
            if is_up(old.get(resource)) != is_up(new.get(resource)) {
                edited
                    .extend(new.ids(Key::Names(resource, Kind::Port)).map(|it| new.object_ref(it)));
            }
        }
    }
    edited
}
