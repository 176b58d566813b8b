//! How long the frames that earlier turns left in a device may have waited, if they have no timestamps.

use std::time::Duration;

/// A longer turn was stalled. Other time does not count, or a busy VM's frames would pass for old.
const LONG_TURN: Duration = Duration::from_millis(10);

/// What a TAP holds. A frame is read within so many reads.
const DEVICE_FRAMES: usize = 1_000;

/// The stalls since a device was last empty.
pub struct Leftovers {
    /// Before and since `reads` began to count.
    stalled: [Duration; 2],
    reads: usize,
}

impl Leftovers {
    /// For a device that has just been found to have frames, which may have come during this stall.
    pub fn after(stall: Duration) -> Self {
        Self { stalled: [Duration::ZERO, stall], reads: 0 }
    }

    /// A turn has made `reads` and left the device unemptied, after none was read for that long.
    pub fn note_turn(&mut self, unread_for: Duration, reads: usize) {
        if unread_for > LONG_TURN {
            self.stalled[1] += unread_for;
        }
        self.reads += reads;
        if self.reads >= DEVICE_FRAMES {
            *self = Self { stalled: [self.stalled[1], Duration::ZERO], reads: 0 };
        }
    }

    /// At most, for the oldest frame that is left.
    pub fn stalled_for(&self) -> Duration {
        self.stalled[0] + self.stalled[1]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalls_add_up_until_the_frames_that_met_them_have_been_read() {
        let (mut leftovers, ms) = (Leftovers::after(Duration::ZERO), Duration::from_millis);
        let turns = [(60, 400), (1, 400), (60, 400), (1, 999), (1, 1)];
        let stalled = turns.map(|(unread_for, reads)| {
            leftovers.note_turn(ms(unread_for), reads);
            leftovers.stalled_for().as_millis()
        });
        assert_eq!(stalled, [60, 60, 120, 120, 0]);
    }
}
