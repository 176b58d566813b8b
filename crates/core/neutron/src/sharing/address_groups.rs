//! Copies of address groups. A copy exists while a rule names it, or the copy of a rule does.

use meshgate_model::{Id, ObjectRef};

use crate::{
    Caller, Edit, Guard, Resource, Tenant,
    access::Operation,
    http::Result,
    resources::address_groups::ADDRESS_GROUPS,
    state::{AddressCopy, AddressGroup, Key, Kind},
};

/// This tenant's id for an address group that the caller sees, whichever tenant that is in.
pub fn find(edit: &mut Edit<'_>, caller: &Caller, uuid: &str) -> Result<Id> {
    let owner = edit.owner_of(uuid, Guard::originals);
    let source = owner.object_ref(ADDRESS_GROUPS.find_for(caller, &owner, uuid, Operation::See)?);
    local_id(edit, source).ok_or_else(|| ADDRESS_GROUPS.not_found(uuid))
}

/// Makes a copy, if the group is another tenant's and has none here. `None` if it has been deleted.
pub fn local_id(edit: &mut Edit<'_>, source: ObjectRef) -> Option<Id> {
    if source.tenant == edit.id() {
        return edit.get::<AddressGroup>(source.id).map(|_| source.id);
    }
    // A write that edits, unshares or deletes it meanwhile would not know of this use.
    let others = edit.others(Guard::originals(source.tenant));
    edit.copy_of(source).or_else(|| {
        let copy = copy_of(&others.tenant(source.tenant)?, source)?;
        let id = edit.take_id();
        edit.put(id, copy);
        Some(id)
    })
}

/// Ends a request: deletes the copies that have lost their last rule.
pub fn settle(edit: &mut Edit<'_>) {
    if edit.count(Kind::AddressCopy) == 0 {
        return;
    }
    let named = edit.unsettled().filter_map(|(_, old)| match old? {
        Resource::Rule(rule) => rule.object.remote.addresses(),
        _ => None,
    });
    Vec::from_iter(named).into_iter().for_each(|id| remove_if_unused(edit, id));
}

pub(super) fn remove_if_unused(edit: &mut Edit<'_>, id: Id) {
    if edit.get::<AddressCopy>(id).is_some() && edit.ids(Key::RemoteGroup(id)).next().is_none() {
        edit.remove(id);
    }
}

pub(super) fn is_stale(holder: &Tenant, lender: &Tenant, source: ObjectRef) -> bool {
    let copy = holder.copy_of(source).and_then(|id| holder.get::<AddressCopy>(id));
    copy.zip(lender.get::<AddressGroup>(source.id))
        .is_some_and(|(copy, it)| copy.revision != it.common.revision)
}

/// As for a security group, it needs no guard on the lender.
pub(super) fn refresh(edit: &mut Edit<'_>, lender: &Tenant, source: ObjectRef) {
    if let Some((id, copy)) = edit.copy_of(source).zip(copy_of(lender, source)) {
        edit.put(id, copy);
    }
}

fn copy_of(lender: &Tenant, source: ObjectRef) -> Option<AddressCopy> {
    let AddressGroup { common, object, .. } = lender.get(source.id)?;
    let (revision, object) = (common.revision, object.clone());
    Some(AddressCopy { source, revision, object, ..AddressCopy::default() })
}
