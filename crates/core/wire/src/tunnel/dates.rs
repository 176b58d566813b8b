//! A session's *date* is the latest revision of the store that its sender knew when it began.
//!
//! Nobody can name a revision before the store has made it. So if the store has confirmed an earlier one to
//! this process, the session is newer than that confirmation, and no earlier process can have had its packets.

use std::time::Duration;

use meshgate_model::{Epoch, Revision, SplitMix};

use super::timestamps::MAX_ROUND_TRIP;

/// A batch says how old it was when it left its relay, but not how late it has come. So a date must also be
/// later than a confirmation of this age.
const CONFIRMATION_LIFE: Duration = Duration::from_secs(5);

/// So many readings that are this far apart cover [`MAX_ROUND_TRIP`].
const KEPT: usize = 8;
const READING_GAP: Duration = Duration::from_millis(250);

/// The store was no further than each revision at its time. Newest first.
#[derive(Default)]
struct Readings([Option<(Revision, Duration)>; KEPT]);

impl Readings {
    fn add(&mut self, revision: Revision, at: Duration) {
        if self.0[0].is_none_or(|last| at >= last.1 + READING_GAP) {
            self.0.rotate_right(1);
            self.0[0] = Some((revision, at));
        }
    }

    /// Any later revision is younger than `age`.
    fn oldest_within(&self, age: Duration, now: Duration) -> Option<Revision> {
        self.0.iter().flatten().rfind(|it| now <= it.1 + age).map(|it| it.0)
    }
}

/// What a process knows of the store's progress.
#[derive(Default)]
pub(super) struct Dates {
    latest: Revision,
    /// The first that was confirmed.
    pub first: Option<Revision>,
    confirmed: Readings,
    reported: Readings,
    /// The numbers of the last requests for a confirmation, and when each was made.
    asked: [Option<(u64, Duration)>; 2],
}

impl Dates {
    pub fn ask(&mut self, number: u64, now: Duration) {
        self.asked = [Some((number, now)), self.asked[0]];
    }

    pub fn hear(&mut self, (revision, echo): (Revision, u64), fresh_at: Option<Duration>) {
        self.latest = self.latest.max(revision);
        fresh_at.into_iter().for_each(|at| self.reported.add(self.latest, at));
        if let Some((_, at)) = self.asked.iter_mut().find_map(|it| it.take_if(|it| it.0 == echo)) {
            self.first.get_or_insert(self.latest);
            self.confirmed.add(self.latest, at);
        }
    }

    /// Any later revision is newer than this process, and less than [`MAX_ROUND_TRIP`] old.
    pub fn recent_after(&self, now: Duration) -> Option<Revision> {
        let confirmed = self.confirmed.oldest_within(CONFIRMATION_LIFE, now)?;
        Some(confirmed.max(self.reported.oldest_within(MAX_ROUND_TRIP, now)?))
    }

    pub fn is_recent(&self, date: Revision, now: Duration) -> bool {
        self.recent_after(now).is_some_and(|it| date > it)
    }

    /// The epoch and the salt for a new session, if its receiver is likely to find that date recent.
    pub fn salt(&self, now: Duration) -> Option<(Epoch, u32)> {
        let (epoch, number) = (self.latest.epoch(), self.latest.number() as u32);
        self.is_recent(self.latest, now).then(|| (epoch, number.wrapping_add(offset(epoch))))
    }

    /// A salt has 32 bits of its date. The rest is that of the latest revision, or of this one if that is later.
    pub fn date(&self, (epoch, salt): (Epoch, u32), known: Revision) -> Revision {
        let (low, near) = (salt.wrapping_sub(offset(epoch)), self.latest.max(known));
        let ahead = low.wrapping_sub(near.number() as u32).cast_signed();
        let number = near.number().checked_add_signed(ahead.into());
        Revision::new(epoch, number.filter(|_| near.epoch() == epoch).unwrap_or(0))
    }
}

/// Epochs may repeat a revision's number, and a salt is part of a nonce.
fn offset(epoch: Epoch) -> u32 {
    SplitMix::new(epoch.0.into()).next_u64() as u32
}
