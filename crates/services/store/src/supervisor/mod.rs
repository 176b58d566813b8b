//! The supervisor: runs one etcd member, and never on a disk that may be old or empty.
//!
//! A disk that the [`guard`] proves current starts at once. Any other waits in [`admission`]
//! until [`decision`] lets it start or has it [`rejoin`]. The [`gate`] checks the log again once etcd has read it.
//! Meanwhile it hears [`witnesses`]. While etcd runs, [`monitor`] and
//! [`maintenance`] look after it, [`election`] replaces a leader that has failed and [`handover`] one that is slow,
//! [`check`] compares
//! its database with the others', and [`standing`] ends it if it is of no use.

mod access;
mod admission;
mod advice;
mod arbiter;
mod check;
mod config;
mod copies;
mod data;
mod database;
mod decision;
mod election;
mod epochs;
mod force_start;
mod gate;
mod give_up;
mod guard;
mod handover;
mod log_writers;
mod maintenance;
mod metrics;
mod monitor;
mod peers;
mod process;
mod reach;
mod rejoin;
mod returning;
mod standing;
mod state;
mod vote;
mod wal;
mod witnesses;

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
use self::data::{DataDir, Trial};
use self::decision::{Disk, Stage};
pub use self::force_start::{ForceStartArgs, force_start};
use self::gate::{Gate, WentBack};
pub use self::give_up::{GiveUpArgs, give_up};
pub use self::guard::{GuardArgs, write_guard};
use self::guard::{Proof, RollbackGuard};
use self::process::Launch;
use self::state::{ForceStart, Supervisor};

/// This many short runs in a row make the disk count as unverified, if the store can do without it.
const MAX_SHORT_RUNS: u32 = 2;
const SHORT_RUN: Duration = Duration::from_secs(30);
const RESTART_PAUSE: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Long enough for another member's new etcd to start and ask for its identity.
const STAND_BACK_FOR: Duration = Duration::from_secs(4);

/// Why a run of etcd ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum End {
    /// By itself.
    GaveUp,
    /// By a signal, an operator's word or a new quota.
    Restart,
    /// Another member has asked for that.
    StandBack,
    /// It must go through admission with those that wait.
    Unproved,
    /// The same, and it may not even be able to die.
    Hung,
    /// Its database differs from the others'.
    Damaged,
    /// It must be replaced, for this reason.
    Useless(&'static str),
}

/// Runs a member until SIGTERM or SIGINT.
pub async fn run(args: Args) -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut runner = EtcdRunner::open(Config::new(args)?).await?;
    let supervisor = runner.supervisor.clone();
    let result = tokio::select! {
        never = copies::count(&supervisor) => match never {},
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
    /// Of the disk as it is while etcd does not run.
    proof: Proof,
    etcd: Option<Child>,
    gate: Option<Gate>,
}

impl EtcdRunner {
    async fn open(config: Config) -> anyhow::Result<Self> {
        let args = &config.args;
        let mut data = DataDir::open(&args.dir, &args.name).await?;
        let guard = RollbackGuard::open(&args.runtime_dir, &args.name, &args.dir)?;
        process::preflight(&config)?;
        if let Err(error) = reach::remove_leftovers(&data.files) {
            tracing::warn!("cannot write to --dir: {error}");
        }
        let address = supervisor_address(config.listen());
        let listener = TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;

        // A member that will start without asking must never be reported as waiting.
        let proof = proof(&guard, &mut data);
        let stage = if proof == Proof::Nothing { Stage::Waiting } else { Stage::Started };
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
        Ok(Self { supervisor, guard, proof, etcd: None, gate: None })
    }

