//! IPv4, RFC 791.

use std::net::Ipv4Addr;

use super::{
    BadPacket, Ip, Transport, Tuple, array, be16, checksum::Sum, protocol, put16, transport::Layout,
};

/// The bytes of an IPv4 header without options.
pub const IPV4_BYTES: usize = 20;

const DONT_FRAGMENT: u16 = 0x4000;
const MORE_FRAGMENTS: u16 = 0x2000;

const END_OF_OPTIONS: u8 = 0;
const NO_OPERATION: u8 = 1;
const LOOSE_SOURCE_ROUTE: u8 = 131;
const STRICT_SOURCE_ROUTE: u8 = 137;

/// A checked IPv4 packet over `&[u8]`, or over `&mut [u8]` to rewrite it in place.
#[derive(Clone, Copy, Debug)]
// It begins as `Ipv6` does, so that `Ip` reads and copies these fields without asking which it is.
#[repr(C)]
pub struct Ipv4<B> {
    pub(super) buffer: B,
    pub(super) transport: Transport,
    length: u16,
    /// Several stages ask for them, so they are read once.
    pub(super) ports: [u16; 2],
}

/// A piece of a datagram. The pieces share source, destination, protocol and identification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragment {
    /// Where its payload belongs, in bytes. Only the piece at zero has ports.
    pub offset: usize,
    /// Whether a piece follows it.
    pub more: bool,
}

impl<B: AsRef<[u8]>> Ipv4<B> {
    /// Checks the IP header, its checksum, and the transport header. Padding is ignored.
    /// Transport checksums are left to the endpoints.
    pub fn parse(buffer: B) -> Result<Self, BadPacket> {
        let bytes = buffer.as_ref();
        let header_len = check_header(bytes)?;
        let length = usize::from(be16(bytes, 2));
        if length < header_len || fragment_offset(bytes) + length > usize::from(u16::MAX) {
            return Err(BadPacket::Field);
        }
        let packet = bytes.get(..length).ok_or(BadPacket::Truncated)?;
        if Sum::of_header(&packet[..header_len]).checksum() != 0 {
            return Err(BadPacket::Checksum);
        }
        let layout = layout(packet);
        let (transport, ports) = (Transport::parse(packet, layout)?, layout.read_ports(packet));
        Ok(Self { buffer, length: length as u16, ports, transport })
    }

    /// The same packet, read-only.
    pub fn view(&self) -> Ipv4<&[u8]> {
        let Self { length, ports, transport, .. } = *self;
        Ipv4 { buffer: self.buffer.as_ref(), length, ports, transport }
    }

    /// Without options. Its fields need no further check of bounds.
    #[inline]
    fn header(&self) -> &[u8] {
        &self.buffer.as_ref()[..IPV4_BYTES]
    }

    /// The whole packet, without any padding that followed it.
    pub fn bytes(&self) -> &[u8] {
        &self.buffer.as_ref()[..self.length.into()]
    }

    /// The bytes of the IP header, options included.
    pub fn header_len(&self) -> usize {
        header_len(self.header())
    }

    /// What follows the IP header.
    pub fn payload(&self) -> &[u8] {
        &self.bytes()[self.header_len()..]
    }

    /// What follows the transport header.
    pub fn transport_payload(&self) -> &[u8] {
        &self.payload()[self.transport.header_len()..]
    }

    /// What it carries.
    pub fn transport(&self) -> Transport {
        self.transport
    }

    /// Its own addresses and ports.
    #[inline]
    pub fn tuple(&self) -> Tuple {
        tuple(self.header(), self.ports)
    }

    /// For an ICMP error, the tuple of the packet that caused it, which travelled the other way.
    pub fn quoted(&self) -> Option<Tuple> {
        let Transport::IcmpError { .. } = self.transport else { return None };
        let quote = self.transport_payload();
        Some(tuple(quote, layout(quote).read_ports(quote)))
    }

    /// The source address.
    pub fn source(&self) -> Ipv4Addr {
        array::<4>(self.header(), 12).into()
    }

    /// The destination address.
    pub fn destination(&self) -> Ipv4Addr {
        array::<4>(self.header(), 16).into()
    }

    /// The IP protocol number.
    pub fn protocol(&self) -> u8 {
        self.header()[9]
    }

    /// The time to live.
    pub fn ttl(&self) -> u8 {
        self.header()[8]
    }

    /// The number that the fragments of one datagram share.
    pub fn identification(&self) -> u16 {
        be16(self.header(), 4)
    }

    /// Whether a router must refuse it rather than split it.
    pub fn dont_fragment(&self) -> bool {
        be16(self.header(), 6) & DONT_FRAGMENT != 0
    }

