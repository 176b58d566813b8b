//! Byte formats: packets, tunnel headers and control streams.
//!
//! Bytes are checked once, at the edge. After that no accessor can fail.

pub mod admin;
pub mod digest;
pub mod ledger;
pub mod offload;
pub mod operator;
pub mod packet;
pub mod pcap;
pub mod peer;
pub mod proxy;
pub mod stream;
pub mod tunnel;
pub mod vm;
pub mod web;
