//! Emulated VMs and outside servers, and the oracle that judges their frames.
//!
//! Each machine of a benchmark runs one [`Generator`]. It sends the plan's traffic as real frames,
//! probes each change, and judges what arrives. It knows of the cluster only its sockets, and of
//! the API only what the coordinator tells it in [`Notice`]s. What it finds is a [`Stats`].
//!
//! ```text
//! generator     threads, sockets and clocks
//! shard      one thread's guests: ARP, TCP and UDP, pauses, probes
//! traffic    which connections are offered, and when
//! oracle     what was permitted, what is excused, and what is a violation
//! packet     bytes, and the mark in each frame
//! ```
//!
//! Nothing here is shared with the datapath or the wire formats that it judges.

mod call;
mod capture;
mod dual_stack;
mod expiring;
mod generator;
mod notice;
mod oracle;
mod packet;
mod replicas;
mod shard;
mod shard_map;
mod stats;
#[cfg(test)]
mod tests;
pub mod timeouts;
mod traffic;
mod tunnel_hops;
mod world;

pub use capture::{Capture, Datagram};
pub use generator::{Config, Error, Generator, Post, Progress, lead_time};
pub use notice::{Notice, Step};
pub use packet::MTU;
pub use shard_map::{GeneratorIx, ShardMap};
pub use stats::{
    Connections, Effect, Excuse, Findings, FirstTries, Histogram, ProbeResult, Reach, Sighting,
    Sightings, SpotCheck, Stale, Stats, Violation, Work,
};
pub use traffic::expected_loads;
pub use tunnel_hops::TunnelHops;
