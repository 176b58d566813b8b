//! The supervisor: runs one etcd member, and never on a disk that may be old or empty.
//!
//! A disk that the [`guard`] proves current starts at once. Any other waits in [`admission`]
//! until [`decision`] lets it start or has it [`rejoin`]. While etcd runs, [`monitor`] and
//! [`maintenance`] look after it, [`election`] replaces a leader that has failed, and [`quorum`]
//! notes which members are out of touch.

mod access;
mod admission;
mod config;
mod data;
mod decision;
mod election;
mod epochs;
mod force_start;
mod guard;
mod maintenance;
mod metrics;
mod monitor;
mod peers;
mod process;
mod quorum;
mod rejoin;
mod state;
mod wal;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::net::TcpListener;
use tokio::process::Child;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};

pub use self::config::{Args, Member};
use self::config::{Config, supervisor_address};
use self::data::DataDir;
use self::decision::Stage;
pub use self::force_start::{ForceStartArgs, force_start};
use self::guard::RollbackGuard;
use self::process::Launch;
use self::state::{ForceStart, Supervisor};

const WITNESS_INTERVAL: Duration = Duration::from_millis(50);
/// This many short runs in a row make the disk count as unverified.
const MAX_SHORT_RUNS: u32 = 2;
const SHORT_RUN: Duration = Duration::from_secs(30);
const RESTART_PAUSE: Duration = Duration::from_millis(100);

/// Runs a member until SIGTERM or SIGINT.
pub async fn run(args: Args) -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut runner = EtcdRunner::open(Config::new(args)?).await?;
    let result = tokio::select! {
        Err(error) = runner.supervise() => Err(error),
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    };
    runner.stop().await;
    result
}

struct EtcdRunner {
    supervisor: Arc<Supervisor>,
    guard: RollbackGuard,
    etcd: Option<Child>,
}

impl EtcdRunner {
    async fn open(config: Config) -> anyhow::Result<Self> {
        let args = &config.args;
        let mut data = DataDir::open(&args.dir).await?;
        let guard = RollbackGuard::open(&args.runtime_dir, &args.name, &args.dir)?;
        process::preflight(&config)?;
        let address = supervisor_address(config.listen());
        let listener = TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;

        data.inspect();
        // A member that will start without asking must never be reported as waiting.
        let is_proved = guard.proves(&data) && !data.is_promoting();
        let stage = if is_proved { Stage::Started } else { Stage::Waiting };
        let supervisor = Arc::new(Supervisor::new(config, data, stage));
        supervisor.metrics.quota_bytes.set(supervisor.config.quota_bytes().cast_signed());
        supervisor
            .config
            .args
            .metrics
            .serve(supervisor.metrics.registry(), supervisor.health.clone())
            .await?;
        tokio::spawn(peers::serve(listener, supervisor.clone()));
        tokio::spawn(epochs::tend(supervisor.clone()));
        Ok(Self { supervisor, guard, etcd: None })
    }

    async fn supervise(&mut self) -> anyhow::Result<Infallible> {
        let mut proved = *self.supervisor.stage.lock() == Stage::Started;
        let mut short_runs = 0;
        loop {
            let launch = match *self.supervisor.forced.borrow() {
                Some(ForceStart::Alone) if proved => Some(Launch::Alone),
                _ => proved.then_some(Launch::Resume),
            };
            let launch = match launch {
                Some(launch) => launch,
                None => self.admit(short_runs >= MAX_SHORT_RUNS).await?,
            };
            let started_at = Instant::now();
            let gave_up = self.run_etcd(&launch).await?;
            short_runs =
                if gave_up && started_at.elapsed() < SHORT_RUN { short_runs + 1 } else { 0 };
            sleep(RESTART_PAUSE).await;
            let mut data = self.supervisor.data.lock();
            data.reread();
            data.inspect();
            proved =
                short_runs < MAX_SHORT_RUNS && self.guard.proves(&data) && !data.is_promoting();
        }
    }

    async fn admit(&mut self, failing: bool) -> anyhow::Result<Launch> {
        self.guard.forget().context("cannot write to --runtime-dir")?;
        self.supervisor.metrics.unverified.set(1);
        let launch = admission::admit(&self.supervisor, failing).await;
        self.supervisor.metrics.unverified.set(0);
        Ok(launch)
    }

    /// Returns whether etcd ended by itself, rather than by a signal or an operator's word.
    async fn run_etcd(&mut self, launch: &Launch) -> anyhow::Result<bool> {
        let supervisor = &*self.supervisor;
        tracing::info!("starting etcd {launch}");
        supervisor.set_stage(Stage::Started);
        epochs::note_start(supervisor, launch).context("cannot write to --dir")?;
        supervisor.forced.send_replace(None);
        supervisor.metrics.starts.inc();
        self.guard.reseal(&supervisor.data.lock()).context("cannot write to --dir")?;
        let _ = update_guard(supervisor, &mut self.guard);
        let etcd = process::start(supervisor, launch);
        let etcd = self.etcd.insert(etcd.context("cannot start etcd")?);
        let mut forced = supervisor.forced.subscribe();
        let alone = async { drop(forced.wait_for(|it| *it == Some(ForceStart::Alone)).await) };
        let exit = tokio::select! {
            exit = etcd.wait() => Some(exit?),
            () = alone => None,
            never = keep_guard_current(supervisor, &mut self.guard) => match never {},
            never = monitor::monitor(supervisor) => match never {},
            never = election::watch_leader(supervisor) => match never {},
            never = quorum::track(supervisor) => match never {},
            () = maintenance::maintenance(supervisor) => None,
        };
        self.stop().await;
        Ok(exit
            .inspect(|exit| tracing::warn!("etcd ended ({exit})"))
            .is_some_and(|it| it.code().is_some()))
    }

    async fn stop(&mut self) {
        let Some(mut etcd) = self.etcd.take() else { return };
        self.supervisor.say(Some("etcd is not running".into()));
        self.supervisor.observe(None);
        *self.supervisor.leaderless.lock() = None;
        process::stop(&mut etcd).await;
        let _ = update_guard(&self.supervisor, &mut self.guard);
    }
}

fn update_guard(supervisor: &Supervisor, guard: &mut RollbackGuard) -> std::io::Result<()> {
    let mut data = supervisor.data.lock();
    data.inspect();
    guard.record(&data)
}

async fn keep_guard_current(supervisor: &Supervisor, guard: &mut RollbackGuard) -> Infallible {
    let mut worked = true;
    loop {
        sleep(WITNESS_INTERVAL).await;
        let result = update_guard(supervisor, guard);
        if let (Err(error), true) = (&result, worked) {
            tracing::warn!("cannot write the guard, so the next restart will be slow: {error}");
        }
        worked = result.is_ok();
    }
}
