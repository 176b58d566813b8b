//! An address group, compiled so that a lookup costs about the same for 10 addresses or 10,000.

use std::{
    hash::BuildHasher,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
};

use foldhash::fast::FixedState;
use hashbrown::HashSet;
use ipnet::IpNet;
use meshgate_model::AddressGroup;

use super::prefixes::{Address, Lengths, any_length};

#[derive(Debug)]
pub struct AddressSet {
    v4: Family<Ipv4Addr>,
    v6: Family<Ipv6Addr>,
}

/// A lookup takes one probe for each prefix length in use.
#[derive(Debug)]
struct Family<A> {
    prefixes: HashSet<(A, u8), FixedState>,
    lengths: Lengths,
}

impl AddressSet {
    pub fn new(group: &AddressGroup) -> Self {
        // The seed follows from all the prefixes, so a tenant cannot choose them to collide.
        let seed = foldhash::quality::FixedState::default().hash_one(&group.prefixes);
        let mut set = Self { v4: Family::new(seed), v6: Family::new(seed) };
        for prefix in &group.prefixes {
            match prefix {
                IpNet::V4(it) => set.v4.insert(it.network(), it.prefix_len()),
                IpNet::V6(it) => set.v6.insert(it.network(), it.prefix_len()),
            }
        }
        set
    }

    pub fn contains(&self, address: IpAddr) -> bool {
        match address {
            IpAddr::V4(address) => self.v4.contains(address),
            IpAddr::V6(address) => self.v6.contains(address),
        }
    }
}

impl<A: Address> Family<A> {
    fn new(seed: u64) -> Self {
        let prefixes = HashSet::with_hasher(FixedState::with_seed(seed));
        Self { prefixes, lengths: Lengths::default() }
    }

    fn insert(&mut self, network: A, length: u8) {
        self.prefixes.insert((network, length));
        self.lengths.insert(length);
    }

    fn contains(&self, address: A) -> bool {
        let mut lengths = self.lengths.longest_first(any_length(address.into()));
        lengths.any(|length| self.prefixes.contains(&(address.network(length), length)))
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
