//! What ports have given up, and may still be in use for their projects.
//!
//! A host that has missed a port's deletion goes on delivering its addresses, MACs and VLAN to that VM. So a
//! change that takes those from a port saves a global key for each, which names the port's hosts. No other
//! project gets them until each of those has applied that change or is retired. Upkeep then deletes the key.

use std::{collections::BTreeSet, fmt, net::IpAddr, sync::Arc, time::Duration};

use imbl::OrdMap;
use meshgate_model::{HostId, HostRole, Id, Mac, Object, ObjectRef, Segment, TenantId, Version};
use meshgate_neutron::{
    Tenant,
    state::{Key, Kind, Network, Port, Subnet},
};
use meshgate_schema::Schema;

use crate::{View, view::Watermark};

/// What a port has on its network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Held {
    Segment,
    Address(IpAddr),
    Mac(Mac),
}

impl Held {
    /// The tenant in whose name a port that is stored in `tenant` has it.
    pub fn holder(self, port: &meshgate_model::Port, tenant: TenantId) -> TenantId {
        let own = port.project().guest().unwrap_or(tenant);
        if let Self::Address(address) = self { port.holder_of(address, own) } else { own }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let segment = (text == Self::Segment.to_string()).then_some(Self::Segment);
        segment.or(text.parse().ok().map(Self::Address)).or(text.parse().ok().map(Self::Mac))
    }
}

impl fmt::Display for Held {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Segment => f.write_str("segment"),
            Self::Address(address) => address.fmt(f),
            Self::Mac(mac) => mac.fmt(f),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReleaseKey {
    pub held: Held,
    pub network: ObjectRef,
    /// The tenant of the project that [had it](meshgate_model::Port::holder_of).
    pub project: TenantId,
    /// The epoch whose restore took it, or 0. So that restore and the API servers write no key in common.
    pub erased_by: meshgate_model::Epoch,
}

impl ReleaseKey {
    fn new(held: Held, network: ObjectRef, project: TenantId) -> Self {
        Self { held, network, project, erased_by: Default::default() }
    }
}

pub(crate) type Releases = OrdMap<ReleaseKey, Release>;

/// Something that a port has given up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub(crate) struct Release {
    /// In this version of the network's tenant.
    #[schema(1)]
    pub at: Version,
    /// Those that must apply it.
    #[schema(2)]
    pub hosts: Vec<HostId>,
    /// The outside reaches the address, so it has a quarantine too, and on every network.
    #[schema(3)]
    pub is_public: bool,
    #[schema(4)]
    pub segment: Option<Segment>,
}

impl Release {
    /// About what it takes in the store.
    pub fn bytes(&self) -> usize {
        256 + size_of_val(&self.hosts[..])
    }
}

/// What the hosts are known to have applied.
#[derive(Clone, Debug, Default)]
pub(crate) struct Applied {
    pub by_most: Arc<Watermark>,
    pub by_the_rest: OrdMap<HostId, Arc<Watermark>>,
}

impl Applied {
    pub fn by(&self, host: HostId) -> &Watermark {
        self.by_the_rest.get(&host).unwrap_or(&self.by_most)
    }
}

/// The releases of something on one network, or on all.
pub(crate) fn of(
    releases: &Releases,
    held: Held,
    network: Option<ObjectRef>,
) -> impl Iterator<Item = (&ReleaseKey, &Release)> {
    let from = releases.range(ReleaseKey::new(held, network.unwrap_or_default(), TenantId(0))..);
    from.take_while(move |(key, _)| key.held == held && network.is_none_or(|it| it == key.network))
}

/// What the port `id`, which was `old`, has given up in `tenant`.
pub(crate) fn of_port(
    view: &View,
    tenant: &Tenant,
    (id, old): (Id, &Port),
    at: Version,
) -> Vec<(ReleaseKey, Release)> {
    let mut lost = lost(old, tenant.get(id));
    lost.retain(|&it| has_right_to(tenant, (id, old), it));
    let hosts = users(tenant, old, &lost).flat_map(|it| view.possible_hosts(tenant.id(), it));
    let hosts = Vec::from_iter(hosts);
    given_up(tenant, &old.object, lost, hosts.into_iter(), at)
}

/// A pair gives its port nothing that is another project's by a better right.
pub(crate) fn has_right_to(tenant: &Tenant, (id, port): (Id, &Port), held: Held) -> bool {
    let port = &port.object;
    let is_others = |it: &Port| it.object.project() != port.project();
    let is_own = match held {
        Held::Segment => true,
        Held::Mac(mac) => mac == port.mac,
        Held::Address(it) => {
            port.borrowed.contains(&it) || port.fixed_ips.iter().any(|ip| ip.address == it)
        }
    };
    if is_own {
        return true;
    }
    match (ports_with(tenant, (port.network, held)).next(), held) {
        (Some((_, reserving)), _) => !is_others(reserving),
        (None, Held::Address(address)) => {
            let mut paired = tenant.find::<Port>(Key::Paired(port.network, address));
            let oldest = paired
                .find(|(other, it)| *other < id && it.object.up && it.object.binding.is_some());
            !oldest.is_some_and(|it| is_others(it.1))
        }
        (None, _) => true,
    }
}

