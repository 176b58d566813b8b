//! One connection of one local port, and its seven words.

use std::{
    cmp::Ordering,
    net::{Ipv4Addr, SocketAddrV4},
};

use meshgate_model::{Direction, Id, Version};
use meshgate_wire::packet::{Tcp, TcpFlags, Transport, Tuple, protocol};
use serde::{Deserialize, Serialize};

use super::{Millis, PortIndex, ProtoState, Side, State, guard::Tombstone, proto_state::flag};
use crate::{tables::Service, timeouts};

/// A flow in the table and in a state message. Changing the layout changes both formats.
///
/// ```text
/// 0  local address, remote address                                     never change
/// 1  local port, remote port, public port, protocol, flags
/// 2  the peer's port id
/// 3  public address, owner, opening
/// 4  the version that judged it                                        change in place
/// 5  when it changed (40 bits), seconds until it was last seen (9), progress (15)
/// 6  TCP's sequence numbers
/// ```
///
/// Flag bit 7 is kept for IPv6, whose flows will put their addresses in a second record.
pub type Packed = [u64; 7];

/// How many of the words never change.
pub(super) const FIXED_WORDS: usize = 4;

/// The word that changes with nearly every TCP segment. An old value does no harm.
pub(super) const SEQUENCE_WORD: usize = 6;

const TIME_BITS: u32 = 40;

/// The most that `seen` can be after `changed`.
const MAX_QUIET_S: u64 = (1 << (64 - TIME_BITS - flag::COUNT)) - 1;
const _: () = assert!(timeouts::TCP_ESTABLISHED / 16 < MAX_QUIET_S * 1000);

/// Set in a tombstone's second word if its flow is a stream.
const TOMBSTONE_STREAM: u64 = 1 << 7;

