//! Which agents are served, and which tenants each may have.

use std::time::Duration;

use meshgate_model::{Change, HostRole, Revision, TenantId};
use meshgate_wire::stream::Resume;

use super::{
    Fanout, StreamId,
    catalog::Catalog,
    queues::Priority,
    subscriber::{Backlog, Subscriber},
};
use crate::timing::Now;

/// A host keeps a tenant this long after its last port leaves, to hand over flows and to pass
/// on packets from stale senders.
const LINGER: Duration = Duration::from_secs(10);

/// How long an agent may be connected before its host is enrolled.
const ENROLMENT_GRACE: Duration = Duration::from_secs(10);

const RETIRED: &str =
    "was retired; to bring it back, run `meshgate enrol` and give it the new credentials";

const ERASED: &str = "is neither in the backup that the store was restored from, nor in the fleet \
                      file; stop it at once, or run `meshgate enrol` for it";

/// An erased agent calls every few seconds. It is reported for this long after, and so many at most.
const ERASED_LIFE: Duration = Duration::from_secs(15);
const MAX_ERASED: usize = 64;

impl Fanout {
    /// An agent said hello. Its certificate gives its `name`, and how many `retirements` that had had.
    pub fn open(
        &mut self,
        stream: StreamId,
        (name, retirements): (String, u32),
        resume: Resume,
        now: Now,
    ) {
        // Each holds a hello, which may be large.
        let is_same =
            |stream: &&StreamId| self.subscribers.get(stream).is_some_and(|it| it.name == name);
        if let Some(&earlier) = self.waiting.iter().find(is_same) {
            self.refuse(earlier, "connected again");
        }
        let mut subscriber = Subscriber::new(name, resume, now);
        subscriber.retirements = retirements;
        self.subscribers.insert(stream, subscriber);
        self.wheel.insert(stream);
        self.waiting.insert(stream);
        self.admit(stream, now);
    }

    /// Why nothing that comes with this certificate should be read, if so.
    pub fn why_revoked(&self, name: &str, retirements: u32) -> Option<String> {
        self.catalog.has_revoked(name, retirements).then(|| format!("{name} {RETIRED}"))
    }

    /// Whether a gateway is enrolled under this name.
    pub fn is_gateway(&self, name: &str) -> bool {
        self.catalog.enrolled(name).is_some_and(|(_, role)| role == HostRole::Gateway)
    }

    /// The stream for an operator's question. Whoever has the fleet judges the certificate: this relay, or else
    /// the API server, by its count of `retirements`. If neither has it, the agent might be a thief.
    pub fn stream_named(&self, name: &str, retirements: Option<u32>) -> Option<StreamId> {
        if self.catalog.revision > Revision::ZERO {
            return self.stream_of(self.catalog.enrolled(name)?.0);
        }
        let retirements = retirements?;
        let is_it = |it: &Subscriber| it.name == name && it.retirements >= retirements;
        self.waiting.iter().copied().find(|it| self.subscribers.get(it).is_some_and(is_it))
    }

    /// A stream ended.
    pub fn close(&mut self, stream: StreamId) {
        let Some(subscriber) = self.subscribers.remove(&stream) else { return };
        self.wheel.remove(stream);
        self.waiting.remove(&stream);
        self.unconfirmed.remove(&stream);
        self.awaiting_confirmation.remove(&stream);
        self.gateways.remove(&stream);
        if let Some((host, _)) = subscriber.identity {
            self.by_host.remove(&host);
        }
        for tenant in subscriber.following {
            self.followers.entry(tenant).or_default().remove(stream);
        }
    }

    /// Replaces the whole copy, after the store's history was lost or restored.
    pub fn reset(&mut self, revision: Revision, tenants: Vec<Change>, now: Now) {
        let load = |all: Vec<Change>| all.into_iter().map(Into::into).collect();
        self.replace_catalog(Catalog::from_snapshot(revision, tenants, load), now);
    }

