//! An IP packet of whichever family. Code that serves every family takes this, and not [`Ipv4`].

use std::net::IpAddr;

use super::{
    BadPacket, EtherType, FlowKey, Fragment, Ipv4, Ipv4Header, Ipv6, PacketMeta, Transport, be16,
    checksum::{Sum, never_zero},
    meta, protocol, put16,
};

/// A checked IP packet over `&[u8]`, or over `&mut [u8]` to rewrite it in place.
#[derive(Clone, Copy, Debug)]
pub enum Ip<B> {
    /// RFC 791.
    V4(Ipv4<B>),
    /// RFC 8200.
    V6(Ipv6<B>),
}

macro_rules! either {
    ($ip:expr, $packet:ident => $then:expr) => {
        match $ip {
            Ip::V4($packet) => $then,
            Ip::V6($packet) => $then,
        }
    };
}

impl<B> From<Ipv6<B>> for Ip<B> {
    #[inline]
    fn from(packet: Ipv6<B>) -> Self {
        Self::V6(packet)
    }
}

impl<B> From<Ipv4<B>> for Ip<B> {
    #[inline]
    fn from(packet: Ipv4<B>) -> Self {
        Self::V4(packet)
    }
}

impl EtherType {
    /// That of an IP packet, by the version in its first byte.
    #[inline]
    pub fn of_packet(packet: &[u8]) -> Self {
        if let [0x60..=0x6f, ..] = packet { Self::IPV6 } else { Self::IPV4 }
    }

    /// Whether [`Ip::parse`] knows it.
    #[inline]
    pub fn is_ip(self) -> bool {
        self == Self::IPV4 || self == Self::IPV6
    }
}

impl<B: AsRef<[u8]>> Ip<B> {
    /// Checks what follows an Ethernet header of that type.
    #[inline]
    pub fn parse(ether_type: EtherType, buffer: B) -> Result<Self, BadPacket> {
        match ether_type {
            EtherType::IPV4 => Ipv4::parse(buffer).map(Self::V4),
            EtherType::IPV6 => Ipv6::parse(buffer).map(Self::V6),
            _ => Err(BadPacket::Field),
        }
    }

    /// Checks a packet that came without a link header.
    #[inline]
    pub fn parse_bare(buffer: B) -> Result<Self, BadPacket> {
        Self::parse(EtherType::of_packet(buffer.as_ref()), buffer)
    }

    /// Has a TCP segment's [`transport`](Self::transport) count this much further data, which follows it in a burst.
    #[inline]
    pub fn add_tail(&mut self, bytes: u16) {
        if let Transport::Tcp(tcp) = either!(self, packet => &mut packet.transport) {
            tcp.payload_len = tcp.payload_len.saturating_add(bytes);
        }
    }

    /// The same packet, read-only.
    #[inline]
    pub fn view(&self) -> Ip<&[u8]> {
        either!(self, packet => packet.view().into())
    }

    /// The whole packet, without any padding that followed it.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        either!(self, packet => packet.bytes())
    }

    /// What forwarding reads of it.
    #[inline]
    pub fn meta(&self) -> PacketMeta {
        either!(self, packet => packet.meta())
    }

    /// Its own addresses and ports.
    #[inline]
    pub fn key(&self) -> FlowKey {
        either!(self, packet => packet.tuple().into())
    }

    /// For an ICMP error, those of the packet that caused it, which travelled the other way.
    #[inline]
    pub fn quoted(&self) -> Option<FlowKey> {
        either!(self, packet => packet.quoted().map(Into::into))
    }

    /// The bytes of the IP header, with its options or extension headers.
    #[inline]
    pub fn header_len(&self) -> usize {
        either!(self, packet => packet.header_len())
    }

    /// What follows those.
    #[inline]
    pub fn payload(&self) -> &[u8] {
        &self.bytes()[self.header_len()..]
    }

    /// What follows the transport header.
    #[inline]
    pub fn transport_payload(&self) -> &[u8] {
        &self.payload()[self.transport().header_len()..]
    }

    /// The number of the protocol that it carries.
    #[inline]
    pub fn protocol(&self) -> u8 {
        either!(self, packet => packet.protocol())
    }

    /// Whether it is an echo request.
    #[inline]
    pub fn is_ping(&self) -> bool {
        meta::is_ping(self.transport(), || self.protocol())
    }

    /// Whether its headers choose its path.
    #[inline]
    pub fn has_source_route(&self) -> bool {
        either!(self, packet => packet.has_source_route())
    }

    /// The source address.
    #[inline]
    pub fn source(&self) -> IpAddr {
        either!(self, packet => packet.source().into())
    }

    /// The destination address.
    #[inline]
    pub fn destination(&self) -> IpAddr {
        either!(self, packet => packet.destination().into())
    }

    /// What it carries.
    #[inline]
    pub fn transport(&self) -> Transport {
        either!(self, packet => packet.transport())
    }

    /// IPv4's time to live, or IPv6's hop limit.
    #[inline]
    pub fn ttl(&self) -> u8 {
        either!(self, packet => packet.ttl())
    }

    /// Which piece it is, unless it is whole.
    #[inline]
    pub fn fragment(&self) -> Option<Fragment> {
        either!(self, packet => packet.fragment())
    }

    /// Whether a router must refuse it rather than split it.
    #[inline]
    pub fn dont_fragment(&self) -> bool {
        either!(self, packet => packet.dont_fragment())
    }

    /// Whether its TCP, UDP or ICMP checksum is wrong. That reads every byte. A fragment's cannot
    /// be checked, and UDP over IPv4 may do without one.
    #[inline]
    pub fn has_bad_checksum(&self) -> bool {
        let body = self.payload();
        let covered = match self.transport() {
            _ if self.fragment().is_some() => return false,
            Transport::Other | Transport::LaterFragment => return false,
            Transport::Udp if be16(body, 6) == 0 => return matches!(self, Self::V6(_)),
            Transport::Udp => &body[..be16(body, 4).into()],
            Transport::Tcp(_) | Transport::Icmp { .. } | Transport::IcmpError { .. } => body,
        };
        checksum((self.source(), self.destination()), self.protocol(), covered) != 0
    }
}

