//! The stateful firewall: which connection a packet belongs to, and whether it may open one.

use std::net::Ipv4Addr;

use meshgate_model::{Direction, Id};
use meshgate_wire::{
    packet::{Ipv4, TcpFlags, Transport, Tuple, icmp},
    tunnel::End,
};

use super::{FollowUp, Rejection, View};
use crate::{
    DropReason,
    conntrack::{Flow, Found, NatKind, ProtoState, Side, State},
    tables::RemoteEndpoint,
};

/// On what grounds a packet passes.
#[derive(Clone, Copy, Debug)]
pub enum CtState {
    /// Nothing about it needs remembering.
    Untracked,
    Established(Found),
    /// It opens this flow, which must be recorded before it leaves.
    New(Flow),
    /// It is an ICMP error about this flow.
    Related(Flow),
    /// Its first fragment passed, with this as the VM's address on the far side of NAT.
    Fragment(Ipv4Addr),
}

impl CtState {
    pub fn flow(self) -> Option<Flow> {
        match self {
            Self::Established(Found { flow, .. }) | Self::New(flow) | Self::Related(flow) => {
                Some(flow)
            }
            Self::Untracked | Self::Fragment(_) => None,
        }
    }
}

/// A packet, as the firewall of one port sees it.
#[derive(Clone, Copy, Debug)]
pub(super) struct PacketMeta<'a> {
    pub side: Side,
    /// Of its connection, as the VM sends it.
    pub tuple: Tuple,
    pub transport: Transport,
    pub peer: Id,
    /// The peer's.
    pub groups: &'a [Id],
}

impl PacketMeta<'_> {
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
                let is_over = flow.state() == State::Closed || flow.proto.is_cut();
                // Only the VM is believed when it says that its own connection is gone.
                let is_gone = || !self.repeats(flow) || flow.proto.vm_has_finished();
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
    pub(super) fn revalidate(&self, found: Found, meta: &PacketMeta) -> Result<CtState, Rejection> {
        let flow = found.flow;
        let is_error = matches!(meta.transport, Transport::IcmpError { .. });
        let verdict = match flow.nat {
            // Another port with the same address is no news about this connection.
            _ if flow.peer != meta.peer => return Err(DropReason::FlowCut.into()),
            _ if self.is_stray(&flow, meta) => return Err(DropReason::NoFlow.into()),
            _ if self.is_mistaken(&flow, meta) => {
                let follow_up = FollowUp::Forget(found);
                return Err(Rejection { reason: DropReason::Unconfirmed, follow_up });
            }
            _ if flow.is_block() || self.is_unproven(&flow, meta) => {
                return Err(Rejection {
                    reason: DropReason::Unconfirmed,
                    follow_up: FollowUp::Recover,
                });
            }
            // The VM has just come from a host with newer config, which may have had another range.
            Some(_) if flow.validated > self.tenant.version && self.router_of(&flow).is_none() => {
                return Err(DropReason::FlowCut.into());
            }
            Some(_) if self.router_of(&flow).is_none() => Err(DropReason::FlowCut),
            _ if flow.validated < self.tenant.version => self.evaluate_acl(&flow, meta.groups),
            _ => Ok(()),
        };
        match verdict {
            Ok(()) if is_error => Ok(CtState::Related(flow)),
            Ok(()) => Ok(self.follow_reopening(found, meta)?),
            Err(reason) => Err(Rejection { reason, follow_up: FollowUp::Cut(found) }),
        }
    }

    /// A peer's SYN may be forged, so it replaces a live flow only once the VM has answered it. The
    /// rules must allow the new connection all the same.
    fn follow_reopening(&self, found: Found, meta: &PacketMeta) -> Result<CtState, DropReason> {
        let (old, known) = (found.flow, CtState::Established(found));
        let tcp = match meta.transport {
            Transport::Tcp(tcp) if tcp.flags.has(TcpFlags::SYN) => tcp,
            _ => return Ok(known),
        };
        let is_news = match meta.side {
            Side::Peer => tcp.flags.is_opening() && old.proto.has_answered(Side::Peer),
            Side::Vm => tcp.flags.has(TcpFlags::ACK) && old.proto.peer_has_reopened(),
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
            validated: self.tenant.version,
            changed: self.now,
            seen: self.now,
            proto: ProtoState::default(),
            ..old
        };
        self.evaluate_acl(&new, meta.groups)?;
        new.proto.advance(meta.side, Side::Peer, meta.transport);
        Ok(if meta.side == Side::Vm { CtState::New(new) } else { known })
    }

    /// The flow that a packet opens, without its translation, if the rules allow it.
    pub(super) fn new_flow(&self, meta: &PacketMeta) -> Result<Flow, DropReason> {
        if !meta.can_open() {
            return Err(DropReason::NoFlow);
        }
        let mut proto = ProtoState::default();
        proto.advance(meta.side, meta.side, meta.transport);
        let flow = Flow {
            port_index: self.port_index,
            tuple: meta.tuple,
            peer: meta.peer,
            opener: meta.side,
            opening: meta.opening(),
            nat: None,
            validated: self.tenant.version,
            changed: self.now,
            seen: self.now,
            proto,
        };
        self.evaluate_acl(&flow, meta.groups).map(|()| flow)
    }

    /// The rule that allows a flow, for `trace`.
    pub fn rule_for(&self, flow: &Flow) -> Option<Id> {
        let groups = self.tenant.ports.get(flow.peer).map_or(&[][..], |peer| peer.groups());
        let (direction, service) = flow.asked_for();
        let other = RemoteEndpoint { address: flow.tuple.destination, groups };
        self.tenant.rules.explain(&self.port.groups, direction, other, service)
    }

    /// A copy from before a loss may not know how far its flow has got.
    fn is_current(&self, flow: &Flow) -> bool {
        self.pool.state_loss.since.is_none_or(|since| flow.changed >= since)
    }

    /// The VM acknowledges an answer that this flow never carried. It came through an earlier flow
    /// for the same SYN, so the peer knows the connection by another port.
    fn is_mistaken(&self, flow: &Flow, meta: &PacketMeta) -> bool {
        let Transport::Tcp(tcp) = meta.transport else { return false };
        !flow.proto.has_answered(Side::Peer)
            && meta.side == Side::Vm
            && tcp.flags.has(TcpFlags::ACK)
            && !tcp.flags.has(TcpFlags::SYN | TcpFlags::RST)
            && flow.nat_kind() == Some(NatKind::Source)
            && self.is_current(flow)
    }

    /// This host may have opened the flow while it was behind. Then gateways have refused all its
    /// packets, and the peer may know the connection by a translation that another host made.
    fn is_unproven(&self, flow: &Flow, meta: &PacketMeta) -> bool {
        self.pool.state_loss.quarantines_datagrams(self.now)
            && flow.is_translated_datagram()
            && meta.side == Side::Vm
            && !flow.proto.has_answered(Side::Peer)
    }

    fn is_stray(&self, flow: &Flow, meta: &PacketMeta) -> bool {
        matches!(meta.transport, Transport::Tcp(tcp) if meta.side == Side::Peer && self.is_current(flow) && flow.is_stray(tcp))
    }

    fn evaluate_acl(&self, flow: &Flow, groups: &[Id]) -> Result<(), DropReason> {
        let (direction, service) = flow.asked_for();
        let other = RemoteEndpoint { address: flow.tuple.destination, groups };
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
