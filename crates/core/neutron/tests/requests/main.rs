//! Requests against a cloud in memory. After every write the harness checks that the stored change
//! rebuilds the same tenant, and that what hosts would be sent is consistent.
#![allow(clippy::unwrap_used, clippy::panic, reason = "test helpers fail by panicking")]
#![allow(
    clippy::disallowed_methods,
    reason = "the tests look into the tenants that requests wrote"
)]

mod address_groups;
mod allocation;
mod answers;
mod audit;
mod balancers;
mod catalog;
mod cloud;
mod consistency;
mod floating_ips;
mod generated;
mod groups;
mod guest_balancers;
mod hardware;
mod harness;
mod invariants;
mod isolation;
mod like_neutron;
mod lists;
mod loans;
mod moves;
mod ports;
mod qos;
mod routers;
mod services;
mod sharing;
mod standard;
mod trunks;
mod web_balancers;
