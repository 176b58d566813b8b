//! `meshgate retire`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use meshgate_client::{Client, Request};
use meshgate_telemetry::tell;

use super::Connection;

const EXAMPLES: &str = "\
Evacuate a host first. Make sure that a gateway is stopped, or cut off from the outside:
public addresses no longer wait for it before they get new owners.

Its credentials and keys are then worthless, even if its name is enrolled again.
For a stolen host, do not wait to evacuate it: add --force.

Example:
  meshgate retire gateway-2";

/// How long a silent host has to give its last counts of traffic. A dead one must still be retired.
const LAST_COUNTS: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The host or gateway
    name: String,
    /// Even if ports are still bound to it, or it is a gateway that still runs
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { name, force, connection }: Args) -> Result<()> {
    let client = connection.client()?;
    // Nobody can ask it afterwards. But a stolen host must go at once.
    let is_silent = !force && stays_silent(&client, &name).await;
    let removed =
        client.call(Request::delete(format!("/meshgate/v1/hosts/{name}?force={force}"))).await;
    removed.with_context(|| format!("cannot retire {name}"))?;
    tell!("Retired {name}. Relays no longer serve it, and agents no longer speak with it.");
    if is_silent {
        tell!(
            "It did not answer, so its last counts of traffic are lost. `meshgate usage` names it for that time."
        );
    }
    Ok(())
}

async fn stays_silent(client: &Client, name: &String) -> bool {
    let began = Instant::now();
    while super::usage::read_hosts(client, 0..client.urls().len()).await.contains(name) {
        if began.elapsed() >= LAST_COUNTS {
            return true;
        }
        tokio::time::sleep(LAST_COUNTS / 10).await;
    }
    false
}
