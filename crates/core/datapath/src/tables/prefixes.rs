//! A set of prefixes that says quickly whether any of them holds an address.

use std::net::Ipv4Addr;

use ipnet::Ipv4Net;

use super::{prefix, routing::longest_first};

/// The same prefix may be in it several times, as two networks may have the same subnet.
#[derive(Debug, Default)]
pub struct Prefixes {
    sorted: Vec<(u8, Ipv4Addr)>,
    /// Bit `n` is set if a prefix of length `n` was ever inserted.
    lengths: u64,
}

impl Prefixes {
    pub fn insert(&mut self, net: Ipv4Net) {
        let key = (net.prefix_len(), net.network());
        self.sorted.insert(self.sorted.partition_point(|&other| other <= key), key);
        self.lengths |= 1 << net.prefix_len();
    }

    pub fn remove(&mut self, net: Ipv4Net) {
        if let Ok(at) = self.sorted.binary_search(&(net.prefix_len(), net.network())) {
            self.sorted.remove(at);
        }
    }

    pub fn contains(&self, address: Ipv4Addr) -> bool {
        let key = |length| (length, Ipv4Addr::from_bits(prefix(address, length)));
        longest_first(self.lengths).any(|length| self.sorted.binary_search(&key(length)).is_ok())
    }
}
