//! Security group rules, compiled so that a verdict costs about the same for 10 rules or 1,000.
//!
//! Rules only allow, so all the rules that name one remote merge into sorted runs of services.
//! Prefixes either nest or are disjoint, so one binary search finds the longest that holds an
//! address, and links lead from there to the shorter ones.

use std::{
    cell::OnceCell,
    collections::BTreeMap,
    net::Ipv4Addr,
    ops::{Range, RangeInclusive},
};

use meshgate_model::{Direction, Id, Remote, Rule};
use meshgate_wire::packet::protocol;

use super::v4_net;
use crate::slab::Table;

/// What a connection asks for: a protocol with a port, or with an ICMP type and code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Service(u32);

impl Service {
    pub fn new(protocol: u8, port: u16) -> Self {
        Self(u32::from(protocol) << 16 | u32::from(port))
    }

    fn allowed_by(rule: &Rule) -> RangeInclusive<Self> {
        let Some(protocol) = rule.protocol else { return Self(0)..=Self(u32::MAX) };
        let (low, high) = match (rule.port_min, rule.port_max) {
            (Some(kind), code) if protocol == protocol::ICMP => {
                (kind << 8 | code.unwrap_or(0), kind << 8 | code.unwrap_or(0xff))
            }
            _ if protocol == protocol::ICMP => (0, u16::MAX),
            (low, high) => (low.unwrap_or(0), high.unwrap_or(u16::MAX)),
        };
        Self::new(protocol, low)..=Self::new(protocol, high)
    }
}

/// The other end of a connection, as rules see it.
#[derive(Clone, Copy, Debug)]
pub struct RemoteEndpoint<'a> {
    pub address: Ipv4Addr,
    /// Those of its port. The outside has none.
    pub groups: &'a [Id],
}

#[derive(Debug, Default)]
pub struct Rules {
    rules: Table<Id, Rule>,
    /// By group. Each is compiled when a packet first needs it, so a host compiles only its own.
    compiled: Table<(Id, Direction), OnceCell<Compiled>>,
}

impl Rules {
    pub fn put(&mut self, id: Id, rule: Rule) {
        self.remove(id);
        self.compiled.insert((rule.group, rule.direction), OnceCell::new());
        self.rules.insert(id, rule);
    }

    pub fn remove(&mut self, id: Id) {
        let Some(key) = self.rules.remove(&id).map(|rule| (rule.group, rule.direction)) else {
            return;
        };
        if self.rules.iter().any(|(_, rule)| (rule.group, rule.direction) == key) {
            self.compiled.insert(key, OnceCell::new());
        } else {
            self.compiled.remove(&key);
        }
    }

    /// Whether a port in `groups` may have this connection.
    pub fn allow(
        &self,
        groups: &[Id],
        way: Direction,
        other: RemoteEndpoint,
        service: Service,
    ) -> bool {
        groups.iter().any(|&group| {
            self.compiled.get(&(group, way)).is_some_and(|compiled| {
                let rules = self.rules.iter().map(|(_, rule)| rule);
                let rules = rules.filter(|rule| (rule.group, rule.direction) == (group, way));
                compiled.get_or_init(|| Compiled::new(rules)).allow(other, service)
            })
        })
    }

    /// The oldest rule that allows it, found the slow and obvious way.
    pub fn explain(
        &self,
        groups: &[Id],
        way: Direction,
        other: RemoteEndpoint,
        service: Service,
    ) -> Option<Id> {
        let matching = self.rules.iter().filter(|(_, rule)| {
            let remote = match rule.remote {
                Remote::Cidr(net) => v4_net(net).is_some_and(|net| net.contains(&other.address)),
                Remote::Group(group) => other.groups.contains(&group),
            };
            let applies = groups.contains(&rule.group) && rule.direction == way;
            applies && remote && Service::allowed_by(rule).contains(&service)
        });
        matching.map(|&(id, _)| id).min()
    }
}

#[derive(Debug, Default)]
struct Compiled {
    /// By first address, then from short to long.
    prefixes: Vec<Prefix>,
    groups: Vec<(Id, Range<u32>)>,
    /// Each remote's share is sorted, and its runs do not overlap.
    services: Vec<(Service, Service)>,
}

#[derive(Debug)]
struct Prefix {
    first: u32,
    last: u32,
    /// The next shorter prefix that holds this one.
    parent: Option<u32>,
    services: Range<u32>,
}

