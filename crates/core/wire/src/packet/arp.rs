//! ARP for IPv4 over Ethernet, RFC 826.

use std::net::Ipv4Addr;

use meshgate_model::Mac;

use super::{BadPacket, array, be16, put16};

/// The bytes of a message.
pub const ARP_BYTES: usize = 28;

/// Hardware type, protocol type, and the lengths of their addresses.
const ETHERNET_AND_IPV4: [u8; 6] = [0, 1, 8, 0, 6, 4];

/// Question or answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArpOperation {
    /// Who has the target address?
    Request = 1,
    /// The sender has.
    Reply = 2,
}

/// An ARP message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the RFC's own names")]
pub struct Arp {
    pub operation: ArpOperation,
    pub sender_mac: Mac,
    pub sender_ip: Ipv4Addr,
    pub target_mac: Mac,
    pub target_ip: Ipv4Addr,
}

impl Arp {
    /// Reads the payload of an ARP frame.
    pub fn parse(payload: &[u8]) -> Result<Self, BadPacket> {
        let bytes = payload.first_chunk::<ARP_BYTES>().ok_or(BadPacket::Truncated)?;
        let operation = match (array(bytes, 0), be16(bytes, 6)) {
            (ETHERNET_AND_IPV4, 1) => ArpOperation::Request,
            (ETHERNET_AND_IPV4, 2) => ArpOperation::Reply,
            _ => return Err(BadPacket::Field),
        };
        Ok(Self {
            operation,
            sender_mac: Mac(array(bytes, 8)),
            sender_ip: array::<4>(bytes, 14).into(),
            target_mac: Mac(array(bytes, 18)),
            target_ip: array::<4>(bytes, 24).into(),
        })
    }

    /// The message on the wire.
    pub fn to_bytes(self) -> [u8; ARP_BYTES] {
        let mut bytes = [0; ARP_BYTES];
        bytes[..6].copy_from_slice(&ETHERNET_AND_IPV4);
        put16(&mut bytes, 6, self.operation as u16);
        bytes[8..14].copy_from_slice(&self.sender_mac.0);
        bytes[14..18].copy_from_slice(&self.sender_ip.octets());
        bytes[18..24].copy_from_slice(&self.target_mac.0);
        bytes[24..].copy_from_slice(&self.target_ip.octets());
        bytes
    }
}
