//! Instants and spans, both in whole milliseconds, so that they fit a flow's record.

use std::{
    ops::{Add, AddAssign, Div, Mul, Sub},
    time::Duration,
};

use meshgate_schema::Schema;

/// An instant by one agent's clock, which means nothing to another agent. A host's clock stands
/// still while its agent is down or paused, so no connection expires for want of an agent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Schema)]
pub struct Time(pub u64);

/// A span of time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Schema)]
pub struct Millis(pub u64);

impl Time {
    /// Before anything happened.
    pub const ZERO: Self = Self(0);
    /// The deadline of what is not due at all.
    pub const NEVER: Self = Self(u64::MAX);

    /// How long after `earlier` this is, or zero if it is not after it.
    pub const fn since(self, earlier: Self) -> Millis {
        Millis(self.0.saturating_sub(earlier.0))
    }

    pub const fn saturating_add(self, span: Millis) -> Self {
        Self(self.0.saturating_add(span.0))
    }

    pub const fn saturating_sub(self, span: Millis) -> Self {
        Self(self.0.saturating_sub(span.0))
    }
}

impl Millis {
    /// No time at all.
    pub const ZERO: Self = Self(0);

    /// That many seconds.
    pub const fn from_secs(seconds: u64) -> Self {
        Self(seconds * 1_000)
    }

    /// In seconds, rounded up.
    pub const fn ceil_secs(self) -> u64 {
        self.0.div_ceil(1_000)
    }

    /// What is left of it after `other`, or zero.
    pub const fn saturating_sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }
}

/// The payload of a gateway's answer to a host's probe: for how long its config has not been stale.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FreshFor(pub Millis);

impl FreshFor {
    /// It saturates at about a minute.
    pub fn to_bytes(self) -> [u8; 2] {
        u16::try_from(self.0.0).unwrap_or(u16::MAX).to_be_bytes()
    }

    /// An answer of release 0.4.0 is empty, and counts as a stale gateway's.
    pub fn from_bytes(payload: &[u8]) -> Self {
        Self(Millis(payload.first_chunk().map_or(0, |it| u16::from_be_bytes(*it).into())))
    }
}

impl From<Duration> for Millis {
    fn from(span: Duration) -> Self {
        Self(span.as_secs().wrapping_mul(1_000).wrapping_add(span.subsec_millis().into()))
    }
}

impl From<Millis> for Duration {
    fn from(span: Millis) -> Self {
        Self::from_millis(span.0)
    }
}

impl Add<Millis> for Time {
    type Output = Self;

    fn add(self, span: Millis) -> Self {
        Self(self.0 + span.0)
    }
}

impl AddAssign<Millis> for Time {
    fn add_assign(&mut self, span: Millis) {
        self.0 += span.0;
    }
}

impl Sub<Millis> for Time {
    type Output = Self;

    fn sub(self, span: Millis) -> Self {
        Self(self.0 - span.0)
    }
}

impl Sub for Time {
    type Output = Millis;

    fn sub(self, earlier: Self) -> Millis {
        Millis(self.0 - earlier.0)
    }
}

impl Add for Millis {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl Sub for Millis {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0)
    }
}

impl Mul<u64> for Millis {
    type Output = Self;

    fn mul(self, factor: u64) -> Self {
        Self(self.0 * factor)
    }
}

impl Div<u64> for Millis {
    type Output = Self;

    fn div(self, parts: u64) -> Self {
        Self(self.0 / parts)
    }
}
