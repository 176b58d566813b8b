//! An address group, compiled so that a lookup is one binary search.

use std::net::IpAddr;

use ipnet::IpNet;
use meshgate_model::AddressGroup;

/// Sorted prefixes that do not overlap.
#[derive(Debug)]
pub struct AddressSet(Box<[IpNet]>);

impl AddressSet {
    pub fn new(group: &AddressGroup) -> Self {
        let mut prefixes = Vec::from_iter(group.prefixes.iter().map(IpNet::trunc));
        prefixes.sort_unstable();
        prefixes.dedup_by(|next, kept| kept.contains(&*next));
        Self(prefixes.into())
    }

    pub fn contains(&self, address: IpAddr) -> bool {
        self.nearest(address).is_some_and(|it| it.contains(&address))
    }

    /// Whether one of its prefixes holds all of this one.
    pub fn covers(&self, prefix: IpNet) -> bool {
        self.nearest(prefix.network()).is_some_and(|it| it.contains(&prefix))
    }

    fn nearest(&self, address: IpAddr) -> Option<&IpNet> {
        self.0[..self.0.partition_point(|it| it.addr() <= address)].last()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_holds_just_the_addresses_in_its_prefixes() {
        let prefixes = ["10.0.0.0/24", "10.0.0.4/32", "10.0.2.1/32", "fd00::/64", "::/96"];
        let prefixes = Vec::from_iter(prefixes.map(|it| it.parse::<IpNet>().unwrap()));
        let set = AddressSet::new(&AddressGroup { prefixes, ..AddressGroup::default() });
        let has = |text: &str| set.contains(text.parse().unwrap());
        assert_eq!(["10.0.0.0", "10.0.0.255", "10.0.2.1", "fd00::9"].map(has), [true; 4]);
        assert_eq!(["10.0.1.0", "10.0.2.0", "0.0.0.1", "fd00:0:0:1::"].map(has), [false; 4]);
    }
}
