//! The life and the term of a translated datagram, on its way to a gateway.
//!
//! The tunnel header is full, and a gateway has no use for a frame's MAC addresses. So they carry it:
//!
//! ```text
//!  0  the term's first six bytes
//!  6  0xff, which begins no real source address
//!  7  the term's last two
//!  9  life (3 bytes)
//! ```
//!
//! Those of any other translated packet carry its source before NAT, from byte 2, and have 0xfd in byte 6.
//! Bytes 0 and 1 have its port if it is part of a handshake that gateways record, and are otherwise zero.

use std::net::SocketAddrV4;

use meshgate_model::{Id, Life, Mac};

use crate::packet::Ethernet;

/// Says which NAT table chose a datagram's translation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The guest's.
    pub life: Life,
    /// The number of the table's [`Term`](meshgate_model::Term).
    pub term: Id,
}

impl Stamp {
    /// The header of an IPv4 frame that carries it.
    pub fn to_link(self) -> Ethernet {
        let ([a, b, c, d, e, f, g, h], [_, x, y, z]) =
            (self.term.0.to_be_bytes(), self.life.0.to_be_bytes());
        Ethernet::ipv4(Mac([0xff, g, h, x, y, z]), Mac([a, b, c, d, e, f]))
    }

    /// `None` for TCP.
    pub fn of(link: Ethernet) -> Option<Self> {
        let (Mac([a, b, c, d, e, f]), Mac([0xff, g, h, x, y, z])) = (link.destination, link.source)
        else {
            return None;
        };
        let life = Life(u32::from_be_bytes([0, x, y, z]));
        Some(Self { life, term: Id(u64::from_be_bytes([a, b, c, d, e, f, g, h])) })
    }
}

/// The header of a frame without a [`Stamp`], which says what its source was before NAT.
pub fn link_with_source(source: SocketAddrV4) -> Ethernet {
    let ([high, low], [a, b, c, d]) = (source.port().to_be_bytes(), source.ip().octets());
    Ethernet::ipv4(Mac([0xfd, 0, 0, 0, 0, 0]), Mac([high, low, a, b, c, d]))
}

/// Undoes [`link_with_source`]. `None` for any other header.
pub fn source_in(link: Ethernet) -> Option<SocketAddrV4> {
    let [high, low, address @ ..] = link.destination.0;
    let source = SocketAddrV4::new(address.into(), u16::from_be_bytes([high, low]));
    (link.source.0[0] == 0xfd).then_some(source)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stamp_comes_back_and_real_addresses_are_none() {
        let stamp = Stamp { life: Life(0x0a_0b0c), term: Id(0x0102_0304_0506_0708) };
        assert_eq!(stamp.to_link().to_bytes()[..12], [1, 2, 3, 4, 5, 6, 0xff, 7, 8, 10, 11, 12]);
        assert_eq!(Stamp::of(stamp.to_link()), Some(stamp));
        assert_eq!(Stamp::of(Ethernet::ipv4(Mac([0xfa; 6]), Mac([0xff; 6]))), None);
    }
}
