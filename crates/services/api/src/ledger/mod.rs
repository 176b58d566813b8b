//! What this server remembers and the store does not: each port's traffic, and who had which public address.
//!
//! Every API server keeps a ledger of its own, from the hosts' meters and the store's changes. They need no
//! agreement, and the store carries none of it.

mod addresses;
mod archive;
mod assignments;
mod clock;
mod coverage;
mod database;
mod feeder;
mod gaps;
mod lingering;
mod periods;
mod room;
mod usage;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

pub use addresses::Question;
use anyhow::Result;
pub use feeder::Feeder;
use jiff::Timestamp;
use meshgate_model::{HostId, HostRole, ObjectRef, TenantId};
use meshgate_wire::{
    admin::{Answer, Query},
    ledger::{Usage, Whois},
};
use meshgate_writer::View;
pub use periods::Range;
use tokio::{
    sync::{Mutex, mpsc},
    task::JoinSet,
    time::sleep,
};
pub use usage::{Grouping, Selection};
use uuid::Uuid;

use self::{clock::Reading, database::Database, gaps::Enrolment};
use crate::{
    engine::{Effort, Engine, Event, with_effort},
    relays::Links,
};

/// How often to look for hosts that have come or gone.
const FLEET_GAP: Duration = Duration::from_secs(1);
const RETRY_TIME: Duration = Duration::from_secs(10);

/// How long a question about the present waits for the log to get that far.
const CATCH_UP: Duration = Duration::from_millis(2_500);

/// While this many views wait for the disk, later changes leave a gap.
const MAX_QUEUED_VIEWS: usize = 1_024;
const WRITE_GAP: Duration = Duration::from_millis(50);

/// The flags of the ledger.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Ledger")]
pub struct LedgerArgs {
    /// How often to read the hosts' counts of traffic
    #[arg(long, value_name = "S", default_value_t = 300, value_parser = clap::value_parser!(u16).range(5..=3_600))]
    pub usage_interval_s: u16,
    /// How long to remember who had a public address
    #[arg(long, value_name = "DAYS", default_value_t = 180, value_parser = clap::value_parser!(u16).range(1..))]
    pub address_log_days: u16,
    /// Each of its two files stops growing at this size, because it may share its disk with the store. The address log then forgets its oldest days
    #[arg(long, value_name = "GIB", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=4_096))]
    pub ledger_file_gib: u16,
}

pub struct Ledger {
    engine: Arc<Engine>,
    links: Arc<Links>,
    usage: Database,
    addresses: Database,
    started: Instant,
    interval_s: u16,
    /// What an operator must be told, while the address log lacks room for its days.
    shortage: parking_lot::Mutex<Option<String>>,
    /// Held during a collection.
    collected: Mutex<Collected>,
}

/// What this process has read and saved.
#[derive(Default)]
struct Collected {
    /// When it last began to read all hosts.
    began: Option<Instant>,
    /// Those that have answered since.
    heard: BTreeSet<HostId>,
    /// The names of those that did not answer then.
    unheard: Vec<String>,
    /// Those that have had no device since their last answer.
    idle: BTreeSet<HostId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Whom {
    All,
    /// The connected hosts that have not been heard. Only from its first reading on can a ledger tell what a host has lost.
    Newcomers,
}

impl Ledger {
    pub fn start(
        (dir, args): (&Path, &LedgerArgs),
        engine: Arc<Engine>,
        links: Arc<Links>,
        tasks: &mut JoinSet<Result<()>>,
    ) -> Result<Arc<Self>> {
        let usage = Database::start(dir.join("usage.sqlite"), usage::SCHEMA, args.ledger_file_gib)?;
        let addresses = Database::start(
            dir.join("addresses.sqlite"),
            &addresses::schema(),
            args.ledger_file_gib,
        )?;
        let ledger = Arc::new(Self {
            engine,
            links,
            usage,
            addresses,
            started: Instant::now(),
            interval_s: args.usage_interval_s,
            shortage: Default::default(),
            collected: Mutex::default(),
        });
        tasks.spawn(ledger.clone().log_addresses(args.address_log_days));
        tasks.spawn(ledger.clone().keep_room(args.clone()));
        tasks.spawn(ledger.clone().keep_collecting());
        tasks.spawn(ledger.clone().watch_fleet());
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
            self.collect(Whom::All).await?;
        }
        // This waits for a reading under way, which counts for the period in which it began.
        let unheard_now = Some(self.collected.lock().await.unheard.clone());
        let (from, to) = (range.from.to_string(), format!("{:.0}", range.to.min(Timestamp::now())));
        self.usage
            .run(move |db| {
                let counted_since = format!("{:.0}", usage::counted_since(db)?);
                Ok(Usage {
                    from,
                    to,
                    counted_since,
                    silent_hosts: usage::silent_hosts(db, &range)?,
                    unheard_now,
                    gaps: gaps::of(db, &range)?,
                    rows: usage::report(db, &range, &selection)?,
                })
            })
            .await
    }

