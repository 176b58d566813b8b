//! The messages with which the coordinator tells each generator what became of changes and faults.

use meshgate_workload::{ChangeIx, HostIx, Micros, VmIx};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// One fact. Notices about one change must come in order. Repeating the latest is harmless.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// The port of a VM that boots. Only its [generators](crate::ShardMap::generators_of_vm) need
    /// it, before [`Step::Saved`].
    Port {
        /// The VM.
        vm: VmIx,
        /// Its port's id.
        port: Uuid,
    },
    /// A step of a change. Its [generators](crate::ShardMap::generators_of) need it at once, the
    /// rest before the next [`Notice::Complete`] that covers it.
    Change {
        /// Which change.
        change: ChangeIx,
        /// What happened.
        step: Step,
        /// When, on the coordinator's clock.
        at: Micros,
    },
    /// The state of a VM that moves to another thread or machine. The generator that it leaves
    /// [posts](crate::Post) it to the one that takes it over.
    Migration {
        /// The thread that it is for, numbered across the whole run.
        shard: u32,
        /// Only generators can read it.
        state: Vec<u8>,
    },
    /// A fault is about to be inflicted.
    FaultBegan {
        /// An index into the plan's faults.
        fault: u32,
        /// The hosts and gateways that it hits, if it hits any.
        agents: Vec<HostIx>,
        /// Just before the first victim is hit.
        at: Micros,
    },
    /// A fault is over: its agents run again, or the store has a majority again.
    FaultEnded {
        /// An index into the plan's faults.
        fault: u32,
        /// When.
        at: Micros,
    },
    /// A watermark: every notice up to this time has been sent. The oracle waits for it before it
    /// judges, so send one about every 100 ms.
    Complete {
        /// The time.
        through: Micros,
    },
}

/// What happened to a change.
///
/// A call whose outcome is unknown needs no notice: the change stays [`Sent`](Self::Sent).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// The API call is being sent, for the first time or again after a refusal. For a move this
    /// notice comes early, once the new binding is prepared, and gives the time at which the VM is
    /// to resume on its new host.
    Sent,
    /// It was acknowledged. A booting VM starts. For a move, this is the activation.
    Saved,
    /// It was refused. A move never is, since the VM has already gone.
    Refused,
    /// A booted VM's port has turned active, so it opens a connection.
    Active,
}
