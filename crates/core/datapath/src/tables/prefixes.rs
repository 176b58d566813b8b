//! Prefix matching for both address families.
//!
//! A table finds the longest match by looking its address up once for each prefix length that is
//! in use, longest first. Real tenants use a few lengths, and there are never more than 129.

use std::{
    fmt::Debug,
    hash::Hash,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    ops::Range,
};

use ipnet::IpNet;

/// An address of one family, as a table stores it.
pub trait Address: Copy + Debug + Ord + Hash + Into<IpAddr> {
    /// Its first `length` bits, with the rest cleared.
    fn network(self, length: u8) -> Self;
}

impl Address for Ipv4Addr {
    fn network(self, length: u8) -> Self {
        Self::from_bits(self.to_bits() & !u32::MAX.unbounded_shr(length.into()))
    }
}

impl Address for Ipv6Addr {
    fn network(self, length: u8) -> Self {
        Self::from_bits(self.to_bits() & !u128::MAX.unbounded_shr(length.into()))
    }
}

/// All the prefix lengths that the address's family has.
pub fn any_length(address: IpAddr) -> Range<u8> {
    if address.is_ipv4() { 0..33 } else { 0..129 }
}

/// A set of prefix lengths, from 0 to 128. One serves both families: a length that only the other
/// family uses costs a lookup that finds nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lengths([u64; 3]);

impl Lengths {
    pub fn insert(&mut self, length: u8) {
        self.0[usize::from(length / 64)] |= 1 << (length % 64);
    }

    pub fn contains(&self, length: u8) -> bool {
        self.0[usize::from(length / 64)] & 1 << (length % 64) != 0
    }

    pub fn union(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }

    /// Those that are within a range, from the longest to the shortest.
    pub fn longest_first(self, within: Range<u8>) -> impl Iterator<Item = u8> {
        let mut word = within.end / 64;
        let mut bits = self.0[usize::from(word)] & ((1 << (within.end % 64)) - 1);
        std::iter::from_fn(move || {
            while bits == 0 {
                word = word.checked_sub(1)?;
                bits = self.0[usize::from(word)];
            }
            let bit = bits.ilog2();
            bits ^= 1 << bit;
            Some(word * 64 + bit as u8).filter(|&length| length >= within.start)
        })
    }
}

/// A set of prefixes. The same one may be in it several times, as two networks may have the same
/// subnet.
#[derive(Debug, Default)]
pub struct Prefixes {
    /// Length and network address, sorted.
    v4: Vec<(u8, Ipv4Addr)>,
    v6: Vec<(u8, Ipv6Addr)>,
    /// Every length that was ever inserted.
    lengths: Lengths,
}

impl Prefixes {
    pub fn insert(&mut self, net: IpNet) {
        fn insert<K: Ord>(sorted: &mut Vec<K>, key: K) {
            sorted.insert(sorted.partition_point(|other| *other <= key), key);
        }
        match net {
            IpNet::V4(net) => insert(&mut self.v4, (net.prefix_len(), net.network())),
            IpNet::V6(net) => insert(&mut self.v6, (net.prefix_len(), net.network())),
        }
        self.lengths.insert(net.prefix_len());
    }

    /// Removes one copy of it.
    pub fn remove(&mut self, net: IpNet) {
        fn remove<K: Ord>(sorted: &mut Vec<K>, key: K) {
            if let Ok(at) = sorted.binary_search(&key) {
                sorted.remove(at);
            }
        }
        match net {
            IpNet::V4(net) => remove(&mut self.v4, (net.prefix_len(), net.network())),
            IpNet::V6(net) => remove(&mut self.v6, (net.prefix_len(), net.network())),
        }
    }

    pub fn has_ipv6(&self) -> bool {
        !self.v6.is_empty()
    }

    /// Whether any of them holds the address.
    pub fn contains(&self, address: IpAddr) -> bool {
        self.lengths.longest_first(any_length(address)).any(|length| match address {
            IpAddr::V4(ip) => self.v4.binary_search(&(length, ip.network(length))).is_ok(),
            IpAddr::V6(ip) => self.v6.binary_search(&(length, ip.network(length))).is_ok(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_of_any_length_holds_its_own_addresses_and_no_others() {
        let flipped = |address, bit: u8| match address {
            IpAddr::V4(ip) => IpAddr::V4(Ipv4Addr::from_bits(ip.to_bits() ^ 1 << 31 >> bit)),
            IpAddr::V6(ip) => IpAddr::V6(Ipv6Addr::from_bits(ip.to_bits() ^ 1 << 127 >> bit)),
        };
        let addresses: [IpAddr; 2] = ["10.1.2.3", "::ffff:10.1.2.3"].map(|ip| ip.parse().unwrap());
        for (address, other_family) in [(addresses[0], addresses[1]), (addresses[1], addresses[0])]
        {
            for length in any_length(address) {
                let (mut prefixes, net) =
                    (Prefixes::default(), IpNet::new(address, length).unwrap());
                prefixes.insert(net);
                assert!(prefixes.contains(address) && !prefixes.contains(other_family), "{net}");
                for bit in 0..net.max_prefix_len() {
                    assert_eq!(prefixes.contains(flipped(address, bit)), bit >= length, "{net}");
                }
                prefixes.remove(net);
                assert!(!prefixes.contains(address), "{net}");
            }
        }
    }

    #[test]
    fn lengths_come_longest_first_and_only_from_the_range() {
        let (mut lengths, all) = (Lengths::default(), [128, 127, 65, 64, 63, 32, 1, 0]);
        all.iter().for_each(|&length| lengths.insert(length));
        for range in [0..129, 0..33, 8..128, 64..65, 0..64, 2..32, 0..0] {
            let expected = all.into_iter().filter(|length| range.contains(length));
            assert!(lengths.longest_first(range.clone()).eq(expected), "{range:?}");
        }
    }
}
