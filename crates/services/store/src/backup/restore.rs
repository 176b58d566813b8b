//! `meshgate restore` and `meshgate new-epoch`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use meshgate_model::{Epoch, Snapshot, restore::knows_fleet};
use meshgate_telemetry::tell;
use meshgate_writer::{FleetChanges, View, keep_projects, keep_upgrade};
use tokio::signal::unix::{SignalKind, signal};

use super::claim::Claim;
use super::fleet::{self, Fleet, Roster, roster};
use super::numbering::Rule;
use super::staging::{Terms, begin_epoch, in_use};
use super::{contents, file};
use crate::client::Client;
use crate::client::keys::{Closure, EpochKey};
use crate::etcd::kv::{Compare, Txn};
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
    /// Go ahead although the fleet file retires agents that the open store has, or lists retired ones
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
    /// Go ahead although the fleet file retires agents that the open store has, or lists retired ones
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
    let mut snapshot = file::read(&args.file).with_context(|| format!("cannot restore {path}"))?;
    ensure!(
        !snapshot.tenants.is_empty(),
        "{path} is of an empty store; use another backup, or `meshgate new-epoch` to start afresh"
    );
    let store = &Store::connect(&args.store).await?;
    let client = &*store.client;
    let old = client.tip().await?.epoch_key;
    ensure!(
        args.replace || old.is_blank(),
        "the store is not empty; add --replace to discard everything in it"
    );
    // A store that is older than its backup has gone back.
    ensure!(args.fleet.is_some() || snapshot.revision <= old.revision, fleet::NEEDED);
    // A restore is the way out of a store that cannot be read.
    let live = store.snapshot().await.ok().filter(|it| knows_fleet(&snapshot.tenants, &it.tenants));
    if let Some(live) = live.filter(|_| !old.is_blank() && old.closure.is_none())
        && let Ok(view) = View::of(&live)
    {
        view.annotate(&mut snapshot);
        keep_upgrade(&live, &mut snapshot);
        keep_projects(&live, &mut snapshot);
    }
    let claim = Claim::new(client);
    let listed = read_fleet(args.fleet.as_deref(), args.retire, &claim, old).await?;
    let what = format!("{} from revision {}", contents(&snapshot), snapshot.revision);
    let rule = args.epoch.map_or(Rule::NextMinute, Rule::Given);
    interruptibly(&claim, async {
        let terms = terms(old, args.replace, rule, listed.as_ref());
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
        let listed = read_fleet(args.fleet.as_deref(), args.retire, &claim, tip).await?;
        let rule = args.epoch.map_or(Rule::NextMinute, Rule::Given);
        let (epoch, changes) = if tip.is_blank() {
            let terms = terms(tip, false, rule, listed.as_ref());
            begin_epoch(&claim, Snapshot::default(), terms, say_waiting).await?
        } else {
            if tip.closure.is_none() {
                close(client, tip, listed.as_ref()).await?;
            }
            let begun = carry_over(&claim, rule, listed.as_ref().map(|it| &it.fleet), say_waiting);
            begun.await.context(match tip.closure {
                Some(Closure::WentBack(_)) => "no epoch has begun; run this again",
                _ => "this command could not finish, so the store's supervisors do; see `meshgate wait`",
            })?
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
    let terms = Terms { old: read.epoch_key, replace: true, rule, fleet, enrolled: None };
    begin_epoch(claim, claim.client.snapshot(read).await?.0, terms, on_wait).await
}

/// A fleet file, and what the store held when it was read.
struct Listed {
    fleet: Fleet,
    enrolled: Option<Roster>,
    unchanged: Compare,
}

/// A store that is empty or closed may have lost enrolments and retirements. An open one shows up a wrong file,
/// whose retirements could not be undone.
async fn read_fleet(
    path: Option<&Path>,
    may_retire: bool,
    claim: &Claim<'_>,
    tip: EpochKey,
) -> anyhow::Result<Option<Listed>> {
    let (is_open, epoch) = (!tip.is_blank() && tip.closure.is_none(), tip.revision.epoch());
    ensure!(path.is_some() || is_open, fleet::NEEDED);
    let Some(fleet) = path.map(Fleet::read).transpose()? else { return Ok(None) };
    let (live, unchanged) = in_use(claim, epoch, &[]).await?;
    let enrolled = live.as_deref().map(roster);
    if is_open && !may_retire {
        fleet.require_current(live.unwrap_or_default(), epoch)?;
    }
    Ok(Some(Listed { fleet, enrolled, unchanged }))
}

fn terms(old: EpochKey, replace: bool, rule: Rule, listed: Option<&Listed>) -> Terms<'_> {
    let (fleet, enrolled) =
        (listed.map(|it| &it.fleet), listed.and_then(|it| it.enrolled.as_ref()));
    Terms { old, replace, rule, fleet, enrolled }
}

/// Whoever begins the next epoch goes by the file that is left here, so that must still be right.
async fn close(client: &Client, tip: EpochKey, listed: Option<&Listed>) -> anyhow::Result<()> {
    let keys = client.keys.epoch(tip.revision.epoch());
    let writes = Vec::from_iter(listed.map(|it| it.fleet.put(&keys)).transpose()?);
    let guards = Vec::from_iter(listed.map(|it| it.unchanged.clone()));
    client.close_with(tip, Closure::Forced, Txn { guards, writes }).await?;
    ensure!(
        client.tip().await?.epoch_key.closure.is_some(),
        "the fleet or the epoch has changed since this command began; check the fleet file, and run it again"
    );
    Ok(())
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
