//! Who may do what with a resource that exists.

use meshgate_model::Id;

use crate::{
    Caller, Error, Resource, Tenant,
    http::Result,
    resources::{Collection, public},
    state::{Access, EVERYONE, Kind, Network, Subnet},
};

/// What a caller wants to do with a resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Read it, or name it in a resource of the caller's own.
    See,
    /// Edit it, or add a part to it.
    Change,
    /// Delete it.
    Delete,
    /// Something that only an admin may do, as the refusal calls it.
    Administer(&'static str),
}

/// Why a caller may not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// It must not learn that the resource exists.
    Hidden,
    /// It sees the resource, but only an admin may do this.
    NeedsAdmin(&'static str),
    /// It sees the resource, which is another project's.
    NeedsOwner,
}

/// Decides about the resource `id` of `owner`. A reader's write is refused before it gets here.
pub fn authorize(
    caller: &Caller,
    owner: &Tenant,
    id: Id,
    operation: Operation,
) -> Result<(), Refusal> {
    let resource = owner.resource(id).ok_or(Refusal::Hidden)?;
    if caller.is_admin() {
        return Ok(());
    } else if resource.common().is_some_and(|it| it.is_balancers) {
        return Err(Refusal::Hidden);
    }
    let (has_tenant, has_it) =
        (owner.head().project == caller.project, owner.project_of(id) == caller.project);
    // Whether it sees the resource as its own, and whether it may then do this.
    let (is_own, may) = match resource {
        Resource::Port(_) => {
            (has_it || has_tenant, has_it || has_tenant && operation == Operation::Delete)
        }
        Resource::Policy(_) | Resource::Trunk(_) => (has_it, has_it),
        Resource::Subnet(_) => (has_it || has_tenant, has_it || has_tenant),
        Resource::ServicePort(_) | Resource::Log(_) => (false, false),
        _ if resource.kind().is_octavias() => (has_it, has_it),
        _ => (has_tenant, has_tenant),
    };
    match operation {
        _ if !is_own && !is_shared_with(owner, id, &caller.project) => Err(Refusal::Hidden),
        Operation::See => Ok(()),
        Operation::Administer(what) => Err(Refusal::NeedsAdmin(what)),
        Operation::Delete if may && is_empty_network(owner, id) => Ok(()),
        Operation::Change | Operation::Delete => match admins_change(owner, id, resource) {
            Some(what) => Err(Refusal::NeedsAdmin(what)),
            None => may.then_some(()).ok_or(Refusal::NeedsOwner),
        },
    }
}

/// A network is shared with its subnets. A shared group's rules are seen only inside it.
fn is_shared_with(owner: &Tenant, id: Id, project: &str) -> bool {
    let whole = match owner.resource(id) {
        Some(Resource::DefaultRule(_)) => return true,
        Some(Resource::Subnet(subnet)) => subnet.object.network,
        Some(rule) if let Some(terms) = rule.qos_terms() => terms.policy,

        _ => id,
    };
    [Access::Shared, Access::External].into_iter().any(|it| owner.grants(whole, it, project))
}

/// Even if it is external, it gives the cloud no addresses.
fn is_empty_network(owner: &Tenant, id: Id) -> bool {
    owner.get::<Network>(id).is_some() && owner.naming::<Subnet>(id).next().is_none()
}

/// What the whole cloud relies on is an admin's to change, whichever project it is in.
fn admins_change(owner: &Tenant, id: Id, resource: &Resource) -> Option<&'static str> {
    let is_everyones = || owner.grants(id, Access::Shared, EVERYONE);
    match resource {
        Resource::Network(_) | Resource::Subnet(_) if public::is_external(owner, id) => {
            Some("Changing an external network")
        }
        Resource::SubnetPool(pool) if pool.announcement.is_some() || is_everyones() => {
            Some("Changing a shared subnet pool")
        }
        Resource::AddressScope(_) if is_everyones() => Some("Changing a shared address scope"),
        Resource::QosPolicy(_) => Some("Changing a QoS policy"),
        _ if resource.qos_terms().is_some() => Some("Changing a QoS policy"),
        Resource::DefaultRule(_) => Some("Changing a default security group rule"),
        Resource::Policy(it) => admins_change(owner, it.resource, owner.resource(it.resource)?),
        _ => None,
    }
}

impl Collection {
    /// The resource of this kind that `uuid` names in `owner`, if the caller may do this with it.
    pub fn find_for(
        &self,
        caller: &Caller,
        owner: &Tenant,
        uuid: &str,
        operation: Operation,
    ) -> Result<Id> {
        let id = self.find(owner, uuid)?;
        authorize(caller, owner, id, operation).map(|()| id).map_err(|refusal| match refusal {
            Refusal::Hidden => self.not_found(uuid),
            Refusal::NeedsAdmin(what) => Error::forbidden(what, "an admin"),
            // As in Neutron.
            Refusal::NeedsOwner if self.kind == Kind::AddressGroup => {
                Error { missing: None, ..self.not_found(uuid) }
            }
            Refusal::NeedsOwner => Error::forbidden(
                &format!("Changing another project's {}", self.singular),
                "its owner",
            ),
        })
    }
}
