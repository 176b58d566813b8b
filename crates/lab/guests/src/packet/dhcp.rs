//! A running VM renews its lease (RFC 2131). It never sends a DISCOVER, which would say that it has
//! just booted.

use std::net::Ipv4Addr;

use super::{DATAGRAM_BYTES, IP_BYTES, UDP, ethernet::Mac, write_ip_header};

const CLIENT_TO_SERVER: [u8; 4] = [0, 68, 0, 67];
const SERVER_TO_CLIENT: [u8; 4] = [0, 67, 0, 68];
const MESSAGE_BYTES: usize = 300;
/// The cookie, the message type DHCPREQUEST, and the end of the options.
const OPTIONS: [u8; 8] = [99, 130, 83, 99, 53, 1, 3, 255];

pub(crate) fn write_renewal(out: &mut Vec<u8>, transaction: u32, mac: Mac, address: Ipv4Addr) {
    let mut message = [0; MESSAGE_BYTES];
    message[..3].copy_from_slice(&[1, 1, 6]);
    message[4..8].copy_from_slice(&transaction.to_be_bytes());
    message[12..16].copy_from_slice(&address.octets());
    message[28..34].copy_from_slice(&mac);
    message[236..244].copy_from_slice(&OPTIONS);
    let length = DATAGRAM_BYTES + MESSAGE_BYTES;
    write_ip_header(out, UDP, [address, Ipv4Addr::BROADCAST], length);
    let parts: [&[u8]; _] = [&CLIENT_TO_SERVER, &(length as u16).to_be_bytes(), &[0; 2], &message];
    parts.iter().for_each(|part| out.extend_from_slice(part));
}

/// If this is a server's answer: its transaction, and the address that it grants.
pub(crate) fn parse_answer(packet: &[u8]) -> Option<(u32, Ipv4Addr)> {
    let datagram = packet.get(IP_BYTES..).filter(|_| (packet[0], packet[9]) == (0x45, UDP))?;
    let message = datagram.strip_prefix(&SERVER_TO_CLIENT)?.get(4..)?;
    let word = |at: usize| message.get(at..)?.first_chunk::<4>().copied();
    Some((u32::from_be_bytes(word(4)?), word(16)?.into()))
}
