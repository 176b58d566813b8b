//! What the supervisor's tasks share.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use meshgate_telemetry::Health;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, timeout};

use super::SHORT_RUN;
use super::config::{Config, Member};
use super::data::{DataDir, Files};
use super::decision::{Disk, Position, Report, Stage, are_few};
use super::election::Leaderless;
use super::epochs::pending_start;
use super::give_up::GivenUp;
use super::metrics::Metrics;
use super::peers::{Link, gather};
use super::process::Launch;
use super::reach::Reading;
use super::witnesses::Witnesses;
use crate::backup::{fleet::Fleet, milestone::LogEnd};
use crate::etcd::Connection;
use crate::etcd::membership::{GetStatus, Status};

/// How long a start waits for another member to say how large the store is.
const SIZE_TIMEOUT: Duration = Duration::from_millis(500);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A member works if a read through it has succeeded this recently.
const WORKING_FOR: Duration = Duration::from_secs(3);

/// An operator's override, which applies to one start only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ForceStart {
    /// This disk is current.
    Current,
    /// This disk is all that is left.
    Alone,
}

/// The agents in service, for the epoch that a forced start begins under this `--store-prefix`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ForcedFleet {
    pub prefix: String,
    pub fleet: Fleet,
    /// Where the longest log that the supervisor knew of ended, when it took the order.
    #[serde(default)]
    pub given_at: Option<LogEnd>,
}

/// What the operator is told: that the order was obeyed, or why not.
pub(super) type Outcome = Result<(), String>;

/// The orders whose operators wait for their outcome.
#[derive(Default)]
pub(super) struct Orders(Vec<(ForceStart, oneshot::Sender<Outcome>)>);

impl Orders {
    /// Call it once etcd has been started.
    pub fn answer(self, launch: &Launch) {
        for (order, operator) in self.0 {
            _ = operator.send(match (order, launch) {
                (_, Launch::Alone) | (ForceStart::Current, Launch::Resume) => Ok(()),
                _ => Err(format!("it was already starting {launch}")),
            });
        }
    }
}

pub(super) struct Supervisor {
    pub config: Config,
    /// One for each member, in their order.
    pub links: Vec<Link>,
    pub data: Mutex<DataDir>,
    pub files: Files,
    pub stage: Mutex<Stage>,
    /// The latest of `orders`, and changed under their lock.
    pub forced: watch::Sender<Option<ForceStart>>,
    orders: Mutex<Orders>,
    /// What came with the latest order.
    pub forced_fleet: Mutex<Option<ForcedFleet>>,
    pub given_up: Mutex<GivenUp>,
    /// The highest note of this member having been given up that it has seen, until it serves.
    pub returns_from: Mutex<Option<Position>>,
    pub witnesses: Mutex<Witnesses>,
    pub reading: Mutex<Reading>,
    /// When etcd last exited, if [it keeps doing so](Report::keeps_exiting).
    pub failed_at: Mutex<Option<Instant>>,
    /// What etcd last said of itself, if it answers.
    pub status: watch::Sender<Option<Status>>,
    /// Set while this member would vote for a new leader at once.
    pub leaderless: Mutex<Option<Leaderless>>,
    pub trials: Mutex<super::handover::Trials>,
    /// Where etcd takes clients while it is on probation.
    pub private_address: Mutex<Option<SocketAddr>>,
    /// When a linearizable read through this etcd last succeeded.
    pub worked_at: Mutex<Option<Instant>>,
    /// Its database differs from another's, and nobody can tell which is right.
    pub is_disputed: Mutex<bool>,
    /// Whether the latest etcd has said that its file system is full.
    pub lacks_room: Mutex<Arc<AtomicBool>>,
    /// Another member asks that etcd be stopped for a moment.
    pub stand_back: Notify,
    pub metrics: Metrics,
    pub health: Health,
    said: Mutex<Option<String>>,
    raised_quota: OnceLock<u64>,
    /// Above the database's file, which etcd compares with its quota. A new epoch leaves that large and half empty.
    least_quota: AtomicU64,
}

fn with_headroom(file_bytes: u64) -> u64 {
    file_bytes + file_bytes / 8
}

