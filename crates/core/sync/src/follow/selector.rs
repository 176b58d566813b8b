//! Chooses an agent's relay, and decides when to leave it.
//!
//! An agent leaves a relay only for one that has answered a probe: at once if its own is silent,
//! and on a second look if its own is merely stale and the other is fresh or further on. So a store
//! election, which makes every relay stale together, moves nobody who lacks nothing.

use std::time::Duration;

use meshgate_model::{Revision, SplitMix};
use meshgate_wire::stream::RelayProbe;

use crate::timing::{Now, PROBE_PAUSE, PROBE_WAIT, SILENCE, is_stale};

/// The first rounds ask more than half of the relays, so that losing half hides no good one.
const WIDE_ROUNDS: u32 = 2;

/// How many relays each later round asks, which is what a long outage costs.
const PROBES_PER_ROUND: usize = 4;

/// A new stream gets this long for its handshake and first batch, since a crowd may be joining.
const JOIN_TIMEOUT: Duration = Duration::from_secs(4);

/// After this many rounds without a reply, the agent connects blindly in case UDP is filtered.
const ROUNDS_BEFORE_BLIND: u32 = 4;

/// How long, at least, before an agent that had to leave its first choice tries to go back.
const HOMING_PAUSE: Duration = Duration::from_secs(5);

/// What the shell must do. Relays are numbered as in the agent's list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send this to the relay's UDP port.
    Ask(usize, RelayProbe),
    /// Drop the stream, if there is one, and open one to this relay.
    Connect(usize),
}

#[derive(Clone, Copy, Debug)]
struct Link {
    relay: usize,
    /// It counts as silent from here on.
    silent_at: Now,
    /// A stream that is still joining is not left before this while its relay answers probes.
    join_deadline: Now,
    stale: bool,
}

#[derive(Debug)]
struct Round {
    nonce: u64,
    ends: Now,
    replies: Vec<(usize, RelayProbe)>,
}

impl Round {
    /// Whether a reply that has missed this round still counts.
    fn is_recent(&self, now: Now) -> bool {
        now <= self.ends + 2 * PROBE_PAUSE.1
    }
}

/// An agent's choice of relay.
#[derive(Debug)]
pub struct RelaySelector {
    /// The relays, most preferred first. Each agent has its own order, which spreads the load.
    order: Vec<usize>,
    random: SplitMix,
    link: Option<Link>,
    round: Option<Round>,
    /// The round before, with the replies that have come since it ended.
    last_round: Option<Round>,
    next_round: Now,
    next_homing: Now,
    /// Rounds since the link was last healthy.
    rounds: u32,
    /// A relay that the last round found fresh while this agent's own was stale.
    fresher: Option<usize>,
    /// The highest revision that each relay has answered with, or zero.
    answers: Vec<Revision>,
    actions: Vec<Action>,
}

impl RelaySelector {
    /// For a list of this many relays. The seed should differ between agents.
    pub fn new(relays: usize, seed: u64) -> Self {
        let mut selector = Self {
            order: (0..relays).collect(),
            random: SplitMix::new(seed),
            link: None,
            round: None,
            last_round: None,
            next_round: Now::ZERO,
            next_homing: Now::ZERO,
            rounds: 0,
            fresher: None,
            answers: vec![Revision::ZERO; relays],
            actions: Vec::new(),
        };
        for last in (1..relays).rev() {
            let other = selector.random.next_u64() % (last as u64 + 1);
            selector.order.swap(last, other as usize);
        }
        selector
    }

    /// Bytes came on the stream, be it only part of a large batch.
    pub fn heard(&mut self, now: Now) {
        if let Some(link) = &mut self.link {
            link.silent_at = now + SILENCE;
        }
    }

    /// A batch came.
    pub fn served(&mut self, stale_ms: u32) {
        let Some(link) = &mut self.link else { return };
        (link.stale, link.join_deadline) = (is_stale(stale_ms), Now::ZERO);
        if !link.stale {
            (self.rounds, self.fresher) = (0, None);
        }
    }

