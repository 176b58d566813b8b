//! Takes one write to its outcome, and keeps the record of it.

use std::{
    collections::{BTreeMap, HashMap},
    time::{Duration, Instant},
};

use meshgate_client::{Outcome, Reply, Request, StatusCode};
use meshgate_guests::{Findings, Step};
use meshgate_model::{Revision, Version};
use meshgate_workload::{ChangeIx, ChangeKind, HostIx, Micros, SECOND, TenantIx};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use uuid::Uuid;

use super::{
    ApiDriver, Attempt, AttemptResult, FloodResult, InServer, Polls,
    expected::{Contradictions, Family, PRESENT, Resource, State},
};
use crate::link::{Ack, Span, TimedWrite};

/// How long after the end a write is still repeated.
const GRACE: Micros = 20 * SECOND;
/// How long one is while loading.
const LOAD_TIMEOUT: Duration = Duration::from_secs(60);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);

/// A request, with what it means.
pub(super) struct Write {
    pub tenant: TenantIx,
    pub request: Request,
    /// What it makes of each resource. For a creation, in the order of the reply's objects.
    pub sets: Vec<(Resource, State)>,
    /// See [`Ack::needed_by`].
    pub needed_by: Option<HostIx>,
    /// Whether the tenant's member makes it, if the workload has members.
    pub is_members: bool,
}

/// Which change a write belongs to, and when it is retried.
#[derive(Clone, Copy, Default)]
pub(super) struct WritePolicy<'a> {
    /// None while loading.
    pub change: Option<ChangeIx>,
    /// Whether a write that is refused for now (503 or 429) is given up.
    pub gives_up: bool,
    /// Whether a 409 only means that a released address is not free yet.
    pub awaits_release: bool,
    /// Told whenever the write is sent or refused.
    pub on_step: Option<&'a (dyn Fn(Step) + Sync)>,
}

/// What the API answered, from the start of the warm-up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Journal {
    pub attempts: Vec<Attempt>,
    pub acks: Vec<Ack>,
    /// The change that each of `acks` was part of.
    pub acked: Vec<ChangeIx>,
    /// Claims whose time runs from this attempt, because the one before it got a 409.
    pub timed_from: BTreeMap<ChangeIx, Micros>,
    /// Changes with a write that was given up, and when that write was being tried.
    pub given_up: BTreeMap<ChangeIx, Span>,
    /// For each move, the longer of the two calls that Nova waits for, with any repeats.
    pub move_calls: BTreeMap<ChangeIx, Micros>,
    /// For each boot, when its port was first seen `ACTIVE`: `Micros::MAX` for never. If it was deleted
    /// first, when it was last seen not to be.
    pub active_at: BTreeMap<ChangeIx, Micros>,
    /// The slowest reading of each new port's status.
    pub status_reads: Vec<Attempt>,
    pub polls: BTreeMap<ChangeIx, Polls>,
    pub unsaved: Findings,
    /// Writes that were refused for good, which none should be unless an earlier one failed.
    pub rejected: Findings,
    /// Changes that were not tried, because an earlier one had failed.
    pub skipped: u64,
    pub contradictions: Contradictions,
    pub floods: Vec<FloodResult>,
    pub balancers: Option<crate::report::Balancers>,
    /// The latest write, loading included.
    pub revision: Revision,
    #[serde(skip)]
    versions: HashMap<TenantIx, Version>,
}

impl ApiDriver {
    /// Retries `write` as the policy says. The error says why it was not saved.
    pub(super) async fn write(&self, write: Write, policy: WritePolicy<'_>) -> Result<(), String> {
        let began = Instant::now();
        let saved = self.persist(write, policy).await;
        if let (Err(_), Some(change), Some(clock)) = (&saved, policy.change, self.clock.get()) {
            self.journal.lock().given_up.insert(change, (clock.at(began), clock.now()));
        }
        saved
    }

