//! `meshgate wait`.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;
use meshgate_client::Client;
use meshgate_model::{Epoch, Revision};
use meshgate_wire::operator::Wait;

use super::output::{Output, count};
use super::{Connection, parse_seconds, status};

const EXAMPLES: &str = "\
It exits with 1, and names the stragglers, if the time runs out. Agents that are not
connected are named, but not waited for.

Examples:
  openstack security group rule delete $RULE && meshgate wait
  meshgate wait --revision 0.1234 --timeout 3";

const ABSENT_SHOWN: usize = 12;

/// The other servers have this long to answer, however short the timeout.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// A write's X-Meshgate-Revision header, or EPOCH.NUMBER [default: all that is saved now]
    #[arg(long, value_parser = parse_revision)]
    revision: Option<Revision>,
    /// How long to wait
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_seconds)]
    timeout: Duration,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<bool> {
    let (client, began) = (args.connection.client()?, Instant::now());
    let mut wait = client.wait(args.revision, args.timeout).await?;
    // An agent also looks absent to a server that does not reach its relay.
    for server in servers_that_hear(&client, &wait.absent, args.timeout.max(LEAST_PATIENCE)).await {
        if wait.done {
            let absent = wait.absent;
            wait = server
                .wait(Some(wait.revision), args.timeout.saturating_sub(began.elapsed()))
                .await?;
            wait.absent.retain(|it| absent.contains(it));
        }
    }
    if !wait.done && client.status().await?.revision < wait.revision {
        // No agent is to blame for lacking what the store lacks.
        wait.stragglers.clear();
    }
    args.output.print(&wait, render)?;
    Ok(wait.done)
}

async fn servers_that_hear(client: &Client, names: &[String], patience: Duration) -> Vec<Client> {
    let ask = async |server| {
        let status = tokio::time::timeout(patience, client.status_at(server)).await.ok()?.ok()?;
        let mut agents = status.hosts.iter().chain(&status.gateways);
        agents.any(|it| it.connected && names.contains(&it.name)).then(|| client.only(server))
    };
    let servers = (0..client.urls().len()).filter(|_| !names.is_empty());
    join_all(servers.map(ask)).await.into_iter().flatten().collect()
}

fn render(Wait { revision, done, stragglers, absent, closed }: &Wait) -> String {
    let mut text = if *done {
        format!("Revision {revision} is live on every connected host and gateway.\n")
    } else if let Some(why) = closed {
        format!("Revision {revision} is saved, but {why}.\n")
    } else if stragglers.is_empty() {
        format!(
            "Revision {revision} is not saved yet, or a relay lacks it; see `meshgate status`.\n"
        )
    } else {
        let (number, table) =
            (count(stragglers.len(), "agent"), status::agents("STRAGGLER", stragglers));
        format!("Revision {revision} is not yet live on {number}:\n\n{table}")
    };
    if !absent.is_empty() {
        let shown = absent[..absent.len().min(ABSENT_SHOWN)].join(", ");
        let more = if absent.len() > ABSENT_SHOWN { ", ..." } else { "" };
        text += &format!("{} not connected: {shown}{more}\n", count(absent.len(), "agent"));
    }
    text
}

fn parse_revision(text: &str) -> Result<Revision> {
    Ok(match text.split_once('.') {
        Some((epoch, number)) => Revision::new(Epoch(epoch.parse()?), number.parse()?),
        None => Revision(text.parse()?),
    })
}
