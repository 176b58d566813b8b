//! Makes and deletes ports in the clients' projects, so that their calls share queues and transactions with many others.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;
use meshgate_client::{Client, Outcome, Request};
use serde_json::{Value, json};
use tokio::time::{MissedTickBehavior, interval};

use crate::clients::project;

/// Each makes one port and deletes it in this time, or as soon after as it can.
const PERIOD: Duration = Duration::from_millis(200);
const PORTS_PER_CALLER_AND_S: usize = 5;

/// Half of the ports are the first project's, and go through every server. Returns how many writes were saved.
pub async fn run(api: &Client, ports_per_s: usize, until: Instant) -> Result<usize> {
    let mut callers = Vec::new();
    for caller in 0..ports_per_s.div_ceil(PORTS_PER_CALLER_AND_S) {
        callers.push(async move {
            let project = project(if caller % 2 == 0 { 0 } else { caller / 2 });
            let network = json!({"network": {"project_id": project}});
            let network: Value =
                api.call(Request::post("/v2.0/networks", &network)).await?.json()?;
            let port =
                json!({"port": {"project_id": project, "network_id": network["network"]["id"]}});
            anyhow::Ok(call_until(api, caller / 2, port, until).await)
        });
    }
    join_all(callers).await.into_iter().sum()
}

async fn call_until(api: &Client, server: usize, port: Value, until: Instant) -> usize {
    let (mut ticks, mut saved) = (interval(PERIOD), 0);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while ticks.tick().await.into_std() < until {
        let Outcome::Saved(reply) = api.attempt(server, &Request::post("/v2.0/ports", &port)).await
        else {
            continue;
        };
        let made: Value = reply.json().unwrap_or_default();
        let deletion = Request::delete(format!(
            "/v2.0/ports/{}",
            made["port"]["id"].as_str().unwrap_or_default()
        ));
        saved += 1 + usize::from(matches!(api.attempt(server, &deletion).await, Outcome::Saved(_)));
    }
    saved
}
