//! `meshgate wait`.

use std::time::{Duration, Instant};

use anyhow::Result;
use meshgate_client::Client;
use meshgate_model::{Epoch, Revision};
use meshgate_wire::operator::{Status, Wait};

use super::output::{Output, count};
use super::servers::{StoreCopy, statuses, unheard};
use super::{Connection, parse_seconds, status};

const EXAMPLES: &str = "\
It exits with 1, and names the stragglers, if the time runs out. Agents that are not
connected are named, but not waited for.

Examples:
  openstack security group rule delete $RULE && meshgate wait
  meshgate wait --revision 0.1234 --timeout 3";

const ABSENT_SHOWN: usize = 12;
const RECHECK_TIME: Duration = Duration::from_millis(250);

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
    let patience = args.timeout.max(LEAST_PATIENCE);
    for (server, copy) in servers_that_hear(&client, &wait.absent, patience).await {
        if !wait.stragglers.is_empty() || wait.closed.is_some() {
            break;
        }
        let left = || args.timeout.saturating_sub(began.elapsed());
        // One that has lost the store only just now still looks fresh.
        let answer = match copy {
            StoreCopy::Fresh => server.wait(Some(wait.revision), left()).await.ok(),
            StoreCopy::Stale | StoreCopy::Unread => None,
        };
        match answer {
            Some(answer) => {
                let absent = std::mem::replace(&mut wait, answer).absent;
                wait.absent.retain(|it| absent.contains(it));
            }
            None => wait_by_status(&server, &mut wait, left()).await?,
        }
    }
    if !wait.stragglers.is_empty() && is_unsaved(&client, wait.revision, patience).await {
        // No agent is to blame for lacking what the store lacks.
        wait.stragglers.clear();
    }
    args.output.print(&wait, render)?;
    Ok(wait.done)
}

/// A server that lacks the store refuses a wait, but knows how far the absent agents that it hears have got.
async fn wait_by_status(server: &Client, wait: &mut Wait, patience: Duration) -> Result<()> {
    let began = Instant::now();
    loop {
        let Status { hosts, gateways, .. } = server.status().await?;
        let mut heard = [hosts, gateways].concat();
        heard.retain(|it| it.connected && wait.absent.contains(&it.name));
        if heard.iter().all(|it| it.applied >= wait.revision) || began.elapsed() >= patience {
            wait.absent.retain(|name| heard.iter().all(|it| it.name != *name));
            wait.stragglers.extend(heard.into_iter().filter(|it| it.applied < wait.revision));
            wait.done &= wait.stragglers.is_empty();
            return Ok(());
        }
        tokio::time::sleep(RECHECK_TIME).await;
    }
}

async fn servers_that_hear(
    client: &Client,
    names: &[String],
    patience: Duration,
) -> Vec<(Client, StoreCopy)> {
    if names.is_empty() {
        return Vec::new();
    }
    let hears = |(_, status): &(usize, Status)| {
        let mut agents = status.hosts.iter().chain(&status.gateways);
        agents.any(|it| it.connected && names.contains(&it.name))
    };
    statuses(client, patience)
        .await
        .into_iter()
        .filter(hears)
        .map(|it| (client.only(it.0), unheard(&it.1).0))
        .collect()
}

async fn is_unsaved(client: &Client, revision: Revision, patience: Duration) -> bool {
    let newest = statuses(client, patience).await.into_iter().map(|it| it.1.revision).max();
    newest.is_some_and(|it| it < revision)
}

fn render(Wait { revision, done, stragglers, absent, closed, .. }: &Wait) -> String {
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
