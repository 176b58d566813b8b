//! Messages between a relay and an API server: who has applied what, and requests to and from agents.

use meshgate_model::{Format, Formats, HostId, RangeRequest, Revision};
use meshgate_schema::Schema;

use super::{Devices, Warnings};

/// From an API server.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub enum FromApi {
    /// Opens the stream.
    Hello {
        /// What the client can speak. The relay refuses it if they share none.
        formats: Formats,
    },
    /// Asks for [`ToApi::Lags`].
    Lags {
        /// To put in the reply.
        id: u64,
    },
    /// Passes an operator's question to an agent.
    Query {
        /// To put in the reply.
        id: u64,
        /// Whom to ask.
        host: HostId,
        /// JSON.
        body: String,
    },
    /// A message from a newer release, which may be ignored.
    #[schema(unknown)]
    Unknown,
}

/// From a relay.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub enum ToApi {
    /// Sent when anything in it changes, and at least twice a second.
    Progress(Progress),
    /// An agent's request. One API server gets each; the agent repeats it if it is lost.
    Ranges(HostId, RangeRequest),
    /// Every agent on this relay.
    Lags {
        /// The request's.
        id: u64,
        /// The agents.
        hosts: Vec<HostLag>,
    },
    /// An agent's answer.
    Answer {
        /// The query's.
        id: u64,
        /// JSON, or `None` if that agent is not on this relay.
        body: Option<String>,
    },
    /// A message from a newer release, which may be ignored.
    #[schema(unknown)]
    Unknown,
}

/// How far a relay and its agents have got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Progress {
    /// What the relay holds.
    pub revision: Revision,
    /// How long ago the store's leader last confirmed that.
    pub stale_ms: u32,
    /// Every agent here that is not silent has applied all that it needs up to this.
    pub applied: Revision,
    /// Each gateway here, with the revision up to which it has all that it needs in use and on disk.
    pub gateways: Vec<(HostId, Revision)>,
    /// Agents that came (`true`) or went or fell silent since the last message; in the first, all.
    pub presence: Vec<(HostId, bool)>,
    /// The devices of each host that came since the last message, or whose devices changed.
    pub devices: Vec<(HostId, Devices)>,
    /// The newest format that the relay, its agents and its API servers all support.
    pub format: Format,
}

/// How far one agent has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
pub struct HostLag {
    /// Which.
    pub host: HostId,
    /// It has applied all that it needs up to this.
    pub applied: Revision,
    /// The age of the oldest change that it has yet to confirm.
    pub lag_ms: u32,
    /// How many tenants it holds.
    pub tenants: u32,
    /// What it says an operator should mend.
    pub warnings: Warnings,
}
