//! `meshgate init`.

use anyhow::{Context, Result};
use meshgate_client::Request;
use meshgate_telemetry::tell;

use super::Connection;

const NOTES: &str = "\
Run it once, when the control plane of a new cloud has started. Until then an empty store
answers nobody, because it may be one that has lost its disks.

Never run it for a cloud that has had hosts or gateways: use `meshgate restore`, or
`meshgate new-epoch` to start afresh. It changes nothing in a store that is not empty.";

#[derive(clap::Args)]
#[command(after_help = NOTES)]
pub struct Args {
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { connection }: Args) -> Result<()> {
    let request = Request::post("/meshgate/v1/init", &serde_json::json!({}));
    connection.client()?.call(request).await.context("cannot found the cloud")?;
    tell!("The cloud is founded. Add its hosts and gateways with `meshgate enrol`.");
    Ok(())
}
