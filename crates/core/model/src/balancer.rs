//! Load balancers. Each part is an object of its own, so that no edit grows with a pool.

use std::net::{IpAddr, Ipv4Addr};

use ipnet::IpNet;
use meshgate_schema::Schema;

use crate::{Ethertype, Floating, Id, Unknown, Version};

/// A virtual address (VIP), whose connections go to the members of its listeners' pools.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct Balancer {
    /// The port that has the address. It is never bound.
    #[schema(1)]
    pub port: Id,
    /// The VIP.
    #[schema(2)]
    pub address: IpAddr,
    /// One that is down carries nothing.
    #[schema(3)]
    pub up: bool,
    /// Whether members see the client's own address. Otherwise they see the VIP.
    #[schema(4)]
    pub keeps_source: bool,
    /// That of its port, which only the gateways are sent with the port.
    #[schema(5)]
    pub floating: Option<Floating>,
    /// A second VIP on the same port, of the other IP version.
    #[schema(6)]
    pub additional: Option<IpAddr>,
    /// The API sets it so that its [tag](Self::tag) differs from those of the others with its VIP.
    #[schema(7)]
    pub tag_shift: u8,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl Balancer {
    /// How many tags there are. A flow's record has room for no more.
    pub const TAGS: u8 = 15;

    /// Tells its flows from those of another network's balancer with the same VIP and member. It is never zero, and never changes.
    pub fn tag(&self) -> u8 {
        1 + (self.port.0.wrapping_add(self.tag_shift.into()) % u64::from(Self::TAGS)) as u8
    }

    /// All that clients may call.
    pub fn addresses(&self) -> impl Iterator<Item = IpAddr> {
        self.floating.map(|it| it.public).into_iter().chain(self.vips())
    }

    /// One or two.
    pub fn vips(&self) -> impl Iterator<Item = IpAddr> + use<> {
        [self.address].into_iter().chain(self.additional)
    }

    /// The VIP of the same IP version as `address`.
    pub fn vip_like(&self, address: IpAddr) -> Option<IpAddr> {
        self.vips().find(|it| it.is_ipv4() == address.is_ipv4())
    }
}

impl Default for Balancer {
    fn default() -> Self {
        let (port, up, keeps_source, floating, additional, tag_shift, unknown) = Default::default();
        Self {
            port,
            address: Ipv4Addr::UNSPECIFIED.into(),
            up,
            keeps_source,
            floating,
            additional,
            tag_shift,
            unknown,
        }
    }
}

/// One TCP or UDP port of a balancer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Listener {
    /// Whose it is.
    #[schema(1)]
    pub balancer: Id,
    /// The IP protocol number.
    #[schema(2)]
    pub protocol: u8,
    /// The port that clients call.
    #[schema(3)]
    pub protocol_port: u16,
    /// Where its connections go.
    #[schema(4)]
    pub pool: Option<Id>,
    /// One that is down carries nothing.
    #[schema(5)]
    pub up: bool,
    /// The clients that may call. If it is empty, all may.
    #[schema(6)]
    pub allowed: Vec<IpNet>,
    /// The most connections that may be open at a time, at all of its members together.
    #[schema(7)]
    pub connection_limit: Option<u32>,
    /// Only its balancer's [proxies](crate::proxy) may call it, whose ports have that as their group. For other
    /// clients, another listener may have the same port.
    #[schema(1001, must_understand)]
    pub is_for_proxies: bool,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl Listener {
    /// Whether a client may call.
    pub fn allows(&self, client: IpAddr) -> bool {
        self.allowed.is_empty() || self.allowed.iter().any(|it| it.contains(&client))
    }

    /// Whether every client of a family may.
    pub fn allows_anybody(&self, family: Ethertype) -> bool {
        let allows = |half: &IpNet| self.allowed.iter().any(|it| it.contains(half));
        self.allowed.is_empty() || family.halves().iter().all(allows)
    }
}

