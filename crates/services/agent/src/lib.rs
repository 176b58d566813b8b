//! The agent of a host or gateway.
