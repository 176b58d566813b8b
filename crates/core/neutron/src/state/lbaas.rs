//! The stored parts of a load balancer.

use std::net::{IpAddr, SocketAddr};

use meshgate_model::{
    self as model, Direction, Id, Object, TenantId,
    proxy::{Action, Alpn, Condition, Header, Persistence, TlsVersion},
};
use meshgate_schema::{Schema, Unknown};

use super::Common;

/// A load balancer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Balancer {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// What agents are sent.
    #[schema(skip)]
    pub object: model::Balancer,
    /// That of its VIP.
    #[schema(2)]
    pub subnet: Id,
    /// As it was given.
    #[schema(3)]
    pub provider: String,
    /// Its port was made for it, and is deleted with it.
    #[schema(4)]
    pub owns_port: bool,
    /// That of its additional VIP.
    #[schema(5)]
    pub additional_subnet: Option<Id>,
    /// The port of its VIP that was last given to a [way](Purpose::Way).
    #[schema(6)]
    pub last_way_port: u16,
    /// The proxy ports that get no new connection and will be removed, each with since when, in seconds since 1970.
    #[schema(7)]
    pub draining: Vec<(Id, u64)>,
    /// The last epoch in which its proxies were known to serve no config of an erased history.
    #[schema(8)]
    pub ways_epoch: model::Epoch,
    /// Some member gets its way only once that is known of this epoch.
    #[schema(9)]
    pub awaits_ways: bool,
    /// The floating IP that clients are shown as its VIP, if they have asked for one on an external network.
    #[schema(1001, must_understand)]
    pub public_vip: Option<Id>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A listener.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Listener {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// What agents are sent.
    #[schema(skip)]
    pub object: model::Listener,
    /// As it was given, such as `HTTP`.
    #[schema(2)]
    pub protocol: String,
    /// The timeouts that were given, by attribute, in ms. Every connection lasts at least that long.
    #[schema(3)]
    pub timeouts: Vec<(String, u32)>,
    /// Its TLS and its headers.
    #[schema(1001, must_understand)]
    pub content: Option<Box<Content>>,
    /// Proxies serve it, so its `object` has a pool of those.
    #[schema(1002, must_understand)]
    pub proxied: Option<Proxied>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl Listener {
    /// Its `default_pool_id`.
    pub fn pool(&self) -> Option<Id> {
        self.proxied.map_or(self.object.pool, |it| it.pool)
    }
}

/// What a listener that proxies serve has in place of its object's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Proxied {
    /// See [`Listener::pool`].
    #[schema(1)]
    pub pool: Option<Id>,
}

/// What a listener does with its connections' content.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
#[allow(missing_docs, reason = "each is the attribute of that name")]
pub struct Content {
    /// Each with its `true` or `false`, as that was spelt.
    #[schema(1)]
    pub headers: Vec<(Header, String)>,
    #[schema(2)]
    pub tls: Tls,
    /// Unless it is `NONE`.
    #[schema(3)]
    pub client_authentication: Option<String>,
    #[schema(4)]
    pub hsts_max_age: Option<u32>,
    #[schema(5)]
    pub hsts_include_subdomains: bool,
    #[schema(6)]
    pub hsts_preload: bool,
}

/// The TLS attributes of a listener or a pool, as they were given. What is empty was not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Tls {
    /// Barbican's reference to its own certificate and key.
    #[schema(1)]
    pub certificate: String,
    /// Those to its further ones.
    #[schema(2)]
    pub sni: Vec<String>,
    /// That to its peers' authorities.
    #[schema(3)]
    pub authorities: String,
    /// That to their revocations.
    #[schema(4)]
    pub revocations: String,
    /// Separated by colons.
    #[schema(5)]
    pub ciphers: String,
    /// `tls_versions`.
    #[schema(6)]
    pub versions: Vec<TlsVersion>,
    /// `alpn_protocols`.
    #[schema(7)]
    pub alpn: Vec<Alpn>,
}

