//! IPv6's header (RFC 8200), and neighbour discovery (RFC 4861).

use std::net::Ipv6Addr;

use super::{
    FIRST_TTL, Flaw, ICMPV6, checksum,
    ethernet::{self, Mac},
    pseudo_header, seal,
};

pub(super) const HEADER_BYTES: usize = 40;
const ROUTING: u8 = 43;
pub(super) const FRAGMENT: u8 = 44;
const DESTINATION_OPTIONS: u8 = 60;

const ROUTER_ADVERTISEMENT: u8 = 134;
const SOLICITATION: u8 = 135;
const ADVERTISEMENT: u8 = 136;
const SOURCE_MAC_OPTION: u8 = 1;
const TARGET_MAC_OPTION: u8 = 2;
const PREFIX_OPTION: u8 = 3;
const SOLICITED_NODES: u128 = 0xff02 << 112 | 0x1_ff00_0000;

/// A packet's source and destination.
pub(crate) type Ends = [Ipv6Addr; 2];

/// `None` unless the packet is IPv6.
pub(crate) fn ends(packet: &[u8]) -> Option<Ends> {
    let header = packet.first_chunk::<HEADER_BYTES>().filter(|it| it[0] >> 4 == 6)?;
    Some([0, 1].map(|nth| header[8..].as_chunks::<16>().0[nth].into()))
}

/// Appends a header whose length is still to be [set](set_length).
pub(super) fn write_header(out: &mut Vec<u8>, next: u8, ends: Ends, [high, low]: [u8; 2]) {
    out.extend_from_slice(&[0x60, 0, high, low, 0, 0, next, FIRST_TTL]);
    out.extend_from_slice(ends.map(|it| it.octets()).as_flattened());
}

pub(super) fn set_length(packet: &mut [u8]) {
    let length = (packet.len() - HEADER_BYTES) as u16;
    packet[4..6].copy_from_slice(&length.to_be_bytes());
}

/// Appends a whole packet of ICMPv6.
pub(super) fn write_icmp(out: &mut Vec<u8>, ends: Ends, hop_limit: u8, message: &[u8]) {
    let start = out.len();
    write_header(out, ICMPV6, ends, [0, 1]);
    out.extend_from_slice(message);
    set_length(&mut out[start..]);
    let (header, message) = out[start..].split_at_mut(HEADER_BYTES);
    header[7] = hop_limit;
    seal(message, 2, pseudo_header(header, message.len()));
}

/// Spoils the packet that begins at `start`.
pub(super) fn spoil(flaw: Flaw, out: &mut Vec<u8>, start: usize) {
    let next = out[start + 6];
    let (kind, extension) = match flaw {
        Flaw::Version => return out[start] = 0x50,
        Flaw::TotalLength => return out[start + 4] += 1,
        Flaw::HeaderLength => (DESTINATION_OPTIONS, [next, 255, 1, 4, 0, 0, 0, 0]),
        // The header has no checksum, so this is a source route (RFC 5095) instead.
        Flaw::Checksum => (ROUTING, [next, 0, 0, 1, 0, 0, 0, 0]),
    };
    out[start + 6] = kind;
    out.splice(start + HEADER_BYTES..start + HEADER_BYTES, extension);
    set_length(&mut out[start..]);
}

/// Appends the frame that asks who has the second address.
pub(crate) fn write_solicitation(out: &mut Vec<u8>, mac: Mac, [own, wanted]: Ends) {
    let group = Ipv6Addr::from_bits(SOLICITED_NODES | wanted.to_bits() & 0xff_ffff);
    let [.., a, b, c, d] = group.octets();
    ethernet::write_header(out, [0x33, 0x33, a, b, c, d], mac, true);
    let parts: [&[u8]; _] =
        [&[SOLICITATION], &[0; 7], &wanted.octets(), &[SOURCE_MAC_OPTION, 1], &mac];
    write_icmp(out, [own, group], u8::MAX, &parts.concat());
}

/// What a host tells its guest about the link.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Advertisement {
    Neighbour { address: Ipv6Addr, mac: Mac },
    Router { prefix: Ipv6Addr },
}

impl Advertisement {
    /// `None` unless a real guest would accept it.
    pub fn parse(packet: &[u8]) -> Option<Self> {
        let (header, message) = packet.split_first_chunk::<HEADER_BYTES>()?;
        if header[6..8] != [ICMPV6, u8::MAX]
            || checksum(message, pseudo_header(header, message.len())) != 0
        {
            return None;
        }
        let address = |bytes: &[u8], at| Some((*bytes.get(at..)?.first_chunk::<16>()?).into());
        match *message.first()? {
            ADVERTISEMENT => Some(Self::Neighbour {
                address: address(message, 8)?,
                mac: *option(message.get(24..)?, TARGET_MAC_OPTION)?.last_chunk()?,
            }),
            ROUTER_ADVERTISEMENT => Some(Self::Router {
                prefix: address(option(message.get(16..)?, PREFIX_OPTION)?, 16)?,
            }),
            _ => None,
        }
    }
}

fn option(mut options: &[u8], kind: u8) -> Option<&[u8]> {
    loop {
        let (option, rest) = options.split_at_checked(8 * usize::from(*options.get(1)?))?;
        if *option.first()? == kind {
            return Some(option);
        }
        options = rest;
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// The address that a packet asks for, if it is a solicitation.
    pub fn solicited(packet: &[u8]) -> Option<Ipv6Addr> {
        ends(packet).filter(|_| (packet[6], packet[HEADER_BYTES]) == (ICMPV6, SOLICITATION))?;
        Some((*packet[HEADER_BYTES + 8..].first_chunk::<16>()?).into())
    }

    pub fn write_advertisement(out: &mut Vec<u8>, mac: Mac, ends: Ends) {
        let parts: [&[u8]; _] =
            [&[ADVERTISEMENT], &[0; 7], &ends[0].octets(), &[TARGET_MAC_OPTION, 1], &mac];
        write_icmp(out, ends, u8::MAX, &parts.concat());
    }
}
