//! An agent's side: [`Follower`] keeps versions in order, [`log`] keeps them across a restart,
//! and [`Seeker`] picks the relay.

mod devices;
mod follower;
pub mod log;
mod seeker;

pub use devices::DeviceReport;
pub use follower::{Follower, Rejected};
pub use seeker::{Action, Seeker};
