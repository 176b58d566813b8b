//! Cuts the TCP or UDP that a guest has left to its device, which may be inside the guest's own tunnel.
//!
//! The virtio header says only where the transport header is. If that lies beyond the first IP header's
//! end, the packet is tunnelled, and the inner IP header is the one that ends there. What lies between,
//! such as VXLAN or Geneve with its options, and an Ethernet header, is copied as it is.

use super::{
    GSO_TCP, GSO_TCP_V6, GSO_UDP, NEEDS_CHECKSUM, TCP_CHECKSUM_AT, UDP_CHECKSUM_AT, VirtioHeader,
};
use crate::packet::{
    BadPacket, IPV4_BYTES, TCP_BYTES, TcpFlags, UDP_BYTES, be16, be32,
    checksum::{Sum, never_zero},
    fill_checksum, protocol, put16,
};

/// A guest chooses the segment size. This keeps one read from becoming 65,000 packets.
pub(super) const MAX_SEGMENTS: usize = 1024;

/// Every piece gets a copy of all the headers, so they must be short.
pub(super) const MAX_HEADER_BYTES: usize = 512;

const IPV6_BYTES: usize = 40;
const HOP_BY_HOP_OPTIONS: u8 = 0;
const DESTINATION_OPTIONS: u8 = 60;

/// The protocols that carry a tunnel, besides UDP.
const IPV4_IN_IP: u8 = 4;
const IPV6_IN_IP: u8 = 41;
const GRE: u8 = 47;

/// RFC 2784.
const GRE_HAS_CHECKSUM: u8 = 0x80;
const GRE_CHECKSUM_AT: usize = 4;

/// An IP header in the frame, with any options or extension headers.
#[derive(Clone, Copy, Debug)]
pub(super) struct IpHeader {
    pub at: usize,
    pub end: usize,
    pub is_ipv6: bool,
    pub protocol: u8,
}

/// Gives `each` the pieces of a frame whose first IP header is at `ip_at`.
pub(super) fn segment(
    virtio: VirtioHeader,
    frame: &[u8],
    ip_at: usize,
    scratch: &mut Vec<u8>,
    mut each: impl FnMut(&mut [u8]),
) -> Result<(), BadPacket> {
    let (outer, inner) = find_headers(virtio, frame, ip_at).ok_or(BadPacket::Field)?;
    let data_at = inner.end + transport_len(virtio, inner, frame).ok_or(BadPacket::Field)?;
    let (headers, data) = frame.split_at_checked(data_at).ok_or(BadPacket::Truncated)?;
    let step = usize::from(virtio.segment_len);
    if headers.len() > MAX_HEADER_BYTES || !(1..=step * MAX_SEGMENTS).contains(&data.len()) {
        return Err(BadPacket::Field);
    }
    for (index, piece) in data.chunks(step).enumerate() {
        scratch.clear();
        scratch.extend_from_slice(headers);
        scratch.extend_from_slice(piece);
        // From the inside out, since a tunnel's checksum covers the rest.
        if inner.protocol == protocol::TCP {
            advance_tcp(&mut scratch[inner.end..], index * step, (index + 1) * step >= data.len());
        }
        inner.finish_transport(scratch);
        inner.finish(scratch, index);
        if let Some(outer) = outer {
            outer.finish_tunnel(scratch);
            outer.finish(scratch, index);
        }
        each(scratch);
    }
    Ok(())
}

/// The tunnel's IP header, if there is one, and that of the transport.
fn find_headers(
    virtio: VirtioHeader,
    frame: &[u8],
    ip_at: usize,
) -> Option<(Option<IpHeader>, IpHeader)> {
    let (first, transport_at) = (IpHeader::parse(frame, ip_at)?, usize::from(virtio.checksum_from));
    if virtio.flags & NEEDS_CHECKSUM == 0 || transport_at <= first.end {
        return Some((None, first));
    }
    let tunnel_len = match first.protocol {
        IPV4_IN_IP | IPV6_IN_IP => 0,
        GRE if frame.get(first.end)? & GRE_HAS_CHECKSUM == 0 => GRE_CHECKSUM_AT,
        GRE => GRE_CHECKSUM_AT + 4,
        protocol::UDP => UDP_BYTES,
        _ => return None,
    };
    let places = (first.end + tunnel_len..transport_at.min(MAX_HEADER_BYTES)).rev();
    let inner =
        places.filter_map(|at| IpHeader::parse(frame, at)).find(|it| it.end == transport_at);
    Some((Some(first), inner?))
}

