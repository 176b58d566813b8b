//! The time that the datapath is given.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The time since the machine booted, which runs on across a restart.
pub fn now() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

/// The wall clock, in seconds since 1970. No packet's fate depends on it.
pub fn unix_seconds() -> u64 {
    clock_gettime(ClockId::Realtime).tv_sec.try_into().unwrap_or_default()
}
