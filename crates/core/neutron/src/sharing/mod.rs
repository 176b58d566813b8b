//! Keeps copies of one tenant's security groups, address groups, floating IPs and QoS policies in another.
//!
//! A host decides a packet from one tenant at one version. So a port is stored in the tenant of its network,
//! the *holder*, with a copy of whatever it uses of another tenant, the *lender*. A write changes only the
//! source. The copy is then [stale](is_stale), which any API server can see in the store and mend by a
//! [`refresh`]. docs/internals/sharing.md has the whole protocol.

pub(crate) mod address_groups;
pub(crate) mod floating;
pub(crate) mod groups;
pub(crate) mod logs;
pub(crate) mod qos;
pub(crate) mod recalls;

pub use floating::has_lost_its_port;
use meshgate_model::ObjectRef;
pub use recalls::is_recalled;

use crate::{
    Caller, Edit, Error, Guard, Tenant,
    access::{Operation, authorize},
    directory,
    http::Result,
    resources::COLLECTIONS,
    state::{GroupCopy, Key, Lender, RuleCopy},
};

/// Whether `holder` has another copy of `source` than it should, or lacks one. `lender` is the tenant of `source`.
pub fn is_stale(holder: &Tenant, lender: &Tenant, source: ObjectRef) -> bool {
    groups::is_stale(holder, lender, source)
        || floating::is_stale(holder, lender, source)
        || address_groups::is_stale(holder, lender, source)
        || qos::is_stale(holder, lender, source)
        || recalls::is_stale(holder, lender, source)
}

/// Brings this tenant's copy of `source` up to date. In the lender itself, it releases the address of a
/// deleted floating IP that has no copy left, deletes one that is recalled, or has one forget a port that is gone.
pub fn refresh(edit: &mut Edit<'_>, source: ObjectRef) {
    if source.tenant == edit.id() {
        floating::forget_lost_port(edit, source.id);
        floating::release_if_unused(edit, source.id);
        recalls::obey(edit, source.id);
    } else if let Some(lender) = edit.others(Guard::Refresh).tenant(source.tenant) {
        groups::refresh(edit, &lender, source);
        floating::refresh(edit, &lender, source);
        address_groups::refresh(edit, &lender, source);
        qos::refresh(edit, &lender, source);
        recalls::refresh(edit, &lender, source);
    }
}

/// Ends a write: deletes the copies that it has left without a user.
pub(crate) fn settle(edit: &mut Edit<'_>) -> Result<()> {
    floating::settle(edit)?;
    groups::settle(edit)?;
    qos::settle(edit);
    address_groups::settle(edit);
    Ok(())
}

/// Fails if a request has made a copy from a tenant that is no lender. That tenant's writes would guard nothing.
pub(crate) fn require_lenders(edit: &Edit<'_>) -> Result<()> {
    let new = edit.written().take_while(|_| !edit.guests.is_empty()).filter(|it| it.1.is_none());
    let mut sources =
        new.filter_map(|(id, _)| edit.get::<GroupCopy>(id)).filter(|it| is_named_here(edit, it));
    let is_ready = sources
        .all(|it| edit.tenant(it.source.tenant, Guard::Needless).is_some_and(|it| it.is_lender()));
    is_ready.then_some(()).ok_or_else(groups::not_ready)
}

/// Whether the request has named it itself, and not by way of another tenant's rule.
fn is_named_here(holder: &Tenant, copy: &GroupCopy) -> bool {
    holder
        .copy_of(copy.source)
        .is_some_and(|id| holder.find::<RuleCopy>(Key::RemoteGroup(id)).next().is_none())
}

/// Lets other tenants make copies of this one's resources, once this write is saved.
pub(crate) fn become_lender(edit: &mut Edit<'_>) {
    if !edit.is_lender() {
        let id = edit.take_id();
        edit.put(id, Lender::default());
    }
}

/// Most resources can name only those of their own tenant. If the caller sees the one that was not found,
/// this says so in place of the 404.
pub(crate) fn explain(edit: &Edit<'_>, caller: &Caller, error: Error) -> Error {
    let Some(uuid) = error.missing.map(|it| it.to_string()) else { return error };
    let owner = edit.owner_of(&uuid, |_| Guard::Needless);
    let seen = directory::locate_in(&owner, &uuid).filter(|&id| {
        owner.id() != edit.id() && authorize(caller, &owner, id, Operation::See).is_ok()
    });
    let kind = seen.and_then(|id| owner.resource(id)).map(|it| it.kind());
    let is_it =
        |it: &&&crate::resources::Collection| Some(it.kind) == kind && it.missing == error.kind;
    let Some(of) = COLLECTIONS.iter().find(is_it) else { return error };
    let message = format!(
        "{} {uuid} is a part of another project's networking, and cannot be used here. A router or a \
         port forwarding works only on networks that its own project owns. A load balancer's VIP and \
         members, and the ports that one request makes, must be on the networks of one owner.",
        of.title
    );
    Error::new(400, "BadRequest", message)
}
