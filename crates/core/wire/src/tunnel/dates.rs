//! A session's *date* is the latest revision of the store that its sender knew when it began.
//!
//! Nobody can name a revision before the store has made it. So if the store has confirmed an earlier one to
//! this process, the session is newer than that confirmation, and no earlier process can have had its packets.

use std::time::Duration;

use meshgate_model::{Epoch, Revision, SplitMix};

use super::timestamps::MAX_ROUND_TRIP;

/// Enough for the last [`MAX_ROUND_TRIP`].
const KEPT: usize = 4;

/// What a process knows of the store's progress.
#[derive(Default)]
pub(super) struct Dates {
    latest: Revision,
    /// The first that was confirmed.
    pub first: Option<Revision>,
    /// The store was no further than that revision at that time. Newest first.
    confirmed: [Option<(Revision, Duration)>; KEPT],
    /// The numbers of the last requests for a confirmation, and when each was made.
    asked: [Option<(u64, Duration)>; 2],
}

impl Dates {
    pub fn ask(&mut self, number: u64, now: Duration) {
        self.asked = [Some((number, now)), self.asked[0]];
    }

    pub fn hear(&mut self, revision: Revision, echo: u64) {
        self.latest = self.latest.max(revision);
        if let Some((_, at)) = self.asked.iter_mut().find_map(|it| it.take_if(|it| it.0 == echo)) {
            self.first.get_or_insert(self.latest);
            self.confirmed.rotate_right(1);
            self.confirmed[0] = Some((self.latest, at));
        }
    }

    /// Any later revision is less than [`MAX_ROUND_TRIP`] old. `None` if the store has confirmed none so lately.
    pub fn recent_after(&self, now: Duration) -> Option<Revision> {
        let oldest = self.confirmed.iter().flatten().rfind(|it| now <= it.1 + MAX_ROUND_TRIP);
        oldest.map(|it| it.0)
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
