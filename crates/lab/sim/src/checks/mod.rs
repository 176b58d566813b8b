//! The promises, as checks. They share no code with what they check.
//!
//! | promise | file |
//! |---|---|
//! | 1: acknowledged means saved; 5: refused means never | `writes` |
//! | 1: in version order | `order` |
//! | 1: within 3 s | `deadline` |
//! | 2: never to another tenant | `isolation`, `rests`, `sharing`, `tenure` |
//! | 3: same translation, same verdict | `connections` and `verdicts`, with `policy` |
//! | 3: no reset for a connection that could go on | `resets` |
//! | 4: never looped or duplicated | `trips` |
//! | 3 and 5: it works again when healed, and through an outage | `audit` |
//! | a broadcast reaches its network once, and a virtual IP its master | `segments` |
//! | a load balancer picks a fit member, and keeps it | `balancers` |
//! | a listener keeps its limit | `limits` |
//! | a port is `ACTIVE` when its VM can talk | `status` |
//! | no tunnel packet has the key and the nonce of another | `nonces` |

pub mod audit;
pub mod balancers;
pub mod connections;
pub mod deadline;
pub mod grace;
pub mod isolation;
pub mod limits;
pub mod nonces;
pub mod order;
mod policy;
pub mod resets;
pub mod rests;
pub mod segments;
pub mod sharing;
pub mod status;
pub mod tenure;
pub mod trips;
pub mod verdicts;
pub mod writes;

use std::fmt;

use meshgate_model::Version;
use meshgate_sync::timing::Now;

use crate::workload::{Connection, Packet, Party, Sent};

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The check that failed.
    pub check: &'static str,
    /// What it saw.
    pub detail: String,
    /// When, in simulated time.
    pub at: Now,
}

/// What a [`Violation`] means to a tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// A leak, a wrong translation or verdict, a loop, a lost write, a panic, and the like.
    WrongAnswer,
    /// A change took over 3 s to reach a connected agent, or to count as live.
    LateChange,
    /// A connection that should have worked was dropped.
    LostConnection,
    /// The same for one that has met a restore.
    LostInRestore,
}

impl Violation {
    pub(crate) fn new(check: &'static str, detail: impl Into<String>) -> Self {
        Self { check, detail: detail.into(), at: Now::ZERO }
    }

    /// What kind of failure this is. Whatever is not known to be milder is a wrong answer.
    pub fn harm(&self) -> Harm {
        match self.check {
            "deadline" | "convergence" => Harm::LateChange,
            "broken" | "unreachable" => Harm::LostConnection,
            "broken-by-restore" => Harm::LostInRestore,
            _ => Harm::WrongAnswer,
        }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{}] at {:.6} s: {}", self.check, self.at.as_secs_f64(), self.detail)
    }
}

pub type Verdict = Result<(), Violation>;

/// Fails the named check, unless the condition holds.
macro_rules! require {
    ($condition:expr, $check:literal, $($detail:tt)*) => {
        if !$condition {
            return Err($crate::checks::Violation::new($check, format!($($detail)*)));
        }
    };
}
pub(crate) use require;

/// A packet that an agent has handed to a VM or to the outside.
#[derive(Clone, Copy, Debug)]
pub struct Arrival<'a> {
    pub party: Party,
    pub packet: Packet,
    /// What that agent holds of the VM's tenant.
    pub version: Version,
    pub sent: Sent,
    pub connection: &'a Connection,
    /// It was written to a device that the VM has left for good.
    pub is_unread: bool,
}
