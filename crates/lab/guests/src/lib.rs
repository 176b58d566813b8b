//! Emulated VMs and outside servers, and the oracle that judges their frames.
//!
//! Each machine of a benchmark runs one [`Player`]. It sends the plan's traffic as real frames,
//! probes each change, and judges what arrives. It knows of the cluster only its sockets, and of
//! the API only what the conductor tells it in [`Notice`]s. What it finds is a [`Tally`].
//!
//! ```text
//! player     threads, sockets and clocks
//! shard      one thread's guests: ARP, TCP and UDP, pauses, probes
//! traffic    which connections are offered, and when
//! oracle     what was lawful, what is excused, and what is a violation
//! packet     bytes, and the mark in each frame
//! ```
//!
//! Nothing here is shared with the datapath or the wire formats that it judges.

mod call;
mod crossings;
mod expiring;
mod notice;
mod oracle;
mod packet;
mod player;
mod replicas;
mod seating;
mod shard;
mod tally;
#[cfg(test)]
mod tests;
pub mod timeouts;
mod traffic;
mod world;

pub use crossings::Crossings;
pub use notice::{Notice, Step};
pub use player::{Config, Error, Player, Post, Progress, lead_time};
pub use seating::{PlayerIx, Seating};
pub use tally::{
    Connections, Effect, Excuse, Findings, FirstTries, Histogram, ProbeResult, Tally, Violation,
    Work,
};
pub use traffic::expected_loads;
