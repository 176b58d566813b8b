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
    Duration::from_nanos(nanos(ClockId::Monotonic).try_into().unwrap_or_default())
}

/// What the calling thread has used.
pub fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Goes on from the offset of an earlier agent of this boot, and returns the one in use. Without one it
/// begins at the usual clock, so an agent that has lost only the offset is nearly right about its files.
pub fn resume(offset: Option<i64>) -> i64 {
    let offset = offset.unwrap_or_else(|| nanos(ClockId::Monotonic) - nanos(ClockId::MonotonicRaw));
    OFFSET.store(offset, Relaxed);
    offset
}

fn nanos(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    #[cfg(test)]
    let time = tests::slew(clock, time);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

/// The wall clock, in seconds since 1970. No packet's fate depends on it.
pub fn unix_seconds() -> u64 {
    clock_gettime(ClockId::Realtime).tv_sec.try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use rustix::time::Timespec;

    use super::*;
    use crate::{config_disk::ConfigDisk, folders::Folders};

    thread_local! {
        /// The seconds that NTP has added, for this test alone.
        static GAINED: Cell<i64> = const { Cell::new(0) };
    }

    pub fn slew(clock: ClockId, time: Timespec) -> Timespec {
        let gained = if clock == ClockId::MonotonicRaw { 0 } else { GAINED.get() };
        Timespec { tv_sec: time.tv_sec + gained, ..time }
    }

    #[test]
    fn what_ntp_adds_does_not_count_as_time_even_across_a_restart() {
        const HOUR: Duration = Duration::from_secs(3_600);
        let [data, run] = [0; 2].map(|_| tempfile::tempdir().unwrap());
        let disk = ConfigDisk { dir: data.path().into() };
        let start = || drop(Folders::claim(data.path(), disk.clone(), run.path()).unwrap());
        start();
        let before = now();
        GAINED.set(HOUR.as_secs() as i64);
        assert!(slewed().abs_diff(before) > HOUR / 2, "the clock was not slewed");
        assert!(now().abs_diff(before) < HOUR / 2);
        start();
        assert!(now().abs_diff(before) < HOUR / 2, "after a restart");
    }
}
