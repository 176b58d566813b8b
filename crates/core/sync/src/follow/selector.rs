//! Chooses an agent's relay, and decides when to leave it.
//!
//! An agent leaves a relay only for one that has answered a probe: at once if its own is gone or
//! silent, or if another has called it over and its own is indeed behind; and on a second look if its
//! own is merely stale and the other is fresh or further on. So a store election, which makes every
//! relay stale together, moves nobody who lacks nothing.
//!
//! A failed relay frees hundreds of agents at once, and their handshakes would take most of a second.
//! So each keeps idle *standby* streams to the relays that it would choose next.

use std::time::Duration;

use meshgate_model::{Revision, SplitMix, TokenBucket};
use meshgate_wire::stream::RelayProbe;

use super::probes::Probes;
use crate::timing::{CHECK_IN_PAUSE, Now, PROBE_PAUSE, PROBE_WAIT, SILENCE, is_stale};

/// An agent keeps a stream to this many relays: one in use, and the others on standby. When half of
/// eight relays fail, one in seven of their agents then needs a handshake.
const PREFERRED_RELAYS: usize = 3;

/// The first rounds ask more than half of the relays, so that losing half hides no good one.
const WIDE_ROUNDS: u32 = 2;

/// How many relays each later round asks, which is what a long outage costs.
const PROBES_PER_ROUND: usize = 4;

/// A new stream gets this long for its handshake and first batch, since a crowd may be joining.
const JOIN_TIMEOUT: Duration = Duration::from_secs(4);

/// After this many rounds without a reply, the agent connects blindly in case UDP is filtered.
const ROUNDS_BEFORE_BLIND: u32 = 4;

/// The same if probes have been answered before, so that a slow way is the likelier cause. And the most
/// rounds between two such tries.
const PATIENT_ROUNDS: (u32, u32) = (16, 64);

/// A lost stream or a call starts a round at once: so many in a burst, and then one a second.
const HURRIED_ROUNDS: usize = 4;

/// The least and the most time after a move until the other relays are told of it.
const SETTLE_PAUSE: (Duration, Duration) = (Duration::from_millis(400), Duration::from_secs(1));

/// The same between attempts to open the missing standby streams, and to go back to the first choice.
const REPAIR_PAUSE: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(8));

/// An agent follows a call twice in this time at most, in case it is the agents themselves that slow
/// whichever relay they go to. Its own timers still apply.
const HOLD_DOWN: Duration = Duration::from_secs(30);

/// A relay that answers probes, but whose stream has failed, is the last choice for this long.
const DISGRACE: Duration = Duration::from_secs(30);

/// What the shell must do. Relays are numbered as in the agent's list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send this to the relay's UDP port, with the address of [`RelaySelector::relay`] filled in
    /// if that is another.
    Ask(usize, RelayProbe),
    /// Drop the stream in use, if there is one, and say hello to this relay: on its standby stream, or
    /// else on a new one.
    Connect(usize, Reason),
    /// Open a stream to this relay, and leave it idle.
    StandBy(usize),
}

/// Why an agent opens a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// It has none.
    NoRelay,
    /// Its relay has said nothing for too long.
    Silent,
    /// Its relay has lost touch with the store.
    Stale,
    /// Another relay found its own behind or starved.
    Called,
    /// Its first choice works again.
    Returning,
}

#[derive(Clone, Copy, Debug)]
struct Link {
    relay: usize,
    opened: Now,
    /// It counts as silent from here on.
    silent_at: Now,
    /// A stream that is still joining is not left before this while its relay answers probes.
    join_deadline: Now,
    stale: bool,
    /// Whether a batch has come on it.
    is_served: bool,
}

/// An agent's choice of relay.
#[derive(Debug)]
pub struct RelaySelector {
    /// The relays, most preferred first. Each agent has its own order, which spreads the load.
    order: Vec<usize>,
    random: SplitMix,
    link: Option<Link>,
    standbys: Vec<usize>,
    /// Those of them whose handshake is not over.
    unready: Vec<usize>,
    /// Until when each relay is in [`DISGRACE`], or zero.
    disgraced: Vec<Now>,
    probes: Probes,
    /// When the replies are next looked at, if a round is under way.
    decide_at: Option<Now>,
    /// Until then, a late reply has them looked at again.
    open_until: Now,
    /// The next round of an agent in trouble, and of one that is well.
    next_round: Now,
    next_check_in: Now,
    hurry: TokenBucket,
    /// Rounds since the link was last healthy.
    rounds: u32,
    /// A relay that was found fresh while this agent's own was stale, and first in which round.
    fresher: Option<(usize, u32)>,
    /// The revision that a call said its relay lacks, during the round that looks into it.
    called: Option<Revision>,
    /// When each of the last two calls that it followed stops counting.
    hold_downs: [Now; 2],
    actions: Vec<Action>,
}

