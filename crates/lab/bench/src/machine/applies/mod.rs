//! Compares the agents' apply logs with the API's acknowledgements.

use std::collections::{BTreeMap, HashMap};

use meshgate_guests::{Findings, Sighting, Sightings, Violation};
use meshgate_launcher::{ApplyRecord, Role};
use meshgate_model::{TenantId, Version};
use meshgate_workload::{HostIx, Micros, SECOND};
use serde::{Deserialize, Serialize};

use super::{AllArrivals, faults::Downtime};
use crate::{
    clock::seconds,
    link::{Ack, Ending, Span},
};

/// How long a host may legitimately lag, while it has a path to a store majority.
const APPLY_DEADLINE: Micros = 3 * SECOND;

/// How one acknowledged write reached some agents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Applied {
    /// How long the last connected one took; `Micros::MAX` if it never applied it.
    pub took: Micros,
    pub last: HostIx,
    /// How many had to apply it.
    pub holders: u32,
    /// When the last connected host, gateways aside, applied it, and which. Time without a store
    /// majority is left out. `Micros::MAX` is never.
    pub last_host: Option<(Micros, HostIx)>,
    /// The latest time in any connected host's log, with nothing left out.
    pub last_logged: Option<Micros>,
}

impl Applied {
    fn merge(&mut self, other: Self) {
        (self.took, self.last) = (self.took, self.last).max((other.took, other.last));
        self.holders += other.holders;
        self.last_host = self.last_host.max(other.last_host);
        self.last_logged = self.last_logged.max(other.last_logged);
    }
}

/// What some agents' logs show.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Applies {
    /// By index into the acknowledgements.
    pub by_ack: BTreeMap<u32, Applied>,
    pub late: Findings,
    pub out_of_order: Findings,
    /// Of those that were late.
    pub sightings: Sightings,
    /// One machine's own. They are not merged.
    pub arrivals: AllArrivals,
}

impl Applies {
    pub fn merge(&mut self, other: Self) {
        for (ack, applied) in other.by_ack {
            self.by_ack.entry(ack).or_default().merge(applied);
        }
        self.late.merge(other.late);
        self.out_of_order.merge(other.out_of_order);
        self.sightings.merge(other.sightings);
    }
}

pub(super) struct Checker<'a> {
    ending: &'a Ending,
    /// When the logs were read.
    ended_at: Micros,
    /// Agents from this index on are gateways.
    hosts: HostIx,
    /// Indices into the acknowledgements, by version.
    by_tenant: HashMap<TenantId, Vec<usize>>,
    by_needy_host: HashMap<HostIx, Vec<usize>>,
    applied: Vec<Applied>,
    found: Applies,
}

/// One agent, part of the way through its log.
struct Agent<'a> {
    index: HostIx,
    name: &'a str,
    /// When it was down or cut off.
    own_stops: Vec<Span>,
    /// When its 3 s did not run, in order. They run in a cut, since a peer carries its stream.
    stops: Vec<Span>,
    holds: HashMap<TenantId, Version>,
    /// The highest versions that its present disk has seen.
    highest: HashMap<TenantId, Version>,
    /// When it last started on an old or empty disk, and so had to apply everything again.
    reborn_at: Micros,
    /// Writes that placed a tenant on this host, and that it has not applied yet.
    needs: Vec<usize>,
}

impl<'a> Checker<'a> {
    pub fn new(ending: &'a Ending, ended_at: Micros, hosts: HostIx) -> Self {
        let mut by_tenant = HashMap::<_, Vec<_>>::new();
        let mut by_needy_host = HashMap::<_, Vec<_>>::new();
        for (index, ack) in ending.acks.iter().enumerate() {
            by_tenant.entry(ack.tenant).or_default().push(index);
            ack.needed_by
                .into_iter()
                .for_each(|host| by_needy_host.entry(host).or_default().push(index));
        }
        by_tenant.values_mut().for_each(|acks| acks.sort_by_key(|&ack| ending.acks[ack].version));
        let applied = vec![Applied::default(); ending.acks.len()];
        Self {
            ending,
            ended_at,
            hosts,
            by_tenant,
            by_needy_host,
            applied,
            found: Applies::default(),
        }
    }

    /// `plan_time` converts the log's times.
    pub fn check(
        &mut self,
        index: HostIx,
        name: &str,
        log: &[ApplyRecord],
        downtime: &[&Downtime],
        plan_time: impl Fn(u64) -> Micros,
    ) {
        let own_stops: Vec<_> = downtime.iter().map(|down| down.span).collect();
        let mut stops = self.ending.outages.clone();
        stops.extend(downtime.iter().filter(|down| !down.is_cut).map(|down| down.span));
        stops.sort_unstable();
        let mut needs = self.by_needy_host.remove(&index).unwrap_or_default();
        // A VM may come and go unseen while its host is away.
        needs.retain(|&ack| {
            stopped(&stops, self.ack(ack).at, self.ack(ack).at + APPLY_DEADLINE) == 0
        });
        let mut agent = Agent {
            index,
            name,
            own_stops,
            stops,
            holds: HashMap::default(),
            highest: HashMap::default(),
            reborn_at: 0,
            needs,
        };
        for record in log {
            match *record {
                ApplyRecord::Started { unix_us, .. } => {
                    let at = plan_time(unix_us);
                    agent.holds.clear();
                    if downtime
                        .iter()
                        .any(|down| down.lost_disk && (agent.reborn_at..at).contains(&down.span.0))
                    {
                        agent.highest.clear();
                        agent.reborn_at = at;
                    }
                }
                ApplyRecord::Applied { tenant, to: Version::ZERO, unix_us, .. } => {
                    self.leave(&mut agent, tenant, plan_time(unix_us));
                }
                ApplyRecord::Applied { tenant, to, unix_us, .. } => {
                    self.advance(&mut agent, tenant, to, plan_time(unix_us));
                }
            }
        }
        let lacking = agent
            .holds
            .iter()
            .flat_map(|(&tenant, &held)| self.between(tenant, held, Version(u64::MAX)));
        let unheld =
            agent.needs.iter().filter(|&&ack| !agent.holds.contains_key(&self.ack(ack).tenant));
        for ack in lacking.chain(unheld).copied().collect::<Vec<_>>() {
            self.count(&agent, ack, None);
        }
    }