    async fn supervise(&mut self) -> anyhow::Result<Infallible> {
        let (mut short_runs, mut failing) = (0, false);
        if self.proof > Proof::Nothing && returning::may_be_left_behind(&self.supervisor).await {
            self.proof = Proof::Nothing;
        }
        loop {
            let forced = *self.supervisor.forced.borrow();
            let launch = match forced {
                _ if self.proof == Proof::Nothing => self.admit(failing).await?,
                Some(ForceStart::Alone) => admission::alone_unless_outvoted(&self.supervisor).await,
                _ => Launch::Resume,
            };
            let started_at = Instant::now();
            let end = self.run_etcd(&launch).await?;
            let was_short = end == End::GaveUp && started_at.elapsed() < SHORT_RUN;
            short_runs = if was_short { short_runs + 1 } else { 0 };
            let keeps_exiting = short_runs >= MAX_SHORT_RUNS;
            *self.supervisor.failed_at.lock() = keeps_exiting.then(Instant::now);
            if keeps_exiting {
                // First, since a starting etcd frees some of its log's room for a moment.
                sleep(RETRY_PAUSE).await;
            }
            failing = matches!(end, End::Useless(_))
                || keeps_exiting && admission::can_do_without(&self.supervisor).await;
            match end {
                End::StandBack => sleep(STAND_BACK_FOR).await,
                _ => sleep(RESTART_PAUSE).await,
            }
            self.proof = match (end, proof(&self.guard, &mut self.supervisor.data.lock())) {
                (End::Unproved | End::Hung | End::Damaged, _) => Proof::Nothing,
                _ if failing => Proof::Nothing,
                (_, proof) => proof,
            };
        }
    }

    async fn admit(&mut self, failing: bool) -> anyhow::Result<Launch> {
        self.guard.forget().context("cannot write to --runtime-dir")?;
        self.supervisor.metrics.unverified.set(1);
        let launch = tokio::select! {
            launch = admission::admit(&self.supervisor, failing) => launch,
            never = witnesses::listen(&self.supervisor) => match never {},
        };
        self.supervisor.metrics.unverified.set(0);
        self.supervisor.metrics.absentees.set(0);
        self.supervisor.metrics.lacks_writes.set(0);
        *self.supervisor.witnesses.lock() = Default::default();
        *self.supervisor.given_up.lock() = None;
        Ok(launch)
    }

    async fn run_etcd(&mut self, launch: &Launch) -> anyhow::Result<End> {
        let supervisor = &*self.supervisor.clone();
        tracing::info!("starting etcd {launch}");
        supervisor.set_stage(Stage::Started);
        if !matches!(launch, Launch::Found(_) | Launch::Alone) {
            supervisor.make_room_for_others_database().await;
        }
        epochs::note_start(supervisor, launch).context("cannot write to --dir")?;
        let orders = supervisor.take_orders();
        supervisor.metrics.starts.inc();
        // A proof stays until the next one's writer runs, so that being killed here does not cost it.
        let is_proved = matches!(launch, Launch::Resume) && self.proof > Proof::Nothing;
        if !is_proved {
            self.guard.forget().context("cannot write to --runtime-dir")?;
        }
        self.prepare(launch, is_proved).context("cannot write to --dir")?;
        let is_torn = supervisor.data.lock().wal.is_torn();
        let (output, input) = std::io::pipe()?;
        if let Err(error) = self.guard.arm(&supervisor.data.lock(), launch, output, is_torn) {
            tracing::warn!("cannot write the guard, so the next restart will be slow: {error}");
            self.guard.forget().context("cannot write to --runtime-dir")?;
        }
        self.gate = self.new_gate(launch);
        let etcd = process::start(supervisor, launch, input, self.gate.as_ref());
        let etcd = self.etcd.insert(etcd.context("cannot start etcd")?);
        orders.answer(launch);
        let pid = process::pid(etcd);
        let mut forced = supervisor.forced.subscribe();
        let order = async { drop(forced.wait_for(Option::is_some).await) };
        let gate = async {
            let Some(gate) = &mut self.gate else { return std::future::pending().await };
            gate.keep(|| supervisor.worked_at.lock().is_some()).await
        };
        let end = tokio::select! {
            exit = etcd.wait() => {
                let exit = exit?;
                tracing::warn!("etcd ended ({exit})");
                if exit.code().is_some() { End::GaveUp } else { End::Restart }
            }
            Err(error) = gate => {
                tracing::warn!("ending etcd before it reaches its peers: {error:#}");
                etcd.start_kill()?;
                if error.is::<WentBack>() { End::Unproved } else { End::Restart }
            }
            () = order => End::Restart,
            () = supervisor.stand_back.notified() => End::StandBack,
            end = check::check(supervisor, pid) => end,
            end = standing::watch(supervisor) => end,
            never = standing::log_absences(supervisor) => match never {},
            never = monitor::monitor(supervisor) => match never {},
            never = election::watch_leader(supervisor) => match never {},
            () = maintenance::maintenance(supervisor) => End::Restart,
        };
        match end {
            End::Hung => {
                tracing::warn!("etcd does no work and holds up the others; ending it");
                // Stuck in its disk it may live on, but it runs no more and so cannot vote.
                etcd.start_kill()?;
                // The others will not count on it, so it must not come back unasked.
                self.guard.forget().context("cannot write to --runtime-dir")?;
                supervisor.set_stage(Stage::Failing);
            }
            End::Damaged => {
                tracing::error!("this database differs from the others', so it is damaged");
                let _ = etcd.start_kill();
                supervisor.data.lock().set_damaged().context("cannot write to --dir")?;
            }
            End::Useless(reason) => tracing::warn!("giving up on this disk: {reason}"),
            End::StandBack => tracing::info!("stopping etcd while another member joins"),
            End::GaveUp | End::Restart | End::Unproved => {}
        }
        self.stop().await;
        Ok(end)
    }

