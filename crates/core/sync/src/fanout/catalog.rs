//! A relay's copy of the whole store.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{Change, Epoch, HostId, HostRole, Object, Revision, TenantId};

use super::tenant::{Impact, Tenant};

#[derive(Debug, Default)]
pub(super) struct Catalog {
    pub revision: Revision,
    pub rested_epoch: Epoch,
    pub tenants: BTreeMap<TenantId, Tenant>,
    roster: BTreeMap<String, (HostId, HostRole)>,
    names: BTreeMap<HostId, String>,
}

impl Catalog {
    pub fn from_snapshot(revision: Revision, tenants: Vec<Change>) -> Self {
        let mut catalog = Self { revision, ..Self::default() };
        for whole in tenants {
            catalog.update_roster(&whole);
            catalog.tenants.insert(whole.tenant, Tenant::from_snapshot(whole));
        }
        catalog
    }

    pub fn advance(&mut self, change: Change) -> Impact {
        self.update_roster(&change);
        self.tenants.entry(change.tenant).or_default().advance(change)
    }

    fn update_roster(&mut self, change: &Change) {
        if change.tenant != TenantId::FLEET {
            return;
        }
        // Names go first and come second, because one change may pass a name to a new id.
        for (id, _) in &change.records {
            if let Some(name) = self.names.remove(&HostId::from(*id)) {
                self.roster.remove(&name);
            }
        }
        for (id, record) in &change.records {
            if let Some(Object::Host(host)) =
                record.as_ref().and_then(|record| record.object.as_ref())
            {
                self.names.insert((*id).into(), host.name.clone());
                self.roster.insert(host.name.clone(), ((*id).into(), host.role));
            }
        }
    }

    pub fn enrolled(&self, name: &str) -> Option<(HostId, HostRole)> {
        self.roster.get(name).copied()
    }

    /// The tenants that an agent must hold.
    pub fn needed_by(&self, host: HostId, role: HostRole) -> BTreeSet<TenantId> {
        let needed = |id, tenant: &Tenant| {
            role == HostRole::Gateway || id == TenantId::FLEET || tenant.is_placed_on(host)
        };
        self.tenants.iter().filter(|(id, tenant)| needed(**id, tenant)).map(|(id, _)| *id).collect()
    }
}
