//! An agent's side: [`Follower`] keeps versions in order, [`log`] keeps them across a restart,
//! and [`RelaySelector`] picks the relay.

mod devices;
mod follower;
pub mod log;
mod selector;

pub use devices::DeviceReport;
pub use follower::{Follower, Rejected};
pub use selector::{Action, RelaySelector};
