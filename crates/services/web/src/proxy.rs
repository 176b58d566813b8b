//! One proxy's task: it compares what runs with what should, and reports only what is so.

use std::{collections::BTreeSet, future::pending, mem, pin::pin, sync::Arc, time::Duration};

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
    folder::{CONFIG, Folder, SECRETS, Served, has_monitors},
    health::{self, ATTACH_TIME, Verdicts},
    network::{Namespace, has_device},
    opening::Opening,
    proxies::Board,
    worker::Worker,
};

/// How often it asks HAProxy for its members' health, which also shows that it is not frozen.
const ROUND: Duration = Duration::from_millis(500);

/// The pause after a failure or a second crash doubles from the first of these to the second.
const MIN_PAUSE: Duration = Duration::from_millis(100);
const MAX_PAUSE: Duration = Duration::from_secs(10);

/// The same while it opens, or while a member could be put out for the agent's absence.
const SHORT_ROUND: Duration = Duration::from_millis(100);

/// So many fit into the longest line that HAProxy reads.
const COMMANDS_AT_ONCE: usize = 100;

/// A new process waits only a second for the last one's sockets, and then says this. A busy machine is no fault of the edit.
const NO_SOCKETS: &str = "Failed to get the sockets from the old process";
const START_TRIES: usize = 8;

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
    /// What its device was last set up for, and when the agent has attached that.
    plugged: Option<(ProxyPort, Instant)>,
    /// It outlasts a crash of `current`, so that the proxy comes back without asking anybody.
    served: Option<Served>,
    current: Option<Worker>,
    /// Whether another release, or other flags, have written the config of `current`.
    is_outdated: bool,
    /// Those from before an edit, oldest first.
    retired: Vec<Worker>,
    verdicts: Verdicts,
    opening: Opening,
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
            opening: Opening::New,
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
        if let Some(served) = self.served.as_ref().filter(|_| self.current.is_some()) {
            let (threads, is_open) = (self.shared.limits.proxy_threads, served.is_open());
            let setting = Setting { threads, is_open, verdicts: Default::default() };
            let written = self.folder.given(format!("{CONFIG}/{}", config::MAIN_FILE));
            self.is_outdated =
                written != config::files(&served.config, &setting).remove(config::MAIN_FILE);
            self.opening = if is_open { Opening::Open } else { Opening::Checking(Instant::now()) };
        }
        workers.iter().for_each(Worker::retire);
        self.retired = workers;
        self.report();
    }

    pub async fn run(mut self, mut orders: watch::Receiver<Order>) {
        let (mut last, mut agent) = (None, self.shared.agent.subscribe());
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
                let Some(fetched) = self.await_secrets(&wanted, orders.clone()).await else {
                    continue;
                };
                self.follow(&wanted, fetched).await;
            }
            self.report();
            let now = Instant::now();
            let pauses = [self.edits.until, self.restarts.until].into_iter().filter(|it| *it > now);
            tokio::select! {
                _ = orders.changed() => {}
                _ = agent.changed() => {}
                () = self.crash() => {}
                () = sleep_until(pauses.fold(now + self.round(), Instant::min)) => {}
            }
        }
        self.end().await;
    }

    fn round(&self) -> Duration {
        let has_checks = self.served.as_ref().is_some_and(|it| has_monitors(&it.config));
        let is_urgent = self.opening != Opening::Open
            || self.shared.agent.borrow().has_just_returned(Instant::now());
        if has_checks && is_urgent { SHORT_ROUND } else { ROUND }
    }

    /// A key may take long. That must hold up neither a restart, nor an edit that does without it, which give `None`.
    async fn await_secrets(
        &mut self,
        wanted: &ProxyPort,
        mut later: watch::Receiver<Order>,
    ) -> Option<anyhow::Result<()>> {
        let mut fetch = pin!(fetch_secrets(wanted, self.folder.clone(), self.shared.clone()));
        loop {
            tokio::select! {
                biased;
                fetched = &mut fetch => return Some(fetched),
                _ = later.wait_for(|it| !it.needs_secrets_of(wanted)) => return None,
                () = self.crash() => return None,
                () = sleep(self.round()) => {}
            }
            self.look().await;
            self.report();
            if self.served.is_some() && self.current.is_none() && self.restarts.is_over() {
                return None;
            }
        }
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
                    let (proxy, agent) = (&served.config.proxy, *self.shared.agent.borrow());
                    let commands = self.verdicts.update(&answer, proxy, agent, Instant::now());
                    for line in commands.chunks(COMMANDS_AT_ONCE) {
                        // The next look shows what is still missing.
                        if current.ask(&line.join(";")).await.is_err() {
                            break;
                        }
                    }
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
        let lacks_verdicts = !self.verdicts.exceptions(&wanted.proxy).1.is_empty();
        let listens = self.opening.should_listen(lacks_verdicts, Instant::now());
        let is_served = |it: &Served| it.config == *wanted && it.is_open() == listens;
        if self.current.is_none()
            || self.is_outdated
            || !self.served.as_ref().is_some_and(is_served)
        {
            // HAProxy checks a member as it starts, and that first check alone decides.
            if lacks_verdicts {
                sleep_until(self.plug(wanted, &namespace).await?).await;
            }
            self.reload(wanted, listens, &namespace).await?;
        }
        // Only now, because the balancer's monitor takes a refused connection for a failure.
        self.plug(wanted, &namespace).await?;
        self.opening = self.opening.next(listens, Instant::now());
        Ok(())
    }

    /// Returns when the agent will have attached the device.
    async fn plug(&mut self, wanted: &ProxyPort, namespace: &Namespace) -> anyhow::Result<Instant> {
        let (link, was_there) = (link_of(wanted), has_device(self.port));
        let last = self.plugged.as_ref().filter(|_| was_there);
        if last.is_none_or(|it| it.0 != link) {
            namespace.plug(&link).await?;
        }
        let wait = if was_there { Duration::ZERO } else { ATTACH_TIME };
        let attached = last.map_or(Instant::now() + wait, |it| it.1);
        self.plugged = Some((link, attached));
        Ok(attached)
    }

    /// After a failure, the process that served goes on.
    async fn reload(
        &mut self,
        wanted: &ProxyPort,
        is_open: bool,
        namespace: &Namespace,
    ) -> anyhow::Result<()> {
        let user = self.folder.prepare(&self.shared.users).context("cannot make its folder")?;
        let verdicts = self.verdicts.for_new_process(&wanted.proxy, Instant::now());
        let setting = Setting { threads: self.shared.limits.proxy_threads, is_open, verdicts };
        for (name, text) in config::files(wanted, &setting) {
            self.folder.give(format!("{CONFIG}/{name}"), text.as_bytes())?;
        }
        let known = self
            .workers()
            .map(|it| it.generation)
            .chain(self.served.iter().map(|it| it.generation));
        let generation = known.max().unwrap_or(0) + 1;
        let generations = (generation, self.current.as_ref().map(|it| it.generation));
        let mut tries = 1..START_TRIES;
        let worker = loop {
            self.shared.metrics.starts.inc();
            match Worker::start((self.folder.jail(), user, namespace), generations, &self.shared)
                .await
            {
                Err(error) if error.to_string().contains(NO_SOCKETS) && tries.next().is_some() => {}
                started => break started?,
            }
        };
        let served = Served::new(generation, wanted.clone(), is_open);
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
        let is_serving = self.current.is_some() && self.opening == Opening::Open;
        let served = self.served.as_ref().filter(|_| is_serving).map(|it| &it.config.proxy);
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

async fn fetch_secrets(
    wanted: &ProxyPort,
    folder: Folder,
    shared: Arc<Shared>,
) -> anyhow::Result<()> {
    let (folder, shared) = (&folder, &shared);
    let name = |it| format!("{SECRETS}/{}", secrets::name(it));
    let mut missing = BTreeSet::from_iter(wanted.proxy.secrets());
    missing.retain(|&it| !folder.jail().join(name(it)).exists());
    if !missing.is_empty() {
        folder.prepare(&shared.users).context("cannot make its folder")?;
    }
    let fetch = |secret| async move {
        let pem = shared.secrets.get(wanted.port, secret).await;
        let pem = pem.with_context(|| format!("cannot get the secret {}", secret.id))?;
        anyhow::Ok(folder.give(name(secret), &pem)?)
    };
    stream::iter(missing).map(fetch).buffer_unordered(SECRETS_AT_ONCE).try_collect().await
}

/// Only what its device depends on.
fn link_of(ProxyPort { port, mac, addresses, mtu, proxy }: &ProxyPort) -> ProxyPort {
    let (vips, next_hop) = (proxy.vips.clone(), proxy.next_hop);
    let proxy = meshgate_model::proxy::Proxy { vips, next_hop, ..Default::default() };
    ProxyPort { port: *port, mac: *mac, addresses: addresses.clone(), mtu: *mtu, proxy }
}
