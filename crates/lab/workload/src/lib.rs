//! Workload files, and the plan that a seed makes of one.
//!
//! A [`Spec`] is the file (see `workloads/FORMAT.md`). A [`Plan`] is everything that follows from
//! it and its seed, except single connections. Every machine of a run computes the same plan, so
//! they can speak of a VM or a change by its number. Nothing here knows how Meshgate is built.

pub mod plan;
mod planner;
pub mod spec;

pub use plan::*;
pub use spec::{Spec, SpecError};
