//! Which public address and port a connection gets, and whether its port still owns them.

use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};

use meshgate_model::{Floating, Forward, Id, NatRange, Port, RangeState};
use meshgate_wire::packet::{Transport, Tuple, icmp, protocol};

use super::{FollowUp, Rejection, View};
use crate::{
    DropReason,
    conntrack::{Flow, Nat, NatKind, Rotation, StateLoss},
    tables::v4,
};

/// The source NAT ports that a VM's new connections may take.
#[derive(Clone, Copy, Debug, Default)]
pub struct SnatPool {
    pub state_loss: StateLoss,
    /// Whatever else was lost, the table has every live translation that is not TCP.
    pub knows_datagrams: bool,
    /// A range that is being given back to the router.
    pub retiring: Option<Id>,
    /// A range that takes no new sockets, in the hope that it empties.
    pub draining: Option<Id>,
    /// It is short of ports, and its requests for more get no answer.
    pub is_starved: bool,
}

impl SnatPool {
    pub fn ranges(self, port: &Port) -> impl Iterator<Item = &NatRange> + Clone {
        let ranges = port.detail.iter().flat_map(|detail| &detail.ranges);
        ranges.filter(move |range| match self.state_loss.rotation {
            _ if [self.retiring, self.draining].contains(&Some(range.id)) => false,
            _ if range.first > range.last => false,
            Rotation::Done => range.state == RangeState::Active,
            Rotation::UsingSpare => range.id == self.state_loss.spare,
            Rotation::NeedsSpare => false,
        })
    }

    /// Ranges that may carry forgotten TCP connections can still be safe for other protocols.
    fn for_protocol(mut self, protocol: u8) -> Self {
        if self.knows_datagrams && protocol != protocol::TCP {
            self.state_loss.rotation = Rotation::Done;
        }
        self
    }

    /// Where a port comes among those on its router. It undoes [`nth_port`].
    pub fn position(self, port: &Port, public: SocketAddrV4) -> Option<u32> {
        let own = self.ranges(port).find(|range| Self::holds(range, public))?;
        let before = self.ranges(port).take_while(|range| range.id != own.id);
        let before: u32 = before.filter(|range| range.router == own.router).map(Self::size).sum();
        Some(before + u32::from(public.port() - own.first))
    }

    pub fn size(range: &NatRange) -> u32 {
        u32::from(range.last.saturating_sub(range.first)) + 1
    }

    pub fn holds(range: &NatRange, public: SocketAddrV4) -> bool {
        range.address == IpAddr::V4(*public.ip())
            && (range.first..=range.last).contains(&public.port())
    }
}

