//! What the times at which a session's packets came show of their age, where timestamps show nothing.
//!
//! A timestamp's echo may be missing, and it wraps. But a sender numbers its packets in order, and ends a
//! session after a pause. So a packet is late if a later one came long ago. And after a longer silence than
//! any such pause, packets have been lost or held back.

use std::time::Duration;

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned, little_endian::U32};

use super::{
    session::{MAX_IDLE, MIN_REBOOT},
    timestamps::MAX_ROUND_TRIP,
};

/// A packet is late between one and two of these after it was overtaken.
const OVERTAKEN_MS: u32 = millis(MAX_ROUND_TRIP);

/// A session whose packets have no echo is never silent for longer, unless some are lost or late.
const SILENCE_MS: u32 = millis(MAX_IDLE) + millis(MAX_ROUND_TRIP);

/// No other is for longer than this. It is far from the 131 s after which a late echo looks right again.
const LONG_SILENCE_MS: u32 = 2 * millis(MIN_REBOOT);

/// What was held back comes together, and its first packet may be of any kind. So the doubt lasts this long.
pub(super) const DOUBT: Duration = Duration::from_secs(1);

/// By then a sender that gets answers has a timestamp to echo.
const YOUTH_MS: u32 = millis(MAX_ROUND_TRIP);

/// Of one session from a peer. It has the low bits of sequences, and of times in milliseconds.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub(super) struct Arrivals {
    /// Zero until the first has been noted.
    has_begun: u8,
    began_ms: U32,
    /// The highest sequence of any kind, and when it came.
    newest: Mark,
    /// What `newest` was, less than [`OVERTAKEN_MS`] ago.
    earlier: Mark,
    /// All below this were overtaken long ago.
    late_below: U32,
    /// Unless it is zero, a silence ended at `doubted_ms`.
    is_doubted: u8,
    doubted_ms: U32,
    /// When its sender was last challenged, for this session or another.
    asked_ms: U32,
}

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Mark {
    sequence: U32,
    at_ms: U32,
}

impl Arrivals {
    /// An authentic packet of the session has come. None up to `floor` will be taken.
    pub fn note(&mut self, sequence: u64, floor: u64, now: Duration) {
        let mark = Mark { sequence: (sequence as u32).into(), at_ms: millis(now).into() };
        if self.has_begun == 0 {
            (self.began_ms, self.newest, self.earlier) = (mark.at_ms, mark, mark);
            (self.has_begun, self.late_below) = (1, (floor as u32).into());
        }
        if since(self.newest.at_ms, now) > OVERTAKEN_MS {
            self.earlier = self.newest;
        }
        if since(self.earlier.at_ms, now) > OVERTAKEN_MS {
            self.late_below = self.earlier.sequence;
            self.earlier = Mark { sequence: self.newest.sequence, ..mark };
        }
        if is_before(self.newest.sequence.get(), mark.sequence.get()) {
            self.is_doubted = self.doubts(now).into();
            if self.is_silent(SILENCE_MS, now) {
                self.doubted_ms = mark.at_ms;
            }
            self.newest = mark;
        }
    }

    /// Whether a packet that comes now may have been held back for longer than its timestamps can show.
    pub fn is_suspect(&self, is_data_without_echo: bool, now: Duration) -> bool {
        self.is_silent(LONG_SILENCE_MS, now) || is_data_without_echo && self.doubts(now)
    }

    pub fn note_challenge(&mut self, now: Duration) {
        self.asked_ms.set(millis(now));
    }

    /// Whether an answer that comes now may have been held back, with the packets that it would let in.
    pub fn is_answer_late(&self, now: Duration) -> bool {
        since(self.asked_ms, now) > SILENCE_MS
    }

    /// Whether the packet before this one is missing. Those of every kind share one sequence.
    pub fn skips_to(&self, sequence: u64) -> bool {
        self.has_begun != 0
            && is_before(self.newest.sequence.get().wrapping_add(1), sequence as u32)
    }

    /// Whether a later packet came seconds ago.
    pub fn is_overtaken(&self, sequence: u64) -> bool {
        self.has_begun != 0 && is_before(sequence as u32, self.late_below.get())
    }

    /// Whether a sender that has no timestamp to echo will get none unless it is sent one.
    pub fn is_one_way(&self, now: Duration) -> bool {
        self.has_begun != 0 && since(self.began_ms, now) >= YOUTH_MS
    }

    fn doubts(&self, now: Duration) -> bool {
        self.is_silent(SILENCE_MS, now)
            || self.is_doubted != 0 && since(self.doubted_ms, now) <= millis(DOUBT)
    }

    fn is_silent(&self, limit_ms: u32, now: Duration) -> bool {
        self.has_begun != 0 && since(self.newest.at_ms, now) > limit_ms
    }
}

fn is_before(a: u32, b: u32) -> bool {
    a.wrapping_sub(b).cast_signed() < 0
}

const fn millis(time: Duration) -> u32 {
    (time.as_secs() as u32).wrapping_mul(1_000).wrapping_add(time.subsec_millis())
}

/// A packet that has waited in this machine may have come a little before `then_ms`.
fn since(then_ms: U32, now: Duration) -> u32 {
    let shifted = millis(now).wrapping_add(LONG_SILENCE_MS).wrapping_sub(then_ms.get());
    shifted.saturating_sub(LONG_SILENCE_MS)
}
