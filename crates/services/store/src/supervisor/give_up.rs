//! `meshgate give-up`: an operator says that silent or failing members are gone for good, so the others stop waiting for them.
//!
//! The others then start as they would beside empty replacements. Unlike a forced start, that keeps the epoch.
//! With `--auto-give-up` the operator has said so in advance.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures_util::future::join_all;
use meshgate_pki::Credentials;
use meshgate_telemetry::tell;
use tokio::time::{Instant, sleep};

use super::advice;
use super::config::{Config, Member, first_of_three};
use super::decision::{Hearing, Report, Stage, absentees, without};
use super::peers::{Ask, Link, gather_by_any_way};
use super::state::{Outcome, Supervisor};
use super::witnesses::hear;

/// The word holds for this long, so that it cannot wait for some later, different emergency.
const LIFETIME: Duration = Duration::from_secs(25);
/// With `--auto-give-up`, a member is waited for this long. After a power cut, most that return do so within it.
const PATIENCE: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Has the store go on without members that are gone for good. A write that only they still hold is lost.
#[derive(Clone, Debug, clap::Args)]
pub struct GiveUpArgs {
    /// Every member that is silent or keeps failing, by its name in --members. A silent one must be switched off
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
pub(super) async fn obey(supervisor: &Arc<Supervisor>, names: &[String]) -> Outcome {
    let began = Instant::now();
    let gone = loop {
        let reports = gather_by_any_way(supervisor).await;
        let gone = check(&supervisor.config, names, &reports)?;
        match hear(supervisor, &without(&gone, &reports)).await {
            Hearing::HeldBy(_) => break gone,
            Hearing::Ahead(witness) => return Err(advice::lacks_writes(&witness)),
            Hearing::Open(why) if began.elapsed() > LIFETIME / 2 => {
                return Err(format!("{why}; try again"));
            }
            Hearing::Open(_) => sleep(POLL_INTERVAL).await,
        }
    };
    tracing::warn!("an operator has given up {}", names.join(" and "));
    let ask = Ask::GoOnWithout(gone.clone());
    let rest = supervisor.links.iter().enumerate().filter(|it| !gone.contains(&it.0));
    join_all(rest.map(|(_, link)| link.ask::<()>(&ask))).await;
    while began.elapsed() < LIFETIME {
        if *supervisor.stage.lock() == Stage::Led {
            return Ok(());
        }
        sleep(POLL_INTERVAL).await;
    }
    Err("no leader has been elected yet; each member's /healthz says what it waits for".into())
}

/// The absent members, if they are those that are named and the rest can do without them.
fn check(
    config: &Config,
    names: &[String],
    reports: &[Option<Report>],
) -> Result<Vec<usize>, String> {
    let (members, heard) = (&config.args.members, || reports.iter().flatten());
    if let Some(name) = names.iter().find(|name| members.iter().all(|it| it.name != **name)) {
        return Err(format!("{name} is not in --members"));
    }
    let absent = absentees(config.me, reports);
    for (at, (Member { name, .. }, report)) in members.iter().zip(reports).enumerate() {
        match (names.contains(name), absent.contains(&at), report) {
            (true, false, Some(it)) if !it.is_failing() || !absent.is_empty() => {
                return Err(format!("{name} answers"));
            }
            (false, _, None) => return Err(format!("{name} is silent too")),
            (false, true, Some(_)) => return Err(format!("{name} keeps failing too")),
            _ => {}
        }
    }
    if heard().all(|it| it.stage != Stage::Waiting) {
        return Err("no member waits".into());
    }
    if absent.is_empty() {
        return Err("too few of the others have a log, or they need not wait for it; their /healthz says what to do".into());
    }
    Ok(absent)
}

/// Since when each member has been absent.
pub(super) struct Absences(Vec<Option<Instant>>);

impl Absences {
    pub fn new(config: &Config) -> Self {
        Self(vec![None; config.args.members.len()])
    }

    /// Those absent members that the operator has given up, just now or in advance.
    pub fn given_up(&mut self, supervisor: &Supervisor, reports: &[Option<Report>]) -> Vec<usize> {
        let mut absent = absentees(supervisor.config.me, reports);
        for (member, since) in self.0.iter_mut().enumerate() {
            *since = absent.contains(&member).then(|| since.unwrap_or_else(Instant::now));
        }
        let word = supervisor.given_up.lock().clone().filter(|(_, at)| at.elapsed() < LIFETIME);
        let is_overdue = |member: usize| self.0[member].is_some_and(|it| it.elapsed() > PATIENCE);
        absent.retain(|member| {
            word.as_ref().is_some_and(|(named, _)| named.contains(member))
                || supervisor.config.args.auto_give_up && is_overdue(*member)
        });
        absent
    }
}
