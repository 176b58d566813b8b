//! What a firewall and a NAT read above IP.

use std::{
    fmt,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    ops::BitOr,
};

use super::{
    BadPacket, Fragment, TCP_BYTES, UDP_BYTES, be16, be32, icmp, icmpv6, ipv4, ipv6::Chain,
    protocol,
};

/// The addresses and ports that name one direction of a connection.
///
/// An echo request has its identifier as the source port and a reply has it as the destination
/// port, so each is the other reversed. Every other port that does not exist is zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[allow(missing_docs, reason = "the five of a five-tuple")]
pub struct Tuple<A = Ipv4Addr> {
    pub protocol: u8,
    pub source: A,
    pub source_port: u16,
    pub destination: A,
    pub destination_port: u16,
}

impl<A> Tuple<A> {
    /// The other direction.
    #[must_use]
    pub fn reversed(self) -> Self {
        Self {
            protocol: self.protocol,
            source: self.destination,
            source_port: self.destination_port,
            destination: self.source,
            destination_port: self.source_port,
        }
    }
}

impl<A: Copy + Into<IpAddr>> fmt::Display for Tuple<A> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let source = SocketAddr::new(self.source.into(), self.source_port);
        let destination = SocketAddr::new(self.destination.into(), self.destination_port);
        write!(f, "{source} > {destination} protocol {}", self.protocol)
    }
}

/// What the checked IP headers of either family say of the bytes after them.
#[derive(Clone, Copy)]
pub(super) struct Layout {
    pub protocol: u8,
    /// Where those bytes begin.
    pub at: usize,
    /// A whole packet is at offset zero, and has no more.
    pub fragment: Fragment,
    /// The number of this family's ICMP. The other family's is a protocol like any.
    pub icmp: u8,
}

impl Layout {
    /// Where the source and destination ports are that NAT may change. TCP, UDP and ICMP need eight bytes after the IP headers.
    #[inline(always)]
    pub fn ports(self, packet: &[u8]) -> [Option<usize>; 2] {
        let Self { at, icmp, .. } = self;
        match self.protocol {
            _ if self.fragment.offset != 0 => [None, None],
            protocol::TCP | protocol::UDP => [Some(at), Some(at + 2)],
            it if it == icmp && packet[at] == icmp::echo_request(it) => [Some(at + 4), None],
            it if it == icmp && packet[at] == icmp::echo_reply(it) => [None, Some(at + 4)],
            _ => [None, None],
        }
    }

    /// The source and destination ports, as a [`Tuple`] has them.
    #[inline]
    pub fn read_ports(self, packet: &[u8]) -> [u16; 2] {
        let port = |at: Option<usize>| at.map_or(0, |at| be16(packet, at));
        let has_fixed_ports = protocol::has_fixed_ports(self.protocol)
            && self.fragment.offset == 0
            && packet.len() >= self.at + 4;
        let [from, to] =
            if has_fixed_ports { [Some(self.at), Some(self.at + 2)] } else { self.ports(packet) };
        [port(from), port(to)]
    }
}

/// TCP's control bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TcpFlags(pub u8);

#[allow(missing_docs, reason = "the RFC's own names")]
impl TcpFlags {
    pub const FIN: Self = Self(0x01);
    pub const SYN: Self = Self(0x02);
    pub const RST: Self = Self(0x04);
    pub const PSH: Self = Self(0x08);
    pub const ACK: Self = Self(0x10);
    pub const CWR: Self = Self(0x80);

    /// Whether any of `flags` is set.
    pub fn has(self, flags: Self) -> bool {
        self.0 & flags.0 != 0
    }

    /// Whether this is the first segment of a connection.
    pub fn is_opening(self) -> bool {
        self.has(Self::SYN) && !self.has(Self::ACK | Self::RST | Self::FIN)
    }
}

impl BitOr for TcpFlags {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// What connection tracking reads of a TCP segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tcp {
    /// The control bits.
    pub flags: TcpFlags,
    /// The sequence number.
    pub sequence: u32,
    /// The acknowledgement number.
    pub acknowledgement: u32,
    /// In a connection's first segment, the high half of what a server compares with a connection that it has
    /// in TIME_WAIT (RFC 6191): the timestamp if there is one, and else the sequence number.
    pub opening_clock: u16,
    /// The bytes of the TCP header, options included.
    pub header_len: u8,
    /// The bytes of data in this packet.
    pub payload_len: u16,
}

