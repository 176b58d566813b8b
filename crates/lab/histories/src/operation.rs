//! One line of a history.

use meshgate_client::Outcome;
use serde::Serialize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    /// Makes a network.
    Create,
    /// Gets a network's name and revision, or the projects that hold an address.
    #[default]
    Read,
    /// Renames a network.
    Write,
    /// Renames a network, with `If-Match`.
    Swap,
    /// Asks for one public address.
    Claim,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    Ok,
    /// 409 or 412, which says something about the object.
    Conflict,
    /// 429 or 503, which says only that this had no effect.
    Refused,
    #[default]
    Unknown,
    /// Any other status. No model allows it.
    Error,
}

impl Verdict {
    pub fn of(outcome: &Outcome) -> Self {
        match outcome {
            Outcome::Saved(_) => Self::Ok,
            Outcome::Unknown(_) => Self::Unknown,
            Outcome::Refused(reply) => match reply.status.as_u16() {
                409 | 412 => Self::Conflict,
                429 | 503 => Self::Refused,
                _ => Self::Error,
            },
        }
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Operation {
    pub client: usize,
    /// `network/ID` or `address/IP`.
    pub object: String,
    pub kind: Kind,
    /// The new name, or the project that claims.
    pub value: String,
    /// The revision in `If-Match`.
    pub expected: u64,
    pub outcome: Verdict,
    /// The name or the owners in the answer, or its error message.
    pub seen: String,
    /// The `revision_number` in the answer.
    pub revision: u64,
    /// Whether the answer was to a retry of a request that had already been saved.
    pub replayed: bool,
    pub called_ns: u128,
    pub returned_ns: u128,
}

impl Operation {
    pub fn is_write(&self) -> bool {
        self.kind != Kind::Read
    }
}
