//! Random numbers from a seed.

use std::cell::Cell;

use siphasher::sip128::SipHasher24;

/// A stream that nobody can predict without its seed: SipHash in counter mode.
pub struct Chance {
    hasher: SipHasher24,
    drawn: Cell<u64>,
}

impl Chance {
    /// Tenants' secrets come from this, so a real server must seed it from the operating system.
    pub fn new(seed: [u8; 16]) -> Self {
        Self { hasher: SipHasher24::new_with_key(&seed), drawn: Cell::new(0) }
    }

    pub(crate) fn draw_u64(&self) -> u64 {
        self.draw() as u64
    }

    pub(crate) fn draw(&self) -> u128 {
        let count = self.drawn.replace(self.drawn.get() + 1);
        self.hasher.hash(&count.to_le_bytes()).as_u128()
    }
}