    /// The stream ended.
    pub fn lost(&mut self, now: Now) {
        self.link = None;
        // A relay's death frees all its agents at once; do not let them arrive elsewhere together.
        self.next_round = self.next_round.max(now + self.jitter(Duration::ZERO, PROBE_WAIT));
    }

    /// The relay turned the agent away, so others will too.
    pub fn refused(&mut self, now: Now) {
        self.link = None;
        self.next_round = now + self.jitter(SILENCE, 2 * SILENCE);
    }

    /// Whether a reply to a probe may still come, and so whether their socket is worth reading.
    pub fn is_asking(&self, now: Now) -> bool {
        self.round.is_some() || self.last_round.as_ref().is_some_and(|last| last.is_recent(now))
    }

    /// A probe came back.
    pub fn reply(&mut self, probe: RelayProbe, now: Now) {
        let sender = |round: &Round| {
            let relay = usize::try_from(probe.nonce ^ round.nonce).ok();
            relay.filter(|relay| *relay < self.order.len())
        };
        let in_time = self.round.as_ref().and_then(sender);
        let Some(relay) = in_time.or_else(|| sender(self.last_round.as_ref()?)) else { return };
        // The first choice's reply ends a round, and there may be no next one. What the other
        // relays say is still needed to confirm the agent's config.
        self.answers[relay] = probe.revision.max(self.answers[relay]);
        if let Some(round) = self.round.as_mut().filter(|_| in_time.is_some()) {
            round.replies.insert(0, (relay, probe));
            if self.order.first() == Some(&relay) && !is_stale(probe.stale_ms) {
                round.ends = now;
            }
        } else if let Some(last) = self.last_round.as_mut().filter(|last| last.is_recent(now)) {
            // A reply that missed its round counts in the next, or a distant relay never would.
            self.round.as_mut().unwrap_or(last).replies.push((relay, probe));
        }
    }

    /// Whether every relay has answered since this agent started, and none had more than `revision`.
    ///
    /// Whatever the agent held before then came from one of them, so it was no newer. A relay that
    /// has restarted since has either read the store again, or has no copy and does not count.
    pub fn no_relay_is_ahead_of(&self, revision: Revision) -> bool {
        self.answers.iter().all(|answer| (Revision(1)..=revision).contains(answer))
    }

    /// When [`poll`](Self::poll) next has something to do.
    pub fn deadline(&self) -> Now {
        match (&self.round, self.link) {
            (Some(round), _) => round.ends,
            (None, Some(link)) if !link.stale && self.is_home(link) => {
                link.silent_at.max(self.next_round)
            }
            (None, Some(link)) if !link.stale => {
                link.silent_at.min(self.next_homing).max(self.next_round)
            }
            (None, _) => self.next_round,
        }
    }

    /// The next thing to do, for an agent that holds `revision`. Read the stream first: an agent
    /// that was itself paused has not been left in silence.
    pub fn poll(&mut self, revision: Revision, now: Now) -> Option<Action> {
        if self.actions.is_empty() && self.deadline() <= now {
            match self.round.take() {
                Some(round) => {
                    self.last_round = Some(Round { ends: now, replies: Vec::new(), ..round });
                    self.decide(&round.replies, revision, now);
                }
                None => self.ask(now),
            }
        }
        self.actions.pop()
    }

    fn is_home(&self, link: Link) -> bool {
        self.order.first() == Some(&link.relay)
    }

    /// Whether it has a relay that still speaks.
    pub fn is_connected(&self, now: Now) -> bool {
        self.link.is_some_and(|link| now < link.silent_at)
    }

    fn is_healthy(&self, now: Now) -> bool {
        self.link.is_some_and(|link| !link.stale && now < link.silent_at)
    }

