//! An operator's questions to one agent, and its answers, as JSON.
//!
//! They travel on the agent's admin socket, one line each way, or through the API and a relay.
//! For example `{"query":"counters"}` is answered by `{"answer":"counters","counters":{...},...}`.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
};

use meshgate_model::{HostId, HostRole, Revision, TenantId, Version};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::digest::Digests;

/// A question.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "query", rename_all = "snake_case")]
pub enum Query {
    /// Answered by [`Answer::Counters`].
    Counters,
    /// Answered by [`Answer::Versions`].
    Versions,
    /// Has a host probe its gateway. Answered by [`Answer::Gateways`], which does not wait for the reply.
    Gateways,
    /// Answered by [`Answer::Tables`].
    Tables,
    /// What a gateway should announce by BGP. Answered by [`Answer::Routes`].
    Routes,
    /// A host's counts of its ports' traffic. Answered by [`Answer::Meters`].
    Meters {
        /// Leaves out those that have counted nothing for longer than this.
        #[serde(default)]
        idle_s: Option<u64>,
    },
    /// What would this agent do with a packet? Changes nothing. Answered by [`Answer::Trace`].
    Trace(TraceQuery),
    /// A port's connections. Answered by [`Answer::Flows`].
    Flows {
        /// The port.
        port: Uuid,
        /// The most to list.
        limit: usize,
    },
    /// A port's frames, both ways. The first question starts the capture, which ends by itself
    /// a few seconds after the last. Answered by [`Answer::Capture`].
    Capture {
        /// The port.
        port: Uuid,
        /// The previous answer's `next`, or zero.
        #[serde(default)]
        from: u64,
    },
    /// What the members on this host have carried for load balancers. Answered by [`Answer::Traffic`].
    Traffic {
        /// The listeners to add up.
        listeners: Vec<Uuid>,
    },
    /// A fault: the control link goes silent, without a reset. Local only, with `--allow-faults`.
    Cut {
        /// `false` ends it.
        on: bool,
        /// Only the direct way is cut, so a peer can carry the stream.
        #[serde(default)]
        spares_peers: bool,
    },
    /// A fault: datagrams to other agents leave late. Local only, with `--allow-faults`.
    Delay {
        /// The delay wanders between these milliseconds. `None` ends it.
        ms: Option<[u32; 2]>,
    },
    /// A fault: datagrams to other agents are lost. Local only, with `--allow-faults`.
    Lose {
        /// The chance for each, from 0 to 1.
        share: f64,
    },
}

/// An answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "answer", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant is its type")]
pub enum Answer {
    Counters(Counters),
    Versions(Versions),
    /// The gateways that have probed a host, or replied to it.
    Gateways {
        /// Each with how long ago.
        heard: Vec<(HostId, std::time::Duration)>,
    },
    Tables {
        tenants: Vec<(TenantId, Digests)>,
    },
    Routes(Routes),
    Meters {
        meters: Vec<crate::ledger::Meter>,
        #[serde(default)]
        continuity: Option<crate::ledger::Continuity>,
    },
    Trace(Trace),
    Flows(Flows),
    Capture(Capture),
    Traffic {
        #[serde(flatten)]
        sum: Traffic,
        /// What its totals are made of.
        #[serde(default)]
        meters: Option<Vec<ListenerMeter>>,
        /// Those that it has saved from before its reboots, the newest first.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        earlier: Vec<ListenerMeter>,
    },
    /// The fault is set.
    Done,
    /// The question cannot be answered.
    Error {
        /// Why, and what to do.
        message: String,
    },
}

/// An agent's figures. Counters start from zero with its process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Totals that only rise, such as `tunnel_sent`, `state_messages_sent` and `flows_opened`.
    pub counters: BTreeMap<String, u64>,
    /// Levels, such as `flows` and `tenants`.
    pub gauges: BTreeMap<String, u64>,
    /// Dropped packets by reason.
    pub drops: BTreeMap<String, u64>,
    /// What each counter and gauge means, for `/metrics`. It is not part of the JSON.
    #[serde(skip)]
    pub help: BTreeMap<&'static str, &'static str>,
}

/// Each metric is declared by one call of these, where its value is read.
impl Counters {
    /// Adds a total that only rises. Prometheus gets its name with `_total` appended.
    pub fn counter(&mut self, name: &'static str, help: &'static str, total: u64) {
        self.counters.insert(name.into(), total);
        self.help.insert(name, help);
    }

    /// Adds a level. If its name ends in `_ms`, Prometheus gets it in seconds.
    pub fn gauge(&mut self, name: &'static str, help: &'static str, level: u64) {
        self.gauges.insert(name.into(), level);
        self.help.insert(name, help);
    }
}

/// A listener's statistics, by Octavia's names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Those that are open now.
    pub active_connections: u64,
    /// All that have reached a member.
    pub total_connections: u64,
    /// Of the IP packets for members.
    pub bytes_in: u64,
    /// Of those from members.
    pub bytes_out: u64,
    /// Attempts that the connection limit has refused.
    pub request_errors: u64,
}

impl Traffic {
    /// The sum of both.
    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        Self {
            active_connections: self.active_connections.saturating_add(other.active_connections),
            total_connections: self.total_connections.saturating_add(other.total_connections),
            bytes_in: self.bytes_in.saturating_add(other.bytes_in),
            bytes_out: self.bytes_out.saturating_add(other.bytes_out),
            request_errors: self.request_errors.saturating_add(other.request_errors),
        }
    }
}

