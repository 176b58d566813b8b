//! What a firewall and a NAT read above IP.

use std::{fmt, net::Ipv4Addr, ops::BitOr};

use super::{BadPacket, TCP_BYTES, UDP_BYTES, array, be16, be32, icmp, ipv4, protocol};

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

impl Tuple {
    /// Reads it from a checked IP header and as much of what follows as `ports` points into.
    #[inline]
    pub(super) fn read(packet: &[u8], ports: PortOffsets) -> Self {
        let port = |at: Option<usize>| at.map_or(0, |at| be16(packet, at));
        Self {
            protocol: packet[9],
            source: array::<4>(packet, 12).into(),
            source_port: port(ports.source),
            destination: array::<4>(packet, 16).into(),
            destination_port: port(ports.destination),
        }
    }
}

impl fmt::Display for Tuple {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { protocol, source, source_port, destination, destination_port } = self;
        write!(f, "{source}:{source_port} > {destination}:{destination_port} protocol {protocol}")
    }
}

/// Where a packet keeps its ports, from the start of its IP header.
#[derive(Clone, Copy, Default)]
pub(super) struct PortOffsets {
    pub source: Option<usize>,
    pub destination: Option<usize>,
}

impl PortOffsets {
    /// Needs a checked IP header and, for TCP, UDP and ICMP, eight bytes after it.
    #[inline]
    pub fn of(packet: &[u8]) -> Self {
        let at = ipv4::header_len(packet);
        let (source, destination) = match packet[9] {
            _ if ipv4::fragment_offset(packet) != 0 => (None, None),
            protocol::TCP | protocol::UDP => (Some(at), Some(at + 2)),
            protocol::ICMP if packet[at] == icmp::ECHO_REQUEST => (Some(at + 4), None),
            protocol::ICMP if packet[at] == icmp::ECHO_REPLY => (None, Some(at + 4)),
            _ => (None, None),
        };
        Self { source, destination }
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
    /// An ICMP error: unreachable, time exceeded or parameter problem.
    IcmpError {
        /// Its type.
        kind: u8,
        /// Its code.
        code: u8,
    },
    /// A protocol without ports.
    Other,
    /// A fragment other than the first, which has no transport header.
    LaterFragment,
}

impl Transport {
    /// Whether it is an echo request.
    #[inline]
    pub fn is_ping(self) -> bool {
        matches!(self, Self::Icmp { kind: icmp::ECHO_REQUEST, .. })
    }

    /// Checks what follows the header of a checked IP packet.
    pub(super) fn parse(packet: &[u8]) -> Result<Self, BadPacket> {
        let body = &packet[ipv4::header_len(packet)..];
        let (offset, whole) = (ipv4::fragment_offset(packet), !ipv4::more_fragments(packet));
        match packet[9] {
            protocol::TCP if (1..TCP_BYTES).contains(&offset) => Err(BadPacket::Fragment),
            _ if offset != 0 => Ok(Self::LaterFragment),
            protocol::TCP => parse_tcp(body),
            protocol::UDP | protocol::ICMP if body.len() < UDP_BYTES => Err(BadPacket::Truncated),
            protocol::UDP => match usize::from(be16(body, 4)) {
                length if length < UDP_BYTES => Err(BadPacket::Field),
                length if whole && length > body.len() => Err(BadPacket::Truncated),
                _ => Ok(Self::Udp),
            },
            protocol::ICMP => parse_icmp(body, whole),
            _ => Ok(Self::Other),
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

fn parse_icmp(body: &[u8], whole: bool) -> Result<Transport, BadPacket> {
    let (kind, code) = (body[0], body[1]);
    if ![icmp::UNREACHABLE, icmp::TIME_EXCEEDED, icmp::PARAMETER_PROBLEM].contains(&kind) {
        return Ok(Transport::Icmp { kind, code });
    }
    if !whole {
        return Err(BadPacket::Fragment);
    }
    let quote = &body[UDP_BYTES..];
    let header_len = ipv4::check_header(quote)?;
    // RFC 792 promises eight bytes more, which hold any ports. Other protocols may have had fewer.
    let has_ports = ipv4::fragment_offset(quote) == 0
        && [protocol::TCP, protocol::UDP, protocol::ICMP].contains(&quote[9]);
    if has_ports && quote.len() < header_len + UDP_BYTES {
        return Err(BadPacket::Truncated);
    }
    Ok(Transport::IcmpError { kind, code })
}
