//! The keeper: runs one etcd member, and never on a disk that may be old or empty.
//!
//! A disk that the [`witness`] proves current starts at once. Any other waits in [`admission`]
//! until [`decision`] lets it start or has it [`rejoin`]. While etcd runs, [`monitor`] and
//! [`upkeep`] look after it, and [`quorum`] notes which members are out of touch.

mod admission;
mod config;
mod data;
mod decision;
mod metrics;
mod monitor;
mod peers;
mod process;
mod quorum;
mod rejoin;
mod state;
mod upkeep;
mod vouch;
mod wal;
mod witness;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::net::TcpListener;
use tokio::process::Child;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};

pub use self::config::{Args, Member};
use self::config::{Config, keeper_address};
use self::data::DataDir;
use self::decision::Stage;
use self::process::Launch;
use self::state::{Keeper, Vouch};
pub use self::vouch::{VouchArgs, vouch};
use self::witness::Witness;

const WITNESS_INTERVAL: Duration = Duration::from_millis(50);
/// This many short runs in a row put the disk in doubt.
const MAX_SHORT_RUNS: u32 = 2;
const SHORT_RUN: Duration = Duration::from_secs(30);
const RESTART_PAUSE: Duration = Duration::from_millis(100);

/// Runs a member until SIGTERM or SIGINT.
pub async fn run(args: Args) -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut supervisor = Supervisor::open(Config::new(args)?).await?;
    let result = tokio::select! {
        Err(error) = supervisor.supervise() => Err(error),
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    };
    supervisor.stop().await;
    result
}

struct Supervisor {
    keeper: Arc<Keeper>,
    witness: Witness,
    etcd: Option<Child>,
}

impl Supervisor {
    async fn open(config: Config) -> anyhow::Result<Self> {
        let args = &config.args;
        let mut data = DataDir::open(&args.dir).await?;
        let witness = Witness::open(&args.witness_dir, &args.name, &args.dir)?;
        process::preflight(&config)?;
        let address = keeper_address(config.listen());
        let listener = TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;

        data.inspect();
        // A member that will start without asking must never be reported as waiting.
        let stage = if witness.proves(&data) { Stage::Started } else { Stage::Waiting };
        let keeper = Arc::new(Keeper::new(config, data, stage));
        keeper.metrics.quota_bytes.set(keeper.config.quota_bytes().cast_signed());
        keeper.config.args.metrics.serve(keeper.metrics.registry(), keeper.health.clone()).await?;
        tokio::spawn(peers::serve(listener, keeper.clone()));
        Ok(Self { keeper, witness, etcd: None })
    }

    async fn supervise(&mut self) -> anyhow::Result<Infallible> {
        let mut proved = *self.keeper.stage.lock() == Stage::Started;
        let mut short_runs = 0;
        loop {
            let launch = match *self.keeper.vouched.borrow() {
                Some(Vouch::Alone) if proved => Some(Launch::Alone),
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
            let mut data = self.keeper.data.lock();
            data.reread();
            data.inspect();
            proved = short_runs < MAX_SHORT_RUNS && self.witness.proves(&data);
        }
    }

    async fn admit(&mut self, failing: bool) -> anyhow::Result<Launch> {
        self.witness.forget().context("cannot write to --witness-dir")?;
        self.keeper.metrics.in_doubt.set(1);
        let launch = admission::admit(&self.keeper, failing).await;
        self.keeper.metrics.in_doubt.set(0);
        Ok(launch)
    }

    /// Returns whether etcd ended by itself, rather than by a signal or an operator's word.
    async fn run_etcd(&mut self, launch: &Launch) -> anyhow::Result<bool> {
        let keeper = &*self.keeper;
        tracing::info!("starting etcd {launch}");
        keeper.set_stage(Stage::Started);
        keeper.vouched.send_replace(None);
        keeper.metrics.starts.inc();
        self.witness.reseal(&keeper.data.lock()).context("cannot write to --dir")?;
        let _ = testify(keeper, &mut self.witness);
        let etcd = process::start(&keeper.config, &keeper.data.lock(), launch);
        let etcd = self.etcd.insert(etcd.context("cannot start etcd")?);
        let mut vouched = keeper.vouched.subscribe();
        let alone = async { drop(vouched.wait_for(|it| *it == Some(Vouch::Alone)).await) };
        let exit = tokio::select! {
            exit = etcd.wait() => Some(exit?),
            () = alone => None,
            never = keep_testifying(keeper, &mut self.witness) => match never {},
            never = monitor::monitor(keeper) => match never {},
            never = quorum::track(keeper) => match never {},
            never = upkeep::upkeep(keeper) => match never {},
        };
        self.stop().await;
        Ok(exit
            .inspect(|exit| tracing::warn!("etcd ended ({exit})"))
            .is_some_and(|it| it.code().is_some()))
    }

    async fn stop(&mut self) {
        let Some(mut etcd) = self.etcd.take() else { return };
        self.keeper.say(Some("etcd is not running".into()));
        self.keeper.metrics.observe(None);
        process::stop(&mut etcd).await;
        let _ = testify(&self.keeper, &mut self.witness);
    }
}

fn testify(keeper: &Keeper, witness: &mut Witness) -> std::io::Result<()> {
    let mut data = keeper.data.lock();
    data.inspect();
    witness.record(&data)
}

async fn keep_testifying(keeper: &Keeper, witness: &mut Witness) -> Infallible {
    let mut worked = true;
    loop {
        sleep(WITNESS_INTERVAL).await;
        let result = testify(keeper, witness);
        if let (Err(error), true) = (&result, worked) {
            tracing::warn!("cannot write the witness, so the next restart will be slow: {error}");
        }
        worked = result.is_ok();
    }
}
