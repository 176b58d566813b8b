//! Which VM each public address and port leads to.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr},
};

use meshgate_model::{Id, ObjectRef, PortDetail, RangeState, TenantId};
use meshgate_wire::packet::{Tuple, protocol};

const FIRST_OWNER: ObjectRef = ObjectRef { tenant: TenantId(0), id: Id(0) };
const LAST_OWNER: ObjectRef = ObjectRef { tenant: TenantId(u64::MAX), id: Id(u64::MAX) };

/// How a VM comes to have some of a public address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ClaimKind {
    /// A floating IP: every protocol and port.
    Floating,
    /// A port forward, for one protocol.
    Forward(u8),
    /// A source NAT range, for TCP, UDP and ICMP.
    Range,
}

/// A run of ports on a public address. The order groups an address's claims by tenure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Claim {
    pub address: IpAddr,
    pub kind: ClaimKind,
    pub first: u16,
    pub last: u16,
    /// It is a range that its port keeps for after a loss of state.
    pub is_spare: bool,
}

/// The public end of a packet.
#[derive(Clone, Copy, Debug)]
pub(super) struct Endpoint {
    pub address: Ipv4Addr,
    pub protocol: u8,
    pub port: u16,
}

impl Endpoint {
    pub fn source(tuple: Tuple) -> Self {
        Self { address: tuple.source, protocol: tuple.protocol, port: tuple.source_port }
    }

    pub fn destination(tuple: Tuple) -> Self {
        Self::source(tuple.reversed())
    }
}

impl Claim {
    /// All that a port has.
    pub fn all(detail: &PortDetail) -> impl Iterator<Item = Self> + '_ {
        let claim =
            |address, kind, (first, last)| Self { address, kind, first, last, is_spare: false };
        let floating = detail
            .floating
            .iter()
            .map(move |f| claim(f.public, ClaimKind::Floating, (0, u16::MAX)));
        let forwards = (detail.forwards.iter())
            .map(move |f| claim(f.via.public, ClaimKind::Forward(f.protocol), f.public_ports));
        let ranges = detail.ranges.iter().map(move |r| Self {
            is_spare: r.state == RangeState::Spare,
            ..claim(r.address, ClaimKind::Range, (r.first, r.last))
        });
        floating.chain(forwards).chain(ranges)
    }

    pub fn covers(&self, end: Endpoint) -> bool {
        let protocol_fits = match self.kind {
            ClaimKind::Floating => true,
            ClaimKind::Forward(protocol) => protocol == end.protocol,
            ClaimKind::Range => {
                [protocol::TCP, protocol::UDP, protocol::ICMP].contains(&end.protocol)
            }
        };
        protocol_fits && self.address == end.address && (self.first..=self.last).contains(&end.port)
    }
}

/// Every claim of every tenant.
///
/// The owner is part of the key, so a frame that passes a claim from one port to another works
/// whichever of the two it names first.
#[derive(Default)]
pub(super) struct Claims(BTreeSet<(Claim, ObjectRef)>);

impl Claims {
    pub fn insert(&mut self, claim: Claim, owner: ObjectRef) {
        self.0.insert((claim, owner));
    }

    pub fn remove(&mut self, claim: Claim, owner: ObjectRef) {
        self.0.remove(&(claim, owner));
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// The address and tenant of each claim.
    pub fn users(&self) -> impl Iterator<Item = (IpAddr, TenantId)> {
        self.0.iter().map(|(claim, owner)| (claim.address, owner.tenant))
    }

    pub fn floating_ips(&self) -> impl Iterator<Item = (IpAddr, ObjectRef)> {
        let floating = self.0.iter().filter(|(claim, _)| claim.kind == ClaimKind::Floating);
        floating.map(|&(claim, owner)| (claim.address, owner))
    }

    /// The claim that covers `end`, and whose it is.
    pub fn owner(&self, end: Endpoint) -> Option<(Claim, ObjectRef)> {
        let below = |kind| {
            let probe = Claim {
                address: end.address.into(),
                kind,
                first: end.port,
                last: u16::MAX,
                is_spare: true,
            };
            self.0.range(..=(probe, LAST_OWNER)).next_back().copied()
        };
        // An address usually has one kind of claim, and then the first search finds it.
        [ClaimKind::Range, ClaimKind::Forward(end.protocol), ClaimKind::Floating]
            .into_iter()
            .find_map(|kind| below(kind).filter(|(claim, _)| claim.covers(end)))
    }

    /// How many claims on its address come before this one, and how many there are. It reads them
    /// all, and the API allows an address 1,024 forwards.
    pub fn rank(&self, claim: Claim, owner: ObjectRef) -> (usize, usize) {
        let probe = Claim { kind: ClaimKind::Floating, first: 0, last: 0, ..claim };
        let all = self.0.range((probe, FIRST_OWNER)..);
        all.take_while(|(other, _)| other.address == claim.address)
            .fold((0, 0), |(rank, total), other| {
                (rank + usize::from(*other < (claim, owner)), total + 1)
            })
    }

    /// One of the claims on an address: the floating IP, if it is one.
    pub fn first_on(&self, address: Ipv4Addr) -> Option<(Claim, ObjectRef)> {
        let probe = Claim {
            address: address.into(),
            kind: ClaimKind::Floating,
            first: 0,
            last: 0,
            is_spare: false,
        };
        let &found = self.0.range((probe, FIRST_OWNER)..).next()?;
        (found.0.address == address).then_some(found)
    }
}