impl<B: AsRef<[u8]> + AsMut<[u8]>> Ip<B> {
    /// Sets the DSCP, and leaves the ECN bits.
    pub fn set_dscp(&mut self, dscp: u8) {
        either!(self, packet => packet.set_dscp(dscp))
    }

    /// Sets the time to live, or the hop limit.
    #[inline]
    pub fn set_ttl(&mut self, ttl: u8) {
        either!(self, packet => packet.set_ttl(ttl))
    }

    /// Sets the number that the fragments of one datagram share.
    #[inline]
    pub fn set_identification(&mut self, identification: u16) {
        match self {
            Self::V4(packet) => packet.set_identification(identification),
            Self::V6(packet) => packet.set_identification(identification.into()),
        }
    }

    /// Gives it these addresses, and these ports where it has any. A key of another family changes nothing.
    #[inline]
    pub fn set_key(&mut self, new: FlowKey) {
        match self {
            Self::V4(packet) => new.ipv4().into_iter().for_each(|it| packet.set_tuple(it)),
            Self::V6(packet) => new.ipv6().into_iter().for_each(|it| packet.set_tuple(it)),
        }
    }

    /// Does the same to the packet that an ICMP error quotes.
    #[inline]
    pub fn set_quoted(&mut self, new: FlowKey) {
        match self {
            Self::V4(packet) => new.ipv4().into_iter().for_each(|it| packet.set_quoted(it)),
            Self::V6(packet) => new.ipv6().into_iter().for_each(|it| packet.set_quoted(it)),
        }
    }
}

/// The header of a packet of either family that Meshgate itself makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the RFCs' own names")]
pub struct IpHeader {
    pub source: IpAddr,
    pub destination: IpAddr,
    pub protocol: u8,
    pub ttl: u8,
}

impl IpHeader {
    /// Appends the packet whose payload is all of `parts`, which must fit in one. It fills in the checksum of
    /// TCP, UDP or ICMP, and UDP's length. With addresses of two families, it maps the IPv4 one.
    pub fn write(self, out: &mut Vec<u8>, parts: &[&[u8]]) {
        let Self { source, destination, protocol, ttl } = self;
        let length: usize = parts.iter().map(|part| part.len()).sum();
        if let (IpAddr::V4(source), IpAddr::V4(destination)) = (source, destination) {
            out.extend(Ipv4Header { source, destination, protocol, ttl }.to_bytes(length));
        } else {
            let [high, low] = (length as u16).to_be_bytes();
            out.extend([0x60, 0, 0, 0, high, low, protocol, ttl]);
            for address in [source, destination] {
                out.extend(match address {
                    IpAddr::V4(address) => address.to_ipv6_mapped().octets(),
                    IpAddr::V6(address) => address.octets(),
                });
            }
        }
        let start = out.len();
        parts.iter().for_each(|part| out.extend_from_slice(part));
        let body = &mut out[start..];
        let at = match protocol {
            protocol::ICMP | protocol::ICMPV6 if length >= 4 => 2,
            protocol::TCP if length >= 18 => 16,
            protocol::UDP if length >= 8 => {
                put16(body, 4, length as u16);
                6
            }
            _ => return,
        };
        put16(body, at, 0);
        let sum = checksum((source, destination), protocol, body);
        put16(body, at, if protocol == protocol::UDP { never_zero(sum) } else { sum });
    }
}

#[inline]
fn checksum((source, destination): (IpAddr, IpAddr), protocol: u8, body: &[u8]) -> u16 {
    let pseudo = match protocol {
        protocol::ICMP => Sum::default(),
        _ => Sum::pseudo(source, destination, protocol, body.len() as u16),
    };
    pseudo.bytes(body).checksum()
}
