//! Builds the tables of a large snapshot ahead, a step at a time, so that packets pass between the steps.
//!
//! No packet reads them until the snapshot is applied. That is still one step, but it has only a few entries left.

use std::collections::BTreeMap;

use meshgate_model::{Object, ObjectRef, TenantId, Version};
use meshgate_wire::stream::{Entries, Update, UpdateKind};

use super::config::Config;
use crate::{ports::LocalPorts, tables::Tenant};

/// A step takes about half a millisecond.
const ENTRIES_PER_STEP: usize = 1024;

/// A snapshot, as far as it has been built.
pub struct Draft {
    version: Version,
    /// Of its entries.
    bytes_done: usize,
    pub tables: Box<Tenant>,
    /// The entries that wait for the last step: this host's own ports, and those of routers, which need their subnets.
    pub rest: Vec<u8>,
}

/// Where a snapshot's entries go.
pub fn blank_tables(config: &Config, snapshot: &Update<'_>) -> Box<Tenant> {
    let mut tables = Box::new(Tenant::new(config.settings.seed));
    tables.ports.reserve(snapshot.entries().count());
    tables.bridged_before = config.tenant(snapshot.tenant).map(Tenant::bridged).unwrap_or_default();
    tables
}

#[derive(Default)]
pub struct Ahead(BTreeMap<TenantId, Draft>);

impl Ahead {
    /// Takes the next step, and says whether there was one.
    pub fn step(&mut self, update: &Update<'_>, config: &mut Config, ports: &LocalPorts) -> bool {
        if update.kind != UpdateKind::Snapshot || update.tenant == TenantId::FLEET {
            return false;
        }
        let Some(draft) = self.0.get_mut(&update.tenant).filter(|it| it.version == update.version)
        else {
            let tables = blank_tables(config, update);
            let draft = Draft { version: update.version, bytes_done: 0, tables, rest: Vec::new() };
            self.0.insert(update.tenant, draft);
            return true;
        };
        let (before, me, mut entries) = (draft.bytes_done, config.id(), Vec::new());
        for entry in
            Entries::new(update.entries.get(before..).unwrap_or_default()).take(ENTRIES_PER_STEP)
        {
            let is_local = || ports.index_of(ObjectRef { tenant: update.tenant, id: entry.id });
            let waits = matches!(entry.object(), Ok(Some(Object::Port(port)))
                if port.router.is_some()
                    || port.detail.is_some()
                    || port.placed_on().any(|host| Some(host) == me)
                    || is_local().is_some());
            if waits { &mut draft.rest } else { &mut entries }.extend_from_slice(entry.raw);
            draft.bytes_done += entry.raw.len();
        }
        draft.tables.apply(&Update { entries: &entries, ..*update }, &mut config.hosts, |_, _| {});
        draft.bytes_done > before
    }

    /// The draft of this update, if it is finished, and no port in its tables has come to this host meanwhile.
    pub fn take(&mut self, update: &Update<'_>, ports: &LocalPorts) -> Option<Draft> {
        let draft = self.0.remove(&update.tenant)?;
        let is_whole = (update.kind, update.version, update.entries.len())
            == (UpdateKind::Snapshot, draft.version, draft.bytes_done);
        let mut local = ports.of_tenant(update.tenant).filter_map(|index| ports.get(index));
        (is_whole && local.all(|port| draft.tables.ports.get(port.id().id).is_none()))
            .then_some(draft)
    }
}
