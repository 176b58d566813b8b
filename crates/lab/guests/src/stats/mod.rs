//! What the generators counted. These are small, and merging them in any order gives the same
//! counts.

mod effects;
mod histogram;
mod sightings;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, Hash},
};

pub use effects::{Effect, ProbeResult};
use foldhash::quality::FixedState;
pub use histogram::Histogram;
use meshgate_workload::{ChangeIx, HostIx, Micros, TenantIx};
use serde::{Deserialize, Serialize};
pub use sightings::{Sighting, Sightings};

/// How many examples of each kind are kept.
const MAX_EXAMPLES: usize = 12;
/// How many causes of each kind one thread remembers. Each frame of any further cause counts.
const MAX_CAUSES: usize = 10_000;

/// The result of one thread, one generator or the whole run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stats {
    /// Connections scheduled after the warm-up.
    pub connections: Connections,
    /// The same for each second of the plan, from the start of the warm-up.
    pub seconds: Vec<Connections>,
    /// Each tenant's share of `connections`.
    pub tenants: BTreeMap<TenantIx, FirstTries>,
    /// Why `connections.excused` were.
    pub excuses: BTreeMap<Excuse, u64>,
    /// Unexcused connections that needed a retransmission, the warm-up's too.
    pub retried: Findings,
    /// For each host, how many of those after the warm-up had an end on it.
    pub retried_by_host: BTreeMap<HostIx, u64>,
    /// Exchanges on standing connections after the warm-up.
    pub standing: FirstTries,
    /// Single calls that were made as soon as a new port was `ACTIVE`.
    pub when_active: FirstTries,
    /// The unexcused ones of each kind.
    pub spot_checks: BTreeMap<SpotCheck, FirstTries>,
    /// How long standing connections waited for each answer, unless excused.
    pub standing_gap: Histogram,
    /// The same for excused waits that ended in an answer.
    pub excused_gap: BTreeMap<Excuse, Histogram>,
    /// How long after its scheduled start each connection was opened.
    pub lag: Histogram,
    /// One for each prober of each change that was sent. See [`Stats::effects`].
    pub probes: Vec<ProbeResult>,
    /// For each move, when its VM resumed on the new host.
    pub resumed: BTreeMap<ChangeIx, Micros>,
    /// How long after they were due to, moved VMs resumed.
    pub resume_lag: Histogram,
    /// The changes for which a cold probe still met the old config.
    pub stale: BTreeMap<ChangeIx, Stale>,
    /// For each power cut, how long after its end each VM had its first answer. `Micros::MAX` is never.
    pub first_answers: BTreeMap<(u32, Reach), Vec<Micros>>,
    /// Kinds that never occurred are absent.
    pub violations: BTreeMap<Violation, Findings>,
    /// When and where they occurred.
    pub sightings: Sightings,
    /// Hashes of the causes that have been counted. See [`Stats::violate_once`].
    pub causes: BTreeMap<Violation, BTreeSet<u64>>,
    /// What the generator itself did, over the whole run.
    pub work: Work,
}

/// Whom a VM calls after a power cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    /// A VM of its tenant.
    Vm,
    /// An outside server.
    Outside,
}

/// Counts of connections, by when they were scheduled.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Connections {
    /// All of the mix, denied and hostile ones too.
    pub offered: u64,
    /// Those that should work.
    pub allowed: u64,
    /// Allowed ones that worked, excused or not.
    pub completed: u64,
    /// Allowed ones that are excused, whether or not they worked.
    pub excused: u64,
    /// Allowed, unexcused ones that completed with no retransmission.
    pub first_try: u64,
    /// From scheduled start to first reply, for the unexcused. One with no reply counts as 10 s.
    pub setup: Histogram,
}

impl Connections {
    /// The share of allowed, unexcused connections that needed no retransmission.
    pub fn first_try_share(&self) -> f64 {
        FirstTries { judged: self.allowed - self.excused, first_try: self.first_try }.share()
    }

    fn merge(&mut self, other: &Self) {
        self.offered += other.offered;
        self.allowed += other.allowed;
        self.completed += other.completed;
        self.excused += other.excused;
        self.first_try += other.first_try;
        self.setup.merge(&other.setup);
    }
}

