//! The JSON of the replies under `/meshgate/v1`.

use std::net::SocketAddr;

use meshgate_model::{HostId, HostRole, Revision};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{
    admin::{Trace, TraceQuery},
    stream::Warnings,
};

/// `GET /status`. It is answered during an outage too, from what this server last knew.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// The last transaction that this server has seen.
    pub revision: Revision,
    /// Every connected host has applied this.
    pub live_revision: Revision,
    /// Public addresses and ranges released up to this may have new owners.
    pub cleared_revision: Revision,
    /// How long ago the store's leader last confirmed `revision`, if it ever did.
    pub stale_ms: Option<u64>,
    /// How many tenants were ever written.
    pub tenants: usize,
    /// How many public addresses are not free.
    pub public_addresses: usize,
    /// The store's members.
    pub store: Vec<MemberStatus>,
    /// The relays.
    pub relays: Vec<Relay>,
    /// Every enrolled gateway.
    pub gateways: Vec<Agent>,
    /// Every enrolled host.
    pub hosts: Vec<Agent>,
    /// How many bound ports have no device on their host. That is normal while a VM is being built.
    #[serde(default)]
    pub devices_missing: usize,
    /// Up to a hundred of them, the overdue ones first.
    #[serde(default)]
    pub ports_without_device: Vec<PortWithoutDevice>,
    /// VMs need a gateway, and none is enrolled. That is normal while a cloud is being built.
    #[serde(default)]
    pub gateway_missing: bool,
    /// Set while processes of two formats run. That is no problem by itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upgrade: Option<Upgrade>,
    /// After a new epoch: for how long some public addresses still carry nothing. That is no problem by itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quarantine_s: Option<u64>,
    /// The projects that have met a quota or a rate on this server in the last minute. That is no problem by itself.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub limited: Vec<LimitedProject>,
    /// The hosts that take load balancers' proxies.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub proxies: Vec<ProxyCapacity>,
    /// What is wrong, and what to do about it. Empty when all is well.
    pub problems: Vec<String>,
}

/// A host that takes load balancers' proxies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProxyCapacity {
    /// Its name.
    pub host: String,
    /// Empty for none.
    pub zone: String,
    /// How many it takes.
    pub capacity: u32,
    /// How many it has.
    pub used: u32,
    /// Whether it is connected, and can run them.
    pub ready: bool,
}

/// A project whose writes are being refused.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LimitedProject {
    /// Its id.
    pub project: String,
    /// Since it last went for a minute without a refusal.
    pub refused_writes: u64,
    /// The message of the last refusal, which names the limit.
    pub reason: String,
}

/// An upgrade or a rollback that is under way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upgrade {
    /// The newest format that every connected process supports. Later features are refused.
    pub format: u16,
    /// A few of the processes that support no newer one.
    pub waits_for: String,
}

/// A port that is bound to a host which has no device for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PortWithoutDevice {
    /// Its id.
    pub port: Uuid,
    /// Its name, which Nova leaves empty.
    pub name: String,
    /// Its `device_id`: the server that uses it.
    pub server: String,
    /// The host.
    pub host: String,
    /// Whether Nova should have made the device by now: the port is a server's, and it has moved
    /// or has not been edited for five minutes.
    pub overdue: bool,
}

/// What one store member says about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    /// Its client address.
    pub address: String,
    /// Whether it answered, votes and has a leader.
    pub healthy: bool,
    /// Whether it is the leader.
    pub leader: bool,
    /// etcd's version.
    pub version: String,
    /// The last entry of the log that it applied.
    pub applied_index: u64,
    /// The size of its database file.
    pub size_bytes: u64,
    /// Why it is not healthy, and any alarm.
    pub problem: Option<String>,
}

/// One relay.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Relay {
    /// As given in `--relays`.
    pub address: String,
    /// Whether it reports to this server. If not, the rest is zero.
    pub connected: bool,
    /// What it holds.
    pub revision: Revision,
    /// What all of its agents have applied, the silent ones apart.
    pub applied: Revision,
    /// How long ago it was last known to lack nothing.
    pub stale_ms: u64,
    /// How many agents it has.
    pub agents: usize,
}

/// One enrolled host or gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Agent {
    /// Never reused.
    pub id: HostId,
    /// As in its certificate.
    pub name: String,
    /// Where it receives tunnel packets.
    pub tunnel: SocketAddr,
    /// What it does.
    pub role: HostRole,
    /// Empty for none.
    #[serde(default)]
    pub zone: String,
    /// Whether it is a gateway that the operator has drained.
    #[serde(default)]
    pub drained: bool,
    /// How often its name had been retired, as its certificate says.
    #[serde(default)]
    pub retirements: u32,
    /// Whether a relay has it.
    pub connected: bool,
    /// That relay's address.
    pub relay: Option<String>,
    /// It has all that it needs up to this; zero if unknown.
    pub applied: Revision,
    /// The age of the oldest change that it has yet to confirm.
    pub lag_ms: u32,
    /// How many tenants it holds.
    pub tenants: u32,
    /// In a status, why a connected gateway says that it is unhealthy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trouble: Option<String>,
    /// What a connected agent says an operator should mend.
    #[serde(default)]
    pub warnings: Warnings,
}

/// The body of `PUT /hosts`. Either all of the agents change, or none does.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostChange {
    /// Which.
    pub names: Vec<String>,
    /// Their new zone. Empty for none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// Only for gateways.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub drained: Option<bool>,
    /// Only for hosts: how many load balancers' proxies each takes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proxies: Option<u32>,
}

/// `GET /hosts`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hosts {
    /// Hosts and gateways, oldest first.
    pub hosts: Vec<Agent>,
    /// From this one on, counting them no longer gives the order of enrolment: an earlier one has gone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_after_gap: Option<HostId>,
    /// With `?prepared=true`: the moves that are prepared and not yet activated.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub prepared: Vec<PreparedMove>,
}

/// `GET /hosts/NAME`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NameStatus {
    /// Whether a host or gateway has the name now.
    pub enrolled: bool,
    /// How often it has been retired. A certificate that says less is revoked.
    pub retirements: u32,
}

/// The body of `POST /join`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Join {
    /// The new host or gateway.
    pub host: meshgate_model::Host,
    /// How often its name had been retired when its token was made.
    pub retirements: u32,
}

/// A port's prepared binding.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PreparedMove {
    /// Which.
    pub port: uuid::Uuid,
    /// The host that it is to move to.
    pub to: HostId,
}

/// One agent's part in the answer to `POST /trace`. A tenant gets all parts as one, with no agent or version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hop {
    /// Its name.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub agent: String,
    /// As it arrives there.
    pub packet: TraceQuery,
    /// What becomes of it.
    #[serde(flatten)]
    pub trace: Trace,
}

/// `GET /wait`. The status is 200 whether or not the wait succeeded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wait {
    /// What was waited for.
    pub revision: Revision,
    /// Whether every connected agent has applied it.
    pub done: bool,
    /// The connected agents that have not.
    pub stragglers: Vec<Agent>,
    /// The names of the enrolled agents that no relay has. They are not waited for.
    pub absent: Vec<String>,
    /// Those that may be at a relay which only other servers hear. It is not `done` while there are any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unknown: Vec<String>,
    /// What the store's epoch waits for, if it has not opened. It is not `done` then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub closed: Option<String>,
}
