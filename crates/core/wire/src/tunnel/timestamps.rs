//! Timestamps that give every data packet a round trip, as TCP's do (RFC 7323).
//!
//! A packet carries its sender's clock, and an echo of the receiver's: the latest timestamp that the
//! sender has had from it, plus the time that has passed since. The receiver subtracts the echo from
//! its own clock. What is left is the time that the two packets spent on the network, which is also
//! the most that this one can have spent there. No two clocks are ever compared.

use std::time::Duration;

use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned,
    little_endian::{U16, U64},
};

/// A packet that may have been on the network for longer is too old to deliver. By then its sender
/// has tried again, and a socket that has closed may have left its port to another.
pub(super) const MAX_ROUND_TRIP: Duration = Duration::from_secs(2);

const TICK_MS: u32 = 4;

/// Timestamps wrap after 131 s.
const TICK_BITS: u32 = 15;
const TICK_MASK: u16 = (1 << TICK_BITS) - 1;

/// Stands for a missing echo. A true echo of this value is sent as the next one.
const NO_ECHO: u16 = 0;

/// How long a peer's timestamp is echoed. Clocks that differ by 500 ppm drift 450 ms apart in it.
const ECHO_LIFE_S: u16 = 900;

/// The same if it may have come late. An echo that is no older is recent.
const RECENT_S: u16 = 1;

/// An echo that is this little ahead of the clock shows drift or rounding, and not a wrap.
const MAX_DRIFT_TICKS: u16 = 250;

/// A peer's clock loses far less than one part in this many.
const DRIFT_PARTS: u32 = 64;

/// A round trip may seem this much longer than it was.
const ROUNDING: Duration = Duration::from_millis(4 * TICK_MS as u64);

/// What a packet says about time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timestamps {
    sent: u16,
    echo: u16,
    is_echo_recent: bool,
}

impl Timestamps {
    fn new(sent: u16, offset: u16, is_echo_recent: bool) -> Self {
        Self {
            sent,
            echo: (sent.wrapping_add(offset) & TICK_MASK).max(NO_ECHO + 1),
            is_echo_recent,
        }
    }

    fn has_echo(self) -> bool {
        self.echo != NO_ECHO
    }

    /// In the low 31 bits.
    pub fn to_bits(self) -> u32 {
        let high = u32::from(self.is_echo_recent) << TICK_BITS | u32::from(self.sent);
        high << TICK_BITS | u32::from(self.echo)
    }

    /// The reverse. The top bit is ignored.
    pub const fn from_bits(bits: u32) -> Self {
        Self {
            sent: (bits >> TICK_BITS) as u16 & TICK_MASK,
            echo: bits as u16 & TICK_MASK,
            is_echo_recent: bits >> (2 * TICK_BITS) & 1 == 1,
        }
    }
}

/// What one packet shows of the path to its sender and back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PathSample {
    /// `None` if the sender does not know this agent's clock.
    pub round_trip: Option<Duration>,
    /// The way there was measured in the last second or two, so the path is still like that.
    pub is_recent: bool,
    /// No other packet of that sender's has come in this second.
    pub is_first_this_second: bool,
    /// The packet that was sent before it has not come.
    pub follows_gap: bool,
}

/// What an agent remembers of a peer's clock. All zeros means nothing.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub(super) struct PeerClock {
    /// Its latest timestamp, less this agent's clock when that came. The top bit is [`HAS_SENT`].
    offset: U16,
    /// The [`second`] in which it came. The top bit is [`WAS_QUICK`].
    heard: U16,
    /// No timestamp that the peer has taken from this table is older. A longer round trip than the time
    /// since can only come from the echo of a clock from before a reboot.
    first_sent_ms: U64,
}

/// The peer has been sent a timestamp. Until then, it echoes a clock from before a reboot.
const HAS_SENT: u16 = 1 << TICK_BITS;

/// The timestamp came in a packet whose own round trip was short.
const WAS_QUICK: u16 = 1 << TICK_BITS;

impl PeerClock {
    pub fn stamp(&mut self, now: Duration) -> Timestamps {
        self.note_sent(now);
        let sent = ticks(now);
        match self.silence_s(now) {
            Some(silence_s) => Timestamps::new(sent, self.offset.get(), silence_s <= RECENT_S),
            None => Timestamps { sent, echo: NO_ECHO, is_echo_recent: false },
        }
    }

    /// Echoes the packet that `came`, even if that was too old to be remembered.
    pub fn answer(&mut self, stamps: Timestamps, came: Duration, now: Duration) -> Timestamps {
        self.note_sent(now);
        Timestamps::new(ticks(now), stamps.sent.wrapping_sub(ticks(came)), true)
    }

    fn note_sent(&mut self, now: Duration) {
        if self.offset.get() & HAS_SENT == 0 {
            self.first_sent_ms.set(now.as_millis() as u64);
            self.offset |= U16::new(HAS_SENT);
        }
    }

    /// The peer has just shown that its table is of that `age`. A timestamp from before may be of another clock,
    /// and an echo of it would make this agent's packets seem late.
    pub fn forget_older_than(&mut self, age: Duration, now: Duration) {
        let fraction = Duration::new(0, now.subsec_nanos());
        let longest = self.silence_s(now).map(|it| Duration::from_secs(it.into()) + fraction);
        if longest > Some(age) {
            self.heard.set(0);
        }
    }

