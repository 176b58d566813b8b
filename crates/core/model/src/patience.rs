//! How long to wait for another process before suspecting it.

use std::time::Duration;

/// Half as long again as the longest recent delay, between two bounds. So a failure is noticed soon where answers
/// come on time, and a noisy machine raises few false alarms. It starts at its most, since nothing is known yet.
#[derive(Clone, Copy, Debug)]
pub struct Patience {
    least: Duration,
    most: Duration,
    half_life: Duration,
    raised_to: Duration,
    raised_at: Duration,
    /// What the latest answer needed. A halving must not go below a steady round trip.
    latest: Duration,
}

impl Patience {
    /// A delay counts half as much after each `half_life`. `now` is the time since any fixed moment.
    pub fn new((least, most): (Duration, Duration), half_life: Duration, now: Duration) -> Self {
        Self { least, most, half_life, raised_to: most, raised_at: now, latest: least }
    }

    /// How long to wait now.
    pub fn at(&self, now: Duration) -> Duration {
        let halvings = now.saturating_sub(self.raised_at).as_millis() / self.half_life.as_millis();
        (self.raised_to / (1 << halvings.min(31))).max(self.latest)
    }

    /// An answer has come after this `delay`.
    pub fn note(&mut self, delay: Duration, now: Duration) {
        self.latest = (delay * 3 / 2).clamp(self.least, self.most);
        if self.latest >= self.at(now) {
            (self.raised_to, self.raised_at) = (self.latest, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_falls_while_answers_are_quick_and_rises_with_a_late_one() {
        let (ms, s) = (Duration::from_millis, Duration::from_secs);
        let mut patience = Patience::new((ms(30), ms(320)), s(3), s(0));
        for (second, delay, expected) in [
            (0, 1, 320),
            (3, 1, 160),
            (12, 1, 30),
            (1000, 40, 60),
            (1002, 1, 60),
            (1003, 1, 30),
            (1004, 5000, 320),
        ] {
            patience.note(ms(delay), s(second));
            assert_eq!(patience.at(s(second)), ms(expected), "at {second} s");
        }
    }

    #[test]
    fn it_stays_above_a_steady_round_trip() {
        let (ms, s) = (Duration::from_millis, Duration::from_secs);
        let mut patience = Patience::new((ms(30), ms(300)), s(3), s(0));
        for nth in 0..3000 {
            let (round_trip, now) = (ms(if nth % 500 == 0 { 45 } else { 40 }), ms(20 * nth));
            assert!(patience.at(now) > round_trip, "at {now:?}");
            patience.note(round_trip, now);
        }
    }
}
