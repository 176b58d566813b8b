//! Ethernet, ARP and IPv4 with the transports that Meshgate looks into.
//!
//! A view checks its bytes once, in `parse`. After that no accessor or rewrite can fail. A rewrite
//! adjusts checksums, so one that was right stays right, and one that was wrong stays wrong.

mod arp;
pub mod checksum;
mod ethernet;
mod ip;
mod ipv4;
mod meta;
mod rewrite;
mod transport;

pub use arp::{ARP_BYTES, Arp, ArpOperation};
pub use ethernet::{ETHERNET_BYTES, EtherType, Ethernet};
pub use ip::Ip;
pub(crate) use ipv4::fill_checksum;
pub use ipv4::{Fragment, IPV4_BYTES, Ipv4, Ipv4Header};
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
}

/// ICMP types, RFC 792.
#[allow(missing_docs, reason = "the RFC's own names")]
pub mod icmp {
    pub const ECHO_REPLY: u8 = 0;
    pub const UNREACHABLE: u8 = 3;
    pub const ECHO_REQUEST: u8 = 8;
    pub const TIME_EXCEEDED: u8 = 11;
    pub const PARAMETER_PROBLEM: u8 = 12;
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

pub(crate) fn be16(bytes: &[u8], at: usize) -> u16 {
    u16::from_be_bytes(array(bytes, at))
}

pub(crate) fn be32(bytes: &[u8], at: usize) -> u32 {
    u32::from_be_bytes(array(bytes, at))
}

pub(crate) fn put16(bytes: &mut [u8], at: usize, value: u16) {
    bytes[at..at + 2].copy_from_slice(&value.to_be_bytes());
}
