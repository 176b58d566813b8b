//! Which port has an address or a MAC, and which may have one.
//!
//! The order is the same for both: a bound port's own, the highest claim, the oldest pair, and what has been learnt.
//! Routers come before all of those. What a port reserves, bound or not, goes only to ports of its own project,
//! and to those that have [borrowed](meshgate_model::Port::borrowed) it. A subnet's free addresses are the owner's.

use std::{collections::BTreeMap, net::IpAddr};

use ipnet::IpNet;
use meshgate_model::{Id, Mac, Project, Subnet};

use super::{PortEntry, Ports};
use crate::slab::Slot;

/// The subnets whose addresses the API hands out.
#[derive(Debug, Default)]
pub(super) struct Allocated {
    /// By network and first address.
    ranges: BTreeMap<(Id, IpAddr), Range>,
    keys: BTreeMap<Id, (Id, IpAddr)>,
}

#[derive(Clone, Copy, Debug)]
struct Range {
    subnet: Id,
    cidr: IpNet,
    /// It is an IPv4 subnet of an external network.
    is_external: bool,
}

impl Allocated {
    fn with(&self, network: Id, address: IpAddr) -> Option<&Range> {
        let (key, range) = self.ranges.range(..=(network, address)).next_back()?;
        (key.0 == network && range.cidr.contains(&address)).then_some(range)
    }
}

impl Ports {
    /// Who has an address, and at which MAC. A pair as wide as the subnet or wider is there to
    /// let a port forward for others, and does not count.
    pub fn owner(
        &self,
        network: Id,
        address: IpAddr,
        subnet_length: u8,
    ) -> Option<(PortEntry<'_>, Mac)> {
        if let Some(owner) = self.fixed_owner(network, address) {
            return Some(owner);
        }
        let claimed = self.holder(network, address).map(|it| (it.port, it.claim.mac));
        let by_mac = |mac| Some((self.oldest_with_mac(network, mac)?, mac));
        let (port, mac) = claimed
            .or_else(|| self.oldest_with_pair(network, address, subnet_length))
            .or_else(|| by_mac(Mac::of_link_local(address)?))?;
        Some((self.get(port)?, mac))
    }

    /// The same, but a pair counts only if it is for this one address.
    pub fn exact_owner(&self, network: Id, address: IpAddr) -> Option<(PortEntry<'_>, Mac)> {
        self.owner(network, address, below_exact(address))
    }

    /// The same, of the bound ports' own addresses. A guest without port security may have given one another MAC.
    #[inline]
    pub fn fixed_owner(&self, network: Id, address: IpAddr) -> Option<(PortEntry<'_>, Mac)> {
        let port = self.with_address(network, address)?;
        let claim = if port.has_port_security() { None } else { self.claim_of(port.id(), address) };
        let claimed = claim.map(|it| it.mac).filter(|&mac| self.may_use_mac(port, mac));
        Some((port, claimed.unwrap_or(port.mac())))
    }

