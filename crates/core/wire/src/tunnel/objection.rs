//! A sender's word that its own config would not let a packet in at its port. A receiver with older config obeys it.
//!
//! The header is full. So it takes the place of the marks if the packet has none, and else follows the
//! IP packet as a *trailer* of two bytes.
//! A gateway puts it in the place of the MACs, unless those name a balancer's member.

use std::net::{Ipv4Addr, SocketAddrV4};

use meshgate_model::{Mac, Version};

use super::{BetweenHosts, End, Header, Kind, Marks};
use crate::packet::{ETHERNET_BYTES, EtherType, Ethernet, Ip, Transport};

/// What the sender has against a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// No rule admits it. It may still be an answer.
    AsCall,
    /// No rule admits it, or the call that it would answer.
    Wholly,
    /// The sender cannot tell. A change that it cannot judge came so many versions before the header's.
    Unsure(u16),
}

const AS_CALL: u16 = u16::MAX;
const WHOLLY: u16 = u16::MAX - 1;

impl Objection {
    /// The length of a trailer.
    pub const TRAILER_BYTES: usize = 2;

    /// Of a change in version `since`.
    pub fn unsure(version: Version, since: Version) -> Self {
        Self::Unsure(Self::distance(version, since))
    }

    /// A distance that is too long makes the change look later, which is safe.
    pub fn distance(version: Version, since: Version) -> u16 {
        version.0.saturating_sub(since.0).min((WHOLLY - 1).into()) as u16
    }

    /// Reads a trailer.
    pub fn from_trailer(bytes: [u8; Self::TRAILER_BYTES]) -> Self {
        match u16::from_be_bytes(bytes) {
            AS_CALL => Self::AsCall,
            WHOLLY => Self::Wholly,
            distance => Self::Unsure(distance),
        }
    }

    fn to_trailer(self) -> [u8; Self::TRAILER_BYTES] {
        let number = match self {
            Self::AsCall => AS_CALL,
            Self::Wholly => WHOLLY,
            Self::Unsure(distance) => distance,
        };
        number.to_be_bytes()
    }

    #[cold]
    pub(super) fn trailer_for(
        self,
        header: &Header,
        frame: &[u8],
    ) -> Option<[u8; Self::TRAILER_BYTES]> {
        let bytes = frame.get(ETHERNET_BYTES..)?;
        let packet = Ip::parse_bare(bytes).ok().filter(|it| it.bytes().len() == bytes.len())?;
        let is_data = matches!(packet.transport(), Transport::Tcp(tcp) if tcp.payload_len > 0 && !tcp.flags.is_opening());
        (!is_data || header.objects_to_data()).then(|| self.to_trailer())
    }

    #[inline]
    pub(super) fn to_marks(self, source: End) -> Option<u8> {
        match self {
            Self::AsCall => Some(6),
            Self::Wholly => Some(7),
            Self::Unsure(distance) => (distance == 0 && source == End::OUTSIDE).then_some(4),
        }
    }

    #[inline]
    pub(super) fn from_marks(bits: u8, kind: Kind, source: End) -> Option<Self> {
        let mut all = [Self::AsCall, Self::Wholly, Self::Unsure(0)].into_iter();
        all.find(|it| kind == Kind::Data && it.to_marks(source) == Some(bits))
    }
}

impl Header {
    /// Whether its objection needs a trailer even on TCP's data, which then travels in no burst.
    /// What may well be an allowed answer gets none, since the underlay would split each segment.
    #[inline]
    pub fn objects_to_data(&self) -> bool {
        match self.objection {
            Some(Objection::Wholly) => true,
            Some(Objection::AsCall) => self.marks == Marks::BetweenHosts(BetweenHosts::Translated),
            Some(Objection::Unsure(_)) | None => false,
        }
    }
}

/// What a gateway's config says of a packet from the outside.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Advice {
    /// What it has against it.
    pub objection: Option<Objection>,
    /// Where NAT leads it, if the gateway knows that.
    pub private: Option<PrivateEnd>,
    /// As [`Objection::Unsure`], of a change that may have ended even an open flow.
    pub doubt: Option<u16>,
}

/// What a gateway knows of a translated packet's destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PrivateEnd {
    /// The port is zero unless it is forwarded.
    Only(SocketAddrV4),
    /// By source NAT it may be for any of the port's addresses. The port still has this one, and for any other
    /// its host needs the version that is so far before the header's.
    Likely(Ipv4Addr, u16),
}

/// The first byte of the destination MAC, which no member's name has.
const ADVICE: u8 = 0xfc;

impl Advice {
    /// The header of a frame that carries it. The VM's host knows the real MACs, and fills them in.
    #[inline]
    pub fn to_link(self, ether_type: EtherType) -> Ethernet {
        let (kind, address, number) = match self.private {
            None => (0, Ipv4Addr::UNSPECIFIED, 0),
            Some(PrivateEnd::Only(it)) => (0, *it.ip(), it.port()),
            Some(PrivateEnd::Likely(address, distance)) => (4, address, distance),
        };
        let ([high, low], [a, b, c, d]) = (number.to_be_bytes(), address.octets());
        let [x, y] = self.objection.map(Objection::to_trailer).unwrap_or_default();
        let [v, w] = self.doubt.unwrap_or_default().to_be_bytes();
        let flags = u8::from(self.objection.is_some()) | u8::from(self.doubt.is_some()) << 1 | kind;
        let destination = Mac([ADVICE, flags, v, w, x, y]);
        Ethernet { destination, source: Mac([high, low, a, b, c, d]), ether_type }
    }

    /// Undoes [`Self::to_link`], for a frame from a gateway.
    #[inline]
    pub fn of(link: Ethernet) -> Self {
        let (Mac([ADVICE, flags, v, w, x, y]), Mac([high, low, address @ ..])) =
            (link.destination, link.source)
        else {
            return Self::default();
        };
        let (address, number) = (Ipv4Addr::from(address), u16::from_be_bytes([high, low]));
        Self {
            doubt: (flags & 2 != 0).then(|| u16::from_be_bytes([v, w])),
            objection: (flags & 1 != 0).then(|| Objection::from_trailer([x, y])),
            private: match flags & 4 {
                0 if address.is_unspecified() => None,
                0 => Some(PrivateEnd::Only(SocketAddrV4::new(address, number))),
                _ => Some(PrivateEnd::Likely(address, number)),
            },
        }
    }
}