    /// The same in a moment, with a copy that was made elsewhere. Returns the one that is of no more use, which takes long to drop.
    pub fn replace_catalog(&mut self, catalog: Catalog, now: Now) -> Catalog {
        let revision = catalog.revision;
        if revision < self.catalog.revision {
            return catalog;
        }
        let old = std::mem::replace(&mut self.catalog, catalog);
        let before = old.revision;
        self.expel_removed();
        if before.epoch() < revision.epoch() {
            self.begin_epoch(&old);
        }
        for id in Vec::from_iter(self.followers.keys().copied()) {
            self.end_watches(id);
        }
        self.followers.clear();
        for stream in self.by_host.values().copied().collect::<Vec<_>>() {
            self.subscribe(stream, Backlog::new(before, now), now);
        }
        self.admit_waiting(now);
        old
    }

    pub(super) fn admit_waiting(&mut self, now: Now) {
        for stream in self.waiting.clone() {
            self.admit(stream, now);
        }
    }

    pub(super) fn admit(&mut self, stream: StreamId, now: Now) {
        let Some(subscriber) = self.subscribers.get(&stream) else { return };
        if self.is_retired(subscriber) {
            return self.refuse(stream, RETIRED);
        }
        if self.is_of_another_cloud(subscriber) {
            // Until then this relay may only be behind.
            if subscriber.is_confirmed_since_hello(self.fresh_at) {
                self.refuse(stream, meshgate_wire::stream::OF_ANOTHER_CLOUD);
            }
            return;
        }
        self.note_if_ahead(stream, now);
        let Some(subscriber) = self.subscribers.get(&stream) else { return };
        if self.catalog.has_erased(&subscriber.name, subscriber.floor) {
            self.erased.retain(|_, at| now < *at + ERASED_LIFE);
            if self.erased.len() < MAX_ERASED || self.erased.contains_key(&subscriber.name) {
                self.erased.insert(subscriber.name.clone(), now);
            }
            return self.refuse(stream, ERASED);
        }
        let Some((host, role)) = self.catalog.enrolled(&subscriber.name) else {
            if self.fresh_at > Some(subscriber.opened + ENROLMENT_GRACE) {
                self.refuse(stream, "is not enrolled; run `meshgate enrol` for it");
            }
            return;
        };
        if self.catalog.revision < subscriber.floor {
            return;
        }
        let is_of_another_life = self.is_of_another_life(subscriber);
        if !subscriber.is_confirmed_since_hello(self.fresh_at)
            && (is_of_another_life || self.holds_unknown_tenant(subscriber))
        {
            return;
        }
        if is_of_another_life {
            let why = "holds config that this store never had; restore the store, run \
                       `meshgate new-epoch`, or empty the agent's --dir";
            return self.refuse(stream, why);
        }
        let Some(subscriber) = self.subscribers.get_mut(&stream) else { return };
        subscriber.identity = Some((host, role));
        let backlog = Backlog::new(subscriber.floor, now);
        self.unconfirmed.extend(subscriber.is_unconfirmed.then_some(stream));
        if let Some(earlier) = self.stream_of(host) {
            self.refuse(
                earlier,
                "connected again; if that repeats, two agents share one certificate",
            );
        }
        self.waiting.remove(&stream);
        self.by_host.insert(host, stream);
        if role == HostRole::Gateway {
            self.gateways.insert(stream);
        }
        self.review_receipts(stream);
        self.subscribe(stream, backlog, now);
    }

    /// The agents that a restore has erased, and that still run.
    pub(super) fn erased(&self, now: Now) -> Vec<String> {
        let is_erased = |(name, at): &(&String, &Now)| {
            now < **at + ERASED_LIFE && self.catalog.enrolled(name).is_none()
        };
        self.erased.iter().filter(is_erased).map(|(name, _)| name.clone()).collect()
    }

    /// Whether an agent is served this tenant. Nothing that it asks about another is passed on.
    pub fn serves(&self, stream: StreamId, tenant: TenantId) -> bool {
        self.subscribers.get(&stream).is_some_and(|it| it.following.contains(&tenant))
    }

