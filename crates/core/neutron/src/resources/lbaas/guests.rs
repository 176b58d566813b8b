//! Load balancers on another project's network.
//!
//! Like a port, one is stored in the network's tenant and names its own project, as do all its parts.

use meshgate_model::Id;

use super::{balancers, children};
use crate::{
    Caller, Edit, Error,
    access::Operation,
    http::{Field, Result},
    resources::{Call, Collection},
    state::{Common, Kind, lbaas::Balancer},
};

/// The resource of this tenant that a field names, if the caller sees it.
pub(super) fn find(
    edit: &Edit<'_>,
    of: &Collection,
    call: Call<'_>,
    field: Field<'_>,
) -> Result<Id> {
    of.find_for(call.caller, edit, Collection::uuid_text(field)?, Operation::See)
}

/// Gives a new resource the project of its `parent`.
pub(super) fn inherit(
    edit: &Edit<'_>,
    parent: Id,
    common: Common,
    call: Call<'_>,
) -> Result<Common> {
    let project = edit
        .resource(parent)
        .and_then(|it| it.common())
        .map(|it| it.project.clone())
        .unwrap_or_default();
    let is_chosen = !call.caller.is_admin()
        || ["project_id", "tenant_id"].iter().any(|it| call.fields.filled(it).is_some());
    if is_chosen && common.project != project || edit.is_implied(parent) {
        let message =
            format!("{} is another project's, a router's or a floating IP's", edit.uuid(parent));
        return Err(Error::bad_request(message));
    }
    Ok(Common { project, ..common })
}

/// A network's owner may delete any guest's port, or a guest could keep a share for ever. A VIP's takes its load balancer along.
pub fn evict(edit: &mut Edit<'_>, port: Id, caller: &Caller) -> Result<()> {
    let is_eviction =
        edit.head().project == caller.project && edit.project_of(port) != caller.project;
    let Some(&id) =
        children(edit, port, Kind::Balancer).first().filter(|_| is_eviction && !caller.is_admin())
    else {
        return Ok(());
    };
    edit.put(id, Balancer { owns_port: false, ..edit.copy(id)? });
    balancers::delete_with_parts(edit, id, caller)
}
