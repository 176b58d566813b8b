//! A tenant's DNS names. A tenant that has given none has no such table.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
    net::IpAddr,
};

use foldhash::quality::FixedState;
use meshgate_model::{Id, Network, Object, Port, TenantId, dns::PortName};
use smallvec::SmallVec;

/// How many ports with one name or address a lookup reads on the asker's network, and on the others.
const MAX_NAMESAKES: usize = 64;

/// A port that has a `dns_name` and an address.
#[derive(Debug)]
pub struct NamedPort {
    pub network: Id,
    /// Its project, unless that is the tenant's own.
    pub guest: Option<TenantId>,
    /// Relative to any of its domains.
    pub name: Box<str>,
    /// Empty if it has none of its own.
    pub domain: Box<str>,
    pub addresses: SmallVec<[IpAddr; 1]>,
}

/// What a named port is found by.
#[derive(Clone, Copy, Hash, PartialEq)]
pub enum NameKey<'a> {
    Name(&'a str),
    Address(IpAddr),
}

impl NamedPort {
    fn keys(&self) -> impl Iterator<Item = NameKey<'_>> {
        let addresses = self.addresses.iter().map(|&it| NameKey::Address(it));
        [NameKey::Name(&self.name)].into_iter().chain(addresses)
    }
}

#[derive(Debug, Default)]
pub struct Names {
    ports: BTreeMap<Id, Box<NamedPort>>,
    /// The hash of a key and its project, a network, and a port. Keys that collide cost only their own tenant answers.
    index: BTreeSet<(u64, Id, Id)>,
    network_domains: BTreeMap<Id, Box<str>>,
    /// The same the other way round, by the domain's hash.
    domain_networks: BTreeSet<(u64, Id)>,
}

impl Names {
    /// Takes one entry of an update, of any kind.
    #[inline]
    pub fn write(table: &mut Option<Box<Self>>, id: Id, object: Option<&Object>) {
        if let Some(names) = table {
            names.remove(id);
        }
        match object {
            Some(Object::Port(port)) if port.dns.is_some() => {
                table.get_or_insert_default().put_port(id, port);
            }
            Some(Object::Network(Network { dns_domain, .. })) if !dns_domain.is_empty() => {
                let names = table.get_or_insert_default();
                names.network_domains.insert(id, dns_domain.as_str().into());
                names.domain_networks.insert((hash(NameKey::Name(dns_domain), None), id));
            }
            _ => {}
        }
    }

    fn put_port(&mut self, id: Id, port: &Port) {
        let has_name = |dns: &&PortName| !dns.name.is_empty() && !port.fixed_ips.is_empty();
        let Some(dns) = port.dns.as_deref().filter(has_name) else { return };
        let named = NamedPort {
            network: port.network,
            guest: dns.guest,
            name: dns.name.as_str().into(),
            domain: dns.domain.as_str().into(),
            addresses: port.fixed_ips.iter().map(|ip| ip.address).collect(),
        };
        self.index.extend(named.keys().map(|key| (hash(key, dns.guest), port.network, id)));
        self.ports.insert(id, named.into());
    }

    fn remove(&mut self, id: Id) {
        if let Some(domain) = self.network_domains.remove(&id) {
            self.domain_networks.remove(&(hash(NameKey::Name(&domain), None), id));
        }
        if let Some(old) = self.ports.remove(&id) {
            old.keys()
                .for_each(|key| _ = self.index.remove(&(hash(key, old.guest), old.network, id)));
        }
    }

    /// False only if no network has this domain.
    pub fn may_have_domain(&self, domain: &str) -> bool {
        let hash = hash(NameKey::Name(domain), None);
        self.domain_networks.range((hash, Id(0))..=(hash, Id(u64::MAX))).next().is_some()
    }

    pub fn domain_of(&self, network: Id) -> Option<&str> {
        self.network_domains.get(&network).map(Box::as_ref)
    }

    /// One project's ports with this key on one network, or on all in the order of their networks.
    pub fn find(
        &self,
        key: NameKey,
        guest: Option<TenantId>,
        network: Option<Id>,
    ) -> impl Iterator<Item = &NamedPort> {
        let (hash, last) = (hash(key, guest), Id(u64::MAX));
        let range = (hash, network.unwrap_or(Id(0)), Id(0))..=(hash, network.unwrap_or(last), last);
        let ports = self.index.range(range).filter_map(|(.., id)| self.ports.get(id));
        ports
            .take(MAX_NAMESAKES)
            .map(Box::as_ref)
            .filter(move |it| it.guest == guest && it.keys().any(|own| own == key))
    }
}

fn hash(key: NameKey, guest: Option<TenantId>) -> u64 {
    FixedState::default().hash_one((key, guest))
}
