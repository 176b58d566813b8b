//! A list of equal servers that the proxy passes requests on to.

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use crate::Ended;

const CHECK_PAUSE: Duration = Duration::from_secs(2);

pub struct Servers<T> {
    all: Vec<T>,
    /// The one that answered last. Hosts start at random, which spreads the load.
    preferred: AtomicUsize,
    needs_check: AtomicBool,
    are_down: AtomicBool,
}

impl<T> Servers<T> {
    pub fn new(all: Vec<T>) -> Self {
        let preferred = rand::random_range(0..all.len().max(1)).into();
        Self { preferred, needs_check: (!all.is_empty()).into(), are_down: false.into(), all }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Each with its number, the preferred one first.
    pub fn in_order(&self) -> Vec<(usize, &T)> {
        let mut all = Vec::from_iter(self.all.iter().enumerate());
        all.rotate_left(self.preferred.load(Relaxed));
        all
    }

    /// The first follows the last.
    pub fn prefer(&self, number: usize) {
        self.preferred.store(number % self.all.len(), Relaxed);
    }

    /// None has answered a request. That may be the request's fault, so it only brings a check about.
    pub fn suspect(&self) {
        self.needs_check.store(true, Relaxed);
    }

    /// Whether none passed the last check.
    pub fn are_down(&self) -> bool {
        self.are_down.load(Relaxed)
    }

    /// Checks them at the start, when they are suspected, and for as long as they are down.
    pub async fn watch<'a, F: Future<Output = bool>>(
        &'a self,
        answers: impl Fn(&'a T) -> F,
    ) -> Ended {
        loop {
            if self.needs_check.swap(false, Relaxed) || self.are_down() {
                let results = futures_util::future::join_all(self.all.iter().map(&answers)).await;
                self.are_down.store(!results.contains(&true), Relaxed);
            }
            tokio::time::sleep(CHECK_PAUSE).await;
        }
    }
}
