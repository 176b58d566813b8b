//! `meshgate enrol`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result};
use meshgate_client::Request;
use meshgate_pki::{Authority, DEFAULT_DAYS, Secret};
use meshgate_telemetry::tell;
use serde_json::{Value, json};

use super::Connection;
use crate::local_cluster::SECRET_FILE;

const EXAMPLES: &str = "\
It writes OUT/credentials; for an API server or relay also OUT/store-credentials.

To renew a certificate, run the same command again and copy the files over the old ones.
The process needs no restart.

Examples:
  meshgate enrol host-9 --tunnel 10.0.1.9:6081 --secret secret --out host-9
  meshgate enrol gateway-2 --role gateway --tunnel 10.0.2.2:6081 --secret secret --out gateway-2
  meshgate enrol api-0 --role api --address 10.0.0.1,net.example.com --secret secret --out api-0";

#[derive(Clone, Copy, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
enum Role {
    Host,
    Gateway,
    Store,
    Api,
    Relay,
}

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The process's name; for a host, the one that Nova puts in binding:host_id
    #[arg(value_parser = meshgate_input::value::<String>)]
    name: String,
    /// What it will do
    #[arg(long, default_value = "host")]
    role: Role,
    /// Where a host or gateway receives tunnel packets
    #[arg(long, value_name = "IP:PORT")]
    tunnel: Option<SocketAddr>,
    /// The IP addresses and DNS names of a store member, API server or relay
    #[arg(long, value_name = "ADDRESS,...", value_delimiter = ',', conflicts_with = "tunnel")]
    #[arg(required_if_eq_any = [("role", "store"), ("role", "api")])]
    #[arg(value_parser = meshgate_input::host)]
    address: Vec<String>,
    /// The file with the cluster's secret [default: the one in --dir]
    #[arg(long, env = "MESHGATE_SECRET", value_name = "FILE")]
    secret: Option<PathBuf>,
    /// How long the certificate is valid. Those for the store do not expire
    #[arg(long, default_value_t = DEFAULT_DAYS, value_parser = clap::value_parser!(u16).range(1..))]
    days: u16,
    /// The folder to write into
    #[arg(long, value_name = "OUT")]
    out: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<()> {
    let Args { name, address, out, .. } = &args;
    let secret = args.secret.clone().or_else(|| Some(args.connection.folder()?.join(SECRET_FILE)));
    let secret =
        Secret::load(&secret.context("give --secret, the file with the cluster's secret")?)?;
    let fleet = Authority::fleet(&secret)?.valid(SystemTime::now(), args.days);
    let store = Authority::store(&secret)?;
    let credentials = match args.role {
        Role::Host | Role::Gateway => fleet.issue_agent(name, register(&args).await?)?,
        Role::Store => store.issue_control(name, address)?,
        Role::Relay => {
            store.issue_store_reader(name)?.save(out.join("store-credentials"))?;
            fleet.issue_control(name, address)?
        }
        Role::Api => {
            store.issue_control(name, address)?.save(out.join("store-credentials"))?;
            fleet.issue_control(name, address)?
        }
    };
    credentials.save(out.join("credentials"))?;
    tell!("Enrolled {name}. Copy what is in {} to its machine, and start it.", out.display());
    Ok(())
}

/// Returns how often the name has been retired.
async fn register(args: &Args) -> Result<u32> {
    let tunnel = args.tunnel.context("a host or gateway needs --tunnel IP:PORT")?;
    let body = json!({"hosts": [{"name": args.name, "tunnel": tunnel, "role": args.role}]});
    let registered =
        args.connection.client()?.call(Request::post("/meshgate/v1/hosts", &body)).await;
    let reply: Value =
        registered.with_context(|| format!("cannot register {}", args.name))?.json()?;
    Ok(serde_json::from_value(reply["hosts"][0]["retirements"].clone())?)
}
