//! Keeps a worker awake between packets that come in quick succession, as Linux's haltpoll does an idle core.
//!
//! A worker that gets fewer packets never polls, so this costs a quiet host nothing. See journal/workers.md.

use std::time::Duration;

/// It polls from this score on. A short gap adds one, and a long one halves it.
const SHORT_GAPS: u8 = 8;

pub struct Polling {
    /// The longest gap that is short. Zero if it never polls.
    limit: Duration,
    /// When it ran out of packets, unless it has had some since.
    idle_since: Option<Duration>,
    score: u8,
}

impl Polling {
    pub fn new(limit: Duration) -> Self {
        Self { limit, idle_since: None, score: 0 }
    }

    /// A turn that began at that time has read so many packets.
    #[inline]
    pub fn note_turn(&mut self, packets: usize, began: Duration) {
        if let Some(since) = self.idle_since.take_if(|_| packets > 0) {
            let is_short = began.saturating_sub(since) < self.limit;
            self.score =
                if is_short { (2 * SHORT_GAPS).min(self.score + 1) } else { self.score / 2 };
        }
    }

    /// It has no packets left. Returns whether it should look again without sleeping.
    #[inline]
    pub fn goes_on(&mut self, now: Duration) -> bool {
        now < *self.idle_since.get_or_insert(now) + self.limit && self.score >= SHORT_GAPS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MICROSECOND: Duration = Duration::from_micros(1);

    /// For how many microseconds it polls, around 100 packets that are so far apart.
    fn polled(limit_us: u32, gap_us: u32) -> usize {
        let mut polling = Polling::new(limit_us * MICROSECOND);
        let is_polling = |&at: &u32| {
            polling.note_turn(usize::from(at % gap_us == 0 && at < 100 * gap_us), at * MICROSECOND);
            polling.goes_on(at * MICROSECOND)
        };
        (0..200 * gap_us).filter(is_polling).count()
    }

    #[test]
    fn a_worker_polls_only_between_close_packets_and_stops_after_the_last() {
        assert_eq!(polled(100, 50), 91 * 50 + 100);
        assert_eq!((polled(100, 101), polled(0, 50)), (0, 0));
    }
}