/// What an IP packet carries. The ports are in its [`Tuple`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    /// A TCP segment.
    Tcp(Tcp),
    /// A UDP datagram.
    Udp,
    /// An ICMP message that is not an error.
    Icmp {
        /// Its type.
        kind: u8,
        /// Its code.
        code: u8,
    },
    /// An ICMP error: unreachable, too big, time exceeded or parameter problem.
    IcmpError {
        /// Its type.
        kind: u8,
        /// Its code.
        code: u8,
    },
    /// Any other protocol.
    Other,
    /// A fragment other than the first, which has no transport header.
    LaterFragment,
}

impl Transport {
    /// The bytes of its header.
    #[inline]
    pub fn header_len(self) -> usize {
        match self {
            Self::Tcp(tcp) => tcp.header_len.into(),
            Self::Udp | Self::Icmp { .. } | Self::IcmpError { .. } => UDP_BYTES,
            Self::Other | Self::LaterFragment => 0,
        }
    }

    /// Checks what follows the headers of a checked IP packet.
    #[inline(always)]
    pub(super) fn parse(packet: &[u8], layout: Layout) -> Result<Self, BadPacket> {
        let (body, Fragment { offset, more }) = (&packet[layout.at..], layout.fragment);
        match layout.protocol {
            protocol::TCP if (1..TCP_BYTES).contains(&offset) => Err(BadPacket::Fragment),
            _ if offset != 0 => Ok(Self::LaterFragment),
            protocol::TCP => parse_tcp(body),
            other if other != protocol::UDP && other != layout.icmp => Ok(Self::Other),
            _ if body.len() < UDP_BYTES => Err(BadPacket::Truncated),
            protocol::UDP => match usize::from(be16(body, 4)) {
                length if length < UDP_BYTES => Err(BadPacket::Field),
                length if !more && length > body.len() => Err(BadPacket::Truncated),
                _ => Ok(Self::Udp),
            },
            _ => parse_icmp(body, layout.icmp == protocol::ICMP, !more),
        }
    }
}

fn parse_tcp(body: &[u8]) -> Result<Transport, BadPacket> {
    let header = body.first_chunk::<TCP_BYTES>().ok_or(BadPacket::Truncated)?;
    let header_len = (header[12] >> 4) * 4;
    if usize::from(header_len) < TCP_BYTES {
        return Err(BadPacket::Field);
    }
    let payload_len = body.len().checked_sub(header_len.into()).ok_or(BadPacket::Truncated)?;
    let flags = TcpFlags(header[13]);
    let clock = || timestamp(&body[TCP_BYTES..header_len.into()]).unwrap_or(be32(header, 4));
    Ok(Transport::Tcp(Tcp {
        flags,
        opening_clock: if flags.is_opening() { (clock() >> 16) as u16 } else { 0 },
        sequence: be32(header, 4),
        acknowledgement: be32(header, 8),
        header_len,
        payload_len: payload_len as u16,
    }))
}

/// The sender's own, among TCP's options (RFC 7323).
fn timestamp(mut options: &[u8]) -> Option<u32> {
    loop {
        options = match *options {
            [1, ..] => &options[1..],
            [8, 10, a, b, c, d, ..] => return Some(u32::from_be_bytes([a, b, c, d])),
            [2..=255, length @ 2..=255, ..] => options.get(length.into()..)?,
            _ => return None,
        };
    }
}

fn parse_icmp(body: &[u8], is_ipv4: bool, whole: bool) -> Result<Transport, BadPacket> {
    let (kind, code) = (body[0], body[1]);
    let is_error = match is_ipv4 {
        true => [icmp::UNREACHABLE, icmp::TIME_EXCEEDED, icmp::PARAMETER_PROBLEM].contains(&kind),
        false => (icmpv6::UNREACHABLE..=icmpv6::PARAMETER_PROBLEM).contains(&kind),
    };
    if !is_error {
        return Ok(Transport::Icmp { kind, code });
    }
    if !whole {
        return Err(BadPacket::Fragment);
    }
    let quote = &body[UDP_BYTES..];
    let quoted = match is_ipv4 {
        true => ipv4::check_header(quote).map(|_| ipv4::layout(quote))?,
        false => Chain::parse(quote)?.layout(quote),
    };
    // RFC 792 promises eight bytes more, which hold any ports. Other protocols may have had fewer.
    let has_ports = quoted.fragment.offset == 0
        && [protocol::TCP, protocol::UDP, quoted.icmp].contains(&quoted.protocol);
    if has_ports && quote.len() < quoted.at + UDP_BYTES {
        return Err(BadPacket::Truncated);
    }
    Ok(Transport::IcmpError { kind, code })
}
