//! Rewrites in place. Checksums are adjusted, never recomputed, so damage stays detectable.

use super::{
    Ipv4, Transport, Tuple, UDP_BYTES, be16,
    checksum::{Sum, never_zero},
    ipv4, protocol, put16,
    transport::PortOffsets,
};

const IP_CHECKSUM_AT: usize = 10;

const DCCP: u8 = 33;
const UDP_LITE: u8 = 136;

impl<B: AsRef<[u8]> + AsMut<[u8]>> Ipv4<B> {
    fn bytes_mut(&mut self) -> &mut [u8] {
        &mut self.buffer.as_mut()[..self.length]
    }

    /// Sets the time to live.
    pub fn set_ttl(&mut self, ttl: u8) {
        let packet = self.bytes_mut();
        let old = be16(packet, 8);
        packet[8] = ttl;
        adjust(packet, IP_CHECKSUM_AT, Sum::default().replace(old, be16(packet, 8)));
    }

    /// Sets the number that the fragments of one datagram share.
    pub fn set_identification(&mut self, identification: u16) {
        let packet = self.bytes_mut();
        adjust(packet, IP_CHECKSUM_AT, Sum::default().replace(be16(packet, 4), identification));
        put16(packet, 4, identification);
    }

    /// Gives it these addresses, and these ports where it has any. The protocol stays.
    pub fn set_tuple(&mut self, new: Tuple) {
        set_tuple(self.bytes_mut(), new);
    }

    /// Does the same to the packet that an ICMP error quotes. Any other packet stays as it is.
    pub fn set_quoted(&mut self, new: Tuple) {
        let Transport::IcmpError { .. } = self.transport else { return };
        let at = self.header_len();
        let (icmp, quote) = self.bytes_mut()[at..].split_at_mut(UDP_BYTES);
        let before = Sum::of(quote).fold();
        set_tuple(quote, new);
        adjust(icmp, 2, Sum::default().replace(before, Sum::of(quote).fold()));
    }
}

/// `packet` may be a quote, which can end before a TCP checksum.
fn set_tuple(packet: &mut [u8], new: Tuple) {
    let ports = PortOffsets::of(packet);
    let old = Tuple::read(packet, ports);
    let addresses = Sum::default()
        .replace_address(old.source, new.source)
        .replace_address(old.destination, new.destination);
    packet[12..16].copy_from_slice(&new.source.octets());
    packet[16..20].copy_from_slice(&new.destination.octets());
    adjust(packet, IP_CHECKSUM_AT, addresses);
    if ipv4::fragment_offset(packet) != 0 {
        return;
    }

    // ICMP's checksum has no pseudo-header.
    let mut change = if old.protocol == protocol::ICMP { Sum::default() } else { addresses };
    for (at, port) in [(ports.source, new.source_port), (ports.destination, new.destination_port)] {
        if let Some(at) = at {
            change = change.replace(be16(packet, at), port);
            put16(packet, at, port);
        }
    }
    let at = ipv4::header_len(packet);
    match old.protocol {
        protocol::TCP if packet.len() >= at + 18 => adjust(packet, at + 16, change),
        protocol::UDP if be16(packet, at + 6) != 0 => {
            put16(packet, at + 6, never_zero(change.applied_to(be16(packet, at + 6))));
        }
        protocol::ICMP => adjust(packet, at + 2, change),
        // Their checksums cover the addresses too.
        DCCP | UDP_LITE if packet.len() >= at + 8 => {
            put16(packet, at + 6, never_zero(change.applied_to(be16(packet, at + 6))));
        }
        _ => {}
    }
}

fn adjust(bytes: &mut [u8], at: usize, change: Sum) {
    put16(bytes, at, change.applied_to(be16(bytes, at)));
}
