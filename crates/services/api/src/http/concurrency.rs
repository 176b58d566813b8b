//! Limits how many costly requests one project has under way, so that it cannot take all of a
//! server's threads or memory.

use std::hash::{BuildHasher, RandomState};

use tokio::sync::{Semaphore, SemaphorePermit};

/// Projects share this many semaphores by a hash, so nothing is kept for each project.
const LIMITS: usize = 256;
const REQUESTS_PER_LIMIT: usize = 4;

pub struct ConcurrencyLimits {
    hasher: RandomState,
    limits: [Semaphore; LIMITS],
}

impl Default for ConcurrencyLimits {
    fn default() -> Self {
        let limits = std::array::from_fn(|_| Semaphore::new(REQUESTS_PER_LIMIT));
        Self { hasher: RandomState::new(), limits }
    }
}

impl ConcurrencyLimits {
    /// Waits for a place, which is held until the result is dropped.
    pub async fn enter(&self, project: &str) -> Option<SemaphorePermit<'_>> {
        self.limits[self.hasher.hash_one(project) as usize % LIMITS].acquire().await.ok()
    }
}