/// What cold probes saw of the config from before one change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stale {
    /// When the last one left that met it, or was lost.
    pub until: Micros,
    /// When those left that got through, or were dropped while their controls got through.
    pub shown_at: Vec<Micros>,
}

/// How some connections or exchanges fared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstTries {
    /// Allowed and unexcused.
    pub judged: u64,
    /// Of those, completed with no retransmission.
    pub first_try: u64,
}

impl FirstTries {
    pub(crate) fn count(&mut self, first_try: bool) {
        self.merge(Self { judged: 1, first_try: first_try.into() });
    }

    /// Counts all of `other`'s.
    pub fn merge(&mut self, other: Self) {
        self.judged += other.judged;
        self.first_try += other.first_try;
    }

    /// 1 if there were none.
    pub fn share(self) -> f64 {
        if self.judged == 0 { 1.0 } else { self.first_try as f64 / self.judged as f64 }
    }
}

/// The generator's own work and errors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    /// Frames sent, ARP included.
    pub frames_sent: u64,
    /// Frames received, ARP included.
    pub frames_received: u64,
    /// Probes sent after the warm-up.
    pub probes_sent: u64,
    /// Single probes that timed a change on a quiet host.
    pub cold_probes_sent: u64,
    /// Single probes that tried a change on every host after 3 s.
    pub sweep_probes_sent: u64,
    /// Standing connections that were opened, replacements included.
    pub standing_opened: u64,
    /// Connections that could not start, since their caller had no port left for that callee.
    pub out_of_ports: u64,
    /// SYNs that an outside server refused, because it had their tuple in TIME_WAIT.
    pub time_wait_collisions: u64,
    /// Frames that showed a violation. Many may have one cause, which counts once.
    pub frames_unlawful: u64,
    /// Frames that arrived damaged, and others that no guest could read.
    pub frames_damaged: u64,
    /// Frames that a host delivered to a VM which had already left it. They are lost.
    pub frames_stranded: u64,
    /// Datagrams that the generator's own sockets lost. If not 0, Meshgate is blamed unfairly.
    pub socket_drops: u64,
    /// Datagrams that found an agent's ring full, because the agent was not reading it.
    pub ring_drops: u64,
    /// CPU time of the generators' threads between the warm-up and the end.
    pub cpu_us: u64,
    /// The same for the one thread that used the most.
    pub busiest_thread_cpu_us: u64,
}

impl Work {
    fn merge(&mut self, other: Self) {
        self.frames_sent += other.frames_sent;
        self.frames_received += other.frames_received;
        self.probes_sent += other.probes_sent;
        self.cold_probes_sent += other.cold_probes_sent;
        self.sweep_probes_sent += other.sweep_probes_sent;
        self.standing_opened += other.standing_opened;
        self.out_of_ports += other.out_of_ports;
        self.time_wait_collisions += other.time_wait_collisions;
        self.frames_unlawful += other.frames_unlawful;
        self.frames_damaged += other.frames_damaged;
        self.frames_stranded += other.frames_stranded;
        self.socket_drops += other.socket_drops;
        self.ring_drops += other.ring_drops;
        self.cpu_us += other.cpu_us;
        self.busiest_thread_cpu_us = self.busiest_thread_cpu_us.max(other.busiest_thread_cpu_us);
    }
}

/// The violations of `workloads/FORMAT.md` that frames can show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "workloads/FORMAT.md defines each")]
pub enum Violation {
    Leaked,
    WronglyAllowed,
    Mistranslated,
    Looped,
    Duplicated,
    Damaged,
    BrokenConnections,
    OutOfOrder,
    AppliedLate,
    WronglyDropped,
}

/// The rare kinds of traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SpotCheck {
    /// A datagram of just the MTU, each way.
    FullMtu,
    /// A datagram in three fragments, each way.
    Fragments,
    /// A reply of four datagrams, which must keep their order.
    Order,
    /// A UDP exchange whose callee later speaks first. That is judged as an established connection.
    CalleeFirst,
    /// An outside server's "port unreachable" comes back through NAT.
    IcmpError,
    /// A VM renews its lease.
    Dhcp,
}

