//! Which subnet each routed IPv6 prefix is.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use ipnet::IpNet;
use meshgate_model::{Id, Object, ObjectRef, TenantId};
use smallvec::SmallVec;

use crate::tables::Lengths;

#[derive(Default)]
pub(super) struct RoutedPrefixes {
    by_subnet: BTreeMap<ObjectRef, IpNet>,
    /// A prefix has two subnets only while an update or a restore passes it on, in either order.
    by_prefix: HashMap<(u128, u8), SmallVec<[ObjectRef; 1]>, FixedState>,
    /// The subnets whose addresses pass from project to project one by one.
    pub pooled: BTreeSet<ObjectRef>,
    /// Every length that was ever in use.
    lengths: Lengths,
}

impl RoutedPrefixes {
    /// Takes one entry of an update, of any kind.
    pub fn write(&mut self, at: ObjectRef, object: Option<&Object>) {
        if let Some(old) = self.by_subnet.remove(&at).map(key) {
            let subnets = self.by_prefix.entry(old).or_default();
            self.pooled.remove(&at);
            subnets.retain(|it| *it != at);
            if subnets.is_empty() {
                self.by_prefix.remove(&old);
            }
        }
        if let Some(Object::Subnet(subnet)) = object
            && subnet.is_routed
        {
            self.by_subnet.insert(at, subnet.cidr.trunc());
            self.by_prefix.entry(key(subnet.cidr.trunc())).or_default().push(at);
            self.pooled
                .extend((subnet.public_pools.is_some() && !subnet.is_automatic()).then_some(at));
            self.lengths.insert(subnet.cidr.prefix_len());
        }
    }

    pub fn remove_tenant(&mut self, tenant: TenantId) {
        let all = ObjectRef { tenant, id: Id(0) }..=ObjectRef { tenant, id: Id(u64::MAX) };
        for subnet in Vec::from_iter(self.by_subnet.range(all).map(|it| *it.0)) {
            self.write(subnet, None);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (IpNet, ObjectRef)> {
        self.by_subnet.iter().map(|(&subnet, &prefix)| (prefix, subnet))
    }

    #[inline]
    pub fn holding(&self, address: IpAddr) -> Option<(IpNet, ObjectRef)> {
        let lengths = self.lengths.longest_first(0..if address.is_ipv6() { 129 } else { 0 });
        lengths
            .filter_map(|length| IpNet::new(address, length).ok())
            .map(|it| it.trunc())
            .find_map(|prefix| Some((prefix, *self.by_prefix.get(&key(prefix))?.last()?)))
    }
}

#[inline]
fn key(prefix: IpNet) -> (u128, u8) {
    (crate::tables::v6(prefix.addr()).map_or(0, u128::from), prefix.prefix_len())
}
