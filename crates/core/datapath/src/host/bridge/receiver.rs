//! Whether a local port gets a frame from the wire.

use std::net::IpAddr;

use meshgate_model::{Direction, Id, Mac, ObjectRef, has_link_scope};
use meshgate_wire::packet::{Arp, ArpOperation, EtherType, Ethernet, Ip, Transport, icmpv6};

use super::{port_with, verdict};
use crate::{
    DropReason,
    conntrack::Side,
    fragments::Datagram,
    host::{
        segment::Traffic,
        verdict::{Action, SideEffect, Target, Verdict},
        view::{Frame, HostView},
    },
    pipeline::View,
    services::ndp::NeighbourMessage,
    tables::RemoteEndpoint,
};

/// Most of what a wire carries is for others, which counts as no drop.
const NOT_FOR_IT: Verdict = Verdict::Local(None);

/// `None` if the port gets it only with a [proof](super::proofs).
pub fn decide(
    host: &HostView,
    port: ObjectRef,
    frame: &Frame,
    effects: &mut Vec<SideEffect>,
) -> Result<Option<Verdict>, DropReason> {
    let (view, link) = (&host.active_view(port)?, frame.link.ok_or(DropReason::Malformed)?);
    let (ports, is_secured) = (&view.tenant.ports, view.port.port_security);
    let (is_addressed, sender) =
        (ports.has_own_mac(port.id, link.destination), port_with(view, link.source));
    let is_for_guests = || !is_secured && port_with(view, link.destination).is_none();
    if !(is_addressed || link.destination.is_group() || is_for_guests()) {
        return Ok(Some(NOT_FOR_IT));
    }
    let neighbour = Neighbour::of(link, frame);
    // Another port's unicast would have come through the tunnel.
    if is_addressed && sender.is_some() || neighbour.is_some_and(|it| it.poses_as_port(view)) {
        return Err(DropReason::Spoofed);
    }
    let is_wanted = match Traffic::of(link, frame)? {
        _ if !is_secured => true,
        Traffic::Ruled(meta, _) | Traffic::LaterFragment(meta) if is_addressed => {
            let decision = view.ingress_from_wire(&meta).and_then(|plan| {
                Ok((plan, Target::vm((port, view), frame, Some(&plan.ct_state))?))
            });
            return Ok(Some(verdict((port, view, Side::Peer), decision, effects)));
        }
        Traffic::Ruled(meta, service) => {
            let admits = |groups: &[Id]| {
                let other = RemoteEndpoint { address: meta.key.source, groups };
                view.tenant.rules.allow(&view.port.groups, Direction::Ingress, other, service)
            };
            let admits_anyone = admits(&[]);
            if !admits_anyone
                && sender.is_some_and(|it| admits(&view.groups_of(it, meta.key.source)))
            {
                return Ok(None);
            }
            admits_anyone
        }
        // The wire's routers and DHCP servers are the operator's.
        Traffic::FromServer { client } => client.is_none_or(|it| ports.has_own_mac(port.id, it)),
        Traffic::LaterFragment(meta) => {
            let first = host.replicator.audience_of(port, Datagram::of(&meta), host.now);
            if first.is_none() && sender.is_some() {
                return Ok(None);
            }
            first.is_some()
        }
        Traffic::ForServers => neighbour.map_or_else(
            || link.destination.is_group() && frame.packet().is_some_and(is_group_query),
            |it| it.concerns(view),
        ),
        Traffic::NotIp => false,
    };
    Ok(Some(if is_wanted {
        Verdict::Forward(Action { flow: None, target: Target::vm((port, view), frame, None)? })
    } else {
        NOT_FOR_IT
    }))
}

/// A switch that snoops stops sending a multicast group to a guest that does not answer these.
pub fn is_group_query(packet: Ip<&[u8]>) -> bool {
    const IGMP: u8 = 2;
    const IGMP_QUERY: u8 = 0x11;
    const MLD_QUERY: u8 = 130;
    match packet.transport() {
        Transport::Other => {
            packet.key().protocol == IGMP && packet.payload().first() == Some(&IGMP_QUERY)
        }
        transport => matches!(transport, Transport::Icmp { kind: MLD_QUERY, .. }),
    }
}

/// A message of ARP or of neighbour discovery.
#[derive(Clone, Copy)]
struct Neighbour {
    /// The address that its sender says is at `mac`.
    address: IpAddr,
    mac: Mac,
    /// The one that it asks or tells about.
    target: IpAddr,
}

impl Neighbour {
    fn of(link: Ethernet, frame: &Frame) -> Option<Self> {
        if link.ether_type == EtherType::ARP {
            let arp = Arp::parse(frame.payload()).ok()?;
            let target =
                if arp.operation == ArpOperation::Request { arp.target_ip } else { arp.sender_ip };
            return Some(Self {
                address: arp.sender_ip.into(),
                mac: arp.sender_mac,
                target: target.into(),
            });
        }
        let packet = frame.packet().filter(|it| it.source().is_ipv6())?;
        let Transport::Icmp { kind, .. } = packet.transport() else { return None };
        let message = NeighbourMessage::parse(packet.payload())?;
        let address = match kind {
            icmpv6::NEIGHBOUR_SOLICITATION => packet.source(),
            icmpv6::NEIGHBOUR_ADVERTISEMENT => message.target.into(),
            _ => return None,
        };
        Some(Self {
            address,
            mac: message.mac.unwrap_or(link.source),
            target: message.target.into(),
        })
    }

    fn poses_as_port(self, view: &View) -> bool {
        let ports = &view.tenant.ports;
        ports
            .with_address(view.port.network, self.address)
            .is_some_and(|it| !ports.has_own_mac(it.id(), self.mac))
    }

    /// Whether it is an announcement, or asks for an address that the port may have.
    fn concerns(self, view: &View) -> bool {
        self.address == self.target
            || has_link_scope(self.target)
            || view.tenant.ports.has_address(view.id, self.target)
    }
}
