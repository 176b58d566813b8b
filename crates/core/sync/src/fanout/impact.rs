//! Whom a change concerns.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use ipnet::IpNet;
use meshgate_model::{HostId, Object};

use super::encoded::{Encoded, common_of};

/// Whom one change concerns, which decides who hears of it at once.
#[derive(Debug, Default)]
pub(super) struct Impact {
    /// The hosts that a changed object names, or named before.
    pub own_hosts: BTreeSet<HostId>,
    /// Whether gateways see a difference.
    pub public: bool,
    /// About how many bytes every host of the tenant will be sent for it.
    pub common_bytes: usize,
    /// Those of them that edit a rule, a route or a membership.
    pub policy_bytes: usize,
    /// Whether it gives, changes or removes a port's name. Each address of a bound port has one.
    pub renames: bool,
    /// The addresses of the VMs that it adds, moves or edits.
    pub addresses: BTreeSet<IpAddr>,
    /// Whether an address leaves its VM, its host or its address pair. A host that lacks this sends to the
    /// wrong place, and cannot tell. The host there corrects it, but only if that is alive and has the change.
    pub vacates: bool,
}

impl Impact {
    pub fn add_names(&mut self, old: Option<&Object>, new: Option<&Object>) {
        let [old, new] = [old, new].map(|it| match it {
            Some(Object::Port(port)) => (port.dns.as_ref(), port.binding.map(|_| &port.fixed_ips)),
            _ => (None, None),
        });
        self.renames |= old != new;
    }

    pub fn add(&mut self, old: Option<&Encoded>, new: Option<&Encoded>, pairs: &AddressPairs) {
        let both = || old.into_iter().chain(new);
        self.own_hosts.extend(both().flat_map(|object| &object.owners));
        self.public |= both().any(|object| object.public && !object.is_for_checks);
        if common_of(old) != common_of(new) {
            self.common_bytes += common_of(new).len().max(1);
            self.addresses.extend(new.iter().flat_map(|new| &new.addresses));
            let host = new.and_then(|new| new.placed_on.first());
            // After a prepared move, the old host passes packets on.
            let was_on = old.map_or(&[][..], |old| &old.placed_on);
            if !host.is_some_and(|host| was_on.contains(host)) {
                let left = old.filter(|_| new.is_none() || !was_on.is_empty());
                let mut taken = new.iter().flat_map(|new| &new.addresses);
                self.vacates |= left.is_some_and(|old| !old.addresses.is_empty())
                    || both().any(|object| !object.address_pairs.is_empty())
                    || taken.any(|&address| pairs.hold(address));
            }
        }
    }
}

/// How many of a tenant's allowed address pairs have each prefix.
#[derive(Debug, Default)]
pub(super) struct AddressPairs(BTreeMap<IpNet, usize>);

impl AddressPairs {
    pub fn count(&mut self, object: &Encoded, change: isize) {
        for prefix in &object.address_pairs {
            let count = self.0.entry(*prefix).or_default();
            *count = count.saturating_add_signed(change);
            if *count == 0 {
                self.0.remove(prefix);
            }
        }
    }

    /// A pair for all addresses does not count: only one that is narrower than a subnet draws its packets.
    fn hold(&self, address: IpAddr) -> bool {
        let prefixes = std::iter::successors(Some(IpNet::from(address)), IpNet::supernet);
        !self.0.is_empty()
            && prefixes.take_while(|it| it.prefix_len() > 0).any(|it| self.0.contains_key(&it))
    }
}
