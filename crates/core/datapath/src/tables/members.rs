//! The ports that each address belongs to, for packets that a VM passes on for another.

use std::{collections::BTreeMap, net::IpAddr};

use ipnet::IpNet;

use super::prefixes::{Lengths, any_length};
use crate::slab::Slot;

/// It names a port's class and not its groups, of which there may be 64 for each of 64 prefixes.
#[derive(Debug, Default)]
pub struct Members {
    /// How many ports of a class have each prefix, as a fixed IP or a pair.
    counts: BTreeMap<(IpNet, Slot), u32>,
    /// Every length that was ever added.
    lengths: Lengths,
}

impl Members {
    /// Adds one prefix of a port, or removes one that was added.
    pub fn set(&mut self, prefix: IpNet, class: Slot, is_present: bool) {
        self.lengths.insert(prefix.prefix_len());
        let key = (prefix.trunc(), class);
        let count = self.counts.entry(key).or_default();
        *count = if is_present { *count + 1 } else { count.saturating_sub(1) };
        if *count == 0 {
            self.counts.remove(&key);
        }
    }

    /// Those with the longest prefix come first. A class may come more than once.
    pub fn classes_of(&self, address: IpAddr, shortest: u8) -> impl Iterator<Item = Slot> {
        let lengths = self.lengths.longest_first(shortest..any_length(address).end);
        lengths.filter_map(move |length| Some(IpNet::new(address, length).ok()?.trunc())).flat_map(
            |net| self.counts.range((net, 0)..=(net, Slot::MAX)).map(|(&(_, class), _)| class),
        )
    }
}
