//! Several sealed packets in one datagram, which then takes one trip through both kernels.
//!
//! They follow each other with nothing between them. In each but the last, the first byte gives the packet's length
//! in place of the format. The receiver puts the format back, so a wrong length only spoils a tag.

use std::ops::RangeInclusive;

use super::{DESTINATION_KEY_AT, HEADER_BYTES, NOT_GENEVE, SOURCE_KEY_AT, TUNNEL_FORMAT, WORDS_AT};

/// No path that IPv6 may use has to fragment it.
const MAX_SHARED_BYTES: usize = 1_232;

const FORMAT: u8 = NOT_GENEVE | TUNNEL_FORMAT;

/// The first bytes that stand for lengths. None is a format, or the version of Geneve.
const LENGTHS: RangeInclusive<u8> = 0x40..=0xbf;

/// The length that the first of those stands for. The shortest IPv4 packet has a longer frame.
const SHORTEST_BYTES: usize = HEADER_BYTES + 32;

/// A datagram that is being filled with packets for one agent.
#[derive(Default)]
pub struct SharedDatagram {
    bytes: Vec<u8>,
    /// Where its last packet begins.
    last: usize,
}

impl SharedDatagram {
    /// Whether another packet can follow one of this length.
    #[inline]
    pub fn can_lead(length: usize) -> bool {
        length_byte(length).is_some()
    }

    /// Whether the receiver's kernel gives this packet to the same worker as those that are here. A flow stays in order only then.
    #[inline]
    pub fn goes_with(&self, packet: &[u8]) -> bool {
        steering_key(&self.bytes) == steering_key(packet)
    }

    /// Adds the packet, unless there is no room or none can follow the last. An empty one takes any.
    #[inline]
    pub fn push(&mut self, packet: &[u8]) -> bool {
        let end = self.bytes.len();
        if end > 0 {
            let has_room = end + packet.len() <= MAX_SHARED_BYTES;
            let Some(byte) = length_byte(end - self.last).filter(|_| has_room) else {
                return false;
            };
            self.bytes[self.last] = byte;
        }
        self.last = end;
        self.bytes.extend_from_slice(packet);
        true
    }

    /// Gives `send` the datagram, and empties it. With one packet, it is just that packet.
    #[inline]
    pub fn take(&mut self, send: impl FnOnce(&[u8])) {
        send(&self.bytes);
        self.bytes.clear();
    }
}

/// The packets of a datagram, as they were sealed. One whose lengths do not add up is given whole, and fails to parse.
#[inline]
pub fn packets_in(datagram: &mut [u8]) -> impl Iterator<Item = &mut [u8]> {
    let is_shared = leading_bytes(datagram).is_some() && ends_with_a_packet(datagram);
    let mut rest = Some(datagram);
    std::iter::from_fn(move || {
        let all = rest.take()?;
        let Some(length) = leading_bytes(all).filter(|_| is_shared) else { return Some(all) };
        let (packet, more) = all.split_at_mut(length);
        (packet[0], rest) = (FORMAT, Some(more));
        Some(packet)
    })
}

fn ends_with_a_packet(mut rest: &[u8]) -> bool {
    while let Some(length) = leading_bytes(rest) {
        rest = rest.get(length..).unwrap_or_default();
    }
    rest.len() >= HEADER_BYTES && rest[0] == FORMAT
}

/// The length of the first packet, if it says that more follow.
#[inline]
fn leading_bytes(bytes: &[u8]) -> Option<usize> {
    let byte = bytes.first().filter(|it| LENGTHS.contains(it))?;
    Some(SHORTEST_BYTES + usize::from(byte - LENGTHS.start()))
}

#[inline]
fn length_byte(length: usize) -> Option<u8> {
    let above = u8::try_from(length.checked_sub(SHORTEST_BYTES)?).ok()?;
    LENGTHS.start().checked_add(above).filter(|it| LENGTHS.contains(it))
}

/// A gateway's packets are those for port 0.
#[inline]
fn steering_key(packet: &[u8]) -> [Option<&[u8; 4]>; 2] {
    let is_for_gateway = packet.get(WORDS_AT + 24..WORDS_AT + 32) == Some(&[0; 8]);
    let key_at = if is_for_gateway { SOURCE_KEY_AT } else { DESTINATION_KEY_AT };
    key_at.map(|at| packet.get(at..)?.first_chunk())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packet(length: usize) -> Vec<u8> {
        let mut packet = vec![length as u8; length];
        packet[0] = FORMAT;
        packet
    }

    /// The datagram with as many of these as it takes, and their number.
    fn share(packets: &[Vec<u8>]) -> (Vec<u8>, usize) {
        let (mut shared, mut datagram) = (SharedDatagram::default(), Vec::new());
        let count = packets.iter().take_while(|it| shared.push(it)).count();
        shared.take(|it| datagram.extend(it));
        (datagram, count)
    }

    fn split(datagram: &[u8]) -> Vec<Vec<u8>> {
        packets_in(&mut datagram.to_vec()).map(|it| it.to_vec()).collect()
    }

    #[test]
    fn packets_of_every_length_come_out_as_they_went_in() {
        for length in HEADER_BYTES..1_500 {
            let packets = [150, length, 247, 88].map(packet);
            let (datagram, count) = share(&packets);
            let expected = match length {
                120..=247 => 4,
                ..=1_082 => 2,
                _ => 1,
            };
            assert_eq!((count, split(&datagram)), (expected, packets[..expected].to_vec()));
        }
    }

    #[test]
    fn the_layout_is_fixed() {
        let (datagram, _) = share(&[120, 247, 300].map(packet));
        assert_eq!(
            (datagram.len(), [0, 120, 367].map(|at| datagram[at])),
            (667, [0x40, 0xbf, 0xc4])
        );
    }

    #[test]
    fn a_datagram_whose_lengths_do_not_add_up_stays_whole() {
        let (datagram, _) = share(&[150, 160, 88].map(packet));
        for cut in 0..datagram.len() {
            assert_eq!(split(&datagram[..cut]), [&datagram[..cut]]);
        }
    }

    #[test]
    fn only_packets_for_one_worker_go_together() {
        let between = |source: u8, destination: u8| {
            let mut packet = vec![0; 150];
            (packet[WORDS_AT + 15], packet[WORDS_AT + 31]) = (source, destination);
            packet
        };
        let go_together = |first: Vec<u8>, second: Vec<u8>| {
            let mut shared = SharedDatagram::default();
            shared.push(&first) && shared.goes_with(&second)
        };
        assert!(go_together(between(1, 3), between(2, 3)));
        assert!(!go_together(between(1, 3), between(1, 4)));
        assert!(go_together(between(1, 0), between(1, 0)));
        assert!(!go_together(between(1, 0), between(2, 0)));
    }
}
