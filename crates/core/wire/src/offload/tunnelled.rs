//! TCP inside a guest's own UDP tunnel, such as VXLAN or Geneve, that is left to its device to cut.
//!
//! The virtio header says only where the TCP header is. The inner IP header is the one that ends there.

use super::{GSO_TCP_V6, TCP_CHECKSUM_AT, UDP_CHECKSUM_AT, VirtioHeader, expand::MAX_SEGMENTS};
use crate::packet::{
    BadPacket, Ipv4, TcpFlags,
    checksum::{Sum, never_zero},
    fill_checksum, protocol, put16,
};

const UDP_BYTES: usize = 8;
const IPV6_BYTES: usize = 40;

/// Every piece gets a copy of all the headers, so they must be short.
const MAX_HEADER_BYTES: usize = 512;

/// `outer` is the packet that begins at `ip_at` in `frame`.
pub(super) fn segment(
    header: VirtioHeader,
    frame: &[u8],
    (ip_at, outer): (usize, Ipv4<&[u8]>),
    scratch: &mut Vec<u8>,
    mut each: impl FnMut(&mut [u8]),
) -> Result<(), BadPacket> {
    let frame = &frame[..ip_at + outer.bytes().len()];
    let (udp_at, tcp_at) = (ip_at + outer.header_len(), usize::from(header.checksum_from));
    let is_ipv6 = header.gso == GSO_TCP_V6;
    let before_tcp = frame.get(udp_at + UDP_BYTES..tcp_at).ok_or(BadPacket::Field)?;
    let inner_at = tcp_at - ip_header_len(before_tcp, is_ipv6).ok_or(BadPacket::Field)?;
    let tcp_len = usize::from(frame.get(tcp_at + 12).ok_or(BadPacket::Truncated)? >> 4) * 4;
    let (headers, data) = frame.split_at_checked(tcp_at + tcp_len).ok_or(BadPacket::Truncated)?;
    let step = usize::from(header.segment_len);
    if tcp_len < 20
        || headers.len() > MAX_HEADER_BYTES
        || outer.fragment().is_some()
        || !(1..=step * MAX_SEGMENTS).contains(&data.len())
    {
        return Err(BadPacket::Field);
    }
    for (index, piece) in data.chunks(step).enumerate() {
        scratch.clear();
        scratch.extend_from_slice(headers);
        scratch.extend_from_slice(piece);

        let (ip, tcp) = scratch[inner_at..].split_at_mut(tcp_at - inner_at);
        if is_ipv6 {
            put16(ip, 4, tcp.len() as u16);
        } else {
            finish_ipv4(ip, tcp.len(), index);
        }
        let sequence = u32::from_be_bytes([tcp[4], tcp[5], tcp[6], tcp[7]]);
        tcp[4..8].copy_from_slice(&sequence.wrapping_add((index * step) as u32).to_be_bytes());
        if index != 0 {
            tcp[13] &= !TcpFlags::CWR.0;
        }
        if (index + 1) * step < data.len() {
            tcp[13] &= !(TcpFlags::FIN | TcpFlags::PSH).0;
        }
        let addresses = if is_ipv6 { &ip[8..40] } else { &ip[12..20] };
        seal(tcp, TCP_CHECKSUM_AT, addresses, protocol::TCP);

        let (ip, udp) = scratch[ip_at..].split_at_mut(udp_at - ip_at);
        finish_ipv4(ip, udp.len(), index);
        put16(udp, 4, udp.len() as u16);
        // A tunnel may do without a checksum.
        if udp[UDP_CHECKSUM_AT..UDP_BYTES] != [0, 0] {
            seal(udp, UDP_CHECKSUM_AT, &ip[12..20], protocol::UDP);
        }
        each(scratch);
    }
    Ok(())
}

/// The length of the IP header with which `bytes` end, if that is one of a TCP segment.
fn ip_header_len(bytes: &[u8], is_ipv6: bool) -> Option<usize> {
    let last = |length| bytes.len().checked_sub(length).map(|at| &bytes[at..]);
    if is_ipv6 {
        return last(IPV6_BYTES)
            .filter(|ip| ip[0] >> 4 == 6 && ip[6] == protocol::TCP)
            .map(<[u8]>::len);
    }
    let fits = |ip: &[u8]| usize::from(ip[0]) == 0x40 + ip.len() / 4 && ip[9] == protocol::TCP;
    (20..=60).step_by(4).find(|&length| last(length).is_some_and(fits))
}

fn finish_ipv4(header: &mut [u8], payload_len: usize, index: usize) {
    put16(header, 2, (header.len() + payload_len) as u16);
    put16(header, 4, u16::from_be_bytes([header[4], header[5]]).wrapping_add(index as u16));
    fill_checksum(header);
}

fn seal(transport: &mut [u8], checksum_at: usize, addresses: &[u8], protocol: u8) {
    put16(transport, checksum_at, 0);
    let pseudo = Sum::of(addresses).word(protocol.into()).word(transport.len() as u16);
    put16(transport, checksum_at, never_zero(pseudo.bytes(transport).checksum()));
}
