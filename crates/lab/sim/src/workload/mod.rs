//! The users: API clients, VMs and the outside.

mod aliased;
pub mod balancer;
mod bootstrap;
mod changes;
mod guests;
mod history;
pub mod ipv6;
mod migration;
mod packet;
pub mod paths;
pub mod segment;
pub mod sharing;

pub use bootstrap::bootstrap;
pub use changes::{ClientAction, Clients};
pub use guests::{Callee, Connection, GuestAction, Guests, Party, Past, Sent, Side, is_public};
pub use history::{History, State};
pub use migration::MigrationStep;
pub use packet::{DHCP_CLIENT_PORT, Packet, Protocol, Reset, Step};

/// Every tenant lets anyone call the ports from the first to the second, by TCP or UDP.
const FIRST_OPEN_PORT: u16 = 78;
const OPEN_PORT: u16 = 80;
/// A rule for this TCP port comes and goes.
const TOGGLED_PORT: u16 = 81;
/// No rule ever allows this one, just below the open range.
const CLOSED_PORT: u16 = 77;
/// Only members of a group may call this TCP port, and VMs join and leave the group.
const FRIENDS_PORT: u16 = 83;
