//! ICMP's "port unreachable". NAT must translate the packet that it quotes, as for "too big".

use std::net::{Ipv4Addr, SocketAddrV4};

use super::{
    DATAGRAM_BYTES, ICMP, ICMPV6, IP_BYTES, Mark, Segment, checksum, ipv6, pseudo_header, seal,
    write_ip_header,
};

/// No outside server listens on it. It is traceroute's first.
pub(crate) const CLOSED_PORT: u16 = 33434;
const TYPE_AND_CODE: [u8; 2] = [3, 3];
const TYPE_AND_CODE_V6: [u8; 2] = [1, 4];

pub(crate) fn write(out: &mut Vec<u8>, cause: &Segment, ends: Option<ipv6::Ends>) {
    let kind = if cause.is_ipv6 { TYPE_AND_CODE_V6 } else { TYPE_AND_CODE };
    let mut message = [&kind[..], &[0; 6]].concat();
    cause.write(ends, &mut message);
    if let Some([source, destination]) = ends {
        return ipv6::write_icmp(out, [destination, source], super::FIRST_TTL, &message);
    }
    seal(&mut message, 2, 0);
    write_ip_header(out, ICMP, [*cause.destination.ip(), *cause.source.ip()], message.len());
    out.extend_from_slice(&message);
}

/// If this is such an error, and whole: the source and the mark of the packet that it quotes.
pub(crate) fn parse(packet: &[u8]) -> Option<(SocketAddrV4, Mark)> {
    if ipv6::ends(packet).is_some() {
        return parse_v6(packet);
    }
    let message =
        packet.get(IP_BYTES..).filter(|it| packet[9] == ICMP && it.starts_with(&TYPE_AND_CODE))?;
    let quote = message.get(DATAGRAM_BYTES..).filter(|_| checksum(message, 0) == 0)?;
    let address = Ipv4Addr::from(*quote.get(12..)?.first_chunk::<4>()?);
    let port = u16::from_be_bytes(*quote.get(IP_BYTES..)?.first_chunk()?);
    Some((SocketAddrV4::new(address, port), Mark::parse(quote.get(IP_BYTES + DATAGRAM_BYTES..)?)?))
}

fn parse_v6(packet: &[u8]) -> Option<(SocketAddrV4, Mark)> {
    let (header, message) = packet.split_at(ipv6::HEADER_BYTES);
    let is_whole_error = header[6] == ICMPV6
        && message.starts_with(&TYPE_AND_CODE_V6)
        && checksum(message, pseudo_header(header, message.len())) == 0;
    let quote = Segment::parse(message.get(DATAGRAM_BYTES..).filter(|_| is_whole_error)?).ok()?;
    Some((quote.source, quote.mark))
}
