//! The facts that the conductor tells players.

use meshgate_workload::{ChangeIx, HostIx, Micros, VmIx};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// One fact. Notices about one change must come in order. Repeating the latest is harmless.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// The port of a VM that boots. Only its [players](crate::Seating::players_of_vm) need it,
    /// before [`Step::Saved`].
    Port {
        /// The VM.
        vm: VmIx,
        /// Its port's id.
        port: Uuid,
    },
    /// A step of a change. Its [players](crate::Seating::players_of) need it at once, the rest
    /// before the next [`Notice::Complete`] that covers it.
    Change {
        /// Which change.
        change: ChangeIx,
        /// What happened.
        step: Step,
        /// When, on the conductor's clock.
        at: Micros,
    },
    /// What travels with a VM that moves to another thread or machine. One player
    /// [posts](crate::Post) it for another.
    Migration {
        /// The thread that it is for, numbered across the whole run.
        shard: u32,
        /// Only players can read it.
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
    /// Everything that happened up to this time has been told. Verdicts wait for it, so send one
    /// about every 100 ms.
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
    /// The call is leaving: the first, or a retry after a refusal. For a move it is told ahead of
    /// time, once the new binding is prepared, and says when the VM is to resume on its new host.
    Sent,
    /// It was acknowledged. A booting VM starts. For a move, this is the activation.
    Saved,
    /// It was refused. A move never is, since the VM has already gone.
    Refused,
    /// A booted VM's port has turned active, so it opens a connection.
    Active,
}
