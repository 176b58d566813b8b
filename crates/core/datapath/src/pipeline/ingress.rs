//! A packet for a VM: ingress rules and, from the outside, NAT and the routers on the way in.

use std::net::Ipv4Addr;

use meshgate_model::Id;
use meshgate_wire::{
    packet::{Ipv4, Transport, Tuple, protocol},
    tunnel::End,
};

use super::{Admission, Plan, Refusal, Remedy, View, check_mtu, tracking::Sighting};
use crate::{
    DropReason,
    config::{Destination, Neighbour, Start, Stop, Trip, Walk},
    flows::{Flow, Side, State},
};

impl<'a> View<'a> {
    /// From the port `source`. One that this host has yet to hear of is in no group.
    pub fn ingress(&self, source: Id, packet: &Ipv4<&[u8]>) -> Result<Plan<'a>, Refusal> {
        if source == End::OUTSIDE.port {
            return self.ingress_from_outside(packet);
        }
        let admission = if !self.port.port_security {
            Admission::Untracked
        } else if packet.transport() == Transport::LaterFragment {
            let first = self.fragments.find(self.owner, Side::Peer, packet, self.now);
            first.filter(|first| first.peer == source).ok_or(DropReason::OrphanFragment)?;
            Admission::Untracked
        } else {
            let groups = self.tenant.ports.get(source).map_or(&[][..], Neighbour::groups);
            self.admit_neighbour(&Sighting {
                peer: source,
                groups,
                ..Sighting::of(Side::Peer, packet)?
            })?
        };
        let me = self.tenant.ports.get(self.id).ok_or(DropReason::NotHere)?;
        Ok(Plan { admission, trip: Trip::direct(Destination::Port(me)) })
    }

    fn admit_neighbour(&self, seen: &Sighting) -> Result<Admission, Refusal> {
        match self.flows.find(self.owner, seen.tuple, self.now) {
            Some(found) if !self.yields_to(&found.flow, seen) => self.resume(found, seen),
            _ => Ok(Admission::New(self.propose(seen)?)),
        }
    }

    /// Whether a packet from a neighbour may take over the tuple of `flow`.
    fn yields_to(&self, flow: &Flow, seen: &Sighting) -> bool {
        if flow.peer == seen.peer {
            return seen.reopens(flow);
        }
        let is_in_use = flow.nat.is_some()
            || flow.tuple.protocol == protocol::TCP
                && flow.state() == State::Established
                && self.tenant.ports.get(flow.peer).is_some();
        seen.can_open() && !is_in_use
    }

    fn ingress_from_outside(&self, packet: &Ipv4<&[u8]>) -> Result<Plan<'a>, Refusal> {
        let (admission, router, private) = if packet.transport() == Transport::LaterFragment {
            let first = self.fragments.find(self.owner, Side::Peer, packet, self.now);
            let first = first.filter(|first| first.peer == End::OUTSIDE.port);
            let private = first.ok_or(DropReason::OrphanFragment)?.address;
            (Admission::Fragment(private), self.router_with(packet.destination()), private)
        } else {
            let admission = self.admit_outsider(&Sighting::of(Side::Peer, packet)?)?;
            let flow = admission.flow().ok_or(DropReason::NoFlow)?;
            (admission, self.router_of(&flow), flow.tuple.source)
        };
        let plan = self.way_in(router.ok_or(DropReason::NotOwner)?, private, packet, admission)?;
        check_mtu(packet, plan.trip.mtu, packet.destination())?;
        Ok(plan)
    }

    /// `seen` has the public tuple.
    fn admit_outsider(&self, seen: &Sighting) -> Result<Admission, Refusal> {
        let found = self.flows.find_public(self.owner, seen.tuple, self.now).filter(|found| {
            let is_stale = seen.can_open() && self.router_of(&found.flow).is_none();
            !seen.reopens(&found.flow) && !is_stale
        });
        if let Some(found) = found {
            return self.resume(found, seen);
        }
        let Some((tuple, nat)) = self.invitation(seen.tuple) else {
            let is_mine = self.router_with(seen.tuple.source).is_some();
            return Err(if is_mine { DropReason::NoFlow } else { DropReason::NotOwner }.into());
        };
        let opening = Sighting { tuple, ..*seen };
        self.check_outside_source(seen.tuple.source, &opening)?;
        let flow = Flow { nat: Some(nat), ..self.propose(&opening)? };
        // The VM could not tell this connection from another that it has on the same tuple.
        let is_taken = self.flows.find(self.owner, tuple, self.now).is_some_and(|other| {
            let other = other.flow;
            let is_live = other.nat.is_none() || self.router_of(&other).is_some();
            is_live && other.state() != State::Closed && other.nat != flow.nat
        });
        if is_taken { Err(DropReason::TupleTaken.into()) } else { Ok(Admission::New(flow)) }
    }

    /// The reverse path check, for a packet that would open a connection to `public`. A connection
    /// that exists needs none, so ICMP errors pass from any source, and a new route cuts nothing.
    fn check_outside_source(&self, public: Ipv4Addr, opening: &Sighting) -> Result<(), DropReason> {
        let caller = opening.tuple.destination;
        // A subnet that the router does not reach may be a real part of a private outside too. Its
        // addresses get in only where everyone does, so posing as one gains nothing.
        let needs_its_address = || {
            let tuple = Tuple { destination: Ipv4Addr::UNSPECIFIED, ..opening.tuple };
            self.propose(&Sighting { tuple, ..*opening }).is_err()
        };
        let is_inside = opening.can_open()
            && (self.router_with(public).is_some_and(|id| self.tenant.routes_inside(id, caller))
                || self.tenant.private_ranges.contains(caller) && needs_its_address());
        if is_inside { Err(DropReason::InsideSource) } else { Ok(()) }
    }

    fn way_in(
        &self,
        router: Id,
        private: Ipv4Addr,
        packet: &Ipv4<&[u8]>,
        admission: Admission,
    ) -> Result<Plan<'a>, Refusal> {
        let walk = Walk { start: Start::Outside(router), destination: private, ttl: packet.ttl() };
        let trip = self.tenant.walk_to(walk, self.id).map_err(|stop| {
            let remedy = match (stop, stop.report()) {
                // The outside sees every router of the tenant at the public address.
                (Stop::Expired(_), Some((_, error))) => Remedy::Report(packet.destination(), error),
                _ => Remedy::None,
            };
            Refusal { reason: stop.reason(), remedy }
        })?;
        if trip.destination.peer() != Some(self.id) {
            return Err(DropReason::NoRoute.into());
        }
        Ok(Plan { admission, trip })
    }
}
