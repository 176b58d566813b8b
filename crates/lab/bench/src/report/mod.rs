//! `report.json`. `workloads/FORMAT.md` says what each key means.
#![allow(missing_docs, reason = "each field is the key of that name in workloads/FORMAT.md")]

mod breakdown;

use std::collections::BTreeMap;

pub use breakdown::*;
use meshgate_launcher::Scheduling;
use meshgate_workload::spec::Limits;
use serde::{Deserialize, Serialize};

/// The time of something that never happened. JSON has no infinity, and `null` might pass for 0.
pub const NEVER_MS: f64 = 1e12;
/// With fewer samples a p99 is only their maximum, and is not shown.
pub const MIN_SAMPLES_FOR_P99: u64 = 100;

/// The result of a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub name: String,
    pub seed: u64,
    pub scale: f64,
    pub sets: Vec<String>,
    pub verdict: Verdict,
    /// Whether the benchmark itself worked well enough for its figures to be believed.
    pub valid: bool,
    /// Why the run failed. Empty if it did not.
    pub failures: Vec<String>,
    /// Why the run is not valid. Empty if it is.
    pub invalid_because: Vec<String>,
    pub limits: Limits,
    pub warmup_s: f64,
    pub duration_s: f64,
    /// From the command to the last object being live on every host.
    pub start_and_load_s: f64,
    /// How far two machines' clocks may differ after correction.
    pub clock_error_ms: f64,
    /// How long a public address rested between two tenants in this run.
    pub hold_down_ms: u64,
    /// How long it does unless that is shortened.
    pub default_hold_down_ms: u64,
    pub fleet: Fleet,
    pub effect_ms: Effects,
    /// By the repeated probes alone, and unweighted.
    pub probed_effect_ms: ProbedEffects,
    /// Where the time goes.
    #[serde(default)]
    pub breakdown: Option<Breakdown>,
    /// One for each fault.
    pub after_faults: Vec<AfterFault>,
    #[serde(default)]
    pub power_cuts: Vec<PowerCut>,
    /// By how much the store's Raft term rose.
    pub store_elections: u64,
    /// How often an agent opened another stream to a relay.
    pub agent_reconnections: u64,
    #[serde(default)]
    pub false_alarms: FalseAlarms,
    pub apply_ms: Spread,
    pub writes: Writes,
    /// One for each such event. Their writes count nowhere else.
    pub write_floods: Vec<WriteFlood>,
    pub balancers: Option<Balancers>,
    pub connections: Connections,
    pub cost: Cost,
    /// Every kind, with 0 for those that never occurred.
    pub violations: BTreeMap<String, u64>,
    /// Reasons to doubt the run, such as a generator that lost frames.
    pub warnings: Vec<String>,
    /// Between all machines.
    pub underlay: Underlay,
    pub tails: Vec<Tail>,
    pub machines: Vec<Machine>,
    pub events: Vec<Event>,
    /// One for each second, from the start of the warm-up.
    pub series: Vec<Second>,
    /// At the end, and each minute of a long run.
    pub memory: Vec<Memory>,
    pub details: Details,
}

/// How a run ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// The run is valid, kept every promise, and met its limits.
    Passed,
    /// Meshgate broke a promise or missed a limit, and the benchmark cannot be the cause.
    Failed,
    /// The benchmark did not work well enough to tell.
    #[default]
    Invalid,
}

impl Verdict {
    /// Its name in `report.json`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Passed => "passed",
            Self::Failed => "failed",
            Self::Invalid => "invalid",
        }
    }
}

/// What ran.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fleet {
    pub hosts: u32,
    pub gateways: u32,
    pub vms: u32,
    pub networks: u32,
    pub tenants: u32,
    pub processes: u32,
    pub machines: u32,
}

/// Some times, in milliseconds. All are 0 if `count` is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
    pub count: u64,
}

