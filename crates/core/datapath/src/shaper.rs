//! When each packet may pass, under the limits of a QoS policy.
//!
//! A packet over a limit waits, as on a link of that speed. Dropping it at once would leave TCP in its 200 ms
//! timeout for most of the time. See journal/qos.md.

use std::time::Duration;

use meshgate_model::{Limit, Limits};

/// The burst of a limit that names none is what passes in this time.
const DEFAULT_BURST: Duration = Duration::from_millis(10);

/// A queue holds this much: enough for TCP to keep it from running empty. But see [`QUEUE_TIME`].
const QUEUE: Size = Size { bytes: 512 << 10, packets: 384 };

/// The least and the most that a full queue delays a packet.
const QUEUE_TIME: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(100));

/// A packet that the agent has not given back this long after its turn is taken for lost.
const MAX_LATENESS: Duration = Duration::from_millis(100);

/// A part of a limit, in millionths.
pub type Share = u32;
pub const WHOLE: Share = 1_000_000;

/// A host with less would take minutes to use enough to report again.
const MIN_SHARE: Share = WHOLE / 10_000;

/// What some packets count for.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    pub bytes: u64,
    pub packets: u64,
}

/// One direction of one port, floating IP or router. It keeps no packets, only times.
#[derive(Debug, Default)]
pub struct Shaper {
    limits: Limits,
    /// The part of them that this host has, unless that is the whole.
    share: Option<Share>,
    /// How long the whole of each limit would take for what has passed.
    used: [Duration; 2],
    /// When each bucket will be full again.
    full_at: [Duration; 2],
    /// How many of its packets and bursts the agent has, and the last one's turn. No other may pass them.
    queued: usize,
    last_turn: Duration,
}

impl Shaper {
    /// What was passed under other limits is forgiven.
    pub fn set_limits(&mut self, limits: Limits) {
        if self.limits != limits {
            (self.limits, self.full_at) = (limits, Default::default());
        }
    }

    pub fn set_share(&mut self, share: Option<Share>) {
        self.share = share.map(|it| it.clamp(MIN_SHARE, WHOLE));
    }

    pub fn share(&self) -> Share {
        self.share.unwrap_or(WHOLE)
    }

    /// How long the whole limits would take for what has passed since the last call, if that is at least `least`.
    pub fn take_used(&mut self, least: Duration) -> Option<Duration> {
        let used = Some(self.used[0].max(self.used[1])).filter(|&it| it >= least)?;
        self.used = Default::default();
        Some(used)
    }

    /// When the next packet may pass, or `None` if it may do so at once. An error means that the queue is full.
    pub fn turn(&mut self, now: Duration) -> Result<Option<Duration>, ()> {
        let has_token = |(limit, full_at): (Limit, Duration)| match limit.burst {
            0 => full_at.saturating_sub(DEFAULT_BURST),
            burst => full_at.saturating_sub(time_for(u64::from(burst) * 1_000, limit)),
        };
        let at = self.each_limit().into_iter().zip(self.full_at).map(has_token).fold(now, Ord::max);
        let Limits { bits, packets } = self.limits;
        let queue =
            self.stretch(time_for(8 * QUEUE.bytes, bits).max(time_for(QUEUE.packets, packets)));
        if at - now > queue.clamp(QUEUE_TIME.0, QUEUE_TIME.1) {
            return Err(());
        }
        if now > self.last_turn + MAX_LATENESS {
            self.queued = 0;
        }
        Ok((at > now || self.queued > 0).then(|| at.max(self.last_turn)))
    }

    /// These pass at that time. A bucket may go into debt, so that a burst of any size passes whole.
    pub fn charge(&mut self, Size { bytes, packets }: Size, at: Duration) {
        for (nth, amount) in [8 * bytes, packets].into_iter().enumerate() {
            let time = time_for(amount, self.each_limit()[nth]);
            self.used[nth] += time;
            self.full_at[nth] = at.max(self.full_at[nth]) + self.stretch(time);
        }
    }

    /// How long this host's share takes for what the whole limit passes in `time`.
    fn stretch(&self, time: Duration) -> Duration {
        self.share.map_or(time, |share| time * WHOLE / share)
    }

    pub fn note_queued(&mut self, turn: Duration) {
        (self.queued, self.last_turn) = (self.queued + 1, turn);
    }

    pub fn note_resumed(&mut self) {
        self.queued = self.queued.saturating_sub(1);
    }

    fn each_limit(&self) -> [Limit; 2] {
        [self.limits.bits, self.limits.packets]
    }
}

/// Zero if there is no limit.
fn time_for(amount: u64, limit: Limit) -> Duration {
    Duration::from_nanos((amount * 1_000_000).checked_div(limit.rate.into()).unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// When each packet passes, of 100,000 that are offered evenly over a second.
    fn departures(limits: Limits, size: Size) -> Vec<Duration> {
        let mut shaper = Shaper::default();
        shaper.set_limits(limits);
        let offer = |now| {
            let turn = shaper.turn(now).ok()?.unwrap_or(now);
            assert!(turn - now <= QUEUE_TIME.1);
            shaper.charge(size, turn);
            Some(turn)
        };
        (100_000..200_000).map(|it| it * SECOND / 100_000).filter_map(offer).collect()
    }

    #[test]
    fn a_flood_gets_the_lower_limit_and_its_burst_in_order() {
        let limit = |rate, burst| Limit { rate, burst };
        for (bits, packets, bytes, expected) in [
            (limit(10_000, 0), limit(0, 0), 1_250, 1_010),
            (limit(10_000, 5_000), limit(0, 0), 1_250, 1_500),
            (limit(10_000, 1), limit(0, 0), 62_500, 21),
            (limit(5_000_000, 0), limit(0, 0), 62_500, 10_100),
            (limit(10_000, 0), limit(2, 1), 50, 3_000),
            (limit(10_000, 0), limit(2, 1), 1_250, 1_010),
            (limit(0, 9), limit(u32::MAX, u32::MAX), 1_250, 100_000),
        ] {
            let times = departures(Limits { bits, packets }, Size { bytes, packets: 1 });
            assert!(times.is_sorted());
            assert_eq!(
                times.partition_point(|&it| it < 2 * SECOND),
                expected,
                "{bits:?} {packets:?}"
            );
        }
    }

    #[test]
    fn a_low_packet_rate_has_as_long_a_queue_as_a_low_bit_rate() {
        let mut shaper = Shaper::default();
        shaper.set_limits(Limits { packets: Limit { rate: 1, burst: 0 }, ..Limits::default() });
        let mut last = SECOND;
        while let Ok(turn) = shaper.turn(SECOND) {
            last = turn.unwrap_or(SECOND);
            shaper.charge(Size { bytes: 1_250, packets: 1 }, last);
        }
        assert_eq!(last - SECOND, QUEUE_TIME.1);
    }

    #[test]
    fn no_packet_passes_one_that_waits_when_its_limit_is_lifted() {
        let mut shaper = Shaper::default();
        shaper.note_queued(2 * SECOND);
        assert_eq!(shaper.turn(SECOND), Ok(Some(2 * SECOND)));
        shaper.note_resumed();
        assert_eq!(shaper.turn(2 * SECOND), Ok(None));
    }
}
