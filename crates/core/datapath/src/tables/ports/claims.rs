//! Which port has each virtual IP: of the ports that are bound and up, the one with the highest claim.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use meshgate_model::{AddressClaim, Id, Mac, Port};

use super::{PortEntry, Ports, owners::below_exact};

/// A port with one of its claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holder {
    pub port: Id,
    pub claim: AddressClaim,
}

impl Holder {
    pub fn rank(self) -> Rank {
        (self.claim.number, self.port)
    }
}

/// A claim's number and its port.
type Rank = (u64, Id);

const LOWEST: Rank = (0, Id(0));
const HIGHEST: Rank = (u64::MAX, Id(u64::MAX));

#[derive(Debug, Default)]
pub(super) struct Claims {
    by_port: BTreeMap<Id, BTreeMap<IpAddr, Entry>>,
    /// Each key here and below begins with the network.
    by_address: BTreeSet<(Id, IpAddr, Rank)>,
    by_mac: BTreeSet<(Id, Mac, Rank)>,
    /// The addresses whose holder may differ from the one in `reported`.
    touched: BTreeSet<(Id, IpAddr)>,
    reported: BTreeMap<(Id, IpAddr), (Id, Mac)>,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    network: Id,
    latest: AddressClaim,
    /// The one that the config has.
    saved: Option<AddressClaim>,
}

impl Claims {
    fn set(&mut self, port: Id, address: IpAddr, new: Option<Entry>) {
        let own = self.by_port.entry(port).or_default();
        if let Some(Entry { network, latest, .. }) = own.remove(&address) {
            self.by_address.remove(&(network, address, (latest.number, port)));
            self.by_mac.remove(&(network, latest.mac, (latest.number, port)));
            self.touched.insert((network, address));
        }
        if let Some(new @ Entry { network, latest, .. }) = new {
            own.insert(address, new);
            self.by_address.insert((network, address, (latest.number, port)));
            self.by_mac.insert((network, latest.mac, (latest.number, port)));
            self.touched.insert((network, address));
        } else if own.is_empty() {
            self.by_port.remove(&port);
        }
    }
}

/// The claims under one key, highest first.
fn ranks<K: Copy + Ord>(
    index: &BTreeSet<(Id, K, Rank)>,
    network: Id,
    key: K,
) -> impl Iterator<Item = Rank> {
    index.range((network, key, LOWEST)..=(network, key, HIGHEST)).rev().map(|it| it.2)
}

impl Ports {
    /// `None` if no port that is bound and up, and may have it, has claimed it.
    #[inline]
    pub fn holder(&self, network: Id, address: IpAddr) -> Option<Holder> {
        self.live(ranks(&self.claims.as_ref()?.by_address, network, address)).find_map(|port| {
            let claim = self.claim_of(port.id(), address)?;
            (self.may_hold(port, address) && self.may_use_mac(port, claim.mac))
                .then_some(Holder { port: port.id(), claim })
        })
    }

    /// The MAC with which a port would hold an address but for others' claims: by its own, or as the oldest with a pair.
    pub fn mac_in_line(&self, port: Id, network: Id, address: IpAddr) -> Option<Mac> {
        let by_pair = || {
            let (oldest, mac) = self.oldest_with_pair(network, address, below_exact(address))?;
            (oldest == port).then_some(mac)
        };
        self.claim_of(port, address).map(|it| it.mac).or_else(by_pair)
    }

    /// Whether the config or a claim names an address. It is taken to be no bound port's own.
    pub fn is_virtual_ip(&self, network: Id, address: IpAddr) -> bool {
        self.slot_with_address(network, address).is_some()
            || self.exact_owner(network, address).is_some()
    }

    /// A virtual MAC goes with the last address that was claimed with it.
    #[inline]
    pub fn holder_of_mac(&self, network: Id, mac: Mac) -> Option<Id> {
        let mut claimants = self.live(ranks(&self.claims.as_ref()?.by_mac, network, mac));
        claimants.find(|&port| self.may_use_mac(port, mac)).map(PortEntry::id)
    }

