//! The hosts that run load balancers' proxies: how many each has, what it last said of them, and whether it is lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use imbl::{OrdMap, OrdSet};
use meshgate_model::{
    Change, Host, HostId, HostRef, Id, Object, ObjectRef, TenantId, Version, proxy::ProxyReport,
};
use meshgate_neutron::{
    Fitness, ProxyHost, Tenant, due_proxies,
    state::{Key, Port},
};

use crate::{Presence, RequestContext, Settings, View};

/// A host's proxies are replaced once it has been gone for this long, or unable to run them. A restart takes far less.
/// Its clients need not wait for that: the balancer's monitor has sent them elsewhere.
const PATIENCE: Duration = Duration::from_secs(10);

/// A clone is cheap.
#[derive(Clone, Debug, Default)]
pub(crate) struct Proxies {
    by_host: OrdMap<HostId, u32>,
    by_tenant: OrdMap<TenantId, u32>,
    by_both: OrdMap<(TenantId, HostId), u32>,
    /// They outlast a host's connection, since its proxies do.
    reports: OrdMap<HostId, Arc<[ProxyReport]>>,
    lost: OrdSet<HostId>,
}

fn hosts_in(change: &Change, tenant: &Tenant) -> impl Iterator<Item = HostId> {
    change.records.iter().filter_map(|&(id, _)| {
        let port = &tenant.get::<Port>(id)?.object;
        Some(port.proxy().and(port.binding)?.host.id)
    })
}

fn count_down<K: Ord + Clone>(counts: &mut OrdMap<K, u32>, key: K) {
    if let Some(count @ 2..) = counts.remove(&key) {
        counts.insert(key, count - 1);
    }
}

impl Proxies {
    /// Takes in a change, with its tenant as that found it.
    pub fn before_change(&mut self, change: &Change, tenant: &Tenant) {
        for host in hosts_in(change, tenant) {
            count_down(&mut self.by_host, host);
            count_down(&mut self.by_tenant, change.tenant);
            count_down(&mut self.by_both, (change.tenant, host));
        }
    }

    /// Takes in a change, with its tenant as that left it.
    pub fn on_change(&mut self, change: &Change, tenant: &Tenant) {
        for host in hosts_in(change, tenant) {
            *self.by_host.entry(host).or_default() += 1;
            *self.by_tenant.entry(change.tenant).or_default() += 1;
            *self.by_both.entry((change.tenant, host)).or_default() += 1;
        }
    }

    pub fn on_reports(&mut self, host: HostId, reports: Option<&Arc<[ProxyReport]>>) {
        self.reports.extend(reports.map(|it| (host, it.clone())));
    }
}

impl View {
    /// The hosts that the operator has marked. Their loads count `edited` in place of the stored tenant.
    pub fn proxy_hosts(&self, edited: Option<&Tenant>) -> Vec<ProxyHost> {
        let marked =
            self.tenant(TenantId::FLEET).into_iter().flat_map(|it| it.find(Key::TakesProxies));
        let describe = |(id, object): (Id, &Object)| {
            let (id, Object::Host(host)) = (HostId::from(id), object) else { return None };
            let own = edited.map_or(0, |it| it.ids(Key::ProxyOn(id)).count() as u32);
            let indexed = edited.and_then(|it| self.proxies.by_both.get(&(it.id(), id)));
            let all = self.proxies.by_host.get(&id).copied().unwrap_or_default();
            Some(ProxyHost {
                host: HostRef { id, tunnel: host.tunnel },
                name: host.name.clone(),
                zone: host.zone.clone(),
                capacity: host.proxies,
                load: all - indexed.unwrap_or(&0) + own,
                fitness: self.proxy_fitness(id),
            })
        };
        marked.filter_map(describe).collect()
    }

    /// The hosts that still have proxies although they take none, each with how many.
    pub fn unmarked_proxy_hosts(&self) -> impl Iterator<Item = (HostId, &Host, u32)> {
        self.proxies.by_host.iter().filter_map(|(&id, &count)| {
            match self.tenant(TenantId::FLEET)?.get(Id(id.0))? {
                Object::Host(host) if host.proxies == 0 => Some((id, host, count)),
                _ => None,
            }
        })
    }