/// A flow is young until its opener's sequence numbers have left their first two blocks.
const YOUNG_BLOCKS: u16 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flow {
    pub port_index: PortIndex,
    /// As the VM sends it.
    pub tuple: Tuple,
    /// The port at the other end, or the outside's.
    pub peer: Id,
    pub opener: Side,
    /// Of its first packet: the ICMP type and code, or the high half of the TCP sequence number.
    pub opening: u16,
    pub nat: Option<Nat>,
    pub validated: Version,
    /// When its progress last changed, or its timer was last renewed. A move copies again only
    /// what has changed, so a packet renews the timer only once a sixteenth of it has run.
    pub changed: Millis,
    /// When its last packet came, to the second.
    pub seen: Millis,
    pub proto: ProtoState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Nat {
    pub kind: NatKind,
    /// The VM's end, as the outside sees it.
    pub public: SocketAddrV4,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NatKind {
    Source = 1,
    Floating = 2,
    Forward = 3,

    /// It had a translation that was lost, so it gets no other.
    Lost = 5,
}

impl Nat {
    const LOST: Self =
        Self { kind: NatKind::Lost, public: SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0) };

    /// What the outside sees of a packet that the VM sends.
    pub fn apply(self, tuple: Tuple) -> Tuple {
        Tuple { source: *self.public.ip(), source_port: self.public.port(), ..tuple }
    }
}

impl Flow {
    /// The time of a lost flow until its port is active, since no packet can renew it before.
    pub const NOT_YET: Millis = (1 << TIME_BITS) - 1;

    /// What is left of a flow when only its tombstone is.
    pub(super) fn lost([addresses, rest]: Tombstone) -> Self {
        let flow = Self::unpack([addresses, rest & !0xffff_00ff, 0, rest & 0xffff_0000, 0, 0, 0]);
        let nat = Some(Nat::LOST);
        let mut proto = ProtoState::ANSWERED;
        proto.set_stream(rest & TOMBSTONE_STREAM != 0);
        Self { nat, changed: Self::NOT_YET, seen: Self::NOT_YET, proto, ..flow }
    }

    /// The progress of a flow of datagrams that is taken up again, with that idle timeout.
    pub fn resumed_proto(idle_limit: Millis) -> ProtoState {
        let mut proto = ProtoState::ANSWERED;
        proto.set_stream(idle_limit >= timeouts::UDP_STREAM);
        proto
    }

    /// Its first two words, with the owner in place of the public port.
    pub(super) fn tombstone(&self) -> Option<Tombstone> {
        (self.nat.is_some() && self.tuple.protocol != protocol::TCP).then(|| {
            let [addresses, ports, ..] = self.pack();
            let stream = if self.proto.is_stream() { TOMBSTONE_STREAM } else { 0 };
            [addresses, ports & !0xffff_00ff | u64::from(self.port_index.0) << 16 | stream | 1]
        })
    }

    /// Whether it is there only to keep its tuple from being translated.
    pub fn is_block(&self) -> bool {
        self.nat_kind() == Some(NatKind::Lost)
    }

    /// Whether it has a translation, and no SYN by which to tell it from a new connection.
    pub fn is_translated_datagram(&self) -> bool {
        self.tuple.protocol != protocol::TCP && self.public_tuple().is_some()
    }

    pub fn state(&self) -> State {
        self.proto.state()
    }

    pub fn nat_kind(&self) -> Option<NatKind> {
        self.nat.map(|nat| nat.kind)
    }

    /// As the outside sees what the VM sends, if it is translated.
    pub fn public_tuple(&self) -> Option<Tuple> {
        self.nat.filter(|_| !self.is_block()).map(|nat| nat.apply(self.tuple))
    }

    /// Which rules judge it, and as what.
    pub fn asked_for(&self) -> (Direction, Service) {
        let (direction, port) = match self.opener {
            Side::Vm => (Direction::Egress, self.tuple.destination_port),
            Side::Peer => (Direction::Ingress, self.tuple.source_port),
        };
        let port = if self.tuple.protocol == protocol::ICMP { self.opening } else { port };
        (direction, Service::new(self.tuple.protocol, port))
    }

    /// Whether it goes to a UDP service whose clients usually ask one question and leave.
    pub fn is_short_service(&self) -> bool {
        let Tuple { protocol, source_port, destination_port, .. } = self.tuple;
        let port = if self.opener == Side::Vm { destination_port } else { source_port };
        protocol == protocol::UDP && timeouts::SHORT_UDP_PORTS.contains(&port)
    }

    /// How long it may stay idle, as it is now.
    pub fn idle_limit(&self) -> Millis {
        self.proto.idle_limit(self.tuple.protocol)
    }

    /// Whether a VM that can get no other NAT port may have this one's. It is then a TCP connection
    /// that both ends have closed, or a DNS or NTP exchange that its client has finished with.
    pub fn may_yield_port(&self, now: Millis) -> bool {
        if self.tuple.protocol == protocol::TCP {
            return self.proto.has_closed_cleanly()
                && now >= self.changed + timeouts::TCP_CLOSED_SHORTEST;
        }
        let quiet =
            if self.proto.is_stream() { timeouts::UDP_SHORT } else { timeouts::UDP_SHORTEST };
        // `seen` is rounded down to the second.
        self.is_short_service() && now >= self.seen + 1_000 + quiet
    }

    /// The last instant of its life, unless a packet comes.
    pub fn expiry(&self) -> Millis {
        let limit = self.idle_limit();
        self.changed + limit + limit / 16
    }

    pub fn is_expired(&self, now: Millis) -> bool {
        now > self.expiry()
    }

    /// Its progress after one more packet.
    pub fn proto_after(&self, side: Side, transport: Transport, now: Millis) -> ProtoState {
        let mut proto = self.proto;
        proto.set_cut(false);
        // A late copy of the SYN that opened it does not ask for a new connection.
        let is_copy = matches!(transport, Transport::Tcp(tcp)
            if tcp.flags.is_opening() && self.blocks_to(tcp.sequence) == 0);
        if !(is_copy && side == Side::Peer && self.opener == Side::Peer) {
            proto.advance(side, self.opener, transport);
        }
        if let Transport::Tcp(tcp) = transport
            && (side, self.opener) == (Side::Vm, Side::Vm)
            && !tcp.flags.has(TcpFlags::RST)
            && self.blocks_to(tcp.sequence) >= YOUNG_BLOCKS
        {
            proto.bits |= flag::MATURE;
        }
        if matches!(transport, Transport::Udp | Transport::Other) {
            proto.set_stream(if self.is_short_service() {
                self.state() == State::Established && self.is_due(self.proto, now)
            } else {
                proto.state() == State::Established
            });
        }
        proto
    }

    /// Whether the peer's segment belongs to an earlier connection on the same public port, which
    /// may have been another socket's or another VM's. That can be told only while the flow is young.
    pub fn is_stray(&self, tcp: Tcp) -> bool {
        let proto = self.proto;
        if self.nat.is_none() || self.opener == Side::Peer {
            return false;
        }
        if !tcp.flags.has(TcpFlags::ACK) {
            return !tcp.flags.has(TcpFlags::SYN | TcpFlags::RST);
        }
        if proto.has_answered(Side::Peer) {
            // A segment that starts in the last young block may end in the next.
            return self.nat_kind() == Some(NatKind::Source)
                && !proto.has(flag::MATURE)
                && self.blocks_to(tcp.acknowledgement) > YOUNG_BLOCKS;
        }
        if tcp.flags.has(TcpFlags::RST) {
            return !proto.acknowledges_syn(tcp);
        }
        // A server in TIME_WAIT answers a SYN with a bare ACK of the old connection. The VM must
        // get that: it sends a reset, which frees the port there, and repeats its SYN at once.
        let is_bare = tcp.payload_len == 0 && !tcp.flags.has(TcpFlags::SYN | TcpFlags::FIN);
        !is_bare && !proto.completes_handshake(tcp, self.opener)
    }

    /// Whether its SYN should try another source NAT port, because the server will not free this one.
    pub fn needs_another_port(&self) -> bool {
        self.nat_kind() == Some(NatKind::Source) && self.proto.is_tuple_busy()
    }

    /// How many blocks of 64 KiB a sequence number is past the opener's first.
    fn blocks_to(&self, sequence: u32) -> u16 {
        ((sequence >> 16) as u16).wrapping_sub(self.opening)
    }

    /// Whether a packet that takes its progress to `proto` renews its timer.
    pub fn is_due(&self, proto: ProtoState, now: Millis) -> bool {
        now.saturating_sub(self.changed) > proto.idle_limit(self.tuple.protocol) / 16
    }

    /// Notes a packet, which took its progress to `proto`.
    pub fn see(&mut self, proto: ProtoState, now: Millis) {
        if self.is_due(proto, now) || proto.differs_in_state(self.proto) {
            self.changed = now;
        }
        (self.proto, self.seen) = (proto, now);
    }

    /// Whether both describe the same connection, perhaps at different times.
    pub fn is_same(&self, other: &Self) -> bool {
        self.pack()[..FIXED_WORDS] == other.pack()[..FIXED_WORDS]
    }

    /// Of two flows that share a tuple, the greater one stays. That is the later one, unless it was
    /// opened by a host that was behind.
    pub fn precedence(&self, other: &Self) -> Ordering {
        let rank = |flow: &Self| (!flow.is_block(), flow.changed);
        let standing = if self.peer != other.peer && self.nat.or(other.nat).is_none() {
            // The address has changed hands.
            self.validated.cmp(&other.validated)
        } else if self.is_translated_datagram() && other.is_translated_datagram() {
            // Gateways let no host that is behind open one, so that host's has never been used.
            let answered = other.retranslates(self).cmp(&self.retranslates(other));
            self.validated.cmp(&other.validated).then(answered)
        } else {
            Ordering::Equal
        };
        standing.then(rank(self).cmp(&rank(other)))
    }

    /// Whether it is an unanswered second translation of datagrams that have a live, answered one.
    /// Only a host that did not know of `first` can have made it.
    fn retranslates(&self, first: &Self) -> bool {
        let publics = self.public_tuple().zip(first.public_tuple());
        self.tuple == first.tuple
            && publics.is_some_and(|(own, other)| own != other)
            && (self.opener, self.state()) == (Side::Vm, State::HalfOpen)
            && first.state() == State::Established
            && !first.is_expired(self.changed)
    }

    pub fn pack(&self) -> Packed {
        let Tuple { protocol, source, source_port, destination, destination_port } = self.tuple;
        let public = self.nat.unwrap_or(Nat::LOST).public;
        let flags = self.nat.map_or(0, |nat| nat.kind as u64) << 1 | self.opener as u64;
        let quiet_s = (self.seen.saturating_sub(self.changed) / 1000).min(MAX_QUIET_S);
        let ports = u64::from(source_port) << 32
            | u64::from(destination_port) << 16
            | u64::from(public.port());
        [
            halves(source.to_bits(), destination.to_bits()),
            ports << 16 | u64::from(protocol) << 8 | flags,
            self.peer.0,
            halves(
                public.ip().to_bits(),
                u32::from(self.port_index.0) << 16 | u32::from(self.opening),
            ),
            self.validated.0,
            self.changed << (64 - TIME_BITS) | quiet_s << flag::COUNT | u64::from(self.proto.bits),
            halves(self.proto.awaited, self.proto.expected),
        ]
    }

    pub fn unpack([addresses, ports, peer, public, validated, time, numbers]: Packed) -> Self {
        let kind = match ports >> 1 & 7 {
            0 => None,
            1 => Some(NatKind::Source),
            2 => Some(NatKind::Floating),
            3 => Some(NatKind::Forward),

            _ => Some(NatKind::Lost),
        };
        let address = SocketAddrV4::new(((public >> 32) as u32).into(), (ports >> 16) as u16);
        let changed = time >> (64 - TIME_BITS);
        Self {
            port_index: PortIndex((public >> 16) as u16),
            tuple: Tuple {
                protocol: (ports >> 8) as u8,
                source: ((addresses >> 32) as u32).into(),
                source_port: (ports >> 48) as u16,
                destination: (addresses as u32).into(),
                destination_port: (ports >> 32) as u16,
            },
            peer: Id(peer),
            opener: if ports & 1 == 0 { Side::Vm } else { Side::Peer },
            opening: public as u16,
            nat: kind.map(|kind| Nat { kind, public: address }),
            validated: Version(validated),
            changed,
            seen: changed + (time >> flag::COUNT & MAX_QUIET_S) * 1000,
            proto: ProtoState {
                bits: (time % (1 << flag::COUNT)) as u16,
                awaited: (numbers >> 32) as u32,
                expected: numbers as u32,
            },
        }
    }
}

fn halves(high: u32, low: u32) -> u64 {
    u64::from(high) << 32 | u64::from(low)
}
