//! Keeps count of the clients' connections, and closes those that take too much or too long.
//!
//! A server that is full makes room, at the cost of whoever has the most. Were it to refuse new
//! connections instead, anybody could shut it by opening some and sending nothing.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    net::{IpAddr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::sync::Notify;

use crate::metrics::Metrics;

/// Both are longer than common clients keep such a connection, so that it is never closed under a request.
const UNUSED_TIME: Duration = Duration::from_secs(120);
const IDLE_TIME: Duration = Duration::from_secs(600);
/// A large reply gets more time to be read, at this rate.
const MIN_BYTES_PER_SECOND: f64 = (1 << 20) as f64;
/// A connection goes back to the main lane once it has carried nothing of a busy caller for this long.
const BUSY_TIME: Duration = Duration::from_secs(1);
/// An ordinary request holds less than this, and counts once.
const BYTES_PER_WEIGHT: usize = 8 << 10;
/// The part of the load that is for callers who have yet to log in. An evacuation opens thousands of connections at once.
const MAX_STRANGERS_LOAD: usize = 8192;
/// What each further request on a stranger's connection adds to that, for its task.
const TASK_WEIGHT: usize = 4;
const SWEEP_TIME: Duration = Duration::from_secs(1);

pub struct Connections {
    open: Mutex<HashMap<u64, Arc<Connection>>>,
    /// Each connection counts once, or by the weights of its requests if those come to more.
    load: AtomicUsize,
    /// The part of it that has no owner.
    strangers_load: AtomicUsize,
    /// What strangers' closed connections still hold, until their tasks have run.
    lingering_load: AtomicUsize,
    max_load: usize,
    reply_time: Duration,
    last_id: AtomicU64,
    gauge: Gauge,
    closed: Counter,
}

pub struct Connection {
    pub peer: IpAddr,
    pub local: Option<SocketAddr>,
    id: u64,
    opened: Instant,
    all: Arc<Connections>,
    state: Mutex<State>,
    news: Notify,
}

struct State {
    /// The project of its latest request. All that have not authenticated count as one owner.
    owner: Option<Arc<str>>,
    /// Its requests, each with the time by which the reply must have been read, once there is one.
    requests: BTreeMap<u64, Option<Instant>>,
    /// The sum of their weights.
    weight: usize,
    /// How many bytes its TLS and HTTP can hold, outside of any request.
    buffered: usize,
    idle_until: Instant,
    busy_until: Option<Instant>,
    is_closed: bool,
}

impl State {
    fn load(&self) -> usize {
        if self.is_closed { 0 } else { self.weight.max(1) }
    }

    /// What it holds for a stranger, in weights.
    fn held(&self) -> usize {
        let tasks = self.requests.len().saturating_sub(1) * TASK_WEIGHT;
        if self.owner.is_some() {
            0
        } else {
            self.weight + tasks + self.buffered / BYTES_PER_WEIGHT
        }
    }

    fn strangers_load(&self) -> usize {
        if self.is_closed || self.owner.is_some() { 0 } else { self.held().max(1) }
    }

    fn lingering_load(&self) -> usize {
        if self.is_closed { self.held() } else { 0 }
    }

    fn is_overdue(&self, now: Instant) -> bool {
        let is_unread = self.requests.values().flatten().any(|&deadline| deadline < now);
        is_unread || self.requests.is_empty() && self.idle_until < now
    }
}

pub enum Fate {
    Close,
    Lane { is_busy: bool },
}

/// A request, from its headers until the last byte of its reply has been handed to the kernel.
pub struct Exchange {
    connection: Arc<Connection>,
    id: u64,
    weight: usize,
}

impl Connections {
    pub fn new(max_load: usize, reply_time: Duration, metrics: &Metrics) -> Arc<Self> {
        let (gauge, closed) = (metrics.connections.clone(), metrics.connections_closed.clone());
        Arc::new(Self {
            open: Mutex::default(),
            load: AtomicUsize::default(),
            strangers_load: AtomicUsize::default(),
            lingering_load: AtomicUsize::default(),
            max_load,
            reply_time,
            last_id: AtomicU64::default(),
            gauge,
            closed,
        })
    }

    /// Call [`Connection::forget`] when it has ended.
    pub fn add(self: &Arc<Self>, peer: IpAddr, local: Option<SocketAddr>) -> Arc<Connection> {
        self.make_room();
        let opened = Instant::now();
        let idle_until = opened + UNUSED_TIME;
        let state = State {
            owner: None,
            requests: BTreeMap::new(),
            weight: 0,
            buffered: 0,
            idle_until,
            busy_until: None,
            is_closed: false,
        };
        let (id, all) = (self.last_id.fetch_add(1, Relaxed), self.clone());
        let connection = Arc::new(Connection {
            peer,
            local,
            id,
            opened,
            all,
            state: state.into(),
            news: Notify::new(),
        });
        self.load.fetch_add(1, Relaxed);
        self.strangers_load.fetch_add(1, Relaxed);
        self.open.lock().insert(id, connection.clone());
        connection
    }

    /// Closes what is overdue, and takes out of the busy lane what has calmed down, for ever.
    pub async fn sweep(&self) {
        loop {
            tokio::time::sleep(SWEEP_TIME).await;
            let (open, now) = (self.open.lock(), Instant::now());
            self.gauge.set(open.len() as i64);
            for connection in open.values() {
                if connection.state.lock().busy_until.take_if(|until| *until < now).is_some() {
                    connection.news.notify_one();
                }
                if connection.state.lock().is_overdue(now) {
                    connection.close();
                }
            }
        }
    }

