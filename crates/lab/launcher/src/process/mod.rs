//! Child processes that never outlive the launcher.

mod child;
mod group;
mod parallel;

pub(crate) use child::Process;
pub(crate) use group::Group;
pub(crate) use parallel::{blocking, in_parallel};
