//! Ethernet, and ARP (RFC 826).

use std::net::Ipv4Addr;

use super::ipv6::Advertisement;

pub(crate) type Mac = [u8; 6];

const IPV4: [u8; 2] = [0x08, 0x00];
const IPV6: [u8; 2] = [0x86, 0xdd];
const ARP: [u8; 2] = [0x08, 0x06];
const RARP: [u8; 2] = [0x80, 0x35];
/// Ethernet and IPv4 with their lengths, and the high byte of the operation.
const ARP_PREAMBLE: [u8; 7] = [0, 1, 0x08, 0, 6, 4, 0];
const ARP_REQUEST: u8 = 1;
const ARP_REPLY: u8 = 2;
const RARP_REQUEST: u8 = 3;

/// What a guest makes of a frame.
pub(crate) enum Frame<'a> {
    Ip {
        to: Mac,
        packet: &'a [u8],
    },
    /// A reply, or a gratuitous request (RFC 5227), by which a host corrects a guest's cache.
    ArpReply {
        address: Ipv4Addr,
        mac: Mac,
    },
    ArpProbe {
        address: Ipv4Addr,
    },
    Advertisement(Advertisement),
}

impl<'a> Frame<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (&to, rest) = bytes.split_first_chunk()?;
        let (&kind, body) = rest.get(size_of::<Mac>()..)?.split_first_chunk()?;
        if kind == IPV4 {
            return Some(Self::Ip { to, packet: body });
        } else if kind == IPV6 {
            return Some(
                Advertisement::parse(body)
                    .map_or(Self::Ip { to, packet: body }, Self::Advertisement),
            );
        }
        let body = body.strip_prefix(&ARP_PREAMBLE)?;
        if let (ARP, &[ARP_REQUEST, _, _, _, _, _, _, 0, 0, 0, 0, .., a, b, c, d]) = (kind, body) {
            return Some(Self::ArpProbe { address: Ipv4Addr::new(a, b, c, d) });
        }
        let (&operation, sender) = body.split_first()?;
        let (&mac, rest) = sender.split_first_chunk()?;
        let address = *rest.first_chunk::<4>()?;
        let is_gratuitous = operation == ARP_REQUEST && rest.get(10..14) == Some(&address);
        (kind == ARP && (operation == ARP_REPLY || is_gratuitous))
            .then_some(Self::ArpReply { address: address.into(), mac })
    }
}

/// The header in front of an IP packet.
pub(crate) fn write_header(out: &mut Vec<u8>, to: Mac, from: Mac, is_ipv6: bool) {
    out.extend_from_slice([to, from].as_flattened());
    out.extend_from_slice(if is_ipv6 { &IPV6 } else { &IPV4 });
}

pub(crate) fn write_arp_request(out: &mut Vec<u8>, mac: Mac, address: Ipv4Addr, wanted: Ipv4Addr) {
    let (address, wanted) = (address.octets(), wanted.octets());
    let (everyone, unknown) = ([0xff; 6], [0; 6]);
    let parts: [&[u8]; _] =
        [&everyone, &mac, &ARP, &ARP_PREAMBLE, &[ARP_REQUEST], &mac, &address, &unknown, &wanted];
    parts.iter().for_each(|part| out.extend_from_slice(part));
}

/// What QEMU sends for a guest that has just been migrated: a broadcast RARP request, padded to
/// Ethernet's 60 bytes.
pub(crate) fn write_announcement(out: &mut Vec<u8>, mac: Mac) {
    let (everyone, unknown, padding) = ([0xff; 6], [0; 4], [0; 18]);
    let parts: [&[u8]; _] =
        [&everyone, &mac, &RARP, &ARP_PREAMBLE, &[RARP_REQUEST], &mac, &unknown, &mac, &unknown];
    parts.iter().for_each(|part| out.extend_from_slice(part));
    out.extend_from_slice(&padding);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guest_learns_from_a_gratuitous_request_and_from_no_other() {
        let (router, other) = (Ipv4Addr::new(10, 0, 0, 1), Ipv4Addr::new(10, 0, 0, 2));
        let teaches = |wanted| {
            let mut frame = Vec::new();
            write_arp_request(&mut frame, [2; 6], router, wanted);
            matches!(Frame::parse(&frame), Some(Frame::ArpReply { address, mac }) if (address, mac) == (router, [2; 6]))
        };
        assert_eq!([router, other].map(teaches), [true, false]);
    }
}
