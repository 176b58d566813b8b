//! `meshgate wait`.

use std::time::Duration;

use anyhow::Result;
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
    let client = args.connection.client()?;
    let mut wait = client.wait(args.revision, args.timeout).await?;
    if !wait.done && client.status().await?.revision < wait.revision {
        // No agent is to blame for lacking what the store lacks.
        wait.stragglers.clear();
    }
    args.output.print(&wait, render)?;
    Ok(wait.done)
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
