//! No agent sends another two packets with the same lane, salt and sequence, under whatever key.
//!
//! It reads the header as `docs/internals/tunnel.md` describes it.

use std::collections::BTreeMap;

use super::{Verdict, require};
use crate::Coverage;

/// The sequences that each agent has used towards each other one, in order, by lane and salt.
#[derive(Default)]
pub struct Nonces(BTreeMap<(usize, usize, u8, [u8; 4]), Vec<u64>>);

impl Nonces {
    pub fn sent(
        &mut self,
        (from, to): (usize, usize),
        datagram: &[u8],
        coverage: &mut Coverage,
    ) -> Verdict {
        let (keys, lane) = (datagram[2] >> 4, datagram[2] & 0xf);
        let salt = [3, 4, 5, 6].map(|at| datagram[at]);
        let sequence = datagram[7..14].iter().fold(0, |high, &byte| high << 8 | u64::from(byte));
        let used = self.0.entry((from, to, lane, salt)).or_default();
        let place = used.partition_point(|&earlier| earlier < sequence);
        require!(
            used.get(place) != Some(&sequence),
            "nonce",
            "agent {from} sent agent {to} sequence {sequence} with salt {salt:x?} twice"
        );
        used.insert(place, sequence);
        if lane & 1 == 1 {
            coverage.count("packet of a dated session");
        }
        if keys != 0 {
            coverage.count("packet under a rotated key");
        }
        Ok(())
    }
}
