//! Finds the imported ports that a host has taken over from Neutron, of which the store has no record yet.

use std::collections::BTreeSet;

use meshgate_model::{Id, ObjectRef, TenantId};
use meshgate_neutron::{Tenant, state::Port};

use crate::View;

impl View {
    fn newly_switched(&self) -> impl Iterator<Item = ObjectRef> {
        let devices = self.devices.values().flat_map(|list| list.iter());
        devices.filter(|it| it.is_newly_switched).map(|it| it.port)
    }

    /// Those of a tenant, as they should be.
    pub(crate) fn unsaved_switchovers(&self, tenant: &Tenant) -> Vec<(Id, Port)> {
        let own = self.newly_switched().filter(|it| it.tenant == tenant.id());
        let switched = |it: ObjectRef| {
            let mut port = unswitched(tenant, it.id)?.clone();
            port.detail_mut().is_switched = true;
            Some((it.id, port))
        };
        own.filter_map(switched).collect()
    }

    pub(super) fn with_unsaved_switchovers(&self) -> BTreeSet<TenantId> {
        let is_unsaved = |port: &ObjectRef| {
            self.tenant(port.tenant).is_some_and(|it| unswitched(it, port.id).is_some())
        };
        self.newly_switched().filter(is_unsaved).map(|it| it.tenant).collect()
    }
}

fn unswitched(tenant: &Tenant, id: Id) -> Option<&Port> {
    tenant.get(id).filter(|it: &&Port| it.object.imported().is_some() && !it.object.is_switched())
}
