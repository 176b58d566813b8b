//! A server that has just started cannot tell a store that has gone back from one that has not. Relays and
//! agents can. So it hears them before it answers, and before its own writes could hide what is missing.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::Revision;

use crate::View;

/// How long they are waited for, once the store has been read. An agent finds a working relay within 3 s.
const PATIENCE: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(super) struct Witnesses {
    /// What each relay held that the view lacked, and when it said so. Mostly the feed is about to bring it.
    beyond: BTreeMap<usize, (Revision, Duration)>,
    loaded_at: Option<Duration>,
}

impl Witnesses {
    pub fn on_load(&mut self, now: Duration) {
        self.loaded_at.get_or_insert(now);
    }

    pub fn on_progress(&mut self, view: &mut View, relay: usize, held: Revision, now: Duration) {
        // Until the store has been read there are no hosts to set against them, so one would be believed.
        if self.loaded_at.is_none() {
            view.ahead.clear();
        }
        self.beyond.retain(|_, (held, _)| *held > view.revision);
        if held > view.revision {
            self.beyond.entry(relay).or_insert((held, now));
        }
    }

    /// The view has all that the store had at `asked_at`. What a relay had before that is lost.
    pub fn on_confirmed(&mut self, view: &mut View, asked_at: Duration) {
        let settled = self.beyond.extract_if(.., |_, (_, said_at)| *said_at < asked_at);
        let lost = settled.map(|(_, (held, _))| held).filter(|&held| held > view.revision).max();
        view.lost_with_relay = view.lost_with_relay.max(lost.map(Revision::epoch));
    }

    pub fn are_heard(&self, view: &View, now: Duration) -> bool {
        // Relays serve no agent that holds more than they do.
        let agree = || {
            (view.hosts().next().is_none() || view.present.len() >= view.enough_agents())
                && self.beyond.values().all(|(held, _)| *held <= view.revision)
        };
        let is_over = |at| now >= at + PATIENCE || view.lost_epoch().is_some() || agree();
        self.loaded_at.is_some_and(is_over)
    }
}
