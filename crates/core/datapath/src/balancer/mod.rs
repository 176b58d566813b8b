//! What hosts and gateways share of load balancing. docs/internals/balancers.md has the whole design.
//!
//! A *chooser* is the client's host, or a gateway. It picks a member, and sends the packet there as it is. The
//! member's host translates, and takes no segment of a connection that it does not have.
//!
//! | file | its job |
//! |---|---|
//! | `tables.rs` | a tenant's balancers |
//! | `route.rs` | the way to a VIP |
//! | `spread.rs` | which member a new connection gets |
//! | `pool.rs` | what a chooser has heard of the members' health |
//! | `roll_call.rs` | one question to all members' hosts |
//! | `picks.rs` | the members that a guest's earlier hosts have picked |
//! | `message.rs` | what a chooser and a member's host tell each other |
//! | `pipeline/balancer/` | the decisions of the client's host and of the member's |
//! | `host/balancer/` | a host's answers to choosers, its health checks, limits and statistics |
//! | `gateway/balancer/` | a gateway's choice, and its search for a connection's member |

mod message;
mod picks;
mod pool;
mod roll_call;
mod route;
mod spread;
mod tables;

pub use message::{
    AskShare, Client, Connection, Health, HeldShare, Listed, Seek, link_to, member_named_by,
};
pub use picks::Picks;
pub use pool::{ASK_GAP, PoolTable};
pub use roll_call::RollCall;
pub use tables::{Balancers, Service};
