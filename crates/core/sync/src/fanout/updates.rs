//! The updates that one agent lacks, written a bounded step at a time.
//!
//! What does not fit in one step goes *ahead* in parts, and a batch then completes all of it at once. A large snapshot is
//! a *load*, which waits in a line of its own. A running host is served its other tenants meanwhile.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use meshgate_model::{HostId, HostRole, Revision, TenantId, Version};
use meshgate_wire::stream::{IdSet, MAX_DOWN_BYTES, ToAgent, Update, UpdateKind, put_message};

use super::{
    catalog::Catalog,
    subscriber::{Backlog, Subscriber},
    tenant::{Audience, Cursor, Reader, Tenant},
};

/// One send ends with the entry that takes it over this. That is about 0.2 ms of the relay's core.
pub(super) const PART_BYTES: usize = 64 << 10;

/// For how many tenants a hello's lists of objects are kept. The others may get a snapshot.
const MAX_LISTED: usize = 32_768;

/// A larger tenant is withheld, so that one message can still hold the rest.
const MAX_TENANT_BYTES: usize = MAX_DOWN_BYTES / 2;

/// An update that has been begun.
#[derive(Clone, Copy, Debug)]
struct Draft {
    /// `None` for one that has the agent leave the tenant.
    cursor: Option<Cursor>,
    /// The bytes that have gone ahead.
    sent: u64,
}

/// The entries of one step.
#[derive(Debug, Default)]
pub(super) struct Step {
    entries: Vec<u8>,
    spans: Vec<(TenantId, Draft, Range<usize>)>,
    /// The bytes of the lists of objects that it had to compare.
    pub compared_bytes: usize,
}

impl Step {
    pub fn clear(&mut self) {
        self.entries.clear();
        self.entries.shrink_to(4 * PART_BYTES);
        self.spans.clear();
    }
}

#[derive(Debug, Default)]
pub(super) struct Updates {
    pub takes_parts: bool,
    /// The tenants that its next step looks at.
    dirty: BTreeSet<TenantId>,
    /// Those that it looks at only in their own line, each with what the agent has lacked it since.
    loads: BTreeMap<TenantId, Backlog>,
    ahead: BTreeMap<TenantId, Draft>,
    /// The objects that its hello listed, until that tenant's first update.
    listed: BTreeMap<TenantId, IdSet>,
    /// See [`Resume::outdated`](meshgate_wire::stream::Resume::outdated).
    outdated: BTreeSet<TenantId>,
}

impl Updates {
    pub fn new(
        listed: impl Iterator<Item = (TenantId, IdSet)>,
        outdated: impl Iterator<Item = TenantId>,
        takes_parts: bool,
    ) -> Self {
        let (listed, outdated) = (listed.take(MAX_LISTED).collect(), outdated.collect());
        Self { takes_parts, listed, outdated, ..Self::default() }
    }

    /// Says whether a batch has to bring it. A load catches up by itself.
    pub fn mark_dirty(&mut self, tenant: TenantId) -> bool {
        let is_loading = self.loads.contains_key(&tenant);
        self.dirty.extend((!is_loading).then_some(tenant));
        !is_loading
    }

    pub fn is_dirty(&self, tenant: TenantId) -> bool {
        self.dirty.contains(&tenant)
    }

    pub fn has_dirty(&self) -> bool {
        !self.dirty.is_empty()
    }

    pub fn loads(&self) -> &BTreeMap<TenantId, Backlog> {
        &self.loads
    }

    /// The relay's copy has been replaced, so no cursor means anything. Returns the tenants that had one.
    pub fn start_over(&mut self) -> Vec<TenantId> {
        let loads = std::mem::take(&mut self.loads).into_keys();
        std::mem::take(&mut self.ahead).into_keys().chain(loads).collect()
    }

    /// What a batch says of the parts.
    pub fn ahead(&self) -> Vec<(TenantId, u64)> {
        self.ahead.iter().filter(|(_, it)| it.sent > 0).map(|(id, it)| (*id, it.sent)).collect()
    }

    /// Appends the step's entries as parts.
    pub fn put_parts(&mut self, step: &mut Step, out: &mut Vec<u8>) {
        for (tenant, draft, span) in step.spans.drain(..) {
            let entries = &step.entries[span];
            if !entries.is_empty() {
                put_message(out, &ToAgent::Part { tenant, offset: draft.sent, entries });
            }
            self.ahead.insert(tenant, Draft { sent: draft.sent + entries.len() as u64, ..draft });
        }
    }

    fn limit(&self) -> usize {
        if self.takes_parts { PART_BYTES } else { usize::MAX }
    }
}

