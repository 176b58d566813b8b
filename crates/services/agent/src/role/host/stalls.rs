//! Times how long ports have been without their device or their NAT, for `meshgate status`.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::ObjectRef;

/// Two looks short of the 30 s that are promised.
const PATIENCE: Duration = Duration::from_secs(25);
const MAX_LISTED: usize = 100;

#[derive(Default)]
pub struct Stalls {
    since: BTreeMap<ObjectRef, Duration>,
    drops: u64,
    dropping_until: Duration,
}

impl Stalls {
    /// Whether that count has risen lately. An idle guest's wait harms nobody, and may not have begun.
    pub fn is_dropping(&mut self, drops: u64, now: Duration) -> bool {
        if std::mem::replace(&mut self.drops, drops) < drops {
            self.dropping_until = now + 2 * PATIENCE;
        }
        now < self.dropping_until
    }

    /// Takes all that wait now, and returns those that have done so for long.
    pub fn review(
        &mut self,
        waiting: impl Iterator<Item = (ObjectRef, String)>,
        now: Duration,
    ) -> Vec<(ObjectRef, String)> {
        let mut waiting = BTreeMap::from_iter(waiting);
        self.since.retain(|port, _| waiting.contains_key(port));
        waiting.retain(|&port, _| now >= *self.since.entry(port).or_insert(now) + PATIENCE);
        waiting.into_iter().take(MAX_LISTED).collect()
    }
}
