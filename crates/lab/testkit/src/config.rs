//! Config, as a relay would send it.

use meshgate_model::{Host, HostRef, HostRole, Id, Object, TenantId, Version};
use meshgate_wire::stream::{Update, UpdateKind, put_entry};

/// Encodes objects as the entries of an update.
pub fn entries(objects: impl IntoIterator<Item = (Id, Object)>) -> Vec<u8> {
    let mut entries = Vec::new();
    objects.into_iter().for_each(|(id, object)| put_entry(&mut entries, id, Some(&object)));
    entries
}

/// An update that replaces all that an agent holds of a tenant.
pub fn snapshot(tenant: TenantId, version: Version, entries: &[u8]) -> Update<'_> {
    Update { tenant, kind: UpdateKind::Snapshot, version, entries }
}

/// The object of the fleet by which the agent with this name learns its id.
pub fn agent_record(name: impl ToString, role: HostRole, agent: HostRef) -> (Id, Object) {
    let name = name.to_string();
    (Id(agent.id.0), Object::Host(Host::new(name, agent.tunnel, role)))
}
