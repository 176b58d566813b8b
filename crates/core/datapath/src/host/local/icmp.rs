//! Sends ICMP in the routers' name.

use std::net::IpAddr;

use meshgate_model::{Id, Mac, ObjectRef};
use meshgate_wire::{
    packet::{Ethernet, Ip, Transport},
    peer::link_to,
};

use super::build;
use crate::{
    DropReason,
    host::verdict::{Reply, Verdict},
    services::{self, IcmpError},
};

/// A packet for one of a router's own addresses.
pub fn router(port: ObjectRef, link: Ethernet, packet: Ip<&[u8]>) -> Verdict {
    let reply = match packet.transport() {
        Transport::Udp | Transport::Tcp(_) => {
            error(port, link, packet.destination(), IcmpError::PortUnreachable, packet)
        }
        _ => build(|out| services::echo_reply(out, backwards(link), packet))
            .map(|frame| Reply { port, frame: frame.into() }),
    };
    if reply.is_some() { Verdict::Local(reply) } else { DropReason::Unsupported.into() }
}

/// `None` if no error may be sent about `cause`, which a VM sent under `link`.
pub fn error(
    port: ObjectRef,
    link: Ethernet,
    from: IpAddr,
    error: IcmpError,
    cause: Ip<&[u8]>,
) -> Option<Reply> {
    let frame = build(|out| services::icmp_error(out, backwards(link), from, error, cause))?;
    Some(Reply { port, frame: frame.into() })
}

/// The same for a packet that came from the outside, and has not been translated. If that was for a
/// load balancer's `member`, the error names it to the gateway, as any reply does.
pub fn error_for_outside(
    from: IpAddr,
    error: IcmpError,
    cause: Ip<&[u8]>,
    member: Option<Id>,
) -> Option<Vec<u8>> {
    let blank = Ethernet::ipv4(Mac::default(), Mac::default());
    let link = member.map_or(blank, |id| link_to(id, &cause.key()));
    build(|out| services::icmp_error(out, link, from, error, cause))
}

fn backwards(link: Ethernet) -> Ethernet {
    Ethernet::ipv4(link.destination, link.source)
}
