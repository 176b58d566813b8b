//! How a host's flow and a gateway's record of it are made from each other.

use std::net::SocketAddrV4;

use meshgate_model::{HostId, Version};
use meshgate_wire::{
    packet::{Tcp, Tuple, icmp, protocol},
    peer::{Translation, TranslationKey},
    tunnel::{End, PrivateSource},
};

use crate::{
    conntrack::{Flow, NatKind, PortIndex, ProtoState, Side},
    time::{Millis, Time},
    timeouts,
};

/// What a [`Translation`] means for a flow, by this release's timeouts.
pub trait TranslationExt: Sized {
    /// The same for a segment of a handshake through source NAT.
    fn of_syn(address: SocketAddrV4, public: Tuple, tcp: Tcp, version: Version) -> Self;

    /// Whether no other gateway can know of a later translation for its socket.
    fn is_latest(&self) -> bool;

    /// Whether it is alive, even if it has had no answer that the gateway was not told of.
    fn is_young(&self) -> bool;

    /// Of a flow that has just had a packet. `None` for TCP, and for a flow that is not translated.
    fn of(flow: &Flow) -> Option<Self>;

    /// A stale gateway may take an address for the floating IP that it once was. But a floating IP
    /// changes no port, and a flow that is resumed with the wrong kind would be cut.
    #[must_use]
    fn with_plausible_kind(self) -> Self;

    /// The timeout that it has if it was answered. A gateway need not be told of that answer.
    fn longest_idle_limit(&self) -> Millis;

    /// The flow to resume. It is revalidated on its next packet, if the config has changed since.
    fn flow(&self, port_index: PortIndex, now: Time) -> Flow;
}

impl TranslationExt for Translation {
    fn of_syn(address: SocketAddrV4, public: Tuple, tcp: Tcp, version: Version) -> Self {
        let idle_s = timeouts::TCP_TRANSITORY.ceil_secs() as u16;
        let source = PrivateSource { address, is_inbound: false, idle_s };
        let opening = (tcp.sequence >> 16) as u16;
        Self { opening, ..Self::seen(source, public, NatKind::Source, version) }
    }

    fn is_latest(&self) -> bool {
        // The peer may have called the socket by another public end since, and that needs no term.
        let is_own = self.kind != NatKind::Forward && !self.is_inbound;
        self.age < self.idle_limit() - self.idle_limit() / 16 && is_own
    }

    fn is_young(&self) -> bool {
        self.age <= self.idle_limit() + self.idle_limit() / 16
    }

    fn of(flow: &Flow) -> Option<Self> {
        Some(Self::seen(
            private_source(flow)?,
            flow.translated(Side::Vm).ipv4()?,
            flow.nat?,
            flow.validated,
        ))
    }

    fn with_plausible_kind(self) -> Self {
        let kind = match self.kind {
            NatKind::Floating if self.key.public.port() == self.key.private.port() => {
                NatKind::Floating
            }
            NatKind::Floating if self.is_inbound => NatKind::Forward,
            NatKind::Floating => NatKind::Source,
            kind => kind,
        };
        Self { kind, ..self }
    }

    fn longest_idle_limit(&self) -> Millis {
        let TranslationKey { private, remote, protocol, .. } = self.key;
        let service = if self.is_inbound { private.port() } else { remote.port() };
        let is_short = matches!(protocol, protocol::ICMP | protocol::TCP)
            || protocol == protocol::UDP && timeouts::SHORT_UDP_PORTS.contains(&service);
        if is_short { self.idle_limit() } else { timeouts::UDP_STREAM }
    }

    fn flow(&self, port_index: PortIndex, now: Time) -> Flow {
        let TranslationKey { private, public, remote, protocol } = self.key;
        let (changed, is_ping) = (now.saturating_sub(self.age), protocol == protocol::ICMP);
        let sent_from = |source: SocketAddrV4| Tuple {
            protocol,
            source: (*source.ip()).into(),
            source_port: source.port(),
            destination: (*remote.ip()).into(),
            destination_port: remote.port(),
        };
        let flow = Flow::new(port_index, Side::Vm, sent_from(private), changed)
            .with_nat(self.kind, sent_from(public));
        let proto = match self.is_handshake() {
            true => ProtoState::default(),
            false => Flow::resumed_proto(self.longest_idle_limit()),
        };
        Flow {
            peer: End::OUTSIDE.port,
            opening: if is_ping {
                u16::from_be_bytes([icmp::ECHO_REQUEST, 0])
            } else {
                self.opening
            },
            validated: self.version,
            proto,
            ..flow.opened_by(if self.is_inbound { Side::Peer } else { Side::Vm })
        }
    }
}

/// What a flow's packets tell their gateway. `None` for TCP, and for a flow that is not translated.
pub fn private_source(flow: &Flow) -> Option<PrivateSource> {
    let Tuple { source, source_port, .. } = flow.sent_by(Side::Vm).ipv4()?;
    // A gateway reads such a port from the packet.
    let port = if protocol::has_fixed_ports(flow.protocol()) { 0 } else { source_port };
    flow.is_translated_datagram().then(|| PrivateSource {
        address: SocketAddrV4::new(source, port),
        is_inbound: flow.opener == Side::Peer,
        idle_s: flow.proto.idle_limit(flow.protocol()).ceil_secs() as u16,
    })
}

/// The private port that a segment of this flow tells its gateway. A SYN is then recorded, and any other ends that record.
pub fn handshake_port(flow: &Flow) -> Option<u16> {
    let is_recorded = flow.nat == Some(NatKind::Source)
        && flow.protocol() == protocol::TCP
        && flow.peer == End::OUTSIDE.port
        && !flow.proto.has_answered(Side::Vm);
    is_recorded.then_some(flow.original.source_port)
}

/// Tells one set of gateways from another. They must come in order.
pub fn digest_of<'a>(gateways: impl Iterator<Item = &'a HostId>) -> u64 {
    gateways.fold(0, |digest, id| (digest ^ id.0).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}
