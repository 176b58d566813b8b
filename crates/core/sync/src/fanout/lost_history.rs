//! What agents remember and the store does not.
//!
//! An agent that holds a history that the store lacks is not served, and the API servers are told of it.
//! After a restore it is served again, but first it hands back the keys and retirements that were lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshgate_model::{Epoch, Receipt, Revision, TenantId};
use meshgate_wire::{stream::MAX_AGENTS_AHEAD, tunnel::Escrow};

use super::{Fanout, StreamId, catalog::Catalog, subscriber::Subscriber};
use crate::timing::{Now, is_stale};

/// For how long an agent that is ahead is named, after it was last seen.
const AHEAD_LIFE: Duration = Duration::from_secs(30);

/// Receipts are sent to an API server again and again, until the store has them. Nothing else does.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// The rest wait for the next try.
const MAX_RETURNED_BYTES: usize = 1 << 20;

#[derive(Debug, Default)]
pub(super) struct LostHistory {
    ahead: BTreeMap<String, (Epoch, Now)>,
    /// The revision of each enrolled agent that has been found ahead. The store's numbers will pass it, but
    /// what it holds stays lost.
    lost_at: BTreeMap<String, Revision>,
    /// The streams with receipts that the store lacks, and the key that those were found genuine under.
    returning: BTreeMap<StreamId, Option<Escrow>>,
    /// What this relay itself held of the fleet before a restore that lost it.
    forgotten: Vec<Forgotten>,
    next_try: Now,
}

#[derive(Debug)]
struct Forgotten {
    receipt: Receipt,
    /// How often each name had been retired.
    retirements: BTreeMap<String, u32>,
}

impl Fanout {
    /// Whether an agent's versions come from another life of the store than this one's, in the same epoch.
    pub(super) fn is_of_another_life(&self, subscriber: &Subscriber) -> bool {
        let catalog = &self.catalog;
        let known = |id| catalog.tenants.get(id).map(|tenant| tenant.version);
        let epoch = subscriber.held.get(&TenantId::FLEET).map(|version| version.epoch());
        let is_marked = subscriber.mark != 0 && epoch == Some(catalog.revision.epoch());
        (is_marked && subscriber.mark != catalog.mark)
            || self.lost.lost_at.get(&subscriber.name) == Some(&subscriber.floor)
            || subscriber.held.iter().any(|(id, held)| known(id).is_some_and(|known| known < *held))
    }

    /// Whether an agent has brought its config from a cloud with another founding and another secret. That shows
    /// no loss here. One from an earlier epoch follows this store as after any restore.
    pub(super) fn is_of_another_cloud(&self, subscriber: &Subscriber) -> bool {
        let marks = [subscriber.mark, self.catalog.mark];
        subscriber.has_new_authority
            && !marks.contains(&0)
            && marks[0] != marks[1]
            && subscriber.floor.epoch() >= self.catalog.revision.epoch()
    }

    /// Whether it holds a tenant that this relay has yet to hear of. Only a restore takes one out of the store.
    pub(super) fn holds_unknown_tenant(&self, subscriber: &Subscriber) -> bool {
        let Catalog { tenants, revision, .. } = &self.catalog;
        let mut held = subscriber.held.iter();
        held.any(|(id, held)| held.epoch() >= revision.epoch() && !tenants.contains_key(id))
    }

    /// Notes a waiting agent that holds a history which the store lacks.
    pub(super) fn note_if_ahead(&mut self, stream: StreamId, now: Now) {
        let Some(subscriber) = self.subscribers.get(&stream) else { return };
        let has_more = subscriber.floor > self.catalog.revision
            || self.catalog.is_blank() && !subscriber.held.is_empty()
            || self.is_of_another_life(subscriber);
        // Until then this relay may only be behind.
        let is_ahead = has_more && subscriber.is_confirmed_since_hello(self.fresh_at);
        let is_known = self.catalog.enrolled(&subscriber.name).is_some();
        let is_sure = is_ahead && !is_stale(self.stale_ms(now));
        if is_sure && is_known && subscriber.floor > Revision::ZERO {
            self.lost.lost_at.insert(subscriber.name.clone(), subscriber.floor);
        }
        let ahead = &mut self.lost.ahead;
        ahead.retain(|_, (_, seen)| now < *seen + AHEAD_LIFE);
        let has_room = ahead.len() < MAX_AGENTS_AHEAD || ahead.contains_key(&subscriber.name);
        if is_ahead && has_room {
            ahead.insert(subscriber.name.clone(), (subscriber.floor.epoch(), now));
        }
    }