    async fn persist(&self, mut write: Write, policy: WritePolicy<'_>) -> Result<(), String> {
        let deadline = self.deadline();
        let tell = |step| policy.on_step.iter().for_each(|on_step| on_step(step));
        for pause in pauses() {
            let known = self.journal.lock().versions.get(&write.tenant).copied();
            tell(Step::Sent);
            let reply = match self.settle(&write, policy, deadline).await {
                Outcome::Saved(reply) => {
                    self.note_saved(write, &reply, known, policy);
                    return Ok(());
                }
                Outcome::Unknown(reason) => {
                    let mut expected = self.expected.lock();
                    write
                        .sets
                        .iter()
                        .for_each(|(resource, state)| expected.unknown(*resource, state.clone()));
                    return Err(describe(&write, &reason));
                }
                Outcome::Refused(reply) => reply,
            };
            tell(Step::Refused);
            let held_down = policy.awaits_release && reply.status == StatusCode::CONFLICT;
            self.note_refused(&write, &reply, held_down);
            let again = held_down || (is_for_now(&reply) && !policy.gives_up);
            if !again || Instant::now() > deadline {
                return Err(describe(&write, &format!("{} ({})", reply.message(), reply.status)));
            }
            tokio::time::sleep(pause).await;
            if let (true, Some(change), Some(clock)) = (held_down, policy.change, self.clock.get())
            {
                self.journal.lock().timed_from.insert(change, clock.now());
            }
            // Under the old key, a refused attempt that did take effect would be hidden.
            write.request = write.request.with_new_key();
        }
        Ok(())
    }

    /// When to stop repeating a call that starts now.
    pub(super) fn deadline(&self) -> Instant {
        let end = self.clock.get().map(|clock| clock.instant(self.plan.end_at + GRACE));
        end.unwrap_or_else(|| Instant::now() + LOAD_TIMEOUT)
    }

    /// Sends a request until its outcome is known. A 503 or 429 says only that this one attempt had
    /// no effect.
    async fn settle(&self, write: &Write, policy: WritePolicy<'_>, deadline: Instant) -> Outcome {
        let member = self.members.get(write.tenant as usize).filter(|_| write.is_members);
        let (client, mut doubt) = (member.unwrap_or(&self.servers.client), None);
        let kind = policy.change.and_then(|change| self.plan.change(change).action.kind());
        let goes_first = matches!(
            kind,
            Some(ChangeKind::Move | ChangeKind::Rule | ChangeKind::Group | ChangeKind::Route)
        );
        for (turn, pause) in pauses().enumerate() {
            let sent = Instant::now();
            // A move or a revocation does not wait behind its tenant's storm in the server, and must not here.
            let place = match goes_first {
                true => None,
                false => Some(self.write_places[write.tenant as usize].acquire().await),
            };
            // A tenant's writes go to one server, where they can share a transaction.
            let (server, outcome) =
                self.servers.attempt_as(client, write.tenant as usize + turn, &write.request).await;
            drop(place);
            self.note_attempt(write, server, sent, &outcome, policy);
            match outcome {
                Outcome::Unknown(reason) => doubt = Some(reason),
                Outcome::Refused(reply) if doubt.is_some() && is_for_now(&reply) => {}
                known => return known,
            }
            if Instant::now() > deadline {
                break;
            }
            tokio::time::sleep(pause).await;
        }
        Outcome::Unknown(doubt.unwrap_or_default())
    }

    fn note_attempt(
        &self,
        write: &Write,
        server: usize,
        sent: Instant,
        outcome: &Outcome,
        policy: WritePolicy<'_>,
    ) {
        let Some(clock) = self.clock.get() else { return };
        let (result, reason) = match outcome {
            Outcome::Saved(_) => (AttemptResult::Saved, None),
            Outcome::Refused(reply)
                if policy.awaits_release && reply.status == StatusCode::CONFLICT =>
            {
                return;
            }
            Outcome::Refused(reply) => {
                (AttemptResult::Refused, Some(format!("{} ({})", reply.message(), reply.status)))
            }
            Outcome::Unknown(reason) => (AttemptResult::Unknown, Some(reason.clone())),
        };
        let (sent_at, took) = (clock.at(sent), sent.elapsed().as_micros() as Micros);
        let mut journal = self.journal.lock();
        let (change, in_server) = (policy.change, InServer::of(outcome));
        journal.attempts.push(Attempt { sent_at, took, result, server, change, in_server });
        if let Some(reason) = reason {
            let at = crate::clock::seconds(sent_at);
            journal
                .unsaved
                .add(|| format!("at {at:.3} s, {result:?}: {}", describe(write, &reason)));
        }
    }

