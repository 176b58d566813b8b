//! One proxy's task: it compares what runs with what should, and reports only what is so.

use std::{collections::BTreeSet, future::pending, mem, sync::Arc, time::Duration};

use anyhow::Context;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use meshgate_model::{ObjectRef, Version};
use meshgate_wire::{proxy::secrets, stream::ProxyReport, web::ProxyPort};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};

use crate::{
    Shared,
    config::{self, Setting},
    folder::{CONFIG, Folder, SECRETS, Served},
    health::{self, Verdicts},
    network::{Namespace, has_device},
    proxies::Board,
    worker::Worker,
};

/// How often it asks HAProxy for its members' health, which also shows that it is not frozen.
const ROUND: Duration = Duration::from_millis(500);

/// The pause after a failure or a second crash doubles from the first of these to the second.
const MIN_PAUSE: Duration = Duration::from_millis(100);
const MAX_PAUSE: Duration = Duration::from_secs(10);

/// HAProxy makes its first check as it starts, and that alone can put a member out. So a proxy runs
/// no monitor until its agent has had this long to attach the device.
const ATTACH_TIME: Duration = Duration::from_secs(1);

const SECRETS_AT_ONCE: usize = 8;
const MAX_FAILURE_CHARS: usize = 400;

/// What the agent has last said. The end of the channel ends the proxy.
#[derive(Clone)]
pub enum Order {
    /// Nothing yet, to a supervisor that has just started.
    GoOn,
    Serve(Arc<ProxyPort>),
}

impl Order {
    fn needs_secrets_of(&self, other: &ProxyPort) -> bool {
        let Self::Serve(own) = self else { return true };
        let own = BTreeSet::from_iter(own.proxy.secrets());
        other.proxy.secrets().all(|it| own.contains(&it))
    }
}

pub struct Proxy {
    port: ObjectRef,
    folder: Folder,
    shared: Arc<Shared>,
    board: Board,
    namespace: Option<Namespace>,
    /// What its device was last set up for, with when it was made.
    plugged: Option<(ProxyPort, Instant)>,
    /// It outlasts a crash of `current`, so that the proxy comes back without asking anybody.
    served: Option<Served>,
    current: Option<Worker>,
    /// Whether another release, or other flags, have written the config of `current`.
    is_outdated: bool,
    /// Those from before an edit, oldest first.
    retired: Vec<Worker>,
    verdicts: Verdicts,
    failure: Option<(Version, String)>,
    /// Failed edits and crashes back off apart, so that neither delays the other's mending.
    edits: Backoff,
    restarts: Backoff,
}

struct Backoff {
    until: Instant,
    pause: Duration,
}

impl Backoff {
    fn new() -> Self {
        Self { until: Instant::now(), pause: Duration::ZERO }
    }

    fn is_over(&self) -> bool {
        self.until <= Instant::now()
    }

    fn fail(&mut self) {
        if self.until.elapsed() > 3 * MAX_PAUSE {
            self.pause = Duration::ZERO;
        }
        self.until = Instant::now() + self.pause;
        self.pause = (2 * self.pause).clamp(MIN_PAUSE, MAX_PAUSE);
    }
}

impl Proxy {
    pub fn new(port: ObjectRef, folder: Folder, shared: Arc<Shared>, board: Board) -> Self {
        let (namespace, plugged, served, current, retired, verdicts, failure) = Default::default();
        let (edits, restarts) = (Backoff::new(), Backoff::new());
        Self {
            port,
            folder,
            shared,
            board,
            namespace,
            plugged,
            served,
            current,
            is_outdated: false,
            retired,
            verdicts,
            failure,
            edits,
            restarts,
        }
    }

    /// The last supervisor may have ended at any step of an edit. The process that it has recorded is the one to go on.
    pub fn adopt(&mut self, mut workers: Vec<Worker>) {
        self.served = self.folder.served();
        self.namespace = workers.iter().find_map(|it| Namespace::of_process(it.pid).ok());
        workers.sort_by_key(|it| it.generation);
        let is_current =
            |it: &mut Worker| Some(it.generation) == self.served.as_ref().map(|it| it.generation);
        self.current = workers.extract_if(.., is_current).next();
        self.is_outdated = self.served.as_ref().is_some_and(|served| {
            let threads = self.shared.limits.proxy_threads;
            let setting = Setting { threads, has_checks: served.has_checks, states: None };
            let written = self.folder.given(format!("{CONFIG}/{}", config::MAIN_FILE));
            written != config::files(&served.config, &setting).remove(config::MAIN_FILE)
        });
        workers.iter().for_each(Worker::retire);
        self.retired = workers;
        self.report();
    }

