//! Where in its port's queue a packet waits.
//!
//! Each open flow has a lane, and the packets that would open one share a lane with those for the same service. So a
//! flood of new flows, or of one flow, lengthens only its own lane.
//!
//! A host finds a packet's flow in its table. A gateway has none, so it
//! takes a flow for open once it has seen its tuple before, which a flood of random tuples does not achieve.

use std::{
    hash::{BuildHasher, Hash},
    net::Ipv4Addr,
};

use foldhash::quality::FixedState;
use meshgate_model::{HostId, Id, ObjectRef, TenantId};
use meshgate_wire::packet::{FlowKey, Ip, Transport, protocol, vlan};

use crate::services::{dhcp, dhcpv6};

/// Further flows share lanes, so that a round of all lanes stays short.
const FLOW_LANES: u64 = 1_024;
const SERVICE_LANES: u64 = 64;

/// The two ports of an exchange, the lower first.
const DHCP_PORTS: [[u16; 2]; 2] =
    [[dhcp::SERVER_PORT, dhcp::CLIENT_PORT], [dhcpv6::CLIENT_PORT, dhcpv6::SERVER_PORT]];

/// How many tuples are remembered at first, and at most. That is a few seconds of the fastest flood that a worker reads.
const TUPLES: [usize; 2] = [1 << 10, 1 << 20];

/// A packet's place in a [`FairQueue`](super::FairQueue).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// The port that answers for it.
    pub owner: ObjectRef,
    /// Which way it goes.
    pub way: Way,
    /// Which packets it waits behind.
    pub lane: Lane,
}

impl Place {
    /// Stands for all hosts' questions about their ports' lost state, which wait as if they were one tenant's.
    pub(super) const QUESTIONS: ObjectRef = ObjectRef { tenant: TenantId(u64::MAX), id: Id(0) };

    /// That of such a question. A returning zone has one for each port, which would otherwise outweigh all traffic.
    pub fn of_question(asker: HostId) -> Self {
        let lane = Lane::Flow((hash(asker.0) % FLOW_LANES) as u16);
        Self { owner: Self::QUESTIONS, way: Way::Messages, lane }
    }

    /// Whether it is that of a question.
    pub fn is_questions(&self) -> bool {
        self.owner == Self::QUESTIONS
    }
}

/// These take equal turns within a port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// What its VM sends.
    FromPort,
    /// What is sent to that.
    ToPort,
    /// What other agents say about it.
    Messages,
}

/// Packets that keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Those of an open flow.
    Flow(u16),
    /// Those that would open a flow to a service: one protocol, address and port.
    New(u8),
    /// Those of a service whose tuples have not been seen lately. They may be of a flow that was idle.
    Strangers(u8),
}

/// What a packet shows of its flow. It has a hash of its tuple, or the lane of its service, or both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clue {
    /// Its flow is open.
    Open(u64),
    /// It would open one.
    New(u8),
    /// No table says whether it has one.
    Unknown(u64, u8),
}

impl Clue {
    /// For what is no IP packet, such as ARP or a message.
    pub const NO_FLOW: Self = Self::Open(0);

    /// For an Ethernet frame. `has_flow` gives `None` where packets pass without a flow.
    pub fn of_frame(
        frame: &[u8],
        way: Way,
        has_flow: impl FnOnce(&FlowKey) -> Option<bool>,
    ) -> Self {
        let packet = vlan::payload(frame).filter(|(ether_type, _)| ether_type.is_ip());
        packet.map_or(Self::NO_FLOW, |(_, at)| Self::of_packet(&frame[at..], way, has_flow))
    }

    /// The same for an IP packet.
    pub fn of_packet(
        bytes: &[u8],
        way: Way,
        has_flow: impl FnOnce(&FlowKey) -> Option<bool>,
    ) -> Self {
        let Ok(packet) = Ip::parse_bare(bytes) else { return Self::NO_FLOW };
        // A datagram's fragments stay together, although only the first has ports.
        if packet.fragment().is_some() {
            return Self::Open(hash((packet.source(), packet.destination())));
        }
        let key = packet.quoted().map_or(packet.key(), FlowKey::reversed);
        match packet.transport() {
            Transport::Tcp(tcp) if tcp.flags.is_opening() => Self::New(service(key)),
            _ => match has_flow(&key) {
                Some(true) => Self::Open(hash(key)),
                Some(false) if may_open_flow(packet) => Self::New(service(key)),
                // A VM's answers to a flood have only their source in common.
                _ => Self::Unknown(
                    hash(key),
                    service(if way == Way::FromPort { key.reversed() } else { key }),
                ),
            },
        }
    }
}

/// For a packet that is no SYN. Open connections depend on neighbour discovery, DHCP and VRRP, which open none.
fn may_open_flow(packet: Ip<&[u8]>) -> bool {
    let destination = packet.destination();
    match packet.transport() {
        _ if destination.is_multicast() || destination == Ipv4Addr::BROADCAST => false,
        Transport::Tcp(_) => false,
        Transport::Icmp { .. } => packet.is_ping(),
        Transport::Udp => {
            let FlowKey { source_port, destination_port, .. } = packet.key();
            !DHCP_PORTS
                .contains(&[source_port.min(destination_port), source_port.max(destination_port)])
        }
        _ => true,
    }
}

fn service(key: FlowKey) -> u8 {
    let has_ports = matches!(key.protocol, protocol::TCP | protocol::UDP);
    let port = if has_ports { key.destination_port } else { 0 };
    (hash((key.protocol, key.destination, port)) % SERVICE_LANES) as u8
}

fn hash(of: impl Hash) -> u64 {
    FixedState::default().hash_one(of)
}

/// Gives packets their lanes.
#[derive(Default)]
pub struct Sorter {
    /// Fingerprints of the tuples that were seen once, and again. A flood overwrites only the first of each pair.
    seen: Vec<[u16; 2]>,
    strangers: usize,
}

impl Sorter {
    /// Call it once for each packet.
    pub fn lane(&mut self, clue: Clue) -> Lane {
        match clue {
            Clue::New(service) => Lane::New(service),
            Clue::Unknown(hash, service) if !self.has_seen(hash) => Lane::Strangers(service),
            Clue::Unknown(hash, _) | Clue::Open(hash) => Lane::Flow((hash % FLOW_LANES) as u16),
        }
    }

    fn has_seen(&mut self, hash: u64) -> bool {
        if self.seen.is_empty() {
            self.seen = vec![[0; 2]; TUPLES[0]];
        } else if self.strangers > self.seen.len() / 4 && self.seen.len() < TUPLES[1] {
            // Each tuple is then found in the copy that its hash now picks.
            self.seen = self.seen.repeat(4);
        }
        let (at, print) = (hash as usize % self.seen.len(), (hash >> 48) as u16 | 1);
        let [once, again] = &mut self.seen[at];
        let has_seen = *once == print || *again == print;
        *if has_seen { again } else { once } = print;
        self.strangers = self.strangers.saturating_add(usize::from(!has_seen));
        has_seen
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_random_tuples_stays_in_one_lane_and_makes_no_open_flow_a_stranger() {
        let mut sorter = Sorter::default();
        let mut is_stranger =
            |tuple: u64| sorter.lane(Clue::Unknown(hash(tuple), 0)) == Lane::Strangers(0);
        assert_eq!([0; 3].map(&mut is_stranger), [true, false, false]);
        let strangers = (1..=3_000_000).filter(|&it| is_stranger(it)).count();
        assert!(strangers > 2_999_000, "{strangers}");
        assert!(!is_stranger(0));
    }
}
