//! RBAC policies: which other projects may use a network, a security or address group, a subnet pool, an address scope or a QoS policy.

mod users;

use meshgate_model::{Format, Id};
use serde_json::{Value, json};

use super::{
    Call, Collection, View,
    address_groups::ADDRESS_GROUPS,
    address_scopes::ADDRESS_SCOPES,
    groups::GROUPS,
    networks::{self, NETWORKS},
    subnet_pools::{self, SUBNET_POOLS},
};
use crate::{
    Caller, Edit, Error, Guard,
    access::Operation,
    http::{Field, Result},
    state::{Access, Common, EVERYONE, Key, Kind, Network, Policy},
};

pub static POLICIES: Collection = Collection {
    kind: Kind::Policy,
    path: "rbac-policies",
    plural: "rbac_policies",
    singular: "rbac_policy",
    title: "RBAC policy",
    missing: "RbacPolicyNotFound",
    fixed: &["object_type", "object_id", "action"],
    editable: &["target_tenant", "target_project"],
    computed: &[],
    parent: Some("object_id"),
    embeds: &[],
    actions: &[],
    extensions: &[
        ("rbac-policies", "Networks can be shared with chosen projects"),
        ("rbac-address-scope", "Address scopes can be shared with chosen projects"),
        ("rbac-security-groups", "Security groups can be shared with chosen projects"),
        ("rbac-subnetpool", "Subnet pools can be shared with chosen projects"),
        ("security-groups-shared-filtering", "A security group shows whether it is shared"),
    ],
    since: Format::THIRD,
    nested: None,
    create,
    update: Some(update),
    delete,
    show,
};

pub static SHAREABLE: [&Collection; 6] =
    [&NETWORKS, &GROUPS, &ADDRESS_GROUPS, &SUBNET_POOLS, &ADDRESS_SCOPES, &super::qos::POLICIES];
const ACTIONS: [(&str, Access); 2] =
    [("access_as_shared", Access::Shared), ("access_as_external", Access::External)];

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let (kind, action) = (call.fields.require("object_type")?, call.fields.require("action")?);
    let of = SHAREABLE.iter().find(|it| kind.value == object_type(it));
    let of = of.ok_or_else(|| {
        kind.is_not(
            "network, security_group, address_group, subnetpool, address_scope or qos_policy",
        )
    })?;
    let actions = &ACTIONS[..if of.kind == Kind::Network { 2 } else { 1 }];
    let &(_, access) = actions.iter().find(|it| action.value == it.0).ok_or_else(|| {
        action.is_not(format_args!("an action for a {}", of.singular)).named("InvalidActionForType")
    })?;
    let target = read_target(call)?;

    let uuid = Collection::uuid_text(call.fields.require("object_id")?)?;
    let owner = edit.owner_of(uuid, |_| Guard::Needless);
    of.find_for(call.caller, &owner, uuid, Operation::See)?;
    require_owner(call.caller, &owner.head().project)?;
    let resource = of.find_for(call.caller, edit, uuid, Operation::Change)?;
    if access == Access::External {
        // Gateways announce an external network's addresses, whoever may use them.
        call.caller.require_admin("Making a network external")?;
        if !edit.copy::<Network>(resource)?.external {
            store_policies(edit, resource)?;
            networks::set_external(edit, resource, true, call.caller)?;
        }
    }
    put(edit, id, Policy { common, resource, target, access, ..Policy::default() })
}

fn object_type(of: &Collection) -> &'static str {
    if of.kind == Kind::QosPolicy { "qos_policy" } else { of.singular }
}

fn require_owner(caller: &Caller, project: &str) -> Result<()> {
    if caller.is_admin() || caller.project == project {
        return Ok(());
    }
    let message = "Only admins can manipulate policies on objects they do not own.";
    Err(Error::new(400, "InvalidInput", message))
}

fn read_target(call: Call<'_>) -> Result<String> {
    let field = call
        .fields
        .given("target_project")
        .map_or_else(|| call.fields.require("target_tenant"), Ok)?;
    match field.str()? {
        "" => return Err(field.is_not("a project's id or *")),
        EVERYONE => call.caller.require_admin("Sharing with every project")?,
        _ => {}
    }
    field.text()
}

