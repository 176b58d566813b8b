//! A list of equal servers that the proxy passes requests on to.

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use crate::Ended;

const CHECK_PAUSE: Duration = Duration::from_secs(2);

/// For how long a server is judged by its last answer.
const MEMORY: Duration = Duration::from_secs(600);

pub struct Servers<T> {
    all: Vec<T>,
    /// The one that answered last. Hosts start at random, which spreads the load.
    preferred: AtomicUsize,
    /// When each was last asked, and how long it took.
    last: Mutex<Vec<Option<(Instant, Duration)>>>,
    needs_check: AtomicBool,
    are_down: AtomicBool,
}

impl<T> Servers<T> {
    pub fn new(all: Vec<T>) -> Self {
        let preferred = rand::random_range(0..all.len().max(1)).into();
        let last = Mutex::new(vec![None; all.len()]);
        Self { preferred, last, needs_check: (!all.is_empty()).into(), are_down: false.into(), all }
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

    /// A failure takes [`Duration::MAX`].
    pub fn note(&self, number: usize, took: Duration) {
        self.last.lock()[number] = Some((Instant::now(), took));
    }

    /// The next one that is not known to take over half as long, or else this one.
    pub fn quicker_than(&self, number: usize, took: Duration) -> usize {
        let last = self.last.lock();
        let may_be = |it: &usize| {
            last[*it].is_none_or(|(at, theirs)| theirs < took / 2 || at.elapsed() > MEMORY)
        };
        (number + 1..last.len()).chain(0..number).find(may_be).unwrap_or(number)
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