/// The ports whose hosts deliver what `old` has `lost`. An idle port has no host, but the VMs that may hold its address have.
/// One with a wider pair may announce that on a host which cannot save its claim.
pub(crate) fn users<'a>(
    tenant: &'a Tenant,
    old: &'a Port,
    lost: &[Held],
) -> impl Iterator<Item = &'a Port> {
    let port = &old.object;
    let reserved = port.fixed_ips.iter().map(|it| it.address).filter(|_| port.binding.is_none());
    let holders =
        reserved.filter(|&it| lost.contains(&Held::Address(it))).flat_map(move |address| {
            let key = match tenant.has_ties() || port.project().guest().is_some() {
                true => Key::Announces(port.network, port.project().guest().unwrap_or(tenant.id())),
                false => Key::Paired(port.network, address),
            };
            let may_hold = move |it: &meshgate_model::Port| {
                !it.port_security || it.address_pairs.iter().any(|it| it.cidr.contains(&address))
            };
            let all = tenant.find::<Port>(key).map(|it| it.1);
            all.filter(move |it| it.object.project() == port.project() && may_hold(&it.object))
        });
    holders.chain([old])
}

/// What a deleted load balancer on this port has given up. Every host of the tenant balances by itself.
pub(crate) fn of_balancer(tenant: &Tenant, port: &Port, at: Version) -> Vec<(ReleaseKey, Release)> {
    let first_from =
        |id| match tenant.scan(Key::Host(HostId(id))..=Key::Host(HostId(u64::MAX))).next()? {
            (Key::Host(host), _) => Some(host),
            _ => None,
        };
    let hosts = std::iter::successors(first_from(0), |host| first_from(host.0.checked_add(1)?));
    let lost = port.object.fixed_ips.iter().map(|it| Held::Address(it.address)).collect();
    given_up(tenant, &port.object, lost, hosts, at)
}

pub(crate) fn given_up(
    tenant: &Tenant,
    port: &meshgate_model::Port,
    lost: Vec<Held>,
    hosts: impl Iterator<Item = HostId>,
    at: Version,
) -> Vec<(ReleaseKey, Release)> {
    if lost.is_empty() || port.router.is_some() {
        return Vec::new();
    }
    let network = tenant.get::<Network>(port.network);
    let is_external = network.is_some_and(|it| it.external);
    let segment = network.and_then(|it| it.object.segment.as_ref());
    let guest = port.project().guest();
    let is_shared = guest.is_some() || tenant.count(Kind::Policy) > 0;
    let hosts = Vec::from_iter(hosts);
    let release = |held: Held| {
        let subnet = subnet_of(tenant, port, held);
        let is_routed = subnet.is_some_and(|it| it.is_routed);
        let is_public =
            is_routed || is_external && subnet.is_some_and(|it| it.cidr.addr().is_ipv4());
        let segment = segment.filter(|_| held == Held::Segment).cloned();
        let is_needed = match (held, hosts.is_empty()) {
            // On an external network, the address's claim sees to its quarantine.
            (_, true) => is_routed && is_shared && !is_external,
            (Held::Segment, false) => segment.is_some(),
            // Its network may be shared at any moment.
            (_, false) => true,
        };
        let project = held.holder(port, tenant.id());
        let key = ReleaseKey::new(held, tenant.object_ref(port.network), project);
        is_needed.then(|| (key, Release { at, hosts: hosts.clone(), is_public, segment }))
    };
    lost.into_iter().filter_map(release).collect()
}

/// That of an address which the port has had as its own, or by a pair.
fn subnet_of<'a>(
    tenant: &'a Tenant,
    port: &meshgate_model::Port,
    held: Held,
) -> Option<&'a meshgate_model::Subnet> {
    let Held::Address(address) = held else { return None };
    if let Some(ip) = port.fixed_ips.iter().find(|it| it.address == address) {
        return Some(&tenant.get::<Subnet>(ip.subnet)?.object);
    }
    Some(&tenant.get::<Subnet>(subnet_with(tenant, port.network, address)?)?.object)
}

pub(crate) fn subnet_with(tenant: &Tenant, network: Id, address: IpAddr) -> Option<Id> {
    Some(tenant.subnet_within(network, address.into())?.0)
}

/// The ports that have it as a fixed IP, or as their own MAC.
pub(crate) fn ports_with(
    tenant: &Tenant,
    (network, held): (Id, Held),
) -> impl Iterator<Item = (Id, &Port)> {
    let key = match held {
        Held::Address(it) => {
            subnet_with(tenant, network, it).map(|subnet| Key::Address(subnet, it))
        }
        Held::Mac(mac) => Some(Key::Mac(network, mac)),
        Held::Segment => None,
    };
    key.into_iter().flat_map(|key| tenant.find(key))
}