    /// Closes the strangers that have held most for longest. An honest caller is soon no stranger.
    fn thin_out_strangers(&self) {
        let is_over = |limit| self.strangers_load.load(Relaxed) >= limit;
        let open = is_over(MAX_STRANGERS_LOAD).then(|| self.open.lock());
        let Some(open) = open.filter(|_| is_over(MAX_STRANGERS_LOAD)) else { return };
        let (mut strangers, now) = (Vec::new(), Instant::now());
        for connection in open.values() {
            let (load, age) = (connection.state.lock().strangers_load(), now - connection.opened);
            strangers.extend((load > 0).then_some((load as u128 * age.as_nanos(), connection)));
        }
        strangers.sort_unstable_by_key(|&(rank, _)| rank);
        while is_over(MAX_STRANGERS_LOAD - MAX_STRANGERS_LOAD / 16)
            && let Some((_, connection)) = strangers.pop()
        {
            connection.close();
        }
    }

    /// Closes a sixteenth at once, because finding whose to close means looking at all of them.
    fn make_room(&self) {
        self.thin_out_strangers();
        let is_over = |limit| self.load.load(Relaxed) >= limit;
        let open = is_over(self.max_load).then(|| self.open.lock());
        let Some(open) = open.filter(|_| is_over(self.max_load)) else { return };
        let mut owners: HashMap<_, (usize, Vec<_>)> = HashMap::new();
        for connection in open.values() {
            let state = connection.state.lock();
            let (load, own) = owners.entry(state.owner.clone()).or_default();
            *load += state.load();
            // The last goes first: an idle one before a busy one, and an old one before a new one.
            let rank = (state.requests.is_empty(), state.load(), Reverse(connection.id));
            own.push((rank, connection));
        }
        owners.values_mut().for_each(|(_, own)| own.sort_unstable_by_key(|&(rank, _)| rank));
        while is_over(self.max_load - self.max_load / 16)
            && let Some((load, own)) = owners.values_mut().max_by_key(|(load, _)| *load)
            && let Some(((_, its_load, _), connection)) = own.pop()
        {
            *load -= its_load;
            connection.close();
        }
    }
}

impl Connection {
    /// For a request that can hold so many `bytes` that nothing else counts.
    pub fn begin(self: &Arc<Self>, bytes: usize) -> Exchange {
        let (id, weight) = (self.all.last_id.fetch_add(1, Relaxed), 1 + bytes / BYTES_PER_WEIGHT);
        self.edit(|state| {
            state.requests.insert(id, None);
            state.weight += weight;
        });
        self.all.make_room();
        Exchange { connection: self.clone(), id, weight }
    }

    pub fn belongs_to(&self, project: &str) {
        self.edit(|state| {
            if state.owner.as_deref() != Some(project) {
                state.owner = Some(project.into());
            }
        });
    }

    /// It can hold so many more `bytes` that belong to no request.
    pub fn buffers(&self, bytes: usize) {
        self.edit(|state| state.buffered += bytes);
        self.all.thin_out_strangers();
    }

    pub fn is_strangers(&self) -> bool {
        self.state.lock().owner.is_none()
    }

    /// Whether strangers must wait for memory that is about to be freed.
    pub fn is_held_back(&self) -> bool {
        self.all.lingering_load.load(Relaxed) >= MAX_STRANGERS_LOAD / 4
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    /// It has carried a request of a caller that sends many.
    pub fn mark_busy(&self) {
        if self.state.lock().busy_until.replace(Instant::now() + BUSY_TIME).is_none() {
            self.news.notify_one();
        }
    }

    /// Returns when it should be closed, or go to another lane.
    pub async fn next_fate(&self) -> Fate {
        self.news.notified().await;
        let state = self.state.lock();
        if state.is_closed {
            Fate::Close
        } else {
            Fate::Lane { is_busy: state.busy_until.is_some() }
        }
    }

    pub fn forget(&self) {
        self.edit(|state| (state.is_closed, state.buffered) = (true, 0));
        self.all.open.lock().remove(&self.id);
    }

    fn close(&self) {
        if !self.edit(|state| std::mem::replace(&mut state.is_closed, true)) {
            self.all.closed.inc();
            self.news.notify_one();
        }
    }

    /// Changes the state, and the server's load with it.
    fn edit<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let before = (state.load(), state.strangers_load(), state.lingering_load());
        let result = change(&mut state);
        self.all.load.fetch_add(state.load().wrapping_sub(before.0), Relaxed);
        self.all.strangers_load.fetch_add(state.strangers_load().wrapping_sub(before.1), Relaxed);
        self.all.lingering_load.fetch_add(state.lingering_load().wrapping_sub(before.2), Relaxed);
        result
    }
}

impl Exchange {
    /// The reply is ready, and the client's time to read it begins.
    pub fn reply(&self, bytes: usize) {
        let more = Duration::from_secs_f64(bytes as f64 / MIN_BYTES_PER_SECOND);
        let deadline = Instant::now() + self.connection.all.reply_time + more;
        self.connection.edit(|state| state.requests.insert(self.id, Some(deadline)));
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        self.connection.edit(|state| {
            state.requests.remove(&self.id);
            state.weight -= self.weight;
            state.idle_until = Instant::now() + IDLE_TIME;
        });
    }
}
