//! Emulated VMs and outside servers, and the oracle that judges their frames.
#![allow(dead_code)]

mod notice;
mod seating;
mod tally;

pub use notice::{Notice, Step};
pub use seating::{PlayerIx, Seating};
pub use tally::{
    Connections, Effect, Excuse, Findings, FirstTries, Histogram, ProbeResult, Tally, Violation,
    Work,
};
