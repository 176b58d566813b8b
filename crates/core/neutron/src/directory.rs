//! Finds the tenant of a UUID or of a project. Nothing else in the API knows how either is derived,
//! and this crate's `clippy.toml` keeps it so.

#![allow(clippy::disallowed_methods, reason = "this is the one place")]

use meshgate_model::{Id, ObjectRef, TenantId};

use crate::{Cloud, Tenant, state::bootstrap};

/// Holds what belongs to no project: the default security group rules.
pub const CLOUD_PROJECT: &str = "meshgate:cloud";

/// The object that a UUID stands for, whether or not it exists. It is never one of the fleet's.
pub fn locate(uuid: &str) -> Option<ObjectRef> {
    ObjectRef::from_uuid(uuid.parse().ok()?).filter(|object| object.tenant != TenantId::FLEET)
}

/// The same, if that object is `tenant`'s.
pub fn locate_in(tenant: &Tenant, uuid: &str) -> Option<Id> {
    locate(uuid).filter(|object| object.tenant == tenant.id()).map(|object| object.id)
}

/// The tenant that holds a project's resources.
pub fn tenant_id(project: &str) -> TenantId {
    TenantId::of_project(project)
}

/// That tenant as a reader sees it. Projects need no creation, so every name has one.
pub fn tenant(cloud: &dyn Cloud, project: &str) -> Tenant {
    let id = tenant_id(project);
    let stored = cloud.tenant(id).filter(|tenant| tenant.head().project == project);
    stored.unwrap_or_else(|| bootstrap::unwritten(id, project, cloud))
}

/// A tenant that was written, or the cloud's own, which always exists.
pub fn tenant_by_id(cloud: &dyn Cloud, id: TenantId) -> Option<Tenant> {
    cloud
        .tenant(id)
        .or_else(|| (id == tenant_id(CLOUD_PROJECT)).then(|| tenant(cloud, CLOUD_PROJECT)))
}
