//! Positions in history. Each carries the store's epoch in its top bits, so that a restore from
//! backup moves it forwards although the store's own counters went back.

use std::fmt;

use crate::number::number;

const NUMBER_BITS: u32 = 40;
const NUMBER_MASK: u64 = (1 << NUMBER_BITS) - 1;

number! {
    /// One life of the store. A new store is in epoch 0, and each restore starts a higher one.
    Epoch(u32)
}

impl Epoch {
    /// The highest epoch that fits in a version.
    pub const MAX: Self = Self((1 << (64 - NUMBER_BITS)) - 1);

    pub(crate) const fn stamp(self, number: u64) -> u64 {
        (self.0 as u64) << NUMBER_BITS | number & NUMBER_MASK
    }
}

macro_rules! position {
    ($(#[$doc:meta])* $name:ident) => {
        number! { $(#[$doc])* $name(u64) }

        impl $name {
            /// Before anything happened.
            pub const ZERO: Self = Self(0);

            /// The `number`th position of an epoch.
            pub const fn new(epoch: Epoch, number: u64) -> Self {
                Self(epoch.stamp(number))
            }

            /// The life of the store that this belongs to.
            pub const fn epoch(self) -> Epoch {
                Epoch((self.0 >> NUMBER_BITS) as u32)
            }

            /// The position within the epoch.
            pub const fn number(self) -> u64 {
                self.0 & NUMBER_MASK
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}.{}", self.epoch().0, self.number())
            }
        }
    };
}

position! {
    /// A position in one tenant's history. Within an epoch the numbers are consecutive.
    Version
}

position! {
    /// A position in the whole store's history: etcd's revision, with the epoch.
    Revision
}

impl Revision {
    /// How many revisions of this one's epoch come after `earlier`.
    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.max(Self::new(self.epoch(), 0)).0)
    }
}

impl Version {
    /// The version that a change made in `epoch` takes a tenant to.
    pub fn next(self, epoch: Epoch) -> Self {
        Self::new(epoch.max(self.epoch()), self.number() + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restored_store_is_ahead_of_all_that_it_forgot() {
        let forgotten = Version::new(Epoch(0), 1_000_000);
        let backed_up = Version::new(Epoch(0), 5);
        assert!(backed_up.next(Epoch(1)) > forgotten);
        assert_eq!(backed_up.next(Epoch(1)).to_string(), "1.6");
    }
}