    /// Whether its options choose its path, or cannot be read and so might.
    pub fn has_source_route(&self) -> bool {
        let mut options = &self.bytes()[IPV4_BYTES..self.header_len()];
        loop {
            options = match *options {
                [] | [END_OF_OPTIONS, ..] => return false,
                [NO_OPERATION, ..] => &options[1..],
                [LOOSE_SOURCE_ROUTE | STRICT_SOURCE_ROUTE, ..] => return true,
                [_, length @ 2..=u8::MAX, ..] if options.len() >= length.into() => {
                    &options[length.into()..]
                }
                _ => return true,
            };
        }
    }

    /// See [`Ip::has_bad_checksum`].
    pub fn has_bad_checksum(&self) -> bool {
        Ip::V4(self.view()).has_bad_checksum()
    }

    /// Which piece it is, unless it is whole.
    pub fn fragment(&self) -> Option<Fragment> {
        let (offset, more) = (fragment_offset(self.header()), more_fragments(self.header()));
        (offset != 0 || more).then_some(Fragment { offset, more })
    }

    /// Splits it as a router does. `each` gets a header and a payload, together within `mtu`.
    /// Options are left out of the pieces.
    pub fn split(&self, mtu: usize, mut each: impl FnMut(&[u8; IPV4_BYTES], &[u8])) {
        let step = (mtu.saturating_sub(IPV4_BYTES) & !7).max(8);
        let outer = self.fragment().unwrap_or(Fragment { offset: 0, more: false });
        for (index, piece) in self.payload().chunks(step).enumerate() {
            let more = outer.more || (index + 1) * step < self.payload().len();
            let offset = ((outer.offset + index * step) / 8) as u16;
            let mut header = array::<IPV4_BYTES>(self.bytes(), 0);
            header[0] = 0x45;
            put16(&mut header, 2, (IPV4_BYTES + piece.len()) as u16);
            put16(&mut header, 6, offset | if more { MORE_FRAGMENTS } else { 0 });
            fill_checksum(&mut header);
            each(&header, piece);
        }
    }
}

/// The header of a packet that Meshgate itself makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the RFC's own names")]
pub struct Ipv4Header {
    pub source: Ipv4Addr,
    pub destination: Ipv4Addr,
    pub protocol: u8,
    pub ttl: u8,
}

impl Ipv4Header {
    /// The header on the wire, for a payload that fits in a packet.
    pub fn to_bytes(self, payload_len: usize) -> [u8; IPV4_BYTES] {
        let mut header = [0; IPV4_BYTES];
        header[0] = 0x45;
        put16(&mut header, 2, (IPV4_BYTES + payload_len) as u16);
        // Only a packet that is never split may leave its identification at zero (RFC 6864).
        put16(&mut header, 6, DONT_FRAGMENT);
        header[8] = self.ttl;
        header[9] = self.protocol;
        header[12..16].copy_from_slice(&self.source.octets());
        header[16..].copy_from_slice(&self.destination.octets());
        fill_checksum(&mut header);
        header
    }
}

/// Sets the checksum of exactly one IP header.
pub(crate) fn fill_checksum(header: &mut [u8]) {
    put16(header, 10, 0);
    put16(header, 10, Sum::of(header).checksum());
}

/// Checks that `bytes` start with a whole IPv4 header, and gives its length.
pub(super) fn check_header(bytes: &[u8]) -> Result<usize, BadPacket> {
    match bytes.first() {
        Some(0x45..=0x4f) if header_len(bytes) <= bytes.len() => Ok(header_len(bytes)),
        Some(0x45..=0x4f) | None => Err(BadPacket::Truncated),
        Some(_) => Err(BadPacket::Field),
    }
}

#[inline]
pub(super) fn layout(packet: &[u8]) -> Layout {
    let fragment = Fragment { offset: fragment_offset(packet), more: more_fragments(packet) };
    Layout { protocol: packet[9], at: header_len(packet), fragment, icmp: protocol::ICMP }
}

#[inline]
fn tuple(header: &[u8], [source_port, destination_port]: [u16; 2]) -> Tuple {
    let (source, destination) = (array::<4>(header, 12).into(), array::<4>(header, 16).into());
    Tuple { protocol: header[9], source, source_port, destination, destination_port }
}

#[inline]
fn header_len(packet: &[u8]) -> usize {
    usize::from(packet[0] & 0xf) * 4
}

#[inline]
fn fragment_offset(packet: &[u8]) -> usize {
    usize::from(be16(packet, 6) & 0x1fff) * 8
}

#[inline]
fn more_fragments(packet: &[u8]) -> bool {
    be16(packet, 6) & MORE_FRAGMENTS != 0
}
