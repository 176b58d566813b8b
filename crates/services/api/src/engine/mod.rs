//! Runs the cache: one thread follows the store, and there is a task for each tenant that is being written.
//!
//! Readers and write queues work on immutable views, so no lock is held across any real work.

mod follower;
mod limited;
mod outbox;
mod queues;
mod sharing;
pub mod terms;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

pub use follower::{Event, FleetReport};
use meshgate_model::Revision;
use meshgate_neutron::{Error, Request, Response};
use meshgate_store::Store;
use meshgate_telemetry::Health;
use meshgate_writer::{Answer, RequestContext, Seen, Settings, View, Write};
use tokio::{
    sync::{Mutex, mpsc, oneshot, watch},
    task::JoinSet,
    time::{sleep, timeout},
};

use self::{
    follower::AllCores,
    limited::Limited,
    outbox::Outbox,
    queues::{Submission, WriteQueues},
};
use crate::metrics::Metrics;

const READ_TIME: Duration = Duration::from_millis(4500);
/// How long a write waits for a server that has just started to load the store.
const LOAD_TIME: Duration = Duration::from_secs(2);
/// While it loads the store, it asks this often whether that is still there.
const LOAD_CHECK_PAUSE: Duration = Duration::from_millis(200);
/// How long a starting server refuses connections, unless the store is large or every member is silent.
const REFUSAL_TIME: Duration = Duration::from_millis(200);
/// A larger store takes so long to read that calls are better off at another server.
const LARGE_STORE_BYTES: u64 = 32 << 20;
/// A list first enters into the catalog the changes of this long at most.
const CATALOG_GAP: Duration = Duration::from_millis(50);
const MAX_QUEUED_EVENTS: usize = 1024;

/// The latest view, once the store has been read, and relays and agents have been heard.
type Published = Option<Arc<View>>;

pub struct Engine {
    pub store: Store,
    pub metrics: Metrics,
    pub limited: Limited,
    /// For the follower.
    pub events: mpsc::Sender<Event>,
    settings: Settings,
    views: watch::Receiver<Published>,
    /// Follows each view that has more than relays' reports. Those come thousands of times a second in a large
    /// fleet, and must not wake every read and write queue that waits for the store.
    store_news: watch::Sender<()>,
    /// Whether the store has been read.
    is_loaded: watch::Sender<bool>,
    queues: WriteQueues,
    outbox: Outbox,
    /// Held while the catalog catches up, so that only one thread is blocked by that.
    cataloguing: Mutex<()>,
    /// Whether it has been built once. A server answers all but lists before that.
    has_catalog: AtomicBool,
    started: Instant,
}

/// Whether a piece of work may take milliseconds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effort {
    Light,
    Heavy,
}

impl Effort {
    pub fn heavy_if(heavy: bool) -> Self {
        if heavy { Self::Heavy } else { Self::Light }
    }
}

/// Runs `work`. For heavy work the thread first hands its other tasks, and its turn at polling
/// sockets, to another; otherwise one bulk request would stall every tenant.
pub fn with_effort<T>(effort: Effort, work: impl FnOnce() -> T) -> T {
    match effort {
        Effort::Light => work(),
        Effort::Heavy => tokio::task::block_in_place(work),
    }
}

/// The wall clock.
pub fn unix_seconds() -> u64 {
    jiff::Timestamp::now().as_second().try_into().unwrap_or_default()
}

impl Engine {
    pub fn start(
        store: Store,
        seen: watch::Sender<Seen>,
        settings: Settings,
        relays: usize,
        metrics: Metrics,
        health: Health,
        tasks: &mut JoinSet<anyhow::Result<()>>,
    ) -> Arc<Self> {
        let (publisher, views) = watch::channel(None);
        let (events, inbox) = mpsc::channel(MAX_QUEUED_EVENTS);
        let (queues, outbox, started) =
            (WriteQueues::new(&settings), Outbox::default(), Instant::now());
        let is_loaded = watch::Sender::new(false);
        let engine = Arc::new(Self {
            store,
            metrics,
            limited: Limited::default(),
            events,
            settings,
            views,
            store_news: watch::Sender::default(),
            is_loaded,
            queues,
            outbox,
            cataloguing: Mutex::default(),
            has_catalog: AtomicBool::new(false),
            started,
        });
        tasks.spawn(follower::run(engine.clone(), relays, seen, inbox, publisher, health));
        tasks.spawn(engine.clone().keep_catalog_close());
        engine
    }

