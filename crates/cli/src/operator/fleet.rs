//! `meshgate fleet`.

use std::io::Write;

use anyhow::Result;
use meshgate_model::Host;
use meshgate_wire::operator::Agent;
use serde_json::json;

use super::{Connection, output::unless_reader_left};

const NOTES: &str = "\
`restore`, `new-epoch` and `force-start` take this file as --fleet, when the store can no
longer say who is in service. Write it again after each `join`, `enrol` and `retire`.

Example:
  meshgate fleet > fleet.json";

#[derive(clap::Args)]
#[command(after_help = NOTES)]
pub struct Args {
    #[command(flatten)]
    connection: Connection,
}

/// Each agent has one line, so that the file is easy to edit and compare.
pub async fn run(Args { connection }: Args) -> Result<()> {
    let line = |Agent { name, role, tunnel, zone, retirements, .. }: &Agent| {
        let mut entry = json!(Host { zone: zone.clone(), ..Host::new(name, *tunnel, *role) });
        if *retirements > 0 {
            entry["retirements"] = json!(retirements);
        }
        format!("\n  {entry}")
    };
    let lines =
        Vec::from_iter(connection.client()?.hosts().await?.hosts.iter().map(line)).join(",");
    Ok(unless_reader_left(writeln!(std::io::stdout(), "{{\"hosts\": [{lines}\n]}}"))?)
}
