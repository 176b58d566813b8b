//! Explicit congestion notification across the tunnel (RFC 6040).

use super::{ETHERNET_BYTES, IPV4_BYTES, be16, checksum::Sum, put16};

const MASK: u8 = 3;
const IP_CHECKSUM_AT: usize = 10;

/// The IP packet of an Ethernet frame, and whether that is IPv6.
#[inline]
fn packet_of(frame: &[u8]) -> Option<(&[u8], bool)> {
    let packet = frame.get(ETHERNET_BYTES..).filter(|it| it.len() >= IPV4_BYTES)?;
    match (be16(frame, ETHERNET_BYTES - 2), packet[0] >> 4) {
        (0x0800, 4) => Some((packet, false)),
        (0x86dd, 6) => Some((packet, true)),
        _ => None,
    }
}

/// The two bits of a frame's IP packet, which its datagram in the underlay gets too. Zero for any other frame.
#[inline]
pub fn of(frame: &[u8]) -> u8 {
    packet_of(frame).map_or(0, |(packet, is_ipv6)| packet[1] >> (4 * u8::from(is_ipv6)) & MASK)
}

/// Marks a frame's IP packet as having met congestion. Returns `false` if its sender would not understand that.
pub fn mark(frame: &mut [u8]) -> bool {
    let Some((_, is_ipv6)) = packet_of(frame).filter(|_| of(frame) != 0) else { return false };
    let packet = &mut frame[ETHERNET_BYTES..];
    let old = be16(packet, 0);
    packet[1] |= MASK << (4 * u8::from(is_ipv6));
    if !is_ipv6 {
        let change = Sum::default().replace(old, be16(packet, 0));
        put16(packet, IP_CHECKSUM_AT, change.word(!be16(packet, IP_CHECKSUM_AT)).checksum());
    }
    true
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use meshgate_model::Mac;

    use super::*;
    use crate::packet::{Ethernet, Ip, IpHeader, fill_checksum};

    #[test]
    fn only_a_packet_that_allows_it_is_marked_in_either_family() {
        for address in ["10.0.0.1", "fd00::1"].map(|it| it.parse::<IpAddr>().unwrap()) {
            for bits in 0..4 {
                let mut frame =
                    Ethernet::ip(Mac::default(), Mac::default(), address).to_bytes().to_vec();
                IpHeader { source: address, destination: address, protocol: 99, ttl: 9 }
                    .write(&mut frame, &[&[0; 8]]);
                frame[ETHERNET_BYTES + 1] |= if address.is_ipv4() { bits } else { bits << 4 };
                if address.is_ipv4() {
                    fill_checksum(&mut frame[ETHERNET_BYTES..][..IPV4_BYTES]);
                }
                assert_eq!((of(&frame), mark(&mut frame)), (bits, bits != 0));
                assert_eq!(of(&frame), if bits == 0 { 0 } else { MASK });
                let packet = &frame[ETHERNET_BYTES..];
                assert!(Ip::parse_bare(packet).is_ok());
                assert!(address.is_ipv6() || Sum::of(&packet[..IPV4_BYTES]).checksum() == 0);
            }
        }
    }
}
