//! What this server remembers and the store does not: each port's traffic, and who had which public address.
//!
//! Every API server keeps a ledger of its own, from the hosts' meters and the store's changes. They need no
//! agreement, and the store carries none of it.

mod addresses;
mod assignments;
mod clock;
mod database;
mod periods;
mod usage;

use std::{
    collections::{BTreeSet, HashMap},
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

pub use addresses::Question;
use anyhow::Result;
use jiff::Timestamp;
use meshgate_model::{HostId, HostRole, ObjectRef, TenantId};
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
use uuid::Uuid;

use self::{clock::Reading, database::Database};
use crate::{
    engine::{Effort, Engine, Event, with_effort},
    relays::Links,
};

/// How often the address log notes that it is current.
const HEARTBEAT: Duration = Duration::from_secs(1);

/// How long a question about the present waits for the log to get that far.
const CATCH_UP: Duration = Duration::from_millis(2_500);

/// A new ledger counts an older meter only from its first reading, so it tries for one at once.
const FIRST_TRIES: usize = 10;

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
    started: Instant,
    /// Held during a collection.
    last: Mutex<Option<Collection>>,
}

/// One that has been saved.
struct Collection {
    began: Instant,
    heard: BTreeSet<HostId>,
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
        let ledger = Arc::new(Self {
            engine,
            links,
            usage,
            addresses,
            started: Instant::now(),
            last: Mutex::default(),
        });
        let (sender, views) = mpsc::channel(MAX_QUEUED_VIEWS);
        tasks.spawn(watch_store(ledger.clone(), sender));
        tasks.spawn(ledger.clone().log_addresses(views, args.address_log_days));
        tasks.spawn(ledger.clone().keep_collecting(args.usage_interval_s));
        Ok(ledger)
    }

    pub async fn whois(&self, question: Question) -> Result<Whois> {
        let asked = Instant::now();
        while asked.elapsed() < CATCH_UP
            && !self.addresses.run(move |db| addresses::has_reached(db, question)).await?
        {
            sleep(WRITE_GAP).await;
        }
        self.addresses.run(move |db| addresses::whois(db, question)).await
    }

    /// If the range has not ended, the hosts are asked first.
    pub async fn usage(&self, range: Range, selection: Selection) -> Result<Usage> {
        if range.to > Timestamp::now() {
            self.collect().await?;
        }
        let (from, to) = (range.from.to_string(), format!("{:.0}", range.to.min(Timestamp::now())));
        self.usage
            .run(move |db| {
                let counted_since = format!("{:.0}", usage::counted_since(db)?);
                Ok(Usage {
                    from,
                    to,
                    counted_since,
                    silent_hosts: usage::silent_hosts(db, &range)?,
                    rows: usage::report(db, &range, &selection)?,
                })
            })
            .await
    }

    async fn keep_collecting(self: Arc<Self>, interval_s: u16) -> Result<()> {
        // This makes the file, and so begins the count.
        let since = self.usage.run(usage::counted_since).await;
        if since
            .as_ref()
            .is_ok_and(|&it| it + self.started.elapsed() + HEARTBEAT >= Timestamp::now())
        {
            self.engine.view_when(|_| true).await;
            for _ in 0..FIRST_TRIES {
                sleep(HEARTBEAT).await;
                self.note(self.collect().await);
                if self.last.lock().await.as_ref().is_some_and(|it| !it.heard.is_empty()) {
                    break;
                }
            }
        }
        self.note(since.map(drop));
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
        let (began, at) = (Instant::now(), self.clocks());
        let hosts = || view.hosts().filter(|(_, host)| host.role == HostRole::Host);
        let (known, others): (Vec<_>, _) = hosts()
            .map(|(id, _)| id)
            .partition(|id| last.as_ref().is_some_and(|it| it.heard.contains(id)));
        // Hosts answer up to a survey's length later, and count whole seconds.
        let idle_s = last.as_ref().map(|it| it.began.elapsed().as_secs() + 600);
        let mut answers = self.links.survey(known, &Query::Meters { idle_s }).await;
        answers.extend(self.links.survey(others, &Query::Meters { idle_s: None }).await);
        let (mut heard, mut meters, took) = (BTreeSet::new(), Vec::new(), began.elapsed());
        for (host, answer) in answers {
            if let Some(Answer::Meters { meters: more }) = answer {
                heard.insert(host);
                meters.extend(more);
            }
        }
        let silences = Vec::from_iter(
            hosts().map(|(id, host)| (id, (!heard.contains(&id)).then(|| host.name.clone()))),
        );
        self.engine.metrics.usage_silent_hosts.set((silences.len() - heard.len()) as i64);
        let before = at.time_of_day - (began - last.as_ref().map_or(self.started, |it| it.began));

        let view = self.engine.latest().unwrap_or(view);
        let mut payers = HashMap::new();
        with_effort(Effort::Heavy, || {
            for meter in &mut meters {
                meter.port = view.locate(meter.port).map_or(meter.port, |it| view.uuid(it));
                payers.extend(meter.payer.map(|it| (meter.port, TenantId(it))));
            }
        });
        let save = move |db: &_| {
            usage::add(db, meters, at, took)?;
            usage::note_silences(db, &silences, (before, at.time_of_day))?;
            usage::ports_of_nobody(db)
        };
        let ports = self.usage.run(save).await?;
        self.find_projects(ports, view, payers).await?;
        *last = Some(Collection { began, heard });
        Ok(())
    }

    /// A port that nothing here knows yet is looked for again after each reading.
    async fn find_projects(
        &self,
        ports: Vec<Uuid>,
        view: Arc<View>,
        payers: HashMap<Uuid, TenantId>,
    ) -> Result<()> {
        let find = move |db: &_| {
            let (mut projects, mut unknown) = (HashMap::new(), Vec::new());
            for port in ports {
                let of_payer = || Some(view.tenant(*payers.get(&port)?)?.head().project.as_str());
                match project_of(&view, port).or_else(of_payer) {
                    Some(project) => _ = projects.insert(port, project.to_owned()),
                    None => unknown.push(port),
                }
            }
            projects.extend(addresses::projects_of_deleted(db, unknown)?);
            Ok(projects)
        };
        let projects = self.addresses.run(find).await?;
        self.usage.run(move |db| usage::set_projects(db, projects)).await
    }

    fn clocks(&self) -> Reading {
        Reading { time_of_day: Timestamp::now(), uptime: self.started.elapsed() }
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
pub fn project_of(view: &View, resource: Uuid) -> Option<&str> {
    let ObjectRef { tenant, id } = view.locate(resource)?;
    view.tenant(tenant).filter(|it| it.resource(id).is_some()).map(|it| it.project_of(id))
}

/// Passes on every view that has a change, and the latest once a second.
async fn watch_store(ledger: Arc<Ledger>, views: mpsc::Sender<addresses::Sample>) -> Result<()> {
    let engine = &ledger.engine;
    let (mut view, mut heartbeats) = (engine.view_when(|_| true).await, interval(HEARTBEAT));
    loop {
        let stale = tokio::select! {
            _ = engine.view_when(|it| it.revision() != view.revision()) => None,
            _ = heartbeats.tick() => {
                let (asker, report) = oneshot::channel();
                _ = engine.events.send(Event::Report(asker)).await;
                report.await.ok().and_then(|it| it.store_stale)
            }
        };
        view = engine.latest().unwrap_or(view);
        // Gateways do not follow a store that has lost its history.
        if view.is_open() && !view.is_blank() && engine.why_unreadable().is_none() {
            _ = views
                .send(addresses::Sample { view: view.clone(), clocks: ledger.clocks(), stale })
                .await;
        }
    }
}
