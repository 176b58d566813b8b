//! The JSON of what hosts count, and of what API servers keep: usage, and who had a public address.

use std::net::{IpAddr, Ipv4Addr};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// As a port sees it. Bytes are those of IP packets, with their headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Traffic {
    pub sent_bytes: u64,
    pub sent_packets: u64,
    pub received_bytes: u64,
    pub received_packets: u64,
}

impl From<[u64; 4]> for Traffic {
    fn from([sent_bytes, sent_packets, received_bytes, received_packets]: [u64; 4]) -> Self {
        Self { sent_bytes, sent_packets, received_bytes, received_packets }
    }
}

/// Whom a port's traffic is with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Other ports, by no gateway.
    Inside,
    /// The outside, under this public address.
    Ipv4(Ipv4Addr),
    /// The outside, under any address. A guest with a routed prefix has too many to count apart.
    Ipv6,
}

/// What one host has counted for one port and scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meter {
    /// Drawn when it began at zero. So a reader that remembers it counts nothing twice.
    pub id: u64,
    /// Whose.
    pub port: Uuid,
    /// The own tenant of that port's project, unless the meter has not counted since it was kept without one.
    pub payer: Option<u64>,
    /// With whom.
    pub scope: Scope,
    /// How long ago it began.
    pub age_ms: u64,
    /// In the order of [`Traffic`]'s fields. They only rise.
    pub totals: [u64; 4],
}

/// What shows a reader whether a host has lost counts since the last reading.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Continuity {
    /// The id of the table in which it counts. A reboot makes a new one.
    pub table: u64,
    /// Those before it, back to the last one that was not saved whole. `None` until its disk has been read.
    pub saved: Option<Vec<u64>>,
    /// How long ago the latest count was of any meter that was given up for lack of room.
    pub evicted_idle_s: Option<u64>,
    /// Its time of day, by which a server can tell that its own is slow.
    pub unix_ms: Option<i64>,
}

/// A time for which one host's counts are not right.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// Its name.
    pub host: String,
    /// The reading before, in RFC 3339.
    pub from: String,
    /// The one after.
    pub to: String,
    /// What has become of them.
    pub kind: GapKind,
}

/// What has become of the counts of a [`Gap`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GapKind {
    /// Some may be missing for good.
    Lost,
    /// All are in the period in which it ends.
    Late,
}

/// `GET /usage`. Times are in RFC 3339.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    /// The start of the period.
    pub from: String,
    /// Its end, or the present if that is earlier.
    pub to: String,
    /// This server lacks counts from before then.
    pub counted_since: String,
    /// The hosts whose counts of this period are not all in. They are added if the host answers again.
    pub silent_hosts: Vec<String>,
    /// The hosts that did not answer the latest reading of all, whatever the period.
    pub unheard_now: Option<Vec<String>>,
    /// Those that concern this period, oldest first.
    #[serde(default)]
    pub gaps: Vec<Gap>,
    /// In order of project, port and address.
    pub rows: Vec<UsageRow>,
}

/// The traffic of a project, a port or a public address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageRow {
    /// Empty until this server has heard of the port or of its project.
    pub project: String,
    /// With `by=port`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub port: Option<Uuid>,
    /// With `by=address`: an IPv4 address, or `ipv6`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
    /// What passed no gateway and no physical network.
    pub inside: Traffic,
    /// What passed one.
    pub outside: Traffic,
}

/// A port's or a subnet's right to some public addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// One address, or an IPv6 subnet.
    pub prefix: IpNet,
    /// The first and last public port, unless it has them all. For ICMP these are identifiers.
    pub ports: Option<(u16, u16)>,
    /// The IP protocol of a port forwarding.
    pub protocol: Option<u8>,
    /// `source_nat`, `floating_ip`, `port_forwarding`, `fixed_ip`, `address_pair`, `virtual_ip` or `subnet`.
    pub kind: String,
    /// Whose.
    pub project: String,
    /// The port or the subnet.
    pub id: Uuid,
    /// Its name.
    pub name: String,
    /// The port's server or load balancer.
    pub device_id: String,
    /// The port's own address, unless several may use it.
    pub private: Option<IpAddr>,
}

/// An [`Assignment`], and when this server saw it begin and end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// What was held, and by whom.
    #[serde(flatten)]
    pub assignment: Assignment,
    /// In RFC 3339.
    pub since: String,
    /// `None` while it lasts.
    pub until: Option<String>,
}

/// `GET /whois`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Whois {
    /// The time that was asked about.
    pub at: String,
    /// Whether this server was following the store for all of that window. If not, `holders` are those before and after
    /// its gap, and others may have come and gone. It is also false if a former holder may not have heard of its end.
    pub certain: bool,
    /// Oldest first.
    pub holders: Vec<Holder>,
}

impl Whois {
    /// Whether both have the same ports or subnets as holders.
    pub fn names_the_same_as(&self, other: &Self) -> bool {
        let ids = |it: &Self| {
            std::collections::BTreeSet::from_iter(it.holders.iter().map(|it| it.assignment.id))
        };
        ids(self) == ids(other)
    }

    /// Those of several answers, oldest first. An assignment that an earlier answer has is not taken again.
    pub fn holders_of(answers: impl IntoIterator<Item = Self>) -> Vec<Holder> {
        let mut all = Vec::<Holder>::new();
        for Self { mut holders, .. } in answers {
            holders.retain(|new| all.iter().all(|it| it.assignment != new.assignment));
            all.append(&mut holders);
        }
        all.sort_by(|a, b| a.since.cmp(&b.since));
        all
    }
}
