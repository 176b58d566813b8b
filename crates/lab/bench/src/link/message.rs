//! What is said on the link, in the order in which a run says it.

use meshgate_guests::{Notice, Progress};
use meshgate_model::{Revision, TenantId, Version};
use meshgate_workload::{HostIx, Micros, VmIx};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{report::Verdict, results::MachineResult, trial::Counts};

/// From a machine to the coordinator.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Up {
    /// The first message on a connection.
    Hello { machine: usize, fingerprint: u64 },
    /// It is ready for the trial.
    Joined,
    /// What it sent and received in one round of the trial.
    Tried(Counts),
    /// All its processes but the hosts are in service, and it will emulate its guests on this many threads.
    Started { threads: u32 },
    /// So are its hosts.
    HostsStarted,
    /// What time is it?
    Ping,
    /// Its guests are attached, and it knows the time.
    Attached,
    /// Its running totals. `by_agent` is filled only shortly before a fault that hits the busiest.
    Heartbeat(Progress),
    /// It has undone its part of a fault.
    FaultOver { fault: u32, at: Micros },
    /// One of its guests has something for another machine's.
    Forward { machine: usize, notice: Notice },
    /// What it found.
    Result(Box<MachineResult>),
    /// It cannot go on.
    Failed(String),
}

/// From the coordinator to a machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Down {
    /// A round of the trial starts at this time of the coordinator's, with the load dealt by these.
    Trial { capacities: Vec<f64>, at: Micros },
    /// The trial is over, and the run is dealt by these.
    Dealt(Vec<f64>),
    /// Every object exists. Hosts wait for this, since a large tenant's snapshot has a sixth of the bytes of its changes.
    StartHosts,
    /// Every host has every object. These are all machines' threads, and the ports of this one's VMs.
    Loaded { threads: Vec<u32>, ports: Vec<(VmIx, Uuid)> },
    /// The coordinator's time, since the link opened.
    Pong(Micros),
    /// The warm-up starts at this time of the coordinator's.
    Origin(Micros),
    /// What became of changes and faults.
    Notices(Vec<Notice>),
    /// What a fault's description refers to.
    Observation { fault: u32, seen: Observation },
    /// Nothing is in flight anywhere.
    Ended(Ending),
    /// What the merged results show.
    Verdict(Verdict),
    /// The run cannot go on.
    Failed(String),
}

/// What decides a fault's victims, and is known only at run time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Observation {
    /// These agents have carried the most connections.
    Busiest(Vec<HostIx>),
    /// This member leads the store.
    Leader(usize),
}

/// What the agents' apply logs are checked against.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ending {
    pub acks: Vec<Ack>,
    /// When no host had a path to a store majority.
    pub outages: Vec<Span>,
}

/// From one time until another.
pub(crate) type Span = (Micros, Micros);

/// A write that was acknowledged.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ack {
    pub tenant: TenantId,
    pub version: Version,
    pub at: Micros,
    /// A host that must hold the tenant because of it, even if it did not before.
    pub needed_by: Option<HostIx>,
    pub timed: Option<TimedWrite>,
}

/// A write whose way to the agents is recorded.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct TimedWrite {
    pub revision: Revision,
    pub needs_every_host: bool,
}