fn put(edit: &mut Edit<'_>, id: Id, policy: Policy) -> Result<()> {
    let Policy { resource, access, ref target, .. } = policy;
    if edit.policy(resource, access, target).is_some() {
        let message = "An RBAC policy already exists with those values.";
        return Err(Error::conflict("DuplicateRbacPolicy", message));
    }
    subnet_pools::share(edit, resource, target)?;
    edit.put(id, policy);
    Ok(())
}

/// Ends the policy for every project that an external network implies.
pub fn store_policies(edit: &mut Edit<'_>, network: Id) -> Result<()> {
    edit.put(network, Network { has_stored_policies: true, ..edit.copy(network)? });
    Ok(())
}

fn take(edit: &mut Edit<'_>, id: Id) -> Result<Policy> {
    let policy: Policy = edit.copy(id)?;
    if edit.is_implied(id) {
        store_policies(edit, policy.resource)?;
    } else {
        edit.remove(id);
    }
    Ok(policy)
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let target = read_target(call)?;
    require_owner(call.caller, &edit.head().project)?;
    if edit.copy::<Policy>(id)?.target == target {
        return Ok(());
    }
    let old = take(edit, id)?;
    // Neutron does not let a QoS policy's new target stand in for its old one.
    if edit.get::<crate::state::QosPolicy>(old.resource).is_some() && target != EVERYONE {
        users::require_none(edit, &old)?;
    }
    put(edit, id, Policy { target, ..old.clone() })?;
    users::require_none(edit, &old)
}

fn delete(edit: &mut Edit<'_>, id: Id, caller: &Caller) -> Result<()> {
    let old = take(edit, id)?;
    users::require_none(edit, &old)?;
    let is_external = |policy: &Policy| policy.access == Access::External;
    if is_external(&old) && !edit.naming(old.resource).any(|(_, it)| is_external(it)) {
        networks::set_external(edit, old.resource, false, caller)?;
    }
    Ok(())
}

/// Adds or deletes a resource's policy for every project.
pub fn set_for_everyone(
    edit: &mut Edit<'_>,
    caller: &Caller,
    (resource, access): (Id, Access),
    is_wanted: bool,
) -> Result<()> {
    match (edit.policy(resource, access, EVERYONE), is_wanted) {
        (None, true) => {
            caller.require_admin("Sharing with every project")?;
            let (id, common) = (edit.take_id(), Common::new(edit.cloud.now()));
            let policy =
                Policy { common, resource, target: EVERYONE.into(), access, ..Policy::default() };
            edit.put(id, policy);
            Ok(())
        }
        (Some(id), false) => {
            caller.require_admin("Ending a share with every project")?;
            delete(edit, id, caller).map_err(|error| error.named("InvalidSharedSetting"))
        }
        _ => Ok(()),
    }
}

/// Applies a resource's `shared` attribute, once the resource is put.
pub fn assign_shared(edit: &mut Edit<'_>, resource: Id, call: Call<'_>) -> Result<()> {
    let Some(is_shared) = call.fields.optional("shared", Field::boolean)? else { return Ok(()) };
    set_for_everyone(edit, call.caller, (resource, Access::Shared), is_shared)
}

/// The `shared` attribute says whether a resource is shared with the caller's project.
pub fn show_shared(view: View<'_>, resource: Id) -> bool {
    view.tenant.grants(resource, Access::Shared, &view.caller.project)
}

/// Deletes the stored policies of a resource that give `access`, or all of them.
pub fn remove_all(edit: &mut Edit<'_>, resource: Id, access: Option<Access>) {
    let policies = edit.naming::<Policy>(resource);
    let chosen = policies
        .filter(|(id, it)| !edit.is_implied(*id) && access.is_none_or(|own| own == it.access));
    Vec::from_iter(chosen.map(|(id, _)| id)).into_iter().for_each(|id| edit.remove(id));
}

/// Whether a resource is shared with any project.
pub fn has_any(tenant: &crate::Tenant, resource: Id) -> bool {
    tenant.ids(Key::Names(resource, Kind::Policy)).next().is_some()
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let Policy { resource, target, access, .. } = view.tenant.get(id)?;
    let kind = view.tenant.resource(*resource)?.kind();
    Some(json!({
        "action": ACTIONS.iter().find(|it| it.1 == *access)?.0,
        "object_id": view.tenant.uuid(*resource),
        "object_type": object_type(SHAREABLE.iter().find(|it| it.kind == kind)?),
        "target_tenant": target,
    }))
}
