//! What operators see of an agent: queries, metrics, health and captures.

mod captures;
mod desk;
mod metrics;
mod server;

pub use captures::Captures;
pub use desk::{Caller, ControlView, Desk};
pub use server::Server;
