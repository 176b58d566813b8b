//! `meshgate check-rollback`.

mod schema;

use anyhow::Result;
use meshgate_model::{Record, Snapshot, decode_stored};
use meshgate_neutron::{Resource, ranges::ports_needing_fifth_format};
use meshgate_schema::Message;
use meshgate_store::{Store, StoreArgs};
use meshgate_writer::View;
use serde::Serialize;

use self::schema::Schema;
use super::output::{Output, count, table};

const NOTES: &str = "\
It exits with 1 if it lists anything. Delete or change each record, and run it again.
It reads the store itself, so it also works once no API server starts.

Example:
  meshgate check-rollback 0.5.0 --store 10.0.0.1:2379 --store-credentials DIR";

const RESERVED_PORTS: &str = "reserved NAT ports";
const RESERVED_PORTS_ADVICE: &str = "\nOnce only reserved NAT ports are listed, restart one gateway with the old release, and no host. \
The API servers then take those ports out of use, and their connections go on.";

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Release {
    #[value(name = "0.4.0")]
    Fourth,
    #[value(name = "0.5.0")]
    Fifth,
}

#[derive(clap::Args)]
#[command(after_help = NOTES)]
pub struct Args {
    /// The release to go back to
    release: Release,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    store: StoreArgs,
}

#[derive(Serialize)]
struct Obstacle {
    kind: String,
    id: String,
    project: String,
    reason: String,
}

pub async fn run(args: Args) -> Result<bool> {
    let found = obstacles(&Store::connect(&args.store).await?.snapshot().await?, args.release)?;
    args.output.print(&found, |found| {
        if found.is_empty() {
            return "No record would stop that rollback.".into();
        }
        let rows =
            found.iter().map(|it| [&it.kind, &it.id, &it.project, &it.reason].map(String::clone));
        let table = table(["KIND", "ID", "PROJECT", "THAT RELEASE LACKS"], rows);
        let has_ports = found.iter().any(|it| it.reason == RESERVED_PORTS);
        let advice = if has_ports { RESERVED_PORTS_ADVICE } else { "" };
        format!("{table}\n{} would stop that rollback.{advice}", count(found.len(), "record"))
    })?;
    Ok(found.is_empty())
}

const AWAITS_HOST: &str = "a way to end it. It ends once every host has caught up, or is retired";

fn awaits_host(resource: &Resource) -> bool {
    matches!(resource, Resource::Reservation(_))
        || matches!(resource, Resource::Port(port) if port.is_withheld)
}

fn obstacles(snapshot: &Snapshot, release: Release) -> Result<Vec<Obstacle>> {
    let own = Schema::parse(include_str!("../../../../../docs/schema.proto"));
    let old = Schema::parse(match release {
        Release::Fourth => include_str!("../../../../../tests/formats/0.4.0/schema.proto"),
        Release::Fifth => include_str!("../../../../../tests/formats/0.5.0/schema.proto"),
    });
    let refused = |message, bytes: &[u8]| old.refused(message, bytes, &own);
    let (view, mut found) = (View::of(snapshot)?, Vec::new());
    for whole in &snapshot.tenants {
        let mut add = |kind, id, reason: Option<String>| {
            found.extend(reason.map(|reason| Obstacle {
                kind,
                id,
                project: whole.head.project.clone(),
                reason,
            }));
        };
        add("Project".into(), whole.tenant.to_string(), refused("ModelHead", &whole.head.encode()));
        let Some(tenant) = view.tenant(whole.tenant) else { continue };
        for (id, record) in &whole.records {
            let (Some(record @ Record { meta, .. }), Some(resource)) =
                (record, tenant.resource(*id))
            else {
                continue;
            };
            let reason = refused("NeutronResource", meta)
                .or_else(|| refused("ModelRecord", &record.encode()))
                .or_else(|| awaits_host(resource).then(|| AWAITS_HOST.into()));
            add(format!("{:?}", resource.kind()), tenant.uuid(*id).to_string(), reason);
        }
        for id in ports_needing_fifth_format(tenant).filter(|_| release == Release::Fourth) {
            add("Port".into(), tenant.uuid(id).to_string(), Some(RESERVED_PORTS.into()));
        }
    }
    for (key, value) in &snapshot.globals {
        let (kind, message) = match key.split_once('/') {
            Some(("address" | "prefix" | "pool", _)) => ("Address", "WriterClaim"),
            Some(("nova", _)) => ("NovaEvent", "WriterSavedEvent"),
            _ => continue,
        };
        let (bytes,): (Vec<u8>,) = decode_stored(value)?;
        let obstacle =
            |reason| Obstacle { kind: kind.into(), id: key.clone(), project: "-".into(), reason };
        found.extend(refused(message, &bytes).map(obstacle));
    }
    Ok(found)
}
