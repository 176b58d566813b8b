//! The thread that owns the cache: it takes in the store and the relays, and publishes views.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use meshgate_model::{HostId, Revision};
use meshgate_neutron::Workers;
use meshgate_store::{Feed, side_by_side};
use meshgate_telemetry::Health;
use meshgate_wire::stream::Progress;
use meshgate_writer::{RelayState, Seen, StoreCache};
use tokio::{
    runtime::Builder,
    sync::{mpsc, oneshot, watch},
    task::{JoinSet, spawn_blocking},
    time::{Interval, MissedTickBehavior, interval},
};

use super::{Engine, Published};
use crate::ledger::Feeder;

const TICK: Duration = Duration::from_millis(50);
const UPKEEP_TIME: Duration = Duration::from_secs(1);
/// Counting the stuck moves looks at every port.
const MOVE_COUNT_GAP: Duration = Duration::from_secs(30);
/// A server whose copy has not been confirmed for this long calls itself unhealthy.
const MAX_STALE: Duration = Duration::from_secs(3);

pub enum Event {
    /// From the relay at this place in `--relays`.
    Progress(usize, Progress),
    LinkLost(usize),
    Report(oneshot::Sender<FleetReport>),
    /// The log of addresses is ready.
    Feed(Feeder),
}

/// What the cache knows beyond its view.
#[derive(Default)]
pub struct FleetReport {
    pub store_stale: Option<Duration>,
    pub relays: BTreeMap<usize, RelayState>,
    pub confirmed: BTreeMap<HostId, Revision>,
}

pub(super) struct AllCores;

impl Workers for AllCores {
    fn map<T: Send, R: Send>(
        &self,
        items: Vec<T>,
        size: impl Fn(&T) -> usize,
        work: impl Fn(T) -> R + Sync,
    ) -> Vec<R> {
        side_by_side(items, size, work)
    }
}

struct Follower {
    engine: Arc<Engine>,
    cache: StoreCache,
    seen: watch::Sender<Seen>,
    /// Whether its view may be used.
    is_open: bool,
    /// What the epoch waits for, as last logged.
    closed: Option<String>,
    next_move_count: Duration,
    fresh_at: Option<Instant>,
    health: Health,
    upkeep: JoinSet<()>,
    address_log: Option<Feeder>,
}

/// Runs on a thread of its own. The allocator gives each thread its own pages, so the copy of the store is
/// then not scattered among what requests allocate and free. And no commit waits behind a request.
pub async fn run(
    engine: Arc<Engine>,
    relays: usize,
    seen: watch::Sender<Seen>,
    events: mpsc::Receiver<Event>,
    publisher: watch::Sender<Published>,
    health: Health,
) -> anyhow::Result<()> {
    let feed = engine.store.follow_as_witness(seen.borrow().revision);
    let following = follow(engine, feed, relays, seen, events, publisher, health);
    let (mut end, ended) = oneshot::channel();
    thread::Builder::new().name("follower".into()).spawn(move || {
        let until_dropped = async {
            tokio::select! { result = following => result, () = end.closed() => Ok(()) }
        };
        let runtime = Builder::new_current_thread().enable_all().build();
        let result = runtime.map_err(Into::into).and_then(|it| it.block_on(until_dropped));
        drop(end.send(result));
    })?;
    ended.await?
}

async fn follow(
    engine: Arc<Engine>,
    mut feed: mpsc::Receiver<Feed>,
    relays: usize,
    seen: watch::Sender<Seen>,
    mut events: mpsc::Receiver<Event>,
    publisher: watch::Sender<Published>,
    health: Health,
) -> anyhow::Result<()> {
    let (mut ticks, mut rounds) = (every(TICK), every(UPKEEP_TIME));
    let mut follower = Follower {
        cache: StoreCache::new(&engine.settings),
        seen,
        engine,
        is_open: false,
        closed: None,
        next_move_count: Duration::ZERO,
        fresh_at: None,
        health,
        upkeep: JoinSet::new(),
        address_log: None,
    };
    follower.cache.expect_relays(relays);
    loop {
        let (before, mut has_ticked) =
            ((follower.is_open, follower.cache.view().revision()), false);
        tokio::select! {
            item = feed.recv() => follower.on_feed(item.context("the store's feed has ended")?)?,
            Some(event) = events.recv() => follower.on_event(event),
            _ = ticks.tick() => {
                follower.tick();
                has_ticked = true;
            }
            _ = rounds.tick() => follower.keep_up(),
        }
        // Each new view wakes all who wait for one, and makes the next change copy what it touches.
        for _ in 0..feed.len() {
            feed.try_recv().into_iter().try_for_each(|item| follower.on_feed(item))?;
        }
        for _ in 0..events.len() {
            events.try_recv().into_iter().for_each(|event| follower.on_event(event));
        }
        let is_heard = || relays == 0 || follower.cache.has_heard_witnesses(follower.engine.now());
        follower.is_open = follower.is_open || follower.engine.is_loaded() && is_heard();
        if follower.is_open {
            publisher.send_replace(Some(Arc::new(follower.cache.view().clone())));
            if has_ticked || before != (true, follower.cache.view().revision()) {
                follower.engine.store_news.send_replace(());
            }
        }
    }
}

