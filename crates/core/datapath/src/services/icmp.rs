//! A router's ICMP messages, RFC 792 and RFC 1812.

use std::net::{IpAddr, Ipv4Addr};

use meshgate_wire::packet::{
    Ethernet, IPV4_BYTES, Ipv4, Ipv4Header, Transport, UDP_BYTES, checksum::Sum, icmp, protocol,
};

use super::TTL;

/// An error quotes as much as keeps it within 576 bytes (RFC 1812, 4.3.2.3).
const MAX_QUOTE_BYTES: usize = 576 - IPV4_BYTES - UDP_BYTES;

/// Why a packet went no further.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IcmpError {
    /// No route matches.
    NetworkUnreachable,
    /// It reached a router's own address, where nothing listens. This ends a traceroute.
    PortUnreachable,
    /// It exceeds the next network's MTU, and may not be split.
    TooBig {
        /// That MTU.
        mtu: u16,
    },
    /// Its time to live ran out.
    TimeExceeded,
}

impl IcmpError {
    fn header(self) -> [u8; UDP_BYTES] {
        let (kind, code, mtu) = match self {
            Self::NetworkUnreachable => (icmp::UNREACHABLE, 0, 0),
            Self::PortUnreachable => (icmp::UNREACHABLE, 3, 0),
            Self::TooBig { mtu } => (icmp::UNREACHABLE, 4, mtu),
            Self::TimeExceeded => (icmp::TIME_EXCEEDED, 0, 0),
        };
        let [high, low] = mtu.to_be_bytes();
        [kind, code, 0, 0, 0, 0, high, low]
    }
}

/// Appends the frame in which `from` reports `error` to the source of `cause`.
///
/// Returns `false`, and appends nothing, where errors are forbidden (RFC 1812, 4.3.2.7).
pub fn icmp_error(
    out: &mut Vec<u8>,
    link: Ethernet,
    from: impl Into<IpAddr>,
    error: IcmpError,
    cause: Ipv4<&[u8]>,
) -> bool {
    let IpAddr::V4(from) = from.into() else { return false };
    let is_one_host =
        |ip: Ipv4Addr| !(ip.is_multicast() || ip.is_broadcast() || ip.is_unspecified());
    let allowed = is_one_host(cause.source())
        && is_one_host(cause.destination())
        && !matches!(cause.transport(), Transport::IcmpError { .. } | Transport::LaterFragment);
    if allowed {
        let quote = &cause.bytes()[..cause.bytes().len().min(MAX_QUOTE_BYTES)];
        write(out, link, (from, cause.source()), error.header(), quote);
    }
    allowed
}

/// Appends the frame that answers a ping. Returns `false` unless `request` is a whole one.
pub fn echo_reply(out: &mut Vec<u8>, link: Ethernet, request: Ipv4<&[u8]>) -> bool {
    let intact = request.transport().is_ping()
        && request.fragment().is_none()
        && Sum::of(request.payload()).checksum() == 0;
    let Some((&[.., a, b, c, d], data)) = request.payload().split_first_chunk::<UDP_BYTES>() else {
        return false;
    };
    if intact {
        let header = [icmp::ECHO_REPLY, 0, 0, 0, a, b, c, d];
        write(out, link, (request.destination(), request.source()), header, data);
    }
    intact
}

fn write(
    out: &mut Vec<u8>,
    link: Ethernet,
    (source, destination): (Ipv4Addr, Ipv4Addr),
    mut header: [u8; UDP_BYTES],
    data: &[u8],
) {
    let checksum = Sum::of(&header).bytes(data).checksum();
    header[2..4].copy_from_slice(&checksum.to_be_bytes());
    let ip = Ipv4Header { source, destination, protocol: protocol::ICMP, ttl: TTL };
    out.extend(link.to_bytes());
    out.extend(ip.to_bytes(UDP_BYTES + data.len()));
    out.extend(header);
    out.extend(data);
}
