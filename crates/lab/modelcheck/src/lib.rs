//! A model of how NAT translations follow a guest from host to host. `README.md` says what it checks.

mod flows;
mod gateways;
mod host;
mod plan;
mod search;
mod setup;
mod store;
mod witness;
mod world;

pub use plan::{HUGE, LARGE, SMALL};
pub use search::{Failure, Outcome, search, wander};
pub use setup::{Fault, Protocol, Rule, Setup};
pub use witness::Witness;
pub use world::Harm;
