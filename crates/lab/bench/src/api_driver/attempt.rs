//! The record of one API call.

use meshgate_client::Outcome;
use meshgate_workload::{ChangeIx, Micros};
use serde::{Deserialize, Serialize};

/// What became of one attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum AttemptResult {
    Saved,
    Refused,
    Unknown,
}

/// One call.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub sent_at: Micros,
    pub took: Micros,
    pub result: AttemptResult,
    /// The API server that it went to.
    pub server: usize,
    pub change: Option<ChangeIx>,
    pub in_server: Option<InServer>,
}

/// The phases of a call that succeeded, by the server's own account.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct InServer {
    pub receive: Micros,
    pub queue: Micros,
    pub store: Micros,
    pub answer: Micros,
}

impl InServer {
    pub fn of(outcome: &Outcome) -> Option<Self> {
        let Outcome::Saved(reply) = outcome else { return None };
        let it = reply.timing?;
        let [receive, queue, store, answer] =
            [it.receive, it.queue, it.store, it.answer].map(|took| took.as_micros() as Micros);
        Some(Self { receive, queue, store, answer })
    }

    pub fn total(self) -> Micros {
        self.receive + self.queue + self.store + self.answer
    }
}

/// How a timed boot's port was found `ACTIVE`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Polls {
    /// The read that showed it.
    pub last: Attempt,
    /// How long before that the previous read was answered, and how long before it left. 0 without one.
    pub pause: Micros,
    pub since_previous: Micros,
}
