//! IPv6 through a gateway, which is routed and never translated.
//!
//! A prefix leads to a tenant, and that tenant's own routers lead on to a port, exactly as on its hosts. So
//! address pairs and static routes count. The prefix is a claim of its subnet, which a restore treats like any other.

use std::{net::IpAddr, time::Duration};

use meshgate_model::ObjectRef;
use meshgate_wire::packet::{Ip, Transport};

use super::{Gateway, GatewaySink, balancer::Front, claims::Claim, queues::millis};
use crate::DropReason;

impl Gateway {
    /// The claim that entitles a port to send from `source`, and that port.
    pub(super) fn check_routed_sender(
        &self,
        port: ObjectRef,
        (source, destination): (IpAddr, IpAddr),
    ) -> Result<(Claim, ObjectRef), DropReason> {
        let topology = self.config.topology(port.tenant).ok_or(DropReason::UnknownSource)?;
        topology.check_sender(port.id, source)?;
        if topology.poses_as_port(port.id, source, destination) {
            return Err(DropReason::Spoofed);
        }
        let found = self.config.claims.prefix_with(source).filter(|it| it.1.tenant == port.tenant);
        let (claim, subnet) = found.ok_or(DropReason::NotOwner)?;
        self.hold_down.check_claim(claim, subnet).map(|()| (claim, port))
    }

    /// Whether it is the public IPv6 address of a bound port of any tenant.
    pub(super) fn is_ports_address(&self, address: IpAddr) -> bool {
        let subnet = self.config.claims.prefix_with(address);
        subnet
            .and_then(|it| self.config.topology(it.1.tenant))
            .is_some_and(|it| it.has_port_at(address))
    }

    /// The port that takes packets for `destination`. `None` if that is a router's own address.
    pub(super) fn routed_port(&self, destination: IpAddr) -> Result<Option<ObjectRef>, DropReason> {
        let (claim, subnet) =
            self.config.claims.prefix_with(destination).ok_or(DropReason::NoSuchAddress)?;
        self.hold_down.check_claim(claim, subnet)?;
        let topology = self.config.topology(subnet.tenant).ok_or(DropReason::NoRoute)?;
        Ok(topology.port_for(destination)?.map(|id| ObjectRef { id, ..subnet }))
    }

    pub(super) fn deliver_routed(
        &mut self,
        packet: Ip<&[u8]>,
        now: Duration,
        sink: &mut impl GatewaySink,
    ) -> Result<(), DropReason> {
        if let Some(Front { claim: (claim, subnet), .. }) =
            self.config.balancer_at(packet.destination())
        {
            self.hold_down.check_claim(claim, subnet)?;
            return match packet.transport() {
                Transport::LaterFragment => self.deliver_later_fragment(packet, now, sink),
                _ => self.balance(subnet.tenant, packet, (millis(now), now), sink),
            };
        }
        let Some(port) = self.routed_port(packet.destination())? else {
            return self.send_echo_reply(packet, now, sink);
        };
        self.admit(port, packet)?;
        self.send(port, packet.bytes(), sink)
    }
}