impl Spread {
    /// Quantiles by nearest rank, so each is a time that was seen.
    pub fn of(times_ms: impl IntoIterator<Item = f64>) -> Self {
        let mut times: Vec<_> = times_ms.into_iter().collect();
        times.sort_by(f64::total_cmp);
        let percentile = |percent: usize| {
            let rank = (times.len() * percent).div_ceil(100);
            times.get(rank.saturating_sub(1)).copied().unwrap_or_default()
        };
        let count = times.len() as u64;
        Self { p50: percentile(50), p99: percentile(99), max: percentile(100), count }
    }
}

/// The recovery from a power cut. Times count from when the processes are started again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PowerCut {
    pub at_s: f64,
    pub label: String,
    pub to_vm_ms: FirstAnswers,
    pub to_outside_ms: FirstAnswers,
    pub api_ms: f64,
}

/// When each VM had its first answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FirstAnswers {
    pub first: f64,
    pub p50: f64,
    pub p99: f64,
    pub last: f64,
    pub vms: u64,
    pub never: u64,
}

/// Times of sampled changes, in milliseconds. Each counts for as many changes as it stands for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WeightedSpread {
    pub p50: f64,
    /// `None` with fewer than [`MIN_SAMPLES_FOR_P99`] samples.
    pub p99: Option<f64>,
    pub max: f64,
    /// How many samples there are.
    pub count: u64,
}

impl WeightedSpread {
    /// From each time and its weight. Each quantile is a time that was seen.
    pub fn of(samples: impl IntoIterator<Item = (f64, f64)>) -> Self {
        let mut samples: Vec<_> = samples.into_iter().collect();
        samples.sort_by(|a, b| a.0.total_cmp(&b.0));
        let total: f64 = samples.iter().map(|(_, weight)| weight).sum();
        let max = samples.last().map_or(0.0, |&(time, _)| time);
        let percentile = |percent: f64| {
            let mut so_far = 0.0;
            let reached = samples.iter().find(|(_, weight)| {
                so_far += weight;
                so_far * 100.0 >= total * percent
            });
            reached.map_or(max, |&(time, _)| time)
        };
        let count = samples.len() as u64;
        let p99 = (count >= MIN_SAMPLES_FOR_P99).then(|| percentile(99.0));
        Self { p50: percentile(50.0), p99, max, count }
    }
}

/// Times of sampled changes, together and for each kind.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KindedSpread {
    #[serde(flatten)]
    pub all: WeightedSpread,
    pub by_kind: BTreeMap<String, WeightedSpread>,
}

/// Time to effect.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Effects {
    #[serde(flatten)]
    pub all: WeightedSpread,
    pub by_kind: BTreeMap<String, WeightedSpread>,
    /// Of the changes that met no fault and no stalled machine.
    pub undisturbed: KindedSpread,
    /// Of the others, by what they met.
    pub disturbed: BTreeMap<String, WeightedSpread>,
    /// How many changes of these kinds have no time here, by reason.
    pub left_out: BTreeMap<String, u64>,
    /// Changes that cold probes found missing after every host's log claimed to have them.
    pub logs_contradicted: u64,
    /// Changes that were refused while the store had a majority. Each counts as infinite.
    pub refused: u64,
}

/// What was done about failures while the workload had none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FalseAlarms {
    /// How much of the run that was.
    pub calm_s: f64,
    /// By how much the store's Raft term rose.
    pub elections: u64,
    /// How often an agent left a relay that it took for silent, stale or behind.
    pub moves: u64,
}

/// The timed changes that were due in the 5 s after a fault began.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AfterFault {
    pub at_s: f64,
    pub label: String,
    pub changes: u64,
    pub slowest_ms: f64,
    /// How many of them had a call that went to a frozen API server, or waited for one that had.
    pub frozen: u64,
    /// The slowest of the others.
    pub slowest_unfrozen_ms: f64,
    /// Which change that was.
    pub slowest_unfrozen: String,
}