impl RelaySelector {
    /// For a list of this many relays. The seed should differ between agents.
    pub fn new(relays: usize, seed: u64) -> Self {
        let mut selector = Self {
            order: (0..relays).collect(),
            random: SplitMix::new(seed),
            link: None,
            standbys: Vec::new(),
            unready: Vec::new(),
            disgraced: vec![Now::ZERO; relays],
            probes: Probes::new(relays),
            decide_at: None,
            open_until: Now::ZERO,
            next_round: Now::ZERO,
            next_check_in: Now::ZERO,
            hurry: TokenBucket::default(),
            rounds: 0,
            fresher: None,
            called: None,
            hold_downs: [Now::ZERO; 2],
            actions: Vec::new(),
        };
        for last in (1..relays).rev() {
            let other = selector.random.next_u64() % (last as u64 + 1);
            selector.order.swap(last, other as usize);
        }
        selector
    }

    /// The relay in use.
    pub fn relay(&self) -> Option<usize> {
        self.link.map(|link| link.relay)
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
        (link.stale, link.join_deadline, link.is_served) = (is_stale(stale_ms), Now::ZERO, true);
        if !link.stale {
            (self.rounds, self.fresher) = (0, None);
        }
    }

    /// The stream ended.
    pub fn lost(&mut self, now: Now) {
        let may_hurry = self.hurry.take(1, 1, HURRIED_ROUNDS, now);
        self.drop_link(if may_hurry { now } else { self.next_round.max(now) });
    }

    /// The relay turned the agent away, so others will too.
    pub fn refused(&mut self, now: Now) {
        let pause = self.jitter((SILENCE, 2 * SILENCE));
        self.drop_link(now + pause);
    }

    fn drop_link(&mut self, next_round: Now) {
        if let Some(link) = self.link.filter(|link| !link.is_served) {
            self.disgraced[link.relay] = next_round + DISGRACE;
        }
        (self.link, self.next_round) = (None, next_round);
        (self.decide_at, self.open_until, self.called) = (None, Now::ZERO, None);
    }

    /// The standby stream to this relay ended.
    pub fn lost_standby(&mut self, relay: usize, now: Now) {
        self.standbys.retain(|other| *other != relay);
        self.next_check_in = self.next_check_in.min(now + self.jitter(REPAIR_PAUSE));
    }

    /// The standby streams to these relays have yet to finish their handshakes.
    pub fn set_unready(&mut self, relays: Vec<usize>) {
        self.unready = relays;
    }

    /// Another relay says that `relay` should have passed on `revision` by now.
    pub fn called(&mut self, relay: usize, revision: Revision, now: Now) {
        let is_looking = self.called.is_some() && self.decide_at.is_some();
        let may_follow = self.relay() == Some(relay) && self.hold_downs[0] <= now;
        if may_follow && !is_looking && self.hurry.take(1, 1, HURRIED_ROUNDS, now) {
            self.ask(Some(revision), now);
        }
    }

    /// The last probe of a round has been sent. On a busy machine that may be long after it was due,
    /// and the relays must not be blamed for that.
    pub fn sent_probes(&mut self, now: Now) {
        self.decide_at = Some(now + PROBE_WAIT);
        self.next_round = self.next_round.max(now + PROBE_WAIT + PROBE_PAUSE.0);
        self.open_until = self.next_round;
    }

    /// A probe came back.
    pub fn reply(&mut self, probe: RelayProbe, now: Now) {
        let Some(relay) = self.probes.note(probe).filter(|_| now < self.open_until) else { return };
        let is_ready = self.order.first() == Some(&relay) || self.standbys.contains(&relay);
        let is_ready = is_ready && self.disgraced[relay] <= now;
        let is_good_enough = is_ready && is_well(probe) && self.link.is_none();
        if is_good_enough || self.decide_at.is_none() {
            self.decide_at = Some(now);
        }
    }

    /// Whether every relay has answered since this agent started, and none had more than `revision`.
    ///
    /// Whatever the agent held before then came from one of them, so it was no newer. A relay that
    /// has restarted since has either read the store again, or has no copy and does not count.
    pub fn no_relay_is_ahead_of(&self, revision: Revision) -> bool {
        self.probes.all_have_answered_up_to(revision)
    }

