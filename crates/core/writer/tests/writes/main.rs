//! Real caches and write queues against a modelled store. Each test chooses who hears what, and when.

#![allow(clippy::unwrap_used, clippy::panic, reason = "helpers of tests")]

mod addresses;
mod contention;
mod device_names;
mod hold_down;
mod kept_addresses;
mod limits;
mod lists;
mod mending;
mod nova;
mod outcomes;
mod pairs;
mod pipeline;
mod ports;
mod prefixes;
mod proxies;
mod races;
mod ranges;
mod releases;
mod reserved_ports;
mod restores;
mod rig;
mod rotations;
mod scaling;
mod scheduler;
mod sharing;
mod store;
mod stranded;
mod terms;
mod totals;
mod upgrades;
mod witnesses;
mod work;
