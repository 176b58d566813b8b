//! What an agent answers by itself, so that nothing floods: ARP, DHCP and ICMP.
//!
//! These only build. The caller decides whether to answer, and each function appends to `out`.

pub mod dhcp;
mod icmp;

use meshgate_model::Mac;
use meshgate_wire::packet::{Arp, ArpOperation, EtherType, Ethernet};

pub use self::icmp::{IcmpError, echo_reply, icmp_error};

/// The time to live of a packet that an agent makes.
const TTL: u8 = 64;

/// Appends the frame that says `mac` has the address that `request` asked for.
pub fn arp_reply(out: &mut Vec<u8>, request: &Arp, mac: Mac) {
    let to = request.sender_mac;
    out.extend(Ethernet { destination: to, source: mac, ether_type: EtherType::ARP }.to_bytes());
    let reply = Arp {
        operation: ArpOperation::Reply,
        sender_mac: mac,
        sender_ip: request.target_ip,
        target_mac: to,
        target_ip: request.sender_ip,
    };
    reply.write(out);
}
