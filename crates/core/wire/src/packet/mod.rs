//! Ethernet, ARP, IPv4 and IPv6 with the transports that Meshgate looks into.
//!
//! A view checks its bytes once, in `parse`. After that no accessor or rewrite can fail. A rewrite
//! adjusts checksums, so one that was right stays right, and one that was wrong stays wrong.

mod arp;
pub mod checksum;
pub mod ecn;
mod ethernet;
mod ip;
mod ipv4;
mod ipv6;
mod meta;
mod rewrite;
mod transport;
pub mod vlan;

pub use arp::{ARP_BYTES, Arp, ArpOperation};
pub use ethernet::{ETHERNET_BYTES, EtherType, Ethernet};
pub use ip::{Ip, IpHeader};
pub(crate) use ipv4::fill_checksum;
pub use ipv4::{Fragment, IPV4_BYTES, Ipv4, Ipv4Header};
pub use ipv6::{IPV6_BYTES, IPV6_MIN_MTU, Ipv6};
pub use meta::{FlowKey, PacketMeta};
pub use transport::{Tcp, TcpFlags, Transport, Tuple};

/// IP protocol numbers.
pub mod protocol {
    /// RFC 792.
    pub const ICMP: u8 = 1;
    /// RFC 9293.
    pub const TCP: u8 = 6;
    /// RFC 768.
    pub const UDP: u8 = 17;
    /// RFC 4443.
    pub const ICMPV6: u8 = 58;
    /// RFC 4340.
    pub const DCCP: u8 = 33;
    /// RFC 9260.
    pub const SCTP: u8 = 132;
    /// RFC 3828.
    pub const UDP_LITE: u8 = 136;

    /// Whether its header begins with two ports that NAT never changes.
    #[inline]
    pub fn has_fixed_ports(protocol: u8) -> bool {
        matches!(protocol, DCCP | SCTP | UDP_LITE)
    }
}

/// ICMP types, RFC 792.
#[allow(missing_docs, reason = "the RFC's own names")]
pub mod icmp {
    pub const ECHO_REPLY: u8 = 0;
    pub const UNREACHABLE: u8 = 3;
    pub const ECHO_REQUEST: u8 = 8;
    pub const TIME_EXCEEDED: u8 = 11;
    pub const PARAMETER_PROBLEM: u8 = 12;

    /// The type of a ping in `protocol`, which is ICMP or ICMPv6.
    #[inline]
    pub fn echo_request(protocol: u8) -> u8 {
        if protocol == super::protocol::ICMP { ECHO_REQUEST } else { super::icmpv6::ECHO_REQUEST }
    }

    /// The type of its answer.
    #[inline]
    pub fn echo_reply(protocol: u8) -> u8 {
        if protocol == super::protocol::ICMP { ECHO_REPLY } else { super::icmpv6::ECHO_REPLY }
    }
}

/// ICMPv6 types, RFC 4443 and RFC 4861.
#[allow(missing_docs, reason = "the RFCs' own names")]
pub mod icmpv6 {
    pub const UNREACHABLE: u8 = 1;
    pub const TOO_BIG: u8 = 2;
    pub const TIME_EXCEEDED: u8 = 3;
    pub const PARAMETER_PROBLEM: u8 = 4;
    pub const ECHO_REQUEST: u8 = 128;
    pub const ECHO_REPLY: u8 = 129;
    pub const ROUTER_SOLICITATION: u8 = 133;
    pub const ROUTER_ADVERTISEMENT: u8 = 134;
    pub const NEIGHBOUR_SOLICITATION: u8 = 135;
    pub const NEIGHBOUR_ADVERTISEMENT: u8 = 136;
    pub const REDIRECT: u8 = 137;
    /// All the types of neighbour discovery.
    pub const DISCOVERY: std::ops::RangeInclusive<u8> = ROUTER_SOLICITATION..=REDIRECT;
}

/// The bytes of a UDP header, and of an ICMP one.
pub const UDP_BYTES: usize = 8;

/// The bytes of a TCP header without options.
pub const TCP_BYTES: usize = 20;

/// Why bytes are not a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPacket {
    /// It ends before its headers say.
    #[error("the packet is cut short")]
    Truncated,
    /// A field has a value that its protocol forbids.
    #[error("a header field is impossible")]
    Field,
    /// The IPv4 header's checksum is wrong.
    #[error("the IPv4 header checksum is wrong")]
    Checksum,
    /// A fragment that could hide or overwrite what a firewall reads (RFC 1858).
    #[error("the fragment splits a transport header")]
    Fragment,
}

/// The `N` bytes at `at`. Callers have checked the length.
fn array<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    let mut array = [0; N];
    array.copy_from_slice(&bytes[at..at + N]);
    array
}

#[inline]
pub(crate) fn be16(bytes: &[u8], at: usize) -> u16 {
    u16::from_be_bytes(array(bytes, at))
}

#[inline]
pub(crate) fn be32(bytes: &[u8], at: usize) -> u32 {
    u32::from_be_bytes(array(bytes, at))
}

#[inline]
pub(crate) fn put16(bytes: &mut [u8], at: usize, value: u16) {
    bytes[at..at + 2].copy_from_slice(&value.to_be_bytes());
}

/// The address, for code that serves only IPv4: ARP, DHCP and NAT.
pub fn v4(address: std::net::IpAddr) -> Option<std::net::Ipv4Addr> {
    match address {
        std::net::IpAddr::V4(address) => Some(address),
        std::net::IpAddr::V6(_) => None,
    }
}

/// The same for IPv6.
pub fn v6(address: std::net::IpAddr) -> Option<std::net::Ipv6Addr> {
    match address {
        std::net::IpAddr::V4(_) => None,
        std::net::IpAddr::V6(address) => Some(address),
    }
}