impl Compiled {
    fn new<'a>(rules: impl Iterator<Item = &'a Rule>) -> Self {
        let (mut by_prefix, mut by_group) = (BTreeMap::new(), BTreeMap::new());
        for rule in rules {
            let runs: &mut Vec<_> = match rule.remote {
                Remote::Group(group) => by_group.entry(group).or_default(),
                Remote::Cidr(net) => match v4_net(net) {
                    Some(net) => by_prefix.entry(net).or_default(),
                    None => continue,
                },
            };
            runs.push(Service::allowed_by(rule).into_inner());
        }
        let mut compiled = Self::default();
        for (group, runs) in by_group {
            let services = compiled.add_services(runs);
            compiled.groups.push((group, services));
        }
        for (net, runs) in by_prefix {
            let (first, last) = (net.network().to_bits(), net.broadcast().to_bits());
            let parent = compiled.holding(first).next().map(|(at, _)| at);
            let services = compiled.add_services(runs);
            compiled.prefixes.push(Prefix { first, last, parent, services });
        }
        compiled
    }

    fn add_services(&mut self, mut runs: Vec<(Service, Service)>) -> Range<u32> {
        let start = self.services.len();
        runs.retain(|(low, high)| low <= high);
        runs.sort_unstable();
        for (low, high) in runs {
            match self.services[start..].last_mut() {
                Some(last) if low <= last.1 => last.1 = last.1.max(high),
                _ => self.services.push((low, high)),
            }
        }
        start as u32..self.services.len() as u32
    }

    /// The prefixes that hold an address, longest first.
    fn holding(&self, address: u32) -> impl Iterator<Item = (u32, &Prefix)> {
        let nearest = self.prefixes.partition_point(|prefix| prefix.first <= address) as u32;
        std::iter::successors(nearest.checked_sub(1), |&at| self.prefixes[at as usize].parent)
            .map(|at| (at, &self.prefixes[at as usize]))
            .filter(move |(_, prefix)| address <= prefix.last)
    }

    fn allow(&self, other: RemoteEndpoint, service: Service) -> bool {
        let by_prefix = self.holding(other.address.to_bits()).map(|(_, prefix)| &prefix.services);
        let by_group = other.groups.iter().filter_map(|group| {
            let at = self.groups.binary_search_by_key(group, |&(id, _)| id).ok()?;
            Some(&self.groups[at].1)
        });
        by_prefix.chain(by_group).any(|share| {
            let runs = &self.services[share.start as usize..share.end as usize];
            let next = runs.partition_point(|&(_, high)| high < service);
            runs.get(next).is_some_and(|&(low, _)| low <= service)
        })
    }
}

#[cfg(test)]
mod tests {
    use ipnet::Ipv4Net;
    use proptest::{collection::vec, option, prelude::*};

    use super::*;

    fn address() -> impl Strategy<Value = Ipv4Addr> {
        (0u8..2, 0u8..32).prop_map(|(net, host)| Ipv4Addr::new(10, 0, net, host))
    }

    fn rule() -> impl Strategy<Value = Rule> {
        let length = prop_oneof![Just(0), 22u8..=32];
        let cidr = (address(), length).prop_map(|(ip, length)| Ipv4Net::new(ip, length).unwrap());
        let remote = prop_oneof![
            3 => cidr.prop_map(|net| Remote::Cidr(net.into())),
            1 => (0u64..3).prop_map(|group| Remote::Group(Id(group))),
        ];
        let protocol = option::weighted(0.95, prop_oneof![Just(1), Just(6), Just(17)]);
        let port = || option::weighted(0.9, 0u16..12);
        (0u64..2, protocol, port(), port(), remote).prop_map(
            |(group, protocol, port_min, port_max, remote)| Rule {
                group: Id(group),
                direction: Direction::Ingress,
                protocol,
                port_min,
                port_max,
                remote,
                unknown: Default::default(),
            },
        )
    }

    proptest! {
        #[test]
        fn compiled_rules_agree_with_a_scan_after_every_edit(
            edits in vec((0u64..24, option::weighted(0.8, rule())), 1..40),
            calls in vec((address(), 0u64..3, prop_oneof![Just(1), Just(6)], 0u16..12), 30),
        ) {
            let mut rules = Rules::default();
            for (id, rule) in edits {
                match rule {
                    Some(rule) => rules.put(Id(id), rule),
                    None => rules.remove(Id(id)),
                }
                for &(address, group, protocol, port) in &calls {
                    let other = RemoteEndpoint { address, groups: &[Id(group)] };
                    let port = if protocol == 1 { port << 8 | port } else { port };
                    let (groups, service) = ([Id(0), Id(group)], Service::new(protocol, port));
                    prop_assert_eq!(
                        rules.allow(&groups, Direction::Ingress, other, service),
                        rules.explain(&groups, Direction::Ingress, other, service).is_some()
                    );
                }
            }
        }
    }
}
