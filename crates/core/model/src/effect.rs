//! What the creation, edit or removal of an object means for a host that has yet to hear of it.
//!
//! No match here has a wildcard, and no pattern a `..`. So a new kind of [`Object`], or a new field
//! of one that is edited in place, does not compile until it is listed.

#![deny(clippy::wildcard_enum_match_arm)]

use std::collections::BTreeSet;

use crate::{AddressGroup, Network, Object, Port, Router, Subnet};

/// What one write of an object does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Effect {
    /// A host that lacks it could let through what the tenant has since forbidden. So receivers and
    /// gateways apply the present rules and routes to that host's packets.
    pub takes_away: bool,
    /// It changes a rule, a route or a membership, which a host cannot notice for itself. The other kind
    /// only adds, removes, moves or simply names a VM, and the hosts that talk to it or look for it will notice.
    pub is_policy: bool,
}

impl Effect {
    /// Of replacing `old` by a `new` that differs, each as every host sees it. `None` is no object.
    pub fn of(old: Option<&Object>, new: Option<&Object>) -> Self {
        let takes_away = old.zip(new).and_then(|(old, new)| old.edit_takes_away(new));
        let takes_away = takes_away.unwrap_or_else(|| {
            old.is_some_and(Object::removal_takes_away)
                || new.is_some_and(Object::creation_takes_away)
        });
        let is_policy = match (old.map(Object::vm_port), new.map(Object::vm_port)) {
            (Some(Some(_)), None) => false,
            (None, Some(Some(new))) => !has_simple_name(new),
            (Some(Some(old)), Some(Some(new))) => {
                let named = if has_simple_name(old) && has_simple_name(new) { new } else { old };
                Port {
                    dns: named.dns.clone(),
                    binding: new.binding,
                    prepared: new.prepared,
                    rebound: new.rebound,
                    stayed: new.stayed,
                    detail: new.detail.clone(),
                    ..old.clone()
                } != *new
            }
            (None | Some(_), None | Some(_)) => true,
        };
        Self { takes_away, is_policy }
    }
}

impl Object {
    /// Whether gateways need it only to check stale hosts' packets, so that nothing waits for them to have it.
    pub fn is_for_checks(&self) -> bool {
        match self {
            Self::Port(port) => !port.is_public() && !port.has_ipv6(),
            Self::Subnet(subnet) => subnet.public_pools.is_none() && !subnet.is_routed,
            Self::Rule(_) | Self::Network(_) | Self::Router(_) | Self::AddressGroup(_) => true,
            Self::Balancer(_) | Self::Listener(_) | Self::Pool(_) => false,
            Self::Member(_) | Self::Monitor(_) | Self::QosPolicy(_) | Self::Log(_) => false,
            Self::FloatingQos(_) => false,
            Self::Keyring(_) | Self::Host(_) | Self::RetiredName(_) | Self::Unknown(_) => false,
        }
    }

    fn creation_takes_away(&self) -> bool {
        match self {
            // An interface is a new route. What a VM's port takes from a pair, that pair's own host sees to.
            Self::Port(port) => port.router.is_some(),
            // The outside may no longer call from its addresses.
            Self::Subnet(_) => true,
            // Each of these only allows, or only describes.
            Self::Network(_) | Self::Router(_) => false,
            Self::Rule(_) | Self::Keyring(_) | Self::Host(_) | Self::RetiredName(_) => false,
            Self::Balancer(_) | Self::Listener(_) | Self::Pool(_) => false,
            Self::Member(_) | Self::Monitor(_) | Self::QosPolicy(_) | Self::Log(_) => false,
            Self::FloatingQos(_) => false,
            Self::AddressGroup(_) => false,
            // A newer release's kind may forbid something.
            Self::Unknown(_) => true,
        }
    }

    fn removal_takes_away(&self) -> bool {
        match self {
            // Every current host and gateway refuses the packets of a VM that is deleted. But a guest project's
            // must lose the other projects' VMs on its own host too.
            Self::Port(port) => {
                port.router.is_some() || port.binding.is_some() && port.project().guest().is_some()
            }
            Self::Rule(_) | Self::Unknown(_) => true,
            // Both ends of a balanced connection check these, whatever the other holds.
            Self::Balancer(_) | Self::Listener(_) | Self::Pool(_) => false,
            Self::Member(_) | Self::Monitor(_) | Self::QosPolicy(_) | Self::Log(_) => false,
            Self::FloatingQos(_) => false,
            // It goes only after its last rule.
            Self::AddressGroup(_) => false,
            // The API removes these only after their last port.
            Self::Network(_) | Self::Subnet(_) | Self::Router(_) => false,
            Self::Keyring(_) | Self::Host(_) | Self::RetiredName(_) => false,
        }
    }