/// What one host has counted for one listener, since that meter began at zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListenerMeter {
    /// As in [`Meter::id`](crate::ledger::Meter::id).
    pub id: u64,
    /// Whose.
    pub listener: Uuid,
    /// They only rise, and have no active connections.
    pub totals: Traffic,
}

/// What an agent holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// Its name.
    pub name: String,
    /// Its role.
    pub role: HostRole,
    /// Its id, once it has been told.
    pub host: Option<HostId>,
    /// Whether it has a relay.
    pub connected: bool,
    /// Whether it forwards.
    pub in_service: bool,
    /// Why its `/healthz` fails, if it does. A gateway that is withdrawn still forwards.
    #[serde(default)]
    pub trouble: Option<String>,
    /// The store revision that it is current with.
    pub revision: Revision,
    /// Its tenants.
    pub tenants: Vec<(TenantId, Version)>,
    /// The ports that have been without their device or their NAT for 30 s, each with the reason.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stalled_ports: Vec<(Uuid, String)>,
}

/// What a gateway should announce by BGP.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routes {
    /// The cloud's public addresses, or none while the gateway can carry nothing.
    pub prefixes: Vec<ipnet::IpNet>,
    /// The multi-exit discriminator: the lower, the more preferred.
    pub med: u32,
}

/// An imagined packet, and where it enters the agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceQuery {
    /// Where it enters.
    pub entry: TraceEntry,
    /// The IP protocol number. TCP is a SYN, and ICMP an echo request.
    pub protocol: u8,
    /// Left out for a VM's packet, it is the VM's first address.
    #[serde(default)]
    pub source: Option<IpAddr>,
    /// For ICMP, the identifier.
    pub source_port: u16,
    /// The address called.
    pub destination: IpAddr,
    /// The port called.
    pub destination_port: u16,
}

/// Where a traced packet enters an agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "from", rename_all = "snake_case")]
pub enum TraceEntry {
    /// From a VM on this host.
    Vm {
        /// Its port.
        port: Uuid,
    },
    /// From another agent.
    Tunnel {
        /// The sending port, or none for the outside.
        source: Option<Uuid>,
        /// The receiving port, or none for the outside.
        destination: Option<Uuid>,
        /// It came from the outside, and the sending port's host has translated it.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_translated: bool,
    },
    /// From another agent, for a load balancer's member.
    Member {
        /// The sending port, or none for the outside.
        source: Option<Uuid>,
        /// The receiving port.
        destination: Uuid,
        /// The member on that port.
        member: Uuid,
    },
    /// From the outside, at a gateway.
    Outside,
}

/// One agent's part of a trip.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// The version of the tenant that decided, if this agent holds it.
    pub version: Option<Version>,
    /// What it checked and did, in order.
    pub steps: Vec<TraceStep>,
    /// How that ended.
    pub outcome: TraceOutcome,
}

/// One decision.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceStep {
    /// A word or two, such as `egress`, `route` or `nat`.
    pub stage: String,
    /// What was decided, for people.
    pub detail: String,
    /// The rule, router or port that decided it.
    pub object: Option<Uuid>,
}

impl TraceStep {
    /// The detail of a firewall's refusal.
    pub const NO_RULE: &str = "no rule of the port's groups allows it";
}

/// How one agent's part of a trip ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum TraceOutcome {
    /// A VM here gets it.
    Delivered {
        /// Its port.
        port: Uuid,
    },
    /// Another agent gets it. Ask that one `next`.
    Tunnelled {
        /// The host or gateway.
        host: HostId,
        /// The packet as it would arrive there.
        next: TraceQuery,
    },
    /// It is a broadcast or a multicast, and is copied.
    Replicated {
        /// To so many ports.
        ports: usize,
        /// On so many hosts.
        hosts: usize,
    },
    /// It leaves for the outside.
    Outside,
    /// For a tenant: nothing of its project stops the packet, and the rest of the way is not shown.
    Passed,
    /// The agent itself answers it.
    Answered,
    /// It is dropped.
    Dropped {
        /// As in [`Counters::drops`].
        reason: String,
    },
}

/// A port's connections.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flows {
    /// How many it has.
    pub total: usize,
    /// As many as were asked for.
    pub flows: Vec<Flow>,
}

/// One connection, from its VM's side.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flow {
    /// The IP protocol number.
    pub protocol: u8,
    /// The VM's end.
    pub local: SocketAddr,
    /// The other end.
    pub remote: SocketAddr,
    /// The VM's end as the outside sees it.
    pub public: Option<SocketAddr>,
    /// Whether the VM opened it.
    pub outbound: bool,
    /// Such as `established`.
    pub state: String,
    /// How long since its last packet.
    pub idle_ms: u64,
    /// The version that last judged it.
    pub version: Version,
}

/// Frames captured since the last question.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capture {
    /// Oldest first.
    pub frames: Vec<CapturedFrame>,
    /// The `from` of the next question.
    pub next: u64,
    /// Frames that did not fit between two questions.
    pub missed: u64,
}

/// One frame to or from a VM.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CapturedFrame {
    /// When, in microseconds since 1970.
    pub unix_us: u64,
    /// Its whole length, which may be more than was kept.
    pub length: usize,
    /// The frame; hex in JSON.
    #[serde(with = "hex")]
    pub bytes: Vec<u8>,
}
