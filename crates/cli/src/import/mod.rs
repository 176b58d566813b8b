//! `meshgate import`.

mod api;
mod kinds;
mod losses;
mod neutron;
mod plan;
mod policies;
mod report;
mod review;
mod simplify;
mod source;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use meshgate_client::{Method, Request};
use meshgate_neutron::import::{Batch, CLOUD_PROJECT, Standing};

use self::api::Api;
use self::plan::Inventory;
use self::report::{Fate, Report};
use self::{review::Reviewer, source::Source};
use crate::Connection;
use crate::operator::output::Output;

/// It outlasts an election of the store, and the restart of an API server.
const WRITE_PATIENCE: Duration = Duration::from_secs(60);

const NOTES: &str = "\
It keeps ids, MACs, addresses and device names, and only reads Neutron. A project that would lose
anything is held back whole, unless --accept names that. Run it again to bring over what has changed
in Neutron. It exits with 1 if a project is held back.

Examples:
  export OS_TOKEN=$(openstack token issue -f value -c id)
  meshgate import --from https://neutron.example.com:9696 --dry-run
  meshgate import --from https://neutron.example.com:9696 --accept mtu,minimum_bandwidth_rules
  meshgate import --undo --project 7f3a1c0e5b2d4f6a8c9e0b1d2f3a4c5e";

#[derive(clap::Args)]
#[command(after_help = NOTES)]
pub struct Args {
    /// List all that would be lost or refused, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Only these projects, by their ids [default: all]
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    #[arg(value_parser = meshgate_input::value::<String>)]
    project: Vec<String>,
    /// Agree to lose these: words from the first column of the dry run, or the ids of resources
    #[arg(long, value_name = "WHAT,...", value_delimiter = ',')]
    #[arg(value_parser = meshgate_input::value::<String>)]
    accept: Vec<String>,
    /// Discard the edits that have been made in Meshgate to imported resources
    #[arg(long)]
    overwrite: bool,
    /// Delete from Meshgate what was imported
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    neutron: neutron::NeutronArgs,
    #[command(flatten)]
    connection: Connection,
}

/// Returns whether no project is held back.
pub async fn run(args: Args) -> Result<bool> {
    let api = Api::new(args.connection.client()?).await;
    let list = async || {
        let listed = api.call(&Request::get("/meshgate/v1/import"), WRITE_PATIENCE).await;
        anyhow::Ok(listed.context("cannot ask Meshgate what it has")?.json::<Inventory>()?)
    };
    // Asked twice, so that a wrong flag shows before the many minutes that Neutron may take.
    let (mut inventory, mut source) = (list().await?, Source::default());
    if let [Some(neutron), octavia] = args.neutron.connect()? {
        let reading = progress("Reading Neutron: {human_pos}", 0)?;
        source = Source::read(&neutron, octavia.as_ref(), &inventory, &reading).await?;
        inventory = list().await?;
    }
    let projects = fates(&args, &source, &inventory)?;
    let mut report = Report {
        dry_run: args.dry_run,
        projects,
        losses: BTreeSet::new(),
        left_behind: &source.left_behind,
    };

    let reviewer = Reviewer { api: &api, source: &source, accept: &args.accept };
    let rehearsing = progress("Rehearsing", 0)?;
    // A project that is held back holds back those that need it, which only the next rehearsal shows.
    let batches = loop {
        let chosen =
            report.projects.iter().filter(|it| it.1.is_written()).map(|it| *it.0).collect();
        let mut batches = match args.undo {
            true => plan::undo(&inventory, &chosen, args.overwrite),
            false => plan::import(&source, &inventory, &chosen, args.overwrite),
        };
        let losses = reviewer.review(&mut batches).await?;
        let is_final = losses.iter().all(|loss| loss.accepted);
        report.add(losses);
        if is_final {
            break batches;
        }
    };
    drop(rehearsing);
    if !args.dry_run {
        write(&api, &batches).await?;
    }
    args.output.print(&report, Report::text)?;
    Ok(!report.projects.values().any(|fate| fate.needs_attention()))
}

/// What would become of each project, if nothing were lost.
fn fates<'a>(
    args: &Args,
    source: &'a Source,
    inventory: &'a Inventory,
) -> Result<BTreeMap<&'a str, Fate>> {
    let known = BTreeSet::from_iter(source.projects.keys().chain(inventory.keys()));
    for id in &args.project {
        let place = if args.undo { "no import has brought" } else { "Neutron has nothing of" };
        ensure!(known.contains(id), "{place} the project {id}; give its id, and not its name");
    }
    let fate = |id: &String| {
        let (wanted, held) = (source.projects.get(id), inventory.get(id));
        let is_same = wanted.zip(held).is_some_and(|(wanted, held)| wanted.digest() == held.digest);
        match held.map(|it| it.standing) {
            _ if wanted.is_none() && !args.undo => Fate::GoneFromNeutron,
            Some(Standing::Edited) if !args.overwrite && is_same => Fate::Unchanged,
            Some(Standing::Edited) if !args.overwrite => Fate::EditedInMeshgate,
            Some(Standing::Whole) if is_same => Fate::Unchanged,
            _ if args.undo => Fate::Removed,
            Some(_) => Fate::Updated,
            None => Fate::Imported,
        }
    };
    // Every project's new groups need the cloud's default rules.
    let is_needed = |id: &str| id == CLOUD_PROJECT && source.projects.contains_key(id);
    let chosen = known
        .into_iter()
        .filter(|id| args.project.is_empty() || args.project.contains(id) || is_needed(id));
    Ok(chosen.map(|id| (id.as_str(), fate(id))).collect())
}

async fn write(api: &Api, batches: &[Batch<'_>]) -> Result<()> {
    let steps = batches.iter().map(|batch| batch.steps.len()).sum();
    let bar = progress("Importing {wide_bar} {percent}%, {eta} left", steps)?;
    for batch in batches.iter().filter(|batch| !batch.steps.is_empty()) {
        let request =
            Request::write(Method::POST, "/meshgate/v1/import", serde_json::to_vec(batch)?);
        api.call(&request, WRITE_PATIENCE).await.with_context(|| {
            format!("the import has stopped at the project {}; run it again", batch.project)
        })?;
        bar.inc(batch.steps.len() as u64);
    }
    Ok(())
}

/// It is drawn only on a terminal, and until it is dropped.
fn progress(template: &str, length: usize) -> Result<ProgressBar> {
    let style = ProgressStyle::with_template(&format!("{{spinner}} {{elapsed}} {template}"))?;
    let bar = ProgressBar::new(length as u64).with_style(style);
    bar.enable_steady_tick(Duration::from_millis(200));
    Ok(bar.with_finish(ProgressFinish::AndClear))
}
