//! What this server remembers and the store does not: each port's traffic, and who had which public address.
//!
//! Every API server keeps a ledger of its own, from the hosts' meters and the store's changes. They need no
//! agreement, and the store carries none of it.

mod addresses;
mod assignments;
mod database;
mod periods;
mod usage;

use std::{
    collections::BTreeSet,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

pub use addresses::Question;
use anyhow::Result;
use jiff::Timestamp;
use meshgate_model::{HostId, HostRole, ObjectRef};
use meshgate_wire::{
    admin::{Answer, Query},
    ledger::{Usage, Whois},
};
use meshgate_writer::View;
pub use periods::Range;
use tokio::{
    sync::{Mutex, mpsc, oneshot},
    task::JoinSet,
    time::{interval, sleep},
};
pub use usage::{Grouping, Selection};

use self::database::Database;
use crate::{
    engine::{Effort, Engine, Event, with_effort},
    relays::Links,
};

/// How often the address log notes that it is current.
const HEARTBEAT: Duration = Duration::from_secs(1);

/// A server whose copy of the store was confirmed longer ago may be missing changes.
const MAX_STALE: Duration = Duration::from_secs(3);

/// While this many views wait for the disk, later changes are merged.
const MAX_QUEUED_VIEWS: usize = 1_024;
const WRITE_GAP: Duration = Duration::from_millis(50);

/// The flags of the ledger.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Ledger")]
pub struct LedgerArgs {
    /// How often to read the hosts' counts of traffic. A host that loses power loses those since the last time
    #[arg(long, value_name = "S", default_value_t = 300, value_parser = clap::value_parser!(u16).range(5..=3_600))]
    pub usage_interval_s: u16,
    /// How long to remember who had a public address
    #[arg(long, value_name = "DAYS", default_value_t = 180, value_parser = clap::value_parser!(u16).range(1..))]
    pub address_log_days: u16,
    /// Each of its two files stops growing at this size, because it may share its disk with the store
    #[arg(long, value_name = "GIB", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=4_096))]
    pub ledger_file_gib: u16,
}

pub struct Ledger {
    engine: Arc<Engine>,
    links: Arc<Links>,
    usage: Database,
    addresses: Database,
    /// Held during a collection.
    last: Mutex<Option<Collection>>,
}

/// One that has been saved.
struct Collection {
    began: Instant,
    heard: BTreeSet<HostId>,
    silent: Vec<String>,
}

impl Ledger {
    pub fn start(
        (dir, args): (&Path, &LedgerArgs),
        engine: Arc<Engine>,
        links: Arc<Links>,
        tasks: &mut JoinSet<Result<()>>,
    ) -> Result<Arc<Self>> {
        let usage = Database::start(dir.join("usage.sqlite"), usage::SCHEMA, args.ledger_file_gib)?;
        let addresses =
            Database::start(dir.join("addresses.sqlite"), addresses::SCHEMA, args.ledger_file_gib)?;
        let ledger = Arc::new(Self { engine, links, usage, addresses, last: Mutex::default() });
        let (sender, views) = mpsc::channel(MAX_QUEUED_VIEWS);
        tasks.spawn(watch_store(ledger.engine.clone(), sender));
        tasks.spawn(ledger.clone().log_addresses(views, args.address_log_days));
        tasks.spawn(ledger.clone().keep_collecting(args.usage_interval_s));
        Ok(ledger)
    }

    pub async fn whois(&self, question: Question) -> Result<Whois> {
        self.addresses.run(move |db| addresses::whois(db, question)).await
    }

    /// If the range has not ended, the hosts are asked first.
    pub async fn usage(&self, range: Range, selection: Selection) -> Result<Usage> {
        if range.to > Timestamp::now() {
            self.collect().await?;
        }
        let silent_hosts =
            self.last.lock().await.as_ref().map(|it| it.silent.clone()).unwrap_or_default();
        let (from, to) = (range.from.to_string(), format!("{:.0}", range.to.min(Timestamp::now())));
        self.usage
            .run(move |db| {
                let counted_since =
                    format!("{:.0}", Timestamp::from_millisecond(usage::began_ms(db)?)?);
                Ok(Usage {
                    from,
                    to,
                    counted_since,
                    silent_hosts,
                    rows: usage::report(db, &range, &selection)?,
                })
            })
            .await
    }

    async fn keep_collecting(self: Arc<Self>, interval_s: u16) -> Result<()> {
        // This makes the file, and so begins the count.
        self.note(self.usage.run(|_| Ok(())).await);
        let period = 1_000 * i64::from(interval_s);
        loop {
            // Just before the hour, so that traffic counts for the hour that it belongs to.
            let wait = period - (Timestamp::now().as_millisecond() + 2_000).rem_euclid(period);
            sleep(Duration::from_millis(wait as u64)).await;
            self.note(self.collect().await);
        }
    }

    async fn collect(&self) -> Result<()> {
        let (asked, mut last) = (Instant::now(), self.last.lock().await);
        if last.as_ref().is_some_and(|it| it.began >= asked) {
            return Ok(());
        }
        let Some(view) = self.engine.latest() else {
            anyhow::bail!("this server has yet to read the store")
        };
        let (began, at) = (Instant::now(), Timestamp::now());
        let hosts = || view.hosts().filter(|(_, host)| host.role == HostRole::Host);
        let (known, others): (Vec<_>, _) = hosts()
            .map(|(id, _)| id)
            .partition(|id| last.as_ref().is_some_and(|it| it.heard.contains(id)));
        // Hosts answer up to a survey's length later, and count whole seconds.
        let idle_s = last.as_ref().map(|it| it.began.elapsed().as_secs() + 600);
        let mut answers = self.links.survey(known, &Query::Meters { idle_s }).await;
        answers.extend(self.links.survey(others, &Query::Meters { idle_s: None }).await);
        let (mut heard, mut meters, read_by) = (BTreeSet::new(), Vec::new(), Timestamp::now());
        for (host, answer) in answers {
            if let Some(Answer::Meters { meters: more }) = answer {
                heard.insert(host);
                meters.extend(more);
            }
        }
        let silent =
            Vec::from_iter(hosts().filter(|it| !heard.contains(&it.0)).map(|it| it.1.name.clone()));

        let view = self.engine.latest().unwrap_or(view);
        for meter in &mut meters {
            meter.port = view.locate(meter.port).map_or(meter.port, |it| view.uuid(it));
        }
        let is_gone = |port: &uuid::Uuid| project_of(&view, *port).is_none();
        let gone = with_effort(Effort::Heavy, || {
            Vec::from_iter(meters.iter().map(|it| it.port).filter(is_gone))
        });
        let deleted =
            self.addresses.run(move |db| addresses::projects_of_deleted(db, gone)).await?;
        self.usage
            .run(move |db| {
                let project = |port| {
                    let own = || {
                        let tenant = view.tenant(ObjectRef::from_uuid(port)?.tenant)?;
                        (!tenant.has_ties()).then_some(tenant.head().project.as_str())
                    };
                    project_of(&view, port).or(deleted.get(&port).map(String::as_str)).or_else(own)
                };
                usage::add(db, meters, (at, read_by), project)
            })
            .await?;
        self.engine.metrics.usage_silent_hosts.set(silent.len() as i64);
        *last = Some(Collection { began, heard, silent });
        Ok(())
    }

    async fn log_addresses(
        self: Arc<Self>,
        mut views: mpsc::Receiver<addresses::Sample>,
        days: u16,
    ) -> Result<()> {
        let mut logged = None;
        loop {
            let mut samples = Vec::new();
            views.recv_many(&mut samples, MAX_QUEUED_VIEWS).await;
            let (earlier, latest) = (logged.take(), samples.last().map(|it| it.view.clone()));
            if self.note(
                self.addresses.run(move |db| addresses::log(db, earlier, samples, days)).await,
            ) {
                logged = latest;
            }
            sleep(if logged.is_some() { WRITE_GAP } else { 10 * HEARTBEAT }).await;
        }
    }

    fn note(&self, result: Result<()>) -> bool {
        let Err(error) = result else { return true };
        self.engine.metrics.ledger_failures.inc();
        tracing::error!("the ledger is not being kept: {error:#}");
        false
    }
}

/// The project of a resource that exists.
pub fn project_of(view: &View, resource: uuid::Uuid) -> Option<&str> {
    let ObjectRef { tenant, id } = view.locate(resource)?;
    view.tenant(tenant).filter(|it| it.resource(id).is_some()).map(|it| it.project_of(id))
}

/// Passes on every view that has a change, and the latest once a second.
async fn watch_store(engine: Arc<Engine>, views: mpsc::Sender<addresses::Sample>) -> Result<()> {
    let (mut view, mut heartbeats) = (engine.view_when(|_| true).await, interval(HEARTBEAT));
    loop {
        let is_current = tokio::select! {
            _ = engine.view_when(|it| it.revision() != view.revision()) => false,
            _ = heartbeats.tick() => {
                let (asker, report) = oneshot::channel();
                _ = engine.events.send(Event::Report(asker)).await;
                report.await.is_ok_and(|it| it.store_stale.is_some_and(|stale| stale < MAX_STALE))
            }
        };
        view = engine.latest().unwrap_or(view);
        // Gateways do not follow a store that has lost its history.
        if view.is_open() && !view.is_blank() && engine.why_unreadable().is_none() {
            _ = views
                .send(addresses::Sample { view: view.clone(), at: Timestamp::now(), is_current })
                .await;
        }
    }
}
