//! The public ports that VMs have lost, until the store has recorded that every gateway knows.
//!
//! Nothing is ever left out. What cannot be named is covered by a wider entry.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    net::{IpAddr, Ipv4Addr},
};

use meshgate_schema::Schema;

use crate::{Revision, TenantId, Version};

/// Ports of a public address that a VM has lost. A gateway with older config would still lead them to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Schema)]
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
    /// Whose VM it was. With the unspecified address, it concerns only that tenant.
    #[schema(5)]
    pub tenant: Option<TenantId>,
}

type Subject = (IpAddr, Option<(u16, u16)>, Option<TenantId>, Option<TenantId>);

impl GivenUp {
    /// These ports of an address.
    pub fn ports(revision: Revision, address: IpAddr, ports: (u16, u16)) -> Self {
        Self {
            revision,
            address,
            ports: Some(ports).filter(|&it| it != (0, u16::MAX)),
            below: None,
            tenant: None,
        }
    }

    /// The same, for a VM of this tenant.
    pub fn by(self, tenant: TenantId) -> Self {
        Self { tenant: Some(tenant), ..self }
    }

    /// Nobody has seen what a tenant lost up to this version, which it had by `revision`.
    pub fn unseen(revision: Revision, tenant: TenantId, version: Version) -> Self {
        Self { below: Some((tenant, version)), ..Self::anything(revision) }
    }

    /// Any port of any tenant.
    pub fn anything(revision: Revision) -> Self {
        Self::ports(revision, Ipv4Addr::UNSPECIFIED.into(), (0, u16::MAX))
    }

    /// Whether it may concern any of these ports, which a tenant has in older config.
    #[inline]
    pub fn concerns(&self, tenant: TenantId, address: IpAddr, (first, last): (u16, u16)) -> bool {
        let is_any = || self.address.is_unspecified() && self.tenant.is_none_or(|it| it == tenant);
        (self.address == address || is_any())
            && self.ports.is_none_or(|(low, high)| low <= last && first <= high)
            && self.below.is_none_or(|(whose, _)| whose == tenant)
    }

    fn subject(&self) -> Subject {
        (self.address, self.ports, self.below.map(|it| it.0), self.tenant)
    }
}

/// By revision, and then the wider ones last. So an entry that takes the place of others comes after them.
impl Ord for GivenUp {
    fn cmp(&self, other: &Self) -> Ordering {
        let width = |it: &Self| (it.address.is_unspecified(), *it == Self::anything(it.revision));
        let rest = |it: &Self| (width(it), it.address, it.ports, it.below, it.tenant);
        self.revision.cmp(&other.revision).then_with(|| rest(self).cmp(&rest(other)))
    }
}

impl PartialOrd for GivenUp {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// The last [`GivenUp`] about each run of ports.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GivenUpList {
    all: BTreeSet<GivenUp>,
    last: BTreeMap<Subject, GivenUp>,
    /// How many of them name each tenant.
    shares: BTreeMap<TenantId, usize>,
}

impl GivenUpList {
    /// Beyond so many, the tenant with the most has its older half replaced by one entry for all its ports.
    /// If none has two, one entry for every address takes the place of the oldest.
    pub const MAX: usize = 4_096;

    /// Forgets what `released` covers.
    pub fn forget_up_to(&mut self, released: Revision) {
        while let Some(&oldest) = self.all.first().filter(|it| it.revision <= released) {
            self.remove(oldest);
        }
    }

    /// Newest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &GivenUp> + Clone {
        self.all.iter().rev()
    }

    /// Those of them that are later than a revision.
    pub fn since(&self, revision: Revision) -> impl Iterator<Item = &GivenUp> + Clone {
        self.iter().take_while(move |it| it.revision > revision)
    }

    fn insert(&mut self, new: GivenUp) {
        if let Some(tenant) = new.tenant {
            let wide = GivenUp::anything(new.revision).by(tenant);
            if self.last.get(&wide.subject()).is_some_and(|it| *it >= wide) {
                return;
            }
            if new == wide {
                let older = self.all.iter().take_while(|it| it.revision <= new.revision);
                let covered = Vec::from_iter(older.filter(|it| it.tenant == new.tenant).copied());
                covered.into_iter().for_each(|it| self.remove(it));
            }
        }
        match self.last.get(&new.subject()) {
            Some(&last) if last >= new => return,
            Some(&last) => self.remove(last),
            None => {}
        }
        self.last.insert(new.subject(), new);
        self.all.insert(new);
        new.tenant.into_iter().for_each(|it| *self.shares.entry(it).or_default() += 1);
    }

    fn remove(&mut self, it: GivenUp) {
        self.all.remove(&it);
        self.last.remove(&it.subject());
        if let Some(Entry::Occupied(mut share)) = it.tenant.map(|it| self.shares.entry(it)) {
            *share.get_mut() -= 1;
            if *share.get() == 0 {
                share.remove();
            }
        }
    }

    fn make_room(&mut self) {
        let most = self.shares.iter().max_by_key(|it| it.1).filter(|it| *it.1 > 1);
        let wide = most.and_then(|(&tenant, count)| {
            let middle = self.all.iter().filter(|it| it.tenant == Some(tenant)).nth(count / 2)?;
            Some(GivenUp::anything(middle.revision).by(tenant))
        });
        let wide = wide.unwrap_or_else(|| {
            let oldest = Vec::from_iter(self.all.iter().take(2).copied());
            oldest.iter().for_each(|&it| self.remove(it));
            GivenUp::anything(oldest.last().map_or(Revision::ZERO, |it| it.revision))
        });
        self.insert(wide);
    }
}

impl Extend<GivenUp> for GivenUpList {
    fn extend<I: IntoIterator<Item = GivenUp>>(&mut self, all: I) {
        for it in all {
            self.insert(it);
            if self.all.len() > Self::MAX {
                self.make_room();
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

    /// B242.
    #[test]
    fn the_tenant_that_fills_it_pays_alone() {
        let address = |n: u64| IpAddr::from(Ipv4Addr::from_bits(n as u32));
        let tenant = |n: u64| TenantId(if n % 100 == 1 { 1 } else { 2 });
        let lost = |n| GivenUp::ports(Revision(n), address(n), (7, 9)).by(tenant(n));
        let mut list = GivenUpList::default();
        list.extend((1..=10_000).map(lost));
        assert!(list.iter().count() <= GivenUpList::MAX);
        for n in 1..=10_000 {
            let since = list.since(Revision(n - 1));
            assert!(since.clone().any(|it| it.concerns(tenant(n), address(n), (9, 9))));
        }
        assert!(!list.iter().any(|it| it.concerns(TenantId(1), address(1), (10, 10))));
        // Gateways tell each other their lists, which must come to rest.
        let mut again = list.clone();
        again.extend((1..=10_000).map(lost));
        assert_eq!(again, list);
    }
}