/// Time to effect, as hosts that are being probed see it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProbedEffects {
    #[serde(flatten)]
    pub all: Spread,
    pub by_kind: BTreeMap<String, Spread>,
}

/// API calls that write, after the warm-up. Each attempt counts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Writes {
    pub saved: u64,
    pub refused: u64,
    pub unknown: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

/// The times of the load balancers of `balancers` events, each from its POST.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Balancers {
    pub saved_ms: Spread,
    /// Until a VM has had a member's answer to a request.
    pub working_ms: Spread,
}

/// What a `write_flood` event got, and what it did to the plan's own changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteFlood {
    pub at_s: f64,
    pub projects: usize,
    /// It is below the event's `writes_per_s` if the benchmark could not keep up.
    pub sent_per_s: f64,
    pub saved_per_s: f64,
    /// How long the saved writes took, and the refused ones.
    pub saved_ms: Spread,
    pub refused_ms: Spread,
    pub unknown: u64,
    /// The fewest writes that any of its projects had saved, over the mean.
    pub least_share: f64,
    /// The plan's changes that were due meanwhile, and those before the first flood.
    pub effect_ms: WeightedSpread,
    pub quiet_effect_ms: WeightedSpread,
}

/// Connections scheduled after the warm-up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Connections {
    pub offered_per_s: f64,
    pub completed_per_s: f64,
    /// How many were allowed and not excused.
    pub judged: u64,
    pub first_try_share: f64,
    pub excused_share: f64,
    pub setup_p50_ms: f64,
    pub setup_p99_ms: f64,
    pub small_tenants_first_try_share: f64,
    pub worst_tenant_first_try_share: f64,
    /// Of the exchanges on standing connections.
    pub standing_first_try_share: f64,
    /// Of the probes that were sent as soon as a new port was `ACTIVE`.
    pub active_first_try_share: f64,
    pub standing_gap_max_ms: f64,
    pub standing_gap_p99_ms: f64,
    /// Rare kinds of traffic, the warm-up's too.
    pub spot_checks: BTreeMap<String, Tries>,
    /// How many were excused, by reason.
    pub excused: BTreeMap<String, u64>,
    /// How long standing connections waited while excused, by reason.
    pub excused_gap_ms: BTreeMap<String, Spread>,
}

/// How many unexcused checks of one kind were made, and how many of them worked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tries {
    pub judged: u64,
    pub passed: u64,
}

/// What it took, after the warm-up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cost {
    pub cpu_us_per_connection: f64,
    pub generator_cores: f64,
    pub generator_lag_p99_ms: f64,
    pub generator_lag_max_ms: f64,
    pub probes_per_s: f64,
    pub agent_pss_mib_p50: f64,
    pub agent_pss_mib_max: f64,
    pub agent_rss_mib_p50: f64,
    pub agent_rss_mib_max: f64,
    pub store_watches: u64,
    pub control_bytes_per_change: f64,
    /// `control_bytes_per_change`, divided among the agents that held each change's tenant.
    pub control_bytes_per_change_per_host: f64,
    pub state_messages_per_connection: f64,
    /// Mean cores used by each role.
    pub cores_by_role: BTreeMap<String, f64>,
}

/// One machine of the run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    pub address: String,
    pub cores: u32,
    /// How its processes shared them.
    #[serde(default)]
    pub scheduling: Scheduling,
    /// How many of them the hosts had to themselves in the end.
    #[serde(default)]
    pub host_cores: u32,
    pub memory_mib: u64,
    pub agents: u32,
    pub hosts: u32,
    pub gateways: u32,
    /// Its processes of the control plane.
    pub control: Vec<String>,
    pub guest_threads: u32,
    /// Below 1 if it fell behind in the trial, and got less load than its `=CORES` would give it.
    pub dealt_share: f64,
    /// Near 1, the generator cannot keep up.
    pub busiest_guest_thread_cores: f64,
    /// Frames that its guests sent and received, averaged over the warm-up and the run.
    pub guest_frames_per_s: f64,
    /// Mean cores used by Meshgate and the generator together.
    pub busy_cores: f64,
    /// Mean cores used by anything.
    pub system_busy_cores: f64,
    /// Mean cores that it wanted, but that its hypervisor gave to others.
    pub stolen_cores: f64,
    /// The same in the worst second.
    pub stolen_cores_max: f64,
    /// Between it and other machines.
    pub underlay: Underlay,
    /// With `--switch`.
    #[serde(default)]
    pub switch: Option<SwitchUse>,
    /// Of the connections that its guests opened, as are the next two.
    pub generator_lag_p99_ms: f64,
    pub setup_p99_ms: f64,
    pub first_try_share: f64,
}

