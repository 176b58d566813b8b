//! Meshgate's store, which is stock etcd: the client that API servers and relays use ([`Store`]),
//! the keeper that runs a member ([`run`]), and backups. `docs/store.md` describes all three.

mod backup;
mod client;
mod etcd;
mod keeper;
pub mod testing;

pub use backup::{BackupArgs, RestoreArgs, backup, restore};
pub use client::{Feed, Store, StoreArgs, Unavailable};
pub use keeper::{Args, Member, VouchArgs, run, vouch};
