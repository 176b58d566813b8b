//! Whom a change concerns.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use ipnet::IpNet;
use meshgate_model::{HostId, Object, Route, Router};

use super::encoded::{Encoded, common_of};

/// An edit of more routes than this counts as one of all.
const MAX_REROUTED: usize = 16;

/// Whom one change concerns, which decides who hears of it at once.
#[derive(Debug, Default)]
pub(super) struct Impact {
    /// The hosts that a changed object names, or named before.
    pub own_hosts: BTreeSet<HostId>,
    /// Whether gateways see a difference.
    pub public: bool,
    /// About how many bytes every host of the tenant will be sent for it.
    pub common_bytes: usize,
    /// Whether it edits a rule, a route or a membership.
    pub policy: bool,
    /// Whether it gives, changes or removes a port's name. Each address of a bound port has one.
    pub renames: bool,
    /// Whether it adds, moves or edits a port that is on a host.
    pub places: bool,
    /// The addresses of the VMs that it adds, moves or edits.
    pub addresses: BTreeSet<IpAddr>,
    /// Addresses that have left their VM, its host or its address pair, with nobody to pass their packets on.
    pub vacated: Vec<IpAddr>,
    /// The destinations and next hops of the routes that it adds or removes.
    pub rerouted: Vec<IpNet>,
    /// Whether a host that lacks it may be [misled](super::readiness) about any address.
    pub misleads_about_all: bool,
}

impl Impact {
    pub fn add_names(&mut self, old: Option<&Object>, new: Option<&Object>) {
        let [old, new] = [old, new].map(|it| match it {
            Some(Object::Port(port)) => (port.dns.as_ref(), port.binding.map(|_| &port.fixed_ips)),
            _ => (None, None),
        });
        self.renames |= old != new;
    }

    /// Takes an edit of policy. A host that lacks a rule is misled about no new VM: it asks for the VM's port when
    /// it first meets that, and so gets the rule too.
    pub fn add_policy(&mut self, old: Option<&Object>, new: Option<&Object>) {
        self.policy = true;
        match (old, new) {
            (None | Some(Object::Rule(_)), None | Some(Object::Rule(_))) => {}
            (None | Some(Object::AddressGroup(_)), None | Some(Object::AddressGroup(_))) => {}
            (Some(Object::Router(old)), Some(Object::Router(new)))
                if let Some(routes) = few_changed_routes(old, new) =>
            {
                self.rerouted
                    .extend(routes.flat_map(|it| [it.destination.trunc(), it.nexthop.into()]));
            }
            _ => self.misleads_about_all = true,
        }
    }

    pub fn add(&mut self, old: Option<&Encoded>, new: Option<&Encoded>, pairs: &AddressPairs) {
        let both = || old.into_iter().chain(new);
        self.own_hosts.extend(both().flat_map(|object| &object.owners));
        self.public |= both().any(|object| object.public && !object.is_for_checks);
        if common_of(old) != common_of(new) {
            self.common_bytes += common_of(new).len().max(1);
            self.addresses.extend(new.iter().flat_map(|new| &new.addresses));
            let host = new.and_then(|new| new.placed_on.first());
            self.places |= host.is_some();
            // After a prepared move, the old host passes packets on.
            let was_on = old.map_or(&[][..], |old| &old.placed_on);
            if !host.is_some_and(|host| was_on.contains(host)) {
                self.misleads_about_all |= both().any(|object| !object.address_pairs.is_empty());
                let left = old.filter(|_| new.is_none() || !was_on.is_empty());
                self.vacated.extend(left.iter().flat_map(|old| &old.addresses));
                let taken = new.iter().flat_map(|new| &new.addresses);
                self.vacated.extend(taken.filter(|&&address| pairs.hold(address)));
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

/// `None` if anything else has changed.
fn few_changed_routes<'a>(
    old: &'a Router,
    new: &'a Router,
) -> Option<impl Iterator<Item = &'a Route>> {
    let (mut gone, mut added) = (&old.routes[..], &new.routes[..]);
    while let ([a, rest @ ..], [b, others @ ..]) = (gone, added)
        && a == b
    {
        (gone, added) = (rest, others);
    }
    while let ([rest @ .., a], [others @ .., b]) = (gone, added)
        && a == b
    {
        (gone, added) = (rest, others);
    }
    let rest = |it: &Router| Router { routes: Vec::new(), ..it.clone() };
    (gone.len() + added.len() <= MAX_REROUTED && rest(old) == rest(new))
        .then(|| gone.iter().chain(added))
}
