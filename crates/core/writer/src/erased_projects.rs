//! Hosts count traffic by a tenant's id, from which its project's cannot be told. So a restore leaves the ids of the
//! projects that it erases, for a ledger that has never seen them.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{Snapshot, TenantId};

use crate::{View, global::GlobalKey};

/// Notes the projects that only the `live` store has, and those that earlier restores have erased from that.
pub fn keep_projects(live: &Snapshot, backup: &mut Snapshot) {
    let kept = BTreeSet::from_iter(backup.tenants.iter().map(|it| it.tenant));
    let erased = live.tenants.iter().filter(|it| !kept.contains(&it.tenant));
    let notes =
        erased.map(|it| GlobalKey::ErasedProject(it.tenant).holding(Some(&it.head.project)));
    let is_note = |key: &str| matches!(GlobalKey::parse(key), Some(GlobalKey::ErasedProject(_)));
    let mut all = BTreeMap::from_iter(backup.globals.drain(..));
    all.extend(live.globals.iter().filter(|it| is_note(&it.0)).cloned());
    all.extend(notes.filter_map(|(key, value)| Some((key, value?))));
    backup.globals.extend(all);
}

impl View {
    /// The project whose own tenant this is, or was until a restore.
    pub fn project_of_tenant(&self, tenant: TenantId) -> Option<&str> {
        let live = self.tenant(tenant).map(|it| &it.head().project);
        live.or(self.erased_projects.get(&tenant)).map(String::as_str)
    }
}
