//! Knows the broadcasts that a bond, or a switch that reflects, hands back to their own host.
//!
//! A source MAC does not show that, unless it is a port's own: two VRRP masters send from the same one, and must hear each other.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use meshgate_model::TenantId;

use crate::{fragments::FragmentTable, tables::Wire, time::Time};

/// With more, the tenant that has the most loses its oldest.
const MAX_FRAMES: usize = 8_192;

pub struct Echoes {
    hasher: FixedState,
    sent: FragmentTable<(Wire, u64), (), MAX_FRAMES>,
}

impl Echoes {
    pub fn new(seed: u64) -> Self {
        Self { hasher: FixedState::with_seed(seed), sent: FragmentTable::default() }
    }

    pub fn note(&mut self, tenant: TenantId, wire: Wire, frame: &[u8], now: Time) {
        self.sent.insert(tenant, (wire, self.digest(frame)), (), now);
    }

    pub fn has(&self, wire: Wire, frame: &[u8], now: Time) -> bool {
        self.sent.get((wire, self.digest(frame)), now).is_some()
    }

    /// A short frame comes back padded with zeros.
    fn digest(&self, frame: &[u8]) -> u64 {
        let end = frame.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        self.hasher.hash_one(&frame[..end])
    }
}
