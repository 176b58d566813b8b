//! How hosts share one QoS limit: each reports its use to the gateways, which answer with its share.

use meshgate_model::{Direction, Id};
use meshgate_schema::Schema;

/// One direction of a port, a floating IP or a router.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Schema)]
#[schema(skip_unknown)]
pub struct LimitId {
    #[schema(1)]
    pub user: Id,
    #[schema(2)]
    pub direction: Direction,
}

/// What a host has done with its share since its last report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct LimitUse {
    #[schema(1)]
    pub limit: LimitId,
    /// How long the whole limit would have taken for those packets.
    #[schema(2)]
    pub used_us: u32,
    #[schema(3)]
    pub elapsed_us: u32,
    #[schema(4)]
    pub share: u32,
    /// Some gateway may not hear this host.
    #[schema(5)]
    pub misses_a_gateway: bool,
}