    /// The bound port that takes a frame for this MAC, whatever the frame holds. One that no pair has follows its frames, even away from a claim.
    pub fn owner_of_mac(&self, network: Id, mac: Mac) -> Option<PortEntry<'_>> {
        self.bound_with_mac(network, mac).or_else(|| {
            let known = self.port_before(network, mac).or_else(|| self.holder_of_mac(network, mac));
            self.get(known.or_else(|| self.oldest_with_mac(network, mac))?)
        })
    }

    /// The bound port that takes a frame with these destinations.
    #[inline(always)]
    pub fn switch(&self, network: Id, mac: Mac, address: IpAddr) -> Option<PortEntry<'_>> {
        let own = self.with_address(network, address).filter(|port| port.mac() == mac);
        own.or_else(|| self.forwarder(network, mac, address))
    }

    fn forwarder(&self, network: Id, mac: Mac, address: IpAddr) -> Option<PortEntry<'_>> {
        if let Some(holder) = self.holder(network, address).filter(|it| it.claim.mac == mac) {
            return self.get(holder.port);
        }
        let port = self.owner_of_mac(network, mac)?;
        if port.mac() != mac {
            return Some(port);
        }
        // A pair with another port's MAC gets the frames for its own address, and no others.
        match self.oldest_with_pair(network, address, below_exact(address)) {
            Some((id, paired)) if paired == mac => self.get(id),
            _ => self.pairs.has(network, mac, port.id()).then_some(port),
        }
    }

    /// The project that an address is kept for: that of the port whose fixed IP it is, or else of the oldest pair for just that.
    /// The pair of a port that is down or unbound comes last. A host that has yet to hear of that still delivers to it.
    pub fn project_of(&self, network: Id, address: IpAddr) -> Option<Project> {
        let by_pair = || {
            let live = self.pairs.with_address(network, address, below_exact(address), |_, _| true);
            let mut all = self
                .by_exact_pair
                .range((network, address, Id(0))..=(network, address, Id(u64::MAX)));
            self.get(live.map(|it| it.0).or_else(|| Some(all.next()?.2))?)
        };
        self.reserving(network, address).or_else(by_pair).map(PortEntry::project)
    }

    /// The same for a MAC.
    pub fn project_of_mac(&self, network: Id, mac: Mac) -> Option<Project> {
        let mut in_pairs = self.by_pair_mac.range((network, mac, 0)..=(network, mac, Slot::MAX));
        let slot = self.slot_with_mac(network, mac).or_else(|| Some(in_pairs.next()?.2))?;
        Some(self.at(slot).project())
    }

    /// The port whose fixed IP or link-local address this is, even if it is not bound.
    pub fn reserving(&self, network: Id, address: IpAddr) -> Option<PortEntry<'_>> {
        self.slot_with_address(network, address).map(|slot| self.at(slot))
    }

    /// Whether an address is kept for another project than the port's, and is not lent to that port.
    pub fn is_anothers(&self, port: PortEntry, address: IpAddr) -> bool {
        let extras = || self.extras.get(&self.slot_of(port.id())?);
        self.project_of(port.network(), address).is_some_and(|it| it != port.project())
            && extras().is_none_or(|it| !it.borrowed.contains(&address))
    }

    /// Whether an address may go to that port. On an external network, one that no port reserves may be a router's or a
    /// floating IP of any tenant. On any other, the API may just have given a free one to any project.
    pub fn may_hold(&self, port: PortEntry, address: IpAddr) -> bool {
        let network = port.network();
        !self.is_anothers(port, address)
            && match self.allocated.with(network, address) {
                Some(Range { is_external: true, .. }) => self.reserving(network, address).is_some(),
                Some(_) if port.project() != Project::Owner => {
                    self.project_of(network, address).is_some()
                }
                _ => true,
            }
    }

    /// Whether the API could give this address to any project. It may just have done so.
    pub fn is_free(&self, network: Id, address: IpAddr) -> bool {
        self.allocated.with(network, address).is_some()
            && self.project_of(network, address).is_none()
    }

    /// Whether a port may send from a MAC: its own, a pair's, or without port security any that is free for its project.
    pub fn may_use_mac(&self, port: PortEntry, mac: Mac) -> bool {
        if mac == port.mac() {
            return true;
        }
        let network = port.network();
        let other = self.slot_with_mac(network, mac).map(|slot| self.at(slot));
        let mut in_pairs = self.by_pair_mac.range((network, mac, 0)..=(network, mac, Slot::MAX));
        let is_free = other.is_none_or(|it| !it.is_bound()) && in_pairs.next().is_none();
        other.is_none_or(|it| it.project() == port.project())
            && (self.has_own_mac(port.id(), mac) || !port.has_port_security() && is_free)
    }

    pub(super) fn oldest_with_pair(
        &self,
        network: Id,
        address: IpAddr,
        subnet_length: u8,
    ) -> Option<(Id, Mac)> {
        self.pairs.with_address(network, address, subnet_length, |id, mac| {
            self.get(id).is_some_and(|it| self.may_hold(it, address) && self.may_use_mac(it, mac))
        })
    }

    fn oldest_with_mac(&self, network: Id, mac: Mac) -> Option<Id> {
        let may_use = |&id: &Id| self.get(id).is_some_and(|it| self.may_use_mac(it, mac));
        self.pairs.with_mac(network, mac).find(may_use)
    }

    fn bound_with_mac(&self, network: Id, mac: Mac) -> Option<PortEntry<'_>> {
        self.slot_with_mac(network, mac).map(|slot| self.at(slot)).filter(|it| it.is_bound())
    }

    /// Whether an IPv4 address is in a subnet of that network, and the network is external.
    pub fn is_external(&self, network: Id, address: IpAddr) -> bool {
        self.allocated.with(network, address).is_some_and(|it| it.is_external)
    }

    /// Call it for each subnet that is written or deleted.
    pub fn follow_subnet(&mut self, id: Id, subnet: Option<&Subnet>) {
        let Allocated { ranges, keys } = &mut self.allocated;
        // One update may make a subnet again before it deletes the old one.
        if let Some(key) =
            keys.remove(&id).filter(|it| ranges.get(it).is_some_and(|it| it.subnet == id))
        {
            ranges.remove(&key);
        }
        let Some(subnet) = subnet.filter(|it| !it.is_automatic()) else { return };
        let (key, cidr) = ((subnet.network, subnet.cidr.network()), subnet.cidr);
        let is_external = subnet.public_pools.is_some() && cidr.addr().is_ipv4();
        ranges.insert(key, Range { subnet: id, cidr, is_external });
        keys.insert(id, key);
    }
}

/// Only a pair for this one address is longer.
pub(super) fn below_exact(address: IpAddr) -> u8 {
    IpNet::from(address).prefix_len() - 1
}
