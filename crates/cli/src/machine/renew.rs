//! `meshgate renew`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meshgate_pki::{CERT_FILE, Credentials};
use meshgate_telemetry::tell;

use super::folder::{Folder, PUBLIC};

const NOTES: &str = "\
It asks the issuers on the machines in CONTROL for a new certificate for each key, which lasts as
long as the old one did. No process needs a restart. The store's certificates do not expire.";

#[derive(clap::Args)]
#[command(after_help = NOTES)]
pub struct Args {
    #[command(flatten)]
    folder: Folder,
    /// Go on for ever: renew once a day, and try again every hour after a failure
    #[arg(long)]
    daily: bool,
}

pub async fn run(Args { folder, daily }: Args) -> Result<()> {
    if !daily {
        return renew(&folder).await;
    }
    loop {
        let outcome = renew(&folder).await.inspect_err(|error| tracing::error!("{error:#}"));
        // A fleet whose machines have started together spreads out.
        let minutes = if outcome.is_ok() { rand::random_range(18 * 60..24 * 60) } else { 60 };
        tokio::time::sleep(Duration::from_mins(minutes)).await;
    }
}

async fn renew(folder: &Folder) -> Result<()> {
    ensure!(!folder.roles().is_empty(), "{} has no credentials", folder.path.display());
    let issuers = folder.settings()?.issuers()?;
    let mut outcome = Ok(());
    for name in folder.fleet_credentials() {
        // The key stays, so one rename renews it, and no crash can leave a certificate with another key.
        let renewed = async {
            let credentials = Credentials::load(folder.path.join(&name))?;
            let certificate = meshgate_issuer::renew(&issuers, &credentials).await?;
            folder.write(&format!("{name}/{CERT_FILE}"), &certificate, PUBLIC)?;
            tell!("Renewed {name}.");
            anyhow::Ok(())
        };
        // A retired gateway may share its machine with a relay that is still in use.
        outcome = outcome.and(renewed.await.with_context(|| format!("cannot renew {name}")));
    }
    outcome
}