    /// When [`poll`](Self::poll) next has something to do.
    pub fn deadline(&self) -> Now {
        match (self.decide_at, self.link) {
            _ if !self.actions.is_empty() => Now::ZERO,
            (Some(at), _) => at,
            (None, Some(link)) if !link.stale => {
                link.silent_at.min(self.next_check_in).max(self.next_round)
            }
            (None, _) => self.next_round,
        }
    }

    /// The next thing to do, for an agent that holds `revision`. Take the time, then read the sockets,
    /// and then call this: an agent that was itself paused has not been left in silence.
    pub fn poll(&mut self, revision: Revision, now: Now) -> Option<Action> {
        if self.actions.is_empty() && self.deadline() <= now {
            match self.decide_at.take() {
                Some(_) => self.decide(revision, now),
                None => self.ask(None, now),
            }
        }
        self.actions.pop()
    }

    /// Whether it has a relay that still speaks.
    pub fn is_connected(&self, now: Now) -> bool {
        self.link.is_some_and(|link| now < link.silent_at)
    }

    fn is_healthy(&self, now: Now) -> bool {
        self.link.is_some_and(|link| !link.stale && now < link.silent_at)
    }

    fn preferred(&self) -> impl Iterator<Item = usize> {
        self.order.iter().copied().take(PREFERRED_RELAYS)
    }

    fn ask(&mut self, called: Option<Revision>, now: Now) {
        let count =
            if self.rounds < WIDE_ROUNDS { self.order.len() / 2 + 1 } else { PROBES_PER_ROUND };
        let skip = self.rounds as usize * PROBES_PER_ROUND % self.order.len().max(1);
        let mut asked: Vec<_> = self.order.iter().copied().cycle().skip(skip).take(count).collect();
        asked.extend(self.preferred().chain(self.relay()).chain(self.fresher.map(|it| it.0)));
        asked.sort_unstable();
        asked.dedup();
        self.rounds += u32::from(!self.is_healthy(now));
        let question = self.probes.begin(self.random.next_u64());
        self.actions.extend(asked.into_iter().map(|relay| Action::Ask(relay, question(relay))));
        self.called = called;
        self.decide_at = Some(now + PROBE_WAIT);
        self.next_round = now + PROBE_WAIT + self.jitter(PROBE_PAUSE);
        self.open_until = self.next_round;
    }

    fn decide(&mut self, revision: Revision, now: Now) {
        self.disgraced.iter_mut().filter(|until| **until <= now).for_each(|it| *it = Now::ZERO);
        let called = self.answer_call(now).zip(Some(Reason::Called));
        let is_joining =
            |link: Link| now < link.join_deadline && self.probes.reply_of(link.relay).is_some();
        let choice = match self.link {
            _ if called.is_some() => called,
            Some(link) if self.is_healthy(now) => {
                self.check_in(link, now).zip(Some(Reason::Returning))
            }
            Some(link) if now < link.silent_at => {
                self.replace_stale(link, revision).zip(Some(Reason::Stale))
            }
            Some(link) if is_joining(link) => None,
            // With no reply from any relay, the way there is slow or cut. A new stream would fare no
            // better than this one, unless only UDP is filtered, so each gets twice as long.
            Some(_) if self.probes.best().is_none() && !self.may_leave_blindly() => None,
            Some(link) => {
                if self.probes.reply_of(link.relay).is_some() {
                    self.disgraced[link.relay] = now + DISGRACE;
                }
                self.best(revision).zip(Some(Reason::Silent))
            }
            None => self.best(revision).zip(Some(Reason::NoRelay)),
        };
        let Some((relay, reason)) = choice else { return };
        let (silent_at, join_deadline) = (now + PROBE_PAUSE.1, now + JOIN_TIMEOUT);
        let (stale, is_served) = (false, false);
        self.link = Some(Link { relay, opened: now, silent_at, join_deadline, stale, is_served });
        (self.fresher, self.called, self.open_until) = (None, None, Now::ZERO);
        self.next_check_in = now + self.jitter(SETTLE_PAUSE);
        self.standbys.retain(|other| *other != relay);
        self.actions.push(Action::Connect(relay, reason));
    }

    fn may_leave_blindly(&self) -> bool {
        let is_due = self.rounds.is_power_of_two() || self.rounds.is_multiple_of(PATIENT_ROUNDS.1);
        is_due && (self.rounds >= PATIENT_ROUNDS.0 || !self.probes.has_ever_heard())
    }

