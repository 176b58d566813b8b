//! Copies of firewall logs. They are a part of a group's copy, as its rules are.

use std::collections::BTreeMap;

use meshgate_model::{self as model, Id};

use crate::{
    Edit, Tenant,
    state::{Key, Kind, Log, LogCopy},
};

/// Gives the copy `id` of the lender's `group` the logs that select that group. Without a lender it gets none.
pub(super) fn copy(edit: &mut Edit<'_>, id: Id, group: Id, lender: Option<&Tenant>) {
    let held = edit.naming::<LogCopy>(id).map(|(id, it)| (it.object.shown_as, id));
    let mut unwanted = BTreeMap::from_iter(held);
    if let Some(lender) = lender {
        let selects = |it: &model::Log| it.port.is_none() && it.group.is_none_or(|it| it == group);
        for (source, log) in lender.all::<Log>().filter(|it| selects(&it.1.object)) {
            let shown_as = Some(lender.uuid(source));
            let copy = unwanted.remove(&shown_as).unwrap_or_else(|| edit.take_id());
            let object = model::Log { group: Some(id), shown_as, ..log.object.clone() };
            edit.put(copy, LogCopy { lender: lender.id(), object, ..LogCopy::default() });
        }
    }
    unwanted.into_values().for_each(|it| edit.remove(it));
}

/// The groups whose copies have this log, and so are stale once it is made, edited or deleted.
pub fn groups_with(lender: &Tenant, log: &model::Log) -> Vec<Id> {
    if !lender.is_lender() || log.port.is_some() {
        return Vec::new();
    }
    log.group.map_or_else(|| lender.ids(Key::Kind(Kind::Group)).collect(), |it| vec![it])
}
