//! What ports have given up, and may still be in use for their projects.
//!
//! A host that has missed a port's deletion goes on delivering its addresses, and its VLAN, to that VM. So a
//! change that takes those from a port saves a global key for each, which names the port's hosts. No other
//! project gets them until each of those has applied that change or is retired. Upkeep then deletes the key.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr},
    sync::Arc,
};

use imbl::OrdMap;
use meshgate_model::{HostId, HostRole, Id, Object, ObjectRef, Segment, TenantId, Version};
use meshgate_neutron::{
    Tenant,
    state::{Key, Kind, Network, Port, Subnet},
};
use meshgate_schema::Schema;

use crate::{View, view::Watermark};

/// An address, its network, and the tenant of the project that had it.
pub(crate) type ReleaseKey = (IpAddr, ObjectRef, TenantId);

pub(crate) type Releases = OrdMap<ReleaseKey, Release>;

/// In a key, this stands for the network's segment.
pub(crate) const SEGMENT: IpAddr = IpAddr::V4(Ipv4Addr::UNSPECIFIED);

/// An address or a segment that a port has given up.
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

/// What the hosts are known to have applied.
#[derive(Clone, Debug, Default)]
pub(crate) struct Applied {
    pub by_most: Arc<Watermark>,
    pub by_the_rest: OrdMap<HostId, Arc<Watermark>>,
}

impl Applied {
    fn by(&self, host: HostId) -> &Watermark {
        self.by_the_rest.get(&host).unwrap_or(&self.by_most)
    }
}

/// The releases of an address on one network, or on all.
pub(crate) fn of(
    releases: &Releases,
    address: IpAddr,
    network: Option<ObjectRef>,
) -> impl Iterator<Item = (&ReleaseKey, &Release)> {
    let from = releases.range((address, network.unwrap_or_default(), TenantId(0))..);
    from.take_while(move |(key, _)| key.0 == address && network.is_none_or(|it| it == key.1))
}

/// What the port `id`, which was `old`, has given up in `tenant`.
pub(crate) fn of_port(
    view: &View,
    tenant: &Tenant,
    (id, old): (Id, &Port),
    at: Version,
) -> Vec<(ReleaseKey, Release)> {
    let kept = BTreeSet::from_iter(tenant.get::<Port>(id).into_iter().flat_map(addresses));
    let lost = Vec::from_iter(addresses(old).filter(|it| !kept.contains(it)));
    // Its last hosts come first. Any other has let it go once it has the port's last placement.
    let last = old.object.placed_on().count().max(1);
    let may_have_it = |&(nth, host): &(usize, HostId)| {
        nth < last || !view.applied.by(host).covers(tenant.id(), old.placed_at)
    };
    let hosts = old.object.own_hosts().enumerate().filter(may_have_it).map(|(_, host)| host);
    given_up(tenant, &old.object, lost, hosts, at)
}

/// What a deleted load balancer on this port has given up. Every host of the tenant balances by itself.
pub(crate) fn of_balancer(tenant: &Tenant, port: &Port, at: Version) -> Vec<(ReleaseKey, Release)> {
    let first_from =
        |id| match tenant.scan(Key::Host(HostId(id))..=Key::Host(HostId(u64::MAX))).next()? {
            (Key::Host(host), _) => Some(host),
            _ => None,
        };
    let hosts = std::iter::successors(first_from(0), |host| first_from(host.0.checked_add(1)?));
    let lost = port.object.fixed_ips.iter().map(|it| it.address).collect();
    given_up(tenant, &port.object, lost, hosts, at)
}

fn given_up(
    tenant: &Tenant,
    port: &meshgate_model::Port,
    lost: Vec<IpAddr>,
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
    let release = |address: IpAddr| {
        let subnet = port.fixed_ips.iter().find(|it| it.address == address);
        let subnet = subnet.and_then(|it| tenant.get::<Subnet>(it.subnet));
        let is_routed = subnet.is_some_and(|it| it.object.is_routed);
        let is_public = is_routed || is_external && subnet.is_some() && address.is_ipv4();
        let segment = segment.filter(|_| address == SEGMENT).cloned();
        let is_needed = match (address, hosts.is_empty()) {
            // On an external network, the address's claim sees to its quarantine.
            (_, true) => is_routed && is_shared && !is_external,
            (SEGMENT, false) => segment.is_some(),
            // Its network may be shared at any moment.
            (_, false) => true,
        };
        let key = (address, tenant.object_ref(port.network), guest.unwrap_or(tenant.id()));
        is_needed.then(|| (key, Release { at, hosts: hosts.clone(), is_public, segment }))
    };
    lost.into_iter().filter_map(release).collect()
}

fn addresses(port: &Port) -> impl Iterator<Item = IpAddr> {
    port.object.fixed_ips.iter().map(|it| it.address).chain(port.paired()).chain([SEGMENT])
}

impl View {
    /// The enrolled hosts that may lack a release, with their names.
    pub(crate) fn hosts_without(
        &self,
        key: &ReleaseKey,
        release: &Release,
    ) -> impl Iterator<Item = (HostId, &str)> {
        let fleet = self.tenant(TenantId::FLEET);
        release.hosts.iter().filter_map(move |&id| {
            let Object::Host(host) = fleet?.get(Id(id.0))? else { return None };
            let has = self.applied.by(id).covers(key.1.tenant, release.at);
            (!has).then_some((id, host.name.as_str()))
        })
    }

    /// An enrolled host that may not know that the store's epoch has begun; one that is away, if there is any.
    pub(crate) fn host_before_epoch(&self) -> Option<(HostId, Arc<str>)> {
        let epoch = self.revision.epoch();
        let is_awaited = self.confirmed_epoch < epoch || self.awaited_epoch.is_some();
        let hosts = is_awaited.then(|| self.hosts()).into_iter().flatten();
        let lacking = hosts.filter(move |(id, host)| {
            host.role == HostRole::Host && self.applied.by(*id).revision.epoch() < epoch
        });
        lacking
            .min_by_key(|&(id, _)| self.is_present(id))
            .map(|(id, host)| (id, host.name.as_str().into()))
    }

    pub(crate) fn is_in_quarantine(&self, key: &ReleaseKey, release: &Release) -> bool {
        release.is_public && !self.has_rested(key.1.tenant, release.at)
    }

    /// Whether a host may still deliver a public address to a port that has given it up.
    pub(crate) fn is_still_delivered(&self, address: IpAddr) -> bool {
        of(&self.releases, address, None)
            .any(|(key, it)| it.is_public && self.hosts_without(key, it).next().is_some())
    }

    /// The releases that hold nothing back any more.
    pub(crate) fn finished_releases(&self) -> impl Iterator<Item = (&ReleaseKey, &Release)> {
        let is_over = |(key, it): &(&_, &_)| {
            !self.is_in_quarantine(key, it) && self.hosts_without(key, it).next().is_none()
        };
        self.releases.iter().filter(is_over)
    }
}
