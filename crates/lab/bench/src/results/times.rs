//! The times of writes: to an answer, and until the last agent has applied them.

use std::ops::Range;

use meshgate_workload::{Micros, Plan};

use crate::{
    api_driver::{Attempt, AttemptResult, Journal},
    clock::{millis, seconds},
    machine::{Applied, Applies},
    report::{NEVER_MS, Spread, Writes},
};

const SLOWEST_SHOWN: usize = 12;

/// Something that took `ms`, and that belongs to the time `at`.
pub(super) struct Timed<T> {
    pub at: Micros,
    pub ms: f64,
    pub what: T,
}

/// Each list is in order of time.
pub(super) struct Times<'a> {
    plan: &'a Plan,
    journal: &'a Journal,
    applies: Vec<Timed<(usize, Applied)>>,
    attempts: Vec<Timed<AttemptResult>>,
}

impl<'a> Times<'a> {
    pub fn new(plan: &'a Plan, journal: &'a Journal, applies: &Applies) -> Self {
        let apply = |(&ack, &applied): (&u32, &Applied)| {
            let (at, ms) = (journal.acks.get(ack as usize)?.at, millis(applied.took).min(NEVER_MS));
            Some(Timed { at, ms, what: (ack as usize, applied) })
        };
        let attempt = |attempt: &Attempt| Timed {
            at: attempt.sent_at,
            ms: millis(attempt.took),
            what: attempt.result,
        };
        Self {
            plan,
            journal,
            applies: in_order(applies.by_ack.iter().filter_map(apply)),
            attempts: in_order(journal.attempts.iter().map(attempt)),
        }
    }

    pub fn applies(&self, during: &Range<Micros>) -> Spread {
        spread(within(&self.applies, during))
    }

    /// How many times an agent had to apply a write.
    pub fn deliveries(&self, during: &Range<Micros>) -> u64 {
        within(&self.applies, during).iter().map(|apply| u64::from(apply.what.1.holders)).sum()
    }

    pub fn writes(&self, during: &Range<Micros>) -> Writes {
        let of = |fate| {
            within(&self.attempts, during).iter().filter(move |attempt| attempt.what == fate)
        };
        let saved = spread(of(AttemptResult::Saved));
        Writes {
            saved: saved.count,
            refused: of(AttemptResult::Refused).count() as u64,
            unknown: of(AttemptResult::Unknown).count() as u64,
            p50_ms: saved.p50,
            p99_ms: saved.p99,
        }
    }

    pub fn slowest_applies(&self, during: &Range<Micros>) -> Vec<String> {
        slowest(within(&self.applies, during), |&(ack, applied)| {
            let (change, ack) = (self.plan.change(self.journal.acked[ack]), self.journal.acks[ack]);
            format!(
                "version {} of tenant {}, {:?}, acknowledged at {:.3} s: {} was the last of {}",
                ack.version,
                change.tenant,
                change.action,
                seconds(ack.at),
                self.plan.host_name(applied.last),
                applied.holders,
            )
        })
    }
}

pub(super) fn in_order<T>(items: impl Iterator<Item = Timed<T>>) -> Vec<Timed<T>> {
    let mut items: Vec<_> = items.collect();
    items.sort_by_key(|item| item.at);
    items
}

pub(super) fn within<'a, T>(items: &'a [Timed<T>], during: &Range<Micros>) -> &'a [Timed<T>] {
    let before = |at| items.partition_point(|item| item.at < at);
    &items[before(during.start)..before(during.end)]
}

fn spread<'a, T: 'a>(items: impl IntoIterator<Item = &'a Timed<T>>) -> Spread {
    Spread::of(items.into_iter().map(|item| item.ms))
}

pub(super) fn slowest<T>(items: &[Timed<T>], describe: impl Fn(&T) -> String) -> Vec<String> {
    let mut items: Vec<_> = items.iter().collect();
    items.sort_by(|a, b| b.ms.total_cmp(&a.ms));
    let line = |item: &Timed<T>| match item.ms {
        NEVER_MS => format!("never: {}", describe(&item.what)),
        ms => format!("{ms:.1} ms: {}", describe(&item.what)),
    };
    items.into_iter().take(SLOWEST_SHOWN).map(line).collect()
}
