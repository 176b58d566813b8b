//! The agent of a host or gateway.

pub mod control;