    async fn keep_collecting(self: Arc<Self>) -> Result<()> {
        // This makes the file, and so begins the count.
        self.note(self.usage.run(usage::counted_since).await.map(drop));
        let period = 1_000 * i64::from(self.interval_s);
        loop {
            let wait = period
                - (Timestamp::now().as_millisecond() + 1_000 * gaps::LEAD_S).rem_euclid(period);
            sleep(Duration::from_millis(wait as u64)).await;
            self.note(self.collect(Whom::All).await);
        }
    }

    async fn watch_fleet(self: Arc<Self>) -> Result<()> {
        let mut noted = None;
        loop {
            let view = self.engine.view_when(|_| true).await;
            let fleet = Some(view.version(TenantId::FLEET));
            if fleet != noted && self.note(self.note_retirements(view).await) {
                noted = fleet;
            }
            let is_kept = self.note(self.collect(Whom::Newcomers).await) && fleet == noted;
            sleep(if is_kept { FLEET_GAP } else { RETRY_TIME }).await;
        }
    }

    async fn note_retirements(&self, view: Arc<View>) -> Result<()> {
        let collected = self.collected.lock().await;
        let (view, idle) = (self.engine.latest().unwrap_or(view), collected.idle.clone());
        let enrolled = BTreeSet::from_iter(view.hosts().map(|it| it.0));
        // One that a store has merely forgotten comes back with its counts.
        let fate = move |host: &Enrolment| match enrolled.contains(&host.id)
            || view.retirements(&host.name) <= host.retirements
        {
            true => gaps::Fate::Enrolled,
            false if idle.contains(&host.id) => gaps::Fate::RetiredIdle,
            false => gaps::Fate::RetiredUnread,
        };
        self.usage.run(|db| gaps::note_retirements(db, fate, Timestamp::now())).await
    }

