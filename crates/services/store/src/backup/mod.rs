//! `meshgate backup`, and the ways in which a new epoch begins.

mod claim;
mod file;
pub(crate) mod fleet;
mod numbering;
pub(crate) mod prefixes;
mod restore;
mod staging;
pub(crate) mod tending;

use std::path::PathBuf;

use anyhow::Context;
use meshgate_model::Snapshot;
use meshgate_telemetry::tell;

pub use self::restore::{NewEpochArgs, RestoreArgs, new_epoch, restore};
use crate::{Store, StoreArgs};

/// Saves the whole store, as of one moment, to a file. Writes go on meanwhile.
#[derive(Clone, Debug, clap::Args)]
pub struct BackupArgs {
    /// The file to write. It holds the tenants' secrets
    pub file: PathBuf,
    /// Where the store is.
    #[command(flatten)]
    pub store: StoreArgs,
}

/// Writes the backup, and says what is in it.
pub async fn backup(args: BackupArgs) -> anyhow::Result<()> {
    let snapshot = Store::connect(&args.store).await?.snapshot().await?;
    let path = args.file.display();
    file::write(&args.file, &snapshot).with_context(|| format!("cannot write {path}"))?;
    tell!("Saved {} at revision {} to {path}.", contents(&snapshot), snapshot.revision);
    Ok(())
}

fn contents(snapshot: &Snapshot) -> String {
    let records: usize = snapshot.tenants.iter().map(|tenant| tenant.records.len()).sum();
    format!("{records} records of {} tenants", snapshot.tenants.len())
}
