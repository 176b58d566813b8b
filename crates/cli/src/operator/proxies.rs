//! `meshgate proxies`.

use anyhow::{Context, Result};
use meshgate_telemetry::tell;
use meshgate_wire::operator::HostChange;

use super::{Connection, output::count};

const EXAMPLES: &str = "\
A load balancer that ends TLS or reads HTTP gets two or three proxies, one in each zone.
They run only on the hosts that are marked here, which must run `meshgate web`.
Those hosts are given the TLS keys of their own proxies. `meshgate status` shows how full each is.
A lower count removes no proxy. With 0, they are all replaced on other hosts.

Examples:
  meshgate proxies 200 host-{0..2}
  meshgate proxies 0 host-1";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// How many proxies each takes
    #[arg(value_name = "COUNT")]
    capacity: u32,
    /// The hosts
    #[arg(required = true, value_name = "NAME", value_parser = meshgate_input::value::<String>)]
    names: Vec<String>,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { capacity, names, connection }: Args) -> Result<()> {
    let hosts = count(names.len(), "host");
    let change = HostChange { names, proxies: Some(capacity), ..HostChange::default() };
    connection.client()?.change_hosts(&change).await.context("cannot mark the hosts")?;
    tell!("Set the proxies of {hosts} to at most {capacity}.");
    Ok(())
}
