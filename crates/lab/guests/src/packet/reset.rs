//! The bare reset with which a host tells a guest that its connection is lost. It has no mark.

use std::net::{Ipv4Addr, SocketAddrV4};

use meshgate_workload::ipv4_of;

use super::{IP_BYTES, RST, TCP, TCP_BYTES, checksum, ipv6, pseudo_header};

/// If this is one, and whole: its source and its destination.
pub(crate) fn parse(packet: &[u8]) -> Option<[SocketAddrV4; 2]> {
    let address = |at: usize| Some(Ipv4Addr::from(*packet.get(at..)?.first_chunk::<4>()?));
    let (length, protocol, ends) = match ipv6::ends(packet) {
        Some(ends) => (ipv6::HEADER_BYTES, packet[6], ends.map(ipv4_of)),
        None => (IP_BYTES, *packet.get(9)?, [address(12)?, address(16)?]),
    };
    let (ip, tcp) = packet.split_at_checked(length)?;
    let tcp: &[u8; TCP_BYTES] = tcp.try_into().ok()?;
    let is_reset = protocol == TCP && tcp[13] & RST != 0;
    let port = |index: usize| u16::from_be_bytes(tcp.as_chunks().0[index]);
    (is_reset && checksum(tcp, pseudo_header(ip, TCP_BYTES)) == 0)
        .then(|| [0, 1].map(|end| SocketAddrV4::new(ends[end], port(end))))
}

#[cfg(test)]
pub(crate) fn write(out: &mut Vec<u8>, from: SocketAddrV4, to: SocketAddrV4) {
    let (start, mut tcp) = (out.len(), [0; TCP_BYTES]);
    super::write_ip_header(out, TCP, [*from.ip(), *to.ip()], TCP_BYTES);
    tcp[..4].copy_from_slice([from, to].map(|it| it.port().to_be_bytes()).as_flattened());
    (tcp[12], tcp[13]) = (5 << 4, RST);
    super::seal(&mut tcp, 16, pseudo_header(&out[start..], TCP_BYTES));
    out.extend(tcp);
}
