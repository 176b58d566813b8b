//! A model of the rules by which NAT state follows a guest, and a search of all its states within
//! bounds. It runs none of the datapath's code. The README has the rules and the results.

pub mod claims;
pub mod power;
pub mod replays;
mod search;
mod setup;
mod world;

pub use search::{Failure, Outcome, search};
pub use setup::{Budget, Clause, LARGE, Protocol, SMALL, Setup};
pub use world::Step;
