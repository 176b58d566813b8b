//! The lives that have used a flow. A boot keeps the last life's flows, and a packet of that may come late.

use meshgate_model::{Life, SplitMix};

/// A flow of three lives then seems to be another's once in 3,000 times, and one of ten once in 20.
const BITS_PER_LIFE: u32 = 6;

/// A Bloom filter. To report a flow to the wrong life may cost a dispute, but to omit one would be a wrong answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lives {
    /// Inverted, so that zero is anybody's.
    pub unused_bits: u64,
}

impl Lives {
    pub fn of(life: Life) -> Self {
        let hash = SplitMix::new(life.0.into()).next_u64();
        let bits = (0..BITS_PER_LIFE).fold(0, |bits, at| bits | 1 << (hash >> (6 * at) & 63));
        if life == Life::UNNAMED { Self::default() } else { Self { unused_bits: !bits } }
    }

    pub fn with(self, other: Self) -> Self {
        Self { unused_bits: self.unused_bits & other.unused_bits }
    }

    /// A guest that has no life by name may have had any.
    pub fn may_include(self, life: Life) -> bool {
        !life.is_known() || self.with(Self::of(life)) == self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flow_of_many_lives_is_reported_to_each_of_them_and_to_few_others() {
        let lives = (1..=5).map(|it| Lives::of(Life(it))).reduce(Lives::with).unwrap();
        let told = Vec::from_iter((1..1_000).filter(|&it| lives.may_include(Life(it))));
        assert!(told.starts_with(&[1, 2, 3, 4, 5]) && told.len() < 20, "{told:?}");
        assert!(lives.may_include(Life::UNKNOWN));
        assert!(lives.with(Lives::of(Life::UNNAMED)).may_include(Life(6)));
    }
}
