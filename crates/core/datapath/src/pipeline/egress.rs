//! A packet that a VM sends: anti-spoofing, the walk, egress rules, source NAT.

use std::net::{IpAddr, Ipv4Addr};

use meshgate_model::Mac;
use meshgate_wire::packet::{Ethernet, Ipv4, Transport, protocol};

use super::{Admission, Plan, Refusal, Remedy, View, check_mtu, tracking::Sighting};
use crate::{
    DropReason,
    config::{Destination, Start, Stop, Trip, Walk},
    flows::{Flow, Found, Side},
};

impl<'a> View<'a> {
    pub fn egress(&self, link: Ethernet, packet: &Ipv4<&[u8]>) -> Result<Plan<'a>, Refusal> {
        self.egress_as_addressed(link, packet).or_else(|refusal| {
            let is_for_nobody = refusal.reason == DropReason::NoSuchAddress;
            let corrected =
                is_for_nobody.then(|| self.correct_stale_mac(link, packet.destination()));
            let link = corrected.flatten().ok_or(refusal)?;
            let plan = self.egress_as_addressed(link, packet)?;
            Ok(Plan { trip: Trip { link: Some(link), ..plan.trip }, ..plan })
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
    ) -> Result<Plan<'a>, Refusal> {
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
        let walk = Walk { start, destination, ttl: packet.ttl() };
        let (trip, admission) = if packet.transport() == Transport::LaterFragment {
            self.egress_fragment(walk, packet)?
        } else {
            self.egress_whole(walk, Sighting::of(Side::Vm, packet)?)?
        };
        if packet.bytes().len() > trip.mtu.into() {
            check_mtu(packet, trip.mtu, self.first_router(link))?;
        }
        Ok(Plan { admission, trip })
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
        walk: Walk,
        mut seen: Sighting<'a>,
    ) -> Result<(Trip<'a>, Admission), Refusal> {
        let earlier = self.flows.find(self.owner, seen.tuple, self.now);
        let found = earlier.filter(|found| !seen.reopens(&found.flow));
        // A TCP connection cannot follow a new route to another peer, but a datagram can.
        let trip = match found.filter(|_| seen.tuple.protocol == protocol::TCP && !seen.can_open())
        {
            Some(found) => self.tenant.walk_to(walk, found.flow.peer),
            None => self.tenant.walk(walk, &mut |_| ()),
        };
        let trip = trip.map_err(|stop| self.stopped(stop, found, &seen))?;
        match trip.destination {
            Destination::Port(_) if !self.port.port_security => {
                return Ok((trip, Admission::Untracked));
            }
            Destination::Port(port) => (seen.peer, seen.groups) = (port.id(), port.groups()),
            Destination::Router => {
                self.propose(&seen)?;
                return Ok((trip, Admission::Untracked));
            }
            Destination::Outside { .. } => {}
        }
        let admission = match found {
            Some(found) if found.flow.peer == seen.peer || !seen.can_open() => {
                self.resume(found, &seen)?
            }
            _ => Admission::New(self.open(&seen, earlier, trip.destination)?),
        };
        Ok((trip, admission))
    }

    fn open(
        &self,
        seen: &Sighting,
        earlier: Option<Found>,
        destination: Destination,
    ) -> Result<Flow, Refusal> {
        let mut flow = self.propose(seen)?;
        if earlier.is_some_and(|found| found.flow.needs_another_port()) {
            flow.progress.skip_retry();
        }
        // A late copy of a SYN cannot be told from a quick reuse of its port. Either may keep its
        // translation, and the copy must.
        let keeps_port = |earlier: &Flow| seen.repeats(earlier) && !earlier.needs_another_port();
        let earlier = earlier.map(|found| found.flow).filter(keeps_port);
        match destination {
            Destination::Outside { router, .. }
                if earlier.is_some_and(|it| self.router_of(&it) == Some(router)) =>
            {
                Ok(Flow { nat: earlier.and_then(|it| it.nat), ..flow })
            }
            Destination::Outside { router, snat } => {
                self.translate(flow, seen.transport, router, snat)
            }
            _ => Ok(flow),
        }
    }

    fn egress_fragment(
        &self,
        walk: Walk,
        packet: &Ipv4<&[u8]>,
    ) -> Result<(Trip<'a>, Admission), Refusal> {
        let Some(first) = self.fragments.find(self.owner, Side::Vm, packet, self.now) else {
            return Err(DropReason::OrphanFragment.into());
        };
        let trip = self.tenant.walk_to(walk, first.peer).map_err(Stop::reason)?;
        if trip.destination.peer() != Some(first.peer) {
            return Err(DropReason::FlowCut.into());
        }
        Ok((trip, Admission::Fragment(first.address)))
    }

    fn stopped(&self, stop: Stop, found: Option<Found>, seen: &Sighting) -> Refusal {
        // A router answers only what the firewall would have let out.
        let is_allowed =
            || found.is_some() || !self.port.port_security || self.propose(seen).is_ok();
        let remedy = match (stop, stop.report()) {
            (Stop::Nobody(address), _) => Remedy::Find(address),
            (_, Some((from, error))) if is_allowed() => Remedy::Report(from, error),
            _ => Remedy::None,
        };
        Refusal { reason: stop.reason(), remedy }
    }

    fn first_router(&self, link: Ethernet) -> Ipv4Addr {
        let interface = self.tenant.interfaces.on(self.port.network, |i| i.mac == link.destination);
        interface.map_or(Ipv4Addr::UNSPECIFIED, |interface| interface.address)
    }
}