impl SpotCheck {
    pub(crate) const ALL: [Self; 6] = [
        Self::FullMtu,
        Self::Fragments,
        Self::Order,
        Self::CalleeFirst,
        Self::IcmpError,
        Self::Dhcp,
    ];
}

/// The excuses of `workloads/FORMAT.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Excuse {
    /// An endpoint was deleted.
    Deleted,
    /// An endpoint was paused, for a move.
    Paused,
    /// One of its own hosts was under a fault.
    HostFault,
    /// It needed a gateway in the second after one failed.
    GatewayFault,
    /// A `lose` event was on.
    Loss,
    /// A recent change flips its verdict.
    Change,
    /// Its server had the tuple in TIME_WAIT, and it got through at once after resetting that.
    TimeWait,
    /// More was offered than the fleet can carry, and new connections are then shed.
    Overload,
}

/// How often something happened, and a few of the cases in words.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// All cases.
    pub count: u64,
    /// The first few.
    pub examples: Vec<String>,
}

impl Findings {
    /// Counts a case, and describes it only if there is room.
    pub fn add(&mut self, describe: impl FnOnce() -> String) {
        self.count += 1;
        if self.examples.len() < MAX_EXAMPLES {
            self.examples.push(describe());
        }
    }

    /// Counts all of `other`'s cases.
    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(MAX_EXAMPLES);
    }
}

impl Stats {
    /// Adds another thread's or generator's results.
    pub fn merge(&mut self, other: Self) {
        self.connections.merge(&other.connections);
        self.seconds.resize(self.seconds.len().max(other.seconds.len()), Connections::default());
        self.seconds.iter_mut().zip(&other.seconds).for_each(|(mine, theirs)| mine.merge(theirs));
        for (tenant, theirs) in other.tenants {
            self.tenants.entry(tenant).or_default().merge(theirs);
        }
        for (excuse, count) in other.excuses {
            *self.excuses.entry(excuse).or_default() += count;
        }
        self.retried.merge(other.retried);
        for (host, count) in other.retried_by_host {
            *self.retried_by_host.entry(host).or_default() += count;
        }
        self.standing.merge(other.standing);
        self.when_active.merge(other.when_active);
        for (kind, theirs) in other.spot_checks {
            self.spot_checks.entry(kind).or_default().merge(theirs);
        }
        self.standing_gap.merge(&other.standing_gap);
        for (excuse, gaps) in other.excused_gap {
            self.excused_gap.entry(excuse).or_default().merge(&gaps);
        }
        self.lag.merge(&other.lag);
        self.probes.extend(other.probes);
        for (key, theirs) in other.first_answers {
            self.first_answers.entry(key).or_default().extend(theirs);
        }
        self.resumed.extend(other.resumed);
        self.resume_lag.merge(&other.resume_lag);
        for (change, theirs) in other.stale {
            let mine = self.stale.entry(change).or_default();
            mine.until = theirs.until.max(mine.until);
            mine.shown_at.extend(theirs.shown_at);
        }
        for (violation, findings) in other.violations {
            self.violations.entry(violation).or_default().merge(findings);
        }
        for (violation, theirs) in other.causes {
            let mine = self.causes.entry(violation).or_default();
            let repeated = theirs.into_iter().filter(|&cause| !mine.insert(cause)).count() as u64;
            self.violations.entry(violation).and_modify(|found| found.count -= repeated);
        }
        self.sightings.merge(other.sightings);
        self.work.merge(other.work);
    }

    /// Counts one violation, unless this or any other shard has counted one with the same cause.
    /// Returns whether it was new here.
    pub fn violate_once(
        &mut self,
        violation: Violation,
        cause: impl Hash,
        describe: impl FnOnce() -> String,
    ) -> bool {
        let (causes, cause) =
            (self.causes.entry(violation).or_default(), FixedState::default().hash_one(cause));
        if causes.contains(&cause) {
            return false;
        }
        if causes.len() < MAX_CAUSES {
            causes.insert(cause);
        }
        self.violate(violation, describe);
        true
    }

    /// Counts one violation.
    pub fn violate(&mut self, violation: Violation, describe: impl FnOnce() -> String) {
        self.violations.entry(violation).or_default().add(describe);
    }
}
