//! IPv6, RFC 8200.
//!
//! A firewall must read the same transport header as the receiver will. So the whole chain of extension
//! headers must be in the first fragment (RFC 7112), and no later fragment may reach back into it.

use std::net::Ipv6Addr;

use super::{
    BadPacket, Fragment, TCP_BYTES, Transport, Tuple, UDP_BYTES, array, be16, be32, icmpv6,
    protocol, transport::Layout,
};

/// The bytes of the fixed header.
pub const IPV6_BYTES: usize = 40;

/// Every link that carries IPv6 takes packets of this many bytes.
pub const IPV6_MIN_MTU: u16 = 1280;

/// A packet with more bytes of extension headers is refused.
const MAX_EXTENSION_BYTES: usize = 256;

const HOP_BY_HOP: u8 = 0;
const ROUTING: u8 = 43;
const FRAGMENT: u8 = 44;
const AUTHENTICATION: u8 = 51;
const DESTINATION_OPTIONS: u8 = 60;

/// A checked IPv6 packet over `&[u8]`, or over `&mut [u8]` to rewrite it in place.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Ipv6<B> {
    pub(super) buffer: B,
    pub(super) transport: Transport,
    pub(super) payload_len: u16,
    pub(super) ports: [u16; 2],
    pub(super) chain: Chain,
}

/// What the extension headers come to.
#[derive(Clone, Copy, Debug)]
pub(super) struct Chain {
    /// Where they end, and what begins there.
    end: u16,
    protocol: u8,
    /// Where the fragment header is. Zero if there is none.
    fragment_at: u16,
    has_source_route: bool,
}

impl Chain {
    /// Checks the headers at the start of `packet`, which may be a quote.
    #[inline]
    pub fn parse(packet: &[u8]) -> Result<Self, BadPacket> {
        let header = packet.first_chunk::<IPV6_BYTES>().ok_or(BadPacket::Truncated)?;
        let (end, protocol) = (IPV6_BYTES as u16, header[6]);
        let chain = Self { end, protocol, fragment_at: 0, has_source_route: false };
        match protocol {
            _ if header[0] >> 4 != 6 => Err(BadPacket::Field),
            protocol::TCP | protocol::UDP | protocol::ICMPV6 => Ok(chain),
            _ => chain.follow(packet),
        }
    }

    #[cold]
    fn follow(mut self, packet: &[u8]) -> Result<Self, BadPacket> {
        let mut authenticated = None;
        while self.fragment(packet).offset == 0 {
            let at = usize::from(self.end);
            let header = || packet[at..].first_chunk::<8>().ok_or(BadPacket::Truncated);
            let length = match self.protocol {
                HOP_BY_HOP if at != IPV6_BYTES => return Err(BadPacket::Field),
                HOP_BY_HOP | DESTINATION_OPTIONS => (usize::from(header()?[1]) + 1) * 8,
                ROUTING => match *header()? {
                    // RFC 5095 forbids type 0.
                    [_, _, 0, 1..=u8::MAX, ..] => return Err(BadPacket::Field),
                    [_, length, _, segments_left, ..] => {
                        self.has_source_route |= segments_left > 0;
                        (usize::from(length) + 1) * 8
                    }
                },
                FRAGMENT if self.fragment_at != 0 || authenticated.is_some() => {
                    return Err(BadPacket::Fragment);
                }
                FRAGMENT => {
                    self.fragment_at = self.end;
                    8
                }
                AUTHENTICATION => {
                    authenticated.get_or_insert(self);
                    (usize::from(header()?[1]) + 2) * 4
                }
                _ => break,
            };
            if at + length > packet.len() {
                return Err(BadPacket::Truncated);
            }
            if at + length > IPV6_BYTES + MAX_EXTENSION_BYTES {
                return Err(BadPacket::Field);
            }
            (self.protocol, self.end) = (packet[at], (at + length) as u16);
        }
        // Rules name IPsec's header as a protocol, as in IPv4. It is no cover for neighbour discovery.
        let Some(outer) = authenticated else { return Ok(self) };
        let kind = packet.get(usize::from(self.end)).filter(|_| self.protocol == protocol::ICMPV6);
        match kind {
            Some(kind) if icmpv6::DISCOVERY.contains(kind) => Err(BadPacket::Field),
            _ => Ok(Self { has_source_route: self.has_source_route, ..outer }),
        }
    }

    #[inline]
    fn fragment(self, packet: &[u8]) -> Fragment {
        let at = usize::from(self.fragment_at);
        let field = if at == 0 { 0 } else { be16(packet, at + 2) };
        Fragment { offset: (field & !7).into(), more: field & 1 != 0 }
    }

