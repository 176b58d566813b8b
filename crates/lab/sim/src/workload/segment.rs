//! The frames of guests that broadcast, and that pass a virtual IP to each other as keepalived does.

use std::net::{Ipv4Addr, SocketAddrV4};

use meshgate_model::Mac;
use meshgate_testkit::{Kind, Packet};

use super::OPEN_PORT;

/// It comes before the mark, which ends the packet.
const PREFIX: &[u8] = b"segment ";

/// What begins an ARP message for IPv4, up to the last byte of its operation.
const ARP: [u8; 7] = [0, 1, 8, 0, 6, 4, 0];

pub fn virtual_ip(network: u8) -> Ipv4Addr {
    Ipv4Addr::new(10, 0, network, 100)
}

/// That of a virtual IP.
pub fn floating_ip(tenant: usize, network: u8) -> Ipv4Addr {
    Ipv4Addr::new(198, 18, 1, 10 + 2 * tenant as u8 + network)
}

/// A datagram if it is for a group, and otherwise a SYN. Each is a connection of its own.
pub fn packet(from: Ipv4Addr, to: Ipv4Addr, mark: usize) -> Vec<u8> {
    let kind = if to.is_multicast() { Kind::Udp } else { Kind::tcp("S", 0, 0) };
    let packet = Packet::new(
        SocketAddrV4::new(from, 1 + mark as u16),
        SocketAddrV4::new(to, OPEN_PORT),
        kind,
    );
    packet.with_data([PREFIX, &(mark as u64).to_be_bytes()].concat()).bytes()
}

pub fn mark_of(packet: &[u8]) -> Option<usize> {
    let (rest, mark) = packet.split_last_chunk()?;
    rest.ends_with(PREFIX).then(|| u64::from_be_bytes(*mark) as usize)
}

/// A gratuitous ARP, or else the answer to `asker`.
pub fn arp(mac: Mac, address: Ipv4Addr, asker: Option<Mac>) -> Vec<u8> {
    let (operation, target) = if asker.is_some() { (2, [0; 4]) } else { (1, address.octets()) };
    let to = asker.unwrap_or(Mac::BROADCAST).0;
    [&to[..], &mac.0, &[8, 6], &ARP, &[operation], &mac.0, &address.octets(), &to, &target].concat()
}

pub fn is_arp(message: &[u8]) -> bool {
    message.starts_with(&ARP)
}

/// The sender of an ARP probe.
pub fn prober(message: &[u8]) -> Option<Mac> {
    let (mac, rest) = message.strip_prefix(&ARP)?.strip_prefix(&[1])?.split_first_chunk()?;
    rest.starts_with(&[0; 4]).then_some(Mac(*mac))
}
