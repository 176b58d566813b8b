//! The first records in a cluster's store: its agents, and the public network.

use std::time::Duration;

use anyhow::{Context, Result};
use meshgate_client::{Client, Request};
use serde_json::{Value, json};

use crate::{Place, ProcessId, Shape};

/// The name of the external network.
pub const PUBLIC_NETWORK: &str = "public";
/// Its addresses: the range that RFC 2544 sets aside for benchmarks.
pub const PUBLIC_POOL: &str = "198.18.0.0/15";

const HOSTS_PER_REQUEST: usize = 500;

/// Says that an empty store is a new cloud.
pub(crate) async fn found(admin: &Client, start_timeout: Duration) -> Result<()> {
    let outcome =
        admin.settle(0, &Request::post("/meshgate/v1/init", &json!({})), start_timeout).await;
    outcome.into_result().context("cannot found the cloud").map(drop)
}

/// Makes agents known to the control plane. Doing it again changes nothing. Returns those whose
/// names have been retired before, and how often.
pub(crate) async fn register(
    admin: &Client,
    shape: &Shape,
    agents: &[Place],
    start_timeout: Duration,
) -> Result<Vec<(ProcessId, u32)>> {
    let mut retired = Vec::new();
    for agents in agents.chunks(HOSTS_PER_REQUEST) {
        let host = |&Place { id, address, .. }: &Place| {
            let zone = shape.zone_of(id).unwrap_or_default();
            json!({"name": id.to_string(), "tunnel": address, "role": id.role, "zone": zone})
        };
        let hosts: Vec<_> = agents.iter().map(host).collect();
        let request = Request::post("/meshgate/v1/hosts", &json!({"hosts": hosts}));
        let outcome = admin.settle(0, &request, start_timeout).await;
        let reply: Value = outcome.into_result().context("cannot register the hosts")?.json()?;
        for (index, place) in agents.iter().enumerate() {
            let times = reply["hosts"][index]["retirements"].as_u64().filter(|&times| times > 0);
            retired.extend(times.map(|times| (place.id, times as u32)));
        }
    }
    Ok(retired)
}

/// Creates the public network and its subnet, unless an earlier run did.
pub(crate) async fn ensure_public_network(admin: &Client) -> Result<()> {
    let network = match public_network(admin).await? {
        Some(id) => id,
        None => {
            let body = json!({"network": {"name": PUBLIC_NETWORK, "router:external": true}});
            let reply: Value = admin.call(Request::post("/v2.0/networks", &body)).await?.json()?;
            reply["network"]["id"].as_str().context("the new network has no id")?.to_owned()
        }
    };
    if first_id(admin, "subnets", &format!("network_id={network}")).await?.is_none() {
        let body = json!({"subnet": {
            "name": PUBLIC_NETWORK,
            "network_id": network,
            "cidr": PUBLIC_POOL,
            "ip_version": 4,
            "enable_dhcp": false,
        }});
        admin.call(Request::post("/v2.0/subnets", &body)).await?;
    }
    Ok(())
}

/// The id of the public network.
pub(crate) async fn public_network(admin: &Client) -> Result<Option<String>> {
    first_id(admin, "networks", &format!("name={PUBLIC_NETWORK}&router:external=true")).await
}

async fn first_id(admin: &Client, collection: &str, filter: &str) -> Result<Option<String>> {
    let request = Request::get(format!("/v2.0/{collection}?{filter}"));
    let reply: Value = admin.call(request).await?.json()?;
    Ok(reply[collection][0]["id"].as_str().map(str::to_owned))
}
