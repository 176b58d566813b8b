//! An IP packet of whichever family. Code that serves every family takes this, and not [`Ipv4`].

use std::net::IpAddr;

use super::{BadPacket, EtherType, FlowKey, Fragment, Ipv4, PacketMeta, Transport};

/// A checked IP packet over `&[u8]`, or over `&mut [u8]` to rewrite it in place.
#[derive(Clone, Copy, Debug)]
pub enum Ip<B> {
    /// RFC 791.
    V4(Ipv4<B>),
}

impl<B> From<Ipv4<B>> for Ip<B> {
    #[inline]
    fn from(packet: Ipv4<B>) -> Self {
        Self::V4(packet)
    }
}

impl EtherType {
    /// Whether [`Ip::parse`] knows it.
    #[inline]
    pub fn is_ip(self) -> bool {
        self == Self::IPV4
    }
}

impl<B: AsRef<[u8]>> Ip<B> {
    /// Checks what follows an Ethernet header of that type.
    #[inline]
    pub fn parse(ether_type: EtherType, buffer: B) -> Result<Self, BadPacket> {
        match ether_type {
            EtherType::IPV4 => Ipv4::parse(buffer).map(Self::V4),
            _ => Err(BadPacket::Field),
        }
    }

    /// The same packet, read-only.
    #[inline]
    pub fn view(&self) -> Ip<&[u8]> {
        match self {
            Self::V4(packet) => Ip::V4(packet.view()),
        }
    }

    /// The whole packet, without any padding that followed it.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::V4(packet) => packet.bytes(),
        }
    }

    /// What forwarding reads of it.
    #[inline]
    pub fn meta(&self) -> PacketMeta {
        match self {
            Self::V4(packet) => packet.meta(),
        }
    }

    /// Its own addresses and ports.
    #[inline]
    pub fn key(&self) -> FlowKey {
        match self {
            Self::V4(packet) => packet.tuple().into(),
        }
    }

    /// The destination address.
    #[inline]
    pub fn destination(&self) -> IpAddr {
        match self {
            Self::V4(packet) => packet.destination().into(),
        }
    }

    /// What it carries.
    #[inline]
    pub fn transport(&self) -> Transport {
        match self {
            Self::V4(packet) => packet.transport(),
        }
    }

    /// IPv4's time to live, or IPv6's hop limit.
    #[inline]
    pub fn ttl(&self) -> u8 {
        match self {
            Self::V4(packet) => packet.ttl(),
        }
    }

    /// Which piece it is, unless it is whole.
    #[inline]
    pub fn fragment(&self) -> Option<Fragment> {
        match self {
            Self::V4(packet) => packet.fragment(),
        }
    }

    /// Whether a router must refuse it rather than split it.
    #[inline]
    pub fn dont_fragment(&self) -> bool {
        match self {
            Self::V4(packet) => packet.dont_fragment(),
        }
    }

    /// Whether its TCP, UDP or ICMP checksum is wrong. That reads every byte.
    #[inline]
    pub fn has_bad_checksum(&self) -> bool {
        match self {
            Self::V4(packet) => packet.has_bad_checksum(),
        }
    }
}

impl<B: AsRef<[u8]> + AsMut<[u8]>> Ip<B> {
    /// Sets the time to live, or the hop limit.
    #[inline]
    pub fn set_ttl(&mut self, ttl: u8) {
        match self {
            Self::V4(packet) => packet.set_ttl(ttl),
        }
    }

    /// Sets the number that the fragments of one datagram share.
    #[inline]
    pub fn set_identification(&mut self, identification: u16) {
        match self {
            Self::V4(packet) => packet.set_identification(identification),
        }
    }

    /// Gives it these addresses, and these ports where it has any. A key of another family changes nothing.
    #[inline]
    pub fn set_key(&mut self, new: FlowKey) {
        match self {
            Self::V4(packet) => new.ipv4().into_iter().for_each(|it| packet.set_tuple(it)),
        }
    }

    /// Does the same to the packet that an ICMP error quotes.
    #[inline]
    pub fn set_quoted(&mut self, new: FlowKey) {
        match self {
            Self::V4(packet) => new.ipv4().into_iter().for_each(|it| packet.set_quoted(it)),
        }
    }
}
