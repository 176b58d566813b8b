//! A packet for a VM: ingress rules and, from the outside, NAT and the routers on the way in.

use std::net::Ipv4Addr;

use meshgate_model::Id;
use meshgate_wire::{
    packet::{Ipv4, Transport, Tuple, protocol},
    tunnel::End,
};

use super::{CtState, FollowUp, Plan, Rejection, View, check_mtu, tracking::PacketMeta};
use crate::{
    DropReason,
    conntrack::{Flow, Side, State},
    tables::{Destination, PortEntry, RouteError, RouteLookup, RoutePath, Start},
};

impl<'a> View<'a> {
    /// From the port `source`. One that this host has yet to hear of is in no group.
    pub fn ingress(&self, source: Id, packet: &Ipv4<&[u8]>) -> Result<Plan<'a>, Rejection> {
        if source == End::OUTSIDE.port {
            return self.ingress_from_outside(packet);
        }
        let ct_state = if !self.port.port_security {
            CtState::Untracked
        } else if packet.transport() == Transport::LaterFragment {
            let first = self.fragments.find(self.port_index, Side::Peer, packet, self.now);
            first.filter(|first| first.peer == source).ok_or(DropReason::OrphanFragment)?;
            CtState::Untracked
        } else {
            let groups = self.tenant.ports.get(source).map_or(&[][..], PortEntry::groups);
            self.admit_from_port(&PacketMeta {
                peer: source,
                groups,
                ..PacketMeta::of(Side::Peer, packet)?
            })?
        };
        let me = self.tenant.ports.get(self.id).ok_or(DropReason::NotHere)?;
        Ok(Plan { ct_state, path: RoutePath::direct(Destination::Port(me)) })
    }

    fn admit_from_port(&self, meta: &PacketMeta) -> Result<CtState, Rejection> {
        match self.flows.find(self.port_index, meta.tuple, self.now) {
            Some(found) if !self.yields_to(&found.flow, meta) => self.revalidate(found, meta),
            _ => Ok(CtState::New(self.new_flow(meta)?)),
        }
    }

    /// Whether a packet from a neighbour may take over the tuple of `flow`.
    fn yields_to(&self, flow: &Flow, meta: &PacketMeta) -> bool {
        if flow.peer == meta.peer {
            return meta.reopens(flow);
        }
        let is_in_use = flow.nat.is_some()
            || flow.tuple.protocol == protocol::TCP
                && flow.state() == State::Established
                && self.tenant.ports.get(flow.peer).is_some();
        meta.can_open() && !is_in_use
    }

    fn ingress_from_outside(&self, packet: &Ipv4<&[u8]>) -> Result<Plan<'a>, Rejection> {
        let (ct_state, router, private) = if packet.transport() == Transport::LaterFragment {
            let first = self.fragments.find(self.port_index, Side::Peer, packet, self.now);
            let first = first.filter(|first| first.peer == End::OUTSIDE.port);
            let private = first.ok_or(DropReason::OrphanFragment)?.address;
            (CtState::Fragment(private), self.router_with(packet.destination()), private)
        } else {
            let ct_state = self.admit_from_outside(&PacketMeta::of(Side::Peer, packet)?)?;
            let flow = ct_state.flow().ok_or(DropReason::NoFlow)?;
            (ct_state, self.router_of(&flow), flow.tuple.source)
        };
        let plan = self.way_in(router.ok_or(DropReason::NotOwner)?, private, packet, ct_state)?;
        check_mtu(packet, plan.path.mtu, packet.destination())?;
        Ok(plan)
    }

    /// `meta` has the public tuple.
    fn admit_from_outside(&self, meta: &PacketMeta) -> Result<CtState, Rejection> {
        let found = self.flows.find_public(self.port_index, meta.tuple, self.now).filter(|found| {
            let is_stale = meta.can_open() && self.router_of(&found.flow).is_none();
            !meta.reopens(&found.flow) && !is_stale
        });
        if let Some(found) = found {
            return self.revalidate(found, meta);
        }
        let Some((tuple, nat)) = self.dnat_lookup(meta.tuple) else {
            let is_mine = self.router_with(meta.tuple.source).is_some();
            return Err(if is_mine { DropReason::NoFlow } else { DropReason::NotOwner }.into());
        };
        let opening = PacketMeta { tuple, ..*meta };
        self.check_outside_source(meta.tuple.source, &opening)?;
        let flow = Flow { nat: Some(nat), ..self.new_flow(&opening)? };
        // The VM could not tell this connection from another that it has on the same tuple.
        let is_taken = self.flows.find(self.port_index, tuple, self.now).is_some_and(|other| {
            let other = other.flow;
            let is_live = other.nat.is_none() || self.router_of(&other).is_some();
            is_live && other.state() != State::Closed && other.nat != flow.nat
        });
        if is_taken { Err(DropReason::TupleTaken.into()) } else { Ok(CtState::New(flow)) }
    }

    /// The reverse path check, for a packet that would open a connection to `public`. A connection
    /// that exists needs none, so ICMP errors pass from any source, and a new route cuts nothing.
    fn check_outside_source(
        &self,
        public: Ipv4Addr,
        opening: &PacketMeta,
    ) -> Result<(), DropReason> {
        let caller = opening.tuple.destination;
        // A subnet that the router does not reach may be a real part of a private outside too. Its
        // addresses get in only where everyone does, so posing as one gains nothing.
        let needs_its_address = || {
            let tuple = Tuple { destination: Ipv4Addr::UNSPECIFIED, ..opening.tuple };
            self.new_flow(&PacketMeta { tuple, ..*opening }).is_err()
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
        ct_state: CtState,
    ) -> Result<Plan<'a>, Rejection> {
        let lookup =
            RouteLookup { start: Start::Outside(router), destination: private, ttl: packet.ttl() };
        let path = self.tenant.lookup_route_to(lookup, self.id).map_err(|failure| {
            let follow_up = match (failure, failure.report()) {
                // The outside sees every router of the tenant at the public address.
                (RouteError::Expired(_), Some((_, error))) => {
                    FollowUp::Report(packet.destination(), error)
                }
                _ => FollowUp::None,
            };
            Rejection { reason: failure.reason(), follow_up }
        })?;
        if path.destination.peer() != Some(self.id) {
            return Err(DropReason::NoRoute.into());
        }
        Ok(Plan { ct_state, path })
    }
}
