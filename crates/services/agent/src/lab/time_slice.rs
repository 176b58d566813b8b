//! Gives way to the other emulated hosts on the same core.
//!
//! The lab may run them in real time, where the kernel lets each go on for a tenth of a second. A host
//! with more packets than it can forward would make all its neighbours wait for that long.

use std::time::Duration;

/// Long enough for all that most hosts have to do when they wake.
const LENGTH: Duration = Duration::from_millis(2);

pub struct TimeSlice {
    is_real_time: bool,
    /// When it ends, if the agent has had work left since it last slept.
    end: Option<Duration>,
}

impl TimeSlice {
    pub fn of_this_thread() -> Self {
        Self { is_real_time: meshgate_sys::is_real_time(), end: None }
    }

    /// Call it after each turn. Says whether to yield the core before the next.
    pub fn is_over(&mut self, has_work: bool, now: Duration) -> bool {
        if !(self.is_real_time && has_work) {
            self.end = None;
            return false;
        }
        self.end.get_or_insert(now + LENGTH);
        self.end.take_if(|end| *end <= now).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100 turns, of half a millisecond each, end in a yield.
    fn yields(is_real_time: bool, has_work: fn(u64) -> bool) -> usize {
        let mut slice = TimeSlice { is_real_time, end: None };
        (0..100)
            .filter(|&turn| slice.is_over(has_work(turn), Duration::from_micros(turn * 500)))
            .count()
    }

    #[test]
    fn only_a_host_that_does_not_sleep_in_real_time_yields() {
        assert_eq!(yields(true, |_| true), 20);
        assert_eq!((yields(true, |turn| turn % 3 > 0), yields(false, |_| true)), (0, 0));
    }
}
