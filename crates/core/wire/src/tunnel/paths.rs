//! Spreads flows over several UDP source ports, by which the underlay chooses links and receive queues.
//!
//! Path `n` leaves from the port that is `n` above the sender's own. The header names the path, so the receiver
//! knows where to answer without any state.

use std::net::SocketAddr;

use super::{FIRST_LANE, LANE, PATHS};
use crate::packet::{ETHERNET_BYTES, IPV4_BYTES, IPV6_BYTES, be16, protocol};

/// The same for all of a flow's frames. Fragments go by their addresses alone.
#[inline]
pub(super) fn path_for(frame: &[u8]) -> u8 {
    let Some(packet) = frame.get(ETHERNET_BYTES..).filter(|it| it.len() >= IPV4_BYTES) else {
        return 0;
    };
    let (addresses, next) = match packet[0] {
        0x60..=0x6f => (8..IPV6_BYTES, Some(packet[6])),
        0x45 if be16(packet, 6) & 0x3fff == 0 => (12..IPV4_BYTES, Some(packet[9])),
        _ => (12..IPV4_BYTES, None),
    };
    let ports = if matches!(next, Some(protocol::TCP | protocol::UDP)) { 4 } else { 0 };
    let flow = packet.get(addresses.start..addresses.end + ports).unwrap_or_default();
    crc32c::crc32c(flow) as u8 % PATHS
}

/// The path that a datagram names.
#[inline]
pub fn path_of(datagram: &[u8]) -> u8 {
    datagram.get(2).map_or(0, |byte| (byte & LANE ^ FIRST_LANE) >> 1)
}

/// Where the agent listens that has sent this datagram from that address.
#[inline]
pub fn sender_of(datagram: &[u8], mut from: SocketAddr) -> SocketAddr {
    from.set_port(from.port().wrapping_sub(path_of(datagram).into()));
    from
}
