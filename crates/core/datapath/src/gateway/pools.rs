//! The allocation pools of the external networks: the addresses that are this cloud's to hand out.
//!
//! The rest of an external subnet is not. An upstream router or another machine may live there.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr},
};

use meshgate_model::{ObjectRef, TenantId};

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

    pub fn contains(&self, address: Ipv4Addr) -> bool {
        let address = IpAddr::V4(address);
        let at = self.merged.partition_point(|&(_, last)| last < address);
        self.merged.get(at).is_some_and(|&(first, _)| first <= address)
    }

    pub fn first(&self) -> Option<Ipv4Addr> {
        self.merged.first().and_then(|&(first, _)| crate::tables::v4(first))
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
