//! The part of `report.json` that says where the time goes. `workloads/TIME.md` has the method.

use serde::{Deserialize, Serialize};

use super::{Spread, WeightedSpread};

/// Where a run's time went. Times are in milliseconds, unless their names say otherwise.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Breakdown {
    pub hardware: Hardware,
    /// All changes, each kind, and the edits once more by how many hosts they reach.
    pub groups: Vec<ChangeGroup>,
    /// The API calls of all changes, and the reads of timed ports' status.
    pub requests: Vec<Phase>,
    /// The most by which the benchmark's own pace can have lengthened a time.
    pub measuring: Vec<Phase>,
    /// The slowest hundredth of the changes, commonest first.
    pub slowest: Vec<SlowChanges>,
    pub cores: Vec<CoreShares>,
    pub programs: Vec<ProgramTurns>,
    pub violations: Vec<LocatedViolations>,
    /// For each machine. Each is the shorter of two with different peers, so a slow peer does not show.
    pub own_round_trips: Vec<Spread>,
    /// For each machine, as is the next.
    pub failed_pings: Vec<FailedPings>,
    /// How far its clock may have been from the coordinator's.
    pub clock_errors_ms: Vec<f64>,
}

/// A machine's pings that took 200 ms or more, by the direction that took most of that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FailedPings {
    pub going_out: u64,
    pub coming_in: u64,
    /// With how many of its peers a ping was that slow, or lost.
    pub peers: u64,
    pub all_peers: u64,
}

/// What the limit is counted from.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hardware {
    pub control_round_trip_ms: f64,
    pub round_trip_ms: f64,
    pub sync_ms: f64,
    /// What one more small packet takes on a relay's link.
    pub link_us: f64,
    /// The CPU time of waking for one small packet and sending one.
    pub wake_up_us: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChangeGroup {
    pub name: String,
    pub time: WeightedSpread,
    /// The time, less the most that the pauses between probes and reads can have added.
    pub unpaused: WeightedSpread,
    pub limit: WeightedSpread,
    /// The 10 s with the highest p99, and when those began.
    pub worst_p99_ms: f64,
    pub worst_at_s: f64,
    pub largest_tenant: WeightedSpread,
    /// The smaller half of the tenants.
    pub small_tenants: WeightedSpread,
    /// The changes that needed no host that was under a fault.
    pub live_hosts_only: WeightedSpread,
    /// Since the change was due.
    pub phases: Vec<Phase>,
    /// What the fastest 90% spent their time on, in order, with the mean of each.
    pub spent_ms: Vec<(String, f64)>,
    /// What came last, and in how many.
    pub ended_by: Vec<(String, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Phase {
    pub name: String,
    #[serde(flatten)]
    pub time: WeightedSpread,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SlowChanges {
    pub count: u64,
    pub kind: String,
    pub ended_by: String,
    pub cause: String,
    /// The machines that were found slow or busy, and for how many.
    pub machines: Vec<(usize, u64)>,
}

/// How the cores of some machines spent the measured time. The shares add up to 1.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CoreShares {
    /// `control`, `gateways` or `hosts`.
    pub role: String,
    pub machines: u64,
    pub computing: f64,
    /// Meshgate's time in the kernel, which is mostly sending and receiving.
    pub sending: f64,
    pub benchmark: f64,
    /// Every other program, and the kernel's own work.
    pub other: f64,
    pub stolen: f64,
    pub disk: f64,
    pub idle: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProgramTurns {
    pub role: String,
    pub cores: f64,
    pub kernel_share: f64,
    /// How long a thread runs each time that it gets a core, and how long it has waited for that.
    pub runs_us: f64,
    pub waits_us: f64,
}

/// What bare packets met at the time and place of each violation of one kind.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LocatedViolations {
    pub kind: String,
    /// The next three add up to this. One that reaches beyond the time of the pings may be missing.
    pub located: u64,
    pub failed_at_an_end: u64,
    /// At some gateway, or at some machine of the control plane, which it may not have used.
    pub failed_on_the_way: u64,
    pub bare_packets_passed: u64,
    /// Of those, how many had an end whose cores were full.
    pub cores_were_full: u64,
    /// Of the first, the slowest bare round trip during each.
    pub bare_ms: Spread,
    /// The machines at which they failed, and for how many.
    pub machines: Vec<(usize, u64)>,
    /// The first few that bare packets do not share.
    pub unexplained: Vec<String>,
}
