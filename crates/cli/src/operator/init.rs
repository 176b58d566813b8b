//! `meshgate init`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use meshgate_client::{Client, Request};
use meshgate_telemetry::tell;

use super::Connection;

const NOTES: &str = "\
Run it once, when the control plane of a new cloud has started. Until then an empty store
answers nobody, because it may be one that has lost its disks.

Never run it for a cloud that has had hosts or gateways: use `meshgate restore`, or
`meshgate new-epoch` to start afresh. It changes nothing in a store that is not empty.";

/// An agent finds a working relay within 3 s.
const HEARING_TIME: Duration = Duration::from_secs(4);
const RELAY_PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[command(after_help = NOTES)]
pub struct Args {
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { connection }: Args) -> Result<()> {
    let request = Request::post("/meshgate/v1/init", &serde_json::json!({}));
    let client = connection.client()?;
    hear_agents(&client).await.context("cannot found the cloud")?;
    client.call(request).await.context("cannot found the cloud")?;
    tell!("The cloud is founded. Add its hosts and gateways with `meshgate enrol`.");
    Ok(())
}

/// Only agents can show that a store was wiped, and only through a relay. The API server then refuses.
async fn hear_agents(client: &Client) -> Result<()> {
    let began = Instant::now();
    loop {
        let status = client.status().await?;
        if status.relays.is_empty() || status.tenants + status.hosts.len() > 0 {
            return Ok(());
        }
        if status.relays.iter().any(|it| it.connected) {
            tokio::time::sleep(HEARING_TIME).await;
            return Ok(());
        }
        ensure!(
            began.elapsed() < RELAY_PATIENCE,
            "no relay answers, so nobody can say whether this store was wiped; start the relays first"
        );
        tokio::time::sleep(POLL).await;
    }
}