    pub fn finish(self) -> Applies {
        let by_ack = (0..).zip(self.applied).filter(|(_, applied)| applied.holders > 0).collect();
        Applies { by_ack, ..self.found }
    }

    fn advance(&mut self, agent: &mut Agent<'_>, tenant: TenantId, to: Version, at: Micros) {
        let highest = agent.highest.entry(tenant).or_default();
        if to < *highest {
            let (name, at) = (agent.name, seconds(at));
            let describe =
                || format!("{name} took tenant {tenant} from {highest} back to {to} at {at:.3} s");
            self.found.out_of_order.add(describe);
        }
        *highest = to.max(*highest);
        let reached =
            |ack: &mut usize| self.ack(*ack).tenant == tenant && self.ack(*ack).version <= to;
        let needed: Vec<_> = agent.needs.extract_if(.., reached).collect();
        let acks = match agent.holds.insert(tenant, to) {
            Some(held) => self.between(tenant, held, to).to_vec(),
            None => needed,
        };
        acks.into_iter().for_each(|ack| self.count(agent, ack, Some(at)));
    }

    /// An agent stops lagging on a tenant when it catches up, or when the tenant leaves it.
    fn leave(&mut self, agent: &mut Agent<'_>, tenant: TenantId, at: Micros) {
        let Some(held) = agent.holds.remove(&tenant) else { return };
        let later = self.between(tenant, held, Version(u64::MAX)).iter().copied();
        for ack in later.filter(|&ack| self.ack(ack).at < at).collect::<Vec<_>>() {
            self.count(agent, ack, Some(at));
        }
    }

    fn count(&mut self, agent: &Agent<'_>, index: usize, applied_at: Option<Micros>) {
        let ack = self.ack(index);
        let (since, until) = (ack.at.max(agent.reborn_at), applied_at.unwrap_or(self.ended_at));
        let lag = until.saturating_sub(since).saturating_sub(stopped(&agent.stops, since, until));
        if lag > APPLY_DEADLINE {
            let when = applied_at.map_or("never".into(), |at| format!("at {:.3} s", seconds(at)));
            let (name, acked) = (agent.name, seconds(ack.at));
            self.found.late.add(|| {
                format!(
                    "{name} applied version {} of tenant {}, acknowledged at {acked:.3} s, {when}",
                    ack.version, ack.tenant
                )
            });
            let agents = vec![agent.index];
            let sighting =
                || Sighting { from: since, until, agents, outside: None, needs_gateway: false };
            self.found.sightings.add(Violation::AppliedLate, sighting);
        }
        let connected = !agent.own_stops.iter().any(|&(from, to)| from <= until && ack.at <= to);
        let took = if applied_at.is_none() && lag > APPLY_DEADLINE { Micros::MAX } else { lag };
        // A host may apply a write before its caller has the answer.
        let at = applied_at.unwrap_or(Micros::MAX).min(ack.at.saturating_add(took));
        let counts = connected && agent.index < self.hosts;
        if connected {
            let role = if counts { Role::Host } else { Role::Gateway };
            self.found.arrivals.note(index, ack, (agent.index, role), at);
        }
        self.applied[index].merge(Applied {
            last_host: counts.then_some((at, agent.index)),
            last_logged: counts.then_some(applied_at.unwrap_or(Micros::MAX)),
            took: if connected { took } else { 0 },
            last: agent.index,
            holders: 1,
        });
    }

    /// The tenant's acknowledgements after `held`, up to and with `to`.
    fn between(&self, tenant: TenantId, held: Version, to: Version) -> &[usize] {
        let acks = self.by_tenant.get(&tenant).map_or(&[][..], Vec::as_slice);
        let count_to = |version| acks.partition_point(|&ack| self.ack(ack).version <= version);
        &acks[count_to(held.min(to))..count_to(to)]
    }

    fn ack(&self, index: usize) -> &'a Ack {
        &self.ending.acks[index]
    }
}

/// How much of the time from `since` to `until` lies in any of `stops`, which are in order.
fn stopped(stops: &[Span], mut since: Micros, until: Micros) -> Micros {
    let mut total = 0;
    for &(from, to) in stops {
        total += to.min(until).saturating_sub(from.max(since));
        since = since.max(to);
    }
    total
}

#[cfg(test)]
mod tests;
