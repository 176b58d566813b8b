//! The addresses and MACs behind ports without port security, which no config lists.
//!
//! This is a cache, as in any switch or router. A frame for a MAC that it lacks goes to all such
//! ports of its sender's project, and for an address that it lacks they are all asked.

use std::{cell::Cell, collections::BTreeMap, net::IpAddr};

use meshgate_model::{Id, Mac};

use super::{PortEntry, Ports, machines::Machines};

/// How many addresses a tenant's cache holds, and how many MACs. One more replaces another.
const CAPACITY: usize = 8_192;

/// An address is forgotten at this sweep after it was last confirmed.
const LAST_SWEEP: u8 = 3;

/// Addresses and MACs are by network.
#[derive(Debug, Default)]
pub(super) struct Neighbours {
    addresses: BTreeMap<(Id, IpAddr), Neighbour>,
    macs: BTreeMap<(Id, Mac), Id>,
    /// By port, the link-local address of its guest's DHCPv6 client, where that is not the port's.
    aliases: BTreeMap<Id, IpAddr>,
    pub(super) machines: Machines,
}

#[derive(Debug)]
struct Neighbour {
    port: Id,
    mac: Mac,
    sweeps: u8,
    /// A router has used it since it was confirmed.
    is_used: Cell<bool>,
}

pub(super) fn insert<K: Copy + Ord, V>(cache: &mut BTreeMap<K, V>, key: K, value: V) {
    if cache.len() >= CAPACITY
        && !cache.contains_key(&key)
        && let Some((&next, _)) = cache.range(key..).chain(&*cache).next()
    {
        cache.remove(&next);
    }
    cache.insert(key, value);
}

impl Ports {
    /// The port that a router sends to for this address, and the MAC.
    pub fn neighbour(&self, network: Id, address: IpAddr) -> Option<(PortEntry<'_>, Mac)> {
        let neighbour = self.neighbours.as_ref()?.addresses.get(&(network, address))?;
        neighbour.is_used.set(true);
        let port = self.port_before(network, neighbour.mac).unwrap_or(neighbour.port);
        Some((self.if_unsecured(port).filter(|&it| self.may_hold(it, address))?, neighbour.mac))
    }

    /// The same MAC, without counting as a use.
    pub fn learnt_mac(&self, network: Id, address: IpAddr) -> Option<Mac> {
        Some(self.neighbours.as_ref()?.addresses.get(&(network, address))?.mac)
    }

    /// The port that this MAC was last seen behind, if that may still use it.
    #[inline]
    pub fn port_before(&self, network: Id, mac: Mac) -> Option<Id> {
        let &port = self.neighbours.as_ref()?.macs.get(&(network, mac))?;
        self.if_unsecured(port).filter(|&it| self.may_use_mac(it, mac)).map(|_| port)
    }

    pub fn has_learnt_mac(&self, network: Id, mac: Mac) -> bool {
        self.neighbours.as_ref().is_some_and(|it| it.macs.contains_key(&(network, mac)))
    }

    pub fn learn_mac(&mut self, port: Id, mac: Mac) {
        let entry =
            self.if_unsecured(port).filter(|&it| it.mac() != mac && self.may_use_mac(it, mac));
        if let Some(network) = entry.map(PortEntry::network) {
            insert(&mut self.neighbours.get_or_insert_default().macs, (network, mac), port);
        }
    }

    /// The MAC has been seen elsewhere.
    pub fn forget_mac(&mut self, network: Id, mac: Mac) {
        self.neighbours.iter_mut().for_each(|it| _ = it.macs.remove(&(network, mac)));
    }

    /// The address at which a port's guest expects a DHCPv6 server's answers, if that is not the port's.
    pub fn alias(&self, port: Id) -> Option<IpAddr> {
        self.neighbours.as_ref()?.aliases.get(&port).copied()
    }

    pub fn set_alias(&mut self, port: Id, alias: Option<IpAddr>) {
        let aliases = &mut self.neighbours.get_or_insert_default().aliases;
        match alias {
            Some(alias) => insert(aliases, port, alias),
            None => _ = aliases.remove(&port),
        }
    }

    /// Returns whether the port may have such an address.
    pub fn learn_address(&mut self, port: Id, address: IpAddr, mac: Mac) -> bool {
        let Some(network) = self.if_unsecured(port).map(PortEntry::network) else { return false };
        let neighbour = Neighbour { port, mac, sweeps: 0, is_used: Cell::new(false) };
        insert(
            &mut self.neighbours.get_or_insert_default().addresses,
            (network, address),
            neighbour,
        );
        self.learn_mac(port, mac);
        true
    }

    /// Ages the addresses. Returns those in use, each with the port to ask, or `None` if none is left at all.
    pub fn sweep_neighbours(&mut self) -> Option<Vec<(Id, IpAddr)>> {
        let addresses = &mut self.neighbours.as_mut()?.addresses;
        addresses.retain(|_, it| {
            it.sweeps += 1;
            it.sweeps < LAST_SWEEP
        });
        let used = addresses.iter().filter(|(_, it)| it.is_used.get());
        (!addresses.is_empty())
            .then(|| used.map(|(&(_, address), it)| (it.port, address)).collect())
    }

    fn if_unsecured(&self, port: Id) -> Option<PortEntry<'_>> {
        self.get(port).filter(|it| !it.has_port_security() && it.receiver().is_some())
    }
}
