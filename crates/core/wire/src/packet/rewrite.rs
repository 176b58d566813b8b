//! Rewrites in place. Checksums are adjusted, never recomputed, so damage stays detectable.

use std::net::Ipv6Addr;

use super::{
    Ipv4, Ipv6, Transport, Tuple, UDP_BYTES, array, be16,
    checksum::{Sum, never_zero},
    ipv4,
    ipv6::Chain,
    protocol, put16,
    transport::Layout,
};

const IP_CHECKSUM_AT: usize = 10;

impl<B: AsRef<[u8]> + AsMut<[u8]>> Ipv4<B> {
    fn bytes_mut(&mut self) -> &mut [u8] {
        let length = self.bytes().len();
        &mut self.buffer.as_mut()[..length]
    }

    /// Sets the DSCP, and leaves the ECN bits.
    pub fn set_dscp(&mut self, dscp: u8) {
        let packet = self.bytes_mut();
        let old = be16(packet, 0);
        packet[1] = dscp << 2 | packet[1] & 3;
        adjust(packet, IP_CHECKSUM_AT, Sum::default().replace(old, be16(packet, 0)));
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
        self.ports = ipv4::layout(self.bytes()).read_ports(self.bytes());
    }

    /// Does the same to the packet that an ICMP error quotes. Any other packet stays as it is.
    pub fn set_quoted(&mut self, new: Tuple) {
        let Transport::IcmpError { .. } = self.transport else { return };
        let at = self.header_len();
        edit_quote(&mut self.bytes_mut()[at..], |quote| set_tuple(quote, new));
    }
}

impl<B: AsRef<[u8]> + AsMut<[u8]>> Ipv6<B> {
    fn bytes_mut(&mut self) -> &mut [u8] {
        let length = self.bytes().len();
        &mut self.buffer.as_mut()[..length]
    }

    /// Sets the DSCP, and leaves the ECN bits.
    pub fn set_dscp(&mut self, dscp: u8) {
        let packet = self.bytes_mut();
        put16(packet, 0, be16(packet, 0) & 0xf03f | u16::from(dscp & 0x3f) << 6);
    }

    /// Sets the hop limit.
    pub fn set_ttl(&mut self, ttl: u8) {
        self.bytes_mut()[7] = ttl;
    }

    /// See [`Ipv4::set_tuple`].
    pub fn set_tuple(&mut self, new: Tuple<Ipv6Addr>) {
        set_ipv6_tuple(self.bytes_mut(), new);
        self.ports = self.chain.layout(self.bytes()).read_ports(self.bytes());
    }

    /// See [`Ipv4::set_quoted`].
    pub fn set_quoted(&mut self, new: Tuple<Ipv6Addr>) {
        let Transport::IcmpError { .. } = self.transport else { return };
        let at = self.header_len();
        edit_quote(&mut self.bytes_mut()[at..], |quote| set_ipv6_tuple(quote, new));
    }
}

fn edit_quote(error: &mut [u8], edit: impl FnOnce(&mut [u8])) {
    let (icmp, quote) = error.split_at_mut(UDP_BYTES);
    let before = Sum::of(quote).fold();
    edit(quote);
    adjust(icmp, 2, Sum::default().replace(before, Sum::of(quote).fold()));
}

fn set_tuple(packet: &mut [u8], new: Tuple) {
    let addresses = Sum::default()
        .replace_address(array::<4>(packet, 12).into(), new.source)
        .replace_address(array::<4>(packet, 16).into(), new.destination);
    packet[12..16].copy_from_slice(&new.source.octets());
    packet[16..20].copy_from_slice(&new.destination.octets());
    adjust(packet, IP_CHECKSUM_AT, addresses);
    set_ports(packet, ipv4::layout(packet), addresses, [new.source_port, new.destination_port]);
}

fn set_ipv6_tuple(packet: &mut [u8], new: Tuple<Ipv6Addr>) {
    let Ok(chain) = Chain::parse(packet) else { return };
    let before = Sum::of(&packet[8..40]).fold();
    packet[8..24].copy_from_slice(&new.source.octets());
    packet[24..40].copy_from_slice(&new.destination.octets());
    let addresses = Sum::default().replace(before, Sum::of(&packet[8..40]).fold());
    set_ports(packet, chain.layout(packet), addresses, [new.source_port, new.destination_port]);
}

/// Also mends the transport checksum, for these and for a change of `addresses`.
/// `packet` may be a quote, which can end before a TCP checksum.
#[inline]
fn set_ports(packet: &mut [u8], layout: Layout, addresses: Sum, ports: [u16; 2]) {
    let Layout { protocol, at, fragment, icmp } = layout;
    if fragment.offset != 0 {
        return;
    }
    // ICMP's checksum has no pseudo-header, unlike ICMPv6's.
    let mut change = if protocol == protocol::ICMP { Sum::default() } else { addresses };
    for (at, port) in layout.ports(packet).into_iter().zip(ports) {
        if let Some(at) = at {
            change = change.replace(be16(packet, at), port);
            put16(packet, at, port);
        }
    }
    match protocol {
        protocol::TCP if packet.len() >= at + 18 => adjust(packet, at + 16, change),
        protocol::UDP if be16(packet, at + 6) != 0 => {
            put16(packet, at + 6, never_zero(change.applied_to(be16(packet, at + 6))));
        }
        _ if protocol == icmp => adjust(packet, at + 2, change),
        // Their checksums cover the addresses too.
        protocol::DCCP | protocol::UDP_LITE if packet.len() >= at + 8 => {
            put16(packet, at + 6, never_zero(change.applied_to(be16(packet, at + 6))));
        }
        _ => {}
    }
}

fn adjust(bytes: &mut [u8], at: usize, change: Sum) {
    put16(bytes, at, change.applied_to(be16(bytes, at)));
}
