//! What forwarding reads of a packet, in a form that is the same for IPv4 and IPv6.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use super::{Ipv4, Ipv6, Transport, Tuple, icmp};

/// A [`Tuple`] of either address family. Both of its addresses are of the same one.
pub type FlowKey = Tuple<IpAddr>;

impl FlowKey {
    /// The same tuple with IPv4's own types, for code that serves only that family.
    #[inline]
    pub fn ipv4(self) -> Option<Tuple> {
        let Self { protocol, source_port, destination_port, .. } = self;
        let (IpAddr::V4(source), IpAddr::V4(destination)) = (self.source, self.destination) else {
            return None;
        };
        Some(Tuple { protocol, source, source_port, destination, destination_port })
    }

    pub(super) fn ipv6(self) -> Option<Tuple<Ipv6Addr>> {
        let Self { protocol, source_port, destination_port, .. } = self;
        let (IpAddr::V6(source), IpAddr::V6(destination)) = (self.source, self.destination) else {
            return None;
        };
        Some(Tuple { protocol, source, source_port, destination, destination_port })
    }
}

/// The header fields that decide what becomes of a packet. They are read once, and the stages of
/// the datapath never look at its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PacketMeta {
    /// Its own addresses and ports.
    pub key: FlowKey,
    /// For an ICMP error, those of the packet that caused it, which travelled the other way.
    pub quoted: Option<FlowKey>,
    /// What it carries.
    pub transport: Transport,
    /// IPv4's time to live, or IPv6's hop limit.
    pub ttl: u8,
    /// Its bytes, from the start of the IP header.
    pub length: usize,
    /// Whether a router must refuse it rather than split it. That is always so in IPv6.
    pub dont_fragment: bool,
    /// The number that the fragments of one datagram share.
    pub identification: u32,
}

impl PacketMeta {
    /// Whether it is an echo request.
    #[inline]
    pub fn is_ping(&self) -> bool {
        is_ping(self.transport, || self.key.protocol)
    }
}

#[inline]
pub(super) fn is_ping(transport: Transport, protocol: impl Fn() -> u8) -> bool {
    matches!(transport, Transport::Icmp { kind, .. } if kind == icmp::echo_request(protocol()))
}

macro_rules! for_family {
    ($packet:ident, $address:ty) => {
        impl From<Tuple<$address>> for FlowKey {
            #[inline]
            fn from(tuple: Tuple<$address>) -> Self {
                let Tuple { protocol, source_port, destination_port, .. } = tuple;
                let (source, destination) = (tuple.source.into(), tuple.destination.into());
                Self { protocol, source, source_port, destination, destination_port }
            }
        }

        impl<B: AsRef<[u8]>> $packet<B> {
            /// What forwarding reads of it.
            #[inline]
            pub fn meta(&self) -> PacketMeta {
                PacketMeta {
                    key: self.tuple().into(),
                    quoted: self.quoted().map(Into::into),
                    transport: self.transport(),
                    ttl: self.ttl(),
                    length: self.bytes().len(),
                    dont_fragment: self.dont_fragment(),
                    identification: self.identification().into(),
                }
            }
        }
    };
}

for_family!(Ipv4, Ipv4Addr);
for_family!(Ipv6, Ipv6Addr);
