//! Proves that a broadcast on a wire is a group member's.
//!
//! Anyone on a wire can use a member's addresses. So the member's host also tunnels a copy to each port that admits
//! the frame only by a remote group. Such a port gets the frame when both copies have come. A copy from the
//! tunnel is never enough, since the rules of a moment earlier or later may admit the wire's by itself.

use std::hash::{Hash, Hasher};

use meshgate_model::ObjectRef;
use siphasher::sip::SipHasher13;

use crate::{fragments::FragmentTable, host::view::Frame, time::Time};

/// With more, the tenant that has the most loses its oldest.
const MAX_FRAMES: usize = 8_192;

#[derive(Clone, Copy)]
pub enum Medium {
    Wire = -1,
    Tunnel = 1,
}

pub struct Proofs {
    seed: u64,
    /// For a port and the digest of a frame, how many more copies the tunnel has brought than the wire.
    balances: FragmentTable<(ObjectRef, u64), i8, MAX_FRAMES>,
}

impl Proofs {
    pub fn new(seed: u64) -> Self {
        Self { seed, balances: FragmentTable::default() }
    }

    /// Counts one copy, and returns whether it completes a pair.
    pub fn pair(&mut self, port: ObjectRef, medium: Medium, frame: &Frame, now: Time) -> bool {
        let mut hasher = SipHasher13::new_with_keys(self.seed, !self.seed);
        (frame.link.map(|it| it.to_bytes()), frame.payload()).hash(&mut hasher);
        let (key, step) = ((port, hasher.finish()), medium as i8);
        let before = self.balances.get(key, now).unwrap_or(0);
        self.balances.insert(port.tenant, key, before.saturating_add(step), now);
        before.signum() == -step
    }
}

#[cfg(test)]
mod tests {
    use super::{Medium::*, *};

    #[test]
    fn a_frame_passes_once_for_each_pair_of_equal_copies() {
        let mut proofs = Proofs::new(1);
        let copies =
            [(Wire, 1), (Wire, 1), (Tunnel, 2), (Tunnel, 1), (Tunnel, 1), (Tunnel, 1), (Wire, 2)];
        let passes = copies.map(|(medium, byte)| {
            proofs.pair(ObjectRef::default(), medium, &Frame::parse(&mut [byte; 60]), Time::ZERO)
        });
        assert_eq!(passes, [false, false, false, true, true, false, true]);
    }
}
