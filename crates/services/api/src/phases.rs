//! Where a request's time goes: for its `Server-Timing` header, and for Prometheus.

use std::{
    collections::VecDeque,
    sync::OnceLock,
    time::{Duration, Instant},
};

use meshgate_model::{Outcome, Revision};
use meshgate_telemetry::phase_histogram;
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{family::Family, histogram::Histogram},
    registry::Registry,
};

/// Far more than a server saves between a transaction's end and its answers. A write that finds its own
/// forgotten shows no `queue` and no `store`.
const REMEMBERED_TRANSACTIONS: usize = 256;

/// The steps of a request, in order. The last lasts until its reply is ready.
#[derive(Clone, Copy)]
pub enum Phase {
    /// Reading its body, checking its token, and parsing it.
    Receive,
    /// A write waits for its tenant's turn, and is decided.
    Queue,
    /// The store saves a write, or confirms that a read sees every earlier one.
    Store,
}

const NAMES: [&str; 4] = ["receive", "queue", "store", "answer"];

/// When one request came, and when each of its phases ended.
pub struct Stopwatch {
    came: Instant,
    ends: [OnceLock<Instant>; 3],
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { came: Instant::now(), ends: Default::default() }
    }

    pub fn elapsed(&self) -> Duration {
        self.came.elapsed()
    }

    /// Only the first call for a phase counts.
    pub fn end(&self, phase: Phase) {
        self.end_at(phase, Instant::now());
    }

    fn end_at(&self, phase: Phase, at: Instant) {
        _ = self.ends[phase as usize].set(at);
    }

    /// They add up to the time until `now`. `None` unless it was received: a stranger learns no timings.
    fn laps(&self, now: Instant) -> Option<Vec<(&'static str, Duration)>> {
        self.ends[Phase::Receive as usize].get()?;
        let ends = self.ends.iter().map(|end| end.get().copied()).chain([Some(now)]);
        let mut since = self.came;
        let laps = NAMES.into_iter().zip(ends).filter_map(|(name, end)| {
            let end = end?.max(since);
            Some((name, end - std::mem::replace(&mut since, end)))
        });
        Some(laps.collect())
    }
}

type Labels = [(&'static str, &'static str); 2];

/// The phases of all of a server's requests.
pub struct Phases {
    seconds: Family<Labels, Histogram, fn() -> Histogram>,
    /// The latest that were saved, with when each left and was answered.
    transactions: Mutex<VecDeque<(Revision, Instant, Instant)>>,
}

impl Phases {
    pub fn register(registry: &mut Registry) -> Self {
        let seconds = Family::<_, _, fn() -> Histogram>::new_with_constructor(phase_histogram);
        let help = "Reads' and writes' time in each phase: receive, queue, store and answer";
        registry.register("request_phase_seconds", help, seconds.clone());
        for (kind, phase) in ["read", "write"].into_iter().flat_map(|it| NAMES.map(|of| (it, of))) {
            if (kind, phase) != ("read", "queue") {
                drop(seconds.get_or_create(&[("kind", kind), ("phase", phase)]));
            }
        }
        Self { seconds, transactions: Mutex::default() }
    }

    /// Call it as soon as the store has answered, and before any client is.
    pub fn note_transaction(&self, outcome: &Outcome, took: Duration) {
        let (&Outcome::Saved(revision), now) = (outcome, Instant::now()) else { return };
        let mut transactions = self.transactions.lock();
        transactions.truncate(REMEMBERED_TRANSACTIONS - 1);
        transactions.push_front((revision, now - took, now));
    }

    /// Ends a write's `queue` and `store` by the transaction that made `revision`, unless that was an earlier request's.
    pub fn note_saved(&self, stopwatch: &Stopwatch, revision: Revision) {
        let found = self.transactions.lock().iter().find(|it| it.0 == revision).copied();
        if let Some((_, left, answered)) = found.filter(|it| it.1 >= stopwatch.came) {
            stopwatch.end_at(Phase::Queue, left);
            stopwatch.end_at(Phase::Store, answered);
        }
    }

    /// Counts a request whose reply is ready, and returns its `Server-Timing`.
    pub fn finish(&self, stopwatch: &Stopwatch, kind: &'static str) -> Option<String> {
        let laps = stopwatch.laps(Instant::now())?;
        for &(phase, took) in &laps {
            self.seconds
                .get_or_create(&[("kind", kind), ("phase", phase)])
                .observe(took.as_secs_f64());
        }
        let entry = |(name, took): (_, Duration)| {
            format!("{name};dur={}.{:03}", took.as_millis(), took.as_micros() % 1000)
        };
        Some(laps.into_iter().map(entry).collect::<Vec<_>>().join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(phases: &Phases, stopwatch: &Stopwatch) -> Vec<String> {
        let header = phases.finish(stopwatch, "write").unwrap_or_default();
        header.split(", ").filter_map(|it| Some(it.split_once(";dur=")?.0.to_owned())).collect()
    }

    #[test]
    fn a_write_shows_its_own_transaction_and_a_replay_none() {
        let (phases, write) = (Phases::register(&mut Registry::default()), Stopwatch::start());
        assert_eq!(names(&phases, &write), [""; 0]);
        write.end(Phase::Receive);
        phases.note_transaction(&Outcome::Saved(Revision(7)), Duration::ZERO);
        phases.note_saved(&write, Revision(7));
        assert_eq!(names(&phases, &write), NAMES);

        std::thread::sleep(Duration::from_millis(1));
        let replay = Stopwatch::start();
        replay.end(Phase::Receive);
        phases.note_saved(&replay, Revision(7));
        assert_eq!(names(&phases, &replay), ["receive", "answer"]);
    }

    #[test]
    fn the_phases_add_up_to_the_whole() {
        let stopwatch = Stopwatch::start();
        let at = |ms| stopwatch.came + Duration::from_millis(ms);
        stopwatch.end_at(Phase::Receive, at(1));
        stopwatch.end_at(Phase::Store, at(6));
        let laps = stopwatch.laps(at(8)).unwrap().into_iter();
        let laps: Vec<_> = laps.map(|(name, took)| (name, took.as_millis())).collect();
        assert_eq!(laps, [("receive", 1), ("store", 5), ("answer", 2)]);
    }
}
