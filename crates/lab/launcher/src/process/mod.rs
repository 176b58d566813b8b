//! Child processes that never outlive the launcher.

mod child;
mod group;
mod parallel;
mod priority;

pub(crate) use child::Process;
pub(crate) use group::Group;
pub(crate) use parallel::{blocking, in_parallel};
pub(crate) use priority::Priorities;