/// A pool of members.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct MemberPool {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// What agents are sent.
    #[schema(skip)]
    pub object: model::Pool,
    /// As it was given.
    #[schema(2)]
    pub protocol: String,
    /// As it was given.
    #[schema(3)]
    pub algorithm: String,
    /// It has session persistence by source address.
    #[schema(4)]
    pub is_persistent: bool,
    /// The least time for which that lasts, in seconds, if one was given.
    #[schema(5)]
    pub persistence_timeout: Option<u32>,
    /// How many members each of its blocks has.
    #[schema(6)]
    pub block_sizes: Vec<u8>,
    /// Its session persistence, if that is by a cookie.
    #[schema(1001, must_understand)]
    pub cookie: Option<Persistence>,
    /// Its `tls_enabled`.
    #[schema(1002, must_understand)]
    pub has_tls: bool,
    /// Its other TLS attributes.
    #[schema(1003, must_understand)]
    pub tls: Option<Box<Tls>>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl MemberPool {
    /// As in Octavia, a cookie means nothing to a pool that only passes bytes on.
    pub(crate) fn reads_cookies(&self) -> bool {
        self.cookie.is_some() && self.protocol == "HTTP"
    }

    pub(crate) fn needs_proxy(&self) -> bool {
        self.has_tls || self.reads_cookies() || self.protocol.starts_with("PROXY")
    }
}

/// A member of a pool.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Member {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// What agents are sent.
    #[schema(skip)]
    pub object: model::Member,
    /// The `subnet_id` that was given.
    #[schema(2)]
    pub named_subnet: Option<Id>,
    /// The subnet that has its address.
    #[schema(3)]
    pub subnet: Option<Id>,
    /// Its addresses that were given in another form than the shortest, by attribute. Octavia shows them as given.
    #[schema(4)]
    pub spellings: Vec<(String, String)>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl Member {
    /// In the index, the subnet of those whose address is on none.
    pub(crate) const NO_SUBNET: Id = Id(0);
}

/// A pool's health monitor.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Monitor {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// What agents are sent.
    #[schema(skip)]
    pub object: model::Monitor,
    /// As they were given.
    #[schema(2)]
    pub expected_codes: String,
    /// An `http_version` was given.
    #[schema(3)]
    pub has_version: bool,
    /// Its type is `HTTPS` or `TLS-HELLO`.
    #[schema(1001, must_understand)]
    pub is_tls: bool,
    /// It is up, but only proxies run it. So its `object` is down.
    #[schema(1002, must_understand)]
    pub is_left_to_proxies: bool,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl Monitor {
    /// Its `admin_state_up`.
    pub fn is_up(&self) -> bool {
        self.object.up || self.is_left_to_proxies
    }
}

/// What a listener does with the requests that match all of some rules.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct L7Policy {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// Whose it is.
    #[schema(2)]
    pub listener: Id,
    /// From 1 up, without gaps.
    #[schema(3)]
    pub position: u32,
    /// One that is down matches nothing.
    #[schema(4)]
    pub up: bool,
    /// What it does.
    #[schema(5)]
    pub action: Action,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl L7Policy {
    /// Its `redirect_pool_id`.
    pub fn pool(&self) -> Option<Id> {
        if let Action::Pool(pool) = self.action { Some(pool) } else { None }
    }
}

/// One of those rules.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct L7Rule {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// Whose it is.
    #[schema(2)]
    pub policy: Id,
    /// One that is down is left out.
    #[schema(3)]
    pub up: bool,
    /// As it was given.
    #[schema(4)]
    pub condition: Condition,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// An object that carries the connections of a load balancer's proxies. No client sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct ProxyPart {
    /// What agents are sent.
    #[schema(skip)]
    pub object: Option<Object>,
    /// Whose it is.
    #[schema(1)]
    pub balancer: Id,
    /// With `piece`, it is unique within that.
    #[schema(2)]
    pub purpose: Purpose,
    /// Which of that purpose's objects it is.
    #[schema(3)]
    pub piece: Piece,
    /// When it goes, in seconds since 1970. Only the listener of a way that no proxy is told of has this.
    #[schema(4)]
    pub ends_at: Option<u64>,
    /// The tenant of its balancer's project, if that is another.
    #[schema(5)]
    pub guest: Option<TenantId>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// What some [`ProxyPart`]s do together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Schema)]
#[schema(closed)]
pub enum Purpose {
    /// They let the proxies talk with this VIP.
    #[schema(1)]
    Firewall(IpAddr),
    /// They spread this listener's clients over the proxies.
    #[schema(2)]
    Front(Id),
    /// They lead from a port of the VIP to this socket of this port.
    #[schema(3)]
    Way(Id, SocketAddr),
}

impl Default for Purpose {
    fn default() -> Self {
        Self::Front(Id::default())
    }
}

/// One of a [`Purpose`]'s objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Schema)]
#[schema(closed)]
#[allow(missing_docs, reason = "each is that kind of object")]
pub enum Piece {
    #[default]
    #[schema(1)]
    Pool,
    #[schema(2)]
    Listener,
    #[schema(3)]
    Monitor,
    /// With its port and its address.
    #[schema(4)]
    Member(Id, IpAddr),
    #[schema(5)]
    Rule(Direction),
}