/// What `old` has and `new` lacks.
pub(crate) fn lost(old: &Port, new: Option<&Port>) -> Vec<Held> {
    let all = |port: &Port| {
        let addresses = port.object.fixed_ips.iter().map(|it| it.address).chain(port.paired());
        let macs = port.object.address_pairs.iter().map(|it| it.mac).chain([port.object.mac]);
        BTreeSet::from_iter(
            addresses.map(Held::Address).chain(macs.map(Held::Mac)).chain([Held::Segment]),
        )
    };
    all(old).difference(&new.map(all).unwrap_or_default()).copied().collect()
}

impl View {
    /// Follows the store.
    pub(crate) fn set_release(&mut self, key: ReleaseKey, release: Option<Release>) {
        let bytes = self.release_bytes.remove(&key.project).unwrap_or_default()
            + release.as_ref().map_or(0, Release::bytes);
        let is_erased = key.erased_by != Default::default();
        self.erased_releases += usize::from(is_erased && release.is_some());
        let old = match release {
            Some(release) => self.releases.insert(key, release),
            None => self.releases.remove(&key),
        };
        self.erased_releases -= usize::from(is_erased && old.is_some());
        let bytes = bytes.saturating_sub(old.as_ref().map_or(0, Release::bytes));
        self.release_bytes.extend((bytes > 0).then_some((key.project, bytes)));
    }

    /// The last revision that a host is known to have applied.
    pub fn applied_by(&self, host: HostId) -> meshgate_model::Revision {
        self.applied.by(host).revision
    }

    /// The hosts that may run a port's VM: its last ones, and any other until that has the port's last placement.
    pub fn possible_hosts(&self, tenant: TenantId, port: &Port) -> impl Iterator<Item = HostId> {
        let last = port.object.placed_on().count().max(1);
        let may_have_it = move |&(nth, host): &(usize, HostId)| {
            nth < last || !self.applied.by(host).covers(tenant, port.placed_at)
        };
        port.object.own_hosts().enumerate().filter(may_have_it).map(|(_, host)| host)
    }

    /// The enrolled hosts that may lack a release, with their names.
    pub(crate) fn hosts_without(
        &self,
        key: &ReleaseKey,
        release: &Release,
    ) -> impl Iterator<Item = (HostId, &str)> {
        let fleet = self.tenant(TenantId::FLEET);
        release.hosts.iter().filter_map(move |&id| {
            let Object::Host(host) = fleet?.get(Id(id.0))? else { return None };
            let has = self.applied.by(id).has_passed(key.network.tenant, release.at);
            (!has).then_some((id, host.name.as_str()))
        })
    }

    /// Whether a host may have ports from an earlier epoch, of which the store has no trace.
    pub(crate) fn has_forgotten_ports(&self) -> bool {
        let epoch = self.revision.epoch();
        self.accounted_epoch < epoch
            && (self.confirmed_epoch < epoch || self.awaited_epoch.is_some())
    }

    /// Those hosts, with their names.
    pub fn hosts_before_epoch(&self) -> impl Iterator<Item = (HostId, &str)> {
        let epoch = self.revision.epoch();
        let hosts = self.has_forgotten_ports().then(|| self.hosts()).into_iter().flatten();
        let lacking = hosts.filter(move |(id, host)| {
            host.role == HostRole::Host && self.applied.by(*id).revision.epoch() < epoch
        });
        lacking.map(|(id, host)| (id, host.name.as_str()))
    }

    /// One of them that is away, if there is any.
    pub(crate) fn host_before_epoch(&self) -> Option<(HostId, Arc<str>)> {
        let (id, name) = self.hosts_before_epoch().min_by_key(|&(id, _)| self.is_present(id))?;
        Some((id, name.into()))
    }

    /// How long a release is still in quarantine, at least.
    pub(crate) fn quarantine_left(&self, key: &ReleaseKey, release: &Release) -> Option<Duration> {
        let is_over = |reached: &Watermark| reached.has_passed(key.network.tenant, release.at);
        let hold_down = &self.hold_downs.addresses;
        (release.is_public && !is_over(&hold_down.passed)).then(|| hold_down.wait_for(is_over))
    }

    /// Whether a host may still deliver a public address to a port that has given it up.
    pub(crate) fn is_still_delivered(&self, address: IpAddr) -> bool {
        of(&self.releases, Held::Address(address), None)
            .any(|(key, it)| it.is_public && self.hosts_without(key, it).next().is_some())
    }

    /// The releases that hold nothing back any more.
    pub(crate) fn finished_releases(&self) -> impl Iterator<Item = (&ReleaseKey, &Release)> {
        let is_over = |(key, it): &(&_, &_)| {
            self.quarantine_left(key, it).is_none() && self.hosts_without(key, it).next().is_none()
        };
        self.releases.iter().filter(is_over)
    }
}
