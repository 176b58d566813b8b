//! The allocation pools of the external networks: the addresses that are this cloud's to hand out.
//!
//! The rest of an external subnet is not. An upstream router or another machine may live there.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    ops::Bound::{Excluded, Unbounded},
};

use ipnet::{IpNet, IpSubnets, Ipv4Subnets, Ipv6Subnets};
use meshgate_model::{ObjectRef, TenantId};

/// A run of this cloud's public addresses, which a gateway's machine must route to its agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicBlock {
    /// Its lowest address.
    pub first: IpAddr,
    /// Its highest.
    pub last: IpAddr,
    /// A VM has some of it.
    pub is_used: bool,
    /// It overlaps the fleet's own addresses, whose routes must stay as they are.
    pub is_protected: bool,
}

impl PublicBlock {
    /// The fewest prefixes that hold exactly its addresses.
    pub fn prefixes(self) -> impl Iterator<Item = IpNet> {
        prefixes_of((self.first, self.last))
    }
}

/// The fewest prefixes that hold exactly the addresses from the first to the last.
pub(super) fn prefixes_of(run: (IpAddr, IpAddr)) -> impl Iterator<Item = IpNet> {
    let subnets: Option<IpSubnets> = match run {
        (IpAddr::V4(first), IpAddr::V4(last)) => Some(Ipv4Subnets::new(first, last, 0).into()),
        (IpAddr::V6(first), IpAddr::V6(last)) => Some(Ipv6Subnets::new(first, last, 0).into()),
        _ => None,
    };
    subnets.into_iter().flatten()
}

#[derive(Default)]
pub(super) struct Pools {
    by_subnet: BTreeMap<ObjectRef, Vec<(IpAddr, IpAddr)>>,
    /// The first and last address of each, in order and with overlaps merged.
    merged: Vec<(IpAddr, IpAddr)>,
}

impl Pools {
    pub fn set(&mut self, subnet: ObjectRef, pools: Vec<(IpAddr, IpAddr)>) {
        self.by_subnet.insert(subnet, pools);
        self.merge();
    }

    pub fn remove(&mut self, subnet: ObjectRef) {
        if self.by_subnet.remove(&subnet).is_some() {
            self.merge();
        }
    }

    pub fn remove_tenant(&mut self, tenant: TenantId) {
        if self.by_subnet.extract_if(.., |subnet, _| subnet.tenant == tenant).count() > 0 {
            self.merge();
        }
    }

    pub fn contains(&self, address: impl Into<IpAddr>) -> bool {
        let address = address.into();
        let at = self.merged.partition_point(|&(_, last)| last < address);
        self.merged.get(at).is_some_and(|&(first, _)| first <= address)
    }

    /// The first and last address of each pool, and of each `claimed` address outside the pools.
    pub fn with(&self, claimed: &BTreeSet<IpAddr>) -> Vec<(IpAddr, IpAddr)> {
        let (mut all, mut from) = (Vec::new(), Unbounded);
        for &(first, last) in &self.merged {
            let before = claimed.range((from, Unbounded)).take_while(|&&it| it < first);
            all.extend(before.map(|&it| (it, it)).chain([(first, last)]));
            from = Excluded(last);
        }
        all.extend(claimed.range((from, Unbounded)).map(|&it| (it, it)));
        all
    }

    fn merge(&mut self) {
        self.merged = self.by_subnet.values().flatten().copied().collect();
        self.merged.sort_unstable();
        self.merged.dedup_by(|next, kept| {
            let overlaps = next.0 <= kept.1;
            kept.1 = if overlaps { kept.1.max(next.1) } else { kept.1 };
            overlaps
        });
    }
}
