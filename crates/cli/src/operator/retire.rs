//! `meshgate retire`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use meshgate_client::{Client, Error, Request};
use meshgate_model::HostRole;
use meshgate_telemetry::tell;

use super::Connection;

const EXAMPLES: &str = "\
Evacuate a host first. Make sure that a gateway is stopped, or cut off from the outside:
public addresses no longer wait for it before they get new owners.

Its credentials and keys are then worthless, even if its name is enrolled again.
For a stolen host, do not wait to evacuate it: add --force.

Example:
  meshgate retire gateway-2";

/// How long a silent host or API server has to pass on the last counts of traffic. A dead one must not stop a retirement.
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
    let unread = if force { Unread::default() } else { read_last_counts(&client, &name).await };
    let removed =
        client.call(Request::delete(format!("/meshgate/v1/hosts/{name}?force={force}"))).await;
    removed.with_context(|| format!("cannot retire {name}"))?;
    tell!("Retired {name}. Relays no longer serve it, and agents no longer speak with it.");
    if unread.is_silent {
        tell!(
            "It did not answer, so its last counts of traffic are lost. `meshgate usage` names it for that time."
        );
    }
    for url in unread.absent_servers {
        tell!(
            "{url} did not answer, so the host's last counts are lost to its ledger. Bill that time from another."
        );
    }
    Ok(())
}

/// Whose fault it is that a ledger lacks a host's last counts.
#[derive(Default)]
struct Unread<'a> {
    is_silent: bool,
    absent_servers: Vec<&'a str>,
}

async fn read_last_counts<'a>(client: &'a Client, name: &String) -> Unread<'a> {
    let (began, urls) = (Instant::now(), client.urls());
    loop {
        let mut unread = Unread::default();
        for (url, reading) in urls.iter().zip(super::usage::read_hosts(client, 0..urls.len()).await)
        {
            match reading {
                Ok(unheard) => unread.is_silent |= unheard.contains(name),
                // Such a server keeps no ledger, or will refuse the retirement too.
                Err(Error::Refused { status, .. }) if status.is_client_error() => {}
                Err(_) => unread.absent_servers.push(url),
            }
        }
        if !unread.absent_servers.is_empty() && !may_have_counts(client, name).await {
            unread.absent_servers.clear();
        }
        if !unread.is_silent && unread.absent_servers.is_empty() || began.elapsed() >= LAST_COUNTS {
            return unread;
        }
        tokio::time::sleep(LAST_COUNTS / 10).await;
    }
}

async fn may_have_counts(client: &Client, name: &str) -> bool {
    let agents = client.agents().await.ok();
    agents.is_none_or(|all| all.iter().any(|it| it.name == name && it.role == HostRole::Host))
}
