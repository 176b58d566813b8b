//! Messages between a relay and an API server: who has applied what, and requests to and from agents.

use meshgate_model::{Epoch, Format, Formats, HostId, RangeRequest, Receipt, Revision, TenantId};
use meshgate_schema::Schema;

use super::{Devices, Warnings};

/// How many agents [`Progress::ahead`] names. So many are also enough to be believed.
pub const MAX_AGENTS_AHEAD: usize = 5;

/// From an API server.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub enum FromApi {
    /// Opens the stream.
    #[schema(1)]
    Hello {
        /// What the client can speak. The relay refuses it if they share none.
        #[schema(1)]
        formats: Formats,
    },
    /// Asks for [`ToApi::Lags`].
    #[schema(2)]
    Lags {
        /// To put in the reply.
        #[schema(1)]
        id: u64,
    },
    /// Passes an operator's question to an agent.
    #[schema(3)]
    Query {
        /// To put in the reply.
        #[schema(1)]
        id: u64,
        /// Whom to ask.
        #[schema(2)]
        host: HostId,
        /// JSON.
        #[schema(3)]
        body: String,
        /// That agent's name, for a relay or a server that has started without the store. It may be empty.
        #[schema(4)]
        name: String,
        /// How often that name has been retired. `None` if the server lacks the fleet, and so knows no `host`.
        #[schema(5)]
        retirements: Option<u32>,
    },
    /// A report has arrived. It is sent a few times a second.
    #[schema(4)]
    Heard,
    /// An operator waits for every agent to confirm this. It only saves time, and has no reply.
    #[schema(5)]
    Hurry(Revision),
    /// The relays that the server is linked to. It is sent with each [`Heard`](Self::Heard).
    #[schema(6)]
    Hears {
        /// Their addresses, as it was given them.
        #[schema(1)]
        relays: Vec<String>,
    },
    /// A message from a newer release, which may be ignored.
    #[schema(unknown)]
    Unknown,
}

/// From a relay.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub enum ToApi {
    /// Sent when anything in it changes, and at least twice a second.
    #[schema(1)]
    Progress(Progress),
    /// An agent's request. One API server gets each; the agent repeats it if it is lost.
    #[schema(2)]
    Ranges(HostId, RangeRequest),
    /// Every agent on this relay.
    #[schema(3)]
    Lags {
        /// The request's.
        #[schema(1)]
        id: u64,
        /// The agents.
        #[schema(2)]
        hosts: Vec<HostLag>,
    },
    /// An agent's answer.
    #[schema(4)]
    Answer {
        /// The query's.
        #[schema(1)]
        id: u64,
        /// JSON, or `None` if that agent is not on this relay.
        #[schema(2)]
        body: Option<String>,
    },
    /// Keyrings that a restore has lost, as agents have handed them back. They are repeated if need be.
    #[schema(5)]
    Receipts {
        /// Each with its tenant.
        #[schema(1)]
        receipts: Vec<(TenantId, Receipt)>,
    },
    /// A message from a newer release, which may be ignored.
    #[schema(unknown)]
    Unknown,
}

/// How far a relay and its agents have got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown, reserved(10))]
pub struct Progress {
    /// What the relay holds.
    #[schema(1)]
    pub revision: Revision,
    /// How long ago the store's leader last confirmed that.
    #[schema(2)]
    pub stale_ms: u32,
    /// Every agent here that is not silent has applied all that it needs up to this.
    #[schema(3)]
    pub applied: Revision,
    /// Each gateway here, with the revision up to which it has all that it needs in use and on disk.
    #[schema(4)]
    pub gateways: Vec<(HostId, Revision)>,
    /// Agents that came (`true`) or went or fell silent since the last message; in the first, all.
    #[schema(5)]
    pub presence: Vec<(HostId, bool)>,
    /// The devices of each host that came since the last message, or whose devices changed.
    #[schema(6)]
    pub devices: Vec<(HostId, Devices)>,
    /// The newest format that the relay, its agents and its API servers all support.
    #[schema(7)]
    pub format: Format,
    /// If some of them support a newer one: the names of a few that do not.
    #[schema(8)]
    pub held_back_by: Vec<String>,
    /// The same as `revision`. An API server of release 0.4.0 counts `gateways` only up to this.
    #[schema(9)]
    pub on_every_disk: Revision,
    /// A few agents that are not served, because they hold a history that the store lacks; and its epoch.
    #[schema(11)]
    pub ahead: Vec<(String, Epoch)>,
    /// Some of the agents that a restore has erased, and that have lately called.
    #[schema(12)]
    pub erased: Vec<String>,
    /// Each API server here has said which relays it hears, and none hears one that this server does not.
    #[schema(13)]
    pub nobody_hears_more: bool,
}

/// How far one agent has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct HostLag {
    /// Which.
    #[schema(1)]
    pub host: HostId,
    /// It has applied all that it needs up to this.
    #[schema(2)]
    pub applied: Revision,
    /// The age of the oldest change that it has yet to confirm.
    #[schema(3)]
    pub lag_ms: u32,
    /// How many tenants it holds.
    #[schema(4)]
    pub tenants: u32,
    /// What it says an operator should mend.
    #[schema(5)]
    pub warnings: Warnings,
    /// It has been connected for as long as other hosts remember that it did not answer their probes.
    #[schema(6)]
    pub answers_probes: bool,
}
