//! A deterministic simulator. One seed decides a fleet, its workload and its faults, so a seed and
//! a commit reproduce any failure.
//!
//! ```text
//! world      the clock, the network, and the event loop that joins the rest
//! checks     a file for each promise; they see only what crosses a process's edge
//! workload   API clients, VMs and the outside
//! nodes      API servers, relays and agents around the real cores; a modelled store and disks
//! scenario   what a seed decides in advance
//! ```
//!
//! A run has a *storm* of changes and faults, a *healed* phase that must converge, and an *outage*
//! of the control plane. Each of the last two ends in an audit of every connection.
//!
//! Seeds from [`FIRST_FOCUSED_SEED`] up are *focused*: everything happens to one or two VMs, and the
//! run ends after the first audit. [`Kind`] has all the ranges. [`FIRST_CLOCKED_SEED`] splits each in two.

mod checks;
mod coverage;
mod nodes;
mod scenario;
mod workload;
mod world;

use std::panic::{UnwindSafe, catch_unwind};

pub use checks::{Harm, Violation};
pub use coverage::Coverage;
pub use scenario::{Complication, FIRST_CLOCKED_SEED, FIRST_FOCUSED_SEED, Kind};

/// What a clean run came to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// How often things happened that the checks need in order to mean anything.
    pub coverage: Coverage,
    /// Of every message's time and path, and every packet's bytes.
    pub digest: u64,
}

/// Runs one seed. With `trace`, it prints what happens.
pub fn run(seed: u64, trace: bool) -> Result<Summary, Violation> {
    run_without(&[], seed, trace)
}

/// The same, but leaves out some of the complications that the seed may have drawn.
pub fn run_without(without: &[Complication], seed: u64, trace: bool) -> Result<Summary, Violation> {
    play(|| world::World::new(seed, without, |_| {}, trace)?.run())
}

/// Runs one seed on machines that have no battery for their clocks, and whose every fault of a disk takes
/// their sequences and replay windows too. Packets are then lost and may be duplicated, but no nonce may repeat.
pub fn run_with_lost_clocks(seed: u64) -> Result<Summary, Violation> {
    play(|| world::World::new(seed, &[], |fleet| fleet.loses_clocks = true, false)?.run())
}

/// Runs one seed in which different tenants' ports keep getting the same ids. That is rare by chance, and only then
/// does it show if an agent finds a port by its id alone.
pub fn run_with_same_ids(seed: u64) -> Result<Summary, Violation> {
    play(|| world::World::new(seed, &[], |fleet| fleet.has_same_ids = true, false)?.run())
}

fn play(
    run: impl FnOnce() -> Result<Summary, Violation> + UnwindSafe,
) -> Result<Summary, Violation> {
    catch_unwind(run).unwrap_or_else(|_| Err(Violation::new("panic", "see the message above")))
}
