//! Every resource of the cloud, by each attribute that lists are commonly filtered or sorted by.
//!
//! A key is a kind, a [`Column`] and a value. So one sorted set finds the resources that have a value, which come in
//! the default order of a list, and gives a column's values in their order. Only lists read it, and no write does.

mod build;
mod columns;
mod matches;
mod postings;

use std::collections::BTreeSet;

pub use build::{OneByOne, Workers};
pub(crate) use columns::Column;
pub(crate) use matches::{Matches, Sieve};
use meshgate_model::{Id, ObjectRef, TenantId};
use postings::Postings;
pub(crate) use postings::{Key, Place};

use crate::{
    Tenant,
    state::{Kind, implied},
};

/// The resources of all tenants, indexed for lists. A clone is cheap and is unaffected by later edits.
#[derive(Clone, Debug, Default)]
pub struct Catalog(Postings);

impl PartialEq for Catalog {
    fn eq(&self, other: &Self) -> bool {
        self.0.entries().eq(other.0.entries())
    }
}

pub(crate) fn place_of(object: ObjectRef) -> Place {
    Place::from(object.tenant.0) << 64 | Place::from(object.id.0)
}

pub(crate) fn object_at(place: Place) -> ObjectRef {
    ObjectRef { tenant: TenantId((place >> 64) as u64), id: Id(place as u64) }
}

fn key(kind: Kind, column: Column, value: &[u8]) -> Key {
    let mut key = Key::from_slice(&[kind as u8, column as u8]);
    key.extend_from_slice(value);
    key
}

/// The bytes of a key before its value.
const PREFIX: usize = 2;

/// A resource's value of a column in which it has only one.
pub(crate) fn value_of(tenant: &Tenant, id: Id, wanted: Column) -> Key {
    let mut found = Key::new();
    if let Some(resource) = tenant.resource(id) {
        columns::values(tenant, (id, resource), &mut |column, value| {
            if column == wanted {
                found = Key::from_slice(value);
            }
        });
    }
    found
}

fn keys_of(tenant: &Tenant, id: Id, only_standard: bool) -> Vec<Key> {
    let mut keys = Vec::with_capacity(2 * Column::COUNT);
    if let Some(resource) = tenant.resource(id) {
        let kind = columns::listed_as(resource);
        let give = &mut |column, value: &[u8]| keys.push(key(kind, column, value));
        match only_standard {
            true => columns::standard_values(tenant, (id, resource), give),
            false => columns::values(tenant, (id, resource), give),
        }
    }
    keys.sort_unstable();
    keys
}

impl Catalog {
    /// Follows a tenant from one state to another. What the two share is skipped unread.
    pub fn update(&mut self, old: Option<&Tenant>, new: &Tenant) {
        if new.id() == TenantId::FLEET {
            return;
        }
        let blank = Tenant::new(new.id());
        let old = old.unwrap_or(&blank);
        let mut ids = BTreeSet::from_iter(new.differences(old));
        let dependant = |&id: &Id| columns::dependant(id, old.resource(id), new.resource(id));
        let dependants = BTreeSet::from_iter(ids.iter().filter_map(dependant));
        ids.extend(&dependants);
        if old.head().project != new.head().project {
            ids.extend(old.resources().map(|it| it.0));
        }
        for id in ids {
            // A router's port changes with each edit of that router, and may have thousands of addresses.
            let is_standard = implied::is_counterpart(id)
                && !dependants.contains(&id)
                && [old, new].iter().all(|it| it.get::<implied::ServicePort>(id).is_some());
            let (before, after) = (keys_of(old, id, is_standard), keys_of(new, id, is_standard));
            let place = place_of(new.object_ref(id));
            for key in before.iter().filter(|it| after.binary_search(it).is_err()) {
                self.0.remove(key, place);
            }
            for key in after.iter().filter(|it| before.binary_search(it).is_err()) {
                self.0.insert(key, place);
            }
        }
    }

    /// The resources of a kind that have this value.
    pub(crate) fn having(&self, kind: Kind, column: Column, value: &[u8]) -> Matches<'_> {
        Matches::run(&self.0, key(kind, column, value))
    }

    /// A column's values from `first` up to and including `last`, with the places that have each. A value may come in
    /// several parts.
    pub(crate) fn scan(
        &self,
        (kind, column): (Kind, Column),
        (first, last): (Option<&[u8]>, Option<&[u8]>),
    ) -> impl DoubleEndedIterator<Item = (&[u8], &[Place])> + use<'_> {
        let end = match last {
            Some(last) => key(kind, column, &[last, &[0]].concat()),
            None => Key::from_slice(&[kind as u8, column as u8 + 1]),
        };
        let runs = self.0.runs(key(kind, column, first.unwrap_or_default()), end);
        runs.map(|(key, places)| (&key[PREFIX..], places))
    }
}