    async fn collect(&self, whom: Whom) -> Result<()> {
        let (asked, mut last) = (Instant::now(), self.collected.lock().await);
        if last.began >= Some(asked) {
            return Ok(());
        }
        let Some(view) = self.engine.latest() else {
            anyhow::bail!("this server has yet to read the store")
        };
        let has_device = |id| view.devices(id).map(|it| it.iter().next().is_some());
        last.idle.retain(|&id| has_device(id) != Some(true));
        // This is asked every second, and going through the fleet's records takes milliseconds.
        let is_new = |id: HostId| !id.is_gateways() && !last.heard.contains(&id);
        if whom == Whom::Newcomers && !view.present().any(is_new) {
            return Ok(());
        }
        let is_asked = |id| whom == Whom::All || view.is_present(id) && !last.heard.contains(&id);
        let hosts = view.hosts().filter(|(id, host)| host.role == HostRole::Host && is_asked(*id));
        let enrolment =
            |id, name: String| Enrolment { id, retirements: view.retirements(&name), name };
        let hosts = BTreeMap::from_iter(hosts.map(|(id, it)| (id, enrolment(id, it.name.clone()))));
        if hosts.is_empty() && whom == Whom::Newcomers {
            return Ok(());
        }
        let (began, at) = (Instant::now(), self.clocks());
        let (known, others): (Vec<_>, _) = hosts.keys().partition(|id| last.heard.contains(id));
        // Hosts answer up to a survey's length later, and count whole seconds.
        let since_last = began - last.began.unwrap_or(self.started);
        let idle_s = Some(since_last.as_secs() + 600);
        let mut answers = self.links.survey(known, &Query::Meters { idle_s }).await;
        answers.extend(self.links.survey(others, &Query::Meters { idle_s: None }).await);
        let (mut readings, mut meters, took) = (Vec::new(), Vec::new(), began.elapsed());
        let mut places = Vec::new();
        for (host, answer) in answers {
            if let Some(Answer::Meters { meters: more, continuity }) = answer {
                readings.push(gaps::Heard { host: hosts[&host].clone(), continuity });
                places.push(meters.len()..meters.len() + more.len());
                meters.extend(more);
            }
        }
        let heard = BTreeSet::from_iter(readings.iter().map(|it| it.host.id));
        let idle =
            Vec::from_iter(heard.iter().copied().filter(|&id| has_device(id) == Some(false)));
        // A server that is cut off from the store knows neither their names nor their ports.
        let unknown = view.later_hosts().filter(|_| whom == Whom::All);
        let named = hosts
            .into_values()
            .chain(unknown.map(|id| enrolment(id, format!("new host {}", id.0))));
        let silences = Vec::from_iter(named.map(|it| (it.clone(), heard.contains(&it.id))));
        let unheard =
            Vec::from_iter(silences.iter().filter(|it| !it.1).map(|it| it.0.name.clone()));
        if whom == Whom::All {
            self.engine.metrics.usage_silent_hosts.set(unheard.len() as i64);
        }

        let view = self.engine.latest().unwrap_or(view);
        let is_gone = |port: &Uuid| project_of(&view, *port).is_none();
        let gone = with_effort(Effort::Heavy, || {
            meters.iter().map(|it| it.port).filter(is_gone).collect()
        });
        // The other file's failure is reported elsewhere, and must cost no count.
        let shown =
            self.addresses.run(|db| addresses::shown_ids(db, gone)).await.unwrap_or_default();
        let mut payers = HashMap::new();
        with_effort(Effort::Heavy, || {
            for meter in &mut meters {
                let own = view.locate(meter.port).map_or(meter.port, |it| view.uuid(it));
                meter.port = shown.get(&meter.port).copied().unwrap_or(own);
                payers.extend(meter.payer.map(|it| (meter.port, TenantId(it))));
            }
        });
        let (now, interval_s) = (at.time_of_day, self.interval_s);
        let hosts_time =
            median_time(&readings, view.hosts().filter(|it| it.1.role == HostRole::Host).count());
        let save = move |db: &_| {
            for (heard, place) in readings.iter().zip(places) {
                gaps::bound_ages(db, heard, &mut meters[place], now)?;
            }
            let time = usage::add(db, meters, at, took)?;
            if let Some(unix_ms) = hosts_time {
                usage::compare_with_hosts(db, now, unix_ms - now.as_millisecond())?;
            }
            gaps::note_readings(db, &readings, (now, now + took, time), interval_s)?;
            usage::note_silences(db, &silences, (now - since_last, now))?;
            usage::ports_of_nobody(db)
        };
        let ports = self.usage.run(save).await?;
        self.find_projects(ports, view, payers).await?;
        if whom == Whom::All {
            (last.began, last.unheard) = (Some(began), unheard);
            last.heard.clear();
        }
        last.heard.extend(heard);
        last.idle.extend(idle);
        Ok(())
    }

