//! Whether an agent has fallen behind.
//!
//! As in CoDel, a long wait proves nothing until it has lasted: an agent that was off its core for a
//! moment catches up by itself. Once it has lasted, a new connection is taken on only if its packet
//! has waited less. That keeps the queue short for the established ones. It also spares a tenant
//! whose own queue is short.

use std::time::Duration;

use super::{Arrival, trend::Trend};

const INTERVAL: Duration = Duration::from_millis(100);

/// An interval is bad if a quarter of its packets have waited this long.
const LONG_WAIT: Duration = Duration::from_millis(60);

/// In overload, a new connection may have waited this long. An interval is then bad if a quarter of
/// its packets have waited longer. An agent that shares its core waits 20 or 30 ms whatever it sheds,
/// so with a shorter time it would never stop.
pub const SHORT_WAIT: Duration = Duration::from_millis(40);

/// The score from which the agent is overloaded, and the most that it can be.
const OVERLOADED: u8 = 3;
const MAX_SCORE: u8 = 6;

/// After this long without a packet, all is forgotten.
const MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Backlog {
    /// Each bad interval adds one unless the queue is draining, and each good one takes one away.
    score: u8,
    interval_end: Duration,
    /// In this interval.
    packets: u32,
    late_packets: u32,
    trend: Trend,
}

impl Backlog {
    #[inline]
    pub fn note(&mut self, arrival: Arrival) {
        if self.score > 0 || self.late_packets > 0 || arrival.waited > LONG_WAIT {
            self.count(arrival);
        }
    }

    #[cold]
    fn count(&mut self, Arrival { now, waited, .. }: Arrival) {
        if now >= self.interval_end {
            let was_bad = self.late_packets > 0 && self.late_packets >= self.packets / 4;
            let is_draining = self.trend.has_drained(INTERVAL);
            self.score = match was_bad {
                _ if now >= self.interval_end + MEMORY => 0,
                true => MAX_SCORE.min(self.score + u8::from(!is_draining)),
                false => self.score.saturating_sub(1),
            };
            (self.interval_end, self.packets, self.late_packets) = (now + INTERVAL, 0, 0);
        }
        self.trend.note(waited);
        let limit = if self.score >= OVERLOADED { SHORT_WAIT } else { LONG_WAIT };
        self.packets = self.packets.saturating_add(1);
        self.late_packets = self.late_packets.saturating_add((waited > limit).into());
    }

    pub fn is_overloaded(&self, now: Duration) -> bool {
        self.score >= OVERLOADED && now < self.interval_end + MEMORY
    }

    /// Whether a packet that would open a connection is refused.
    #[inline]
    pub fn sheds(&self, Arrival { now, waited, .. }: Arrival) -> bool {
        self.is_overloaded(now) && waited > SHORT_WAIT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds, of the first 5,000, at which a new connection is shed.
    fn shed(wait_ms: impl Fn(u64) -> u64) -> Vec<u64> {
        let (mut backlog, ms) = (Backlog::default(), Duration::from_millis);
        let is_shed = |&at: &u64| {
            let arrival = Arrival::after(ms(wait_ms(at)), ms(at));
            backlog.note(arrival);
            backlog.sheds(arrival)
        };
        (0..5_000).filter(is_shed).collect()
    }

    #[test]
    fn jitter_and_a_single_stall_shed_nothing() {
        assert_eq!(shed(|at| at % 60), []);
        assert_eq!(shed(|at| if at % 500 < 50 { 3_000 } else { 0 }), []);
    }

    #[test]
    fn a_lasting_backlog_sheds_until_half_a_second_after_its_end() {
        let shed = shed(|at| match at {
            ..2_000 => 80,
            _ => {
                if at % 10 == 0 {
                    50
                } else {
                    30
                }
            }
        });
        assert_eq!(shed.first(), Some(&300));
        assert!(shed.last().is_some_and(|last| (2_000..2_500).contains(last)), "{:?}", shed.last());
    }

    #[test]
    fn a_packet_that_has_not_waited_is_never_shed() {
        assert!(shed(|at| 80 * (at % 2)).iter().all(|at| at % 2 == 1));
    }
}
