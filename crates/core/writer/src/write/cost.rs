//! What a change costs the store and the relays.

use std::collections::BTreeSet;

use meshgate_model::{Change, GlobalWrite, Id, KEY_OVERHEAD_BYTES, Object, encode_stored};
use meshgate_neutron::{Tenant, state::Port};

use crate::View;

/// What a change adds to the store until its history is compacted. `after` is the tenant with it.
pub(crate) fn bytes_of_change(change: &Change, after: &Tenant) -> usize {
    let records = change.records.iter().map(|&(id, _)| after.bytes_to_write(id));
    // The head, and the key that every transaction puts.
    2 * KEY_OVERHEAD_BYTES + records.sum::<usize>()
}

pub(crate) fn bytes_of_globals(globals: &[GlobalWrite]) -> usize {
    globals.iter().map(|(_, value)| KEY_OVERHEAD_BYTES + value.as_ref().map_or(0, Vec::len)).sum()
}

/// What each of the tenant's hosts is sent because `id` was written.
pub(super) fn bytes_to_each_host(id: Id, before: &Tenant, after: &Tenant) -> usize {
    let [old, new] = [before, after].map(|tenant| {
        let mut object = tenant.resource(id)?.object()?;
        if let Object::Port(port) = &mut object {
            port.strip_detail();
        }
        Some(object)
    });
    if old == new { 0 } else { size_of::<Id>() + new.map_or(0, |new| encode_stored(&new).len()) }
}

/// What a port's own hosts and every gateway are sent beyond that. They take in all of its forwards
/// again, whatever in the port has changed.
pub(super) fn bytes_of_detail(id: Id, before: &Tenant, after: &Tenant) -> usize {
    let [old, new] = [before, after].map(|it| it.get::<Port>(id).map(|port| &port.object));
    let detail = new.filter(|_| old != new).and_then(|port| port.detail.as_deref());
    detail.map_or(0, |detail| encode_stored(detail).len())
}

/// How many hosts are sent the copies of the groups among `ids`.
pub(super) fn hosts_of_copies(ids: &BTreeSet<Id>, lender: &Tenant, view: &View) -> usize {
    let ids = ids.iter().take_while(|_| lender.is_lender());
    let holders = BTreeSet::from_iter(ids.flat_map(|&id| view.ties.holders(lender.object_ref(id))));
    holders.into_iter().filter_map(|id| view.tenant(id)).map(Tenant::hosts).sum()
}
