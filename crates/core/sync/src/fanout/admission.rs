//! Which agents are served, and which tenants each may have.

use std::time::Duration;

use meshgate_model::{Change, HostRole, Revision, TenantId};
use meshgate_wire::stream::Resume;

use super::{
    Fanout, StreamId,
    catalog::Catalog,
    lanes::Lane,
    reader::{Debt, Reader},
};
use crate::timing::Now;

/// A host keeps a tenant this long after its last port leaves, to hand over flows and to pass
/// on packets from stale senders.
const LINGER: Duration = Duration::from_secs(10);

/// How long an agent may be connected before its host is enrolled.
const ENROLMENT_GRACE: Duration = Duration::from_secs(10);

impl Fanout {
    /// An agent said hello. `name` is from its certificate.
    pub fn open(&mut self, stream: StreamId, name: String, resume: Resume, now: Now) {
        self.readers.insert(stream, Reader::new(name, resume, now));
        self.wheel.insert(stream);
        self.waiting.insert(stream);
        self.admit(stream, now);
    }

    /// A stream ended.
    pub fn close(&mut self, stream: StreamId) {
        let Some(reader) = self.readers.remove(&stream) else { return };
        self.wheel.remove(stream);
        self.waiting.remove(&stream);
        self.gateways.remove(&stream);
        if let Some((host, _)) = reader.identity {
            self.by_host.remove(&host);
        }
        for tenant in reader.following {
            self.followers.entry(tenant).or_default().hosts.remove(&stream);
        }
    }

    /// Replaces the whole copy, after the store's history was lost or restored.
    pub fn reset(&mut self, revision: Revision, tenants: Vec<Change>, now: Now) {
        if revision < self.catalog.revision {
            return;
        }
        let before =
            std::mem::replace(&mut self.catalog, Catalog::from_snapshot(revision, tenants))
                .revision;
        self.expel_removed();
        self.followers.clear();
        for stream in self.by_host.values().copied().collect::<Vec<_>>() {
            self.subscribe(stream, Debt { after: before, since: now }, now);
        }
        self.admit_waiting(now);
    }

    pub(super) fn admit_waiting(&mut self, now: Now) {
        for stream in self.waiting.clone() {
            self.admit(stream, now);
        }
    }

    pub(super) fn admit(&mut self, stream: StreamId, now: Now) {
        let Some(reader) = self.readers.get_mut(&stream) else { return };
        let Some((host, role)) = self.catalog.enrolled(&reader.name) else {
            if self.fresh_at > Some(reader.opened + ENROLMENT_GRACE) {
                self.refuse(stream, "is not enrolled; run `meshgate enrol` for it");
            }
            return;
        };
        let awaits_leader = reader.reboot.is_some_and(|it| it.is_waiting(self.fresh_at, now));
        if self.catalog.revision < reader.floor || awaits_leader {
            return;
        }
        let known = |id| self.catalog.tenants.get(id).map(|tenant| tenant.version);
        if reader.held.iter().any(|(id, held)| known(id).is_some_and(|known| known < *held)) {
            let why = "holds config that this store never had; restore the store, or empty the agent's --dir";
            return self.refuse(stream, why);
        }
        reader.identity = Some((host, role));
        let debt = Debt { after: reader.floor, since: now };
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
        self.subscribe(stream, debt, now);
    }

    /// Works out from scratch what an agent should hold.
    fn subscribe(&mut self, stream: StreamId, debt: Debt, now: Now) {
        let Some(reader) = self.readers.get_mut(&stream) else { return };
        let Some((host, role)) = reader.identity else { return };
        reader.following = self.catalog.needed_by(host, role);
        reader.lingering.clear();
        let mut known: Vec<_> = reader.held.keys().copied().collect();
        // A host that has lost its memory must learn which VMs have left it, to answer for them.
        if reader.reboot.is_some() {
            let named = self.catalog.tenants.iter().filter(|(_, tenant)| tenant.names(host));
            known.extend(named.map(|(id, _)| id));
        }
        for id in known {
            let lately_here =
                self.catalog.tenants.get(&id).is_some_and(|tenant| tenant.names(host));
            if lately_here && reader.following.insert(id) {
                reader.lingering.insert(id, now + LINGER);
            }
            reader.owe(id, debt);
        }
        for id in reader.following.clone() {
            reader.owe(id, debt);
            if role == HostRole::Host {
                self.followers.entry(id).or_default().hosts.insert(stream);
            }
        }
        self.enqueue(stream, Lane::Join);
    }

    /// A change named this host: it may have gained its first port of the tenant, or lost its last.
    pub(super) fn review_subscription(
        &mut self,
        stream: StreamId,
        id: TenantId,
        placed: bool,
        now: Now,
    ) {
        let Some(reader) = self.readers.get_mut(&stream) else { return };
        if placed {
            reader.lingering.remove(&id);
            reader.following.insert(id);
            self.followers.entry(id).or_default().hosts.insert(stream);
        } else if reader.following.contains(&id) {
            reader.lingering.entry(id).or_insert(now + LINGER);
        }
    }

    /// Lets a host linger in a tenant that it does not hold, if one of its VMs lately ran there.
    pub(super) fn lend(&mut self, stream: StreamId, id: TenantId, now: Now) {
        let Some(reader) = self.readers.get_mut(&stream) else { return };
        let names =
            |(host, _)| self.catalog.tenants.get(&id).is_some_and(|tenant| tenant.names(host));
        if reader.identity.is_some_and(names) && reader.following.insert(id) {
            reader.lingering.insert(id, now + LINGER);
            reader.owe(id, Debt { after: self.catalog.revision, since: now });
            self.followers.entry(id).or_default().hosts.insert(stream);
            self.enqueue(stream, Lane::Own);
        }
    }

    pub(super) fn end_lingering(&mut self, stream: StreamId, now: Now) {
        let Some(reader) = self.readers.get_mut(&stream) else { return };
        let ended: Vec<_> = reader.lingering.extract_if(.., |_, until| *until <= now).collect();
        for (id, _) in ended {
            reader.following.remove(&id);
            reader.owe(id, Debt { after: self.catalog.revision, since: now });
            self.followers.entry(id).or_default().hosts.remove(&stream);
        }
    }

    pub(super) fn expel_removed(&mut self) {
        let removed = |reader: &Reader| {
            reader.identity.is_some() && reader.identity != self.catalog.enrolled(&reader.name)
        };
        let streams: Vec<_> =
            self.readers.iter().filter(|(_, reader)| removed(reader)).map(|(id, _)| *id).collect();
        for stream in streams {
            self.refuse(
                stream,
                "was removed from the fleet; run `meshgate enrol` to bring it back",
            );
        }
    }

    fn refuse(&mut self, stream: StreamId, why: &str) {
        if let Some(reader) = self.readers.get(&stream) {
            self.refused.push((stream, format!("{} {why}", reader.name)));
        }
        self.close(stream);
    }
}
