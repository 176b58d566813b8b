//! A sender's word that its own config would not let a packet in at its port. A receiver with older config obeys it.
//!
//! The header is full. So it takes the place of the marks if the packet has none, and else follows the
//! IP packet as a *trailer* of two bytes. To earlier releases those are an Ethernet frame's padding.

use meshgate_model::Version;

use super::{End, Kind};
use crate::packet::{ETHERNET_BYTES, Ip, Transport};

/// What the sender has against a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// No rule admits it. It may still be an answer.
    AsCall,
    /// No rule admits it, or the call that it would answer.
    Wholly,
    /// The sender cannot tell. It last saw a permission taken away so many versions before the header's.
    Unsure(u16),
}

const AS_CALL: u16 = u16::MAX;
const WHOLLY: u16 = u16::MAX - 1;

impl Objection {
    /// The length of a trailer.
    pub const TRAILER_BYTES: usize = 2;

    /// A distance that is too long makes the change look later, which is safe.
    pub fn unsure(version: Version, revoked: Version) -> Self {
        Self::Unsure(version.0.saturating_sub(revoked.0).min((WHOLLY - 1).into()) as u16)
    }

    /// Reads a trailer.
    pub fn from_trailer(bytes: [u8; Self::TRAILER_BYTES]) -> Self {
        match u16::from_be_bytes(bytes) {
            AS_CALL => Self::AsCall,
            WHOLLY => Self::Wholly,
            distance => Self::Unsure(distance),
        }
    }

    /// TCP's data gets none if it may be an answer, since that would split allowed segments in the underlay.
    #[cold]
    pub(super) fn trailer_for(self, frame: &[u8]) -> Option<[u8; Self::TRAILER_BYTES]> {
        let bytes = frame.get(ETHERNET_BYTES..)?;
        let packet = Ip::parse_bare(bytes).ok().filter(|it| it.bytes().len() == bytes.len())?;
        let number = match (self, packet.transport()) {
            (Self::Wholly, _) => WHOLLY,
            (_, Transport::Tcp(tcp)) if tcp.payload_len > 0 && !tcp.flags.is_opening() => {
                return None;
            }
            (Self::AsCall, _) => AS_CALL,
            (Self::Unsure(distance), _) => distance,
        };
        Some(number.to_be_bytes())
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
