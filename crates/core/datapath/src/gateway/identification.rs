//! IP identifications behind a public address that several VMs share.
//!
//! A receiver joins the fragments that have one source, destination, protocol and identification.
//! VMs choose identifications without knowing of each other, so each is confined to numbers of its
//! own, as in RFC 7597, section 8.3.3. The new number depends only on the old one and the config, so
//! fragments may come in any order, and by any gateway.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use meshgate_model::ObjectRef;
use meshgate_wire::packet::Ipv4;

use super::claims::{Claim, ClaimKind, Claims};
use crate::time::{Millis, Time};

const IDENTIFICATIONS: usize = 1 << 16;

/// The numbers of a forwarded address lie in this many zones. The count of its VMs chooses the zone, so
/// no number goes from one VM to another when one comes or goes.
const ZONES: usize = 8;

/// How long a receiver may hold a fragment for the rest of its datagram (RFC 1122, 3.3.2).
pub(super) const REASSEMBLY_TIME: Millis = Millis(60_000);

/// The VMs that share each address by port forwards.
#[derive(Debug, Default)]
pub(super) struct Sharers {
    by_address: BTreeMap<IpAddr, Layout>,
    /// Those whose forwards have been written since [`follow`](Self::follow).
    touched: BTreeSet<IpAddr>,
    next_sweep: Time,
}

#[derive(Debug, Default)]
struct Layout {
    /// In order.
    owners: Vec<ObjectRef>,
    /// For each zone, the VMs that last had it, and until when receivers may hold their fragments.
    former: [(Vec<ObjectRef>, Time); ZONES],
    /// Until then, a receiver may hold another VM's fragment under any of the present numbers.
    mixes_until: Time,
}

impl Sharers {
    pub fn touch(&mut self, claim: Claim) {
        if matches!(claim.kind, ClaimKind::Forward(_)) {
            self.touched.insert(claim.address);
        }
    }

    /// Call it after each update.
    pub fn follow(&mut self, claims: &Claims, now: Time) {
        for address in std::mem::take(&mut self.touched) {
            let (layout, owners) =
                (self.by_address.entry(address).or_default(), claims.forwarded_to(address));
            if layout.owners == owners {
                continue;
            }
            let old = std::mem::replace(&mut layout.owners, owners);
            if !old.is_empty() {
                // While it may mix, the zone still has the fragments of those before.
                let users = if now < layout.mixes_until { Vec::new() } else { old.clone() };
                layout.former[old.len() % ZONES] = (users, now + REASSEMBLY_TIME);
            }
            let (former, until) = &layout.former[layout.owners.len() % ZONES];
            layout.mixes_until = if *former == layout.owners { Time::ZERO } else { *until };
        }
        if now >= self.next_sweep {
            self.next_sweep = now + REASSEMBLY_TIME;
            self.by_address.retain(|_, layout| {
                !layout.owners.is_empty() || layout.former.iter().any(|(_, until)| now < *until)
            });
        }
    }
}

/// The identifications that one VM may use on a shared address.
#[derive(Clone, Copy, Debug)]
pub(super) struct Share {
    first: usize,
    pub count: usize,
    /// Until then, a fragment with one of them might be joined to another VM's.
    pub mixes_until: Time,
}

impl Share {
    /// `claim` is the owner's largest on its address. `None` if it has the address to itself.
    pub fn of(claim: Claim, owner: ObjectRef, sharers: &Sharers) -> Option<Self> {
        match claim.kind {
            ClaimKind::Floating | ClaimKind::Prefix => None,
            // No other VM has these ports, so none has these numbers.
            ClaimKind::Range => Some(Self {
                first: claim.first.into(),
                count: usize::from(claim.last.saturating_sub(claim.first)) + 1,
                mixes_until: Time::ZERO,
            }),
            // A forward may have one port, which is too few. All VMs on the address get equal parts.
            ClaimKind::Forward(_) => {
                let Layout { owners, mixes_until, .. } = sharers.by_address.get(&claim.address)?;
                let (rank, zone) = (owners.binary_search(&owner).ok()?, IDENTIFICATIONS / ZONES);
                // A power of two, so that the host's counter goes round it evenly.
                let count = (zone / owners.len().next_power_of_two()).max(1);
                let first = owners.len() % ZONES * zone + rank * count;
                Some(Self { first, count, mixes_until: *mixes_until })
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