    /// Whether a host runs proxies, be it marked or not.
    pub fn proxy_fitness(&self, host: HostId) -> Fitness {
        let enrolled = self.tenant(TenantId::FLEET).and_then(|fleet| fleet.get(Id(host.0)));
        match () {
            () if !matches!(enrolled, Some(Object::Host(_))) => Fitness::Lost,
            () if self.runs_proxies(host) == Some(true) => Fitness::Ready,
            () if self.proxies.lost.contains(&host) => Fitness::Lost,
            () => Fitness::Doubtful,
        }
    }

    /// `None` if this server cannot tell.
    fn runs_proxies(&self, host: HostId) -> Option<bool> {
        match self.presence(host) {
            Presence::Present => Some(self.devices(host)?.proxies.is_some()),
            Presence::Absent => Some(false),
            Presence::Unknown => None,
        }
    }

    /// The last that a host has said of the proxy on this port.
    pub fn proxy_report(&self, host: HostId, port: ObjectRef) -> Option<&ProxyReport> {
        let current = self.devices(host).and_then(|it| it.proxies.as_ref());
        current.or(self.proxies.reports.get(&host))?.iter().find(|it| it.port == port)
    }

    /// The tenants that have any proxy.
    pub fn tenants_with_proxies(&self) -> impl Iterator<Item = &Tenant> {
        self.proxies.by_tenant.keys().filter_map(|&id| self.tenant(id))
    }
}

/// Finds the lost hosts, and the tenants whose proxies need a write.
#[derive(Debug, Default)]
pub(crate) struct Keeper {
    unfit_since: BTreeMap<HostId, Duration>,
    /// Each marked host's zone and fitness at the last round, and whether it had room.
    offers: Vec<(HostId, String, Fitness, bool)>,
    /// The tenants that need nothing until they or those change.
    settled: BTreeMap<TenantId, Version>,
}

impl Keeper {
    pub fn next_round(
        &mut self,
        view: &mut View,
        now: Duration,
        unix_seconds: u64,
    ) -> Vec<TenantId> {
        // While no host at all is heard, the relays are the likelier cause, and each host gets its whole time to come back.
        let hears_any = view.present.keys().any(|it| !it.is_gateways());
        let hosts = view.proxies.by_host.keys().copied();
        let unfit = hosts.filter(|&it| hears_any && view.runs_proxies(it) == Some(false));
        let since = |host| (host, self.unfit_since.get(&host).copied().unwrap_or(now));
        self.unfit_since = unfit.map(since).collect();
        let lost = self.unfit_since.iter().filter(|(_, since)| now >= **since + PATIENCE);
        view.proxies.lost = lost.map(|it| *it.0).collect();

        let (view, settings) = (&*view, &Settings::default());
        let site = RequestContext { view, settings, random: &|| 0, unix_seconds, base_url: "" };
        let hosts = view.proxy_hosts(None);
        let offer =
            |it: &ProxyHost| (it.host.id, it.zone.clone(), it.fitness, it.load < it.capacity);
        let offers = Vec::from_iter(hosts.iter().map(offer));
        if offers != self.offers {
            (self.offers, self.settled) = (offers, BTreeMap::new());
        }
        let marked = BTreeSet::from_iter(hosts.iter().map(|it| it.host.id));
        let unmarked =
            Vec::from_iter(view.proxies.by_host.keys().filter(|it| !marked.contains(it)));
        let mut due = Vec::new();
        for tenant in view.tenants_with_proxies() {
            let (id, version) = (tenant.id(), tenant.head().version);
            if self.settled.get(&id) == Some(&version) {
                continue;
            }
            // These become due by the clock, or by what hosts report.
            let mut waiting = unmarked.iter().map(|&&it| Key::ProxyOn(it)).chain([Key::Lingering]);
            if !due_proxies(tenant, &hosts, &site).is_empty() {
                due.push(id);
            } else if waiting.all(|key| tenant.ids(key).next().is_none()) {
                self.settled.insert(id, version);
            }
        }
        due
    }
}
