//! Ethernet II.

use std::net::IpAddr;

use meshgate_model::Mac;

use super::{BadPacket, array, be16, put16};

/// The bytes of an Ethernet header.
pub const ETHERNET_BYTES: usize = 14;

/// What a frame carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EtherType(pub u16);

impl EtherType {
    /// An [`Ipv4`](super::Ipv4) packet.
    pub const IPV4: Self = Self(0x0800);
    /// An IPv6 packet.
    pub const IPV6: Self = Self(0x86dd);
    /// An [`Arp`](super::Arp) message.
    pub const ARP: Self = Self(0x0806);
    /// Reverse ARP, which a hypervisor broadcasts for a guest that it has just received.
    pub const RARP: Self = Self(0x8035);
}

/// An Ethernet header. The payload is the frame from [`ETHERNET_BYTES`] on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ethernet {
    /// To whom.
    pub destination: Mac,
    /// From whom.
    pub source: Mac,
    /// What follows.
    pub ether_type: EtherType,
}

impl Ethernet {
    /// Reads the start of a frame.
    #[inline]
    pub fn parse(frame: &[u8]) -> Result<Self, BadPacket> {
        let header = frame.first_chunk::<ETHERNET_BYTES>().ok_or(BadPacket::Truncated)?;
        Ok(Self {
            destination: Mac(array(header, 0)),
            source: Mac(array(header, 6)),
            ether_type: EtherType(be16(header, 12)),
        })
    }

    /// Splits a frame into its header's bytes, to overwrite, and its payload.
    pub fn split(frame: &mut [u8]) -> Result<(&mut [u8; ETHERNET_BYTES], &mut [u8]), BadPacket> {
        frame.split_first_chunk_mut().ok_or(BadPacket::Truncated)
    }

    /// The header of an IPv4 frame.
    pub fn ipv4(source: Mac, destination: Mac) -> Self {
        Self { destination, source, ether_type: EtherType::IPV4 }
    }

    /// The header of a frame for an IP packet of the same family as `address`.
    pub fn ip(source: Mac, destination: Mac, address: IpAddr) -> Self {
        let ether_type = if address.is_ipv4() { EtherType::IPV4 } else { EtherType::IPV6 };
        Self { destination, source, ether_type }
    }

    /// The header of an answer.
    #[must_use]
    pub fn reversed(self) -> Self {
        Self { source: self.destination, destination: self.source, ..self }
    }

    /// The header on the wire.
    #[inline]
    pub fn to_bytes(self) -> [u8; ETHERNET_BYTES] {
        let mut bytes = [0; ETHERNET_BYTES];
        bytes[..6].copy_from_slice(&self.destination.0);
        bytes[6..12].copy_from_slice(&self.source.0);
        put16(&mut bytes, 12, self.ether_type.0);
        bytes
    }
}
