//! Gives way to the other emulated hosts on the same core.
//!
//! The lab may run them in real time, where the kernel lets each go on for a tenth of a second. A host
//! with more packets than it can forward would make all its neighbours wait for that long.

use std::time::Duration;

use crate::clock;

/// The least is long enough for all that most hosts have to do when they wake.
const LEAST: Duration = Duration::from_millis(2);
const MOST: Duration = Duration::from_millis(10);

pub struct TimeSlice {
    /// A host that has restarted is given real time only later.
    is_real_time: fn() -> bool,
    /// As long as the others kept the core after its last yield. With a fixed length, a busy host's
    /// share of a full core would shrink as their round grows.
    length: Duration,
    /// When it ends, if the agent has had work left since it last slept.
    end: Option<Duration>,
}

impl TimeSlice {
    pub fn of_this_thread() -> Self {
        Self { is_real_time: meshgate_sys::is_real_time, length: LEAST, end: None }
    }

    /// Call it after each turn.
    pub fn yield_if_over(&mut self, has_work: bool, now: Duration) {
        if self.is_over(has_work, now) {
            std::thread::yield_now();
            self.resume(clock::now().saturating_sub(now));
        }
    }

    fn is_over(&mut self, has_work: bool, now: Duration) -> bool {
        if !has_work {
            self.end = None;
            return false;
        }
        self.end.get_or_insert(now + self.length);
        self.end.take_if(|end| *end <= now).is_some() && (self.is_real_time)()
    }

    fn resume(&mut self, waited: Duration) {
        self.length = waited.clamp(LEAST, MOST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100 turns, of half a millisecond each, end in a yield.
    fn yields(is_real_time: fn() -> bool, waited_ms: u64, has_work: fn(u64) -> bool) -> usize {
        let mut slice = TimeSlice { is_real_time, length: LEAST, end: None };
        slice.resume(Duration::from_millis(waited_ms));
        (0..100)
            .filter(|&turn| slice.is_over(has_work(turn), Duration::from_micros(turn * 500)))
            .count()
    }

    #[test]
    fn only_a_host_that_does_not_sleep_in_real_time_yields() {
        assert_eq!(yields(|| true, 0, |_| true), 20);
        assert_eq!(
            (yields(|| true, 0, |turn| turn % 3 > 0), yields(|| false, 0, |_| true)),
            (0, 0)
        );
    }

    #[test]
    fn it_runs_as_long_as_it_last_waited_up_to_a_limit() {
        assert_eq!([4, 1_000].map(|waited_ms| yields(|| true, waited_ms, |_| true)), [11, 4]);
    }
}
