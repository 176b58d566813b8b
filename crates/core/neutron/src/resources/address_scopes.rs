//! Address scopes: sets of subnet pools that never overlap. As with OVN, they change no packet's way.

use meshgate_model::{Format, Id, ObjectRef};
use serde_json::{Value, json};

use super::{Call, Collection, View, rbac};
use crate::{
    Caller, Edit, Error,
    access::Operation,
    http::{Field, Result},
    state::{
        Access, AddressScope, Common, EVERYONE, Key, Kind, Policy, Stored, SubnetPool,
        numbers::overlap,
    },
};

pub static ADDRESS_SCOPES: Collection = Collection {
    kind: Kind::AddressScope,
    path: "address-scopes",
    plural: "address_scopes",
    singular: "address_scope",
    title: "Address scope",
    missing: "AddressScopeNotFound",
    fixed: &["ip_version"],
    editable: &["name", "shared"],
    computed: &[],
    parent: None,
    embeds: &[],
    actions: &[],
    extensions: &[("address-scope", "Address scopes")],
    since: Format::THIRD,
    nested: None,
    create,
    update: Some(update),
    delete,
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let ip_version = call.fields.require("ip_version")?.ip_version()?;
    edit.put(id, AddressScope { common, ip_version, ..AddressScope::default() });
    let is_shared = call.fields.optional("shared", Field::boolean)? == Some(true);
    if is_shared { update(edit, id, call) } else { Ok(()) }
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let Some(is_shared) = call.fields.optional("shared", Field::boolean)? else { return Ok(()) };
    call.caller.require_admin("Sharing an address scope")?;
    if edit.grants(id, Access::Shared, EVERYONE) && !is_shared {
        let refusal = Error::invalid("shared", "Shared address scope can't be unshared");
        return Err(refusal.named("AddressScopeUpdateError"));
    }
    rbac::assign_shared(edit, id, call)
}

/// Applies a pool's `address_scope_id`, and checks its prefixes against the scope's other pools.
pub(super) fn assign(
    edit: &mut Edit<'_>,
    id: Id,
    pool: &mut SubnetPool,
    call: Call<'_>,
) -> Result<()> {
    let text = match call.fields.get("address_scope_id") {
        Some(_) => {
            call.fields.optional("address_scope_id", Collection::uuid_text)?.map(String::from)
        }
        None => pool.scope.map(|it| edit.uuid_of(it).to_string()),
    };
    pool.scope = None;
    let Some(text) = text else { return Ok(()) };
    let foreign = edit.locate(&text).map(|it| it.tenant).filter(|&it| it != edit.id());
    let owner = foreign
        .and_then(|it| edit.lock_pools().tenant(it))
        .unwrap_or_else(|| crate::Tenant::clone(edit));
    let at =
        owner.object_ref(ADDRESS_SCOPES.find_for(call.caller, &owner, &text, Operation::See)?);
    let grants = |project: &str| {
        project == owner.head().project || owner.grants(at.id, Access::Shared, project)
    };
    let scope = owner.get::<AddressScope>(at.id).filter(|_| grants(&edit.head().project));
    let scope = scope.cloned().ok_or_else(|| ADDRESS_SCOPES.not_found(&text))?;
    // Or a member could take any prefix away from the operator's pools.
    if grants(EVERYONE) && !call.caller.is_admin() {
        let refusal = Error::invalid(
            "address_scope_id",
            "Only an admin may edit the pools of a shared scope",
        );
        return Err(refusal.named("IllegalSubnetPoolAssociationToAddressScope"));
    }
    if scope.ip_version != pool.ip_version() {
        let refusal = Error::invalid("address_scope_id", "The scope has another ip_version");
        return Err(refusal.named("IllegalSubnetPoolIpVersionAssociationToAddressScope"));
    }
    if !edit.naming::<Policy>(id).all(|(_, it)| it.target == EVERYONE || grants(&it.target)) {
        return Err(unshared_scope());
    }
    let is_shared = rbac::has_any(&owner, at.id);
    let others = parts_of::<SubnetPool>(edit, at, is_shared);
    let mut taken =
        others.iter().filter(|it| it.0 != edit.object_ref(id)).flat_map(|it| &it.1.prefixes);
    if taken.any(|&other| pool.prefixes.iter().any(|&own| overlap(own, other))) {
        let message = "Failed to associate address scope: subnetpools within an address scope must \
                       have unique prefixes.";
        return Err(Error::conflict("AddressScopePrefixConflict", message));
    }
    pool.scope = Some(at);
    Ok(())
}

pub(super) fn unshared_scope() -> Error {
    let reason =
        "The address scope must be shared with each project that the subnet pool is shared with";
    Error::invalid("address_scope_id", reason).named("InvalidInput")
}

/// The pools of a scope, or the subnets of a shared pool. If that `is_shared`, they are those of every tenant,
/// and the write is saved only if none has come meanwhile.
pub(super) fn parts_of<T: Stored>(
    edit: &mut Edit<'_>,
    whole: ObjectRef,
    is_shared: bool,
) -> Vec<(ObjectRef, T)> {
    let others = if is_shared { edit.lock_pools().tenants() } else { Vec::new() };
    let tenants = edit.with_others(others);
    let parts = tenants.iter().flat_map(|tenant| {
        tenant.find::<T>(Key::PartOf(whole)).map(|(id, part)| (tenant.object_ref(id), part.clone()))
    });
    parts.collect()
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    if !parts_of::<SubnetPool>(edit, edit.object_ref(id), rbac::has_any(edit, id)).is_empty() {
        let message = format!("Address scope {} still has subnet pools.", edit.uuid(id));
        return Err(Error::conflict("AddressScopeInUse", message));
    }
    rbac::remove_all(edit, id, None);
    edit.remove(id);
    Ok(())
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let scope = view.tenant.get::<AddressScope>(id)?;
    Some(json!({"ip_version": scope.ip_version, "shared": rbac::show_shared(view, id)}))
}
