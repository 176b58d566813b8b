//! The least cloud that requests can run in.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    net::Ipv4Addr,
};

use meshgate_model::{Format, Formats, HostId, HostRef, ObjectRef, TenantId, proxy::ProxyReport};
use meshgate_neutron::{
    Agent, ClaimError, Claims, Cloud, Fitness, ProxyHost, PublicSubnet, Quotas, Tenant,
    state::{Key, Port},
};

#[derive(Default)]
pub struct Memory {
    pub tenants: BTreeMap<TenantId, Tenant>,
    /// Those that share something, or hold something of another project.
    tied: BTreeSet<TenantId>,
    pub catalog: meshgate_neutron::Catalog,
    /// The seconds since its clock began.
    pub elapsed: u64,
    #[allow(dead_code, reason = "the example that shares this file has no restore")]
    pub epoch: meshgate_model::Epoch,
    pub overlay_mtu: Option<u16>,
    pub vlan_ranges: Vec<meshgate_neutron::VlanRange>,
    /// Set while some process is too old for this release's features.
    pub old_format: Option<Format>,
    pub agents: Vec<Agent>,
    /// Those of `host-1`. Only that and `host-2` are connected.
    pub physical_networks: Vec<(String, String)>,
    pub addresses: Addresses,
    pub proxy_hosts: Vec<ProxyHost>,
    pub reports: BTreeMap<ObjectRef, ProxyReport>,
    draws: Cell<u128>,
}

impl Memory {
    pub fn save(&mut self, tenant: Tenant) {
        self.catalog.update(self.tenants.get(&tenant.id()), &tenant);
        self.tied.extend((tenant.has_ties() || tenant.concerns_all()).then_some(tenant.id()));
        self.tenants.insert(tenant.id(), tenant);
    }

    /// Lets one more host take proxies for each of these zones, from `host-11` up.
    #[allow(dead_code, reason = "the example that shares this file has no proxies")]
    pub fn mark(&mut self, zones: &[&str]) {
        for zone in zones {
            let name = format!("host-{}", 11 + self.proxy_hosts.len());
            let host = meshgate_neutron::Site::host(self, &name).unwrap();
            let (zone, fitness) = (zone.to_string(), Fitness::Ready);
            self.proxy_hosts.push(ProxyHost { host, name, zone, capacity: 100, load: 0, fitness });
        }
    }

    fn tied(&self) -> impl Iterator<Item = &Tenant> {
        self.tied.iter().map(|it| &self.tenants[it])
    }
}

impl meshgate_neutron::Site for Memory {
    fn now(&self) -> u64 {
        1_800_000_000 + self.elapsed
    }

    fn random(&self) -> [u8; 16] {
        self.draws.replace(self.draws.get() + 1).to_le_bytes()
    }

    fn overlay_mtu(&self) -> Option<u16> {
        self.overlay_mtu
    }

    fn vlan_ranges(&self) -> &[meshgate_neutron::VlanRange] {
        &self.vlan_ranges
    }

    /// Every `host-N` is enrolled, with id N.
    fn host(&self, name: &str) -> Option<HostRef> {
        let number: u16 = name.strip_prefix("host-")?.parse().ok()?;
        Some(HostRef { id: HostId(number.into()), tunnel: (Ipv4Addr::LOCALHOST, number).into() })
    }

    fn physical_networks(&self, host: HostId) -> Option<&[(String, String)]> {
        [&self.physical_networks[..], &[]].get(host.0 as usize - 1).copied()
    }

    fn agents(&self) -> Vec<Agent> {
        self.agents.clone()
    }

    fn is_active(&self, _: ObjectRef, _: &Port) -> bool {
        true
    }

    /// Only the edited tenant's proxies count.
    fn proxy_hosts(&self, edited: &Tenant) -> Vec<ProxyHost> {
        let load = |it: &ProxyHost| edited.ids(Key::ProxyOn(it.host.id)).count() as u32;
        self.proxy_hosts.iter().map(|it| ProxyHost { load: load(it), ..it.clone() }).collect()
    }

    fn proxy_fitness(&self, host: HostId) -> Fitness {
        self.proxy_hosts
            .iter()
            .find(|it| it.host.id == host)
            .map_or(Fitness::Ready, |it| it.fitness)
    }

    fn proxy_report(&self, _: HostId, port: ObjectRef) -> Option<&ProxyReport> {
        self.reports.get(&port)
    }

    fn format(&self) -> Format {
        self.old_format.unwrap_or(Formats::SUPPORTED.newest)
    }

    fn format_held_back_by(&self) -> Option<&str> {
        self.old_format.map(|_| "host-7")
    }

    fn default_quotas(&self) -> Quotas {
        Quotas::default()
    }

