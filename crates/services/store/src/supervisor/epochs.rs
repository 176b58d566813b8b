//! A forced start may lose saved writes, so it ends the store's epoch. `backup/tending.rs` does the work.
//!
//! Only a running etcd can close the store. So the member stays on [probation](super::check) until that is
//! done, and so does every member that votes with it. Nobody is then served in the old epoch.

use std::collections::{BTreeMap, btree_map::Entry};
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::decision::{Report, Stage};
use super::peers::{Ask, Link};
use super::process::Launch;
use super::state::{ForcedFleet, Outcome, Supervisor};
use super::wal::Wal;
use crate::backup::prefixes::Prefixes;
use crate::backup::tending::Tender;
use crate::etcd::logged::LoggedPuts;
use crate::etcd::membership::Status;
use crate::{Store, StoreArgs};

/// A file in `--dir` that outlasts the supervisor, from a forced start until the store has been closed.
/// It holds a [`ForcedFleet`].
const FORCED: &str = "forced";
const FORCED_ALONE: &str = "forced-alone";
const FORCED_POLL: Duration = Duration::from_millis(20);
const IDLE_POLL: Duration = Duration::from_millis(250);
const READ_TIMEOUT: Duration = Duration::from_secs(3);

/// Call it before etcd starts, and while the operator's order is still set.
pub(super) fn note_start(supervisor: &Supervisor, launch: &Launch) -> io::Result<()> {
    let name = match launch {
        Launch::Alone => FORCED_ALONE,
        Launch::Resume if supervisor.forced.borrow().is_some() => FORCED,
        _ => return Ok(()),
    };
    let dir = &supervisor.config.args.dir;
    let mut file = tempfile::NamedTempFile::new_in(dir)?;
    file.write_all(&serde_json::to_vec(&*supervisor.forced_fleet.lock())?)?;
    file.as_file().sync_all()?;
    file.persist(dir.join(name))?;
    File::open(dir)?.sync_all()
}

/// Has the members that run obey this one's order too. They would serve their clients as soon as it gave them a majority.
pub(super) async fn enlist_running(supervisor: &Supervisor, reports: &[Option<Report>]) -> Outcome {
    let (config, Some(fleet)) = (&supervisor.config, supervisor.forced_fleet.lock().clone()) else {
        return Ok(());
    };
    let would_serve = |it: Report| {
        matches!(it.stage, Stage::Started | Stage::Led)
            && it.disk.log_end().is_some()
            && !it.is_forced
            && !it.is_failing()
    };
    let ask = Ask::JoinForcedStart(fleet);
    for (member, report) in config.args.members.iter().zip(reports) {
        if member != config.own() && report.is_some_and(would_serve) {
            let answer =
                Link::patient(member.address, &config.credentials).ask::<Outcome>(&ask).await;
            let name = &member.name;
            let Ok(outcome) = answer else {
                let why = format!(
                    "{name} runs, and does not take the order; if it is of an earlier release, upgrade or stop it"
                );
                supervisor.refuse_force_start(&why);
                return Err(why);
            };
            outcome.map_err(|why| format!("waiting for {name} to take the order too: {why}"))?;
        }
    }
    Ok(())
}

/// The file of a forced start that has yet to close the store.
pub(super) fn pending_start(supervisor: &Supervisor) -> Option<PathBuf> {
    let files = [FORCED_ALONE, FORCED].map(|name| supervisor.config.args.dir.join(name));
    files.into_iter().find(|it| it.exists())
}

/// Runs for as long as the supervisor does.
pub(super) async fn tend(supervisor: Arc<Supervisor>) {
    let (mut tenders, mut said) = (Tenders::default(), String::new());
    loop {
        let forced = pending_start(&supervisor);
        let pause = if forced.is_some() { FORCED_POLL } else { IDLE_POLL };
        let status = supervisor.status.borrow().clone().filter(|it| it.is_serving());
        if tenders.address.replace(supervisor.own_address()) != Some(supervisor.own_address()) {
            (tenders.store, tenders.by_prefix) = Default::default();
        }
        if let Some(status) = status.as_ref().filter(|_| !supervisor.is_on_probation()) {
            // A read that meets an outage must not hold up a forced start.
            _ = timeout(READ_TIMEOUT, tenders.make_room(&supervisor, status)).await;
        }
        // A database that is not checked yet must not be copied into a new epoch.
        let leads = |it: &Status| it.is_leader() && !supervisor.is_on_probation();
        if status.as_ref().is_some_and(|it| forced.is_some() || leads(it)) {
            match tenders.round(&supervisor, forced).await.map_err(|error| format!("{error:#}")) {
                Err(error) if error != said => {
                    tracing::warn!("cannot look after the store's epochs: {error}");
                    said = error;
                }
                _ => {}
            }
        } else if status.is_some() && !tenders.prefixes.has_met_epochs() {
            // Now, while no write waits for this member, and not just after its election.
            _ = tenders.list_prefixes(&supervisor).await;
        }
        sleep(pause).await;
    }
}

