//! How often a prober probes. In a stall more probes only lengthen the queues that they wait in.

use crate::call::{MILLISECOND, SECOND, Time};

const LEAST_GAP: Time = 2 * MILLISECOND;
/// Each round trip moves the estimate by one part in this many, so a few slow ones do not.
const STEP_DIVISOR: Time = 64;

#[derive(Default)]
pub(super) struct Pace {
    /// An estimate of the median round trip of this shard's ordinary connections.
    round_trip: Time,
}

impl Pace {
    /// A frame was answered, or is being sent again, this long after it first left.
    pub fn note(&mut self, round_trip: Time) {
        self.round_trip +=
            (round_trip - self.round_trip).signum() * (1 + self.round_trip / STEP_DIVISOR);
    }

    /// The pause after a probe that left this long after the API call. It is also the most by which
    /// the change can look slower than it was. No change shows in less than a round trip, so half of
    /// one matters little.
    pub fn gap(&self, elapsed: Time) -> Time {
        let usual = if elapsed < SECOND { elapsed / 20 } else { elapsed / 5 };
        LEAST_GAP.max(usual).max(self.round_trip.min(elapsed) / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn probes_until(end: Time, round_trips: &[Time]) -> usize {
        let mut pace = Pace::default();
        round_trips.iter().cycle().take(3000).for_each(|&time| pace.note(time));
        std::iter::successors(Some(0), |&at| Some(at + pace.gap(at)))
            .take_while(|&at| at < end)
            .count()
    }

    #[test]
    fn probes_back_off_only_when_most_connections_are_slow() {
        let (fast, slow) = (MILLISECOND, 2 * SECOND);
        assert_eq!(probes_until(40 * MILLISECOND, &[fast]), 20);
        assert_eq!(probes_until(40 * MILLISECOND, &[fast, fast, slow]), 20);
        assert!(probes_until(30 * SECOND, &[fast, slow, slow]) < 35);
    }
}
