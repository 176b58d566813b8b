//! What is left of a translated flow of datagrams when another needs one of its two tuples.
//!
//! No datagram shows that it opens a flow. So the other tuple stays taken until the flow would have expired: the VM's, or
//! its socket would get a second translation, and a source NAT port, or the server's stream would reach another socket.

use meshgate_wire::packet::protocol;

use super::{Flow, NatKind, ProtoState, Side, proto_state::flag};

impl Flow {
    /// Whether it only holds a tuple. It translates that to itself, which no config allows.
    pub fn is_reservation(&self) -> bool {
        self.is_translated() && self.proto.is_cut() && self.reply == self.original.reversed()
    }

    /// What takes its place when `new` displaces it.
    pub(super) fn reservation_beside(&self, new: &Self) -> Option<Self> {
        let kind =
            self.nat.filter(|_| self.protocol() != protocol::TCP && !self.is_reservation())?;
        let shares = |side| self.sent_by(side) == new.sent_by(side);
        let (kept, kind) = match kind {
            _ if shares(Side::Vm) && shares(Side::Peer) => return None,
            NatKind::Source if shares(Side::Vm) => (Side::Peer, kind),
            _ if shares(Side::Vm) => return None,
            // It uses no range any more.
            NatKind::Source => (Side::Vm, NatKind::Floating),
            _ => (Side::Vm, kind),
        };
        Some(self.reservation(kept, kind))
    }

    /// One that holds the tuple which the side `kept` sends.
    #[must_use]
    pub fn reservation(&self, kept: Side, kind: NatKind) -> Self {
        let original = if kept == self.opener { self.original } else { self.reply.reversed() };
        let mut left = Self { original, reply: original.reversed(), nat: Some(kind), ..*self };
        left.proto.set_cut(true);
        left
    }

    /// The same flow between two ports, for a socket that has had `old` until now.
    #[must_use]
    pub fn in_place_of(mut self, old: &Self) -> Self {
        if old.is_translated_datagram() || old.was_translated() {
            self.proto.bits |= flag::WAS_TRANSLATED;
        }
        self
    }

    /// Whether its socket had a translation on this host, before its datagrams were sent to another VM.
    pub fn was_translated(&self) -> bool {
        self.proto.has(flag::WAS_TRANSLATED) && self.protocol() != protocol::TCP
    }

    /// Whether it is a handshake that a gateway has reported, and in which its VM has sent nothing since.
    #[inline]
    pub fn is_recalled(&self) -> bool {
        // A refused segment proves nothing.
        let bits = self.proto.bits & !flag::CUT;
        self.protocol() == protocol::TCP
            && ProtoState { bits, ..self.proto } == ProtoState::default()
    }

    /// Whether a gateway has reported it, and a silent one may know of a later flow for its socket. It passes nothing until its
    /// table is whole. By then that one has expired, and this is the only translation that the peer may still know.
    #[inline]
    pub fn is_doubted(&self) -> bool {
        self.proto.has(flag::DOUBTED) && self.protocol() != protocol::TCP
    }

    #[must_use]
    pub fn doubted(mut self) -> Self {
        self.proto.bits |= flag::DOUBTED;
        self
    }

    /// Whether it only stands in for `other`, which an earlier table or a later report has brought.
    pub(super) fn yields_to(&self, other: &Self) -> bool {
        let holds_its_port = self.is_reservation()
            && self.nat == Some(NatKind::Source)
            && other.is_from_last_life()
            && !other.is_reservation();
        holds_its_port
            || self.is_doubted() && !other.is_doubted()
            || self.is_recalled() && (!other.is_recalled() || other.changed > self.changed)
    }

    /// Whether the guest has booted since it last sent in this flow. Its socket is then a new one, and may need another translation.
    #[inline]
    pub fn is_from_last_life(&self) -> bool {
        self.proto.has(flag::LAST_LIFE) && self.protocol() != protocol::TCP
    }

    /// The same flow, once its guest has booted.
    #[must_use]
    pub fn after_boot(mut self) -> Self {
        if self.is_translated_datagram() {
            self.proto.bits |= flag::LAST_LIFE;
        } else if self.protocol() == protocol::TCP && self.opener == Side::Peer {
            // It stays for the guest's reset, but is unproven, and so gives way in a full table.
            self.proto.bits &= !flag::MATURE;
        }
        self
    }
}
