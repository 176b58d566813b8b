//! The packet that opens a session which its date does not.

use std::time::Duration;

use zerocopy::{FromBytes, Immutable, IntoBytes, big_endian::U64};

use super::sequence::sequence_lead;

/// Always set. Release 0.4.0 would otherwise not judge the age of its sender's packets by their sequences.
const HAS_CLOCK: u64 = 1;

/// The store has lately confirmed a revision to its sender.
const READS_DATES: u64 = 2;

/// A token has 31 bits of a sequence, from this one up.
const TOKEN_SHIFT: u32 = 6;
const TOKEN_BITS: u32 = TOKEN_SHIFT + 31;

/// The payload of a [`Kind::Handshake`](super::Kind::Handshake): a challenge, an answer, or both.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Handshake {
    /// A [`token`] of its sender's session, or zero.
    pub(super) challenge: U64,
    /// For how many microseconds its sender has had its table.
    uptime_us: U64,
    /// The highest sequence that it has had from the receiver, in any session, or zero.
    pub(super) highest: U64,
    /// The challenge that this answers, or zero.
    pub(super) answer: U64,
    /// No other process has taken a packet of this session above it.
    pub(super) floor: U64,
    /// Zero.
    _resumes: U64,
    /// In place of an answer: the [`token`] of the packet that this challenges.
    pub(super) offer: U64,
    /// Zero.
    _started_us: U64,
    flags: U64,
}

impl Handshake {
    /// One that neither asks nor answers yet.
    pub(super) fn new(uptime: Duration, reads_dates: bool) -> Self {
        let flags = HAS_CLOCK | if reads_dates { READS_DATES } else { 0 };
        let uptime_us = (uptime.as_micros() as u64).into();
        Self { uptime_us, flags: flags.into(), ..Self::default() }
    }

    /// One that only answers `challenge`.
    pub fn answering(challenge: &Self, floor: u64) -> Self {
        Self { answer: challenge.challenge, floor: floor.into(), ..Self::default() }
    }

    /// `None` if the payload is too short. A later release may add to it.
    pub fn parse(payload: &[u8]) -> Option<Self> {
        Self::read_from_prefix(payload).ok().map(|(heard, _)| heard)
    }

    /// As it is sent.
    pub fn payload(&self) -> &[u8] {
        self.as_bytes()
    }

    pub(super) fn uptime(&self) -> Duration {
        Duration::from_micros(self.uptime_us.get())
    }

    pub(super) fn reads_dates(&self) -> bool {
        self.flags.get() & READS_DATES != 0
    }
}

/// Names a moment of a session. No other process has the same, or it would share nonces too. Never zero.
pub(super) fn token(salt: u32, sequence: u64) -> u64 {
    u64::from(salt) << u32::BITS | u64::from(((sequence >> TOKEN_SHIFT) as u32) << 1 | 1)
}

/// How many steps before `clock` that moment was, if the token is of the session with this salt.
pub(super) fn age_of(token: u64, salt: u32, clock: u64) -> Option<u64> {
    let sequence = u64::from(token as u32 >> 1) << TOKEN_SHIFT;
    let age = sequence_lead(clock, sequence).cast_unsigned() % (1 << TOKEN_BITS);
    (token >> u32::BITS == u64::from(salt) && token != 0).then_some(age)
}
