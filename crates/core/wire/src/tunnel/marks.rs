//! The header's three bits of marks. They mean something else in each direction.

use super::{End, Kind};

/// What a sender says of a packet, beyond its kind. Each variant is for one direction only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Marks {
    /// Nothing. Bits that mean nothing in the packet's direction are read as this.
    #[default]
    None,
    /// On data from one port to another.
    BetweenHosts(BetweenHosts),
    /// On data for the outside.
    ToGateway(OpenedBy),
    /// On data from the outside.
    FromGateway(FromGateway),
    /// On a probe.
    Probe(ProbeOf),
    /// On a probe reply that nobody asked for.
    Notice(Notice),
    /// On a timestamp: the tunnel has filled its sender's link, so send fewer new connections there.
    LinkFull,
    /// On a timestamp: its sender reads shared datagrams.
    Offer,
}

/// What the receiver of a packet between two ports cannot see in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum BetweenHosts {
    /// It came from the outside for the source port, whose host has translated it.
    Translated = 2,
    /// It is for the outside, and the destination port's host must translate it.
    HandedBack = 4,
    /// It is for a load balancer. The destination port has the member that its Ethernet header names.
    ToMember = 1,
    /// It is a member's reply, which the source port's host has translated.
    FromMember = 3,
    /// The destination port has opened its flow, and keeps none.
    Answer = 5,
}

/// Who opened the packet's flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OpenedBy {
    /// The VM that sends it.
    Vm = 2,
    /// Its peer.
    Outside = 4,
}

/// What a gateway says of itself, and of the packet's path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FromGateway {
    /// The packet goes by way of a second gateway. Nobody else passes it on.
    Detour = 1,
    /// The gateway is withdrawn, so use another.
    Withdrawn = 2,
    /// Both of those.
    WithdrawnDetour = 3,
}

/// Whom a probe is for, if not the gateway that a host uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ProbeOf {
    /// Another gateway. The two gateways' ids are the ports of its source and its destination, and a
    /// host passes it on to the latter.
    Gateway = 1,
    /// A silent host. With a payload, it is that host's sign of life.
    Host = 4,
}

/// What a gateway tells a host that uses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Notice {
    /// It is withdrawn, so use another.
    Withdrawn = 2,
    /// It is starved of CPU, so send it fewer new connections. The payload says how long its packets wait.
    Starved = 4,
}

impl Marks {
    /// Those of a gateway's data.
    pub fn from_gateway(is_withdrawn: bool, is_detour: bool) -> Self {
        match (is_withdrawn, is_detour) {
            (false, false) => Self::None,
            (false, true) => Self::FromGateway(FromGateway::Detour),
            (true, false) => Self::FromGateway(FromGateway::Withdrawn),
            (true, true) => Self::FromGateway(FromGateway::WithdrawnDetour),
        }
    }

    /// Whether the packet goes by way of a second gateway.
    pub fn is_detour(self) -> bool {
        matches!(self, Self::FromGateway(FromGateway::Detour | FromGateway::WithdrawnDetour))
    }

    /// Whether the sender is a gateway that is withdrawn.
    pub fn is_withdrawn(self) -> bool {
        matches!(
            self,
            Self::FromGateway(FromGateway::Withdrawn | FromGateway::WithdrawnDetour)
                | Self::Notice(Notice::Withdrawn)
        )
    }

    /// Whether the packet is [`BetweenHosts::HandedBack`].
    pub fn is_handed_back(self) -> bool {
        self == Self::BetweenHosts(BetweenHosts::HandedBack)
    }

    #[inline]
    pub(super) fn to_bits(self) -> u8 {
        match self {
            Self::None => 0,
            Self::LinkFull => 1,
            Self::Offer => 2,
            Self::BetweenHosts(it) => it as u8,
            Self::ToGateway(it) => it as u8,
            Self::FromGateway(it) => it as u8,
            Self::Probe(it) => it as u8,
            Self::Notice(it) => it as u8,
        }
    }

    #[inline]
    pub(super) fn from_bits(bits: u8, kind: Kind, source: End, destination: End) -> Self {
        let among = |all: &[Self]| all.iter().copied().find(|it| it.to_bits() == bits);
        let marks = match kind {
            _ if bits == 0 => None,
            Kind::Data if destination == End::OUTSIDE => {
                among(&[OpenedBy::Vm, OpenedBy::Outside].map(Self::ToGateway))
            }
            Kind::Data if source == End::OUTSIDE => among(
                &[FromGateway::Detour, FromGateway::Withdrawn, FromGateway::WithdrawnDetour]
                    .map(Self::FromGateway),
            ),
            Kind::Data => {
                use BetweenHosts::{Answer, FromMember, HandedBack, ToMember, Translated};
                among(
                    &[Translated, HandedBack, ToMember, FromMember, Answer].map(Self::BetweenHosts),
                )
            }
            Kind::Probe => among(&[ProbeOf::Gateway, ProbeOf::Host].map(Self::Probe)),
            Kind::ProbeReply => among(&[Notice::Withdrawn, Notice::Starved].map(Self::Notice)),
            Kind::Timestamp => among(&[Self::LinkFull, Self::Offer]),
            Kind::State | Kind::Resync | Kind::Handshake | Kind::Replicated => None,
        };
        marks.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::{Generation, Id};

    use super::*;

    #[test]
    fn each_direction_keeps_the_meaning_of_its_bits() {
        let (port, outside) = (End { port: Id(7), generation: Generation(1) }, End::OUTSIDE);
        for (kind, source, destination, meanings) in [
            (
                Kind::Data,
                port,
                port,
                "1 BetweenHosts(ToMember) 2 BetweenHosts(Translated) 3 BetweenHosts(FromMember) 4 BetweenHosts(HandedBack) 5 BetweenHosts(Answer)",
            ),
            (Kind::Data, port, outside, "2 ToGateway(Vm) 4 ToGateway(Outside)"),
            (
                Kind::Data,
                outside,
                port,
                "1 FromGateway(Detour) 2 FromGateway(Withdrawn) 3 FromGateway(WithdrawnDetour)",
            ),
            (Kind::Probe, port, port, "1 Probe(Gateway) 4 Probe(Host)"),
            (Kind::ProbeReply, outside, outside, "2 Notice(Withdrawn) 4 Notice(Starved)"),
            (Kind::Timestamp, outside, outside, "1 LinkFull 2 Offer"),
            (Kind::State, port, port, ""),
        ] {
            let read = (0..8).map(|bits| (bits, Marks::from_bits(bits, kind, source, destination)));
            let read = read.filter(|(_, marks)| *marks != Marks::None);
            let read: Vec<_> = read.map(|(bits, marks)| format!("{bits} {marks:?}")).collect();
            assert_eq!(read.join(" "), meanings);
        }
    }
}