impl Supervisor {
    pub fn new(config: Config, data: DataDir, stage: Stage) -> Self {
        let link = |member: &Member| Link::new(member.address, &config.credentials);
        let file = std::fs::metadata(data.files.database()).map_or(0, |it| it.len());
        Self {
            least_quota: config.quota_bytes().max(with_headroom(file)).into(),
            links: config.args.members.iter().map(link).collect(),
            config,
            files: data.files.clone(),
            data: Mutex::new(data),
            stage: Mutex::new(stage),
            forced: watch::Sender::new(None),
            orders: Mutex::default(),
            forced_fleet: Mutex::default(),
            given_up: Mutex::default(),
            returns_from: Mutex::default(),
            witnesses: Mutex::default(),
            reading: Mutex::default(),
            failed_at: Mutex::default(),
            status: watch::Sender::new(None),
            leaderless: Mutex::default(),
            trials: Mutex::default(),
            private_address: Mutex::default(),
            worked_at: Mutex::default(),
            is_disputed: Mutex::default(),
            lacks_room: Mutex::default(),
            stand_back: Notify::new(),
            metrics: Metrics::default(),
            health: Health::default(),
            said: Mutex::default(),
            raised_quota: OnceLock::new(),
        }
    }

    /// The quota that etcd is started with.
    pub fn quota_bytes(&self) -> u64 {
        self.least_quota.load(Ordering::Relaxed).max(self.raised_quota.get().copied().unwrap_or(0))
    }

    /// Before etcd starts. It may have missed a new epoch, and would stop the writes of all once it leads.
    pub async fn make_room_for_others_database(&self) {
        let others = (0..self.links.len()).filter(|&it| it != self.config.me);
        let ask = async |it| anyhow::Ok(self.connect_other(it).await?.call(GetStatus {}).await?);
        let answers = FuturesUnordered::from_iter(others.map(ask));
        let mut answers = answers.filter_map(|it| std::future::ready(it.ok()));
        if let Ok(Some(status)) = timeout(SIZE_TIMEOUT, answers.next()).await {
            self.least_quota.fetch_max(with_headroom(status.size_bytes), Ordering::Relaxed);
        }
    }

    /// Only once, so that whatever ignores the API servers' limits cannot go on to fill the disk.
    pub fn raise_quota(&self, bytes: u64, why: &str) {
        if self.raised_quota.set(bytes).is_ok() {
            tracing::warn!(
                mib = bytes >> 20,
                "{why}; raising the quota until this supervisor ends"
            );
        }
    }

    /// The log is read now: others must not take a running member for less advanced than it is.
    pub fn report(&self) -> Report {
        let (stage, is_on_probation) = (*self.stage.lock(), self.is_on_probation());
        let keeps_exiting = self.failed_at.lock().is_some_and(|at| at.elapsed() < SHORT_RUN);
        let mut data = self.data.lock();
        let (is_promoting, token) = (data.is_promoting(), data.token());
        let has_few_voters = data.has_few_voters();
        let (disk, went_on) = (data.inspect(), data.went_on());
        Report {
            stage,
            disk,
            is_on_probation,
            is_promoting,
            has_few_voters,
            token,
            keeps_exiting,
            went_on,
            has_short_log: data.has_short_log(),
            is_forced: pending_start(self).is_some(),
        }
    }

    /// Notes on the disk whether a store with so many voters has too few.
    pub fn note_voters(&self, voters: usize) -> std::io::Result<()> {
        self.data.lock().set_few_voters(are_few(voters, self.config.args.members.len()))
    }

    pub fn is_on_probation(&self) -> bool {
        self.private_address.lock().is_some()
    }

    pub fn is_working(&self) -> bool {
        self.worked_at.lock().is_some_and(|at| at.elapsed() < WORKING_FOR)
    }

    pub fn observe(&self, status: Option<&Status>) {
        self.metrics.observe(status);
        self.status.send_replace(status.cloned());
    }

    pub fn set_stage(&self, stage: Stage) {
        *self.stage.lock() = stage;
    }