    /// `None` counts the edit as a removal and a creation.
    fn edit_takes_away(&self, new: &Self) -> Option<bool> {
        match self {
            Self::Port(old) => {
                let Self::Port(new) = new else { return None };
                let Port {
                    up,
                    port_security,
                    is_stateless,
                    community,
                    router,
                    fixed_ips,
                    groups,
                    address_pairs,
                    borrowed,
                    binding,
                    // These never change, or not while it is bound.
                    network: _,
                    mac: _,
                    guest: _,
                    // A name permits nothing.
                    dns: _,
                    // Generations and claims cover these.
                    prepared: _,
                    rebound: _,
                    stayed: _,
                    detail: _,
                    claims: _,
                    unknown: _,
                } = old;
                let keeps_routes = *router == new.router
                    && (router.is_none() || *fixed_ips == new.fixed_ips && *up == new.up);
                let keeps_all = keeps_routes
                    && *up <= new.up
                    && *port_security >= new.port_security
                    && binding.is_some() <= new.binding.is_some()
                    && *is_stateless == new.is_stateless
                    && (new.community.is_none() || *community == new.community)
                    && !loses(fixed_ips, &new.fixed_ips)
                    && !loses(groups, &new.groups)
                    && !loses(borrowed, &new.borrowed)
                    && !loses(address_pairs, &new.address_pairs);
                Some(!keeps_all)
            }
            Self::Network(Network {
                up,
                mtu: _,
                dns_domain: _,
                former_subnets: _,
                is_withheld,
                // It is set only as an epoch begins.
                is_in_doubt: _,
                qos_policy: _,
                segment: _,
                unknown: _,
            }) => {
                let Self::Network(new) = new else { return None };
                Some(*up && !new.up || !is_withheld && new.is_withheld)
            }
            Self::Router(old) => {
                let Self::Router(new) = new else { return None };
                let Router {
                    up,
                    external,
                    snat,
                    routes,
                    public_address: _,
                    is_uplink: _,
                    qos_policy: _,
                    unknown: _,
                } = old;
                let flags = [(up, new.up), (external, new.external), (snat, new.snat)];
                // A new route takes the old path away.
                let keeps_routes = !loses(routes, &new.routes) && !loses(&new.routes, routes);
                Some(!(keeps_routes && flags.iter().all(|&(old, new)| *old <= new)))
            }
            // Its network and range never change, and the rest is for DHCP and the gateways.
            Self::Subnet(Subnet {
                network: _,
                cidr: _,
                gateway: _,
                dhcp: _,
                dns: _,
                host_routes: _,
                public_pools: _,
                address_mode: _,
                ra_mode: _,
                is_routed: _,
                metadata_hop: _,
                users: _,
                unknown: _,
            }) => Some(false),
            Self::AddressGroup(AddressGroup { prefixes, unknown: _ }) => {
                let Self::AddressGroup(new) = new else { return None };
                Some(loses(prefixes, &new.prefixes))
            }
            Self::Rule(_) | Self::Keyring(_) | Self::Host(_) => None,
            // A middlebox's host asks whether it admits anybody, before it passes on a source that poses as the tenant.
            Self::Listener(old) => {
                let Self::Listener(new) = new else { return None };
                Some(old.allowed != new.allowed)
            }
            Self::Balancer(_) | Self::Pool(_) => None,
            Self::Member(_) | Self::Monitor(_) | Self::QosPolicy(_) | Self::Log(_) => None,
            Self::FloatingQos(_) => None,
            Self::RetiredName(_) | Self::Unknown(_) => None,
        }
    }

    fn vm_port(&self) -> Option<&Port> {
        if let Self::Port(port @ Port { router: None, .. }) = self { Some(port) } else { None }
    }
}

fn has_simple_name(port: &Port) -> bool {
    port.dns.as_ref().is_none_or(|it| it.is_simple())
}

