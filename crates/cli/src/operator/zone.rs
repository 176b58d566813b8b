//! `meshgate zone`.

use anyhow::{Context, Result};
use meshgate_telemetry::tell;
use meshgate_wire::operator::HostChange;

use super::{Connection, output::count};

const EXAMPLES: &str = "\
A host sends by a gateway of its own zone while one works, and else by any other.
It also prefers the relays that were started with that --zone.
A host without a zone uses them all alike. `meshgate fleet` shows the zones.

Examples:
  meshgate zone east gateway-0 gateway-1 host-{0..99}
  meshgate zone '' host-7";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Its name, or '' for none
    zone: String,
    /// The hosts and gateways
    #[arg(required = true, value_name = "NAME", value_parser = meshgate_input::value::<String>)]
    names: Vec<String>,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { zone, names, connection }: Args) -> Result<()> {
    let machines = count(names.len(), "machine");
    let place = if zone.is_empty() { "no zone".to_owned() } else { format!("the zone {zone}") };
    let change = HostChange { names, zone: Some(zone), ..HostChange::default() };
    connection.client()?.change_hosts(&change).await.context("cannot set the zone")?;
    tell!("Put {machines} in {place}.");
    Ok(())
}
