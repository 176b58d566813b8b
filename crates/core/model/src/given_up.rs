//! The public ports that VMs have lost, until the store has recorded that every gateway knows.
//!
//! Nothing is ever left out. What cannot be named is covered by a wider entry.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, Ipv4Addr},
};

use meshgate_schema::Schema;

use crate::{Revision, TenantId, Version};

/// Ports of a public address that a VM has lost. A gateway with older config would still lead them to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Schema)]
#[schema(skip_unknown)]
pub struct GivenUp {
    /// The change that took them away, or a later one.
    #[schema(1)]
    pub revision: Revision,
    /// Always of IPv4, since gateways carry nothing else. The unspecified one stands for any.
    #[schema(2)]
    pub address: IpAddr,
    /// The first and the last, unless it is all.
    #[schema(3)]
    pub ports: Option<(u16, u16)>,
    /// If set, it concerns only config that has this tenant below this version.
    #[schema(4)]
    pub below: Option<(TenantId, Version)>,
}

type Subject = (IpAddr, Option<(u16, u16)>, Option<TenantId>);

impl GivenUp {
    /// These ports of an address.
    pub fn ports(revision: Revision, address: IpAddr, ports: (u16, u16)) -> Self {
        Self {
            revision,
            address,
            ports: Some(ports).filter(|&it| it != (0, u16::MAX)),
            below: None,
        }
    }

    /// Nobody has seen what a tenant lost up to this version, which it had by `revision`.
    pub fn unseen(revision: Revision, tenant: TenantId, version: Version) -> Self {
        Self { below: Some((tenant, version)), ..Self::anything(revision) }
    }

    fn anything(revision: Revision) -> Self {
        Self { revision, address: Ipv4Addr::UNSPECIFIED.into(), ports: None, below: None }
    }

    /// Whether it may concern any of these ports, which a tenant has in older config.
    #[inline]
    pub fn concerns(&self, tenant: TenantId, address: IpAddr, (first, last): (u16, u16)) -> bool {
        (self.address == address || self.address.is_unspecified())
            && self.ports.is_none_or(|(low, high)| low <= last && first <= high)
            && self.below.is_none_or(|(whose, _)| whose == tenant)
    }

    fn subject(&self) -> Subject {
        (self.address, self.ports, self.below.map(|it| it.0))
    }
}

/// The last [`GivenUp`] about each run of ports.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GivenUpList {
    all: BTreeSet<GivenUp>,
    last: BTreeMap<Subject, GivenUp>,
}

impl GivenUpList {
    /// Beyond so many, one entry for every address takes the place of the oldest.
    pub const MAX: usize = 4_096;

    /// Forgets what `released` covers.
    pub fn forget_up_to(&mut self, released: Revision) {
        while self.all.first().is_some_and(|it| it.revision <= released) {
            self.pop_oldest();
        }
    }

    /// Newest first.
    pub fn iter(&self) -> impl Iterator<Item = &GivenUp> + Clone {
        self.all.iter().rev()
    }

    /// Those of them that are later than a revision.
    pub fn since(&self, revision: Revision) -> impl Iterator<Item = &GivenUp> + Clone {
        self.iter().take_while(move |it| it.revision > revision)
    }

    fn insert(&mut self, new: GivenUp) {
        let last = self.last.entry(new.subject()).or_insert(new);
        if *last <= new {
            self.all.remove(&std::mem::replace(last, new));
            self.all.insert(new);
        }
    }

    fn pop_oldest(&mut self) -> Revision {
        let Some(oldest) = self.all.pop_first() else { return Revision::ZERO };
        self.last.remove(&oldest.subject());
        oldest.revision
    }
}

impl Extend<GivenUp> for GivenUpList {
    fn extend<I: IntoIterator<Item = GivenUp>>(&mut self, all: I) {
        for it in all {
            self.insert(it);
            if self.all.len() > Self::MAX {
                let revision = self.pop_oldest().max(self.pop_oldest());
                self.insert(GivenUp::anything(revision));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_list_still_covers_all_that_it_was_told() {
        let address = |n: u64| IpAddr::from(Ipv4Addr::from_bits(n as u32));
        let (mut list, count) = (GivenUpList::default(), GivenUpList::MAX as u64 + 100);
        list.extend((1..=count).map(|n| GivenUp::ports(Revision(n), address(n), (7, 9))));
        assert_eq!(list.iter().count(), GivenUpList::MAX);
        let covers = |held, n, port| {
            list.since(Revision(held)).any(|it| it.concerns(TenantId(1), address(n), (port, port)))
        };
        assert!((1..=count).all(|n| covers(n - 1, n, 9)));
        assert!(!covers(101, 101, 9) && !covers(101, 102, 10));
    }
}
