//! The security groups that each address belongs to, for packets that a VM passes on for another.

use std::{collections::BTreeMap, net::IpAddr};

use ipnet::IpNet;
use meshgate_model::Id;

use super::prefixes::{Lengths, any_length};

#[derive(Debug, Default)]
pub struct Members {
    /// How many of a group's members have each prefix, as a fixed IP or a pair.
    counts: BTreeMap<(IpNet, Id), u32>,
    /// Every length that was ever added.
    lengths: Lengths,
}

impl Members {
    /// Adds one prefix of a port in `groups`, or removes one that was added.
    pub fn set(&mut self, prefix: IpNet, groups: &[Id], is_present: bool) {
        self.lengths.insert(prefix.prefix_len());
        for key in groups.iter().map(|&group| (prefix.trunc(), group)) {
            let count = self.counts.entry(key).or_default();
            *count = if is_present { *count + 1 } else { count.saturating_sub(1) };
            if *count == 0 {
                self.counts.remove(&key);
            }
        }
    }

    /// A group may come more than once.
    pub fn groups_of(&self, address: IpAddr) -> impl Iterator<Item = Id> {
        let lengths = self.lengths.longest_first(any_length(address));
        lengths.filter_map(move |length| Some(IpNet::new(address, length).ok()?.trunc())).flat_map(
            |net| self.counts.range((net, Id(0))..=(net, Id(u64::MAX))).map(|(&(_, id), _)| id),
        )
    }
}
