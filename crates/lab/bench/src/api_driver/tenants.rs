//! Making and deleting whole tenants, and loading all that exist at the start.

use std::{convert::Infallible, net::Ipv4Addr, sync::Arc, time::Duration};

use anyhow::{Result, anyhow, ensure};
use futures_util::{StreamExt, TryStreamExt, future::try_join, stream};
use meshgate_client::Request;
use meshgate_workload::{
    BLOCKED_PORT, FloatingIx, OPEN_TCP_PORT, OPEN_UDP_PORT, Protocol, TenantIx,
};
use serde_json::{Value, json};

use super::{
    ApiDriver,
    expected::{Family, Resource},
    writer::{Write, WritePolicy},
};
use crate::phases::announce;

const TENANTS_AT_ONCE: usize = 192;
/// A large tenant's writes share transactions only if several are in flight.
const WRITES_AT_ONCE_PER_TENANT: usize = 128;
/// Unless their objects would be more than this.
const OBJECTS_AT_ONCE_PER_TENANT: usize = 2000;
const OBJECTS_PER_REQUEST: usize = 250;
/// All that is read of a new object.
const WANTED_FIELDS: &str = "?fields=id&fields=security_group_rules";
const WAIT_MS: u32 = 4000;
const LINE_PERIOD: Duration = Duration::from_secs(10);

type Done = Result<(), String>;

impl ApiDriver {
    /// Makes every object that exists at the start.
    pub async fn load(self: &Arc<Self>) -> Result<()> {
        self.reserve_floating_ips().await?;
        if self.plan.is_dual_stack() {
            self.create_subnet_pool().await?;
        }
        let tenants = self.plan.spec.tenants.count;
        let mut floating = vec![Vec::new(); tenants as usize];
        for (index, ip) in (0 as FloatingIx..).zip(&self.plan.floating_ips) {
            floating[self.plan.vm(ip.vm).tenant as usize].push(index);
        }
        let loads = (0..).zip(floating).map(|(tenant, floating)| {
            let driver = self.clone();
            let load = async move { driver.load_tenant(tenant, floating).await };
            async move { tokio::spawn(load).await.map_err(|error| error.to_string())? }
        });
        let loads: Vec<_> = loads.collect();
        let loading = stream::iter(loads).buffer_unordered(TENANTS_AT_ONCE).try_collect::<()>();
        tokio::select! {
            loaded = loading => loaded.map_err(|reason| anyhow!("cannot load the tenants: {reason}")),
            never = self.show_loading() => match never {},
        }
    }

    async fn show_loading(&self) -> Infallible {
        loop {
            tokio::time::sleep(LINE_PERIOD).await;
            announce(&format!("{} objects so far", self.expected.lock().count()));
        }
    }

    /// Takes the plan's floating IPs out of the pool from which routers get their addresses.
    async fn reserve_floating_ips(&self) -> Result<()> {
        let Some(lowest) = self.plan.floating_ips.iter().map(|ip| ip.address).min() else {
            return Ok(());
        };
        let list = Request::get(format!("/v2.0/subnets?network_id={}", self.public_network));
        let listed: Value = self.servers.client.call(list).await?.json()?;
        let subnet = &listed["subnets"][0];
        let end = Ipv4Addr::from(lowest.to_bits() - 1);
        let pool = json!({"start": subnet["allocation_pools"][0]["start"], "end": end});
        let path = format!("/v2.0/subnets/{}", subnet["id"].as_str().unwrap_or_default());
        let narrow = Request::put(path, &json!({"subnet": {"allocation_pools": [pool]}}));
        self.servers.client.call(narrow).await?;
        Ok(())
    }

    /// Waits until every host has all that was loaded.
    pub async fn await_hosts(&self) -> Result<()> {
        let (revision, deadline) = (self.journal.lock().revision.0, self.deadline());
        let wait =
            Request::get(format!("/meshgate/v1/wait?revision={revision}&timeout_ms={WAIT_MS}"));
        loop {
            let answer: Value = self.servers.client.call(wait.clone()).await?.json()?;
            if answer["done"] == true {
                return Ok(());
            }
            ensure!(std::time::Instant::now() < deadline, "some hosts do not catch up: {answer}");
        }
    }

    async fn load_tenant(&self, tenant: TenantIx, floating: Vec<FloatingIx>) -> Done {
        let policy = WritePolicy::default();
        self.create_tenant(tenant, policy).await?;
        let vms =
            self.plan.tenant(tenant).vms.iter().filter(|&&vm| vm < self.plan.spec.tenants.vms);
        self.create_all(tenant, vms.map(|&vm| Resource::Port(vm)).collect(), policy).await?;
        self.create_all(tenant, floating.iter().copied().map(Resource::Floating).collect(), policy)
            .await?;
        let forwards =
            floating.into_iter().filter(|&it| self.plan.floating_ips[it as usize].is_forward);
        let forwards = forwards.flat_map(|it| {
            [Protocol::Tcp, Protocol::Udp].map(|protocol| self.forwarding(it, protocol))
        });
        self.write_all(forwards.collect(), policy).await
    }

