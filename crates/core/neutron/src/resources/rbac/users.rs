//! A share cannot be taken from a project that uses it.

use meshgate_model::{Id, ObjectRef, TenantId};

use crate::{
    Edit, Error, Resource, Shared, Tenant, directory,
    http::Result,
    resources::ports::security,
    state::{Access, EVERYONE, FloatingIp, Key, Network, Policy, Port, QosPolicy, Router, Rule},
};

/// Fails if some project needs the policy `old`, which this write has deleted or given another target.
pub fn require_none(edit: &mut Edit<'_>, old: &Policy) -> Result<()> {
    let Policy { resource, access, ref target, .. } = *old;
    // Neutron has ended that share already. Whoever still uses the resource there got it from an admin.
    if edit.is_import || edit.grants(resource, access, EVERYONE) {
        return Ok(());
    }
    let uuid = edit.uuid(resource);
    let refuse = |why: String| {
        let message = format!(
            "RBAC policy on object {uuid} cannot be removed because other objects depend on it. {why}."
        );
        Err(Error::conflict("RbacPolicyInUse", message))
    };
    let is_default = edit.get(resource).is_some_and(|it: &Network| it.is_default);
    if is_default && access == Access::External && target == EVERYONE {
        return refuse("Default external networks must be shared to everyone".into());
    }
    exclude_new_users(edit, resource);

    let edit = &*edit;
    // As in Neutron, a QoS policy's own project counts as a user of its share with everyone.
    let counts_owner = target == EVERYONE && edit.get::<QosPolicy>(resource).is_some();
    let loser = |guest: TenantId| {
        let project = user(edit, guest, old).filter(|_| guest != edit.id() || counts_owner)?;
        (!edit.grants(resource, access, &project)).then_some(project)
    };
    let found = match target == EVERYONE {
        true => (edit.guests.keys().copied().find_map(loser))
            .or_else(|| edit.cloud.tenants().iter().map(Tenant::id).find_map(loser)),
        false => loser(directory::tenant_id(target)),
    };
    found.map_or(Ok(()), |project| refuse(format!("Project {project} uses it")))
}

/// Has the write saved only if no other tenant has begun to use the resource meanwhile.
fn exclude_new_users(edit: &mut Edit<'_>, resource: Id) {
    match edit.resource(resource) {
        Some(it) if it.may_be_copied() => {
            edit.claims.exclude_new_users(Shared::Originals(edit.id()))
        }
        Some(Resource::Network(it)) if it.external => {
            edit.claims.exclude_new_users(Shared::ExternalNetworks)
        }
        // Its users are in this tenant.
        Some(Resource::Network(_)) => {}
        _ => edit.claims.lock_pools(),
    }
}

/// The project whose tenant is `guest`, if it uses a resource in the way that `policy` allows.
fn user(edit: &Edit<'_>, guest: TenantId, policy: &Policy) -> Option<String> {
    let at = edit.object_ref(policy.resource);
    let at_home = |uses: &dyn Fn(&Tenant) -> bool| {
        edit.tenant(guest).filter(|it| uses(it)).map(|it| it.head().project.clone())
    };
    let has_own_rule = |home: &Tenant| {
        home.copy_of(at).is_some_and(|it| home.find::<Rule>(Key::RemoteGroup(it)).next().is_some())
    };
    match (edit.resource(at.id)?, policy.access) {
        (_, Access::External) => at_home(&|home| {
            home.all::<Router>().any(|(_, it)| it.gateway.is_some_and(|it| it.network == at))
                || home.ids(Key::PartOf(at)).next().is_some()
                || home.all::<FloatingIp>().any(|(_, it)| it.public.network == at)
        }),
        (Resource::Network(_), _) => with_port(edit, guest, |port| port.object.network == at.id),
        (Resource::QosPolicy(_), _) => {
            crate::sharing::qos::find_user(edit, at.id, |tenant, user| {
                Some(tenant.project_of(user))
                    .filter(|it| directory::tenant_id(it) == guest)
                    .map(String::from)
            })
        }
        (Resource::AddressGroup(_), _) => at_home(&has_own_rule),
        (Resource::Group(_), _) => {
            let has_own_port = |home: &Tenant| {
                let mut ports = home.copy_of(at).into_iter().flat_map(|it| home.naming::<Port>(it));
                ports.any(|(_, port)| port.common.project.is_empty())
            };
            let holders = edit.with_others(edit.cloud.tenants_concerning(guest));
            at_home(&|home| has_own_port(home) || has_own_rule(home))
                .or_else(|| holders.iter().find_map(|it| with_member(it, guest, at)))
        }
        _ => at_home(&|home| home.ids(Key::PartOf(at)).next().is_some()),
    }
}

fn with_member(holder: &Tenant, guest: TenantId, group: ObjectRef) -> Option<String> {
    with_port(holder, guest, |port| {
        security::as_given(port).object.groups.iter().any(|&it| holder.original(it) == group)
    })
}

fn with_port(holder: &Tenant, guest: TenantId, fits: impl Fn(&Port) -> bool) -> Option<String> {
    let (_, port) = holder.find::<Port>(Key::Guest(guest)).find(|(_, port)| fits(port))?;
    Some(port.common.project.clone())
}
