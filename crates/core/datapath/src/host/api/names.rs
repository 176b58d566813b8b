//! Answers a guest's questions about its tenant's names and addresses, from this host's config.

use std::{net::IpAddr, time::Duration};

use meshgate_model::{Id, ObjectRef, TenantId, dns};
use meshgate_wire::proxy::{Found, Owner, Question};

use crate::{
    Host,
    tables::{
        Destination, NameKey, NamedPort, RouteLookup, Start, Tenant, is_private, unspecified,
    },
};

/// How many addresses an answer has at most.
const MAX_ADDRESSES: usize = 128;

/// A `dns_name` with more labels than this is found only in a domain that has no more. It bounds a lookup's work.
const MAX_LABELS: usize = 8;

/// So many of a network's router interfaces are asked where they lead.
const MAX_INTERFACES: usize = 8;

/// They are asked about so many addresses of the namesakes on each network.
const MAX_ROUTED: usize = 8;

impl Host {
    /// Whether a [simple name](dns::PortName::is_simple) that this host has yet to hear of could change the answer.
    pub fn may_lack_answer(&self, tenant: TenantId, question: &Question) -> bool {
        let config = &self.executor.config;
        let Some(tenant) = config.tenant(tenant).filter(|it| !it.left) else { return false };
        let (names, Question::Name(name)) = (tenant.names.as_ref(), question) else { return true };
        name.split_once('.').is_none_or(|(_, domain)| {
            domain == config.settings.dns_domain
                || names.is_some_and(|it| it.may_have_domain(domain))
        })
    }

    /// The host's own time, in which [`confirmed_at`](Self::confirmed_at) counts.
    pub fn time_at(&self, now: Duration) -> u64 {
        self.clock_at(now).0
    }

    /// The config has every change from before this time.
    pub fn confirmed_at(&self) -> u64 {
        self.executor.config.freshness.current_at().0
    }

    /// Has [`confirmed_at`](Self::confirmed_at) pass the present soon, for a guest of this tenant.
    pub fn confirm_config(&mut self, tenant: TenantId, now: Duration) {
        let now = self.clock_at(now);
        self.executor.config.freshness.hurry(tenant, now);
    }

    /// What the tenant of `port` has of that name or address.
    pub fn look_up(&self, port: ObjectRef, question: &Question) -> Found {
        let host = self.executor.view();
        let Ok(view) = host.active_view(port) else { return Found::default() };
        let (tenant, network) = (view.tenant, view.port.network);
        let guest = view.port.project().guest();
        let asker =
            Asker { tenant, network, guest, cloud_domain: &host.config.settings.dns_domain };
        let mut found = Found { mtu: tenant.mtu(network).unwrap_or(0), ..Found::default() };
        let is_local = match question {
            Question::Name(name) => {
                found.addresses = asker.addresses_of(name);
                asker.is_local(name)
            }
            Question::Address(address) => {
                found.name = {
                    let mut own =
                        view.port.fixed_ips.iter().filter_map(|it| tenant.cidr(it.subnet));
                    asker.name_of(*address, own.any(|it| it.contains(address)))
                };
                // A forwarder could know such an address only as one of the underlay's (RFC 6303).
                is_private(*address)
                    || tenant.private_ranges.contains(*address)
                    || guest.is_none() && tenant.routed_subnet(*address).is_some()
            }
        };
        found.owner = match question {
            _ if found.name.is_some() || !found.addresses.is_empty() => Owner::Tenant,
            // To deny the domain would be to deny every name in it (RFC 8020).
            Question::Name(name) if name == asker.cloud_domain => Owner::Tenant,
            _ if is_local => Owner::Nobody,
            _ => Owner::Outside,
        };
        found
    }
}

struct Asker<'a> {
    tenant: &'a Tenant,
    network: Id,
    guest: Option<TenantId>,
    cloud_domain: &'a str,
}

impl<'a> Asker<'a> {
    fn is_local(&self, name: &str) -> bool {
        dns::relative_to(name, self.cloud_domain).is_some()
    }

