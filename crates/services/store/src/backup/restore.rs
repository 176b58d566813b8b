//! `meshgate restore` and `meshgate new-epoch`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use meshgate_model::{DecodeError, Epoch, Snapshot};
use meshgate_telemetry::tell;
use meshgate_writer::{FleetChanges, set_fleet};
use tokio::signal::unix::{SignalKind, signal};

use super::claim::Claim;
use super::fleet::{self, Fleet};
use super::numbering::Rule;
use super::staging::{Terms, begin_epoch};
use super::{contents, file};
use crate::client::Client;
use crate::client::keys::{Closure, EpochKey};
use crate::{Store, StoreArgs};

/// Puts a backup into a running store, as a new epoch that every host follows.
#[derive(Clone, Debug, clap::Args)]
pub struct RestoreArgs {
    /// A file that `meshgate backup` wrote
    pub file: PathBuf,
    /// Go ahead although the store is not empty. Every change to the tenants since the backup is lost
    #[arg(long)]
    pub replace: bool,
    /// The hosts and gateways in service, as `meshgate fleet` prints them. Those that the store
    /// lacks are enrolled, and all others retired. Needed if the store is empty, closed or damaged
    #[arg(long, value_name = "FILE")]
    pub fleet: Option<PathBuf>,
    /// Go ahead although the fleet file retires agents that the open store has
    #[arg(long, requires = "fleet")]
    pub retire: bool,
    /// Use this epoch, which must be above any ever used, instead of waiting for the next minute
    #[arg(long, value_name = "N")]
    pub epoch: Option<u32>,
    /// Where the store is.
    #[command(flatten)]
    pub store: StoreArgs,
}

/// Has every host follow what the store holds now, although it has lost changes or is empty.
#[derive(Clone, Debug, clap::Args)]
pub struct NewEpochArgs {
    /// The hosts and gateways in service, as `meshgate fleet` prints them. Those that the store
    /// lacks are enrolled, and all others retired. Needed if the store is empty, closed or damaged
    #[arg(long, value_name = "FILE")]
    pub fleet: Option<PathBuf>,
    /// Go ahead although the fleet file retires agents that the open store has
    #[arg(long, requires = "fleet")]
    pub retire: bool,
    /// Use this epoch, which must be above any ever used, instead of waiting for the next minute
    #[arg(long, value_name = "N")]
    pub epoch: Option<u32>,
    /// Where the store is.
    #[command(flatten)]
    pub store: StoreArgs,
}

/// If it is interrupted, the store is either unchanged or restored.
pub async fn restore(args: RestoreArgs) -> anyhow::Result<()> {
    let path = args.file.display();
    let snapshot = file::read(&args.file).with_context(|| format!("cannot restore {path}"))?;
    let client = &*Store::connect(&args.store).await?.client;
    let old = client.tip().await?.epoch_key;
    ensure!(
        args.replace || old.is_blank(),
        "the store is not empty; add --replace to discard everything in it"
    );
    let fleet = read_fleet(args.fleet.as_deref(), args.retire, client, old).await?;
    let what = format!("{} from revision {}", contents(&snapshot), snapshot.revision);
    let rule = args.epoch.map_or(Rule::NextMinute, Rule::Given);
    let claim = Claim::new(client);
    interruptibly(&claim, async {
        let terms = Terms { old, replace: args.replace, rule, fleet: fleet.as_ref() };
        let (epoch, changes) = begin_epoch(&claim, snapshot, terms, say_waiting).await?;
        tell!("Restored {what} as epoch {}.", epoch.0);
        say_what_follows(&changes);
        Ok(())
    })
    .await
}

