//! `meshgate check-rollback`.

mod schema;

use std::collections::BTreeSet;

use anyhow::Result;
use meshgate_model::{Record, Snapshot, decode_stored};
use meshgate_neutron::Resource;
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
  meshgate check-rollback 0.3.0 --store 10.0.0.1:2379 --store-credentials DIR";

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Release {
    #[value(name = "0.2.0")]
    Second,
    #[value(name = "0.3.0")]
    Third,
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
        format!("{table}\n{} would stop that rollback.", count(found.len(), "record"))
    })?;
    Ok(found.is_empty())
}

fn obstacles(snapshot: &Snapshot, release: Release) -> Result<Vec<Obstacle>> {
    let own = Schema::parse(include_str!("../../../../../docs/schema.proto"));
    let old = Schema::parse(match release {
        Release::Second => include_str!("../../../../../tests/formats/0.2.0/schema.proto"),
        Release::Third => include_str!("../../../../../tests/formats/0.3.0/schema.proto"),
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
            let misread = misread_by_0_2_0(resource).filter(|_| release == Release::Second);
            let reason = (misread.or(refused_by_0_3_0(resource)).map(String::from))
                .or_else(|| refused("NeutronResource", meta))
                .or_else(|| refused("ModelRecord", &record.encode()));
            add(format!("{:?}", resource.kind()), tenant.uuid(*id).to_string(), reason);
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

/// What that release and the one before can decode, and would then refuse to edit.
fn refused_by_0_3_0(resource: &Resource) -> Option<&'static str> {
    let Resource::Port(port) = resource else { return None };
    let mut options = port.object.detail.iter().flat_map(|it| &it.dhcp_options);
    match () {
        () if port.object.fixed_ips.len() > 32 => Some("over 32 addresses on a port"),
        () if options.any(|it| it.code == 15 && it.value.is_empty()) => {
            Some("an empty domain-name")
        }
        () => None,
    }
}

/// What that release can decode, and would get wrong.
fn misread_by_0_2_0(resource: &Resource) -> Option<&'static str> {
    Some(match resource {
        Resource::Subnet(it) if it.object.cidr.addr().is_ipv6() => "IPv6",
        Resource::Port(it)
            if !it.dhcpv6_options.is_empty()
                || it.object.address_pairs.iter().any(|it| it.cidr.addr().is_ipv6()) =>
        {
            "IPv6 address pairs and DHCP options"
        }
        Resource::Router(it)
            if BTreeSet::from_iter(it.object.routes.iter().map(|it| it.destination)).len()
                < it.object.routes.len() =>
        {
            "several next hops"
        }
        Resource::SubnetPool(it)
            if it.is_shared
                || it.is_default
                || it.prefixes.iter().any(|it| it.addr().is_ipv6()) =>
        {
            "shared, default and IPv6 pools"
        }
        Resource::AddressScope(_) | Resource::QosPolicy(_) => "this kind",
        _ => return None,
    })
}
