//! Meshgate's store: the client that API servers and relays use.

mod client;
mod etcd;
pub mod testing;

pub use client::{
    Commit, Feed, MAX_TRANSACTION_BYTES, MAX_TRANSACTION_KEYS, MemberStatus, Outcome, Refusal,
    SideGuard, SideWrite, Snapshot, Store, StoreArgs, Transaction, Unavailable,
};
