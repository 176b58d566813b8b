//! The few calls of etcd's gRPC API that Meshgate makes. Nothing here knows Meshgate's keys.

pub(crate) mod auth;
mod connection;
mod cork;
pub(crate) mod kv;
pub(crate) mod listing;
pub(crate) mod logged;
pub(crate) mod membership;
mod raft;
mod release;

pub(crate) use connection::{CallError, ConnectError, Connection, Tls, dial_tls};
pub(crate) use raft::time_out_now;
pub(crate) use release::check_release;

/// A request that gets one response.
pub(crate) trait Call: prost::Message + 'static {
    const PATH: &'static str;
    /// Whether a member without a leader should turn it down at once.
    const NEEDS_LEADER: bool = true;
    type Response: prost::Message + Default + 'static;
}

/// A response of which only success matters.
#[derive(Clone, prost::Message)]
pub(crate) struct Done {}

#[derive(Clone, Copy, prost::Message)]
pub(crate) struct Header {
    #[prost(uint64, tag = "1")]
    pub cluster_id: u64,
    #[prost(uint64, tag = "2")]
    pub member_id: u64,
    #[prost(uint64, tag = "3")]
    pub revision: u64,
    #[prost(uint64, tag = "4")]
    pub term: u64,
}
