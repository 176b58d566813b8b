//! SplitMix64, for spreading bits and for jitter. It is predictable, so it must make no secret.

const INCREMENT: u64 = 0x9e37_79b9_7f4a_7c15;

/// A small generator whose numbers follow from its seed.
#[derive(Clone, Debug)]
pub struct SplitMix(u64);

impl SplitMix {
    /// Any seed will do.
    pub fn new(seed: u64) -> Self {
        Self(seed)
    }

    /// The next number.
    pub fn next_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(INCREMENT);
        let x = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ x >> 31
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ports' ids are made with it, so it must never change.
    #[test]
    fn it_matches_the_reference_implementation() {
        let mut numbers = SplitMix::new(0);
        assert_eq!(numbers.next_u64(), 0xe220_a839_7b1d_cdaf);
        assert_eq!(numbers.next_u64(), 0x6e78_9e6a_a1b9_65f4);
    }
}
