//! Plays a workload against a cluster and reports on it.

pub mod html;
pub mod report;
pub mod summary;
