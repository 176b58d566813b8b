//! What an agent answers by itself, so that nothing floods: ARP, neighbour discovery, DHCP and ICMP.
//!
//! These only build. The caller decides whether to answer, and each function appends to `out`.

pub mod dhcp;
pub mod dhcpv6;
mod icmp;
pub mod ndp;

use std::net::Ipv4Addr;

use meshgate_model::Mac;
use meshgate_wire::packet::{
    ARP_BYTES, Arp, ArpOperation, ETHERNET_BYTES, EtherType, Ethernet, FlowKey, IpHeader,
    TCP_BYTES, TcpFlags, protocol,
};

pub use self::icmp::{IcmpError, echo_reply, icmp_error};

/// The time to live of a packet that an agent makes.
const TTL: u8 = 64;

/// The frame that says `mac` has the address that `request` asked for.
pub fn arp_reply(request: &Arp, mac: Mac) -> [u8; ETHERNET_BYTES + ARP_BYTES] {
    let to = request.sender_mac;
    let reply = Arp {
        operation: ArpOperation::Reply,
        sender_mac: mac,
        sender_ip: request.target_ip,
        target_mac: to,
        target_ip: request.sender_ip,
    };
    arp_frame(to, &reply)
}

/// The frame that says so unasked (RFC 5227, 2.3). It changes a cache that has the address.
pub fn arp_announcement(address: Ipv4Addr, mac: Mac) -> [u8; ETHERNET_BYTES + ARP_BYTES] {
    arp_request((mac, address), address)
}

/// The frame in which a station asks the network who has `target`.
pub fn arp_request(
    (mac, address): (Mac, Ipv4Addr),
    target: Ipv4Addr,
) -> [u8; ETHERNET_BYTES + ARP_BYTES] {
    let request = Arp {
        operation: ArpOperation::Request,
        sender_mac: mac,
        sender_ip: address,
        target_mac: Mac::default(),
        target_ip: target,
    };
    arp_frame(Mac::BROADCAST, &request)
}

fn arp_frame(destination: Mac, arp: &Arp) -> [u8; ETHERNET_BYTES + ARP_BYTES] {
    let link = Ethernet { destination, source: arp.sender_mac, ether_type: EtherType::ARP };
    let mut frame = [0; _];
    frame[..ETHERNET_BYTES].copy_from_slice(&link.to_bytes());
    frame[ETHERNET_BYTES..].copy_from_slice(&arp.to_bytes());
    frame
}

/// A frame without data. A datagram has no use for the flags and the numbers.
pub fn bare_frame(
    link: Ethernet,
    key: FlowKey,
    flags: TcpFlags,
    [sequence, acknowledgement]: [u32; 2],
) -> Vec<u8> {
    let FlowKey { source, destination, protocol, .. } = key;
    let ports = [key.source_port, key.destination_port].map(u16::to_be_bytes);
    let tcp = [
        sequence.to_be_bytes(),
        acknowledgement.to_be_bytes(),
        [(TCP_BYTES as u8 / 4) << 4, flags.0, 0xff, 0xff],
        [0; 4],
    ];
    let rest = if protocol == protocol::TCP { tcp.as_flattened() } else { &[0; 4] };
    let mut frame = link.to_bytes().to_vec();
    IpHeader { source, destination, protocol, ttl: TTL }
        .write(&mut frame, &[ports.as_flattened(), rest]);
    frame
}
