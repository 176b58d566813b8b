//! The stateful firewall: which connection a packet belongs to, and whether it may open one.

use std::net::Ipv4Addr;

use meshgate_model::{Direction, Id};
use meshgate_wire::{
    packet::{Ipv4, TcpFlags, Transport, Tuple, icmp},
    tunnel::End,
};

use super::{Refusal, Remedy, View};
use crate::{
    DropReason,
    config::Caller,
    flows::{Flow, Found, NatKind, Progress, Side, State},
};

/// On what grounds a packet passes.
#[derive(Clone, Copy, Debug)]
pub enum Admission {
    /// Nothing about it needs remembering.
    Untracked,
    Known(Found),
    /// It opens this flow, which must be recorded before it leaves.
    New(Flow),
    /// It is an ICMP error about this flow.
    Related(Flow),
    /// Its first fragment passed, with this as the VM's address on the far side of NAT.
    Fragment(Ipv4Addr),
}

impl Admission {
    pub fn flow(self) -> Option<Flow> {
        match self {
            Self::Known(Found { flow, .. }) | Self::New(flow) | Self::Related(flow) => Some(flow),
            Self::Untracked | Self::Fragment(_) => None,
        }
    }
}

/// A packet, as the firewall of one port sees it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sighting<'a> {
    pub side: Side,
    /// Of its connection, as the VM sends it.
    pub tuple: Tuple,
    pub transport: Transport,
    pub peer: Id,
    /// The peer's.
    pub groups: &'a [Id],
}

impl Sighting<'_> {
    /// With the outside as its peer, until the caller knows better.
    pub fn of(side: Side, packet: &Ipv4<&[u8]>) -> Result<Self, DropReason> {
        let transport = packet.transport();
        let sent = match transport {
            Transport::IcmpError { quoted, .. } if quoted.source == packet.destination() => {
                quoted.reversed()
            }
            Transport::IcmpError { .. } => return Err(DropReason::Malformed),
            _ => packet.tuple(),
        };
        let tuple = if side == Side::Vm { sent } else { sent.reversed() };
        Ok(Self { side, tuple, transport, peer: End::OUTSIDE.port, groups: &[] })
    }

    pub fn can_open(&self) -> bool {
        match self.transport {
            Transport::Tcp(tcp) => tcp.flags.is_opening(),
            Transport::Icmp { kind, .. } => kind != icmp::ECHO_REPLY,
            Transport::Udp | Transport::Other => true,
            Transport::IcmpError { .. } | Transport::LaterFragment => false,
        }
    }

    /// Whether it starts another connection on the tuple of `flow`.
    pub fn reopens(&self, flow: &Flow) -> bool {
        match self.transport {
            Transport::Tcp(tcp) if tcp.flags.is_opening() => {
                let is_over = flow.state() == State::Closed || flow.progress.is_cut();
                // Only the VM is believed when it says that its own connection is gone.
                let is_gone = || !self.repeats(flow) || flow.progress.vm_has_finished();
                is_over || self.side == Side::Vm && (is_gone() || flow.needs_another_port())
            }
            Transport::Icmp { .. } if !flow.is_block() => {
                self.side == flow.opener && self.opening() != flow.opening
            }
            _ => false,
        }
    }

    /// Whether it may be another copy of the packet that opened `flow`.
    pub fn repeats(&self, flow: &Flow) -> bool {
        self.side == flow.opener && self.opening() == flow.opening
    }

    fn opening(&self) -> u16 {
        match self.transport {
            Transport::Icmp { kind, code } => u16::from_be_bytes([kind, code]),
            Transport::Tcp(tcp) => (tcp.sequence >> 16) as u16,
            _ => 0,
        }
    }
}