impl View<'_> {
    /// Gives a new flow that leaves by `router` its translation.
    pub(super) fn snat(
        &self,
        flow: Flow,
        transport: Transport,
        router: Id,
        snat: bool,
    ) -> Result<Flow, Rejection> {
        let tuple = flow.tuple;
        let floating = self.floating().find(|f| f.router == router && f.private == tuple.source);
        if floating.is_none() && !snat {
            return Err(DropReason::NoPublicAddress.into());
        }
        if tuple.protocol != protocol::TCP && self.pool.state_loss.quarantines_datagrams(self.now) {
            return Err(Rejection {
                reason: DropReason::Unconfirmed,
                follow_up: FollowUp::Recover,
            });
        }
        let nat = match (floating.and_then(|floating| v4(floating.public)), transport) {
            (Some(address), _) => Nat {
                kind: NatKind::Floating,
                public: SocketAddrV4::new(address, tuple.source_port),
            },
            (
                _,
                Transport::Tcp(_)
                | Transport::Udp
                | Transport::Icmp { kind: icmp::ECHO_REQUEST, .. },
            ) => {
                let exhausted =
                    Rejection { reason: DropReason::NatExhausted, follow_up: FollowUp::Grow };
                self.free_port(tuple, router).ok_or(exhausted)?
            }
            _ => return Err(DropReason::Unsupported.into()),
        };
        Ok(Flow { nat: Some(nat), ..flow })
    }

    /// The private tuple and the translation of a connection that the outside opens.
    pub(super) fn dnat_lookup(&self, public: Tuple) -> Option<(Tuple, Nat)> {
        let forwarded = self.forwards().find_map(|forward| {
            Some((&forward.via, forwarded_port(forward, public)?, NatKind::Forward))
        });
        let (via, source_port, kind) = forwarded.or_else(|| {
            let floating = self.floating().find(|floating| floating.public == public.source)?;
            Some((floating, public.source_port, NatKind::Floating))
        })?;
        let nat = Nat { kind, public: SocketAddrV4::new(public.source, public.source_port) };
        Some((Tuple { source: v4(via.private)?, source_port, ..public }, nat))
    }

    /// The router that a flow's translation goes through, unless the port has lost either.
    pub(super) fn router_of(&self, flow: &Flow) -> Option<Id> {
        let (nat, private) = (flow.nat?, flow.tuple);
        let maps = |via: &Floating| via.public == *nat.public.ip() && via.private == private.source;
        let router = match nat.kind {
            NatKind::Source => {
                self.ranges().find(|range| SnatPool::holds(range, nat.public))?.router
            }
            NatKind::Floating => self.floating().find(|via| maps(via))?.router,
            NatKind::Forward => {
                let port = |forward| forwarded_port(forward, nat.apply(private));
                let mut forwards = self.forwards();
                forwards.find(|&f| maps(&f.via) && port(f) == Some(private.source_port))?.via.router
            }
            NatKind::Lost => return None,
        };
        let snat = self.tenant.outside_of(router)?;
        (snat || nat.kind != NatKind::Source).then_some(router)
    }

    /// The router of a public address that leads to this port.
    pub(super) fn router_with(&self, public: Ipv4Addr) -> Option<Id> {
        let vias = self.floating().chain(self.forwards().map(|forward| &forward.via));
        let ranges = self.ranges().map(|range| (range.address, range.router));
        let mut addresses = vias.map(|via| (via.public, via.router)).chain(ranges);
        addresses.find(|(address, _)| *address == public).map(|(_, router)| router)
    }

    /// A port serves many destinations, so it need be free only towards this one.
    fn free_port(&self, tuple: Tuple, router: Id) -> Option<Nat> {
        let pool = self.pool.for_protocol(tuple.protocol);
        let ranges = pool.ranges(self.port).filter(|range| range.router == router);
        let total = ranges.clone().map(SnatPool::size).sum();
        let positions = self.port_order.candidates(tuple, total);
        let nat = |public| Nat { kind: NatKind::Source, public };
        let candidates = positions.filter_map(|at| nth_port(ranges.clone(), at)).map(nat);
        let user = |nat: Nat| self.flows.find_public(self.port_index, nat.apply(tuple), self.now);

        let mut preferred = self.mapped_port(tuple, router).map(nat).into_iter();
        let is_free = |nat: &Nat| user(*nat).is_none();
        let free = preferred.find(is_free).or_else(|| candidates.clone().find(is_free));
        if free.is_some() || !self.pool.is_starved {
            return free;
        }
        let users = candidates.filter_map(user).map(|found| found.flow);
        users.filter(|flow| flow.may_yield_port(self.now)).min_by_key(|flow| flow.seen)?.nat
    }

    /// The port that the same UDP socket has towards other destinations, if it may still be used.
    fn mapped_port(&self, tuple: Tuple, router: Id) -> Option<SocketAddrV4> {
        let public = self.flows.mappings.get(self.port_index, tuple)?;
        let pool = SnatPool { draining: None, ..self.pool.for_protocol(tuple.protocol) };
        let mut ranges = pool.ranges(self.port);
        ranges
            .any(|range| range.router == router && SnatPool::holds(range, public))
            .then_some(public)
    }

    fn ranges(&self) -> impl Iterator<Item = &NatRange> {
        self.port.detail.iter().flat_map(|detail| &detail.ranges)
    }

    fn floating(&self) -> impl Iterator<Item = &Floating> {
        self.port.detail.iter().flat_map(|detail| &detail.floating)
    }

    fn forwards(&self) -> impl Iterator<Item = &Forward> {
        self.port.detail.iter().flat_map(|detail| &detail.forwards)
    }
}

fn nth_port<'a>(ranges: impl Iterator<Item = &'a NatRange>, mut n: u32) -> Option<SocketAddrV4> {
    for range in ranges {
        match n.checked_sub(SnatPool::size(range)) {
            Some(rest) => n = rest,
            None => return Some(SocketAddrV4::new(v4(range.address)?, range.first + n as u16)),
        }
    }
    None
}

/// The private port, if `forward` covers the source of this public tuple.
fn forwarded_port(forward: &Forward, public: Tuple) -> Option<u16> {
    let ((first, last), (low, high)) = (forward.public_ports, forward.private_ports);
    let covers = forward.via.public == public.source
        && forward.protocol == public.protocol
        && (first..=last).contains(&public.source_port);
    covers.then(|| low.saturating_add(public.source_port - first).min(high))
}
