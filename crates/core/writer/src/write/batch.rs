//! Many writes to one tenant, decided in a row, which share one transaction.

use std::net::Ipv4Addr;

use imbl::OrdMap;
use meshgate_model::{Change, Head, TenantId, Transaction};
use meshgate_neutron::{Draft, Resource, Response, Tenant, ranges, state::Port};

use super::{Work, Write, addresses::Addresses, hosts};
use crate::{
    RequestContext,
    global::{Claim, GlobalKey, SavedReply},
    nova::saved,
};

/// A batch takes no further write once it has this many records, so that it stays quick to save.
const FULL_RECORDS: usize = 2048;

pub(super) struct Batch<'a> {
    context: RequestContext<'a>,
    base: Tenant,
    draft: Draft,
    addresses: Addresses<'a>,
    saved_replies: Vec<SavedReply>,
}

/// What a batch comes to.
pub(super) struct Finished {
    pub transaction: Transaction,
    /// The tenant once that is saved.
    pub tenant: Tenant,
    pub saved_replies: Vec<SavedReply>,
    /// The public addresses that it takes or releases.
    pub claims: OrdMap<Ipv4Addr, Claim>,
}

impl<'a> Batch<'a> {
    pub fn new(context: RequestContext<'a>, base: Tenant) -> Self {
        let draft = Draft::begin(base.clone(), context.view.revision.epoch());
        let addresses = Addresses::new(context, base.id(), draft.version());
        Self { context, base, draft, addresses, saved_replies: Vec::new() }
    }

    pub fn is_full(&self) -> bool {
        self.draft.touched().len() + self.saved_replies.len() >= FULL_RECORDS
    }

    /// Whether there is anything to save.
    pub fn is_dirty(&self) -> bool {
        !self.draft.touched().is_empty() || !self.saved_replies.is_empty()
    }

    pub fn has_key_of(&self, write: &Write) -> bool {
        write.key.as_ref().is_some_and(|key| self.saved_replies.iter().any(|r| r.key == key.digest))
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
        self.saved_replies.extend(write.key.as_ref().map(|key| key.saved_reply(&response)));
        Some(response)
    }

    fn carry_out(&mut self, work: &Work) -> Response {
        let Self { context, draft, addresses, .. } = self;
        let done = match work {
            Work::Request(request) => Ok(draft.write(request, context, addresses)),
            Work::Ranges(host, ask) => draft.attempt(context, addresses, |edit| {
                ranges::answer(edit, *host, ask);
                Ok(Response::empty(204))
            }),
            Work::Reclaim(_) => draft.attempt(context, addresses, |edit| {
                ranges::reclaim(edit, FULL_RECORDS / 4);
                Ok(Response::empty(204))
            }),
            Work::Enrol(all) => draft.attempt(context, addresses, |edit| hosts::enrol(edit, all)),
            Work::Remove { name, force } => draft.attempt(context, addresses, |edit| {
                hosts::remove(edit, context.view, name, *force)
            }),
        };
        done.unwrap_or_else(Response::from)
    }

    /// Makes the transaction. It raises the version even if only saved replies are written, because
    /// that is what stops a stale server from deciding the same key again.
    pub fn finish(self) -> Finished {
        let Self { context, base, draft, addresses, saved_replies } = self;
        let (id, version) = (base.id(), draft.version());
        let (mut tenant, change) = draft.finish();
        let records = change.map(|change| change.records).unwrap_or_default();
        let head = Head { version, writer: context.settings.server, ..tenant.head().clone() };
        // A change without records has nothing to fail on.
        let _ = tenant.apply(&Change { tenant: id, head: head.clone(), records: Vec::new() });
        let change = Change { tenant: id, head, records };

        let mut transaction =
            Transaction { basis: context.view.revision, ..Transaction::default() };
        let claims = addresses.finish(&mut transaction);
        if edits_a_pool(&base, &change) {
            transaction.globals.push(GlobalKey::LastPoolEdit.holding(Some(&context.random_u64())));
        }
        if !saved_replies.is_empty() {
            transaction
                .globals
                .push(GlobalKey::SavedReplies(id, version).holding(Some(&saved_replies)));
        }
        transaction.globals.extend(saved::caused_by(&change, &base, &tenant));
        if places_a_port(&tenant, &change) {
            // The host may have been removed since the view was taken.
            transaction.unchanged.push((TenantId::FLEET, context.view.version(TenantId::FLEET)));
        }
        transaction.changes.push(change);
        Finished { transaction, tenant, saved_replies, claims }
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
