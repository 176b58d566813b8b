//! Many writes to one tenant, decided in a row, which share one transaction.

use std::net::Ipv4Addr;

use imbl::OrdMap;
use meshgate_model::{Change, Head, TenantId, Transaction};
use meshgate_neutron::{Draft, Resource, Response, Tenant, ranges, state::Port};

use super::{Work, Write, addresses::Addresses, hosts};
use crate::{
    Scene,
    nova::saved,
    side::{Claim, Receipt, SideKey},
};

/// A batch takes no further write once it has this many records, so that it stays quick to save.
const FULL_RECORDS: usize = 2048;

pub(super) struct Batch<'a> {
    scene: Scene<'a>,
    base: Tenant,
    draft: Draft,
    addresses: Addresses<'a>,
    receipts: Vec<Receipt>,
}

/// What a batch comes to.
pub(super) struct Sealed {
    pub transaction: Transaction,
    /// The tenant once that is saved.
    pub tenant: Tenant,
    pub receipts: Vec<Receipt>,
    /// The public addresses that it takes or releases.
    pub claims: OrdMap<Ipv4Addr, Claim>,
}

impl<'a> Batch<'a> {
    pub fn new(scene: Scene<'a>, base: Tenant) -> Self {
        let draft = Draft::begin(base.clone(), scene.view.revision.epoch());
        let addresses = Addresses::new(scene, base.id(), draft.version());
        Self { scene, base, draft, addresses, receipts: Vec::new() }
    }

    pub fn is_full(&self) -> bool {
        self.draft.touched().len() + self.receipts.len() >= FULL_RECORDS
    }

    /// Whether there is anything to save.
    pub fn is_dirty(&self) -> bool {
        !self.draft.touched().is_empty() || !self.receipts.is_empty()
    }

    pub fn has_key_of(&self, write: &Write) -> bool {
        write.key.as_ref().is_some_and(|key| self.receipts.iter().any(|r| r.key == key.digest))
    }

    /// Adds a write. Returns `None`, having added nothing, if it would change nothing and the
    /// view is not `confirmed` to be as new as the write: a stale view refuses wrongly.
    pub fn decide(&mut self, write: &Write, confirmed: bool) -> Option<Response> {
        let (touched, addresses) = (self.draft.touched().len(), self.addresses.clone());
        let response = self.carry_out(&write.work);
        if self.draft.touched().len() == touched {
            self.addresses = addresses;
            if !confirmed {
                return None;
            }
        }
        self.receipts.extend(write.key.as_ref().map(|key| key.receipt(&response)));
        Some(response)
    }

    fn carry_out(&mut self, work: &Work) -> Response {
        let Self { scene, draft, addresses, .. } = self;
        let done = match work {
            Work::Request(request) => Ok(draft.write(request, scene, addresses)),
            Work::Ranges(host, ask) => draft.attempt(scene, addresses, |edit| {
                ranges::answer(edit, *host, ask);
                Ok(Response::empty(204))
            }),
            Work::Reclaim(_) => draft.attempt(scene, addresses, |edit| {
                ranges::reclaim(edit, FULL_RECORDS / 4);
                Ok(Response::empty(204))
            }),
            Work::Enrol(all) => draft.attempt(scene, addresses, |edit| hosts::enrol(edit, all)),
            Work::Remove { name, force } => draft
                .attempt(scene, addresses, |edit| hosts::remove(edit, scene.view, name, *force)),
        };
        done.unwrap_or_else(Response::from)
    }

    /// Makes the transaction. It raises the version even if only receipts are written, because
    /// that is what stops a stale server from deciding the same key again.
    pub fn seal(self) -> Sealed {
        let Self { scene, base, draft, addresses, receipts } = self;
        let (id, version) = (base.id(), draft.version());
        let (mut tenant, change) = draft.finish();
        let records = change.map(|change| change.records).unwrap_or_default();
        let head = Head { version, writer: scene.settings.server, ..tenant.head().clone() };
        // A change without records has nothing to fail on.
        let _ = tenant.apply(&Change { tenant: id, head: head.clone(), records: Vec::new() });
        let change = Change { tenant: id, head, records };

        let mut transaction = Transaction { basis: scene.view.revision, ..Transaction::default() };
        let claims = addresses.finish(&mut transaction);
        if edits_a_pool(&base, &change) {
            transaction.side.push(SideKey::LastPoolEdit.holding(Some(&scene.chance.draw_u64())));
        }
        if !receipts.is_empty() {
            transaction.side.push(SideKey::Receipts(id, version).holding(Some(&receipts)));
        }
        transaction.side.extend(saved::caused_by(&change, &base, &tenant));
        if places_a_port(&tenant, &change) {
            // The host may have been removed since the view was taken.
            transaction.unchanged.push((TenantId::FLEET, scene.view.version(TenantId::FLEET)));
        }
        transaction.changes.push(change);
        Sealed { transaction, tenant, receipts, claims }
    }
}

fn edits_a_pool(before: &Tenant, change: &Change) -> bool {
    let mut edited = change.records.iter().filter_map(|(id, _)| before.resource(*id));
    before.has_external_networks()
        && edited.any(|resource| matches!(resource, Resource::Network(_) | Resource::Subnet(_)))
}

fn places_a_port(after: &Tenant, change: &Change) -> bool {
    let mut ports = change.records.iter().filter_map(|(id, _)| after.get(*id));
    ports.any(|port: &Port| port.object.placed_on().next().is_some())
}
