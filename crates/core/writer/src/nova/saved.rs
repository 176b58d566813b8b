//! Events that are saved in the same transaction as the write that causes them, and deleted once
//! Nova has them. Nothing else would tell a server that starts later of a port that is gone.
//!
//! Creating or binding a port saves none, so a boot costs the store nothing more.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::{Change, GlobalWrite, Id, ObjectRef, Transaction, Version};
use meshgate_neutron::{Tenant, state::Port};
use meshgate_schema::Schema;
use uuid::Uuid;

use super::{EventName, server_of};
use crate::{View, global::GlobalKey};

/// An event that no server has delivered by then is deleted, as all are in a cloud without Nova.
const KEEP_TIME: Duration = Duration::from_secs(3600);
/// A tenant's events beyond this many are deleted unsent.
const MAX_PER_TENANT: usize = 10_000;
/// How many events one transaction deletes.
const MAX_DELETED: usize = 1000;

/// A port, and the server that is to hear of it.
pub(crate) type SavedKey = (ObjectRef, Uuid);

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
}

/// The events that a change causes, as far as its tenant has room for them.
pub(crate) fn caused_by(
    change: &Change,
    before: &Tenant,
    after: &Tenant,
    view: &View,
) -> Vec<GlobalWrite> {
    let event = |&(id, _): &(_, _)| {
        let old = before.get::<Port>(id)?;
        let server = server_of(old)?;
        let name = match after.get::<Port>(id) {
            None => EventName::Deleted,
            Some(new) if server_of(new) == Some(server) && cached(new) != cached(old) => {
                EventName::Changed
            }
            Some(_) => return None,
        };
        let saved = SavedEvent { name, version: change.head.version, writer: change.head.writer };
        Some(GlobalKey::NovaEvent((before.object_ref(id), server)).holding(Some(&saved)))
    };
    let mut events: Vec<_> = change.records.iter().filter_map(event).collect();
    if !events.is_empty() {
        let key = |id, server| (before.object_ref(Id(id)), server);
        let own = view.nova_events.range(key(0, Uuid::nil())..=key(u64::MAX, Uuid::max()));
        events.truncate(MAX_PER_TENANT - own.take(MAX_PER_TENANT).count());
    }
    events
}

/// What Nova caches of a port, and does not change itself.
fn cached(port: &Port) -> impl PartialEq {
    let object = &port.object;
    (object.mac, object.up, &object.fixed_ips, object.detail.as_ref().map(|d| &d.floating))
}

/// Deletes the events that have waited for too long, or that are over their tenant's limit.
pub(crate) fn sweep(view: &View, now: Duration) -> Option<Transaction> {
    let mut counts = BTreeMap::<_, usize>::new();
    let excess = view.nova_events.iter().filter(|((port, _), (_, seen))| {
        let count = counts.entry(port.tenant).or_default();
        *count += 1;
        *count > MAX_PER_TENANT || *seen + KEEP_TIME <= now
    });
    deletion(view, excess.map(|(key, (saved, _))| (key, saved)))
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