fn every(period: Duration) -> Interval {
    let mut ticks = interval(period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

impl Follower {
    fn on_feed(&mut self, item: Feed) -> anyhow::Result<()> {
        let now = self.engine.now();
        match item {
            Feed::Reset(snapshot) => {
                self.cache.reset_by(&AllCores, &snapshot, now)?;
                let (revision, tenants) = (snapshot.revision, snapshot.tenants.len());
                tracing::info!(%revision, tenants, "loaded the store");
                thread::Builder::new().spawn(move || drop(snapshot))?;
                self.address_log.iter_mut().for_each(Feeder::skip);
                self.engine.is_loaded.send_replace(true);
            }
            Feed::Commits(commits) => {
                for commit in commits.iter() {
                    self.cache.apply(commit, now)?;
                    self.log_addresses(None);
                }
            }
            Feed::Fresh { asked_at, .. } => {
                self.cache.on_fresh(now);
                self.cache.on_confirmed(asked_at.saturating_duration_since(self.engine.started));
                self.fresh_at = Some(asked_at);
            }
        }
        self.seen.send_if_modified(|seen| seen.observe(self.cache.view()));
        Ok(())
    }

    fn on_event(&mut self, event: Event) {
        let now = self.engine.now();
        match event {
            Event::Progress(relay, progress) => self.cache.on_progress(relay, &progress, now),
            Event::LinkLost(relay) => self.cache.on_link_lost(relay),
            Event::Report(asker) => drop(asker.send(self.report())),
            Event::Feed(log) => self.address_log = Some(log),
        }
    }

    fn log_addresses(&mut self, stale: Option<Duration>) {
        let (Some(log), view) = (&mut self.address_log, self.cache.view()) else { return };
        // Gateways do not follow a store that has lost its history.
        if self.is_open
            && view.is_open()
            && !view.is_blank()
            && self.engine.why_unreadable().is_none()
        {
            log.show(view, stale);
        } else {
            log.skip();
        }
    }

    fn report(&self) -> FleetReport {
        FleetReport {
            store_stale: self.fresh_at.map(|at| at.elapsed()),
            relays: self.cache.relays(self.engine.now()).collect(),
            confirmed: self.cache.gateways().collect(),
        }
    }

    fn tick(&mut self) {
        self.engine.store.size().into_iter().for_each(|size| self.cache.on_size(size));
        self.cache.tick(self.engine.now());
        if let Some(why) = self.engine.why_unreadable() {
            return self.health.set_waiting(&why);
        }
        let closed = self.cache.view().why_closed();
        if closed != self.closed {
            match &closed {
                Some(why) => tracing::warn!("{why}"),
                None => tracing::info!("the store's epoch has opened"),
            }
            self.closed = closed;
        }
        match self.fresh_at.map(|at| at.elapsed()) {
            Some(_) if !self.is_open => self.health.set_waiting("waiting to hear from agents"),
            Some(stale) if stale < MAX_STALE => match &self.closed {
                Some(why) => self.health.set_waiting(why),
                None if self.engine.has_catalog.load(Relaxed) => self.health.set_ready(),
                None => self.health.set_waiting("indexing the store for lists"),
            },
            Some(_) => self.health.set_waiting("the store has no majority or cannot be reached"),
            None => self.health.set_waiting("waiting to read the store"),
        }
    }

    fn keep_up(&mut self) {
        while self.upkeep.try_join_next().is_some() {}
        if self.is_open && self.upkeep.is_empty() {
            self.upkeep.spawn(self.engine.clone().send_upkeep(self.cache.upkeep()));
        }
        let view = self.cache.view();
        if let Some(lost) = view.lost_epoch().filter(|_| self.engine.store.why_closed().is_none()) {
            let (store, own) = (self.engine.store.clone(), view.revision().epoch());
            self.upkeep.spawn(async move { drop(store.close_as_behind(own, lost).await) });
        }
        let (reclaims, rotations) =
            (self.cache.reclaims(), self.cache.rotations(super::unix_seconds()));
        let lost = self.seen.borrow().lost(self.cache.view());
        lost.into_iter()
            .chain(reclaims)
            .chain(rotations)
            .chain(self.cache.proxy_upkeep(super::unix_seconds()))
            .for_each(|write| self.engine.write_unattended(write));
        self.engine.metrics.name_awaited(self.cache.rotation_awaits());
        let unconfirmed = self.cache.unconfirmed_time(self.engine.now());
        self.engine.metrics.gateways_unconfirmed_seconds.set(unconfirmed.as_secs_f64());
        let backlog = self.engine.queues.schedule(|scheduler| scheduler.backlog());
        self.engine.metrics.writes_queued.set(backlog as i64);
        let FleetReport { store_stale, relays, .. } = self.report();
        self.log_addresses(store_stale);
        let stale = store_stale.unwrap_or(self.engine.now());
        let counts_moves = self.engine.now() >= self.next_move_count;
        if counts_moves {
            self.next_move_count = self.engine.now() + MOVE_COUNT_GAP;
        }
        // These go through every agent or every port, and no commit may wait for that.
        let (engine, view) = (self.engine.clone(), self.cache.view().clone());
        spawn_blocking(move || {
            engine.metrics.observe(&view, stale, relays.len());
            if counts_moves {
                let stuck = view.stuck_moves(super::unix_seconds()).count();
                engine.metrics.moves_stuck.set(stuck as i64);
            }
        });
    }
}
