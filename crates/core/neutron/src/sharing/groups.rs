//! Copies of security groups. A copy exists while a port, a rule or a log names it, and has rules while a port does.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{self as model, Id, ObjectRef, Remote};

use super::address_groups;
use crate::{
    Caller, Edit, Error, Guard, Resource, Tenant,
    access::Operation,
    http::Result,
    resources::{
        groups::{self, GROUPS},
        ports::security,
    },
    state::{Group, GroupCopy, Key, Kind, Rule, RuleCopy},
};

/// This tenant's id for a group that the caller sees, whichever tenant that is in.
pub fn find(edit: &mut Edit<'_>, caller: &Caller, uuid: &str) -> Result<Id> {
    // Its owner may be taking the share away. The caller's own group is guarded once its rules are copied.
    let home = crate::directory::tenant_id(&caller.project);
    let guard = |it| if it == home { Guard::Refresh } else { Guard::originals(it) };
    let owner = edit.owner_of(uuid, guard);
    let source = owner.object_ref(GROUPS.find_for(caller, &owner, uuid, Operation::See)?);
    Ok(local_id(edit, source))
}

/// Makes a copy without rules, if the group is another tenant's and has none here.
pub fn local_id(edit: &mut Edit<'_>, source: ObjectRef) -> Id {
    if source.tenant == edit.id() {
        return source.id;
    }
    edit.copy_of(source).unwrap_or_else(|| {
        let id = edit.take_id();
        edit.put(id, GroupCopy { source, ..GroupCopy::default() });
        id
    })
}

/// Whether a port is in a group, or in a copy.
pub fn has_ports(tenant: &Tenant, group: Id) -> bool {
    tenant.ids(Key::Names(group, Kind::Port)).next().is_some()
}

/// Whether a tenant has ports in another's group.
pub fn is_used_in(holder: &Tenant, group: ObjectRef) -> bool {
    holder.copy_of(group).is_some_and(|copy| has_ports(holder, copy))
}

/// Ends a request: fills the copies that have got their first port, and empties those that have lost their last.
pub fn settle(edit: &mut Edit<'_>) -> Result<()> {
    if edit.count(Kind::GroupCopy) == 0 {
        return Ok(());
    }
    let mut named = BTreeSet::new();
    for resource in edit.unsettled().flat_map(|(id, old)| old.into_iter().chain(edit.resource(id)))
    {
        match resource {
            Resource::Port(port) => {
                named.extend(security::as_given(port).object.groups.iter().copied())
            }
            Resource::Rule(rule) => named.extend(rule.object.remote.group()),
            Resource::Log(log) => named.extend(log.object.group),
            _ => {}
        }
    }
    for id in named {
        let Some(&GroupCopy { source, revision, .. }) = edit.get(id) else { continue };
        if !has_ports(edit, id) {
            set_rules(edit, id, source, None);
        } else if revision.is_none() {
            // A write that deletes a rule meanwhile would find no copy to wait for.
            let lender = edit.others(Guard::originals(source.tenant)).tenant(source.tenant);
            let lender = lender.filter(Tenant::is_lender).ok_or_else(not_ready)?;
            set_rules(edit, id, source, Some(&lender));
        }
    }
    Ok(())
}

/// For a request whose [first writes](crate::Request::first_writes) were chosen just before its network was shared.
pub fn not_ready() -> Error {
    Error::unavailable("The project's security groups cannot be copied yet. Try again.")
}

pub(super) fn is_stale(holder: &Tenant, lender: &Tenant, source: ObjectRef) -> bool {
    let Some(copy) = holder.copy_of(source).and_then(|id| holder.get::<GroupCopy>(id)) else {
        return false;
    };
    let is_newer = |group: &Group| copy.revision.is_some_and(|it| it != group.common.revision);
    lender.get(source.id).is_none_or(is_newer)
}

/// It needs no guard on the lender. Whoever changes the group again refreshes this copy too, and only
/// one of two writes to a version of this tenant is saved.
pub(super) fn refresh(edit: &mut Edit<'_>, lender: &Tenant, source: ObjectRef) {
    let Some(id) = edit.copy_of(source).filter(|_| is_stale(edit, lender, source)) else { return };
    let exists = lender.get::<Group>(source.id).is_some();
    if !exists {
        groups::remove_rules_about(edit, id);
        crate::resources::logs::remove_those_of(edit, id);
    }
    set_rules(edit, id, source, exists.then_some(lender));
}

/// Gives a copy the rules that its source has in `lender`, or none. Rules are never edited, so those that it has stay.
fn set_rules(edit: &mut Edit<'_>, id: Id, source: ObjectRef, lender: Option<&Tenant>) {
    let held = edit.naming::<RuleCopy>(id).map(|(id, it)| (it.source, (id, it.object.remote)));
    let mut unwanted = BTreeMap::from_iter(held);
    if let Some(lender) = lender {
        for (rule, Rule { object, .. }) in lender.naming(source.id) {
            if unwanted.remove(&rule).is_none()
                && let Some(remote) = local_remote(edit, lender, object.remote)
            {
                let (copy, object) =
                    (edit.take_id(), model::Rule { group: id, remote, ..object.clone() });
                edit.put(
                    copy,
                    RuleCopy { source: rule, lender: lender.id(), object, ..RuleCopy::default() },
                );
            }
        }
    }
    super::logs::copy(edit, id, source.id, lender);
    let revision = lender.and_then(|it| it.get::<Group>(source.id)).map(|it| it.common.revision);
    edit.put(id, GroupCopy { source, revision, ..GroupCopy::default() });
    unwanted.values().for_each(|&(rule, _)| edit.remove(rule));
    for addresses in unwanted.values().filter_map(|(_, remote)| remote.addresses()) {
        address_groups::remove_if_unused(edit, addresses);
    }
    for group in unwanted.values().filter_map(|(_, remote)| remote.group()).chain([id]) {
        let keys = [Key::RemoteGroup(group), Key::Names(group, Kind::Log)];
        let is_named =
            has_ports(edit, group) || keys.iter().any(|&it| edit.ids(it).next().is_some());
        if !is_named && edit.get::<GroupCopy>(group).is_some() {
            edit.remove(group);
        }
    }
}

/// `None` for a third tenant's group that has just been deleted. Its rule is about to go too.
fn local_remote(edit: &mut Edit<'_>, lender: &Tenant, remote: Remote) -> Option<Remote> {
    if let Some(id) = remote.addresses() {
        return address_groups::local_id(edit, lender.original(id)).map(Remote::Addresses);
    }
    let Some(source) = remote.group().map(|id| lender.original(id)) else { return Some(remote) };
    edit.tenant(source.tenant, Guard::Refresh)?.get::<Group>(source.id)?;
    Some(Remote::Group(local_id(edit, source)))
}
