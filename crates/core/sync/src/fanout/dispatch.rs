//! Who must hear of a change at once, and who can wait for the slow lane.

use meshgate_model::{Change, Revision, TenantId};
use meshgate_wire::stream::{WANT_LIFE, Want, Wanted};

use super::{Fanout, StreamId, lanes::Lane, reader::Debt, tenant::Impact};
use crate::timing::Now;

/// How often one tenant's policy edits go to all its hosts at once, a second and in a burst.
const TENANT_POLICY_FANOUTS_PER_S: usize = 25;

/// A larger edit counts as several, so a stream of them is merged in the slow lane.
const FANOUT_BYTES: usize = 4 << 10;

/// Prompt sends of policy, a second for each agent. One tenant can use half of it at most.
const POLICY_SENDS_PER_AGENT_PER_S: usize = 2 * TENANT_POLICY_FANOUTS_PER_S;

/// Prompt sends of placement to uninvolved hosts, a second for each agent.
const PLACEMENT_SENDS_PER_AGENT_PER_S: usize = 2;

/// A tenant with more hosts than this on one relay is large: its placement changes are merged,
/// and its policy edits are paced.
const SMALL_TENANT_HOSTS: usize = 32;

/// An agent's oldest want is forgotten beyond this many.
const MAX_WANTS: usize = 64;

impl Fanout {
    /// The store's next transaction.
    pub fn commit(&mut self, revision: Revision, changes: Vec<Change>, now: Now) {
        if revision <= self.catalog.revision {
            return;
        }
        let debt =
            Debt { after: std::mem::replace(&mut self.catalog.revision, revision), since: now };
        for change in changes {
            let id = change.tenant;
            let impact = self.catalog.advance(change);
            if id == TenantId::FLEET {
                self.expel_removed();
            }
            self.serve_gateways(id, &impact, debt);
            self.serve_own_hosts(id, &impact, debt);
            self.serve_followers(id, &impact, debt);
        }
        self.admit_waiting(now);
    }

    fn serve_gateways(&mut self, id: TenantId, impact: &Impact, debt: Debt) {
        for stream in self.gateways.clone() {
            if let Some(reader) = self.readers.get_mut(&stream) {
                reader.following.insert(id);
                reader.owe(id, debt);
            }
            if impact.public {
                self.enqueue(stream, Lane::Own);
            }
        }
    }

    fn serve_own_hosts(&mut self, id: TenantId, impact: &Impact, debt: Debt) {
        let Some(tenant) = self.catalog.tenants.get(&id).filter(|_| id != TenantId::FLEET) else {
            return;
        };
        let own: Vec<_> = (impact.own_hosts.iter())
            .filter_map(|host| Some((self.stream_of(*host)?, tenant.is_placed_on(*host))))
            .collect();
        for (stream, placed) in own {
            self.review_subscription(stream, id, placed, debt.since);
            if self.readers.get(&stream).is_some_and(|reader| reader.following.contains(&id)) {
                self.enqueue(stream, Lane::Own);
            }
        }
    }

    fn serve_followers(&mut self, id: TenantId, impact: &Impact, debt: Debt) {
        let now = debt.since;
        let Some(tenant) = self.catalog.tenants.get(&id) else { return };
        let Some(followers) = self.followers.get_mut(&id) else { return };
        let (sends, agents) = (followers.hosts.len(), self.readers.len());
        let prompt = if impact.policy {
            let per_s = agents * POLICY_SENDS_PER_AGENT_PER_S;
            followers.policy_budget.spend(
                impact.common_bytes.div_ceil(FANOUT_BYTES).min(TENANT_POLICY_FANOUTS_PER_S),
                TENANT_POLICY_FANOUTS_PER_S,
                TENANT_POLICY_FANOUTS_PER_S,
                now,
            ) && self.policy_budget.spend(sends, per_s, per_s, now)
        } else {
            let per_s = agents * PLACEMENT_SENDS_PER_AGENT_PER_S;
            impact.common_bytes > 0
                && self.placement_budget.spend(sends, per_s, SMALL_TENANT_HOSTS, now)
        };
        let mut served = Vec::new();
        for stream in &followers.hosts {
            let Some(reader) = self.readers.get_mut(stream) else { continue };
            reader.owe(id, debt);
            reader.wants.retain(|(_, until)| now < *until);
            let wants = reader.wants.len();
            reader.wants.retain(|(want, _)| match want.what {
                _ if want.tenant != id => true,
                Wanted::Address(address) => !impact.addresses.contains(&address),
                Wanted::Version(version) => tenant.version < version,
                Wanted::Policy => true,
                Wanted::Tenant | Wanted::Unknown => false,
            });
            if reader.wants.len() < wants {
                served.push((*stream, Lane::Own));
            } else if prompt {
                let busy = Want { tenant: id, what: Wanted::Policy };
                let first = sends <= SMALL_TENANT_HOSTS
                    || reader.wants.iter().any(|(want, _)| *want == busy);
                served.push((*stream, if first { Lane::Prompt } else { Lane::Paced }));
            }
        }
        served.into_iter().for_each(|(stream, lane)| self.enqueue(stream, lane));
    }

    /// An agent's traffic is waiting: serve it now if that would help, or else as soon as it does.
    pub fn want(&mut self, stream: StreamId, want: Want, now: Now) {
        let (Some(reader), Some(tenant)) =
            (self.readers.get_mut(&stream), self.catalog.tenants.get(&want.tenant))
        else {
            return;
        };
        let Some(held) = reader.held.get(&want.tenant).copied() else {
            return self.lend(stream, want.tenant, now);
        };
        let here = match want.what {
            Wanted::Policy => false,
            Wanted::Tenant | Wanted::Unknown => return,
            Wanted::Version(version) if version <= held => return,
            Wanted::Version(version) => version <= tenant.version,
            Wanted::Address(address) => tenant.has_placed_since(held, address),
        };
        if here {
            return self.enqueue(stream, Lane::Own);
        }
        reader.wants.retain(|(known, _)| *known != want);
        if reader.wants.len() == MAX_WANTS {
            reader.wants.pop_front();
        }
        reader.wants.push_back((want, now + WANT_LIFE));
        if want.what == Wanted::Policy && reader.lane == Some(Lane::Paced) {
            self.enqueue(stream, Lane::Prompt);
        }
    }
}
