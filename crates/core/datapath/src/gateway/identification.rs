//! IP identifications behind a public address that several VMs share.
//!
//! A receiver joins the fragments that have one source, destination, protocol and identification.
//! VMs choose identifications without knowing of each other, so each is confined to numbers of its
//! own, as in RFC 7597, section 8.3.3. The new number depends only on the old one and the config, so
//! fragments may come in any order, and by any gateway.

use meshgate_model::ObjectRef;
use meshgate_wire::packet::Ipv4;

use super::claims::{Claim, ClaimKind, Claims};

const IDENTIFICATIONS: usize = 1 << 16;

/// The identifications that one VM may use on a shared address.
#[derive(Clone, Copy, Debug)]
pub(super) struct Share {
    first: usize,
    count: usize,
}

impl Share {
    /// `claim` is the owner's first on its address. `None` if it has the address to itself.
    pub fn of(claim: Claim, owner: ObjectRef, claims: &Claims) -> Option<Self> {
        match claim.kind {
            ClaimKind::Floating => None,
            // No other VM has these ports, so none has these numbers.
            ClaimKind::Range => Some(Self {
                first: claim.first.into(),
                count: usize::from(claim.last.saturating_sub(claim.first)) + 1,
            }),
            // A forward may have one port, which is too few. All on the address get equal parts.
            ClaimKind::Forward(_) => {
                let (rank, total) = claims.rank(claim, owner);
                let count = (IDENTIFICATIONS / total.max(1)).max(1);
                Some(Self { first: rank * count, count })
            }
        }
    }

    /// A copy of the packet in `buffer`, with an identification from this share.
    pub fn renumber<'a>(self, packet: Ipv4<&[u8]>, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        buffer.clear();
        buffer.extend_from_slice(packet.bytes());
        if let Ok(mut copy) = Ipv4::parse(&mut buffer[..]) {
            let own = usize::from(packet.identification());
            copy.set_identification((self.first + own % self.count) as u16);
        }
        buffer
    }
}

/// Whether it is a fragment, or a router may yet split it. If not, its identification means nothing
/// (RFC 6864).
pub(super) fn is_needed(packet: Ipv4<&[u8]>) -> bool {
    !packet.dont_fragment() || packet.fragment().is_some()
}
