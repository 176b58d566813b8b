//! Allowed address pairs, indexed so that finding who has an address or a MAC takes the same few
//! lookups however many ports have pairs.
//!
//! Several ports may have the same pair, and the oldest that is bound and up then gets the packets.
//! So only such ports are in here, sorted by id, and the winner is the first entry under its key.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
};

use meshgate_model::{AddressPair, Id, Mac};

use super::prefixes::{Address, Lengths, any_length};

/// So many ports under one key are tried for one that may have it. Those before it are of other projects.
const MAX_CANDIDATES: usize = 16;

#[derive(Debug, Default)]
pub struct Pairs {
    v4: BTreeMap<Claim<Ipv4Addr>, Mac>,
    v6: BTreeMap<Claim<Ipv6Addr>, Mac>,
    /// The prefix length of every pair that was ever added.
    lengths: Lengths,
    /// Network, MAC and port.
    by_mac: BTreeSet<(Id, Mac, Id)>,
}

/// One pair of one port. The order of the fields is that of the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Claim<A> {
    network: Id,
    length: u8,
    prefix: A,
    port: Id,
    /// Its place in the port's list. Of a port's pairs that hold an address, the first counts.
    position: u16,
}

/// A port that may use addresses that are not its fixed IPs, because it has pairs or has no port
/// security. Its own MAC and those of its pairs take frames for any address.
#[derive(Clone, Copy)]
pub struct PortPairs<'a> {
    pub network: Id,
    pub port: Id,
    pub mac: Mac,
    pub pairs: &'a [AddressPair],
}

impl Pairs {
    /// Adds a port that can take packets, or removes one that was added.
    pub fn set(&mut self, PortPairs { network, port, mac, pairs }: PortPairs, is_present: bool) {
        for (position, pair) in (0..=u16::MAX).zip(pairs) {
            let (length, mac) = (pair.cidr.prefix_len(), is_present.then_some(pair.mac));
            match pair.cidr.network() {
                IpAddr::V4(prefix) => {
                    set(&mut self.v4, Claim { network, length, prefix, port, position }, mac)
                }
                IpAddr::V6(prefix) => {
                    set(&mut self.v6, Claim { network, length, prefix, port, position }, mac)
                }
            }
            self.lengths.insert(length);
        }
        for mac in pairs.iter().map(|pair| pair.mac).chain([mac]) {
            if is_present {
                self.by_mac.insert((network, mac, port));
            } else {
                self.by_mac.remove(&(network, mac, port));
            }
        }
    }

    /// The oldest port with a pair that holds `address` and is longer than `subnet_length`, and the
    /// MAC of that pair. Only a port and MAC that `counts`.
    pub fn with_address(
        &self,
        network: Id,
        address: IpAddr,
        subnet_length: u8,
        counts: impl Fn(Id, Mac) -> bool,
    ) -> Option<(Id, Mac)> {
        let lengths = self.lengths.longest_first(subnet_length + 1..any_length(address).end);
        let winners = lengths.filter_map(|length| match address {
            IpAddr::V4(ip) => first_claim(&self.v4, network, ip, length, &counts),
            IpAddr::V6(ip) => first_claim(&self.v6, network, ip, length, &counts),
        });
        winners.min().map(|(port, _, mac)| (port, mac))
    }

    /// The oldest ports that take frames for this MAC, in order.
    pub fn with_mac(&self, network: Id, mac: Mac) -> impl Iterator<Item = Id> {
        let ports = self.by_mac.range((network, mac, Id(0))..=(network, mac, Id(u64::MAX)));
        ports.take(MAX_CANDIDATES).map(|&(.., port)| port)
    }

    /// Whether that port takes them.
    pub fn has(&self, network: Id, mac: Mac, port: Id) -> bool {
        self.by_mac.contains(&(network, mac, port))
    }
}

fn set<A: Address>(claims: &mut BTreeMap<Claim<A>, Mac>, claim: Claim<A>, mac: Option<Mac>) {
    let old = match mac {
        Some(mac) => claims.insert(claim, mac),
        None => claims.remove(&claim),
    };
    debug_assert_ne!(old.is_some(), mac.is_some(), "{claim:?} is added or removed twice");
}

/// The port, position and MAC of the first pair of exactly this length that holds `address`.
fn first_claim<A: Address>(
    claims: &BTreeMap<Claim<A>, Mac>,
    network: Id,
    address: A,
    length: u8,
    counts: impl Fn(Id, Mac) -> bool,
) -> Option<(Id, u16, Mac)> {
    let first =
        Claim { network, length, prefix: address.network(length), port: Id(0), position: 0 };
    let last = Claim { port: Id(u64::MAX), position: u16::MAX, ..first };
    let all = claims.range(first..=last).map(|(claim, &mac)| (claim.port, claim.position, mac));
    all.take(MAX_CANDIDATES).find(|&(port, _, mac)| counts(port, mac))
}
