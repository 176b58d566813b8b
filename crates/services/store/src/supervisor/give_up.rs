//! `meshgate give-up`: an operator says that silent members are gone for good, so the others stop waiting for them.
//!
//! The others then start as they would beside empty replacements. Unlike a forced start, that keeps the epoch.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures_util::future::join_all;
use meshgate_pki::Credentials;
use meshgate_telemetry::tell;
use tokio::time::{Instant, sleep};

use super::config::{Config, first_of_three};
use super::decision::{Disk, Report, Stage, majority};
use super::peers::{Ask, Link, gather};
use super::state::{Outcome, Supervisor};

/// The word holds for this long, so that it cannot wait for some later, different emergency.
const LIFETIME: Duration = Duration::from_secs(25);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Has the store go on without members that are gone for good. A write that only they still hold is lost.
#[derive(Clone, Debug, clap::Args)]
pub struct GiveUpArgs {
    /// Every member that is silent, by its name in --members. None of them may be running
    #[arg(value_name = "NAME", required = true)]
    pub names: Vec<String>,
    /// The address of any member that waits, as in --members
    #[arg(long, value_name = "IP:PORT", value_parser = first_of_three)]
    pub member: SocketAddr,
    /// Folder with ca.pem, cert.pem and key.pem, from the store's authority
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
}

/// Passes the operator's word to one supervisor, which tells the others.
pub async fn give_up(args: GiveUpArgs) -> anyhow::Result<()> {
    let link = Link::patient(args.member, &Credentials::load(&args.credentials)?);
    let names = args.names.join(" and ");
    let outcome: Outcome = link.ask(&Ask::GiveUp(args.names)).await.context(
        "if the word has arrived, it may still be obeyed; a member of release 0.4.0 does not know it",
    )?;
    outcome.map_err(|reason| anyhow!("cannot go on without {names}: {reason}"))?;
    tell!("The store has a leader again, without {names}.");
    tell!("Until that is repaired or replaced, another reboot of a member stops writes again.");
    Ok(())
}

/// The members that have been given up, and when.
pub(super) type GivenUp = Option<(Vec<usize>, Instant)>;

/// Returns once this member has a leader, or the word has lapsed.
pub(super) async fn obey(supervisor: &Supervisor, names: &[String]) -> Outcome {
    let silent = check(&supervisor.config, names, &gather(supervisor).await)?;
    tracing::warn!("an operator has given up {}", names.join(" and "));
    let (ask, began) = (Ask::GoOnWithout(silent.clone()), Instant::now());
    let heard = supervisor.links.iter().enumerate().filter(|it| !silent.contains(&it.0));
    join_all(heard.map(|(_, link)| link.ask::<()>(&ask))).await;
    while began.elapsed() < LIFETIME {
        if *supervisor.stage.lock() == Stage::Led {
            return Ok(());
        }
        sleep(POLL_INTERVAL).await;
    }
    Err("no leader has been elected yet; each member's /healthz says what it waits for".into())
}

/// The silent members, if they are those that are named and the rest can do without them.
fn check(
    config: &Config,
    names: &[String],
    reports: &[Option<Report>],
) -> Result<Vec<usize>, String> {
    let (members, heard) = (&config.args.members, || reports.iter().flatten());
    if let Some(name) = names.iter().find(|name| members.iter().all(|it| it.name != **name)) {
        return Err(format!("{name} is not in --members"));
    }
    for (member, report) in members.iter().zip(reports) {
        match (names.contains(&member.name), report) {
            (true, Some(_)) => return Err(format!("{} answers", member.name)),
            (false, None) => return Err(format!("{} is silent too", member.name)),
            _ => {}
        }
    }
    if heard().all(|it| it.stage != Stage::Waiting) {
        return Err("no member waits".into());
    }
    if heard().any(|it| it.lacks_writes) {
        return Err(LACKS_WRITES.into());
    }
    if !has_enough_logs(reports) {
        return Err("too few of the others have a log; their /healthz says what to do".into());
    }
    Ok((0..reports.len()).filter(|&member| reports[member].is_none()).collect())
}

pub(super) const LACKS_WRITES: &str = "agents hold writes that the waiting members lack, so one of \
    their disks is old; bring the silent member back, or lose those writes by `force-start --alone`";

pub(super) fn has_enough_logs(reports: &[Option<Report>]) -> bool {
    reports.iter().flatten().filter_map(|it| it.disk.log_end()).count() >= majority(reports.len())
}

/// Every member's report, with that of an empty disk for each silent one that has been given up.
pub(super) async fn gather_or_presume(supervisor: &Supervisor) -> Vec<Option<Report>> {
    let mut reports = gather(supervisor).await;
    let given_up = supervisor.given_up.lock().clone().filter(|(_, at)| at.elapsed() < LIFETIME);
    if let Some((members, _)) = given_up.filter(|_| has_enough_logs(&reports)) {
        for (_, report) in reports.iter_mut().enumerate().filter(|it| members.contains(&it.0)) {
            report.get_or_insert(Report::new(Disk::Empty, Stage::Waiting));
        }
    }
    reports
}
