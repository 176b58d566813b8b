//! The facts that the conductor tells players.

use meshgate_workload::{ChangeIx, HostIx, Micros, VmIx};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// One fact. Notices about one change must come in order. Repeating the latest is harmless.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// The port of a VM that boots. Only its home player needs it, before [`Step::Saved`].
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

/// What happened to a change. For a move, these are about its activation.
///
/// A call whose outcome is unknown needs no notice: the change stays [`Sent`](Self::Sent).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// The call is leaving: the first, or a retry after a refusal. A moving VM pauses.
    Sent,
    /// It was acknowledged. A moving VM resumes on its new host, and a booting one starts.
    Saved,
    /// It was refused. A moving VM resumes on its old host.
    Refused,
    /// A booted VM's port has turned active, so it opens a connection.
    Active,
}
