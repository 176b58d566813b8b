//! Splitting a packet that is longer than the MTU, and putting it together again (RFC 791).

use std::collections::BTreeMap;

use foldhash::HashMap;

use super::{IP_BYTES, MTU, Segment, checksum, seal};
use crate::call::{Party, SECOND, Time};

const MORE: u16 = 0x2000;
const OFFSET: u16 = 0x1fff;
const FRAGMENT_BYTES: usize = (MTU as usize - IP_BYTES) / 8 * 8;
const TIMEOUT: Time = 2 * SECOND;

pub(crate) fn split(segment: &Segment) -> Vec<Vec<u8>> {
    let mut whole = Vec::new();
    segment.write(&mut whole);
    let (header, body) = whole.split_at(IP_BYTES);
    let fragment = |offset: usize| {
        let end = body.len().min(offset + FRAGMENT_BYTES);
        packet(
            header,
            &body[offset..end],
            (offset / 8) as u16 | if end < body.len() { MORE } else { 0 },
        )
    };
    (0..body.len()).step_by(FRAGMENT_BYTES).map(fragment).collect()
}

fn packet(header: &[u8], body: &[u8], flags_and_offset: u16) -> Vec<u8> {
    let mut packet = [header, body].concat();
    packet[2..4].copy_from_slice(&((IP_BYTES + body.len()) as u16).to_be_bytes());
    packet[6..8].copy_from_slice(&flags_and_offset.to_be_bytes());
    seal(&mut packet[..IP_BYTES], 10, 0);
    packet
}

/// A fragment with a damaged header is none, and is judged as any damaged packet.
pub(crate) fn is_fragment(packet: &[u8]) -> bool {
    packet.first_chunk::<IP_BYTES>().is_some_and(|header| {
        u16::from_be_bytes([header[6], header[7]]) & (MORE | OFFSET) != 0
            && checksum(header, 0) == 0
    })
}

struct Partial {
    since: Time,
    /// By offset.
    bodies: BTreeMap<usize, Vec<u8>>,
    /// Known once the last fragment has come.
    length: Option<usize>,
}

/// By receiver, source and identification.
#[derive(Default)]
pub(crate) struct Reassembly(HashMap<(Party, [u8; 4], [u8; 2]), Partial>);

impl Reassembly {
    /// Returns the packet, once it is whole. What is left of a lost packet can spoil a later one with
    /// the same identification, so one that cannot be read counts as lost and not as damaged.
    pub fn add(&mut self, receiver: Party, fragment: &[u8], now: Time) -> Option<Vec<u8>> {
        let (header, body) = fragment.split_first_chunk::<IP_BYTES>()?;
        let (words, key) = (header.as_chunks::<2>().0, header.as_chunks::<4>().0[3]);
        let (key, flags) = ((receiver, key, words[2]), u16::from_be_bytes(words[3]));
        let body = body.get(..usize::from(u16::from_be_bytes(words[1])).checked_sub(IP_BYTES)?)?;
        let offset = usize::from(flags & OFFSET) * 8;
        let partial = self.0.entry(key).or_insert(Partial {
            since: now,
            bodies: BTreeMap::new(),
            length: None,
        });
        partial.bodies.insert(offset, body.to_vec());
        partial.length = partial.length.or((flags & MORE == 0).then_some(offset + body.len()));
        if partial.bodies.values().map(Vec::len).sum::<usize>() < partial.length? {
            return None;
        }
        let body: Vec<u8> = self.0.remove(&key)?.bodies.into_values().flatten().collect();
        Some(packet(header, &body, 0)).filter(|whole| Segment::parse(whole).is_ok())
    }

    pub fn forget_old(&mut self, now: Time) {
        self.0.retain(|_, partial| now - partial.since < TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use meshgate_workload::Protocol;

    use super::*;
    use crate::packet::{LONGEST_ECHO_BYTES, Purpose, tests::sample};

    #[test]
    fn fragments_fit_the_mtu_and_come_together_in_any_order() {
        let mut segment = sample(Protocol::Udp, 0, LONGEST_ECHO_BYTES);
        segment.mark.purpose = Purpose::Echo;
        let (fragments, mut reassembly) = (split(&segment), Reassembly::default());
        assert!(fragments.iter().all(|it| is_fragment(it) && it.len() <= MTU.into()));
        let [a, b, whole] = [2, 0, 1].map(|nth| reassembly.add(Party::Vm(0), &fragments[nth], 0));
        assert_eq!((a, b, Segment::parse(&whole.unwrap())), (None, None, Ok(segment)));
    }
}
