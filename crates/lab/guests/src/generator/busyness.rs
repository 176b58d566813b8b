//! Whether frames come so fast that a thread should collect them on its ticks.
//!
//! To be woken by each frame would then cost the agents one interrupt per frame, and that CPU time
//! would be charged to them. But where frames are few, as on each of a thousand machines, a tick after
//! each would find nothing, and double the thread's wake-ups.

use crate::call::{MILLISECOND, Time};

/// A thread is busy for a period after one in which it has had so many frames: one for every two ticks.
const PERIOD: Time = 32 * MILLISECOND;
const FRAMES: u32 = 32;

#[derive(Default)]
pub(super) struct Busyness {
    period: Time,
    frames: u32,
    busy_until: Option<Time>,
    last_frame: Time,
}

impl Busyness {
    pub fn count_frame(&mut self, now: Time) {
        let period = now.div_euclid(PERIOD);
        self.frames = if period == self.period { self.frames + 1 } else { 1 };
        (self.period, self.last_frame) = (period, now);
        if self.frames >= FRAMES {
            self.busy_until = Some((period + 2) * PERIOD);
        }
    }

    /// Whether the next `tick` is likely to find a frame.
    pub fn expects_frames(&self, now: Time, tick: Time) -> bool {
        self.busy_until.is_some_and(|until| now < until) && now <= self.last_frame + tick
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_steady_stream_is_collected_on_ticks() {
        let ticks_after = |gap: Time| {
            let mut busyness = Busyness::default();
            (0..1_000).for_each(|nth| busyness.count_frame(nth * gap));
            [0, 501].map(|pause| busyness.expects_frames(999 * gap + pause, 500))
        };
        assert_eq!([200, 5_000].map(ticks_after), [[true, false], [false, false]]);
    }
}