impl View<'_> {
    /// Lets a packet go on with its flow, if all that the flow relies on is still there.
    pub(super) fn resume(&self, found: Found, seen: &Sighting) -> Result<Admission, Refusal> {
        let flow = found.flow;
        let is_error = matches!(seen.transport, Transport::IcmpError { .. });
        let verdict = match flow.nat {
            // Another port with the same address is no news about this connection.
            _ if flow.peer != seen.peer => return Err(DropReason::FlowCut.into()),
            _ if self.is_stray(&flow, seen) => return Err(DropReason::NoFlow.into()),
            _ if self.is_mistaken(&flow, seen) => {
                let remedy = Remedy::Forget(found);
                return Err(Refusal { reason: DropReason::Unconfirmed, remedy });
            }
            _ if flow.is_block() || self.is_unproven(&flow, seen) => {
                return Err(Refusal { reason: DropReason::Unconfirmed, remedy: Remedy::Recover });
            }
            // The VM has just come from a host with newer config, which may have had another range.
            Some(_) if flow.judged > self.tenant.version && self.router_of(&flow).is_none() => {
                return Err(DropReason::FlowCut.into());
            }
            Some(_) if self.router_of(&flow).is_none() => Err(DropReason::FlowCut),
            _ if flow.judged < self.tenant.version => self.judge(&flow, seen.groups),
            _ => Ok(()),
        };
        match verdict {
            Ok(()) if is_error => Ok(Admission::Related(flow)),
            Ok(()) => Ok(self.follow_reopening(found, seen)?),
            Err(reason) => Err(Refusal { reason, remedy: Remedy::Cut(found) }),
        }
    }

    /// A peer's SYN may be forged, so it replaces a live flow only once the VM has answered it. The
    /// rules must allow the new connection all the same.
    fn follow_reopening(&self, found: Found, seen: &Sighting) -> Result<Admission, DropReason> {
        let (old, known) = (found.flow, Admission::Known(found));
        let tcp = match seen.transport {
            Transport::Tcp(tcp) if tcp.flags.has(TcpFlags::SYN) => tcp,
            _ => return Ok(known),
        };
        let is_news = match seen.side {
            Side::Peer => tcp.flags.is_opening() && old.progress.has_answered(Side::Peer),
            Side::Vm => tcp.flags.has(TcpFlags::ACK) && old.progress.peer_has_reopened(),
        };
        if !is_news {
            return Ok(known);
        }
        if old.nat_kind() == Some(NatKind::Source) {
            return Err(DropReason::NoFlow);
        }
        let mut new = Flow {
            opener: Side::Peer,
            opening: (tcp.acknowledgement.wrapping_sub(1) >> 16) as u16,
            judged: self.tenant.version,
            changed: self.now,
            seen: self.now,
            progress: Progress::default(),
            ..old
        };
        self.judge(&new, seen.groups)?;
        new.progress.advance(seen.side, Side::Peer, seen.transport);
        Ok(if seen.side == Side::Vm { Admission::New(new) } else { known })
    }

    /// The flow that a packet opens, without its translation, if the rules allow it.
    pub(super) fn propose(&self, seen: &Sighting) -> Result<Flow, DropReason> {
        if !seen.can_open() {
            return Err(DropReason::NoFlow);
        }
        let mut progress = Progress::default();
        progress.advance(seen.side, seen.side, seen.transport);
        let flow = Flow {
            owner: self.owner,
            tuple: seen.tuple,
            peer: seen.peer,
            opener: seen.side,
            opening: seen.opening(),
            nat: None,
            judged: self.tenant.version,
            changed: self.now,
            seen: self.now,
            progress,
        };
        self.judge(&flow, seen.groups).map(|()| flow)
    }

    /// The rule that allows a flow, for `trace`.
    pub fn rule_for(&self, flow: &Flow) -> Option<Id> {
        let groups = self.tenant.ports.get(flow.peer).map_or(&[][..], |peer| peer.groups());
        let (direction, service) = flow.asked_for();
        let other = Caller { address: flow.tuple.destination, groups };
        self.tenant.rules.explain(&self.port.groups, direction, other, service)
    }

    /// A copy from before a loss may not know how far its flow has got.
    fn is_current(&self, flow: &Flow) -> bool {
        self.pool.doubt.since.is_none_or(|since| flow.changed >= since)
    }

    /// The VM acknowledges an answer that this flow never carried. It came through an earlier flow
    /// for the same SYN, so the peer knows the connection by another port.
    fn is_mistaken(&self, flow: &Flow, seen: &Sighting) -> bool {
        let Transport::Tcp(tcp) = seen.transport else { return false };
        !flow.progress.has_answered(Side::Peer)
            && seen.side == Side::Vm
            && tcp.flags.has(TcpFlags::ACK)
            && !tcp.flags.has(TcpFlags::SYN | TcpFlags::RST)
            && flow.nat_kind() == Some(NatKind::Source)
            && self.is_current(flow)
    }

    /// This host may have opened the flow while it was behind. Then gateways have refused all its
    /// packets, and the peer may know the connection by a translation that another host made.
    fn is_unproven(&self, flow: &Flow, seen: &Sighting) -> bool {
        self.pool.doubt.bars_datagrams(self.now)
            && flow.is_translated_datagram()
            && seen.side == Side::Vm
            && !flow.progress.has_answered(Side::Peer)
    }

    fn is_stray(&self, flow: &Flow, seen: &Sighting) -> bool {
        matches!(seen.transport, Transport::Tcp(tcp) if seen.side == Side::Peer && self.is_current(flow) && flow.is_stray(tcp))
    }

    fn judge(&self, flow: &Flow, groups: &[Id]) -> Result<(), DropReason> {
        let (direction, service) = flow.asked_for();
        let other = Caller { address: flow.tuple.destination, groups };
        let rules = &self.tenant.rules;
        if !self.port.port_security || rules.allow(&self.port.groups, direction, other, service) {
            return Ok(());
        }
        Err(match direction {
            Direction::Egress => DropReason::EgressDenied,
            Direction::Ingress => DropReason::IngressDenied,
        })
    }
}