    /// A port that nothing here knows yet is looked for again after each reading.
    async fn find_projects(
        &self,
        ports: Vec<Uuid>,
        view: Arc<View>,
        payers: HashMap<Uuid, TenantId>,
    ) -> Result<()> {
        let (mut projects, mut unknown) = (HashMap::new(), Vec::new());
        with_effort(Effort::Heavy, || {
            for port in ports {
                let of_payer = || view.project_of_tenant(*payers.get(&port)?);
                match project_of(&view, port).or_else(of_payer) {
                    Some(project) => _ = projects.insert(port, project.to_owned()),
                    None => unknown.push(port),
                }
            }
        });
        // That file's failure must hold up no bill either.
        let deleted = self.addresses.run(|db| addresses::projects_of_deleted(db, unknown)).await;
        projects.extend(deleted.unwrap_or_default());
        self.usage.run(move |db| usage::set_projects(db, projects)).await
    }

    fn clocks(&self) -> Reading {
        Reading { time_of_day: Timestamp::now(), uptime: self.started.elapsed() }
    }

    async fn log_addresses(self: Arc<Self>, days: u16) -> Result<()> {
        let (sender, mut views) = mpsc::channel(MAX_QUEUED_VIEWS);
        self.engine.events.send(Event::Feed(Feeder::new(sender))).await?;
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
            sleep(if logged.is_some() { WRITE_GAP } else { RETRY_TIME }).await;
        }
    }

    async fn keep_room(self: Arc<Self>, args: LedgerArgs) -> Result<()> {
        let (gib, wanted) = (args.ledger_file_gib, f64::from(args.address_log_days));
        let work = move |db: &_| {
            let (max_bytes, now) = (u64::from(gib) << 30, Timestamp::now());
            let has_more = addresses::make_room(db, max_bytes, archive::Pace::USUAL, now)?;
            Ok((has_more, room::days(db, max_bytes, now.as_millisecond())?))
        };
        loop {
            let done = self.addresses.run(work).await;
            if let Ok((_, days)) = done {
                self.engine
                    .metrics
                    .address_log_shortfall_seconds
                    .set(((wanted - days) * 86_400.0).ceil().max(0.0) as i64);
                *self.shortage.lock() = (days < wanted).then(|| {
                    format!(
                        "at the last day's rate, this API server's address log has room for {} of its {wanted} \
                         days, and then forgets the oldest: raise --ledger-file-gib from {gib}, or lower \
                         --address-log-days",
                        days.floor()
                    )
                });
            }
            let has_more = matches!(done, Ok((true, _)));
            self.note(done.map(drop));
            sleep(if has_more { WRITE_GAP } else { RETRY_TIME }).await;
        }
    }

    pub fn shortage(&self) -> Option<String> {
        self.shortage.lock().clone()
    }

    fn note(&self, result: Result<()>) -> bool {
        let Err(error) = result else { return true };
        self.engine.metrics.ledger_failures.inc();
        tracing::error!("the ledger is not being kept: {error:#}");
        false
    }
}

/// The time of day in the middle of the hosts', if most of the `enrolled` have told theirs.
fn median_time(readings: &[gaps::Heard], enrolled: usize) -> Option<i64> {
    let told = readings
        .iter()
        .filter_map(|it| Timestamp::from_millisecond(it.continuity.as_ref()?.unix_ms?).ok());
    let mut times = Vec::from_iter(told);
    times.sort_unstable();
    (2 * times.len() > enrolled).then(|| times[times.len() / 2].as_millisecond())
}

/// The project of a resource that exists.
pub fn project_of(view: &View, resource: Uuid) -> Option<&str> {
    let ObjectRef { tenant, id } = view.locate(resource)?;
    view.tenant(tenant).filter(|it| it.resource(id).is_some()).map(|it| it.project_of(id))
}