    /// Only the peer's newest packet is remembered. The echo of one that was late would make all that
    /// goes the other way seem late as well. So it never replaces one that is known to have been quick.
    pub fn measure(&mut self, stamps: Timestamps, is_newest: bool, came: Duration) -> PathSample {
        let (has_sent, clock) = (self.offset.get() & HAS_SENT, ticks(came));
        let round_trip = (has_sent != 0 && stamps.has_echo()).then(|| {
            let shifted = (clock + MAX_DRIFT_TICKS).wrapping_sub(stamps.echo) & TICK_MASK;
            let ticks = shifted.saturating_sub(MAX_DRIFT_TICKS);
            Duration::from_millis((u32::from(ticks) * TICK_MS).into())
        });
        let longest = came.saturating_sub(Duration::from_millis(self.first_sent_ms.get()));
        let round_trip =
            round_trip.filter(|&time| time <= longest + longest / DRIFT_PARTS + ROUNDING);
        let is_first_this_second = is_newest && self.heard.get() & TICK_MASK != second(came);
        if is_newest {
            let was_quick = self.silence_s(came).is_some() && self.heard.get() & WAS_QUICK != 0;
            let is_quick = round_trip.is_some_and(|time| time <= MAX_ROUND_TRIP / 2);
            // A peer that echoes nothing may have rebooted, and have another clock.
            let is_kept = was_quick && !is_quick && round_trip.is_some();
            if !is_kept {
                self.offset.set(stamps.sent.wrapping_sub(clock) & TICK_MASK | has_sent);
            }
            self.heard.set(second(came) | if is_kept || is_quick { WAS_QUICK } else { 0 });
        }
        let is_recent = stamps.is_echo_recent;
        PathSample { round_trip, is_recent, is_first_this_second, follows_gap: false }
    }

    /// `None` if the peer has not been heard for so long that its clock is unknown.
    fn silence_s(&self, now: Duration) -> Option<u16> {
        let heard = self.heard.get();
        let silence_s = second(now).wrapping_sub(heard) & TICK_MASK;
        let life_s = if heard & WAS_QUICK != 0 { ECHO_LIFE_S } else { RECENT_S };
        (heard != 0 && silence_s <= life_s).then_some(silence_s)
    }
}

fn ticks(time: Duration) -> u16 {
    let whole = (time.as_secs() as u32).wrapping_mul(1_000 / TICK_MS);
    whole.wrapping_add(time.subsec_millis() / TICK_MS) as u16 & TICK_MASK
}

/// Never zero.
fn second(time: Duration) -> u16 {
    (time.as_secs() as u16 & TICK_MASK).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    impl PathSample {
        fn seems_late(&self) -> bool {
            self.round_trip > Some(MAX_ROUND_TRIP)
        }
    }

    /// The round trip that A measures, in ms, when B's clock is `ahead` of its own.
    fn round_trip(start: u64, ahead: u64, [there, held, back]: [u64; 3]) -> Option<u64> {
        let (mut at_a, mut at_b) = (PeerClock::default(), PeerClock::default());
        let ms = Duration::from_millis;
        at_a.measure(at_b.stamp(ms(start + ahead)), true, ms(start));
        at_b.measure(at_a.stamp(ms(start)), true, ms(start + ahead + there));
        let reply = Timestamps::from_bits(at_b.stamp(ms(start + ahead + there + held)).to_bits());
        let sample = at_a.measure(reply, true, ms(start + there + held + back));
        sample.round_trip.map(|time| time.as_millis() as u64)
    }

    #[test]
    fn the_round_trip_leaves_out_the_peers_clock_and_the_time_that_it_took() {
        for start in (0..300_000).step_by(1_021) {
            for (ahead, times) in [(0, [0, 0, 0]), (77_777_777, [30, 800_000, 61_000])] {
                let measured = round_trip(start, ahead, times).unwrap();
                assert!(measured.abs_diff(times[0] + times[2]) <= 8, "{start}: {measured}");
            }
        }
        assert_eq!(round_trip(5_000, 0, [0, 902_000, 0]), None);
    }

    #[test]
    fn one_answer_mends_the_echoes_of_a_clock_that_has_jumped() {
        let (mut at_a, mut at_b, s) =
            (PeerClock::default(), PeerClock::default(), Duration::from_secs);
        for now in [s(10), s(210)] {
            at_a.measure(at_b.stamp(now), true, now);
            at_b.measure(at_a.stamp(now), true, now);
        }
        // A's clock stands still for 30 s.
        let refused = at_b.stamp(s(241));
        assert!(at_a.measure(refused, true, s(211)).seems_late());
        assert!(!at_b.measure(at_a.answer(refused, s(211), s(211)), true, s(241)).seems_late());
        assert!(!at_a.measure(at_b.stamp(s(241)), true, s(211)).seems_late());
        assert!(!at_b.measure(at_a.stamp(s(211)), true, s(241)).seems_late());
    }

    #[test]
    fn a_first_packet_that_was_late_costs_no_later_one() {
        let (mut at_a, mut at_b, s) =
            (PeerClock::default(), PeerClock::default(), Duration::from_secs);
        at_b.measure(at_a.stamp(s(10)), true, s(15));
        assert!(at_a.measure(at_b.stamp(s(15)), true, s(15)).seems_late(), "its own reply");
        assert!(!at_a.measure(at_b.stamp(s(17)), true, s(17)).seems_late());
    }

    #[test]
    fn an_echo_from_before_a_reboot_is_ignored() {
        let (mut at_b, s) = (PeerClock::default(), Duration::from_secs);
        at_b.measure(PeerClock::default().stamp(s(70)), true, s(5));
        assert_eq!(PeerClock::default().measure(at_b.stamp(s(9)), true, s(2)).round_trip, None);
    }
}