/// No write is lost. If it is interrupted on a store that was open, the supervisors finish it.
pub async fn new_epoch(args: NewEpochArgs) -> anyhow::Result<()> {
    let client = &*Store::connect(&args.store).await?.client;
    let claim = Claim::new(client);
    interruptibly(&claim, async {
        let tip = client.tip().await?.epoch_key;
        let highest = tip.highest_epoch().0;
        let is_in_range = |epoch| highest < epoch && epoch <= Epoch::MAX.0;
        ensure!(args.epoch.is_none_or(is_in_range), "--epoch must be above {highest}, and fit");
        let fleet = read_fleet(args.fleet.as_deref(), args.retire, client, tip).await?;
        let rule = args.epoch.map_or(Rule::NextMinute, Rule::Given);
        let (epoch, changes) = if tip.is_blank() {
            let terms = Terms { old: tip, replace: false, rule, fleet: fleet.as_ref() };
            begin_epoch(&claim, Snapshot::default(), terms, say_waiting).await?
        } else {
            if tip.closure.is_none() {
                let keys = client.keys.epoch(tip.revision.epoch());
                let listed = fleet.as_ref().map(|it| it.put(&keys)).transpose()?;
                client.close_with(tip, Closure::Forced, Vec::from_iter(listed)).await?;
            }
            carry_over(&claim, rule, fleet.as_ref(), say_waiting).await?
        };
        tell!("The store goes on as epoch {}.", epoch.0);
        say_what_follows(&changes);
        Ok(())
    })
    .await
}

/// Begins an epoch with all that a closed store holds.
pub(super) async fn carry_over(
    claim: &Claim<'_>,
    rule: Rule,
    fleet: Option<&Fleet>,
    on_wait: impl FnOnce(Duration),
) -> anyhow::Result<(Epoch, FleetChanges)> {
    let read = claim.client.tip().await?;
    ensure!(read.epoch_key.closure.is_some(), "another restore has run");
    // Nobody writes a closed epoch, so closing it again is all that can happen to it.
    let terms = Terms { old: read.epoch_key, replace: true, rule, fleet };
    begin_epoch(claim, claim.client.snapshot(read).await?.0, terms, on_wait).await
}

/// A store that is empty or closed may have lost enrolments and retirements. An open one shows up a wrong file,
/// whose retirements could not be undone.
async fn read_fleet(
    path: Option<&Path>,
    may_retire: bool,
    client: &Client,
    tip: EpochKey,
) -> anyhow::Result<Option<Fleet>> {
    let (is_open, epoch) = (!tip.is_blank() && tip.closure.is_none(), tip.revision.epoch());
    ensure!(path.is_some() || is_open, fleet::NEEDED);
    let Some(fleet) = path.map(Fleet::read).transpose()? else { return Ok(None) };
    if is_open && !may_retire {
        let mut live = match client.read_kept(epoch, &[]).await {
            Err(error) if error.is::<DecodeError>() => Vec::new(),
            live => live?,
        };
        let trial = set_fleet(&mut live, &fleet.hosts, epoch, Default::default());
        let names = trial.map_err(|error| anyhow!(error.message))?.retired.join(", ");
        ensure!(
            names.is_empty(),
            "the fleet file lacks {names}, or has another address or role; correct it, or add \
             --retire to revoke their certificates"
        );
    }
    Ok(Some(fleet))
}

fn say_what_follows(FleetChanges { enrolled, retired }: &FleetChanges) {
    for (what, names) in [("Retired", retired), ("Enrolled", enrolled)] {
        if !names.is_empty() {
            tell!("{what}, as the fleet file says: {}.", names.join(", "));
        }
    }
    tell!("The API opens once every gateway has that epoch or is retired; see `meshgate wait`.");
}

fn say_waiting(wait: Duration) {
    tell!("Waiting {} s for the minute that names the new epoch.", wait.as_secs());
}

/// Does `work` under the claim. However that ends, short of a kill, it leaves one epoch in the store.
async fn interruptibly(
    claim: &Claim<'_>,
    work: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut signalled = async || {
        tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} }
        anyhow!("interrupted; `meshgate status` shows the store's epoch")
    };
    let all = async {
        let result = tokio::select! {
            result = async { claim.seize().await?; work.await } => result,
            error = signalled() => Err(error),
        };
        let released = tokio::select! {
            released = claim.release() => released,
            error = signalled() => Err(error),
        };
        if let Err(error) = released {
            tracing::warn!("an unused epoch is left for the supervisors to delete: {error:#}");
        }
        result
    };
    tokio::select! {
        result = all => result,
        never = claim.keep_alive() => match never {},
    }
}
