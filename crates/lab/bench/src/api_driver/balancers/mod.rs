//! The `balancers` event: projects of its own create load balancers, and a VM calls each as soon as the API has answered.

mod guests;

use std::{net::Ipv4Addr, time::Duration};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use meshgate_client::{Client, Request};
use meshgate_launcher::{Place, Role};
use meshgate_workload::{HostIx, Micros, micros, spec::Event};
use serde_json::{Value, json};
use tokio::{task::JoinSet, time::timeout};

use self::guests::{Guests, Vm};
use crate::{
    clock::Clock,
    report::{Balancers, NEVER_MS, Spread},
    site::Site,
};

const BALANCERS_PER_PROJECT: u32 = 10;
const MEMBERS: usize = 5;
const PROJECTS_AT_ONCE: usize = 64;
const CIDR: &str = "10.0.0.0/24";
const LISTENER_PORT: u16 = 80;
/// Each balancer of a project has its own port of the members, as in Kubernetes.
const FIRST_NODE_PORT: u16 = 30_000;
/// After this, a balancer counts as one that never works.
const PATIENCE: Duration = Duration::from_secs(5);

/// A client and the members that all of its balancers share, each on another host.
pub(crate) struct BalancedProject {
    subnet: Value,
    /// The first is the client.
    vms: Vec<Vm>,
    due: Vec<Micros>,
}

impl BalancedProject {
    /// Makes those of all the plan's events, and boots their VMs.
    pub async fn prepare(site: &Site, admin: &Client) -> Result<Vec<(Self, Guests)>> {
        let mut schedules = Vec::new();
        for event in &site.plan.spec.events {
            let Event::Balancers { at_s, count, over_s } = *event else { continue };
            let due =
                |nth| site.plan.warm_at + micros(at_s + over_s * f64::from(nth) / f64::from(count));
            let projects = count.div_ceil(BALANCERS_PER_PROJECT);
            let schedule =
                |first| Vec::from_iter((first..count).step_by(projects as usize).map(due));
            schedules.extend((0..projects).map(schedule));
        }
        let make = async |(index, due)| {
            let project = Self::create(site, admin, index, due).await?;
            let guests = Guests::boot(project.vms.clone()).await?;
            Ok((project, guests))
        };
        stream::iter(schedules.into_iter().enumerate())
            .map(make)
            .buffered(PROJECTS_AT_ONCE)
            .try_collect()
            .await
    }

    async fn create(site: &Site, admin: &Client, index: usize, due: Vec<Micros>) -> Result<Self> {
        let post = async |kind: &str, mut fields: Value| -> Result<Value> {
            fields["project_id"] = format!("balanced-{index}").into();
            let request =
                Request::post(format!("/v2.0/{}s", kind.replace('_', "-")), &json!({kind: fields}));
            Ok(admin.call(request).await?.json::<Value>()?[kind].take())
        };
        let network = post("network", json!({})).await?["id"].take();
        let subnet = json!({"network_id": network, "cidr": CIDR, "ip_version": 4});
        let subnet = post("subnet", subnet).await?["id"].take();
        let group = post("security_group", json!({"name": "nodes"})).await?["id"].take();
        let rule = json!({"security_group_id": group, "direction": "ingress", "protocol": "tcp", "remote_ip_prefix": CIDR});
        post("security_group_rule", rule).await?;
        let (hosts, mut vms) = (site.layout.of_role(Role::Host), Vec::new());
        for nth in 0..=MEMBERS {
            let host: &Place = &hosts[(index * (MEMBERS + 1) + nth) % hosts.len()];
            let port = json!({
                "network_id": network, "security_groups": [group], "device_owner": "compute:nova",
                "binding:host_id": site.plan.host_name(host.id.index as HostIx),
            });
            vms.push(
                Vm::of(&post("port", port).await?, host.edge())
                    .context("a port lacks its addresses")?,
            );
        }
        Ok(Self { subnet, vms, due })
    }

    /// `None` without such an event.
    pub async fn play(all: Vec<(Self, Guests)>, admin: &Client, clock: Clock) -> Option<Balancers> {
        let start = |(index, (project, guests)): (_, (Self, _))| {
            project.time(guests, (admin.clone(), index), clock)
        };
        let times =
            JoinSet::from_iter(all.into_iter().enumerate().map(start)).join_all().await.concat();
        let [saved_ms, working_ms] = [0, 1].map(|at| Spread::of(times.iter().map(|it| it[at])));
        (!times.is_empty()).then_some(Balancers { saved_ms, working_ms })
    }

    /// For each balancer, the times from its POST to the reply, and to the end of an exchange.
    async fn time(
        self,
        guests: Guests,
        (admin, server): (Client, usize),
        clock: Clock,
    ) -> Vec<[f64; 2]> {
        let mut all = Vec::new();
        for (node_port, &due) in (FIRST_NODE_PORT..).zip(&self.due) {
            let (request, mut times) = (self.tree(node_port), [NEVER_MS; 2]);
            clock.until(due).await;
            let sent_at = clock.now();
            let elapsed_ms = || (clock.now() - sent_at) as f64 / 1e3;
            let attempt = async {
                let reply = admin
                    .settle(server % admin.urls().len(), &request, PATIENCE)
                    .await
                    .into_result()
                    .ok()?;
                times[0] = elapsed_ms();
                let vip: Ipv4Addr = reply.json::<Value>().ok()?["loadbalancer"]["vip_address"]
                    .as_str()?
                    .parse()
                    .ok()?;
                guests.call(vip, node_port).await.map(|()| times[1] = elapsed_ms())
            };
            let _ = timeout(PATIENCE, attempt).await;
            all.push(times);
        }
        all
    }

    /// What Kubernetes' cloud controller sends for a service.
    fn tree(&self, node_port: u16) -> Request {
        let members = self.vms[1..]
            .iter()
            .map(|it| json!({"address": it.address, "protocol_port": node_port}));
        let monitor = json!({"type": "TCP", "delay": 5, "timeout": 3, "max_retries": 1});
        let pool = json!({"protocol": "TCP", "lb_algorithm": "ROUND_ROBIN", "members": Value::from_iter(members), "healthmonitor": monitor});
        let listener =
            json!({"protocol": "TCP", "protocol_port": LISTENER_PORT, "default_pool": pool});
        let tree = json!({"loadbalancer": {"vip_subnet_id": self.subnet, "listeners": [listener]}});
        Request::post("/load-balancer/v2/lbaas/loadbalancers", &tree)
    }
}