    pub(super) async fn create_tenant(&self, tenant: TenantIx, policy: WritePolicy<'_>) -> Done {
        let topology = async {
            let networks = 0..self.plan.tenant(tenant).networks.len() as u32;
            let networks = networks.map(|it| Resource::Network(tenant, it)).collect();
            self.create_all(tenant, networks, policy).await?;
            self.create_all(tenant, self.subnets(tenant), policy).await?;
            self.create_all(tenant, vec![Resource::Router(tenant)], policy).await?;
            let interfaces = self
                .subnets(tenant)
                .into_iter()
                .map(|it| self.interface(tenant, it, true))
                .collect();
            self.write_all(interfaces, policy).await?;
            let routes: Vec<_> = (0..self.plan.tenant(tenant).initial_routes).collect();
            self.write_all(vec![self.routes(tenant, &routes, true)], policy).await
        };
        let firewall = async {
            let groups = 0..self.plan.spec.tenants.groups_per_tenant as u16;
            let resources = groups.map(|group| Resource::Group(tenant, group)).collect();
            self.create_all(tenant, resources, policy).await?;
            let limited = self
                .default_egress(tenant)
                .into_iter()
                .filter(|_| self.plan.tenant(tenant).limits_egress());
            let defaults = limited.map(|rule| self.deletion(tenant, rule));
            let defaults = self.write_all(defaults.collect(), policy);
            try_join(self.create_all(tenant, self.rules(tenant, true), policy), defaults).await
        };
        try_join(topology, firewall).await.map(|_| ())
    }

    pub(super) async fn delete_tenant(&self, tenant: TenantIx, policy: WritePolicy<'_>) -> Done {
        let edited = self.plan.changes.iter().filter(|change| change.tenant == tenant).count();
        let routes = usize::from(self.plan.tenant(tenant).initial_routes) + edited;
        let routes: Vec<_> = (0..=u16::MAX).take(routes).collect();
        self.write_all(vec![self.routes(tenant, &routes, false)], policy).await?;
        let networks = 0..self.plan.tenant(tenant).networks.len() as u32;
        let interfaces =
            self.subnets(tenant).into_iter().map(|it| self.interface(tenant, it, false));
        self.write_all(interfaces.collect(), policy).await?;
        let groups = 0..self.plan.spec.tenants.groups_per_tenant as u16;
        for resources in [
            vec![Resource::Router(tenant)],
            self.subnets(tenant),
            networks.map(|network| Resource::Network(tenant, network)).collect(),
            self.rules(tenant, false),
            self.default_egress(tenant),
            groups.map(|group| Resource::Group(tenant, group)).collect(),
        ] {
            let deletions =
                resources.into_iter().map(|resource| self.deletion(tenant, resource)).collect();
            self.write_all(deletions, policy).await?;
        }
        Ok(())
    }

    fn subnets(&self, tenant: TenantIx) -> Vec<Resource> {
        let networks = self.plan.tenant(tenant).networks.len() as u32;
        let all = |family| (0..networks).map(move |it| Resource::Subnet(tenant, it, family));
        self.families().flat_map(all).collect()
    }

    fn default_egress(&self, tenant: TenantIx) -> Vec<Resource> {
        let groups = self.plan.spec.tenants.groups_per_tenant as u16;
        let all = |family| (0..groups).map(move |it| Resource::DefaultEgress(tenant, it, family));
        self.families().flat_map(all).collect()
    }

    /// Those that no change edits.
    fn fixed_rules(&self, tenant: TenantIx, family: Family) -> Vec<Resource> {
        let groups = 0..self.plan.spec.tenants.groups_per_tenant as u16;
        let limited = groups.clone().filter(|_| self.plan.tenant(tenant).limits_egress());
        let egress = limited.flat_map(|group| {
            [Protocol::Tcp, Protocol::Udp, Protocol::Icmp]
                .map(|it| Resource::EgressRule(tenant, group, it, family))
        });
        let open = groups.flat_map(|group| {
            [OPEN_TCP_PORT, OPEN_UDP_PORT]
                .map(|port| Resource::OpenRule(tenant, group, port, family))
        });
        open.chain([Resource::PingRule(tenant, family)]).chain(egress).collect()
    }

    fn rules(&self, tenant: TenantIx, only_initial: bool) -> Vec<Resource> {
        let fixed = self.families().flat_map(|family| self.fixed_rules(tenant, family));
        let rules = (0..).zip(&self.plan.tenant(tenant).rules);
        let rules = rules.filter(|(_, rule)| rule.initial || !only_initial);
        let rules = rules.map(|(rule, _)| Resource::Rule(tenant, rule));
        let edited = (1..BLOCKED_PORT)
            .filter(|_| !only_initial)
            .map(|port| Resource::EgressPort(tenant, port));
        fixed.chain(rules).chain(edited).collect()
    }

    /// Makes resources of one kind, in bulk.
    async fn create_all(
        &self,
        tenant: TenantIx,
        resources: Vec<Resource>,
        policy: WritePolicy<'_>,
    ) -> Done {
        let create = |resources: &[Resource]| {
            let objects: Option<_> =
                resources.iter().map(|&resource| self.creation(resource)).collect();
            let mut write = objects.and_then(|objects| Write::create(tenant, objects));
            write.iter_mut().for_each(|it| it.request.path += WANTED_FIELDS);
            write
                .map(Some)
                .ok_or_else(|| format!("the API gave no id for what {:?} needs", resources[0]))
        };
        let writes: Result<_, _> = resources.chunks(OBJECTS_PER_REQUEST).map(create).collect();
        self.write_all(writes?, policy).await
    }

    /// A `None` is a write that has nothing to do.
    async fn write_all(&self, writes: Vec<Option<Write>>, policy: WritePolicy<'_>) -> Done {
        let objects = writes.iter().flatten().map(|it| it.sets.len()).fold(1, usize::max);
        let at_once = (OBJECTS_AT_ONCE_PER_TENANT / objects).clamp(1, WRITES_AT_ONCE_PER_TENANT);
        let writes: Vec<_> =
            writes.into_iter().flatten().map(|write| self.write(write, policy)).collect();
        stream::iter(writes).buffer_unordered(at_once).try_collect().await
    }
}
