//! API servers on a real etcd, called over HTTP.
#![allow(clippy::unwrap_used, clippy::panic, reason = "helpers of tests")]

mod callers;
mod epochs;
mod fleet;
mod following;
mod identity;
mod keystone;
mod links;
mod nova;
mod site;
mod writes;