    fn base_url(&self) -> String {
        "http://api/v2.0".into()
    }
}

impl Cloud for Memory {
    fn tenant(&self, id: TenantId) -> Option<Tenant> {
        self.tenants.get(&id).cloned()
    }

    fn tenants(&self) -> Vec<Tenant> {
        self.tenants.values().cloned().collect()
    }

    fn catalog(&self) -> meshgate_neutron::Catalog {
        self.catalog.clone()
    }

    fn external_tenants(&self) -> Vec<Tenant> {
        self.tied().filter(|tenant| tenant.concerns_all()).cloned().collect()
    }

    fn tenants_concerning(&self, guest: TenantId) -> Vec<Tenant> {
        self.tied().filter(|tenant| tenant.concerns(guest)).cloned().collect()
    }

    /// No test has so many tenants. A benchmark has, and would spend its time here.
    fn ports_with_tap(&self, number: u64) -> Vec<ObjectRef> {
        let tenants = self.tenants.values().take_while(|_| self.tenants.len() < 1_000);
        tenants.flat_map(|it| it.ids(Key::Tap(number)).map(|id| it.object_ref(id))).collect()
    }

    /// The harness refreshes them before the next request.
    fn stale_copies(&self, _: TenantId) -> Vec<ObjectRef> {
        Vec::new()
    }

    fn held_addresses(&self, first: Ipv4Addr, last: Ipv4Addr) -> Vec<Ipv4Addr> {
        self.addresses.0.range(first..=last).map(|it| *it.0).collect()
    }
}

/// Who holds each public address, and the ranges that are taken from shared pools.
#[derive(Clone, Default)]
pub struct Addresses(pub imbl::OrdMap<Ipv4Addr, ObjectRef>, pub Vec<ipnet::IpNet>);

impl Claims for Addresses {
    fn claim(
        &mut self,
        subnet: &PublicSubnet,
        wanted: Option<Ipv4Addr>,
        owner: ObjectRef,
        _: meshgate_neutron::ClaimLimits,
    ) -> Result<Ipv4Addr, ClaimError> {
        let is_free = |address: &Ipv4Addr| !self.0.contains_key(address);
        let mut pooled = subnet.pools.iter().flat_map(|pool| pool.start..=pool.end);
        let address = match wanted {
            Some(wanted) => Some(wanted).filter(is_free).ok_or(ClaimError::Taken)?,
            None => pooled.find(is_free).ok_or(ClaimError::Exhausted(None))?,
        };
        self.0.insert(address, owner);
        Ok(address)
    }

    fn claim_prefix(
        &mut self,
        request: &meshgate_neutron::PrefixRequest<'_>,
        _: ObjectRef,
    ) -> Result<ipnet::IpNet, ClaimError> {
        use meshgate_neutron::state::numbers::{free_ranges, overlap};
        let within = request.wanted.unwrap_or(request.prefixes[0]);
        let taken = |range| self.1.iter().copied().find(|&it| overlap(it, range));
        let found = free_ranges(within, (within.network(), request.length), taken).next();
        found.inspect(|&it| self.1.push(it)).ok_or(ClaimError::Taken)
    }

    fn claim_ipv6(
        &mut self,
        request: &meshgate_neutron::Ipv6Request<'_>,
    ) -> Result<std::net::IpAddr, ClaimError> {
        use meshgate_neutron::state::numbers::{address_at, number_of};
        let pools = request.pools.iter().take_while(|_| request.wanted.is_none());
        let pooled = pools.flat_map(|it| {
            (number_of(it.start)..=number_of(it.end)).filter_map(|n| address_at(n, it.start))
        });
        let found = pooled.chain(request.wanted).find(|&it| !self.1.contains(&it.into()));
        found.inspect(|&it| self.1.push(it.into())).ok_or(ClaimError::Taken)
    }

    fn release_ipv6(&mut self, subnet: ObjectRef, address: std::net::IpAddr, _: bool) {
        self.release_prefix(subnet, address.into());
    }

    fn release_prefix(&mut self, _: ObjectRef, prefix: ipnet::IpNet) {
        self.1.retain(|&it| it != prefix);
    }

    fn lock_pools(&mut self) {}

    fn begin_use(&self, _: meshgate_neutron::Shared) {}

    fn exclude_new_users(&self, _: meshgate_neutron::Shared) {}

    fn release(&mut self, address: Ipv4Addr) {
        assert!(self.0.remove(&address).is_some(), "{address} was not held");
    }

    fn in_use(&self, subnet: &PublicSubnet, except: &dyn Fn(Ipv4Addr) -> bool) -> bool {
        self.0.keys().any(|address| subnet.cidr.contains(address) && !except(*address))
    }
}