/// The length of the transport header, if it is of the kind that the guest has named.
fn transport_len(virtio: VirtioHeader, ip: IpHeader, frame: &[u8]) -> Option<usize> {
    match (virtio.gso, ip.protocol, ip.is_ipv6) {
        (GSO_TCP, protocol::TCP, false) | (GSO_TCP_V6, protocol::TCP, true) => {
            Some(usize::from(frame.get(ip.end + 12)? >> 4) * 4).filter(|&it| it >= TCP_BYTES)
        }
        (GSO_UDP, protocol::UDP, _) => Some(UDP_BYTES),
        _ => None,
    }
}

/// Makes a copy of the whole's TCP header fit the piece that starts at `offset`.
pub(super) fn advance_tcp(tcp: &mut [u8], offset: usize, is_last: bool) {
    let sequence = be32(tcp, 4).wrapping_add(offset as u32);
    tcp[4..8].copy_from_slice(&sequence.to_be_bytes());
    if offset != 0 {
        tcp[13] &= !TcpFlags::CWR.0;
    }
    if !is_last {
        tcp[13] &= !(TcpFlags::FIN | TcpFlags::PSH).0;
    }
}

impl IpHeader {
    /// The header at this place, if it is that of a whole packet which ends with the frame.
    pub fn parse(frame: &[u8], at: usize) -> Option<Self> {
        let packet = frame.get(at..).filter(|it| it.len() >= IPV4_BYTES)?;
        // BIG TCP writes zero for a length that does not fit.
        let has_length = |at, length: usize| be16(packet, at) == u16::try_from(length).unwrap_or(0);
        match packet[0] {
            0x45..=0x4f if has_length(2, packet.len()) => {
                let header = packet.get(..usize::from(packet[0] & 0xf) * 4)?;
                let is_whole = be16(header, 6) & 0x3fff == 0;
                let it = Self { at, end: at + header.len(), is_ipv6: false, protocol: header[9] };
                (is_whole && Sum::of(header).checksum() == 0).then_some(it)
            }
            0x60..=0x6f
                if packet.len().checked_sub(IPV6_BYTES).is_some_and(|it| has_length(4, it)) =>
            {
                let (mut end, mut protocol) = (at + IPV6_BYTES, packet[6]);
                while matches!(protocol, HOP_BY_HOP_OPTIONS | DESTINATION_OPTIONS) {
                    let &[next, length] = frame.get(end..)?.first_chunk()?;
                    (end, protocol) = (end + 8 + 8 * usize::from(length), next);
                    if end > MAX_HEADER_BYTES {
                        return None;
                    }
                }
                Some(Self { at, end, is_ipv6: true, protocol })
            }
            _ => None,
        }
    }

    /// Makes the header fit the piece with this `index`.
    pub fn finish(self, piece: &mut [u8], index: usize) {
        self.describe(piece, piece.len(), index);
    }

    /// The same for a piece of that length, of which only the `headers` are at hand.
    pub fn describe(self, headers: &mut [u8], piece_len: usize, index: usize) {
        let (header, length) = (&mut headers[self.at..self.end], piece_len - self.at);
        if self.is_ipv6 {
            put16(header, 4, (length - IPV6_BYTES) as u16);
        } else {
            put16(header, 2, length as u16);
            put16(header, 4, be16(header, 4).wrapping_add(index as u16));
            fill_checksum(header);
        }
    }

    /// Sets the length and the checksum of the TCP or UDP that follows it.
    pub fn finish_transport(self, piece: &mut [u8]) {
        let (pseudo, transport) = (self.pseudo_header(piece, piece.len()), &mut piece[self.end..]);
        let (length, is_udp) = (transport.len() as u16, self.protocol == protocol::UDP);
        let checksum_at = if is_udp { UDP_CHECKSUM_AT } else { TCP_CHECKSUM_AT };
        if is_udp {
            put16(transport, 4, length);
        }
        put16(transport, checksum_at, 0);
        put16(transport, checksum_at, never_zero(pseudo.bytes(transport).checksum()));
    }

    pub fn pseudo_header(self, headers: &[u8], piece_len: usize) -> Sum {
        let header = &headers[self.at..];
        let addresses = if self.is_ipv6 { &header[8..IPV6_BYTES] } else { &header[12..IPV4_BYTES] };
        Sum::of(addresses).word(self.protocol.into()).word((piece_len - self.end) as u16)
    }

    /// The same for a tunnel, which may do without a checksum.
    fn finish_tunnel(self, piece: &mut [u8]) {
        let tunnel = &mut piece[self.end..];
        match self.protocol {
            protocol::UDP if be16(tunnel, UDP_CHECKSUM_AT) != 0 => self.finish_transport(piece),
            protocol::UDP => put16(tunnel, 4, tunnel.len() as u16),
            GRE if tunnel[0] & GRE_HAS_CHECKSUM != 0 => {
                put16(tunnel, GRE_CHECKSUM_AT, 0);
                put16(tunnel, GRE_CHECKSUM_AT, Sum::of(tunnel).checksum());
            }
            _ => {}
        }
    }
}
