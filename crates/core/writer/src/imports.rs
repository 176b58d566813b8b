//! Where each resource is that has kept Neutron's id. Meshgate's own ids say that themselves.

use imbl::{OrdMap, OrdSet};
use meshgate_model::{Change, ObjectRef, TenantId};
use meshgate_neutron::{Tenant, import, state::Kind};
use uuid::Uuid;

use crate::{IdempotencyKey, View};

#[derive(Clone, Debug, Default)]
pub(crate) struct Imports {
    places: OrdMap<Uuid, ObjectRef>,
    unfinished: OrdSet<TenantId>,
}

impl Imports {
    /// Takes in a change, with its tenant as that found it.
    pub fn before_change(&mut self, change: &Change, tenant: &Tenant) {
        for &(id, _) in change.records.iter().filter(|(_, record)| record.is_none()) {
            tenant.imported_as(id).and_then(|uuid| self.places.remove(&uuid));
        }
    }

    /// Takes in a change, with its tenant as that left it.
    pub fn on_change(&mut self, change: &Change, tenant: &Tenant) {
        for &(id, _) in &change.records {
            if let Some(uuid) = tenant.imported_as(id).filter(|it| !self.places.contains_key(it)) {
                self.places.insert(uuid, tenant.object_ref(id));
            }
        }
        match (import::is_unfinished(tenant), self.unfinished.contains(&tenant.id())) {
            (true, false) => drop(self.unfinished.insert(tenant.id())),
            (false, true) => drop(self.unfinished.remove(&tenant.id())),
            _ => {}
        }
    }
}

impl View {
    /// The resource that has kept this id of Neutron's.
    pub fn imported(&self, uuid: Uuid) -> Option<ObjectRef> {
        self.imports.places.get(&uuid).copied()
    }

    /// The object that an id of either sort stands for.
    pub fn locate(&self, uuid: Uuid) -> Option<ObjectRef> {
        ObjectRef::from_uuid(uuid).or_else(|| self.imported(uuid))
    }

    /// The id by which clients know an object.
    pub fn uuid(&self, object: ObjectRef) -> Uuid {
        self.tenant(object.tenant).map_or_else(|| object.uuid(), |it| it.uuid(object.id))
    }

    /// The tenant that has saved a reply under this key, among those that an import has written.
    pub fn imported_tenant_that_answered(&self, key: &IdempotencyKey) -> Option<TenantId> {
        let imported = self.tenants().filter(|it| it.count(Kind::ImportRecord) > 0);
        imported.map(Tenant::id).find(|&tenant| self.has_answered(tenant, key))
    }

    /// The projects whose import is under way, or was interrupted.
    pub fn unfinished_imports(&self) -> impl Iterator<Item = &str> {
        self.imports.unfinished.iter().filter_map(|&id| Some(&*self.tenant(id)?.head().project))
    }

    /// Whether this project is one of those.
    pub fn is_being_imported(&self, project: &str) -> bool {
        let unfinished = &self.imports.unfinished;
        !unfinished.is_empty() && unfinished.contains(&TenantId::of_project(project))
    }
}
