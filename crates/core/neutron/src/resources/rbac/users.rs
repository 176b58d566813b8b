//! A share cannot be taken from a project that uses it.

use meshgate_model::{Id, TenantId};

use crate::{
    Cloud, Edit, Error, Guard, Resource, Shared, Tenant, directory,
    http::Result,
    resources::ports::security,
    state::{Access, EVERYONE, FloatingIp, Key, Network, Policy, Port, QosPolicy, Router, Rule},
};

/// Fails if some project needs the policy `old`, which this write has deleted or given another target.
pub fn require_none(edit: &mut Edit<'_>, old: &Policy) -> Result<()> {
    let Policy { resource, access, ref target, .. } = *old;
    if edit.grants(resource, access, EVERYONE) {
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
    let others = exclude_new_users(edit, resource);

    let edit = &*edit;
    // As in Neutron, a QoS policy's own project counts as a user of its share with everyone.
    let counts_owner = target == EVERYONE && edit.get::<QosPolicy>(resource).is_some();
    let loser = |guest: TenantId| {
        let project =
            user(edit, others, guest, old).filter(|_| guest != edit.id() || counts_owner)?;
        (!edit.grants(resource, access, &project)).then_some(project)
    };
    let found = match target == EVERYONE {
        true => (edit.guests.keys().copied().find_map(loser))
            .or_else(|| others.tenants().iter().map(Tenant::id).find_map(loser)),
        false => loser(directory::tenant_id(target)),
    };
    found.map_or(Ok(()), |project| refuse(format!("Project {project} uses it")))
}

/// The other tenants. The write is saved only if none has begun to use the resource meanwhile.
fn exclude_new_users<'a>(edit: &mut Edit<'a>, resource: Id) -> &'a dyn Cloud {
    match edit.resource(resource) {
        Some(it) if it.may_be_copied() => edit.others(Guard::Users(Shared::Originals(edit.id()))),
        Some(Resource::Network(it)) if it.external => {
            edit.others(Guard::Users(Shared::ExternalNetworks))
        }
        // Its users are in this tenant.
        Some(Resource::Network(_)) => edit.others(Guard::Needless),
        _ => edit.lock_pools(),
    }
}

/// The project whose tenant is `guest`, if it uses a resource in the way that `policy` allows.
fn user(edit: &Edit<'_>, others: &dyn Cloud, guest: TenantId, policy: &Policy) -> Option<String> {
    let at = edit.object_ref(policy.resource);
    // Neutron has ended the share already. So such a user has let go there, or has its use from an admin.
    let is_excused = |tenant: &Tenant, id| {
        let home = directory::tenant_id(tenant.project_of(id));
        tenant
            .resource(id)
            .and_then(Resource::common)
            .is_some_and(|it| edit.leaves_as_in_neutron(home, it))
    };
    let among = |tenant: &Tenant, users: Vec<Id>| {
        users
            .into_iter()
            .find(|&id| !is_excused(tenant, id))
            .map(|id| tenant.project_of(id).to_owned())
    };
    let ports = |holder: &Tenant, fits: &dyn Fn(&Port) -> bool| {
        let own = holder.find::<Port>(Key::Guest(guest)).filter(|(_, port)| fits(port));
        among(holder, own.map(|it| it.0).collect())
    };
    let at_home = |users: &dyn Fn(&Tenant) -> Vec<Id>| {
        let home = if guest == edit.id() { Tenant::clone(edit) } else { others.tenant(guest)? };
        among(&home, users(&home)).map(|_| home.head().project.clone())
    };
    let rules = |home: &Tenant| {
        let rules =
            home.copy_of(at).into_iter().flat_map(|it| home.find::<Rule>(Key::RemoteGroup(it)));
        rules.map(|it| it.0).collect()
    };
    let parts = |home: &Tenant| home.ids(Key::PartOf(at)).collect();
    match (edit.resource(at.id)?, policy.access) {
        (_, Access::External) => at_home(&|home| {
            let routers =
                home.all::<Router>().filter(|it| it.1.gateway.is_some_and(|it| it.network == at));
            let floating = home.all::<FloatingIp>().filter(|it| it.1.public.network == at);
            routers.map(|it| it.0).chain(floating.map(|it| it.0)).collect()
        })
        .or_else(|| at_home(&parts)),
        (Resource::Network(_), _) => ports(edit, &|port| port.object.network == at.id),
        (Resource::QosPolicy(_), _) => {
            crate::sharing::qos::find_user(edit, at.id, |tenant, user| {
                among(tenant, vec![user]).filter(|it| directory::tenant_id(it) == guest)
            })
        }
        (Resource::AddressGroup(_), _) => at_home(&rules),
        (Resource::Group(_), _) => {
            let own_ports = |home: &Tenant| {
                let ports = home.copy_of(at).into_iter().flat_map(|it| home.naming::<Port>(it));
                ports.filter(|(_, port)| port.common.project.is_empty()).map(|it| it.0).collect()
            };
            let abroad = |holder: &Tenant| {
                ports(holder, &|port| {
                    security::as_given(port)
                        .object
                        .groups
                        .iter()
                        .any(|&it| holder.original(it) == at)
                })
            };
            let holders = edit.with_others(others.tenants_concerning(guest));
            (at_home(&own_ports).or_else(|| at_home(&rules)))
                .or_else(|| holders.iter().find_map(abroad))
        }
        _ => at_home(&parts),
    }
}