    fn live(&self, ranks: impl Iterator<Item = Rank>) -> impl Iterator<Item = PortEntry<'_>> {
        ranks.filter_map(|it| self.get(it.1)).filter(|it| it.receiver().is_some())
    }

    /// Whether any port has ever had a claim here.
    #[inline]
    pub fn has_claims(&self) -> bool {
        self.claims.is_some()
    }

    /// A port's latest, even if it has lost.
    pub fn claim_of(&self, port: Id, address: IpAddr) -> Option<AddressClaim> {
        self.claim_entry(port, address).map(|it| it.latest)
    }

    /// The same for all its addresses.
    pub fn claims_of(&self, port: Id) -> Vec<AddressClaim> {
        let own = self.claims.as_ref().and_then(|it| it.by_port.get(&port));
        own.into_iter().flat_map(BTreeMap::values).map(|it| it.latest).collect()
    }

    /// Whether the config has that claim of the port's, or a later one.
    pub fn is_saved(&self, port: Id, claim: AddressClaim) -> bool {
        self.saved_number(port, claim.address) >= claim.number
    }

    /// That of the port's claim in the config, or zero.
    pub fn saved_number(&self, port: Id, address: IpAddr) -> u64 {
        self.claim_entry(port, address).and_then(|it| it.saved).map_or(0, |it| it.number)
    }

    /// Whether the port's claim, with that MAC, outranks every known one, also those of ports that are down.
    pub fn has_highest_claim(&self, port: Id, address: IpAddr, mac: Mac) -> bool {
        self.claims.as_ref().zip(self.claim_entry(port, address)).is_some_and(|(claims, own)| {
            let highest = ranks(&claims.by_address, own.network, address).next();
            own.latest.mac == mac && highest == Some((own.latest.number, port))
        })
    }

    /// The lowest number that outranks every known claim to that address, with that MAC, or by that port.
    pub fn next_number(&self, port: Id, address: IpAddr, mac: Mac) -> u64 {
        let Some((claims, entry)) = self.claims.as_ref().zip(self.get(port)) else { return 1 };
        let rivals = [
            ranks(&claims.by_address, entry.network(), address).next(),
            ranks(&claims.by_mac, entry.network(), mac).next(),
        ];
        let own = claims.by_port.get(&port).into_iter().flat_map(BTreeMap::values);
        let numbers =
            rivals.into_iter().flatten().map(|it| it.0).chain(own.map(|it| it.latest.number));
        numbers.max().unwrap_or(0).saturating_add(1)
    }

    /// Takes a claim ahead of the config, unless the port may not make it or has a later one.
    pub fn add_claim(&mut self, port: Id, claim: AddressClaim) {
        let Some(slot) = self.slot_of(port) else { return };
        let mut pairs = self.extras.get(&slot).into_iter().flat_map(|it| it.pairs.iter().flatten());
        let is_allowed = !self.at(slot).has_port_security()
            || pairs.any(|it| it.mac == claim.mac && it.cidr.contains(&claim.address));
        let (network, old) = (self.at(slot).network(), self.claim_entry(port, claim.address));
        if is_allowed && old.is_none_or(|it| it.latest.number < claim.number) {
            let new = Entry { network, latest: claim, saved: old.and_then(|it| it.saved) };
            self.claims.get_or_insert_default().set(port, claim.address, Some(new));
        }
    }

    /// Goes back to what the config says.
    pub fn unclaim(&mut self, port: Id, address: IpAddr) {
        let saved =
            self.claim_entry(port, address).and_then(|it| Some(Entry { latest: it.saved?, ..it }));
        self.claims.iter_mut().for_each(|claims| claims.set(port, address, saved));
    }

    /// The addresses that have another holder or another MAC since the last call, each with its network.
    pub fn take_moved_addresses(&mut self) -> Vec<(Id, IpAddr)> {
        let touched = self.claims.as_mut().map(|it| std::mem::take(&mut it.touched));
        let has_moved = |&key: &(Id, IpAddr)| {
            let holder = self.holder(key.0, key.1).map(|it| (it.port, it.claim.mac));
            let reported = &mut self.claims.get_or_insert_default().reported;
            let before = reported.remove(&key);
            reported.extend(holder.map(|it| (key, it)));
            before != holder
        };
        let mut moved = Vec::from_iter(touched.into_iter().flatten().filter(has_moved));
        moved.extend(self.take_handovers());
        moved
    }

    /// The addresses on a network that any port has claimed.
    pub fn claimed_addresses(&self, network: Id) -> impl Iterator<Item = IpAddr> {
        let after = move |&address: &IpAddr| {
            let next = self.claims.as_ref()?.by_address.range((network, address, HIGHEST)..).next();
            next.filter(|it| it.0 == network && it.1 > address).map(|it| it.1)
        };
        std::iter::successors(after(&[0; 4].into()), after)
    }

    #[inline]
    pub(super) fn put_saved_claims(&mut self, id: Id, port: &Port) {
        for &claim in &port.claims {
            let entry = Entry { network: port.network, latest: claim, saved: Some(claim) };
            self.claims.get_or_insert_default().set(id, claim.address, Some(entry));
        }
    }

    #[inline]
    pub(super) fn remove_claims(&mut self, port: Id) {
        for claim in self.claims_of(port) {
            self.claims.get_or_insert_default().set(port, claim.address, None);
        }
    }

    fn claim_entry(&self, port: Id, address: IpAddr) -> Option<Entry> {
        self.claims.as_ref()?.by_port.get(&port)?.get(&address).copied()
    }
}