/// A router has up to 4,096 routes, and a relay has one core for all tenants: so not by `contains`.
fn loses<T: Ord>(old: &[T], new: &[T]) -> bool {
    let shared = old.iter().zip(new).take_while(|(old, new)| old == new).count();
    shared < old.len() && !BTreeSet::from_iter(&old[shared..]).is_subset(&BTreeSet::from_iter(new))
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, cmp::Ordering};

    use super::*;
    use crate::{Id, Route, Rule, Unknown};

    fn router(numbers: &[u8]) -> Object {
        let route = |&n: &u8| Route {
            destination: std::net::IpAddr::from([10, n, 0, 0]).into(),
            nexthop: [10, 0, 0, 1].into(),
        };
        Object::Router(Router { routes: numbers.iter().map(route).collect(), ..Router::default() })
    }

    #[test]
    fn a_ports_name_is_policy_only_if_it_could_pass_for_an_outside_one() {
        for (name, domain, expected) in [("db", "", false), ("db.eu", "", true), ("db", "eu", true)]
        {
            let (name, domain) = (name.into(), domain.into());
            let dns = Some(crate::dns::PortName { name, domain, ..Default::default() }.into());
            let new = Object::Port(Port { dns, ..Port::default() });
            for old in [None, Some(&Object::Port(Port::default()))] {
                assert_eq!(Effect::of(old, Some(&new)).is_policy, expected, "{new:?}");
            }
        }
    }

    #[test]
    fn only_a_write_that_forbids_something_takes_away() {
        let port = |router, groups: &[u64]| {
            let groups = groups.iter().copied().map(Id).collect();
            Some(Object::Port(Port { router, groups, ..Port::default() }))
        };
        let network = |up| Some(Object::Network(Network { up, ..Network::default() }));
        let rule = Some(Object::Rule(Rule::default()));
        let unknown = Some(Object::Unknown(Unknown::default()));
        let addresses = |numbers: &[u8]| {
            let prefixes = numbers.iter().map(|&n| std::net::IpAddr::from([n; 4]).into()).collect();
            Some(Object::AddressGroup(AddressGroup { prefixes, ..AddressGroup::default() }))
        };
        let cases = [
            (addresses(&[2]), addresses(&[1, 2]), (false, true)),
            (addresses(&[1, 2]), addresses(&[2, 3]), (true, true)),
            (None, rule.clone(), (false, true)),
            (rule, None, (true, true)),
            (None, unknown.clone(), (true, true)),
            (unknown, None, (true, true)),
            (None, port(None, &[1]), (false, false)),
            (port(None, &[1]), None, (false, false)),
            (port(Some(Id(1)), &[]), None, (true, true)),
            (port(None, &[1]), port(None, &[1, 2]), (false, true)),
            (port(None, &[1, 2]), port(None, &[2]), (true, true)),
            (network(false), network(true), (false, true)),
            (network(true), network(false), (true, true)),
            (Some(router(&[1, 2])), Some(router(&[2, 3, 1])), (true, true)),
            (Some(router(&[1, 2])), Some(router(&[2, 1])), (false, true)),
            (None, port(Some(Id(1)), &[]), (true, true)),
            (Some(router(&[1, 2])), Some(router(&[1, 3])), (true, true)),
        ];
        for (old, new, (takes_away, is_policy)) in cases {
            let effect = Effect::of(old.as_ref(), new.as_ref());
            assert_eq!(effect, Effect { takes_away, is_policy }, "{old:?} to {new:?}");
        }
    }

    #[test]
    fn comparing_two_lists_of_4096_takes_under_50_comparisons_an_item() {
        thread_local!(static COMPARISONS: Cell<usize> = const { Cell::new(0) });
        #[derive(Eq)]
        struct Counted(u32);
        impl Ord for Counted {
            fn cmp(&self, other: &Self) -> Ordering {
                COMPARISONS.set(COMPARISONS.get() + 1);
                self.0.cmp(&other.0)
            }
        }
        impl PartialOrd for Counted {
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }
        impl PartialEq for Counted {
            fn eq(&self, other: &Self) -> bool {
                self.cmp(other).is_eq()
            }
        }
        let shuffled = |step: u32| Vec::from_iter((0..4096).map(|n| Counted(n * step % 4096)));
        assert!(!loses(&shuffled(1237), &shuffled(2711)));
        assert!(COMPARISONS.get() < 50 * 4096, "{}", COMPARISONS.get());
    }
}