    pub async fn run(mut self, mut orders: watch::Receiver<Order>) {
        let mut last = None;
        while orders.has_changed().is_ok() {
            let wanted = match orders.borrow_and_update().clone() {
                Order::Serve(wanted) => Some(wanted),
                Order::GoOn => None,
            };
            // A new order is tried at once, however the last has gone.
            if mem::replace(&mut last, wanted.clone()) != wanted {
                self.edits = Backoff::new();
            }
            self.look().await;
            self.restart().await;
            if let Some(wanted) = wanted.filter(|it| self.may_serve(it)) {
                // A key may take long. That must hold up neither a restart, nor an edit that does without it.
                let mut later = orders.clone();
                let fetched = tokio::select! {
                    biased;
                    fetched = self.fetch_secrets(&wanted) => fetched,
                    _ = later.wait_for(|it| !it.needs_secrets_of(&wanted)) => continue,
                    () = self.crash() => continue,
                };
                self.follow(&wanted, fetched).await;
            }
            self.report();
            let now = Instant::now();
            let pauses = [self.edits.until, self.restarts.until].into_iter().filter(|it| *it > now);
            tokio::select! {
                _ = orders.changed() => {}
                () = self.crash() => {}
                () = sleep_until(pauses.fold(now + ROUND, Instant::min)) => {}
            }
        }
        self.end().await;
    }

    async fn crash(&self) {
        match &self.current {
            Some(current) => current.end().await,
            None => pending().await,
        }
    }

    /// Finds out how its processes are.
    async fn look(&mut self) {
        if let Some((current, served)) = self.current.as_ref().zip(self.served.as_ref()) {
            match current.ask(health::COMMAND).await {
                Ok(answer) if !answer.is_empty() => {
                    self.verdicts.update(&answer, &served.config.proxy)
                }
                _ => {
                    tracing::warn!(port = %self.port.uuid(), "HAProxy has ended or frozen");
                    current.kill().await;
                    self.shared.metrics.crashes.inc();
                    self.current = None;
                    self.restarts.fail();
                    self.report();
                }
            }
        }
        self.retired.retain(|it| it.end().now_or_never().is_none());
        // Each process has the limit by itself. Edits must not multiply it.
        while !self.retired.is_empty()
            && self.workers().map(Worker::own_bytes).sum::<u64>()
                > self.shared.limits.memory_bytes()
        {
            tracing::warn!(port = %self.port.uuid(), "ending its oldest process, for lack of memory");
            self.shared.metrics.evictions.inc();
            self.retired.remove(0).kill().await;
        }
    }

    /// Brings back what it has served, if that has crashed.
    async fn restart(&mut self) {
        let last =
            self.served.as_ref().filter(|_| self.current.is_none() && self.restarts.is_over());
        if let Some(last) = last.map(|it| it.config.clone()) {
            if let Err(error) = self.serve(&last).await {
                self.note_failure(&last, &error);
                self.restarts.fail();
            }
            self.report();
        }
    }

    fn may_serve(&self, wanted: &ProxyPort) -> bool {
        let is_crashed =
            self.current.is_none() && self.served.as_ref().is_some_and(|it| it.config == *wanted);
        self.edits.is_over() && !is_crashed
    }

    async fn follow(&mut self, wanted: &ProxyPort, fetched: anyhow::Result<()>) {
        match async {
            fetched?;
            self.serve(wanted).await
        }
        .await
        {
            Ok(()) => self.failure = None,
            Err(error) => {
                self.note_failure(wanted, &error);
                self.edits.fail();
            }
        }
    }

    /// Does whatever is missing for that, which is usually nothing.
    async fn serve(&mut self, wanted: &ProxyPort) -> anyhow::Result<()> {
        let namespace = match self.namespace.clone() {
            Some(namespace) => namespace,
            None => self.namespace.insert(Namespace::create(self.port).await?).clone(),
        };
        let is_attached = match &self.plugged {
            Some((_, since)) => since.elapsed() >= ATTACH_TIME,
            None => false,
        };
        let has_checks = wanted.proxy.backends.iter().any(|it| it.check.is_some())
            && (is_attached
                || self.served.as_ref().is_some_and(|it| it.has_checks) && has_device(self.port));
        let is_served = |it: &Served| it.config == *wanted && it.has_checks == has_checks;
        if self.current.is_none()
            || self.is_outdated
            || !self.served.as_ref().is_some_and(is_served)
        {
            self.reload(wanted, has_checks, &namespace).await?;
        }
        // Only now, because the balancer's monitor takes a refused connection for a failure.
        let (link, was_there) = (link_of(wanted), has_device(self.port));
        if !was_there || self.plugged.as_ref().is_none_or(|it| it.0 != link) {
            namespace.plug(&link).await?;
            let since = self.plugged.take().filter(|_| was_there).map(|it| it.1);
            self.plugged = Some((link, since.unwrap_or_else(Instant::now)));
        }
        Ok(())
    }

