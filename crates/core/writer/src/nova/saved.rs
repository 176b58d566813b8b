//! Events that are saved in the same transaction as the write that causes them, and deleted once
//! Nova has them. Nothing else would tell a server that starts later of a port that is gone.
//!
//! Creating or binding a VM's port saves none, so a boot costs the store nothing more. No host reports
//! a port of hardware, so that one counts as plugged as soon as it is bound.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::{
    Change, GlobalWrite, Id, KEY_OVERHEAD_BYTES, ObjectRef, TenantId, Transaction, Version,
};
use meshgate_neutron::{
    Resource, Tenant,
    state::{HostBinding, Port, Stored},
};
use meshgate_schema::Schema;
use uuid::Uuid;

use super::{EventName, server_of};
use crate::{View, global::GlobalKey};

/// An event that no server has delivered by then is deleted, as all are in a cloud without Nova.
const KEEP_TIME: Duration = Duration::from_secs(3600);
/// A tenant's events beyond this many are not saved, or else deleted unsent.
const MAX_PER_TENANT: usize = 10_000;
/// With its key of two UUIDs.
const EVENT_BYTES: usize = KEY_OVERHEAD_BYTES + 100;
/// How many events one transaction deletes.
const MAX_DELETED: usize = 1000;

/// A port, the server that is to hear of it, and which of its events it replaces.
pub(crate) type SavedKey = (ObjectRef, Uuid, Lane);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    Main,
    /// The edits of a port of hardware, which must not replace its plug.
    Edits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub(crate) struct SavedEvent {
    #[schema(1)]
    pub name: EventName,
    /// Tells it from a later event of the same port, which must not be deleted in its place.
    #[schema(2)]
    pub version: Version,
    /// The API server that saved it.
    #[schema(3)]
    pub writer: u64,
    /// The id that the port has kept from Neutron. The port itself may be gone.
    #[schema(1001, must_understand)]
    pub imported: Option<Uuid>,
}

/// What happened, and [`SavedEvent::imported`].
pub(crate) type Caused = (EventName, Option<Uuid>);

/// What a write that replaced `old` has to tell Nova. It is asked for each write, since a batch may
/// give a port its server and then delete it.
pub(crate) fn caused_by(
    id: Id,
    old: Option<&Resource>,
    after: &Tenant,
) -> impl Iterator<Item = (SavedKey, Caused)> + use<> {
    let (old, new) = (old.and_then(Port::of), after.get::<Port>(id));
    let event = |name, port: &Port| {
        let is_apart = name == EventName::Changed && port.hardware.is_some();
        let lane = if is_apart { Lane::Edits } else { Lane::Main };
        Some(((after.object_ref(id), server_of(port)?, lane), (name, port.common.imported)))
    };
    let kept = old.zip(new).filter(|(old, new)| server_of(new) == server_of(old));
    let device = match (old, new) {
        (_, Some(new)) if new.is_bound_hardware() && is_plugged_anew(old, new) => {
            event(EventName::Plugged, new)
        }
        (Some(old), None) => event(EventName::Deleted, old),
        _ => (kept.filter(|(old, new)| old.is_bound_hardware() && !new.is_bound_hardware()))
            .and_then(|it| event(EventName::Unplugged, it.0)),
    };
    let edited = kept.filter(|(old, new)| cached(new) != cached(old));
    edited.and_then(|it| event(EventName::Changed, it.1)).into_iter().chain(device)
}

/// Whether a port of hardware has another server, another host, or a new binding for a migration.
fn is_plugged_anew(old: Option<&Port>, new: &Port) -> bool {
    old.is_none_or(|old| {
        let is_new = |it: &HostBinding| old.inactive.iter().all(|had| had.host != it.host);
        server_of(old) != server_of(new)
            || old.active.host != new.active.host
            || new.inactive.iter().any(is_new)
    })
}