    fn ask(&mut self, now: Now) {
        let count =
            if self.rounds < WIDE_ROUNDS { self.order.len() / 2 + 1 } else { PROBES_PER_ROUND };
        let skip = self.rounds as usize * PROBES_PER_ROUND % self.order.len().max(1);
        let mut asked: Vec<_> =
            self.order.iter().copied().take(1).chain(self.link.map(|link| link.relay)).collect();
        if !self.is_healthy(now) {
            asked.extend(self.order.iter().cycle().skip(skip).take(count));
            asked.extend(self.fresher);
            self.rounds += 1;
        }
        asked.sort_unstable();
        asked.dedup();
        let nonce = self.random.next_u64();
        self.actions = asked
            .into_iter()
            .map(|relay| {
                Action::Ask(
                    relay,
                    RelayProbe { nonce: nonce ^ relay as u64, ..RelayProbe::default() },
                )
            })
            .collect();
        let last = self.last_round.as_mut().filter(|last| last.is_recent(now));
        let replies = last.map(|last| std::mem::take(&mut last.replies)).unwrap_or_default();
        self.round = Some(Round { nonce, ends: now + PROBE_WAIT, replies });
    }

    fn decide(&mut self, replies: &[(usize, RelayProbe)], revision: Revision, now: Now) {
        self.next_round = now + self.jitter(PROBE_PAUSE.0, PROBE_PAUSE.1);
        self.next_homing = now + self.jitter(HOMING_PAUSE, 2 * HOMING_PAUSE);
        let answered =
            |relay: usize| replies.iter().find(|(from, _)| *from == relay).map(|(_, probe)| probe);
        let fresh = self
            .order
            .iter()
            .copied()
            .find(|relay| answered(*relay).is_some_and(|probe| !is_stale(probe.stale_ms)));
        let choice = match self.link {
            Some(link) if self.is_healthy(now) => {
                fresh.filter(|relay| self.order.first() == Some(relay) && *relay != link.relay)
            }
            Some(link) if now < link.silent_at => {
                let own = answered(link.relay);
                // An election may have made a relay stale that still has more to give than this one.
                let ahead = || {
                    let more = Revision(own?.revision.0.saturating_add(1));
                    self.fallback(replies, more.max(revision))
                };
                let fresher =
                    fresh.or_else(ahead).filter(|_| own.is_none_or(|own| is_stale(own.stale_ms)));
                let second_look = self.fresher.is_some();
                // A reply that is late or lost does not undo the first look.
                let was_heard = own.is_some() && self.fresher.and_then(answered).is_some();
                if fresher.is_some() || was_heard {
                    self.fresher = fresher;
                }
                fresher.filter(|_| second_look)
            }
            Some(link) if now < link.join_deadline && answered(link.relay).is_some() => None,
            _ => {
                // With nothing better, wait at a relay that is still reading the store. A whole
                // fleet's handshakes are then over by the time it has something to send.
                let is_loading = |relay: &usize| {
                    answered(*relay).is_some_and(|it| it.revision == Revision::ZERO)
                };
                let loading = self.order.iter().copied().find(is_loading);
                let loading = loading.filter(|_| self.rounds > WIDE_ROUNDS);
                fresh.or_else(|| self.fallback(replies, revision)).or(loading)
            }
        };
        if let Some(relay) = choice {
            self.link = Some(Link {
                relay,
                silent_at: now + PROBE_PAUSE.1,
                join_deadline: now + JOIN_TIMEOUT,
                stale: false,
            });
            self.fresher = None;
            self.actions.push(Action::Connect(relay));
        }
    }

    /// With no fresh relay: the most advanced one that is not behind this agent.
    fn fallback(&self, replies: &[(usize, RelayProbe)], revision: Revision) -> Option<usize> {
        if replies.is_empty() && self.rounds.is_multiple_of(ROUNDS_BEFORE_BLIND) {
            return self
                .order
                .iter()
                .copied()
                .cycle()
                .nth((self.rounds / ROUNDS_BEFORE_BLIND) as usize % self.order.len().max(1));
        }
        let best = replies
            .iter()
            .map(|(_, probe)| probe.revision)
            .max()
            .filter(|best| *best >= revision)?;
        self.order.iter().copied().find(|relay| {
            replies.iter().any(|(from, probe)| from == relay && probe.revision == best)
        })
    }

    fn jitter(&mut self, least: Duration, most: Duration) -> Duration {
        least + (most - least) * (self.random.next_u64() % 1024) as u32 / 1024
    }
}