    /// `known` is the tenant's highest version that had been acknowledged before the write left.
    fn note_saved(
        &self,
        write: Write,
        reply: &Reply,
        known: Option<Version>,
        policy: WritePolicy<'_>,
    ) {
        let at = self.clock.get().map(|clock| clock.now());
        if let Some(stamp) = reply.stamp {
            let mut journal = self.journal.lock();
            if let Some(known) = known.filter(|&known| stamp.version <= known) {
                let reason =
                    format!("it made version {}, after {known} was acknowledged", stamp.version);
                journal.contradictions.lost_writes.add(|| describe(&write, &reason));
            }
            let highest = journal.versions.entry(write.tenant).or_default();
            *highest = stamp.version.max(*highest);
            journal.revision = journal.revision.max(stamp.revision);
            if let (Some(at), Some(change)) = (at, policy.change) {
                let (tenant, version, needed_by) = (stamp.tenant, stamp.version, write.needed_by);
                let planned = self.plan.change(change);
                let kind =
                    planned.action.kind().filter(|&it| planned.sampled && it != ChangeKind::Move);
                let timed = kind.map(|kind| TimedWrite {
                    revision: stamp.revision,
                    needs_every_host: kind.needs_every_host(),
                });
                journal.acks.push(Ack { tenant, version, at, needed_by, timed });
                journal.acked.push(change);
            }
        }
        let mut created = created(reply).into_iter();
        let mut expected = self.expected.lock();
        for (resource, state) in write.sets {
            let object = created.next().unwrap_or_default();
            expected.saved(resource, state, id_of(&object));
            let Resource::Group(tenant, group) = resource else { continue };
            for family in self.families() {
                if let Some(rule) = default_egress(&object, family) {
                    expected.saved(
                        Resource::DefaultEgress(tenant, group, family),
                        PRESENT,
                        Some(rule),
                    );
                }
            }
        }
    }

    /// Requests name only objects that were saved, and make only ones that were not.
    fn note_refused(&self, write: &Write, reply: &Reply, held_down: bool) {
        let mut expected = self.expected.lock();
        if is_for_now(reply) || held_down {
            return write
                .sets
                .iter()
                .for_each(|(resource, state)| expected.refused(*resource, state.clone()));
        }
        let repeated =
            write.sets.iter().any(|(resource, state)| expected.was_refused(*resource, state));
        drop(expected);
        let mut journal = self.journal.lock();
        let case = || describe(write, &reply.message());
        journal.rejected.add(case);
        match reply.status {
            StatusCode::CONFLICT | StatusCode::NOT_FOUND if repeated => {
                journal.contradictions.refused_but_applied.add(case);
            }
            StatusCode::NOT_FOUND => journal.contradictions.lost_writes.add(case),
            _ => {}
        }
    }
}

fn pauses() -> impl Iterator<Item = Duration> {
    std::iter::successors(Some(FIRST_PAUSE), |pause| Some((*pause * 2).min(LONGEST_PAUSE)))
}

fn is_for_now(reply: &Reply) -> bool {
    matches!(reply.status, StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS)
}

fn describe(write: &Write, reason: &str) -> String {
    format!("{} {} for tenant {}: {reason}", write.request.method, write.request.path, write.tenant)
}

/// The objects in `{"port": {...}}` or `{"ports": [...]}`, if that answers a creation.
fn created(reply: &Reply) -> Vec<Value> {
    if reply.status != StatusCode::CREATED {
        return Vec::new();
    }
    let body: BTreeMap<String, Value> = reply.json().unwrap_or_default();
    let objects = body.into_values().flat_map(|value| match value {
        Value::Array(objects) => objects,
        object => vec![object],
    });
    objects.collect()
}

pub(super) fn id_of(object: &Value) -> Option<Uuid> {
    object["id"].as_str()?.parse().ok()
}

/// The egress rule of a new security group.
fn default_egress(group: &Value, family: Family) -> Option<Uuid> {
    let mut rules = group["security_group_rules"].as_array()?.iter();
    id_of(
        rules.find(|rule| {
            rule["direction"] == "egress" && rule["ethertype"] == family.ethertype()
        })?,
    )
}
