//! Whether a relay is being kept from its core.
//!
//! A relay that is merely busy merges more changes into each batch, and moving its agents would only
//! make the next one busy. One that wants to run and cannot is better left.

use std::time::Duration;

use crate::timing::Now;

const WINDOW: Duration = Duration::from_millis(500);

/// One long stall is not starvation.
const STARVED_WINDOWS: u32 = 2;

/// Accounts for the time of a relay's loop: what it neither slept nor ran, it was kept waiting.
#[derive(Debug, Default)]
pub struct Starvation {
    window_began: Now,
    cpu_time_before: Duration,
    slept: Duration,
    starved_windows: u32,
}

impl Starvation {
    /// The loop has slept this long of its own will. `cpu_time` reads its thread's total.
    pub fn slept(&mut self, slept: Duration, cpu_time: impl FnOnce() -> Duration, now: Now) {
        self.slept += slept;
        let elapsed = now.saturating_sub(self.window_began);
        if elapsed < WINDOW {
            return;
        }
        let cpu_time = cpu_time();
        let ran = cpu_time.saturating_sub(self.cpu_time_before);
        let waited = elapsed.saturating_sub(self.slept + ran);
        let was_starved = 2 * waited > elapsed && waited > 3 * ran;
        let starved_windows = if was_starved { self.starved_windows.saturating_add(1) } else { 0 };
        *self = Self {
            window_began: now,
            cpu_time_before: cpu_time,
            slept: Duration::ZERO,
            starved_windows,
        };
    }

    /// Whether, for a second now, it has spent most of its time waiting, and ran for under a quarter
    /// of the time that it wanted to.
    pub fn is_starved(&self) -> bool {
        self.starved_windows >= STARVED_WINDOWS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_relay_that_is_kept_waiting_for_long_is_starved() {
        // Milliseconds of each turn: asleep, running and waiting.
        for (case, turns, [slept, ran, waited], expected) in [
            ("idle", 400, [5, 0, 0], false),
            ("busy", 400, [0, 5, 0], false),
            ("on a third of a core", 400, [0, 2, 4], false),
            ("paused once", 1, [5, 1, 5000], false),
            ("at a tenth of its speed", 100, [0, 2, 18], true),
            ("the same without agents", 100, [7, 0, 13], true),
        ] {
            let (mut starvation, ms) = (Starvation::default(), Duration::from_millis);
            for turn in 1..=turns {
                starvation.slept(ms(slept), || ms(turn * ran), ms(turn * (slept + ran + waited)));
            }
            assert_eq!(starvation.is_starved(), expected, "{case}");
        }
    }
}
