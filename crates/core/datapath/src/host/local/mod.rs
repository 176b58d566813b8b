//! What a host answers by itself. A service is one file here, and one arm in [`classify`].

pub mod arp;
mod dhcp;
pub mod dhcpv6;
pub mod icmp;
mod ndp;
mod neighbours;
pub mod proxy;

use meshgate_model::ObjectRef;
use meshgate_wire::packet::{EtherType, Ethernet, Ip, Transport, icmpv6};

use super::{
    Settings,
    verdict::{Reply, SideEffect, Verdict},
    view::Frame,
};
use crate::pipeline::View;

/// A frame from a VM whose port is up. Nothing has checked its source addresses.
pub struct Request<'a> {
    pub port: ObjectRef,
    pub view: &'a View<'a>,
    pub link: Ethernet,
    pub frame: &'a Frame<'a>,
    pub settings: &'a Settings,
}

/// Takes a VM's frames ahead of the pipeline, so its port's groups have no say.
pub struct Service {
    /// For `trace`.
    pub name: &'static str,
    pub answer: fn(&Request, &mut Vec<SideEffect>) -> Verdict,
}

/// The service that a frame is for, if any.
#[inline(always)]
pub fn classify(request: &Request) -> Option<&'static Service> {
    match (request.link.ether_type, &request.frame.ip) {
        (EtherType::ARP, _) => Some(&arp::SERVICE),
        (_, Some(Ip::V4(packet))) if dhcp::takes(request, packet.view()) => Some(&dhcp::SERVICE),
        (_, Some(Ip::V6(packet))) if dhcpv6::takes(request, packet.view()) => {
            Some(&dhcpv6::SERVICE)
        }
        (_, Some(Ip::V6(packet)))
            if let Transport::Icmp { kind, .. } = packet.transport()
                && icmpv6::DISCOVERY.contains(&kind) =>
        {
            ndp::service_for(request, kind)
        }
        (_, Some(packet)) if request.settings.has_proxy => proxy::service_for(packet.destination()),
        _ => None,
    }
}

impl Request<'_> {
    fn reply(&self, frame: &[u8]) -> Reply {
        Reply { port: self.port, frame: frame.into() }
    }
}

/// The frame that `write` makes, if it says that it has made one.
fn build(write: impl FnOnce(&mut Vec<u8>) -> bool) -> Option<Vec<u8>> {
    let mut frame = Vec::new();
    let is_written = write(&mut frame);
    is_written.then_some(frame)
}