/// The writes that save a change's events, as far as its tenant has room for them.
pub(crate) fn save(
    events: BTreeMap<SavedKey, Caused>,
    change: &Change,
    view: &View,
) -> impl Iterator<Item = GlobalWrite> {
    let mut count = count_of(change.tenant, view);
    let fits = move |(key, _): &(SavedKey, _)| {
        count += 1;
        count <= MAX_PER_TENANT || view.nova_events.contains_key(key)
    };
    events.into_iter().filter(fits).map(|(key, (name, imported))| {
        let saved =
            SavedEvent { name, version: change.head.version, writer: change.head.writer, imported };
        GlobalKey::NovaEvent(key).holding(Some(&saved))
    })
}

fn count_of(tenant: TenantId, view: &View) -> usize {
    view.nova_event_counts.get(&tenant).copied().unwrap_or_default()
}

/// The room that a tenant's events take in the store.
pub(crate) fn bytes_of(tenant: TenantId, view: &View) -> usize {
    count_of(tenant, view) * EVENT_BYTES
}

/// Takes in an event that was saved or deleted.
pub(crate) fn observe(view: &mut View, key: SavedKey, event: Option<SavedEvent>, now: Duration) {
    let old = match event {
        Some(event) => view.nova_events.insert(key, (event, now)),
        None => view.nova_events.remove(&key),
    };
    let tenant = key.0.tenant;
    match count_of(tenant, view) + usize::from(event.is_some()) - usize::from(old.is_some()) {
        0 => view.nova_event_counts.remove(&tenant),
        count => view.nova_event_counts.insert(tenant, count),
    };
}

/// What Nova caches of a port, and does not change itself.
fn cached(port: &Port) -> impl PartialEq {
    let object = &port.object;
    (object.mac, object.up, &object.fixed_ips, object.detail.as_ref().map(|d| &d.floating))
}

/// Deletes the events that have waited for too long, and those that are over their tenant's limit.
/// They go apart: one that is rewritten fails its transaction, and must not keep the old ones alive.
pub(crate) fn sweep(view: &View, now: Duration) -> impl Iterator<Item = Transaction> {
    let events = || view.nova_events.iter();
    let mut counts = BTreeMap::<_, usize>::new();
    let has_excess = view.nova_event_counts.values().any(|&count| count > MAX_PER_TENANT);
    let excess = events().take_while(|_| has_excess).filter(|((port, ..), _)| {
        let count = counts.entry(port.tenant).or_default();
        *count += 1;
        *count > MAX_PER_TENANT
    });
    let expired = events().filter(|(_, (_, seen))| *seen + KEEP_TIME <= now);
    let expired = deletion(view, expired.map(|(key, (saved, _))| (key, saved)));
    expired.into_iter().chain(deletion(view, excess.map(|(key, (saved, _))| (key, saved))))
}

fn deletion<'a>(
    view: &View,
    events: impl Iterator<Item = (&'a SavedKey, &'a SavedEvent)>,
) -> Option<Transaction> {
    let mut transaction = Transaction { basis: view.revision, ..Transaction::default() };
    for (&key, saved) in events.take(MAX_DELETED) {
        transaction.global_guards.push(GlobalKey::NovaEvent(key).holding(Some(saved)));
        transaction.globals.push(GlobalKey::NovaEvent(key).deleted());
    }
    Some(transaction).filter(|transaction| !transaction.globals.is_empty())
}

/// The saved events that Nova has answered, until the store no longer has them.
#[derive(Debug, Default)]
pub(super) struct Delivered(BTreeMap<SavedKey, SavedEvent>);

impl Delivered {
    pub fn add(&mut self, view: &View, key: SavedKey) {
        self.0.extend(view.nova_events.get(&key).map(|&(saved, _)| (key, saved)));
    }

    pub fn cleanup(&mut self, view: &View) -> Option<Transaction> {
        self.0.retain(|key, event| view.nova_events.get(key).is_some_and(|(now, _)| now == event));
        deletion(view, self.0.iter())
    }
}