    #[inline]
    pub fn layout(self, packet: &[u8]) -> Layout {
        let (at, fragment) = (self.end.into(), self.fragment(packet));
        Layout { protocol: self.protocol, at, fragment, icmp: protocol::ICMPV6 }
    }
}

impl<B: AsRef<[u8]>> Ipv6<B> {
    /// Checks the IP header, the extension headers and the transport header. Padding is ignored.
    #[inline]
    pub fn parse(buffer: B) -> Result<Self, BadPacket> {
        let bytes = buffer.as_ref();
        let payload_len = be16(bytes.get(..IPV6_BYTES).ok_or(BadPacket::Truncated)?, 4);
        let packet = bytes.get(..IPV6_BYTES + usize::from(payload_len));
        let packet = packet.ok_or(BadPacket::Truncated)?;
        let chain = Chain::parse(packet)?;
        let layout = chain.layout(packet);
        // A later fragment need not name its true protocol, so each is judged as TCP's.
        if (1..MAX_EXTENSION_BYTES + TCP_BYTES).contains(&layout.fragment.offset) {
            return Err(BadPacket::Fragment);
        }
        let (transport, ports) = (Transport::parse(packet, layout)?, layout.read_ports(packet));
        Ok(Self { buffer, payload_len, chain, ports, transport })
    }

    /// The same packet, read-only.
    pub fn view(&self) -> Ipv6<&[u8]> {
        let Self { payload_len, chain, ports, transport, .. } = *self;
        Ipv6 { buffer: self.buffer.as_ref(), payload_len, chain, ports, transport }
    }

    /// The whole packet, without any padding that followed it.
    pub fn bytes(&self) -> &[u8] {
        &self.buffer.as_ref()[..IPV6_BYTES + usize::from(self.payload_len)]
    }

    /// The bytes of the IP header, extension headers included.
    pub fn header_len(&self) -> usize {
        self.chain.end.into()
    }

    /// What it carries.
    pub fn transport(&self) -> Transport {
        self.transport
    }

    /// Its own addresses and ports.
    #[inline]
    pub fn tuple(&self) -> Tuple<Ipv6Addr> {
        tuple(self.bytes(), self.chain, self.ports)
    }

    /// For an ICMP error, the tuple of the packet that caused it, which travelled the other way.
    #[inline]
    pub fn quoted(&self) -> Option<Tuple<Ipv6Addr>> {
        let Transport::IcmpError { .. } = self.transport else { return None };
        let quote = &self.bytes()[self.header_len() + UDP_BYTES..];
        let chain = Chain::parse(quote).ok()?;
        Some(tuple(quote, chain, chain.layout(quote).read_ports(quote)))
    }

    /// The source address.
    pub fn source(&self) -> Ipv6Addr {
        array::<16>(self.bytes(), 8).into()
    }

    /// The destination address.
    pub fn destination(&self) -> Ipv6Addr {
        array::<16>(self.bytes(), 24).into()
    }

    /// The protocol that follows the extension headers. A later fragment's means nothing.
    pub fn protocol(&self) -> u8 {
        self.chain.protocol
    }

    /// The hop limit.
    pub fn ttl(&self) -> u8 {
        self.bytes()[7]
    }

    /// The number that the fragments of one datagram share. Zero without a fragment header.
    pub fn identification(&self) -> u32 {
        match usize::from(self.chain.fragment_at) {
            0 => 0,
            at => be32(self.bytes(), at + 4),
        }
    }

    /// No router splits an IPv6 packet.
    pub fn dont_fragment(&self) -> bool {
        true
    }

    /// Whether a routing header takes it on from its destination.
    pub fn has_source_route(&self) -> bool {
        self.chain.has_source_route
    }

    /// Which piece it is, unless it is whole.
    pub fn fragment(&self) -> Option<Fragment> {
        Some(self.chain.fragment(self.bytes())).filter(|it| it.offset != 0 || it.more)
    }
}

impl<B: AsMut<[u8]>> Ipv6<B> {
    /// Sets the number that the fragments of one datagram share, if it has a fragment header.
    pub fn set_identification(&mut self, identification: u32) {
        if let at @ 1.. = usize::from(self.chain.fragment_at) {
            self.buffer.as_mut()[at + 4..at + 8].copy_from_slice(&identification.to_be_bytes());
        }
    }
}

#[inline]
fn tuple(
    packet: &[u8],
    chain: Chain,
    [source_port, destination_port]: [u16; 2],
) -> Tuple<Ipv6Addr> {
    let (source, destination) = (array::<16>(packet, 8).into(), array::<16>(packet, 24).into());
    Tuple { protocol: chain.protocol, source, source_port, destination, destination_port }
}
