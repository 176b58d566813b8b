//! A router's ICMP messages: RFC 792 and RFC 1812 for IPv4, and RFC 4443 for IPv6.

use std::net::IpAddr;

use meshgate_wire::packet::{
    Ethernet, IPV4_BYTES, IPV6_BYTES, IPV6_MIN_MTU, Ip, IpHeader, Transport, UDP_BYTES, icmp,
    icmpv6, protocol,
};

use super::TTL;

/// An error quotes as much as keeps it within 576 bytes (RFC 1812, 4.3.2.3).
const MAX_QUOTE_BYTES: usize = 576 - IPV4_BYTES - UDP_BYTES;
const MAX_IPV6_QUOTE_BYTES: usize = IPV6_MIN_MTU as usize - IPV6_BYTES - UDP_BYTES;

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
    fn header(self, is_ipv4: bool) -> [u8; UDP_BYTES] {
        let (ipv4, ipv6, mtu) = match self {
            Self::NetworkUnreachable => ((icmp::UNREACHABLE, 0), (icmpv6::UNREACHABLE, 0), 0),
            Self::PortUnreachable => ((icmp::UNREACHABLE, 3), (icmpv6::UNREACHABLE, 4), 0),
            Self::TooBig { mtu } => ((icmp::UNREACHABLE, 4), (icmpv6::TOO_BIG, 0), mtu),
            Self::TimeExceeded => ((icmp::TIME_EXCEEDED, 0), (icmpv6::TIME_EXCEEDED, 0), 0),
        };
        let (kind, code) = if is_ipv4 { ipv4 } else { ipv6 };
        let [high, low] = mtu.to_be_bytes();
        [kind, code, 0, 0, 0, 0, high, low]
    }
}

/// Appends the frame in which `from` reports `error` to the source of `cause`.
///
/// Returns `false`, and appends nothing, where errors are forbidden (RFC 1812, 4.3.2.7).
pub fn icmp_error<'a>(
    out: &mut Vec<u8>,
    link: Ethernet,
    from: impl Into<IpAddr>,
    error: IcmpError,
    cause: impl Into<Ip<&'a [u8]>>,
) -> bool {
    let (from, cause): (IpAddr, Ip<_>) = (from.into(), cause.into());
    let is_one_host = |ip: IpAddr| {
        !(ip.is_multicast() || ip.is_unspecified() || ip == IpAddr::from([u8::MAX; 4]))
    };
    let allowed = from.is_ipv4() == cause.source().is_ipv4()
        && is_one_host(cause.source())
        && is_one_host(cause.destination())
        && !matches!(cause.transport(), Transport::IcmpError { .. } | Transport::LaterFragment);
    if allowed {
        let most = if from.is_ipv4() { MAX_QUOTE_BYTES } else { MAX_IPV6_QUOTE_BYTES };
        let quote = &cause.bytes()[..cause.bytes().len().min(most)];
        write(out, link, (from, cause.source()), error.header(from.is_ipv4()), quote);
    }
    allowed
}

/// Appends the frame that answers a ping. Returns `false` unless `request` is a whole one.
pub fn echo_reply<'a>(out: &mut Vec<u8>, link: Ethernet, request: impl Into<Ip<&'a [u8]>>) -> bool {
    let request: Ip<_> = request.into();
    let intact = request.is_ping() && request.fragment().is_none() && !request.has_bad_checksum();
    let Some((&[.., a, b, c, d], data)) = request.payload().split_first_chunk::<UDP_BYTES>() else {
        return false;
    };
    if intact {
        let header = [icmp::echo_reply(request.protocol()), 0, 0, 0, a, b, c, d];
        write(out, link, (request.destination(), request.source()), header, data);
    }
    intact
}

fn write(
    out: &mut Vec<u8>,
    link: Ethernet,
    (source, destination): (IpAddr, IpAddr),
    header: [u8; UDP_BYTES],
    data: &[u8],
) {
    let protocol = if source.is_ipv4() { protocol::ICMP } else { protocol::ICMPV6 };
    out.extend(Ethernet::ip(link.source, link.destination, source).to_bytes());
    IpHeader { source, destination, protocol, ttl: TTL }.write(out, &[&header, data]);
}