    pub(super) fn agents_ahead(&self, now: Now) -> Vec<(String, Epoch)> {
        let lately = self.lost.ahead.iter().filter(|(_, (_, seen))| now < *seen + AHEAD_LIFE);
        lately.map(|(name, (epoch, _))| (name.clone(), *epoch)).collect()
    }

    /// The agents that this relay served have what it held, and say no new hello.
    pub(super) fn begin_epoch(&mut self, before: &Catalog) {
        let mut forgotten = std::mem::take(&mut self.lost).forgotten;
        let (receipt, escrow) = (before.receipts.get(&TenantId::FLEET), self.catalog.escrow);
        let retirements = before.retirements.clone();
        forgotten.extend(receipt.cloned().map(|receipt| Forgotten { receipt, retirements }));
        forgotten.retain(|Forgotten { receipt, .. }| {
            self.catalog.lacks(TenantId::FLEET, receipt)
                && escrow.is_some_and(|it| it.open(TenantId::FLEET, receipt).is_some())
        });
        self.lost.forgotten = forgotten;
        for stream in self.by_host.values().copied().collect::<Vec<_>>() {
            let Some(subscriber) = self.subscribers.get_mut(&stream) else { continue };
            let held = subscriber.held.keys().filter_map(|id| before.receipts.get_key_value(id));
            let lost = held.filter(|(id, receipt)| self.catalog.lacks(**id, receipt));
            subscriber.receipts.extend(lost.map(|(id, receipt)| (*id, receipt.clone())));
            self.review_receipts(stream);
        }
    }

    fn forgotten(&self) -> impl Iterator<Item = &Forgotten> {
        self.lost.forgotten.iter().filter(|it| self.catalog.lacks(TenantId::FLEET, &it.receipt))
    }

    /// Whether its certificate has been revoked, even if the store has yet to take that back.
    pub(super) fn is_retired(&self, Subscriber { name, retirements, .. }: &Subscriber) -> bool {
        self.catalog.has_revoked(name, *retirements)
            || self.forgotten().any(|it| it.retirements.get(name) > Some(retirements))
    }

    /// For an agent that is being served. It keeps its config for as long as its keys are newer than the
    /// store's, or it could no longer speak with agents that hear no relay.
    pub(super) fn review_receipts(&mut self, stream: StreamId) {
        let Some(subscriber) = self.subscribers.get_mut(&stream) else {
            self.lost.returning.remove(&stream);
            return;
        };
        self.lost.ahead.remove(&subscriber.name);
        let escrow = self.catalog.escrow;
        let is_checked = self.lost.returning.insert(stream, escrow) == Some(escrow);
        let opens = |id, receipt: &_| escrow.is_some_and(|it| it.open(id, receipt).is_some());
        subscriber.receipts.retain(|(id, receipt)| {
            self.catalog.lacks(*id, receipt) && (is_checked || opens(*id, receipt))
        });
        subscriber.is_held = !subscriber.receipts.is_empty();
        if subscriber.receipts.is_empty() {
            subscriber.receipts = Vec::new();
            self.lost.returning.remove(&stream);
        }
    }

    pub(super) fn review_all_receipts(&mut self) {
        for stream in self.lost.returning.keys().copied().collect::<Vec<_>>() {
            self.review_receipts(stream);
        }
    }

    /// The receipts to send to an API server now. Call it only while there is one.
    pub fn take_receipts(&mut self, now: Now) -> Vec<(TenantId, Receipt)> {
        if self.lost.returning.is_empty() && self.forgotten().next().is_none()
            || now < self.lost.next_try
        {
            return Vec::new();
        }
        self.lost.next_try = now + RETRY_PAUSE;
        let own: Vec<_> =
            self.forgotten().map(|it| (TenantId::FLEET, it.receipt.clone())).collect();
        let (mut all, mut bytes) = (BTreeSet::from_iter(&own), 0);
        for stream in self.lost.returning.keys() {
            if let Some(subscriber) = self.subscribers.get(stream)
                && bytes < MAX_RETURNED_BYTES
            {
                let new = subscriber.receipts.iter().filter(|&it| all.insert(it));
                bytes += new.map(|(_, it)| size_of::<Receipt>() + it.sealed.len()).sum::<usize>();
            }
        }
        // The fleet's first, and of each tenant the newest, which makes the others needless.
        let mut all: Vec<_> = all.into_iter().cloned().collect();
        all.sort_by_key(|(tenant, receipt)| (*tenant, std::cmp::Reverse(receipt.written)));
        all
    }
}