/// A set of members. They name it in [`Member::pool`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Pool {
    /// Whose it is.
    #[schema(1)]
    pub balancer: Id,
    /// One that is down carries nothing.
    #[schema(2)]
    pub up: bool,
    /// Whether all connections from one address go to one member.
    #[schema(3)]
    pub by_source: bool,
    /// Whether a connection goes to the less loaded of two members.
    #[schema(4)]
    pub by_load: bool,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// One address and port that serves a pool.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct Member {
    /// Whose it is.
    #[schema(1)]
    pub pool: Id,
    /// With the `protocol_port`, it is unique within the pool.
    #[schema(2)]
    pub address: IpAddr,
    /// The port that it serves on.
    #[schema(3)]
    pub protocol_port: u16,
    /// The port that has its address at present. The API keeps it current.
    #[schema(4)]
    pub port: Option<Id>,
    /// Its share of new connections. With 0 it keeps only those that it has.
    #[schema(5)]
    pub weight: u16,
    /// It gets new connections only while no other kind of member can.
    #[schema(6)]
    pub is_backup: bool,
    /// One that is down carries nothing.
    #[schema(7)]
    pub up: bool,
    /// A connection chooses a block of the pool, and then one of at most [`Member::BLOCK`] members in it.
    #[schema(8)]
    pub block: u16,
    /// The address that its monitor calls, if not its own. The same port has both.
    #[schema(9)]
    pub monitor_address: Option<IpAddr>,
    /// The same for the port.
    #[schema(10)]
    pub monitor_port: Option<u16>,
    /// What its host last reported of its monitor. The API shows it, and no packet depends on it.
    #[schema(11)]
    pub is_healthy: Option<bool>,
    /// The version that last set it up, gave it a port, or bound that from nowhere. Before that, no limit may have counted its connections.
    #[schema(12)]
    pub serves_since: Version,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl Member {
    /// See [`Member::block`].
    pub const BLOCK: u8 = 64;
}

impl Default for Member {
    fn default() -> Self {
        Self {
            pool: Id::default(),
            address: Ipv4Addr::UNSPECIFIED.into(),
            protocol_port: 0,
            port: None,
            weight: 1,
            is_backup: false,
            up: true,
            block: 0,
            monitor_address: None,
            monitor_port: None,
            is_healthy: None,
            serves_since: Version::ZERO,
            unknown: Unknown::default(),
        }
    }
}

/// How the hosts of a pool's members check them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Monitor {
    /// Whose it is.
    #[schema(1)]
    pub pool: Id,
    /// One that is down counts as none.
    #[schema(2)]
    pub up: bool,
    /// The IP protocol number of its checks.
    #[schema(3)]
    pub protocol: u8,
    /// What it asks for, if a TCP handshake is not enough.
    #[schema(4)]
    pub http: Option<Box<HttpCheck>>,
    /// From the start of one check to that of the next.
    #[schema(5)]
    pub delay_s: u32,
    /// How long a check may take.
    #[schema(6)]
    pub timeout_s: u32,
    /// So many checks must pass in a row before a member is back.
    #[schema(7)]
    pub rise: u8,
    /// So many must fail in a row before it is out.
    #[schema(8)]
    pub fall: u8,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A monitor's HTTP request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct HttpCheck {
    /// Such as `GET`.
    #[schema(1)]
    pub method: String,
    /// With any query.
    #[schema(2)]
    pub path: String,
    /// With a `Host` header it is HTTP/1.1, and otherwise 1.0. An empty one stands for the member's address.
    #[schema(3)]
    pub host: Option<String>,
    /// The lowest and highest of each run of status codes that pass.
    #[schema(4)]
    pub statuses: Vec<(u16, u16)>,
}

/// A host's report of what a monitor has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct HealthReport {
    /// Of which member.
    #[schema(1)]
    pub member: Id,
    /// See [`Member::is_healthy`].
    #[schema(2)]
    pub is_healthy: bool,
}
