//! The lists' catalog, which follows the store only when it is asked for.
//!
//! Only lists read it, yet entering a port takes longer than all else that a server does with that port's commit. So no
//! commit does it. Many commits are then entered at once, and in place unless a list is reading.

use std::sync::{Arc, Mutex, PoisonError};

use imbl::{OrdMap, ordmap::DiffItem};
use meshgate_model::TenantId;
use meshgate_neutron::{Catalog, Tenant, Workers};

type Tenants = OrdMap<TenantId, Arc<Tenant>>;

/// The catalog of whichever view asked last, if any has. All views since the store was loaded share one.
#[derive(Clone, Debug, Default)]
pub(crate) struct SharedCatalog(Arc<Mutex<Option<(Tenants, Catalog)>>>);

impl SharedCatalog {
    /// `catalog` is that of `tenants`.
    pub fn new(tenants: &Tenants, catalog: Catalog) -> Self {
        Self(Arc::new(Mutex::new(Some((tenants.clone(), catalog)))))
    }

    /// That of these tenants, which may be older or newer than the last. It takes time for each resource that differs.
    /// The first call has the `workers` build it.
    pub fn of(&self, tenants: &Tenants, workers: &impl Workers) -> Catalog {
        let build = || Catalog::built_by(workers, tenants.values().map(Arc::as_ref));
        let mut last = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (entered, catalog) = last.get_or_insert_with(|| (tenants.clone(), build()));
        for difference in entered.diff(tenants) {
            match difference {
                DiffItem::Add(_, new) => catalog.update(None, new),
                DiffItem::Update { old, new } => catalog.update(Some(old.1), new.1),
                DiffItem::Remove(id, old) => catalog.update(Some(old), &Tenant::new(*id)),
            }
        }
        *entered = tenants.clone();
        catalog.clone()
    }
}
