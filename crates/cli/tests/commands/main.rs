//! The `meshgate` command, run as a user runs it, against clusters that it starts itself.

#![allow(clippy::unwrap_used, clippy::expect_used, clippy::panic, reason = "test helpers")]

mod alerts;
mod certificates;
mod cloud;
mod dashboard;
mod earlier_release;
mod faults;
mod honesty;
mod import;
mod joining;
mod lifecycle;
mod machines;
mod neutron;
mod newer_release;
mod relays;
mod running;
mod scheduling;
mod tenants_trace;
mod text;
mod tools;
mod without_lab;
