//! What a tenant asks of the API, and Nova on its behalf.

use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use meshgate_client::{Client, Port, Request};
use meshgate_launcher::{Cluster, Role, User};
use serde_json::{Value, json};
use uuid::Uuid;

use crate::Guest;

const POLL: Duration = Duration::from_millis(5);

pub(super) struct Tenant<'a> {
    cluster: &'a Cluster,
    api: Client,
    name: &'static str,
    router: Uuid,
}

pub(super) struct Vm {
    pub port: Port,
    pub guest: Guest,
}

impl<'a> Tenant<'a> {
    /// A tenant with a router, and nothing on it.
    pub async fn new(cluster: &'a Cluster, name: &'static str, user: &User) -> Result<Self> {
        let api = cluster.admin().with_token(&user.token);
        let router = create(&api, "router", json!({"name": name})).await?;
        Ok(Self { cluster, api, name, router })
    }

    /// A network on the tenant's router.
    pub async fn network(&self, cidr: &str) -> Result<Uuid> {
        let network = create(&self.api, "network", json!({"name": cidr})).await?;
        let subnet = json!({"network_id": network, "cidr": cidr, "ip_version": 4});
        let interface = json!({"subnet_id": create(&self.api, "subnet", subnet).await?});
        let path = format!("/v2.0/routers/{}/add_router_interface", self.router);
        self.api.call(Request::put(path, &interface)).await?;
        Ok(network)
    }

    /// A security group that lets everything out and nothing in.
    pub async fn group(&self, name: &str) -> Result<Uuid> {
        create(&self.api, "security_group", json!({"name": name})).await
    }

    /// Lets the members of one group call a TCP port of another's. Returns the rule.
    pub async fn allow(&self, from: Uuid, to: Uuid, port: u16) -> Result<Uuid> {
        let rule = json!({
            "security_group_id": to, "remote_group_id": from, "direction": "ingress",
            "protocol": "tcp", "port_range_min": port, "port_range_max": port,
        });
        create(&self.api, "security_group_rule", rule).await
    }

    /// Lets anybody call a TCP port of a group's members.
    pub async fn open(&self, group: Uuid, port: u16) -> Result<Uuid> {
        let rule = json!({
            "security_group_id": group, "direction": "ingress",
            "protocol": "tcp", "port_range_min": port, "port_range_max": port,
        });
        create(&self.api, "security_group_rule", rule).await
    }

    /// Makes a load balancer with all its parts, and returns once it serves.
    pub async fn balancer(&self, tree: Value) -> Result<()> {
        let path = "/load-balancer/v2/lbaas/loadbalancers";
        let mut reply = self.api.call(Request::post(path, &json!({"loadbalancer": tree}))).await?;
        loop {
            let balancer: Value = reply.field("loadbalancer")?;
            match balancer["provisioning_status"].as_str() {
                Some("ACTIVE") => return Ok(()),
                Some("ERROR") => bail!("the load balancer has failed: {balancer}"),
                _ => tokio::time::sleep(POLL).await,
            }
            let id = balancer["id"].as_str().unwrap_or_default();
            reply = self.api.call(Request::get(format!("{path}/{id}"))).await?;
        }
    }

    /// Joins the router to the public network, with source NAT.
    pub async fn connect_to(&self, public_network: &str) -> Result<()> {
        let body = json!({"router": {"external_gateway_info": {"network_id": public_network}}});
        self.api.call(Request::put(format!("/v2.0/routers/{}", self.router), &body)).await?;
        Ok(())
    }

    /// Boots a VM. Its MAC address follows from its IP address, so tenants share both.
    pub async fn boot(&self, spec: &VmSpec) -> Result<Vm> {
        let [_, _, third, fourth] = spec.address.octets();
        let port = json!({
            "name": spec.name, "network_id": spec.network, "security_groups": [spec.group],
            "fixed_ips": [{"ip_address": spec.address}],
            "mac_address": format!("fa:16:3e:00:{third:02x}:{fourth:02x}"),
        });
        let id = create(&self.api, "port", port).await?;
        let host = self.cluster.layout().place(Role::Host.at(spec.host)).context("no such host")?;
        let binding = json!({"port": {"binding:host_id": host.id.to_string()}});
        let bound =
            self.cluster.admin().call(Request::put(format!("/v2.0/ports/{id}"), &binding)).await?;
        let port: Port = bound.field("port")?;
        let guest =
            Guest::boot(&format!("{}'s {}", self.name, spec.name), &port, host.edge()).await?;
        Ok(Vm { port, guest })
    }
}

pub(super) struct VmSpec {
    pub name: &'static str,
    pub host: usize,
    pub network: Uuid,
    pub group: Uuid,
    pub address: Ipv4Addr,
}

async fn create(api: &Client, kind: &str, fields: Value) -> Result<Uuid> {
    let path = format!("/v2.0/{}s", kind.replace('_', "-"));
    let created = api.call(Request::post(path, &json!({kind: fields}))).await;
    let created: Value = created.with_context(|| format!("cannot create a {kind}"))?.field(kind)?;
    Ok(created["id"].as_str().unwrap_or_default().parse()?)
}