    fn new_gate(&self, launch: &Launch) -> Option<Gate> {
        let Launch::Resume = launch else { return None };
        let args = &self.supervisor.config.args;
        let path = args.runtime_dir.join(format!("store-{}.gate", args.name));
        let checked = self.supervisor.data.lock().wal.last_record();
        Gate::new(path, args.credentials.join(meshgate_pki::CA_FILE), checked)
            .inspect_err(|error| tracing::warn!("cannot check the log that etcd reads: {error}"))
            .ok()
    }

    fn prepare(&self, launch: &Launch, is_proved: bool) -> std::io::Result<()> {
        let (config, mut data) = (&self.supervisor.config, self.supervisor.data.lock());
        if let Launch::Alone = launch {
            data.prepare_to_start_alone()?;
        }
        let is_unchecked = self.proof < Proof::Everything && config.args.members.len() > 1;
        let is_forced = epochs::pending_start(&self.supervisor).is_some();
        if matches!(launch, Launch::Resume | Launch::Alone) && (is_unchecked || is_forced) {
            data.set_trial(Some(Trial::Probation))?;
        }
        let on_probation = data.trial() == Some(Trial::Probation);
        *self.supervisor.private_address.lock() =
            on_probation.then(|| process::private_address(config)).transpose()?;
        if is_proved { data.claim() } else { data.reseal() }
    }

    async fn stop(&mut self) {
        let Some(mut etcd) = self.etcd.take() else { return };
        self.supervisor.say(Some("etcd is not running".into()));
        self.supervisor.observe(None);
        *self.supervisor.leaderless.lock() = None;
        *self.supervisor.worked_at.lock() = None;
        *self.supervisor.is_disputed.lock() = false;
        process::stop(&mut etcd).await;
        if self.supervisor.is_on_probation() {
            // It may start again without a guard, and then only on a log that reaches this far.
            let _ = self.supervisor.data.lock().wal.catch_up();
        }
        self.guard.written().await;
    }
}

/// Only a voter's disk starts unasked. A learner's is replaced, as it may have a wrong identity.
fn proof(guard: &RollbackGuard, data: &mut DataDir) -> Proof {
    data.reread();
    let is_voter = matches!(data.inspect(), Disk::Voter(_)) && !data.is_promoting();
    if is_voter && !data.must_start_alone() { guard.proves(data) } else { Proof::Nothing }
}
