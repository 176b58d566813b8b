//! `meshgate flows`.

use anyhow::{Result, bail};
use meshgate_wire::admin::{Answer, Flows, Query};

use super::output::{Output, count, one_line, protocol, table};
use super::{Connection, lookup};

const EXAMPLES: &str = "\
PUBLIC is the VM's end after NAT. VERSION is the tenant's version that last judged the flow.

Examples:
  meshgate flows web
  meshgate flows web --json --limit 5000 | jq '.flows[] | select(.public != null)'";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The port's name or id
    port: String,
    /// The most to list
    #[arg(long, value_name = "N", default_value_t = 100)]
    limit: usize,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.connection.client()?;
    let port = lookup::port(&client, &args.port).await?;
    let (host, query) =
        (lookup::host_of(&port)?, Query::Flows { port: port.id, limit: args.limit });
    let Answer::Flows(flows) = lookup::ask(&client, host, &query).await? else {
        bail!("{host} did not answer with flows")
    };
    args.output
        .print(&flows, |flows| render(flows, &format!("{} on {host}", one_line(&port.label()))))
}

fn render(Flows { total, flows }: &Flows, port: &str) -> String {
    let rows = flows.iter().map(|flow| {
        [
            protocol(flow.protocol),
            flow.local.to_string(),
            if flow.outbound { "->" } else { "<-" }.to_owned(),
            flow.remote.to_string(),
            flow.public.map_or_else(|| "-".to_owned(), |public| public.to_string()),
            flow.state.clone(),
            format!("{:.1} s", flow.idle_ms as f64 / 1e3),
            flow.version.to_string(),
        ]
    });
    let table = table(["PROTO", "VM", "", "PEER", "PUBLIC", "STATE", "IDLE", "VERSION"], rows);
    let more = if flows.len() < *total { "; --limit shows more" } else { "" };
    format!("{table}\n{port} has {}{more}.", count(*total, "connection"))
}