    /// Works out from scratch what an agent should hold.
    fn subscribe(&mut self, stream: StreamId, backlog: Backlog, now: Now) {
        let Some(subscriber) = self.subscribers.get_mut(&stream) else { return };
        let Some((host, role)) = subscriber.identity else { return };
        subscriber.following = self.catalog.needed_by(host, role);
        subscriber.lingering.clear();
        subscriber.is_catching_up = false;
        let mut known = subscriber.updates.start_over();
        known.extend(subscriber.held.keys());
        // A host that has lost its memory must learn which VMs have left it, to answer for them.
        if subscriber.is_unconfirmed {
            known.extend(self.catalog.naming(host));
        }
        for id in known {
            let lately_here =
                self.catalog.tenants.get(&id).is_some_and(|tenant| tenant.names(host));
            if lately_here && subscriber.following.insert(id) {
                subscriber.lingering.insert(id, now + LINGER);
            }
            subscriber.mark_dirty(id, backlog);
        }
        for id in subscriber.following.clone() {
            self.begin_following(stream, id, backlog);
            if role == HostRole::Host {
                self.followers.entry(id).or_default().hosts.insert(stream);
            }
        }
        self.enqueue(stream, Priority::Join);
    }

    /// A change named this host: it may have gained its first port of the tenant, or lost its last.
    pub(super) fn review_subscription(
        &mut self,
        stream: StreamId,
        id: TenantId,
        placed: bool,
        backlog: Backlog,
    ) {
        let Some(subscriber) = self.subscribers.get_mut(&stream) else { return };
        if placed {
            subscriber.lingering.remove(&id);
            self.followers.entry(id).or_default().hosts.insert(stream);
            if subscriber.following.insert(id) {
                self.begin_following(stream, id, backlog);
            }
        } else if subscriber.following.contains(&id) {
            subscriber.lingering.entry(id).or_insert(backlog.since + LINGER);
        }
    }

    /// Sends a host a tenant that it does not hold, for a short while, if one of the tenant's VMs ran
    /// on it lately. The host needs the tenant's key to answer that VM's new host.
    pub(super) fn subscribe_temporarily(&mut self, stream: StreamId, id: TenantId, now: Now) {
        let Some(subscriber) = self.subscribers.get_mut(&stream) else { return };
        let names =
            |(host, _)| self.catalog.tenants.get(&id).is_some_and(|tenant| tenant.names(host));
        if subscriber.identity.is_some_and(names) && subscriber.following.insert(id) {
            subscriber.lingering.insert(id, now + LINGER);
            self.begin_following(stream, id, Backlog::new(self.catalog.revision, now));
            self.followers.entry(id).or_default().hosts.insert(stream);
            self.enqueue_for(id, stream, Priority::Own);
        }
    }

    pub(super) fn end_lingering(&mut self, stream: StreamId, now: Now) {
        let Some(subscriber) = self.subscribers.get_mut(&stream) else { return };
        let ended: Vec<_> = subscriber.lingering.extract_if(.., |_, until| *until <= now).collect();
        for (id, _) in ended {
            subscriber.following.remove(&id);
            subscriber.watched_names.insert(id, false);
            subscriber.mark_dirty(id, Backlog::new(self.catalog.revision, now));
            self.followers.entry(id).or_default().remove(stream);
        }
    }

    pub(super) fn expel_removed(&mut self) {
        let removed = |subscriber: &Subscriber| {
            subscriber.identity.is_some()
                && subscriber.identity != self.catalog.enrolled(&subscriber.name)
        };
        let streams: Vec<_> = self
            .subscribers
            .iter()
            .filter(|(_, subscriber)| removed(subscriber))
            .map(|(id, _)| *id)
            .collect();
        for stream in streams {
            self.refuse(stream, RETIRED);
        }
    }

    fn refuse(&mut self, stream: StreamId, why: &str) {
        if let Some(subscriber) = self.subscribers.get(&stream) {
            self.refused.push((stream, format!("{} {why}", subscriber.name)));
        }
        self.close(stream);
    }
}