impl Subscriber {
    fn reader(&self, id: TenantId, tenant: &Tenant, agent: (HostId, HostRole)) -> Reader<'_> {
        let is_outdated = self.updates.outdated.contains(&id);
        Reader {
            audience: match agent {
                (_, HostRole::Gateway) => Audience::Gateway,
                (host, _) => Audience::Host(host),
            },
            held: self.held.get(&id).copied().filter(|&it| !is_outdated || it > tenant.version),
            ids: self.updates.listed.get(&id),
            takes_packs: self.updates.takes_parts,
        }
    }

    /// Makes a load of a tenant that it has begun to follow, if that needs a large snapshot.
    pub fn begin_load(&mut self, catalog: &Catalog, id: TenantId, backlog: Backlog) -> bool {
        let (Some(tenant), Some(agent)) = (catalog.tenants.get(&id), self.identity) else {
            return false;
        };
        let Reader { audience, held, ids, .. } = self.reader(id, tenant, agent);
        let is_large = tenant.least_snapshot_bytes(audience) > PART_BYTES;
        let is_new = is_large && tenant.base(held, ids).is_none() && !self.is_loading(id);
        if is_new {
            self.updates.dirty.remove(&id);
            // Its last relay may have taken it to its revision while this tenant was still on its way.
            let has_resumed = held.is_none() && !self.has_had_batch;
            let after = if has_resumed { Revision::ZERO } else { backlog.after };
            self.updates.loads.insert(id, Backlog { after, ..backlog });
        }
        is_new
    }

    pub fn is_loading(&self, id: TenantId) -> bool {
        self.updates.loads.contains_key(&id)
    }

    /// Takes one step of a load. At its end the tenant is left to the next batch, and this returns its backlog.
    pub fn step_load(
        &mut self,
        catalog: &Catalog,
        id: TenantId,
        step: &mut Step,
    ) -> Option<Backlog> {
        let is_done = !self.updates.takes_parts || self.put_update(catalog, id, step);
        if is_done { self.updates.loads.remove(&id) } else { None }
    }

    /// Takes one step through the dirty tenants, and says whether that was the last.
    pub fn step(&mut self, catalog: &Catalog, step: &mut Step) -> bool {
        while let Some(&id) = self.updates.dirty.first() {
            if step.entries.len() >= self.updates.limit() || !self.put_update(catalog, id, step) {
                return false;
            }
            self.updates.dirty.pop_first();
        }
        true
    }

    /// Adds more of one tenant's update to the step, and says whether that was all.
    fn put_update(&mut self, catalog: &Catalog, id: TenantId, step: &mut Step) -> bool {
        let (earlier, start) = (self.updates.ahead.remove(&id), step.entries.len());
        let tenant = catalog.tenants.get(&id).filter(|_| self.following.contains(&id));
        let tenant = tenant.filter(|it| it.max_update_bytes() <= MAX_TENANT_BYTES);
        let Some((tenant, agent)) = tenant.zip(self.identity) else {
            let leave = (id, Draft { cursor: None, sent: 0 }, start..start);
            step.spans.extend(self.held.contains_key(&id).then_some(leave));
            return true;
        };
        let reader = self.reader(id, tenant, agent);
        if reader.held >= Some(tenant.version) {
            self.updates.listed.remove(&id);
            return true;
        }
        let limit = self.updates.limit();
        let (cursor, sent) = match earlier {
            Some(Draft { cursor: Some(mut cursor), sent }) if tenant.can_go_on(&cursor) => {
                tenant.go_on(&mut cursor, reader, limit, &mut step.entries);
                (cursor, sent)
            }
            _ => {
                step.compared_bytes += reader.ids.map_or(0, IdSet::max_encoded_bytes);
                (tenant.begin_update(reader, limit, &mut step.entries), 0)
            }
        };
        if id == TenantId::FLEET && cursor.is_done {
            tenant.put_share(agent.0, cursor.base, &mut step.entries);
        }
        step.spans.push((id, Draft { cursor: Some(cursor), sent }, start..step.entries.len()));
        cursor.is_done
    }

    /// The updates of the batch that ends with the last step, and what it says of the parts. The agent holds them from now on.
    pub fn complete<'a>(&mut self, step: &'a mut Step) -> (Vec<Update<'a>>, Vec<(TenantId, u64)>) {
        let Updates { ahead, loads, listed, outdated, .. } = &mut self.updates;
        let done = ahead.extract_if(.., |id, _| !loads.contains_key(id));
        step.spans.extend(done.map(|(id, draft)| (id, draft, 0..0)));
        step.spans.sort_unstable_by_key(|(id, ..)| *id);
        let mut update = |&(tenant, draft, ref span): &(TenantId, Draft, Range<usize>)| {
            listed.remove(&tenant);
            outdated.remove(&tenant);
            let (kind, version) = match draft.cursor {
                Some(Cursor { base, version, .. }) => {
                    self.held.insert(tenant, version);
                    (base.map_or(UpdateKind::Snapshot, UpdateKind::Delta), version)
                }
                None => (UpdateKind::Leave, self.held.remove(&tenant).unwrap_or(Version::ZERO)),
            };
            Update { tenant, kind, version, entries: &step.entries[span.clone()] }
        };
        let updates = Vec::from_iter(step.spans.iter().map(&mut update));
        let mut parts = self.updates.ahead();
        parts.extend(step.spans.iter().map(|(id, it, _)| (*id, it.sent)).filter(|it| it.1 > 0));
        parts.sort_unstable();
        (updates, parts)
    }
}