/// If only another member's log is whole, no put is vouched for, so that this log can still decide a dispute.
async fn read_log(supervisor: Arc<Supervisor>, to: u64) -> Option<LoggedPuts> {
    let (config, log) = (&supervisor.config, supervisor.files.wal());
    if let Ok(Some(puts)) = spawn_blocking(move || Wal::all_puts_up_to(log, to)).await {
        return Some(puts);
    }
    let others = config.args.members.iter().enumerate().filter(|it| it.0 != config.me);
    let links = Vec::from_iter(others.map(|it| Link::patient(it.1.address, &config.credentials)));
    let answers = join_all(links.iter().map(|link| link.ask::<bool>(&Ask::IsLogWhole))).await;
    answers.into_iter().flatten().any(|is_whole| is_whole).then(LoggedPuts::default)
}

#[derive(Default)]
struct Tenders {
    /// Where etcd took clients when these were connected.
    address: Option<SocketAddr>,
    store: Option<Store>,
    prefixes: Prefixes,
    by_prefix: BTreeMap<String, Tender>,
}

async fn connect(own: &Supervisor, store_prefix: &str) -> anyhow::Result<Store> {
    let args = StoreArgs {
        store: vec![own.own_address().to_string()],
        store_credentials: Some(own.config.args.credentials.clone()),
        store_prefix: store_prefix.into(),
    };
    Store::connect(&args).await
}

impl Tenders {
    async fn list_prefixes(&mut self, own: &Supervisor) -> anyhow::Result<Vec<String>> {
        let store = match &self.store {
            Some(store) => store,
            None => self.store.insert(connect(own, "").await?),
        };
        let read = |range| store.client.router.retry(range, Instant::now() + READ_TIMEOUT);
        Ok(self.prefixes.list(read).await?)
    }

    /// The old epoch stays until the new one is whole, and nobody can delete anything from a closed store.
    /// Every member applies its own quota, so each does this.
    async fn make_room(&mut self, own: &Supervisor, status: &Status) -> anyhow::Result<()> {
        let is_tight = status.used_bytes * 5 / 2 > own.config.quota_bytes();
        for prefix in self.list_prefixes(own).await? {
            if self.tender(own, prefix).await?.needs_room(is_tight).await? {
                own.raise_quota(
                    own.config.quota_bytes().max(status.used_bytes) * 3,
                    "a new epoch needs room",
                );
            }
        }
        Ok(())
    }

    async fn tender(&mut self, own: &Supervisor, prefix: String) -> anyhow::Result<&mut Tender> {
        Ok(match self.by_prefix.entry(prefix) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let store = connect(own, entry.key()).await?;
                entry.insert(Tender::new(store))
            }
        })
    }

    async fn round(
        &mut self,
        own: &Arc<Supervisor>,
        forced: Option<PathBuf>,
    ) -> anyhow::Result<()> {
        let listed = forced.as_ref().map(fs::read).transpose()?;
        let listed = listed.and_then(|bytes| serde_json::from_slice::<ForcedFleet>(&bytes).ok());
        let given_at = listed.as_ref().and_then(|it| it.given_at);
        for prefix in self.list_prefixes(own).await? {
            let listed = listed.as_ref().filter(|it| it.prefix.trim_end_matches('/') == prefix);
            let tender = self.tender(own, prefix).await?;
            match &forced {
                Some(_)
                    if let Some(at) = given_at
                        && tender.has_changed_since(at).await? =>
                {
                    tracing::warn!(
                        "the store has gone on to another epoch or fleet, so an earlier `force-start` is not obeyed"
                    );
                }
                Some(file) => {
                    tender.close(file.ends_with(FORCED_ALONE), listed.map(|it| &it.fleet)).await?
                }
                None => {
                    let log_end = || own.report().disk.log_end().map(|it| (it.term, it.index));
                    let (noted, own) = (tender.note(log_end).await, own.clone());
                    tender.tend(Arc::new(move |to| Box::pin(read_log(own.clone(), to)))).await?;
                    noted?
                }
            }
        }
        Ok(forced.map_or(Ok(()), fs::remove_file)?)
    }
}
