//! Limits how many costly requests one project has under way, so that it cannot take all of a
//! server's threads or memory.

use std::hash::{BuildHasher, RandomState};

use tokio::sync::{Semaphore, SemaphorePermit};

/// Projects share this many gates by a hash, so nothing is kept for each project.
const GATES: usize = 256;
const PLACES_PER_GATE: usize = 4;

pub struct Gates {
    hasher: RandomState,
    gates: [Semaphore; GATES],
}

impl Default for Gates {
    fn default() -> Self {
        let gates = std::array::from_fn(|_| Semaphore::new(PLACES_PER_GATE));
        Self { hasher: RandomState::new(), gates }
    }
}

impl Gates {
    /// Waits for a place, which is held until the result is dropped.
    pub async fn enter(&self, project: &str) -> Option<SemaphorePermit<'_>> {
        self.gates[self.hasher.hash_one(project) as usize % GATES].acquire().await.ok()
    }
}
