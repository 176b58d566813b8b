//! The stored parts of a load balancer.

use meshgate_model::{self as model, Id};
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
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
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
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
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
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}