    /// Tells this process from the other API servers.
    pub fn id(&self) -> u64 {
        self.settings.server
    }

    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    pub fn context<'a>(&'a self, view: &'a View, base_url: &'a str) -> RequestContext<'a> {
        RequestContext {
            view,
            settings: &self.settings,
            // ChaCha, which the operating system seeds.
            random: &rand::random::<u128>,
            unix_seconds: unix_seconds(),
            base_url,
        }
    }

    /// The latest view, which may be stale.
    pub fn latest(&self) -> Published {
        self.views.borrow().clone()
    }

    /// The first view from now on that meets `condition`, which must be quick.
    pub async fn view_when(&self, condition: impl Fn(&View) -> bool) -> Arc<View> {
        let mut views = self.views.clone();
        let met = views.wait_for(|view| view.as_deref().is_some_and(&condition)).await;
        match met.ok().and_then(|view| view.clone()) {
            Some(view) => view,
            None => std::future::pending().await,
        }
    }

    /// The latest view, once that has this revision.
    async fn view_from(&self, revision: Revision) -> Arc<View> {
        let mut news = self.store_news.subscribe();
        loop {
            if let Some(view) = self.latest().filter(|view| view.revision() >= revision) {
                return view;
            }
            // It fails only without a sender, and `self` has one.
            let _ = news.changed().await;
        }
    }

    /// The latest view, once that is another than `seen`.
    pub async fn view_after(&self, seen: &View) -> Arc<View> {
        self.view_when(|view| !std::ptr::eq(view, seen)).await
    }

    /// Returns once this server has read the store, or has found that it cannot. In that case others
    /// may be no better off, and a 503 with the reason is the best that clients can get.
    /// Requests can wait for a store that is not large.
    pub async fn time_to_listen(&self) {
        let small = async {
            sleep(REFUSAL_TIME).await;
            let is_small =
                || self.store.size().is_some_and(|it| it.used_bytes <= LARGE_STORE_BYTES);
            while !is_small() && !self.store.is_down() {
                sleep(LOAD_CHECK_PAUSE).await;
            }
        };
        let cut_off = async {
            while self.why_unreadable().is_none()
                && !self.store.is_down()
                && self.store.revision().await.is_ok()
            {
                sleep(LOAD_CHECK_PAUSE).await;
            }
        };
        let loaded = async { drop(self.is_loaded.subscribe().wait_for(|it| *it).await) };
        tokio::select! { () = loaded => {}, () = cut_off => {}, () = small => {} }
    }

    /// Whether it has read the store. It must still hear relays and agents before it answers from that.
    pub fn is_loaded(&self) -> bool {
        *self.is_loaded.borrow()
    }

    /// Why this server cannot follow the store, although the store answers.
    pub fn why_unreadable(&self) -> Option<String> {
        let undecodable = |error| format!("this API server cannot read the store: {error}");
        let lost =
            || self.views.borrow().as_ref().filter(|it| it.lost_epoch().is_some())?.lost_history();
        self.store.undecodable().map(undecodable).or_else(|| self.store.why_closed()).or_else(lost)
    }

    /// A view with every write that was acknowledged, by any server, before this call.
    pub async fn current(&self) -> Result<Arc<View>, Error> {
        if let Some(why) = self.why_unreadable() {
            return Err(Error::unavailable(why));
        }
        let confirmed = async {
            let revision: Revision = self.store.revision().await.ok()?;
            Some(self.view_from(revision).await)
        };
        timeout(READ_TIME, confirmed).await.ok().flatten().ok_or_else(|| {
            let message = "The store has no majority or cannot be reached. Try again later.";
            Error::unavailable(self.why_unreadable().as_deref().unwrap_or(message))
        })
    }

    /// The latest view, once its lists are quick.
    pub async fn view_for_lists(&self) -> Arc<View> {
        let _turn = self.cataloguing.lock().await;
        let view = self.latest().unwrap_or_default();
        with_effort(Effort::Heavy, || view.for_lists(&AllCores)).into()
    }

    async fn keep_catalog_close(self: Arc<Self>) -> anyhow::Result<()> {
        let mut entered = None;
        loop {
            if self.latest().is_some_and(|view| Some(view.revision()) != entered) {
                entered = Some(self.view_for_lists().await.revision());
                self.has_catalog.store(true, Relaxed);
            }
            sleep(CATALOG_GAP).await;
        }
    }

    pub fn read(&self, view: &View, request: &Request, base_url: &str) -> Response {
        meshgate_neutron::read(request, &self.context(view, base_url))
    }

    pub fn is_costly(&self, view: &View, request: &Request) -> bool {
        meshgate_neutron::is_costly(request, &self.context(view, ""))
    }

    /// The latest view, once this server can take writes.
    async fn view_for_writes(&self) -> Result<Arc<View>, Error> {
        if let Some(why) = self.why_unreadable() {
            return Err(Error::unavailable(why));
        }
        let message = "This server has not been able to read the store yet. Try again.";
        timeout(LOAD_TIME, self.view_when(|_| true)).await.map_err(|_| Error::unavailable(message))
    }

    /// Has one tenant's queue carry out a write.
    async fn submit(
        self: &Arc<Self>,
        write: Write,
        effort: Effort,
        came: Duration,
        on_busy: impl FnOnce(),
    ) -> Answer {
        let (client, answer) = oneshot::channel();
        if self.queues.submit(self, Submission { write, effort, came, client: Some(client) }) {
            on_busy();
        }
        answer.await.unwrap_or_else(|_| Answer::unknown())
    }

    fn count_write(&self, answer: &Answer, came: Duration) {
        let outcome = match answer.response.status {
            _ if answer.replayed => "replayed",
            ..300 => "saved",
            429 => "throttled",
            504 => "unknown",
            _ => "refused",
        };
        self.metrics.writes.get_or_create(&[("outcome", outcome)]).inc();
        self.metrics.write_seconds.observe((self.now() - came).as_secs_f64());
    }

    /// A write whose answer nobody waits for.
    pub fn write_unattended(self: &Arc<Self>, write: Write) {
        if self.latest().is_some() {
            let (effort, came) = (Effort::Light, self.now());
            self.queues.submit(self, Submission { write, effort, came, client: None });
        }
    }

    /// Refuses further writes, and waits for those under way, so that none ends as unknown.
    pub async fn drain(&self) {
        self.queues.close().await;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use meshgate_store::StoreArgs;

    use super::*;

    fn engine_of(store: Store, tasks: &mut JoinSet<anyhow::Result<()>>) -> Arc<Engine> {
        let (metrics, seen) = (Metrics::new(&mut Default::default()), watch::Sender::default());
        Engine::start(store, seen, Settings::default(), 1, metrics, Health::default(), tasks)
    }

    fn store_at(address: String) -> StoreArgs {
        let (store, store_prefix) = (vec![address], "/meshgate/".into());
        StoreArgs { store, store_credentials: None, store_prefix }
    }

    #[tokio::test]
    async fn a_server_that_finds_no_store_listens_at_once() {
        let store = Store::connect(&store_at("127.0.0.1:1".into())).await.unwrap();
        let tasks = &mut JoinSet::new();
        assert!(engine_of(store, tasks).time_to_listen().now_or_never().is_some());
    }

    /// One member takes connections and says nothing, as etcd does until its first leader. The other is dead.
    #[tokio::test]
    async fn a_server_listens_soon_although_its_store_is_slow() {
        let member = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut args = store_at(member.local_addr().unwrap().to_string());
        args.store.push("127.0.0.1:1".into());
        let engine = engine_of(Store::open(&args).unwrap(), &mut JoinSet::new());
        timeout(Duration::from_millis(900), engine.time_to_listen()).await.unwrap();
    }
}
