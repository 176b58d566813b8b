//! Switching, routing, firewall, NAT and handoff, with no I/O.
//!
//! A [`Host`] takes frames, config and the time, and hands what it decides to a [`Sink`].

mod config;
mod drops;
mod flows;
pub mod gateway;
mod handoff;
mod host;
mod io;
pub mod local;
mod pipeline;
mod recovery;
mod table;
pub mod timeouts;

pub use drops::{DropCounts, DropReason};
pub use host::{ApplyError, Host, Settings, Stats};
pub use io::{FlowMemory, Sink, Words};
