//! Moves a TCP segment or a UDP datagram between a guest's frame, of either family, and the kernel's IPv4.
//! The IP header is made anew, so none of a guest's options reaches the kernel.

use std::net::{IpAddr, Ipv4Addr};

use etherparse::{
    EtherType, Ethernet2Header, Icmpv4Header, Icmpv4Type, IpNumber, IpSlice, Ipv4Header,
    Ipv6Header, LaxIpSlice, icmpv4::DestUnreachableHeader,
};
use meshgate_model::Mac;
use meshgate_wire::{
    packet::{
        UDP_BYTES,
        checksum::{Sum, never_zero},
    },
    proxy::Occupant,
};

use super::{Peer, namespace::KERNEL};

const HOP_LIMIT: u8 = 64;

/// A source and a destination.
type Ends = (IpAddr, IpAddr);

/// Who has sent a frame, and its IP packet.
pub fn parse(occupant: Occupant, frame: &[u8]) -> Option<(Peer, IpSlice<'_>)> {
    let (link, packet) = Ethernet2Header::from_slice(frame).ok()?;
    let packet = IpSlice::from_slice(packet).ok().filter(|it| !it.is_fragmenting_payload())?;
    let (guest, own) = ends_of(&packet);
    let (guest_mac, own_mac) = (Mac(link.source), Mac(link.destination));
    Some((Peer { occupant, guest, guest_mac, own, own_mac }, packet))
}

/// Appends a guest's packet as the kernel is to see it.
pub fn to_kernel(packet: &IpSlice, alias: Ipv4Addr, out: &mut Vec<u8>) -> Option<()> {
    let ends = (alias.into(), KERNEL.into());
    let quote = match (packet.payload_ip_number(), packet.payload().payload) {
        (IpNumber::ICMP, [3, 3, _, _, _, _, _, _, quote @ ..])
        | (IpNumber::IPV6_ICMP, [1, 4, _, _, _, _, _, _, quote @ ..]) => quote,
        _ => return readdress(packet, ends, out),
    };
    // It says that a UDP port is closed.
    let (quoted, _) = LaxIpSlice::from_slice(quote).ok()?;
    let mut quote = Vec::new();
    put_header((ends.1, ends.0), IpNumber::UDP, UDP_BYTES, &mut quote)?;
    quote.extend(quoted.payload().payload.get(..UDP_BYTES)?);
    let kind = Icmpv4Type::DestinationUnreachable(DestUnreachableHeader::Port);
    let header = Icmpv4Header::with_checksum(kind, &quote).to_bytes();
    put_header(ends, IpNumber::ICMP, header.len() + quote.len(), out)?;
    out.extend(header.into_iter().chain(quote));
    Some(())
}

/// Appends the frame that takes a packet of the kernel's to a guest.
pub fn to_guest(packet: &IpSlice, peer: Peer, out: &mut Vec<u8>) -> Option<()> {
    let ether_type = if peer.guest.is_ipv4() { EtherType::IPV4 } else { EtherType::IPV6 };
    let (source, destination) = (peer.own_mac.0, peer.guest_mac.0);
    out.extend(Ethernet2Header { source, destination, ether_type }.to_bytes());
    readdress(packet, (peer.own, peer.guest), out)
}

/// The checksum is adjusted, so one that was wrong stays wrong.
fn readdress(packet: &IpSlice, ends: Ends, out: &mut Vec<u8>) -> Option<()> {
    let (protocol, segment) = (packet.payload_ip_number(), packet.payload().payload);
    let (before, rest) = match protocol {
        IpNumber::TCP => segment.split_at_checked(16)?,
        IpNumber::UDP => segment.split_at_checked(6)?,
        _ => return None,
    };
    let (&checksum, after) = rest.split_first_chunk()?;
    let change = Sum::default().replace(sum_of(ends_of(packet)), sum_of(ends));
    let checksum = match (protocol, u16::from_be_bytes(checksum)) {
        (IpNumber::UDP, 0) => 0,
        (IpNumber::UDP, checksum) => never_zero(change.applied_to(checksum)),
        (_, checksum) => change.applied_to(checksum),
    };
    put_header(ends, protocol, segment.len(), out)?;
    [before, &checksum.to_be_bytes(), after].iter().for_each(|it| out.extend_from_slice(it));
    Some(())
}

fn put_header(ends: Ends, protocol: IpNumber, payload: usize, out: &mut Vec<u8>) -> Option<()> {
    let length = payload.try_into().ok()?;
    match ends {
        (IpAddr::V4(from), IpAddr::V4(to)) => {
            let header = Ipv4Header::new(length, HOP_LIMIT, protocol, from.octets(), to.octets());
            header.ok()?.write(out).ok()
        }
        (IpAddr::V6(from), IpAddr::V6(to)) => {
            let header = Ipv6Header {
                payload_length: length,
                next_header: protocol,
                hop_limit: HOP_LIMIT,
                source: from.octets(),
                destination: to.octets(),
                ..Ipv6Header::default()
            };
            header.write(out).ok()
        }
        _ => None,
    }
}

fn ends_of(packet: &IpSlice) -> Ends {
    (packet.source_addr(), packet.destination_addr())
}

/// The addresses are all that differs in the sums of the two families' pseudo-headers.
fn sum_of((from, to): Ends) -> u16 {
    let add = |sum: Sum, address| match address {
        IpAddr::V4(address) => sum.bytes(&address.octets()),
        IpAddr::V6(address) => sum.bytes(&address.octets()),
    };
    [from, to].into_iter().fold(Sum::default(), add).fold()
}
