//! Real Linux guests on a running cluster. These need root and a few programs, and say so when they are skipped.
//!
//! Each test starts its own cluster inside a network namespace, so nothing touches the machine's.
//!
//! ```text
//! guest --TAP-- host ==tunnel== gateway --TUN-- [fleet's kernel, a router] --veth-- internet
//! ```

#![cfg(test)]

mod address_groups;
mod addresses;
mod balancers;
mod bgp;
mod borders;
mod bystanders;
mod cloud;
mod control_thread;
mod devices;
mod dhcp;
mod dns;
mod echoes;
mod faults;
mod firewall_logs;
mod flows;
mod fragments;
mod guest;
mod health;
mod import;
mod ipv6;
mod ipv6_only;
mod ledger;
mod losses;
mod metadata;
mod migration;
mod namespace;
mod nat;
mod offloads;
mod operators;
mod overload;
mod pauses;
mod power;
mod private_vlans;
mod provider;
mod qemu;
mod qos;
mod reboots;
mod recovery;
mod restores;
mod routers;
mod runs;
mod sealed;
mod segments;
mod services;
mod sharing;
mod spoofing;
mod stale_hosts;
mod stalls;
mod stateless;
mod tcp;
mod tenant;
mod traffic;
mod trunks;
mod tunnels;
mod vlans;
mod workers;

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

/// Far beyond what anything takes, because the machine may be busy.
const PATIENCE: Duration = Duration::from_secs(60);

#[track_caller]
fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "still waiting until {what}");
        sleep(Duration::from_millis(10));
    }
}
