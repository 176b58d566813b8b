//! `meshgate backup`, and the ways in which a new epoch begins.

mod claim;
mod erased;
mod file;
pub(crate) mod fleet;
pub(crate) mod milestone;
mod numbering;
pub(crate) mod prefixes;
mod restore;
mod staging;
pub(crate) mod tending;

use std::path::PathBuf;

use anyhow::{Context, ensure};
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
    let path = args.file.display();
    let snapshot =
        read_open(&args.store).await.with_context(|| format!("{path} is not written"))?;
    file::write(&args.file, &snapshot).with_context(|| format!("cannot write {path}"))?;
    tell!("Saved {} at revision {} to {path}.", contents(&snapshot), snapshot.revision);
    Ok(())
}

/// A store that is empty or closed may have lost what the last backup has.
async fn read_open(args: &StoreArgs) -> anyhow::Result<Snapshot> {
    let store = Store::connect(args).await?;
    let snapshot = store.snapshot().await?;
    // An epoch never opens again, so one that is open now was open when it was read.
    let now = store.client.epoch_key().await?.epoch_key.revision;
    ensure!(now.epoch() == snapshot.revision.epoch(), "a new epoch has just begun; try again");
    ensure!(!snapshot.tenants.is_empty(), "the store is empty; if it was wiped, restore it");
    Ok(snapshot)
}

fn contents(snapshot: &Snapshot) -> String {
    let records: usize = snapshot.tenants.iter().map(|tenant| tenant.records.len()).sum();
    format!("{records} records of {} tenants", snapshot.tenants.len())
}
