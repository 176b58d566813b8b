//! What a host answers by itself. A service is one file here, and one arm in [`classify`].

pub mod advertiser;
pub mod arp;
mod dhcp;
pub mod dhcpv6;
pub mod icmp;
mod ndp;
mod neighbours;
pub mod opaque;
pub mod proxy;

use meshgate_model::ObjectRef;
use meshgate_wire::packet::{EtherType, Ethernet, Ip};

use super::{
    broadcast::{Audience, Replication},
    commit::is_first_fragment,
    config::Settings,
    discovery,
    source_guard::{self, Scope},
    verdict::{Reply, SideEffect, Verdict},
    view::Frame,
};
use crate::{DropReason, fragments::Datagram, pipeline::View};

/// A frame from a VM whose port is up. It has passed the [source guard](source_guard).
pub struct Request<'a> {
    pub port: ObjectRef,
    pub view: &'a View<'a>,
    pub link: Ethernet,
    pub frame: &'a Frame<'a>,
    pub settings: &'a Settings,
    scope: Scope,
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
        (_, Some(packet)) if let Some(kind) = discovery::message_type(&packet.view()) => {
            ndp::service_for(request, kind)
        }
        (_, Some(packet)) if request.settings.has_proxy => proxy::service_for(packet.destination()),
        _ => None,
    }
}

impl<'a> Request<'a> {
    #[inline(always)]
    pub fn new(
        (port, view): (ObjectRef, &'a View<'a>),
        (link, frame): (Ethernet, &'a Frame<'a>),
        settings: &'a Settings,
    ) -> Result<Self, DropReason> {
        let scope = source_guard::check(port, view, link, frame)?;
        Ok(Self { port, view, link, frame, settings, scope })
    }

    /// Whether anybody but the host may see it as it is.
    pub fn may_leave(&self) -> bool {
        self.scope == Scope::Network
    }

    /// The verdict that copies it to others, with a source that its port can vouch for.
    pub fn replicate(&self, audience: Audience, effects: &mut Vec<SideEffect>) -> Verdict {
        opaque::follow_client(self, effects);
        if self.may_leave() {
            return Verdict::Replicate(Replication::of(self, audience));
        }
        if self.replicate_aside(audience, effects) {
            Verdict::Local(None)
        } else {
            DropReason::Spoofed.into()
        }
    }

    /// The same beside another verdict. Returns whether there is such a source.
    fn replicate_aside(&self, audience: Audience, effects: &mut Vec<SideEffect>) -> bool {
        let frame = match self.scope {
            Scope::Network => Some([&self.link.to_bytes(), self.frame.payload()].concat()),
            Scope::Host => opaque::from_own_address(self),
        };
        let replication = Replication::of(self, audience);
        frame.map(|it| effects.push(SideEffect::ReplicateOnce(replication, it))).is_some()
    }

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

impl Replication {
    /// Only a [`Request`] can be copied, since that has passed the source guard.
    pub fn of(request: &Request, audience: Audience) -> Self {
        let first = request.frame.packet().filter(is_first_fragment);
        Self { port: request.port, audience, begins: first.map(|it| Datagram::of(&it.meta())) }
    }
}