    /// Returns once the order has been obeyed or dropped.
    pub async fn force_start(&self, force_start: ForceStart, fleet: &ForcedFleet) -> Outcome {
        let ends = gather(self).await.into_iter().flatten().filter_map(|it| it.disk.log_end());
        let given_at = ends.max().map(|it| (it.term, it.index));
        let Report { stage, disk, .. } = self.report();
        let must_start_alone = self.data.lock().must_start_alone();
        match (stage, disk, force_start) {
            (Stage::Led, ..) => Err("it is already running under a leader".into()),
            (Stage::Started, _, ForceStart::Current) => {
                Err("it is running already; name a member that waits".into())
            }
            (.., ForceStart::Current) if must_start_alone => {
                Err("a forced start was interrupted; run it with --alone again".into())
            }
            (_, Disk::Voter(_), _) => {
                tracing::warn!(?force_start, "an operator forced this member to start");
                *self.forced_fleet.lock() = Some(ForcedFleet { given_at, ..fleet.clone() });
                self.obey(force_start).await
            }
            _ => Err("it has no usable log; name a member that has one".into()),
        }
    }

    /// Restarts etcd under the order that another member was given.
    pub async fn join_forced_start(&self, fleet: &ForcedFleet) -> Outcome {
        if *self.stage.lock() == Stage::Waiting {
            return Err("it has stopped".into());
        }
        tracing::warn!(
            "an operator forced another member to start, so this one ends the epoch too"
        );
        *self.forced_fleet.lock() = Some(fleet.clone());
        self.obey(ForceStart::Current).await
    }

    async fn obey(&self, order: ForceStart) -> Outcome {
        let (operator, outcome) = oneshot::channel();
        {
            let mut orders = self.orders.lock();
            orders.0.push((order, operator));
            self.forced.send_replace(Some(order));
        }
        outcome.await.unwrap_or(Err("its supervisor is ending".into()))
    }

    pub fn take_orders(&self) -> Orders {
        let mut orders = self.orders.lock();
        self.forced.send_replace(None);
        std::mem::take(&mut orders)
    }

    /// Call it on finding that the others have a majority. They may save writes that this disk lacks.
    pub fn drop_force_start(&self) {
        self.refuse_force_start("the other members have a majority");
    }

    pub fn refuse_force_start(&self, reason: &str) {
        for (_, operator) in self.take_orders().0 {
            _ = operator.send(Err(reason.into()));
            tracing::warn!("{reason}, so `force-start` is not obeyed");
        }
    }

    /// Says, in the log and at `/healthz`, what the member waits for; or that it serves.
    pub fn say(&self, waiting_for: Option<String>) {
        let mut said = self.said.lock();
        match &waiting_for {
            _ if *said == waiting_for => return,
            Some(reason) => {
                tracing::info!("{reason}");
                self.health.set_waiting(reason);
            }
            None => {
                tracing::info!("serving");
                self.health.set_ready();
            }
        }
        *said = waiting_for;
    }

    pub fn waits_for(&self) -> String {
        self.said.lock().clone().unwrap_or("it is starting".into())
    }

    /// Where this member's etcd takes clients now.
    pub fn own_address(&self) -> SocketAddr {
        self.private_address.lock().unwrap_or(self.config.local())
    }

    pub async fn connect_own(&self) -> anyhow::Result<Connection> {
        self.connect(self.own_address()).await
    }

    /// To another member's etcd; through its supervisor if it is on probation.
    pub async fn connect_other(&self, member: usize) -> anyhow::Result<Connection> {
        let address = self.config.args.members[member].address;
        let connect = async {
            if let Ok(connection) = self.connect(address).await {
                return Ok(connection);
            }
            let (tunnel, tls) =
                (self.links[member].tunnel().await?, self.config.credentials.client_config());
            Ok(Connection::open_over(tunnel, &address.to_string(), &Some(tls)).await?)
        };
        timeout(CONNECT_TIMEOUT, connect).await?
    }

    pub async fn connect(&self, member: SocketAddr) -> anyhow::Result<Connection> {
        let tls = Some(self.config.credentials.client_config());
        Ok(timeout(CONNECT_TIMEOUT, Connection::open(&member.to_string(), &tls)).await??)
    }
}
