//! A sender's word that a packet needs a certain version of its tenant. A receiver with older config holds it.
//!
//! The header is full. So it takes the place of the marks if it can, and else follows the IP packet as a *trailer*
//! of two bytes. A gateway puts it in the place of the MACs, unless those name a balancer's member.

use std::net::{Ipv4Addr, SocketAddrV4};

use meshgate_model::{Mac, Version};

use super::{End, Header, Kind};
use crate::packet::{ETHERNET_BYTES, EtherType, Ethernet, Ip, Transport};

/// Which receivers the sender objects to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// All that lack the header's version.
    Wholly,
    /// Those that lack the one which is so far before it.
    Floor(u16),
    /// All that lack the header's version, and would take the packet for a call. It takes the place of the marks.
    /// Release 0.5.0 obeys it for an answer too.
    AsCall,
}

/// Release 0.4.0 also sends the next number, which means no more than this one.
const WHOLLY: u16 = u16::MAX - 1;

impl Objection {
    /// The length of a trailer.
    pub const TRAILER_BYTES: usize = 2;

    /// A distance that is too long makes the floor look higher, which is safe.
    pub fn distance(version: Version, floor: Version) -> u16 {
        version.0.saturating_sub(floor.0).min((WHOLLY - 1).into()) as u16
    }

    /// The version that the receiver of that header needs.
    #[inline]
    pub fn needs(self, header: &Header) -> Version {
        Version(header.version.0.saturating_sub(self.to_distance().into()))
    }

    fn to_distance(self) -> u16 {
        if let Self::Floor(distance) = self { distance } else { 0 }
    }

    /// Reads a trailer.
    pub fn from_trailer(bytes: [u8; Self::TRAILER_BYTES]) -> Self {
        match u16::from_be_bytes(bytes) {
            WHOLLY.. => Self::Wholly,
            distance => Self::Floor(distance),
        }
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
        let number = if let Self::Floor(distance) = self { distance } else { WHOLLY };
        (!is_data || header.objects_to_data()).then(|| number.to_be_bytes())
    }

    #[inline]
    pub(super) fn to_marks(self) -> Option<u8> {
        match self {
            Self::AsCall => Some(6),
            Self::Wholly => Some(7),
            Self::Floor(_) => None,
        }
    }

    /// Only release 0.4.0 sends 4.
    #[inline]
    pub(super) fn from_marks(bits: u8, kind: Kind, source: End) -> Option<Self> {
        let is_one = bits >= 6 || bits == 4 && source == End::OUTSIDE;
        (kind == Kind::Data && is_one).then_some(if bits == 6 && source != End::OUTSIDE {
            Self::AsCall
        } else {
            Self::Wholly
        })
    }
}

impl Header {
    /// Whether its objection may need a trailer even on TCP's data, which then travels in no burst.
    #[inline]
    pub fn objects_to_data(&self) -> bool {
        self.objection == Some(Objection::Wholly)
    }
}

/// What a gateway's config says of a packet from the outside.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Advice {
    /// How far before the header's version the floor is.
    pub floor: Option<u16>,
    /// The same for the version that it needs if it is a call.
    pub for_call: Option<u16>,
    /// Where a floating IP or a forward leads it. The port is zero unless it is forwarded.
    pub private: Option<SocketAddrV4>,
}

/// The first byte of the destination MAC, which no member's name has.
const ADVICE: u8 = 0xfc;
const HAS_FLOOR: u8 = 2;
const HAS_CALL: u8 = 8;

/// Only release 0.4.0 sets these. Each comes with a further distance, and the second has no private end.
const HAS_OBJECTION: u8 = 1;
const IS_SOURCE_NAT: u8 = 4;

impl Advice {
    /// The header of a frame that carries it. The VM's host knows the real MACs, and fills them in.
    #[inline]
    pub fn to_link(self, ether_type: EtherType) -> Ethernet {
        let private = self.private.unwrap_or(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0));
        let ([high, low], [a, b, c, d]) = (private.port().to_be_bytes(), private.ip().octets());
        let [v, w] = self.floor.unwrap_or_default().to_be_bytes();
        let [x, y] = self.for_call.unwrap_or_default().to_be_bytes();
        let flags = self.floor.map_or(0, |_| HAS_FLOOR) | self.for_call.map_or(0, |_| HAS_CALL);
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
        let private = SocketAddrV4::new(address.into(), u16::from_be_bytes([high, low]));
        let distances = [
            (HAS_FLOOR, u16::from_be_bytes([v, w])),
            (HAS_OBJECTION, Objection::from_trailer([x, y]).to_distance()),
            (IS_SOURCE_NAT, private.port()),
        ];
        Self {
            floor: distances.into_iter().filter(|it| flags & it.0 != 0).map(|it| it.1).min(),
            for_call: (flags & HAS_CALL != 0).then(|| u16::from_be_bytes([x, y])),
            private: Some(private)
                .filter(|it| flags & IS_SOURCE_NAT == 0 && !it.ip().is_unspecified()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_that_the_last_release_objects_to_needs_the_version_that_it_names() {
        for (bytes, floor) in [
            ([0, 0, 0, 0, 0, 0, 0], None),
            ([2, 0, 9, 0, 0, 0, 0], Some(9)),
            ([1, 0, 0, 0xff, 0xff, 0, 0], Some(0)),
            ([3, 0, 9, 0, 7, 0, 0], Some(7)),
            ([6, 0, 9, 0, 0, 0, 5], Some(5)),
        ] {
            let [flags, v, w, x, y, high, low] = bytes;
            let (destination, source) = ([ADVICE, flags, v, w, x, y], [high, low, 10, 0, 0, 1]);
            let link = Ethernet {
                destination: Mac(destination),
                source: Mac(source),
                ether_type: EtherType::IPV4,
            };
            assert_eq!(Advice::of(link).floor, floor, "{bytes:?}");
        }
        assert_eq!(Objection::from_trailer([0xff, 0xff]), Objection::Wholly);
        for bits in [4, 6, 7] {
            assert_eq!(
                Objection::from_marks(bits, Kind::Data, End::OUTSIDE),
                Some(Objection::Wholly)
            );
        }
    }
}
