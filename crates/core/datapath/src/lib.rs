//! Switching, routing, firewall, NAT and handoff, with no I/O.
//!
//! A [`Host`] takes frames, config and the time, and hands what it decides to a [`Sink`].

mod drops;
pub mod gateway;
mod host;
mod io;
pub mod local;

pub use drops::{DropCounts, DropReason};
pub use host::{ApplyError, Host, Settings, Stats};
pub use io::{FlowMemory, Sink, Words};
