//! Runs work that takes long and can wait, such as a large list or a password's hash, so that it
//! delays no write.

use std::{hash::Hash, num::NonZero, thread};

use meshgate_neutron::Error;
use tokio::sync::oneshot;

use crate::gate::Gate;

/// A thread with this much more niceness gets a tenth of a contended core.
const NICENESS: i32 = 10;

/// Uses a quarter of the cores at most, and half of that for one key.
pub struct Background<K> {
    each: Gate<K>,
    all: Gate<()>,
}

impl<K: Hash + Eq> Default for Background<K> {
    fn default() -> Self {
        let places = (thread::available_parallelism().map_or(1, NonZero::get) / 8).max(1);
        Self { each: Gate::new(places), all: Gate::new(2 * places) }
    }
}

impl<K: Hash + Eq> Background<K> {
    /// Keys take turns. Once the work has begun it keeps its place to the end, even if the caller gives up.
    pub async fn run<T: Send + 'static>(
        &self,
        key: K,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Error> {
        let places = (self.each.enter(key).await, self.all.enter(()).await);
        let (sender, result) = oneshot::channel();
        // A thread of its own, because niceness cannot be taken back.
        let _detached = thread::Builder::new().name("background".into()).spawn(move || {
            let _ = rustix::process::nice(NICENESS);
            let _ = sender.send(work());
            drop(places);
        });
        result
            .await
            .map_err(|_| Error::unavailable("This server has no thread to spare. Try again."))
    }
}