    /// A relay that can serve what a call spoke of, unless this agent's own can too.
    fn answer_call(&mut self, now: Now) -> Option<usize> {
        let revision = self.called?;
        let own = self.probes.reply_of(self.relay()?);
        let is_right = !own.is_some_and(|own| own.can_serve(revision));
        let other = self.first(|it| it.can_serve(revision)).filter(|_| is_right)?;
        self.hold_downs = [self.hold_downs[1], now + HOLD_DOWN];
        Some(other)
    }

    /// While all is well: opens the standby streams, and goes back to the first choice over one.
    fn check_in(&mut self, link: Link, now: Now) -> Option<usize> {
        let home = *self.order.first()?;
        let is_fit = |relay| self.probes.reply_of(relay).is_some_and(is_well);
        // Neither is urgent, and a crowd that has just moved must not do them together.
        let has_settled = link.opened + REPAIR_PAUSE.0 <= now && self.called.is_none();
        let may_go_home = has_settled && link.relay != home && is_fit(home);
        let may_go_home = may_go_home && self.disgraced[home] == Now::ZERO;
        if may_go_home && self.standbys.contains(&home) && !self.unready.contains(&home) {
            return Some(home);
        }
        let is_missing = |relay: &usize| *relay != link.relay && !self.standbys.contains(relay);
        let (to_open, left): (Vec<_>, Vec<_>) =
            self.preferred().filter(is_missing).partition(|relay| has_settled && is_fit(*relay));
        let pause = match may_go_home {
            true => SETTLE_PAUSE,
            false if link.relay == home && left.is_empty() => CHECK_IN_PAUSE,
            false => REPAIR_PAUSE,
        };
        self.next_check_in = now + self.jitter(pause);
        self.actions.extend(to_open.iter().copied().map(Action::StandBy));
        self.standbys.extend(to_open);
        None
    }

    /// A relay that two rounds have found better than this agent's stale one.
    fn replace_stale(&mut self, link: Link, revision: Revision) -> Option<usize> {
        let own = self.probes.reply_of(link.relay);
        // An election may have made a relay stale that still has more to give than this one.
        let ahead = || self.fallback(Revision(own?.revision.0.saturating_add(1)).max(revision));
        let fresh = self.fresh();
        let fresher = fresh.or_else(ahead).filter(|_| own.is_none_or(|own| is_stale(own.stale_ms)));
        let first_look = self.fresher.map_or(self.rounds, |(_, round)| round);
        // A reply that is late or lost does not undo the first look.
        let was_heard = own.and(self.fresher).and_then(|it| self.probes.reply_of(it.0)).is_some();
        if fresher.is_some() || was_heard {
            self.fresher = fresher.map(|relay| (relay, first_look));
        }
        let second_look = first_look < self.rounds;
        fresher.filter(|_| second_look)
    }

    /// For an agent whose own relay is of no use.
    fn best(&self, revision: Revision) -> Option<usize> {
        // With nothing better, wait at a relay that is still reading the store. A whole fleet's
        // handshakes are then over by the time it has something to send.
        let loading = self.first(|it| it.revision == Revision::ZERO);
        let loading = loading.filter(|_| self.rounds > WIDE_ROUNDS);
        self.fresh().or_else(|| self.fallback(revision)).or(loading)
    }

    /// The most preferred relay that has given such a reply.
    fn first(&self, suits: impl Fn(RelayProbe) -> bool) -> Option<usize> {
        let suited = self.order.iter().filter(|it| self.probes.reply_of(**it).is_some_and(&suits));
        suited.copied().min_by_key(|relay| (self.disgraced[*relay], self.unready.contains(relay)))
    }

    fn fresh(&self) -> Option<usize> {
        self.first(is_well).or_else(|| self.first(|it| !is_stale(it.stale_ms)))
    }

    /// With no fresh relay: the most advanced one that is not behind this agent.
    fn fallback(&self, revision: Revision) -> Option<usize> {
        let Some(best) = self.probes.best() else {
            let next = self.relay().and_then(|own| self.order.iter().position(|it| *it == own));
            let turn = next.map_or((self.rounds / ROUNDS_BEFORE_BLIND) as usize, |own| own + 1);
            let turn = turn % self.order.len().max(1);
            let is_time = self.rounds > 0 && self.rounds.is_multiple_of(ROUNDS_BEFORE_BLIND);
            return self.order.get(turn).copied().filter(|_| is_time);
        };
        self.first(|it| it.revision == best && best >= revision)
    }

    fn jitter(&mut self, (least, most): (Duration, Duration)) -> Duration {
        least + (most - least) * (self.random.next_u64() % 1024) as u32 / 1024
    }
}

fn is_well(reply: RelayProbe) -> bool {
    !is_stale(reply.stale_ms) && !reply.is_starved
}
