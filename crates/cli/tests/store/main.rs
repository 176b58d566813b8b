//! The store under faults: real supervisors and real etcd, with mutual TLS, on loopback.

#![allow(clippy::unwrap_used, clippy::expect_used, clippy::panic, reason = "test helpers")]

mod access;
mod backup;
mod copies;
mod damage;
mod disks;
mod disputes;
mod giving_up;
mod identities;
mod listings;
mod members;
mod outages;
mod reboots;
mod routes;
mod slowness;
mod writer;
