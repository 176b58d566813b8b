//! Splitting a packet that is longer than the MTU, and putting it together again (RFC 791 and 8200).

use std::{collections::BTreeMap, net::IpAddr};

use foldhash::HashMap;

use super::{IP_BYTES, MTU, Segment, checksum, ipv6, seal};
use crate::call::{Party, SECOND, Time};

const MORE: u16 = 0x2000;
const OFFSET: u16 = 0x1fff;
/// IPv6's header, and its fragment header.
const IPV6_BYTES: usize = ipv6::HEADER_BYTES + 8;
const TIMEOUT: Time = 2 * SECOND;

pub(crate) fn split(segment: &Segment, ends: Option<ipv6::Ends>) -> Vec<Vec<u8>> {
    let mut whole = Vec::new();
    segment.write(ends, &mut whole);
    let (kept, taken) =
        if segment.is_ipv6 { (ipv6::HEADER_BYTES, IPV6_BYTES) } else { (IP_BYTES, IP_BYTES) };
    let ((header, body), room) = (whole.split_at(kept), (usize::from(MTU) - taken) / 8 * 8);
    let fragment = |offset: usize| {
        let end = body.len().min(offset + room);
        let (part, more) = (&body[offset..end], u16::from(end < body.len()));
        if !segment.is_ipv6 {
            return packet(header, part, (offset / 8) as u16 | (more * MORE));
        }
        let [high, low] = (offset as u16 | more).to_be_bytes();
        let extension = [header[6], 0, high, low, 0, 0, header[2], header[3]];
        packet_v6(header, ipv6::FRAGMENT, &[&extension, part].concat())
    };
    (0..body.len()).step_by(room).map(fragment).collect()
}

fn packet(header: &[u8], body: &[u8], flags_and_offset: u16) -> Vec<u8> {
    let mut packet = [&header[..IP_BYTES], body].concat();
    packet[2..4].copy_from_slice(&((IP_BYTES + body.len()) as u16).to_be_bytes());
    packet[6..8].copy_from_slice(&flags_and_offset.to_be_bytes());
    seal(&mut packet[..IP_BYTES], 10, 0);
    packet
}

fn packet_v6(header: &[u8], next: u8, body: &[u8]) -> Vec<u8> {
    let mut packet = [&header[..ipv6::HEADER_BYTES], body].concat();
    packet[6] = next;
    ipv6::set_length(&mut packet);
    packet
}

struct Fragment<'a> {
    source: IpAddr,
    identification: u16,
    offset: usize,
    is_last: bool,
    body: &'a [u8],
}

impl<'a> Fragment<'a> {
    fn parse(packet: &'a [u8]) -> Option<Self> {
        let half = |at: usize| Some(u16::from_be_bytes(*packet.get(at..)?.first_chunk()?));
        Some(match ipv6::ends(packet) {
            Some([source, _]) => Self {
                source: source.into(),
                identification: half(46)?,
                offset: usize::from(half(42)? & !7),
                is_last: half(42)? & 1 == 0,
                body: packet.get(IPV6_BYTES..ipv6::HEADER_BYTES + usize::from(half(4)?))?,
            },
            None => Self {
                source: (*packet.get(12..)?.first_chunk::<4>()?).into(),
                identification: half(4)?,
                offset: usize::from(half(6)? & OFFSET) * 8,
                is_last: half(6)? & MORE == 0,
                body: packet.get(IP_BYTES..half(2)?.into())?,
            },
        })
    }
}

/// A fragment with a damaged header is none, and is judged as any damaged packet.
pub(crate) fn is_fragment(packet: &[u8]) -> bool {
    if ipv6::ends(packet).is_some() {
        return packet[6] == ipv6::FRAGMENT;
    }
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
pub(crate) struct Reassembly(HashMap<(Party, IpAddr, u16), Partial>);

impl Reassembly {
    /// Returns the packet, once it is whole. What is left of a lost packet can spoil a later one with
    /// the same identification, so one that cannot be read counts as lost and not as damaged.
    pub fn add(&mut self, receiver: Party, fragment: &[u8], now: Time) -> Option<Vec<u8>> {
        let Fragment { source, identification, offset, is_last, body } = Fragment::parse(fragment)?;
        let key = (receiver, source, identification);
        let partial = self.0.entry(key).or_insert(Partial {
            since: now,
            bodies: BTreeMap::new(),
            length: None,
        });
        partial.bodies.insert(offset, body.to_vec());
        partial.length = partial.length.or(is_last.then_some(offset + body.len()));
        if partial.bodies.values().map(Vec::len).sum::<usize>() < partial.length? {
            return None;
        }
        let body: Vec<u8> = self.0.remove(&key)?.bodies.into_values().flatten().collect();
        let whole = match source {
            IpAddr::V4(_) => packet(fragment, &body, 0),
            IpAddr::V6(_) => packet_v6(fragment, fragment[ipv6::HEADER_BYTES], &body),
        };
        Some(whole).filter(|whole| Segment::parse(whole).is_ok())
    }

    pub fn forget_old(&mut self, now: Time) {
        self.0.retain(|_, partial| now - partial.since < TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use meshgate_workload::{Protocol, outside_ipv6};

    use super::*;
    use crate::packet::{LONGEST_ECHO_BYTES, Purpose, tests::sample};

    #[test]
    fn fragments_fit_the_mtu_and_come_together_in_any_order() {
        let mut segment = sample(Protocol::Udp, 0, LONGEST_ECHO_BYTES);
        segment.mark.purpose = Purpose::Echo;
        let ends = [segment.source, segment.destination].map(|it| outside_ipv6(*it.ip()));
        for ends in [None, Some(ends)] {
            segment.is_ipv6 = ends.is_some();
            let (fragments, mut reassembly) = (split(&segment, ends), Reassembly::default());
            assert!(fragments.iter().all(|it| is_fragment(it) && it.len() <= MTU.into()));
            let [a, b, whole] =
                [2, 0, 1].map(|nth| reassembly.add(Party::Vm(0), &fragments[nth], 0));
            assert_eq!((a, b, Segment::parse(&whole.unwrap())), (None, None, Ok(segment)));
        }
    }
}