    /// A `dns_name` may have dots, so each dot may be where the domain begins.
    fn addresses_of(&self, whole: &str) -> Vec<IpAddr> {
        let middle = MAX_LABELS..whole.matches('.').count().saturating_sub(MAX_LABELS);
        let dots = whole.match_indices('.').enumerate().filter(|(nth, _)| !middle.contains(nth));
        let splits = dots.map(|(_, (at, _))| (&whole[..at], &whole[at + 1..])).chain([(whole, "")]);
        let mut each = splits.map(|(name, domain)| {
            let fits =
                |it: &NamedPort| domain == &*it.domain || self.is_domain_of(it.network, domain);
            let ports = self.nearest(NameKey::Name(name), fits);
            let given = ports.iter().flat_map(|it| &it.addresses).copied();
            let unnamed = dns::address_in(name).filter(|&address| {
                ports.is_empty()
                    && self.network_of(address).is_some_and(|it| self.is_domain_of(it, domain))
            });
            Vec::from_iter(given.take(MAX_ADDRESSES).chain(unnamed))
        });
        each.find(|addresses| !addresses.is_empty()).unwrap_or_default()
    }

    /// As in the port's `dns_assignment`.
    fn name_of(&self, address: IpAddr, is_on_link: bool) -> Option<String> {
        let owner = self.network_of(address);
        let on_link = is_on_link.then_some(self.network);
        let place = owner.or(on_link).or_else(|| self.routed_networks(address).next());
        let is_it = |port: &NamedPort| place.is_none_or(|network| network == port.network);
        let given =
            self.nearest(NameKey::Address(address), is_it).first().map(|it| it.name.to_string());
        let name = given.or_else(|| owner.map(|_| dns::name_for(address)))?;
        Some(format!("{name}.{}", self.cloud_domain))
    }

    fn is_domain_of(&self, network: Id, domain: &str) -> bool {
        let own = self.tenant.names.as_ref().and_then(|names| names.domain_of(network));
        domain.is_empty() || domain == self.cloud_domain || own == Some(domain)
    }

    /// The ports on the asker's network; or else those that its routers lead to; or else any. They are
    /// its own project's, or on a shared network, the owner's that are on that network.
    fn nearest(&self, key: NameKey, fits: impl Fn(&NamedPort) -> bool) -> Vec<&'a NamedPort> {
        let Some(names) = self.tenant.names.as_deref() else { return Vec::new() };
        let on =
            |guest, network| Vec::from_iter(names.find(key, guest, network).filter(|it| fits(it)));
        let mut near = on(self.guest, Some(self.network));
        if near.is_empty() && self.guest.is_some() {
            near = on(None, Some(self.network));
        }
        if !near.is_empty() {
            return near;
        }
        let all = on(self.guest, None);
        let is_routed = |ports: &&[&NamedPort]| {
            let mut addresses = ports.iter().flat_map(|it| &it.addresses).take(MAX_ROUTED);
            addresses.any(|&address| self.routed_networks(address).any(|it| it == ports[0].network))
        };
        let routed = all.chunk_by(|a, b| a.network == b.network).filter(is_routed);
        let routed = Vec::from_iter(routed.flatten().copied());
        if routed.is_empty() { all } else { routed }
    }

    /// Those that the asker's routers send `address` to, even if nobody has it there just now.
    fn routed_networks(&self, address: IpAddr) -> impl Iterator<Item = Id> {
        let interfaces = self.tenant.interfaces.on_network(self.network, unspecified(address));
        interfaces.take(MAX_INTERFACES).filter_map(move |interface| {
            let start = Start::Network(self.network, interface.mac);
            self.tenant.last_network(RouteLookup { start, destination: address, ttl: u8::MAX })
        })
    }

    /// The network of the bound port, or of the asker's router, that the asker reaches at this fixed IP. `None` if that
    /// is another project's, but for the private addresses of the owner's on the asker's network.
    fn network_of(&self, address: IpAddr) -> Option<Id> {
        let Tenant { ports, interfaces, private_ranges, .. } = self.tenant;
        let on =
            |network: Id| Some((network, ports.with_address(network, address)?.project().guest()));
        let routers =
            || interfaces.with_address(self.network, address).map(|_| (self.network, None));
        let routed = || {
            self.tenant.routed_paths(self.network, address, None).find_map(|path| {
                match path.destination {
                    Destination::Port(port) => on(port.network()),
                    _ => None,
                }
            })
        };
        let (network, guest) = on(self.network).or_else(routers).or_else(routed)?;
        let is_shared =
            guest.is_none() && network == self.network && private_ranges.contains(address);
        (guest == self.guest || is_shared).then_some(network)
    }
}
