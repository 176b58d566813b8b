//! `meshgate drain` and `meshgate undrain`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use meshgate_client::Client;
use meshgate_telemetry::tell;
use meshgate_wire::{
    admin::{Answer, Query},
    operator::HostChange,
};

use super::{Connection, lookup, parse_seconds};

const EXAMPLES: &str = "\
It returns once the gateway has carried no packet for a second, and exits with 1 if that does not happen.
The gateway stays drained, through reboots too, until `meshgate undrain`. Meanwhile it is used
only if no other gateway works.

A restart needs no drain: an agent that gets SIGTERM lets its traffic leave first.

Example:
  meshgate drain gateway-2";

const QUIET: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// How long to wait for its traffic to leave
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_seconds)]
    timeout: Duration,
    #[command(flatten)]
    gateway: UndrainArgs,
}

#[derive(clap::Args)]
pub struct UndrainArgs {
    /// The gateway
    #[arg(value_parser = meshgate_input::value::<String>)]
    name: String,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { timeout, gateway }: Args) -> Result<bool> {
    let (client, name, began) = (gateway.connection.client()?, &gateway.name, Instant::now());
    mark(&client, name, true).await.with_context(|| format!("cannot drain {name}"))?;
    let unseen = || format!("{name} is marked as drained, but what it carries is unknown");
    let mut before = carried(&client, name).await.with_context(unseen)?;
    loop {
        tokio::time::sleep(QUIET).await;
        // A gateway that has stalled answers before it reads what came meanwhile, so it is asked twice.
        carried(&client, name).await.with_context(unseen)?;
        let now = carried(&client, name).await.with_context(unseen)?;
        if now == before {
            tell!("Drained {name}: it carries nothing. `meshgate undrain {name}` brings it back.");
            return Ok(true);
        }
        if began.elapsed() >= timeout {
            tell!(
                "{name} is marked as drained, but still carries packets. Check that another gateway is in service."
            );
            let [inbound, outbound] = [0, 1].map(|way| now[way].saturating_sub(before[way]));
            if inbound > 0 {
                tell!("{inbound} a second come from the border router, which must go by the MED.");
            }
            if outbound > 0 {
                tell!(
                    "{outbound} a second come from hosts, which must be connected and run this release."
                );
            }
            return Ok(false);
        }
        before = now;
    }
}

pub async fn undo(UndrainArgs { name, connection }: UndrainArgs) -> Result<()> {
    let client = connection.client()?;
    mark(&client, &name, false).await.with_context(|| format!("cannot undrain {name}"))?;
    tell!("{name} is no longer drained.");
    Ok(())
}

async fn mark(client: &Client, name: &str, is_drained: bool) -> Result<()> {
    let change =
        HostChange { names: vec![name.into()], drained: Some(is_drained), ..HostChange::default() };
    Ok(client.change_hosts(&change).await?)
}

/// How many packets it has taken from the outside and from hosts, and how many it was too late for.
async fn carried(client: &Client, name: &str) -> Result<[u64; 3]> {
    let Answer::Counters(all) = lookup::ask(client, name, &Query::Counters).await? else {
        bail!("{name} did not answer with counters")
    };
    let count = |name: &str| all.counters.get(name).copied().unwrap_or_default();
    let late =
        ["overdue", "too_old", "overloaded"].into_iter().flat_map(|it| all.drops.get(it)).sum();
    Ok([count("inbound"), count("outbound") + count("hairpinned"), late])
}
