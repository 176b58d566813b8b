//! Which releases can work together, and when a new feature may be used.

use std::fmt;

use meshgate_schema::Schema;

/// A level of what records and messages may hold.
///
/// An optional field needs no new level, because older readers keep or skip it. Raise
/// [`Formats::SUPPORTED`] for anything that an older process must not ignore, such as a new kind
/// of object that hosts enforce. The API refuses such a feature until every process supports it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Schema)]
pub struct Format(pub u16);

impl Format {
    /// That of release 0.1.0.
    pub const FIRST: Self = Self(1);
    /// That of release 0.2.0.
    pub const SECOND: Self = Self(2);
    /// That of release 0.3.0.
    pub const THIRD: Self = Self(3);
    /// That of release 0.4.0.
    pub const FOURTH: Self = Self(4);
    /// That of release 0.5.0.
    pub const FIFTH: Self = Self(5);
    /// That of release 0.6.0.
    pub const SIXTH: Self = Self(6);
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The formats that one process can speak.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Formats {
    /// It cannot work with a peer that knows only older ones.
    #[schema(1)]
    pub oldest: Format,
    /// It supports every feature up to this one.
    #[schema(2)]
    pub newest: Format,
}

impl Formats {
    /// This release's. The range must overlap that of the release before.
    pub const SUPPORTED: Self = Self { oldest: Format::FOURTH, newest: Format::SIXTH };

    /// The newest format that both can speak.
    pub fn negotiate(self, peer: Self) -> Option<Format> {
        Some(self.newest.min(peer.newest)).filter(|&format| format >= self.oldest.max(peer.oldest))
    }
}

impl fmt::Display for Formats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} to {}", self.oldest, self.newest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peers_agree_on_the_newest_format_that_both_speak() {
        let range = |(oldest, newest)| Formats { oldest: Format(oldest), newest: Format(newest) };
        for (own, peer, agreed) in [
            ((1, 1), (1, 1), Some(1)),
            ((1, 1), (1, 2), Some(1)),
            ((1, 3), (2, 4), Some(3)),
            ((1, 1), (2, 3), None),
            ((1, 3), (3, 2), None),
        ] {
            assert_eq!(range(own).negotiate(range(peer)), agreed.map(Format));
            assert_eq!(range(peer).negotiate(range(own)), agreed.map(Format));
        }
    }
}
