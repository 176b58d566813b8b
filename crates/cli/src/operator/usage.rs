//! `meshgate usage`.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use meshgate_client::{Client, Request};
use meshgate_wire::ledger::{Gap, GapKind, Usage, UsageRow};
use uuid::Uuid;

use super::output::{Output, count, table};
use super::{Connection, lookup};

const EXAMPLES: &str = "\
The table has the bytes of IP packets; --json has packets too. Periods are in UTC.
Each API server keeps a ledger of its own. It has them all read the hosts, and shows the first one's.

Examples:
  meshgate usage
  meshgate usage --port web
  meshgate usage --from 2031-05 --to 2031-06 --by address --json";

/// The server may have to wait for silent hosts.
const PATIENCE: Duration = Duration::from_secs(300);

const MAX_SHOWN_GAPS: usize = 10;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The first month, day or hour: 2031-05, 2031-05-17 or 2031-05-17T14:00Z [default: this month]
    #[arg(long, value_name = "TIME")]
    from: Option<String>,
    /// The first that is left out [default: count until now]
    #[arg(long, value_name = "TIME")]
    to: Option<String>,
    /// What each row is for [default: project, or port if one of the next three is given]
    #[arg(long, value_parser = ["project", "port", "address"])]
    by: Option<String>,
    /// Only this project
    #[arg(long, value_name = "ID")]
    project: Option<String>,
    /// Only this port: its name, or its id if it has been deleted
    #[arg(long)]
    port: Option<String>,
    /// Only this public IPv4 address, or `ipv6`
    #[arg(long)]
    address: Option<String>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(
    Args { from, to, by, project, port, address, output, connection }: Args,
) -> Result<()> {
    let client = connection.client()?;
    let port = match port {
        Some(name) if name.parse::<Uuid>().is_err() => {
            Some(lookup::port(&client, &name).await?.id.to_string())
        }
        id => id,
    };
    let others = 1..if to.is_none() { client.urls().len() } else { 1 };
    let parameters = [
        ("from", from),
        ("to", to),
        ("by", by),
        ("project", project),
        ("port", port),
        ("address", address),
    ];
    let request = Request::get_with("/meshgate/v1/usage", parameters);
    let first = async { client.with_timeout(PATIENCE).attempt(0, &request).await.into_result() };
    let (reply, _) = tokio::join!(first, read_hosts(&client, others));
    output.print(&reply.context("cannot read the first API server's ledger")?.json()?, render)
}

/// Has these API servers read the hosts' counts now. Returns the hosts that each did not hear.
pub(super) async fn read_hosts(
    client: &Client,
    servers: std::ops::Range<usize>,
) -> Vec<Result<Vec<String>, meshgate_client::Error>> {
    let request = Request::get(format!("/meshgate/v1/usage?port={}", Uuid::nil()));
    let ask = async |server| client.attempt(server, &request).await.into_result()?.json::<Usage>();
    let unheard = |it: Usage| it.unheard_now.unwrap_or(it.silent_hosts);
    join_all(servers.map(ask)).await.into_iter().map(|it| it.map(unheard)).collect()
}

fn render(Usage { from, to, counted_since, silent_hosts, gaps, rows, .. }: &Usage) -> String {
    let cells = |UsageRow { project, port, address, inside, outside }: &UsageRow| {
        let what = port.map(|it| it.to_string()).or(address.clone()).unwrap_or("all".into());
        let bytes =
            [outside.sent_bytes, outside.received_bytes, inside.sent_bytes, inside.received_bytes];
        let [a, b, c, d] = bytes.map(|it| it.to_string());
        [project.clone(), what, a, b, c, d]
    };
    let what = if rows.iter().any(|it| it.address.is_some()) { "ADDRESS" } else { "PORT" };
    let header = ["PROJECT", what, "TO_OUTSIDE", "FROM_OUTSIDE", "TO_INSIDE", "FROM_INSIDE"];
    let mut text = format!("{}\nBytes from {from} to {to}.", table(header, rows.iter().map(cells)));
    if counted_since > from {
        text += &format!(" This server has counted only since {counted_since}.");
    }
    if let Some(first) = silent_hosts.first() {
        let hosts = count(silent_hosts.len(), "host");
        text += &format!(
            "\nThe latest counts of {hosts} are missing, as of {first}. They are added when it answers."
        );
    }
    for Gap { host, from, to, kind } in gaps.iter().take(MAX_SHOWN_GAPS) {
        let fate = match kind {
            GapKind::Lost => "may be lost",
            GapKind::Late => "are all in the period in which that ends",
        };
        text += &format!("\nINCOMPLETE: the counts of {host} from {from} to {to} {fate}.");
    }
    if gaps.len() > MAX_SHOWN_GAPS {
        text += &format!("\n--json has all {} gaps.", gaps.len());
    }
    text
}
