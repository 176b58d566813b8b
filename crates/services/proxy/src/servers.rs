//! A list of equal servers that the proxy passes requests on to.

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use parking_lot::Mutex;

use crate::Ended;

const CHECK_PAUSE: Duration = Duration::from_secs(2);

/// For how long a server is judged by its last answer. That doubles with each later try that goes no better.
const FIRST_MEMORY: Duration = Duration::from_secs(15);
const MAX_MEMORY: Duration = Duration::from_secs(600);

/// How a request to a server has gone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Try {
    Took(Duration),
    /// It has said that it cannot serve that.
    Failed,
    Unanswered,
}

#[derive(Clone, Copy)]
struct Last {
    outcome: Try,
    at: Instant,
    memory: Duration,
    /// The end of that memory.
    until: Instant,
}

impl Last {
    fn took(&self) -> Duration {
        if let Try::Took(time) = self.outcome { time } else { Duration::MAX }
    }

    /// Checks find out when such a server is back, so that no guest has to wait for it.
    fn is_awaited(&self, now: Instant) -> bool {
        self.outcome == Try::Unanswered && now < self.at + MAX_MEMORY
    }

    fn holds(&self, now: Instant) -> bool {
        self.is_awaited(now) || now < self.until
    }
}

pub struct Servers<T> {
    all: Vec<T>,
    /// The one that answered last. Hosts start at random, which spreads the load.
    preferred: AtomicUsize,
    last: Mutex<Vec<Option<Last>>>,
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

    pub fn note(&self, number: usize, outcome: Try, now: Instant) {
        let last = &mut self.last.lock()[number];
        let new = Last { outcome, at: now, memory: FIRST_MEMORY, until: now };
        let memory =
            match last.filter(|old| old.took() >= new.took() / 2 && new.took() >= old.took() / 2) {
                Some(old) if old.holds(now) => old.memory,
                Some(old) => (2 * old.memory).min(MAX_MEMORY),
                None => FIRST_MEMORY,
            };
        *last = Some(Last { memory, until: now + memory, ..new });
    }

    /// It has answered a check. If it has left requests unanswered after such a one before, it waits for its time.
    fn note_return(&self, number: usize) {
        if let Some(last) =
            self.last.lock()[number].as_mut().filter(|it| it.outcome == Try::Unanswered)
        {
            last.outcome = Try::Failed;
            if last.memory == FIRST_MEMORY {
                last.until = last.at;
            }
        }
    }

    /// The next one that is not known to take over half as long, or else this one.
    pub fn quicker_than(&self, number: usize, took: Duration, now: Instant) -> usize {
        let last = self.last.lock();
        let may_be = |it: &usize| last[*it].is_none_or(|it| it.took() < took / 2 || !it.holds(now));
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

    /// Checks them at the start, when they are suspected, and for as long as they are down. So it does one that is awaited.
    pub async fn watch<'a, F: Future<Output = bool>>(
        &'a self,
        answers: impl Fn(&'a T) -> F,
    ) -> Ended {
        loop {
            let of_all = self.needs_check.swap(false, Relaxed) || self.are_down();
            let is_awaited =
                |it: &usize| self.last.lock()[*it].is_some_and(|it| it.is_awaited(Instant::now()));
            let due = Vec::from_iter((0..self.all.len()).filter(|it| of_all || is_awaited(it)));
            let results = join_all(due.iter().map(|&it| answers(&self.all[it]))).await;
            if of_all {
                self.are_down.store(!results.contains(&true), Relaxed);
            }
            due.into_iter().zip(results).filter(|it| it.1).for_each(|it| self.note_return(it.0));
            tokio::time::sleep(CHECK_PAUSE).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_server_that_has_failed_or_been_slow_is_tried_again_soon_and_then_ever_later() {
        for outcome in [Try::Failed, Try::Took(3 * SECOND)] {
            let (servers, start, mut tries) =
                (Servers::new(vec![(); 2]), Instant::now(), Vec::new());
            for second in 0..2_000 {
                let now = start + second * SECOND;
                if servers.quicker_than(0, 2 * SECOND, now) == 1 {
                    servers.note(1, outcome, now);
                    tries.push(second);
                }
            }
            assert_eq!(tries, [0, 15, 45, 105, 225, 465, 945, 1_545]);
        }
    }

    #[tokio::test]
    async fn a_silent_server_is_tried_again_once_it_answers_a_check_unless_that_has_misled_before()
    {
        let servers = Servers::new(vec![(); 2]);
        let is_tried_after_check = async |is_back: bool, later: u32| {
            servers.note(1, Try::Unanswered, Instant::now());
            let checks = servers.watch(|()| std::future::ready(is_back));
            assert!(futures_util::FutureExt::now_or_never(checks).is_none());
            servers.quicker_than(0, SECOND, Instant::now() + later * SECOND) == 1
        };
        assert!(!is_tried_after_check(false, 100).await);
        assert!(is_tried_after_check(true, 0).await);
        assert!(!is_tried_after_check(true, 0).await);
    }
}
