//! Plays a workload against a cluster and reports on it.

pub mod report;
