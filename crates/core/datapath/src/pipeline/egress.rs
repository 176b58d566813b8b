//! A packet that a VM sends: anti-spoofing, the walk, egress rules, source NAT.

use std::net::{IpAddr, Ipv4Addr};

use meshgate_model::Mac;
use meshgate_wire::packet::{Ethernet, Ipv4, Transport, protocol};

use super::{CtState, FollowUp, Plan, Rejection, View, check_mtu, tracking::PacketMeta};
use crate::{
    DropReason,
    conntrack::{Flow, Found, Side},
    tables::{Destination, RouteError, RouteLookup, RoutePath, Start},
};

impl<'a> View<'a> {
    pub fn egress(&self, link: Ethernet, packet: &Ipv4<&[u8]>) -> Result<Plan<'a>, Rejection> {
        self.egress_as_addressed(link, packet).or_else(|rejection| {
            let is_for_nobody = rejection.reason == DropReason::NoSuchAddress;
            let corrected =
                is_for_nobody.then(|| self.correct_stale_mac(link, packet.destination()));
            let link = corrected.flatten().ok_or(rejection)?;
            let plan = self.egress_as_addressed(link, packet)?;
            Ok(Plan { path: RoutePath { link: Some(link), ..plan.path }, ..plan })
        })
    }

    /// A new VM often gets a deleted one's address. On Ethernet its ARP requests would refresh its
    /// neighbours' caches, but here its own host answers them. So a frame for a MAC that nobody has
    /// goes to the port on this network that has its IP address.
    fn correct_stale_mac(&self, link: Ethernet, address: Ipv4Addr) -> Option<Ethernet> {
        let network = self.port.network;
        let is_for_a_router = self.tenant.interfaces.on(network, |i| i.mac == link.destination);
        let port = self.tenant.ports.with_address(network, address);
        port.filter(|_| is_for_a_router.is_none())
            .map(|port| Ethernet::ipv4(link.source, port.mac()))
    }

    fn egress_as_addressed(
        &self,
        link: Ethernet,
        packet: &Ipv4<&[u8]>,
    ) -> Result<Plan<'a>, Rejection> {
        let destination = packet.destination();
        if !link.destination.is_unicast()
            || destination.is_multicast()
            || destination.is_broadcast()
        {
            return Err(DropReason::NotUnicast.into());
        }
        if !self.may_send_as(link.source, packet.source()) {
            return Err(DropReason::Spoofed.into());
        }
        let start = Start::Network(self.port.network, link.destination);
        let lookup = RouteLookup { start, destination, ttl: packet.ttl() };
        let (path, ct_state) = if packet.transport() == Transport::LaterFragment {
            self.egress_fragment(lookup, packet)?
        } else {
            self.egress_whole(lookup, PacketMeta::of(Side::Vm, packet)?)?
        };
        if packet.bytes().len() > path.mtu.into() {
            check_mtu(packet, path.mtu, self.first_router(link))?;
        }
        Ok(Plan { ct_state, path })
    }

    /// Whether the port may use these source addresses together.
    pub fn may_send_as(&self, mac: Mac, address: Ipv4Addr) -> bool {
        let (port, address) = (self.port, IpAddr::V4(address));
        !port.port_security
            || mac == port.mac && port.fixed_ips.iter().any(|ip| ip.address == address)
            || port.address_pairs.iter().any(|pair| pair.mac == mac && pair.cidr.contains(&address))
    }

    fn egress_whole(
        &self,
        lookup: RouteLookup,
        mut meta: PacketMeta<'a>,
    ) -> Result<(RoutePath<'a>, CtState), Rejection> {
        let earlier = self.flows.find(self.port_index, meta.tuple, self.now);
        let found = earlier.filter(|found| !meta.reopens(&found.flow));
        // A TCP connection cannot follow a new route to another peer, but a datagram can.
        let path = match found.filter(|_| meta.tuple.protocol == protocol::TCP && !meta.can_open())
        {
            Some(found) => self.tenant.lookup_route_to(lookup, found.flow.peer),
            None => self.tenant.lookup_route(lookup, &mut |_| ()),
        };
        let path = path.map_err(|failure| self.unroutable(failure, found, &meta))?;
        match path.destination {
            Destination::Port(_) if !self.port.port_security => {
                return Ok((path, CtState::Untracked));
            }
            Destination::Port(port) => (meta.peer, meta.groups) = (port.id(), port.groups()),
            Destination::Router => {
                self.new_flow(&meta)?;
                return Ok((path, CtState::Untracked));
            }
            Destination::Outside { .. } => {}
        }
        let ct_state = match found {
            Some(found) if found.flow.peer == meta.peer || !meta.can_open() => {
                self.revalidate(found, &meta)?
            }
            _ => CtState::New(self.open(&meta, earlier, path.destination)?),
        };
        Ok((path, ct_state))
    }

    fn open(
        &self,
        meta: &PacketMeta,
        earlier: Option<Found>,
        destination: Destination,
    ) -> Result<Flow, Rejection> {
        let mut flow = self.new_flow(meta)?;
        if earlier.is_some_and(|found| found.flow.needs_another_port()) {
            flow.proto.skip_retry();
        }
        // A late copy of a SYN cannot be told from a quick reuse of its port. Either may keep its
        // translation, and the copy must.
        let keeps_port = |earlier: &Flow| meta.repeats(earlier) && !earlier.needs_another_port();
        let earlier = earlier.map(|found| found.flow).filter(keeps_port);
        match destination {
            Destination::Outside { router, .. }
                if earlier.is_some_and(|it| self.router_of(&it) == Some(router)) =>
            {
                Ok(Flow { nat: earlier.and_then(|it| it.nat), ..flow })
            }
            Destination::Outside { router, snat } => self.snat(flow, meta.transport, router, snat),
            _ => Ok(flow),
        }
    }

    fn egress_fragment(
        &self,
        lookup: RouteLookup,
        packet: &Ipv4<&[u8]>,
    ) -> Result<(RoutePath<'a>, CtState), Rejection> {
        let Some(first) = self.fragments.find(self.port_index, Side::Vm, packet, self.now) else {
            return Err(DropReason::OrphanFragment.into());
        };
        let path = self.tenant.lookup_route_to(lookup, first.peer).map_err(RouteError::reason)?;
        if path.destination.peer() != Some(first.peer) {
            return Err(DropReason::FlowCut.into());
        }
        Ok((path, CtState::Fragment(first.address)))
    }

    fn unroutable(
        &self,
        failure: RouteError,
        found: Option<Found>,
        meta: &PacketMeta,
    ) -> Rejection {
        // A router answers only what the firewall would have let out.
        let is_allowed =
            || found.is_some() || !self.port.port_security || self.new_flow(meta).is_ok();
        let follow_up = match (failure, failure.report()) {
            (RouteError::Nobody(address), _) => FollowUp::Find(address),
            (_, Some((from, error))) if is_allowed() => FollowUp::Report(from, error),
            _ => FollowUp::None,
        };
        Rejection { reason: failure.reason(), follow_up }
    }

    fn first_router(&self, link: Ethernet) -> Ipv4Addr {
        let interface = self.tenant.interfaces.on(self.port.network, |i| i.mac == link.destination);
        interface.map_or(Ipv4Addr::UNSPECIFIED, |interface| interface.address)
    }
}