    /// After a failure, the process that served goes on.
    async fn reload(
        &mut self,
        wanted: &ProxyPort,
        has_checks: bool,
        namespace: &Namespace,
    ) -> anyhow::Result<()> {
        let user = self.folder.prepare(&self.shared.users).context("cannot make its folder")?;
        let last = self.current.as_ref().zip(self.served.as_ref());
        let states = match last {
            Some((worker, served)) => {
                let answer = worker.ask(health::COMMAND).await.unwrap_or_default();
                Some(health::state_file(&answer, &served.config.proxy, &wanted.proxy))
            }
            None => None,
        };
        let threads = self.shared.limits.proxy_threads;
        let setting = Setting { threads, has_checks, states };
        for (name, text) in config::files(wanted, &setting) {
            self.folder.give(format!("{CONFIG}/{name}"), text.as_bytes())?;
        }
        let known = self
            .workers()
            .map(|it| it.generation)
            .chain(self.served.iter().map(|it| it.generation));
        let generation = known.max().unwrap_or(0) + 1;
        let generations = (generation, self.current.as_ref().map(|it| it.generation));
        self.shared.metrics.starts.inc();
        let worker =
            Worker::start((self.folder.jail(), user, namespace), generations, &self.shared).await?;
        let served = Served { generation, config: wanted.clone(), has_checks };
        if let Err(error) = self.folder.set_served(&served) {
            worker.retire();
            self.retired.push(worker);
            return Err(error).context("cannot write to its folder");
        }
        tracing::info!(port = %self.port.uuid(), version = %wanted.proxy.version, pid = worker.pid, "serving");
        (self.served, self.is_outdated) = (Some(served), false);
        if let Some(last) = self.current.replace(worker) {
            last.retire();
            let deadline = Instant::now() + MAX_PAUSE;
            while !last.has_retired().await && Instant::now() < deadline {
                sleep(Duration::from_millis(1)).await;
            }
            self.retired.push(last);
        }
        Ok(self.folder.keep_secrets(&Vec::from_iter(wanted.proxy.secrets().map(secrets::name)))?)
    }

    async fn fetch_secrets(&self, wanted: &ProxyPort) -> anyhow::Result<()> {
        let name = |it| format!("{SECRETS}/{}", secrets::name(it));
        let mut missing = BTreeSet::from_iter(wanted.proxy.secrets());
        missing.retain(|&it| !self.folder.jail().join(name(it)).exists());
        if !missing.is_empty() {
            self.folder.prepare(&self.shared.users).context("cannot make its folder")?;
        }
        let fetch = |secret| async move {
            let pem = self.shared.secrets.get(self.port, secret).await;
            let pem = pem.with_context(|| format!("cannot get the secret {}", secret.id))?;
            anyhow::Ok(self.folder.give(name(secret), &pem)?)
        };
        stream::iter(missing).map(fetch).buffer_unordered(SECRETS_AT_ONCE).try_collect().await
    }

    fn workers(&self) -> impl Iterator<Item = &Worker> {
        self.retired.iter().chain(&self.current)
    }

    fn note_failure(&mut self, config: &ProxyPort, error: &anyhow::Error) {
        let why = format!("{error:#}").replace(char::is_control, " ");
        let failure = Some((config.proxy.version, why.chars().take(MAX_FAILURE_CHARS).collect()));
        if self.failure != failure {
            tracing::warn!(port = %self.port.uuid(), version = %config.proxy.version, "cannot serve: {why}");
        }
        self.failure = failure;
    }

    fn report(&self) {
        let served =
            self.served.as_ref().filter(|_| self.current.is_some()).map(|it| &it.config.proxy);
        let (failing, unchecked) =
            served.map(|it| self.verdicts.exceptions(it)).unwrap_or_default();
        let (port, serves) = (self.port, served.map_or(Version::ZERO, |it| it.version));
        let report =
            ProxyReport { port, serves, failure: self.failure.clone(), failing, unchecked };
        self.board.send_if_modified(|all| all.insert(port, report.clone()) != Some(report));
    }

    async fn end(self) {
        for worker in self.workers() {
            worker.kill().await;
        }
        if let Err(error) = self.folder.remove() {
            tracing::error!(port = %self.port.uuid(), %error, "cannot remove its folder");
        }
        self.board.send_if_modified(|all| all.remove(&self.port).is_some());
        tracing::info!(port = %self.port.uuid(), "ended");
    }
}

/// Only what its device depends on.
fn link_of(ProxyPort { port, mac, addresses, mtu, proxy }: &ProxyPort) -> ProxyPort {
    let (vips, next_hop) = (proxy.vips.clone(), proxy.next_hop);
    let proxy = meshgate_model::proxy::Proxy { vips, next_hop, ..Default::default() };
    ProxyPort { port: *port, mac: *mac, addresses: addresses.clone(), mtu: *mtu, proxy }
}
