//! Keeps a physical network's IPv4 from the host's kernel, which sees each frame that the agent does.
//!
//! With a reverse path filter, a device that has no IPv4 address takes no packet and answers no ARP question. One that has
//! an address works as before.

use std::{fs, io};

use netlink_packet_core::{DefaultNla, Emitable};
use netlink_packet_route::{
    RouteNetlinkMessage as Message,
    link::{LinkAttribute, LinkMessage},
};

use super::routes::Kernel;

/// From `linux/if_link.h` and `linux/ip.h`. Each holds the next.
const IFLA_AF_SPEC: u16 = 26;
const AF_INET: u16 = 2;
const IFLA_INET_CONF: u16 = 1;
const IPV4_DEVCONF_RP_FILTER: u16 = 8;

const LOOSE: u32 = 2;

/// Turns that filter on for a device, unless it is on already. The agent may not write to `/proc/sys`.
pub fn enable_filter(device: &str) -> io::Result<()> {
    for name in ["all", device] {
        if fs::read_to_string(format!("/proc/sys/net/ipv4/conf/{name}/rp_filter"))?.trim() != "0" {
            return Ok(());
        }
    }
    let wrap = |value, kind| {
        let attribute = DefaultNla::new(kind, value);
        let mut bytes = vec![0; attribute.buffer_len()];
        attribute.emit(&mut bytes);
        bytes
    };
    let setting = [IPV4_DEVCONF_RP_FILTER, IFLA_INET_CONF, AF_INET]
        .into_iter()
        .fold(LOOSE.to_ne_bytes().to_vec(), wrap);
    let mut request = LinkMessage::default();
    request.header.index = meshgate_sys::tun::index(device).ok_or(io::ErrorKind::NotFound)?;
    request.attributes.push(LinkAttribute::Other(DefaultNla::new(IFLA_AF_SPEC, setting)));
    Kernel::open()?.change(Message::SetLink(request), 0)
}