/// What one machine's switch sent to the other machines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SwitchUse {
    /// From one bundle to the next, between two machines with agents.
    pub least_gap_ms: f64,
    pub packets_per_s: f64,
    pub bundles_per_s: f64,
    /// Of a packet in its bundle.
    pub mean_wait_ms: f64,
    /// Of those that were sent to this machine.
    pub lost_bundles: u64,
}

/// Plain UDP datagrams between machines, sent under the load and without Meshgate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Underlay {
    pub round_trip_ms: Spread,
    pub lost: u64,
}

/// The machine that has a part in the most of some bad cases.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    /// What the cases are.
    pub of: String,
    pub cases: u64,
    /// An index into `machines`.
    pub machine: usize,
    pub involved_in: u64,
}

/// An event of the workload. `at_s` counts from the end of the warm-up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub at_s: f64,
    pub for_s: f64,
    pub label: String,
    pub is_fault: bool,
}

/// What was scheduled in one second. `at_s` is negative during the warm-up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Second {
    pub at_s: f64,
    pub offered: u64,
    pub completed: u64,
    pub excused: u64,
    pub first_try_share: f64,
    pub setup_p50_ms: f64,
    pub setup_p99_ms: f64,
    pub effect_ms: WeightedSpread,
    pub apply_ms: Spread,
    pub writes: Writes,
    /// Cores used by each role, and by the `generator`.
    pub cores: BTreeMap<String, f64>,
}

/// What the cluster took up at one time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Memory {
    pub at_s: f64,
    /// Of all of a role's processes together.
    pub pss_mib_by_role: BTreeMap<String, f64>,
    /// The store's database file.
    pub store_mib: f64,
    /// The part of that file in use. It rises with history, and falls at each compaction.
    pub store_used_mib: f64,
}

/// For whoever has to find out why.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Details {
    /// The first few cases of each violation.
    pub violations: BTreeMap<String, Vec<String>>,
    pub slowest_effects: Vec<String>,
    pub slowest_applies: Vec<String>,
    /// The first few connections that were not excused and needed a retransmission.
    pub retried_connections: Vec<String>,
    /// The first few writes that were not saved.
    pub unsaved_writes: Vec<String>,
    /// The first few that were refused for good, as none should be unless an earlier one failed.
    pub rejected_writes: Vec<String>,
    /// Seconds spent in each step of starting and loading, in order.
    pub start_steps_s: Vec<(String, f64)>,
    /// The agents' counters, summed. An agent that was killed forgot its own.
    pub agent_counters: BTreeMap<String, u64>,
    /// The agents' drops by reason, likewise.
    pub agent_drops: BTreeMap<String, u64>,
    /// The generator's own counters.
    pub generator: BTreeMap<String, u64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_counts_for_the_changes_that_it_stands_for() {
        let with_slow = |fast, weight| {
            WeightedSpread::of(std::iter::repeat_n((1.0, 1.0), fast).chain([(50.0, weight)])).p99
        };
        assert_eq!(with_slow(99, 1.0), Some(1.0));
        assert_eq!(with_slow(99, 2.0), Some(50.0));
        assert_eq!(with_slow(98, 2.0), None);
    }
}
