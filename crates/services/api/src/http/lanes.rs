//! Two sets of threads: one for the connections of busy callers, and one for everything else.
//!
//! Refusing a request costs nearly as much as reading it, and a runtime serves its tasks in the order
//! of their waking. So on one runtime a flood delays every other request, and the server's own talk
//! with the store, even if all of the flood is refused.

use std::{
    hash::{BuildHasher, RandomState},
    num::NonZero,
    time::Duration,
};

use meshgate_model::TokenBucket;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};

const CORES_PER_THREAD: usize = 2;
/// The busy lane gets a third of a contended core.
const NICENESS: i32 = 5;

/// A project whose members send more requests a second than this is busy.
const QUIET_REQUESTS_PER_SECOND: usize = 500;
/// Projects share this many counters by a hash, so that nothing is kept for each.
const COUNTERS: usize = 1024;

pub struct Lanes {
    main: Handle,
    busy: Option<Runtime>,
}

impl Lanes {
    /// The caller's runtime is the main lane.
    pub fn start() -> std::io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let mut busy = Builder::new_multi_thread();
        busy.worker_threads(cores.div_ceil(CORES_PER_THREAD)).thread_name("busy-lane").enable_all();
        // A thread inherits its maker's niceness, and the lane makes threads of its own.
        let niceness = rustix::process::getpriority_process(None)? + NICENESS;
        busy.on_thread_start(move || _ = rustix::process::setpriority_process(None, niceness));
        Ok(Self { main: Handle::current(), busy: Some(busy.build()?) })
    }

    pub fn spawn(&self, is_busy: bool, task: impl Future<Output = ()> + Send + 'static) {
        self.busy.as_ref().filter(|_| is_busy).map_or(&self.main, Runtime::handle).spawn(task);
    }
}

impl Drop for Lanes {
    fn drop(&mut self) {
        self.busy.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Tells which projects send many requests.
pub struct RequestRates {
    hasher: RandomState,
    buckets: Vec<Mutex<TokenBucket>>,
}

impl Default for RequestRates {
    fn default() -> Self {
        let buckets = std::iter::repeat_with(Mutex::default).take(COUNTERS).collect();
        Self { hasher: RandomState::new(), buckets }
    }
}

impl RequestRates {
    /// Counts a request, and returns whether its project is busy.
    pub fn count(&self, project: &str, now: Duration) -> bool {
        let bucket = &self.buckets[self.hasher.hash_one(project) as usize % COUNTERS];
        !bucket.lock().take(1, QUIET_REQUESTS_PER_SECOND, QUIET_REQUESTS_PER_SECOND, now)
    }
}
