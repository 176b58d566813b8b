//! Limits how many things one project, or one address, has under way. The rest wait in their order.

use std::{
    collections::HashMap,
    hash::Hash,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Keys that nobody holds or waits for are forgotten once the map is full and has this many.
const MIN_KEPT_KEYS: usize = 64;

/// A semaphore for each key.
pub struct Gate<K> {
    places: usize,
    by_key: Mutex<HashMap<K, Weak<Semaphore>>>,
}

/// Held until it is dropped.
pub type Place = Option<OwnedSemaphorePermit>;

impl<K: Hash + Eq> Gate<K> {
    pub fn new(places: usize) -> Self {
        Self { places, by_key: Mutex::default() }
    }

    pub async fn enter(&self, key: K) -> Place {
        // It fails only if the semaphore is closed, and nothing closes it.
        self.semaphore(key).acquire_owned().await.ok()
    }

    fn semaphore(&self, key: K) -> Arc<Semaphore> {
        let mut by_key = self.by_key.lock();
        if by_key.len() >= by_key.capacity().max(MIN_KEPT_KEYS) {
            by_key.retain(|_, semaphore| semaphore.strong_count() > 0);
        }
        let entry = by_key.entry(key).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let semaphore = Arc::new(Semaphore::new(self.places));
            *entry = Arc::downgrade(&semaphore);
            semaphore
        })
    }
}
