//! A sequence numbers a packet, and also says when it was sent: it keeps up with its sender's clock.
//!
//! It does so in whole [`TICK`]s. So its low bits still count packets, and a receiver can tell a pause from a loss.

use std::time::Duration;

/// The clock counts steps of this many nanoseconds, so that sequences wrap after 36 years.
pub(super) const STEP_NS: u64 = 16;

/// 66 µs.
pub(super) const TICK: u64 = 1 << 12;

/// How many of a sequence's top bits are not sent.
const SPARE_BITS: u32 = 8;
pub(super) const SEQUENCE_MASK: u64 = u64::MAX >> SPARE_BITS;

/// How far `a` is ahead of `b`. Sequences wrap (RFC 1982), so none is too high to get past.
pub fn sequence_lead(a: u64, b: u64) -> i64 {
    (a.wrapping_sub(b) << SPARE_BITS).cast_signed() >> SPARE_BITS
}

pub(super) const fn steps(time: Duration) -> u64 {
    time.as_secs().wrapping_mul(1_000_000_000 / STEP_NS) + time.subsec_nanos() as u64 / STEP_NS
}

/// Whether `a` is further ahead of `b` than that time.
pub(super) fn leads_by(a: u64, b: u64, time: Duration) -> bool {
    sequence_lead(a, b) > steps(time).cast_signed()
}

pub(super) fn later(a: u64, b: u64) -> u64 {
    if sequence_lead(a, b) > 0 { a } else { b }
}

pub(super) fn earlier(a: u64, b: u64) -> u64 {
    if sequence_lead(a, b) > 0 { b } else { a }
}

/// The sequence after `last`. It is less than a tick behind `clock`.
pub(super) fn next(last: u64, clock: u64) -> u64 {
    let next = last.wrapping_add(1);
    let behind = sequence_lead(clock, next).max(0).cast_unsigned();
    next.wrapping_add(behind / TICK * TICK) & SEQUENCE_MASK
}
