//! Copies of QoS policies. A copy exists while any resource has it.

use meshgate_model::{Id, ObjectRef};

use crate::{
    Caller, Edit, Guard, Tenant,
    access::Operation,
    http::Result,
    resources::qos::POLICIES,
    state::{Key, Kind, QosCopy, QosPolicy},
};

/// This tenant's id for a policy that the caller sees, whichever tenant that is in.
pub fn find(edit: &mut Edit<'_>, caller: &Caller, uuid: &str) -> Result<Id> {
    let owner = edit.owner_of(uuid, Guard::originals);
    let source = owner.object_ref(POLICIES.find_for(caller, &owner, uuid, Operation::See)?);
    local_id(edit, source).ok_or_else(|| POLICIES.not_found(uuid))
}

/// Makes a copy, if the policy is another tenant's. `None` if it has been deleted.
pub fn local_id(edit: &mut Edit<'_>, source: ObjectRef) -> Option<Id> {
    // A write that edits, unshares or deletes it meanwhile would not know of this use.
    let copy = copy_of(&*edit.tenant(source.tenant, Guard::originals(source.tenant))?, source)?;
    if source.tenant == edit.id() {
        return Some(source.id);
    }
    let id = edit.copy_of(source).unwrap_or_else(|| edit.take_id());
    edit.put(id, copy);
    Some(id)
}

/// The resources that have been given a policy, or a copy.
pub fn users(tenant: &Tenant, policy: Id) -> impl Iterator<Item = Id> {
    let kinds = [Kind::Network, Kind::Port, Kind::Router, Kind::FloatingIp, Kind::FloatingCopy];
    kinds.into_iter().flat_map(move |it| tenant.ids(Key::Names(policy, it)))
}

/// The first result of `check` on a user of this tenant's policy, in any tenant. A user's copy is left out.
pub fn find_user<T>(
    edit: &Edit<'_>,
    policy: Id,
    check: impl Fn(&Tenant, Id) -> Option<T>,
) -> Option<T> {
    let source = edit.object_ref(policy);
    let search = |tenant: &Tenant, id| {
        users(tenant, id)
            .filter(|&it| tenant.original(it).tenant == tenant.id())
            .find_map(|user| check(tenant, user))
    };
    search(edit, policy)
        .or_else(|| edit.holders(policy).iter().find_map(|it| search(it, it.copy_of(source)?)))
}

/// Ends a request: deletes the copies that have lost their last user.
pub fn settle(edit: &mut Edit<'_>) {
    if edit.count(Kind::QosCopy) == 0 {
        return;
    }
    for id in Vec::from_iter(edit.unsettled().filter_map(|(_, old)| old?.qos_policy())) {
        if edit.get::<QosCopy>(id).is_some() && users(edit, id).next().is_none() {
            edit.remove(id);
        }
    }
}

pub(super) fn is_stale(holder: &Tenant, lender: &Tenant, source: ObjectRef) -> bool {
    let copy = holder.copy_of(source).and_then(|id| holder.get::<QosCopy>(id));
    copy.zip(lender.get::<QosPolicy>(source.id))
        .is_some_and(|(copy, it)| copy.revision != it.common.revision)
}

/// As for a group, it needs no guard on the lender.
pub(super) fn refresh(edit: &mut Edit<'_>, lender: &Tenant, source: ObjectRef) {
    if let Some((id, copy)) = edit.copy_of(source).zip(copy_of(lender, source)) {
        edit.put(id, copy);
    }
}

fn copy_of(lender: &Tenant, source: ObjectRef) -> Option<QosCopy> {
    let QosPolicy { common, object, .. } = lender.get(source.id)?;
    Some(QosCopy {
        source,
        revision: common.revision,
        object: object.clone(),
        ..QosCopy::default()
    })
}
