//! Finds the tenant of a UUID or of a project. Nothing else in the API knows how either is derived,
//! and this crate's `clippy.toml` keeps it so.

#![allow(clippy::disallowed_methods, reason = "this is the one place")]

use meshgate_model::{Id, ObjectRef, TenantId};
use uuid::Uuid;

use crate::{Cloud, Tenant, state::bootstrap};

/// Holds what belongs to no project: the default security group rules.
pub const CLOUD_PROJECT: &str = "meshgate:cloud";

/// The object that one of Meshgate's own UUIDs stands for, whether or not it exists. It is never one of the fleet's.
pub fn decode(uuid: Uuid) -> Option<ObjectRef> {
    ObjectRef::from_uuid(uuid).filter(|object| object.tenant != TenantId::FLEET)
}

/// The inverse of [`decode`]. Clients know an imported object by another [`uuid()`].
pub fn encode(object: ObjectRef) -> Uuid {
    object.uuid()
}

/// Whether Meshgate cannot have made a UUID. Only an index finds the imported resource that has one.
pub fn is_foreign(uuid: Uuid) -> bool {
    ObjectRef::from_uuid(uuid).is_none()
}

/// The object that a UUID of either sort stands for.
pub fn locate(cloud: &dyn Cloud, uuid: &str) -> Option<ObjectRef> {
    let uuid = uuid.parse().ok()?;
    decode(uuid).or_else(|| cloud.imported(uuid))
}

/// The same, if that object is `tenant`'s.
pub fn locate_in(tenant: &Tenant, uuid: &str) -> Option<Id> {
    let uuid = uuid.parse().ok()?;
    let own = decode(uuid).filter(|object| object.tenant == tenant.id());
    own.map(|object| object.id).or_else(|| tenant.imported_id(uuid))
}

/// The id by which clients know an object of any tenant. `newest` may be ahead of the cloud's copy of it.
pub fn uuid(cloud: &dyn Cloud, newest: &Tenant, object: ObjectRef) -> Uuid {
    if object.tenant == newest.id() { newest.uuid(object.id) } else { cloud.uuid(object) }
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
