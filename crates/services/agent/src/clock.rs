//! The time that the datapath is given.

use std::{
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::Duration,
};

use rustix::time::{ClockId, clock_gettime};

/// What is added to the raw clock, in nanoseconds.
static OFFSET: AtomicI64 = AtomicI64::new(0);

/// About the time since the machine booted, which runs on across a restart. It is the raw clock, because
/// NTP may make the usual one gain 8% on real time, and flows would expire early.
pub fn now() -> Duration {
    let nanos = nanos(ClockId::MonotonicRaw) + OFFSET.load(Relaxed);
    Duration::from_nanos(nanos.try_into().unwrap_or_default())
}

/// The usual clock, which the kernel's timers and other processes go by.
pub fn slewed() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

/// Goes on from the offset of an earlier agent of this boot, and returns the one in use. Without one it
/// begins at the usual clock, by which release 0.1.0 has dated its files.
pub fn resume(offset: Option<i64>) -> i64 {
    let offset = offset.unwrap_or_else(|| nanos(ClockId::Monotonic) - nanos(ClockId::MonotonicRaw));
    OFFSET.store(offset, Relaxed);
    offset
}

fn nanos(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

/// The wall clock, in seconds since 1970. No packet's fate depends on it.
pub fn unix_seconds() -> u64 {
    clock_gettime(ClockId::Realtime).tv_sec.try_into().unwrap_or_default()
}
