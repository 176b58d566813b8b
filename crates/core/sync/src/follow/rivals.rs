//! The streams that an agent keeps open beside the one in use, until some relay has served it.
//!
//! No timer can tell a slow stream from a dead one. So an agent in doubt opens another and closes none,
//! and the first to bring a fresh batch wins. Every rival's relay builds on the versions that the agent
//! holds now, so all rivals must be closed as soon as those change.

use std::time::Duration;

use meshgate_model::Revision;
use meshgate_wire::stream::Batch;

use super::{Follower, Reason, RelaySelector};
use crate::timing::{HEAD_START, JOIN_TIMEOUT, Now, SILENCE, is_stale};

/// The oldest stream to a relay gets this long for its first batch, in case the way is slow.
const PATIENCE: Duration = Duration::from_secs(60);

/// What has come on a rival, and is still unread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Offer {
    /// A part of a batch, or one from a relay that is stale or does not serve the agent yet.
    Something,
    /// A batch of this revision, from a relay that is in touch with the store.
    Fresh(Revision),
}

impl Offer {
    /// What a whole batch is worth.
    pub fn of(batch: &Batch) -> Self {
        let is_fresh = !is_stale(batch.stale_ms) && batch.revision > Revision::ZERO;
        if is_fresh { Self::Fresh(batch.revision) } else { Self::Something }
    }
}

#[derive(Debug)]
struct Rival<S> {
    relay: usize,
    stream: S,
    was_served: bool,
    since: Now,
    offer: Option<Offer>,
    /// From when it can win with a fresh batch, and with anything.
    wins_from: (Now, Now),
}

/// At most three streams to each relay: one that has been served, and the oldest and newest of the rest.
#[derive(Debug)]
pub struct Rivals<S>(Vec<Rival<S>>);

impl<S> Default for Rivals<S> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<S> Rivals<S> {
    /// Keeps a stream that has not been served yet.
    pub fn add(&mut self, relay: usize, stream: S, now: Now) {
        let wins_from = (now, now);
        self.0.push(Rival { relay, stream, was_served: false, since: now, offer: None, wins_from });
    }

    /// The same for one that has. If it still speaks, the next one gets a start on it. Returns the
    /// stream that it replaces.
    pub fn add_served(&mut self, relay: usize, stream: S, left: Reason, now: Now) -> Option<S> {
        let (fresh, any) = match left {
            Reason::NoRelay | Reason::Silent | Reason::Scouting => (Duration::ZERO, Duration::ZERO),
            Reason::Returning | Reason::LacksApi => (HEAD_START, HEAD_START),
            Reason::Stale => (HEAD_START, JOIN_TIMEOUT),
            Reason::Called => (SILENCE, JOIN_TIMEOUT),
        };
        let wins_from = (now + fresh, now + any);
        let replaced = self.0.extract_if(.., |it| it.relay == relay && it.was_served).next();
        self.0.push(Rival { relay, stream, was_served: true, since: now, offer: None, wins_from });
        replaced.map(|it| it.stream)
    }

    /// Takes out the streams that a new one to this relay replaces.
    pub fn make_room(&mut self, relay: usize, now: Now) -> Vec<S> {
        let mut is_one_kept = false;
        let is_replaced = |it: &mut Rival<S>| {
            let is_alike = it.relay == relay && !it.was_served;
            is_alike && (it.since + PATIENCE <= now || std::mem::replace(&mut is_one_kept, true))
        };
        self.0.extract_if(.., is_replaced).map(|it| it.stream).collect()
    }

    /// Has `read` say what is new on each stream, or that it has ended and whether by a refusal.
    pub fn listen(
        &mut self,
        selector: &mut RelaySelector,
        now: Now,
        mut read: impl FnMut(&mut S) -> Result<Option<Offer>, bool>,
    ) {
        self.0.retain_mut(|rival| {
            let news = read(&mut rival.stream);
            match news {
                Ok(None) => {}
                Ok(offer) => {
                    rival.offer = rival.offer.max(offer);
                    selector.heard_rival(rival.relay, now);
                }
                Err(is_refusal) => selector.lost_rival(rival.relay, is_refusal, now),
            }
            news.is_ok()
        });
    }

    /// The stream to use from now on, if one beats that in use. The latter becomes a rival.
    pub fn take_winner(&mut self, selector: &mut RelaySelector, now: Now) -> Option<S> {
        let is_speaking = selector.is_speaking(now);
        let wins = |rival: &Rival<S>| match rival.offer {
            Some(Offer::Fresh(revision)) => {
                rival.wins_from.0 <= now || selector.awaited.is_some_and(|it| it <= revision)
            }
            Some(Offer::Something) => rival.wins_from.1 <= now && !is_speaking,
            None => false,
        };
        let ranked = self.0.iter().enumerate().filter(|(_, it)| wins(it));
        let winner = self.0.remove(ranked.max_by_key(|(_, it)| it.offer)?.0);
        selector.adopt(winner.relay, now);
        Some(winner.stream)
    }

    /// When a fresh batch that is waiting may win. Anything less is looked at in the selector's rounds.
    pub fn deadline(&self) -> Option<Now> {
        self.0
            .iter()
            .filter(|it| matches!(it.offer, Some(Offer::Fresh(_))))
            .map(|it| it.wins_from.0)
            .min()
    }

    /// Whether any has brought something.
    pub fn has_offer(&self) -> bool {
        self.0.iter().any(|it| it.offer.is_some())
    }

    /// Gives up all of them, once the stream in use has brought a batch that [`ends_race`].
    pub fn close(&mut self, selector: &mut RelaySelector, now: Now) -> Vec<S> {
        self.0.iter().for_each(|rival| selector.lost_rival(rival.relay, false, now));
        self.0.drain(..).map(|rival| rival.stream).collect()
    }
}

/// Whether this batch, which `follower` has yet to take, is fresh or changes what the rivals build on.
pub fn ends_race(batch: &Batch, follower: &Follower) -> bool {
    !is_stale(batch.stale_ms) || !batch.updates.is_empty() || batch.revision > follower.floor()
}
