//! Switching, routing, firewall, NAT and migration, with no I/O.
//!
//! A [`Host`] takes frames, config and the time, and hands what it decides to a [`Sink`].

mod conntrack;
mod drops;
pub mod gateway;
mod host;
mod io;
mod migration;
mod pipeline;
mod recovery;
pub mod services;
mod slab;
mod tables;
pub mod timeouts;

pub use drops::{DropCounts, DropReason};
pub use host::{ApplyError, Host, Settings, Stats};
pub use io::{FlowMemory, PersistentMemory, Sink};
pub use recovery::Device;
